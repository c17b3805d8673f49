"""The index bytes that a node counts cover its merged lists."""

import re
from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog, wait_until
from harness.migration import run_migrate, use_previous_binary
from harness.store import read_manifest
from lockstep import get_default_shards


def draw_low_rank_vectors(row_count, dimension):
    random = np.random.default_rng(0)
    vectors = random.standard_normal((row_count, 6)) @ random.standard_normal((6, dimension))
    return vectors.astype(np.float32)


def check_index_bytes(cluster, name):
    """Rolls out the first version of a cluster of one node."""
    cluster.run_command("rollout", name, "--force", "--wait-for=complete")
    [node] = cluster.nodes
    segments = read_manifest(cluster.store, name)["segments"]
    pattern = re.compile(rf"merged the lists of {len(segments)} segments into ([\d.]+) MiB")
    match = wait_until(lambda: pattern.search(node.log_path.read_text()), "the merge")
    # The log rounds to 0.1 MiB.
    min_bytes = (float(match[1]) - 0.05) * 2**20
    min_bytes += sum(int(segment["blob"]["size_bytes"]) for segment in segments)
    assert node.get_metric("lockstep_node_index_bytes") >= min_bytes
    assert int(cluster.get_status()["active"]["index_bytes"]) >= min_bytes


@pytest.mark.slow
def test_index_bytes_cover_the_lists_of_migrated_segments(store, start_cluster):
    vectors, queries = np.split(draw_low_rank_vectors(12_300, 512), [12_000])
    catalog = replace(make_catalog(len(vectors), 1, shard_count=2), vectors=vectors)
    with use_previous_binary():
        store.build_version("stored", catalog, queries, index="ivf", require_index=True)
    run_migrate(store)
    check_index_bytes(start_cluster(nodes=1, replicas=1, routers=1), "stored")


def test_index_bytes_cover_the_lists_with_tags_that_only_one_shard_has(store, start_cluster):
    vectors, queries = np.split(draw_low_rank_vectors(60_300, 8), [60_000])
    catalog = replace(make_catalog(len(vectors), 1, shard_count=32), vectors=vectors)
    tags = [[f"field{field}={shard}" for field in range(8)] for shard in catalog.shards]
    store.build_version("v1", replace(catalog, tags=tags), queries, index="ivf", require_index=True)
    check_index_bytes(start_cluster(nodes=1, replicas=1, routers=1), "v1")


@pytest.mark.parametrize("tagged_shard_count", [3, 4])
def test_tags_of_most_assigned_shards_count_as_bitmaps(store, start_cluster, tagged_shard_count):
    vectors, queries = np.split(draw_low_rank_vectors(40_300, 8), [40_000])
    hashed = replace(make_catalog(len(vectors), 1, shard_count=4), vectors=vectors)
    shards = np.arange(len(vectors)) % 4
    names = [f"ships={country}" for country in range(50)]
    tags = [names if shard < tagged_shard_count else [] for shard in shards]
    sizes = {}
    for name, assignment in [("hashed", get_default_shards(hashed.ids, 4)), ("assigned", shards)]:
        catalog = replace(hashed, tags=tags, shards=assignment)
        store.build_version(name, catalog, queries, index="ivf", require_index=True)
        segments = read_manifest(store, name)["segments"]
        sizes[name] = sum(int(segment["merged_size_bytes"]) for segment in segments)
    assert sizes["assigned"] == pytest.approx(sizes["hashed"], rel=0.01)
    check_index_bytes(start_cluster(nodes=1, replicas=1, routers=1), "assigned")


def make_hashed_catalog(shard_count, tagged_shards):
    """Returns a catalog in which the rows of tagged_shards have 200 tags, and its queries."""
    vectors, queries = np.split(draw_low_rank_vectors(60_300, 8), [60_000])
    catalog = make_catalog(len(vectors), 1, shard_count=shard_count)
    shards = get_default_shards(catalog.ids, shard_count)
    names = [f"ships={country}" for country in range(200)]
    tags = [names if shard in tagged_shards else ["local"] for shard in shards]
    return replace(catalog, vectors=vectors, shards=shards, tags=tags), queries


@pytest.mark.parametrize("is_refresh", [False, True])
def test_index_bytes_cover_the_tags_of_one_hashed_shard(store, start_cluster, is_refresh):
    catalog, queries = make_hashed_catalog(16, [0])
    if is_refresh:
        untagged, _ = make_hashed_catalog(16, [])
        base = store.build_version("base", untagged, queries, index="ivf", require_index=True)
        store.build_refresh("v1", base, catalog, [0])
    else:
        store.build_version("v1", catalog, queries, index="ivf", require_index=True)
    check_index_bytes(start_cluster(nodes=1, replicas=1, routers=1), "v1")


def test_index_bytes_cover_tags_that_refreshes_removed_from_most_shards(store, start_cluster):
    catalog, queries = make_hashed_catalog(64, [0, 1, 2, 3])
    catalog = replace(catalog, shards=(catalog.shards + 4) % 64)
    version = store.build_version("v0", catalog, queries, index="ivf", require_index=True)
    catalog = replace(catalog, tags=make_hashed_catalog(64, [0])[0].tags)
    # An unchanged segment would keep its size.
    catalog = replace(catalog, vectors=np.float32(1.001) * catalog.vectors)
    for name, shards in [("v1", [5, 6, 7]), ("v2", range(8, 36)), ("v3", range(36, 64))]:
        version = store.build_refresh(name, version, catalog, shards)
    check_index_bytes(start_cluster(nodes=1, replicas=1, routers=1), "v3")
