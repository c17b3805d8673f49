"""Shards of neighbouring cells, which a router skips, and the second level of merging."""

import hashlib
import json
from dataclasses import replace

import numpy as np
import pytest
from harness import (
    Store,
    Version,
    check_answer,
    make_catalog,
    make_queries,
    measure_recall,
    wait_until,
)
from harness.catalog import DEFAULT_DIMENSION, Catalog
from harness.upserts import build_upsert, read_manifest
from lockstep import get_default_shards

SHARD_COUNT = 12
K = 30
CENTERS = np.random.default_rng(0).standard_normal((200, DEFAULT_DIMENSION))


def draw_vectors(row_count, seed, centers=CENTERS):
    random = np.random.default_rng(seed)
    noise = 0.3 * random.standard_normal((row_count, DEFAULT_DIMENSION))
    return (random.choice(centers, row_count) + noise).astype(np.float32)


def make_rows(vectors, first_id=0):
    """The tag "positive" follows the position of a vector, so it is far from most queries."""
    tags = [["positive"] if vector[0] > 1.5 else ["other"] for vector in vectors]
    ids = np.arange(first_id, first_id + len(vectors), dtype=np.uint64)
    return Catalog(vectors, ids, metric="cosine", shard_count=SHARD_COUNT, tags=tags)


QUERIES = draw_vectors(60, seed=3)


@pytest.fixture(scope="module")
def cell_store(tmp_path_factory):
    store = Store(str(tmp_path_factory.mktemp("store")))
    catalog = make_rows(draw_vectors(60_000, seed=1))
    store.build_version("v1", catalog, draw_vectors(600, seed=2), index="ivf", sharding="cells")
    return store


