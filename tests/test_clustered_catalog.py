"""Recall on a catalog of distinct clusters, for unusual queries, written rows and refreshes."""

import shutil
from dataclasses import replace

import numpy as np
import pytest
from harness import Store, Version, check_answer, measure_recall
from harness.catalog import DEFAULT_DIMENSION, DEFAULT_SPACE, Catalog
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
def version_store(tmp_path_factory):
    store = Store(str(tmp_path_factory.mktemp("store")))
    catalog = make_rows(draw_vectors(60_000, seed=1))
    store.build_version("v1", catalog, draw_vectors(600, seed=2), index="ivf")
    return store


@pytest.fixture
def cluster(version_store, store, start_cluster):
    shutil.copytree(version_store.path, store.path, dirs_exist_ok=True)
    store.versions |= version_store.versions
    cluster = start_cluster(nodes=4, replicas=2, routers=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    return cluster


def check_recall(cluster, version, queries, k=K, **conditions):
    recalls = []
    for query in queries:
        answer = cluster.search(query, k, **conditions)
        check_answer(answer, version, query, k, **conditions)
        recalls.append(measure_recall(answer, version, query, k, **conditions))
    assert np.mean(recalls) >= 0.95


def test_filters_exclusions_and_items_keep_their_recall(cluster):
    version = cluster.store.versions["v1"]
    check_recall(cluster, version, QUERIES)
    check_recall(cluster, version, QUERIES, filter={"all_of": ["positive"]})
    check_recall(cluster, version, QUERIES[:10], k=3000)
    excluded_ids = {item_id for query in QUERIES[:20] for item_id in cluster.search(query, 400).ids}
    check_recall(cluster, version, QUERIES[:20], exclude_ids=sorted(excluded_ids))
    recalls = [
        measure_recall(cluster.search(k=K, item_id=row), version, vector, K, exclude_ids=[row])
        for row, vector in enumerate(version.catalog.vectors[:50])
    ]
    assert np.mean(recalls) >= 0.95


@pytest.mark.parametrize("added_count", [10, 3000])
def test_finds_written_rows_that_moved_or_are_outside_all_cells(cluster, added_count):
    base = cluster.store.versions["v1"].catalog
    new_centers = np.random.default_rng(4).standard_normal((10, DEFAULT_DIMENSION))
    moved = draw_vectors(100, seed=5)
    added = draw_vectors(added_count, seed=6, centers=new_centers)
    rows = make_rows(np.concatenate([moved, added]), first_id=len(base.ids) - len(moved))
    changes = [{"delete": {"id": item_id}} for item_id in [0, 1]]
    for item_id, vector, tags in zip(
        rows.ids.tolist(), rows.vectors.tolist(), rows.tags, strict=True
    ):
        vectors = [{"space": DEFAULT_SPACE, "values": vector}]
        changes.append({"put": {"id": item_id, "vectors": vectors, "tags": tags}})
    cluster.run_command(
        "space", "create", DEFAULT_SPACE, f"--dimension={DEFAULT_DIMENSION}", "--unverified"
    )
    body = {"changes": changes, "wait_until_visible": True}
    assert cluster.routers[0].request_http("POST", "/v1/write", json=body).json()["errors"] == []
    vectors = np.concatenate([base.vectors[2 : -len(moved)], rows.vectors])
    version = Version("v1", make_rows(vectors, first_id=2), "ivf")
    for item_id, vector in zip(rows.ids[80:110], rows.vectors[80:110], strict=True):
        assert item_id in cluster.search(vector, K).ids
    check_recall(cluster, version, np.concatenate([QUERIES[:20], added[:20]]))


def test_refresh_of_hashed_shards_and_its_rollback_keep_their_recall(cluster):
    store, base = cluster.store, cluster.store.versions["v1"].catalog
    # Of the hashed shards 0 and 1, the refresh deletes, changes and adds some items.
    changed = make_rows(np.concatenate([base.vectors, draw_vectors(1200, seed=8)]))
    changed.vectors[::50] = draw_vectors(len(changed.vectors[::50]), seed=7)
    is_refreshed = get_default_shards(changed.ids, SHARD_COUNT) < 2
    written_rows = np.flatnonzero(is_refreshed & (changed.ids % 40 != 1))
    kept_rows = np.flatnonzero(~is_refreshed[: len(base.ids)])
    flags = {"base": "v1", "refresh_shards": "0,1"}
    result = store.run_build("refresh", changed, expected_status=1, **flags)
    assert "--refresh-shards" in result.stderr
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
    cluster.run_command("rollback", "--from=refresh")
    check_recall(cluster, store.versions["v1"], QUERIES)