@pytest.fixture
def cluster(cell_store, start_cluster):
    cluster = start_cluster(store=cell_store, nodes=4, replicas=2, routers=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    return cluster


def check_recall(cluster, version, queries, k=K, **conditions):
    recalls = []
    for query in queries:
        answer = cluster.search(query, k, **conditions)
        check_answer(answer, version, query, k, **conditions)
        recalls.append(measure_recall(answer, version, query, k, **conditions))
    assert np.mean(recalls) >= 0.95


def wait_for_router_metric(router, name, condition):
    return wait_until(lambda: condition(router.get_metric(f"lockstep_router_{name}_total")), name)


def test_queries_skip_most_shards_and_keep_their_recall(cluster):
    version, router = cluster.store.versions["v1"], cluster.routers[0]
    row_counts = [
        int(shard["row_count"]) for shard in read_manifest(cluster.store, "v1")["segments"]
    ]
    assert max(row_counts) < 1.25 * np.mean(row_counts)
    check_recall(cluster, version, QUERIES)
    wait_for_router_metric(router, "shard_searches", lambda count: count >= len(QUERIES))
    assert (
        router.get_metric("lockstep_router_shard_searches_total") < len(QUERIES) * SHARD_COUNT / 2
    )

    check_recall(cluster, version, QUERIES, filter={"all_of": ["positive"]})
    wait_for_router_metric(router, "reopened_rounds", lambda count: count > 0)
    check_recall(cluster, version, QUERIES[:10], k=3000)
    excluded_ids = {item_id for query in QUERIES[:20] for item_id in cluster.search(query, 400).ids}
    check_recall(cluster, version, QUERIES[:20], exclude_ids=sorted(excluded_ids))
    recalls = [
        measure_recall(cluster.search(k=K, item_id=row), version, vector, K, exclude_ids=[row])
        for row, vector in enumerate(version.catalog.vectors[:50])
    ]
    assert np.mean(recalls) >= 0.95


@pytest.mark.parametrize("added_count", [10, 3000])
def test_upsert_finds_moved_rows_and_rows_outside_all_cells(cluster, added_count):
    base = cluster.store.versions["v1"]
    new_centers = np.random.default_rng(4).standard_normal((10, DEFAULT_DIMENSION))
    moved = draw_vectors(100, seed=5)
    added = draw_vectors(added_count, seed=6, centers=new_centers)
    rows = make_rows(np.concatenate([moved, added]), first_id=len(base.catalog.ids) - len(moved))
    name = f"upsert-{added_count}"
    version = build_upsert(cluster.store, name, base, rows, deleted_ids=[0, 1], trust_space=True)
    cluster.run_command("rollout", name)
    for item_id, vector in zip(rows.ids[80:110], rows.vectors[80:110], strict=True):
        assert item_id in cluster.search(vector, K).ids
    check_recall(cluster, version, np.concatenate([QUERIES[:20], added[:20]]))


def test_refresh_takes_the_rows_of_its_shards_from_the_whole_catalog(cluster):
    store, base = cluster.store, cluster.store.versions["v1"].catalog
    vectors = base.vectors.copy()
    vectors[::50] = draw_vectors(len(vectors[::50]), seed=7)
    store.run_build("refresh", replace(base, vectors=vectors), base="v1", refresh_shards="0-3")
    before, after = (read_manifest(store, name)["segments"] for name in ("v1", "refresh"))
    ids = np.concatenate(
        [
            np.fromfile(next(store.path.rglob(shard["ids"]["digest"])), np.uint64)
            for shard in before[:4]
        ]
    )
    # The rows whose new cells are in other shards are deltas of those.
    moved_count = sum(int(shard["changes"]["deltas"][0]["row_count"]) for shard in after[4:])
    assert 0 < moved_count < len(ids) / 40
    assert sum(int(shard["row_count"]) for shard in after[:4]) == len(ids) - moved_count
    is_refreshed = np.isin(base.ids, ids)
    catalog = replace(base, vectors=np.where(is_refreshed[:, np.newaxis], vectors, base.vectors))
    cluster.run_command("rollout", "refresh")
    check_recall(cluster, Version("refresh", catalog, "ivf"), QUERIES)
    moved_rows = np.flatnonzero(is_refreshed & (base.ids % 50 == 0))[:60]
    assert np.mean([row in cluster.search(vectors[row], K).ids for row in moved_rows]) >= 0.95


def test_refresh_refuses_new_ids_of_other_shards(cell_store):
    base = cell_store.versions["v1"].catalog
    grown = make_rows(np.concatenate([base.vectors, draw_vectors(100, seed=9)]))
    flags = {"base": "v1", "refresh_shards": "0-3"}
    result = cell_store.run_build("grown", grown, expected_status=1, **flags)
    assert "belong to shards that are not in --refresh-shards" in result.stderr


def test_lost_shard_fails_the_queries_that_need_it_and_no_others(cell_store, start_cluster):
    cluster = start_cluster(store=cell_store, nodes=4, replicas=1, routers=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    expected_ids = [cluster.search(query, K).ids for query in QUERIES]
    for controller in cluster.controllers:
        controller.kill()
    cluster.nodes[0].kill()
    answers = [cluster.try_search(query, K) for query in QUERIES]
    assert 0 < sum(answer is None for answer in answers) < len(QUERIES)
    for answer, ids in zip(answers, expected_ids, strict=True):
        assert answer is None or answer.ids == ids
    complete_count = 0
    for item_id in range(50):
        answer = cluster.try_search(k=K, item_id=item_id, allow_partial=True)
        if answer is not None and not answer.missing_shards:
            complete_count += 1
            assert cluster.search(k=K, item_id=item_id).missing_shards == []
    assert complete_count > 0


def test_hot_shard_gets_extra_replicas(cell_store, start_cluster, tmp_path):
    cluster = start_cluster(store=cell_store, nodes=6, replicas=1, routers=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    np.save(tmp_path / "queries.npy", QUERIES[:1])
    space = read_manifest(cell_store, "v1")["space"]
    flags = ("--queries", tmp_path / "queries.npy", "--qps=1000", "--duration=3s", f"--k={K}")

    def has_extra_replica():
        cluster.run_command("bench", f"--space={space}", "--timeout=10s", *flags)
        return sum(len(node["replicas"]) for node in cluster.get_status()["nodes"]) > SHARD_COUNT

    wait_until(has_extra_replica, "an extra replica")
    check_recall(cluster, cell_store.versions["v1"], QUERIES)


def test_build_on_the_store_of_a_wide_cluster_gives_the_same_version(store, start_cluster):
    base, queries = make_rows(draw_vectors(60_000, seed=1)), draw_vectors(600, seed=2)
    store.build_version("v1", base, queries, index="ivf")
    cluster = start_cluster(nodes=25, routers=1, replicas=1)
    cluster.run_command("rollout", "v1")
    wait_until(lambda: list(store.path.glob("control/*/tables/0*")), "the saved table")
    # An existing name is accepted only with identical content.
    store.build_version("v1", base, queries, index="ivf")
    assert not read_manifest(store, "v1").get("cell_shards")


def test_version_with_refreshes_by_hash_keeps_them_through_a_rebuild(store, start_cluster):
    base, queries = make_rows(draw_vectors(60_000, seed=1)), draw_vectors(600, seed=2)
    store.build_version("cells", base, queries, index="ivf", sharding="cells")
    # Only the previous release sets this field in a full build.
    text = json.dumps(read_manifest(store, "cells") | {"name": "old", "refreshes_by_hash": True})
    for key in [f"objects/{hashlib.sha256(text.encode()).hexdigest()}", "manifests/old.json"]:
        (store.path / key).write_text(text)
    store.versions["old"] = store.versions["cells"]
    store.rebuild_version("v1", "old")
    assert read_manifest(store, "v1")["cell_shards"]
    cluster = start_cluster(nodes=4, routers=1, replicas=1)
    cluster.run_command("rollout", "v1")

    # Of the hashed shards 0 and 1, the refresh deletes, changes and adds some items.
    changed = make_rows(np.concatenate([base.vectors, draw_vectors(1200, seed=8)]))
    changed.vectors[::50] = draw_vectors(len(changed.vectors[::50]), seed=7)
    is_refreshed = get_default_shards(changed.ids, SHARD_COUNT) < 2
    written_rows = np.flatnonzero(is_refreshed & (changed.ids % 40 != 1))
    kept_rows = np.flatnonzero(~is_refreshed[: len(base.ids)])
    flags = {"base": "v1", "refresh_shards": "0,1"}
    result = store.run_build("refresh", changed, expected_status=1, **flags)
    assert "by the default hash" in result.stderr
    store.run_build(
        "refresh",
        replace(make_rows(changed.vectors[written_rows]), ids=changed.ids[written_rows]),
        **flags,
    )
    vectors = np.concatenate([changed.vectors[written_rows], base.vectors[kept_rows]])
    expected = replace(
        make_rows(vectors), ids=changed.ids[np.concatenate([written_rows, kept_rows])]
    )
    cluster.run_command("rollout", "refresh")
    assert int(cluster.get_status()["active"]["item_count"]) == len(expected.ids)
    touched_rows = np.flatnonzero(is_refreshed & (changed.ids % 200 < 2))
    check_recall(cluster, Version("refresh", expected, "ivf"), changed.vectors[touched_rows])
    cluster.run_command("rollback")
    check_recall(cluster, store.versions["v1"], QUERIES)


def test_cells_need_an_ivf_index(store):
    result = store.run_build("v1", make_catalog(), sharding="cells", expected_status=2)
    assert "--sharding cells requires --index ivf" in result.stderr
    result = store.run_build(
        "v1", make_catalog(), make_queries(10), sharding="cells", index="ivf", expected_status=1
    )
    assert "--sharding cells needs ivf" in result.stderr
