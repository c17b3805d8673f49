"""What a version built by `lockstep build --upsert` holds, and what the build refuses."""

import shutil
import tarfile
from dataclasses import replace

import lockstep
import numpy as np
import pytest
from compatibility.fixture import load_versions
from harness import (
    REPOSITORY,
    SearchError,
    Version,
    check_answer,
    make_catalog,
    make_queries,
    measure_recall,
    run_lockstep,
)
from harness.binary import BINARY
from harness.known_issues import check_guarantee, mark_known_issue
from harness.upserts import (
    apply_upsert,
    build_upsert,
    draw_changes,
    list_deltas,
    read_manifest,
    run_upsert,
)

ITEM_COUNT = 3000
NO_IDS = np.array([], dtype=np.uint64)


def make_tagged_catalog(**fields):
    tags = [[f"category:{row % 7}", f"seller:{row % 500}"] for row in range(ITEM_COUNT)]
    return make_catalog(ITEM_COUNT, tags=tags, **fields)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def check_whole_version(cluster, version):
    """Rolls out version, and compares every item and one filter with its catalog."""
    cluster.run_command("rollout", version.name, "--accept-content-change")
    assert cluster.get_status()["active"]["item_count"] == len(version.catalog.ids)
    query = make_queries(1, version.catalog.vectors.shape[1])[0]
    for tag_filter in (None, {"any_of": ["category:3", "sale"]}):
        answer = cluster.search(query, 10_000, space=version.catalog.space, filter=tag_filter)
        check_answer(answer, version, query, 10_000, filter=tag_filter)


def start_version(cluster, name, **fields):
    version = cluster.store.build_version(name, make_tagged_catalog(space=name, **fields))
    cluster.run_command("retire")
    cluster.run_command("rollout", name, "--accept-content-change", "--discard-upserts")
    return version


@pytest.mark.parametrize("metric", ["dot", "l2"])
def test_chain_of_upserts_serves_the_changed_catalog_and_is_merged(cluster, metric):
    version = start_version(cluster, f"chain-{metric}", metric=metric)
    merged_counts = []
    for step in range(14):
        changes = draw_changes(version.catalog, step, 60, added_count=20, deleted_count=20)
        version = build_upsert(cluster.store, f"chain-{metric}-{step}", version, *changes)
        check_whole_version(cluster, version)
        manifest = read_manifest(cluster.store, version.name)
        merged_counts.append(len(manifest["upsert"].get("merged_shards", [])))
        assert max(map(len, list_deltas(manifest))) <= 7
    assert merged_counts[0] == 0 and max(merged_counts) == 2 and sum(merged_counts) >= 6


def test_deleted_item_is_not_found_until_it_is_added_again(cluster):
    base = start_version(cluster, "delete")
    deleted = build_upsert(cluster.store, "delete-1", base, base.catalog.select_rows([]), [7, 8, 8])
    check_whole_version(cluster, deleted)
    with pytest.raises(SearchError, match="NOT_FOUND"):
        cluster.search(item_id=7)

    row = replace(base.catalog.select_rows([7]), vectors=base.catalog.vectors[[9]] * 2)
    added = build_upsert(cluster.store, "delete-2", deleted, row)
    check_whole_version(cluster, added)
    check_answer(cluster.search(item_id=7), added, row.vectors[0], 10, exclude_ids=[7])
    result = run_upsert(cluster.store, "delete-3", added.name, delete_ids=np.array([8, 9]))
    assert "1 of the 2 ids" in result.stderr and "1 deleted" in result.stdout


def test_omitted_vectors_and_tags_are_kept(cluster):
    base = start_version(cluster, "omit")
    rows = replace(base.catalog.select_rows(range(0, 200, 3)), tags=[["sale"]] * 67)
    retagged = build_upsert(cluster.store, "omit-1", base, rows, omitted=["vectors"])
    check_whole_version(cluster, retagged)

    # Some of these rows are in the base segments, and others in the deltas.
    rows = retagged.catalog.select_rows(np.flatnonzero(retagged.catalog.ids < 100)[::-1])
    rows = replace(rows, vectors=rows.vectors * np.float32(1.5))
    check_whole_version(
        cluster, build_upsert(cluster.store, "omit-2", retagged, rows, omitted=["tags"])
    )


def test_shard_assignment_moves_a_row_and_a_refresh_follows_an_upsert(cluster):
    base = start_version(cluster, "move")
    rows = base.catalog.select_rows([0, 1])
    rows = replace(rows, vectors=rows.vectors * np.float32(1.1))
    moved = build_upsert(
        cluster.store, "move-1", base, rows, [2], shard_assignment=np.array([1, 1])
    )
    check_whole_version(cluster, moved)
    assert [len(deltas) for deltas in list_deltas(read_manifest(cluster.store, "move-1"))] == [
        1,
        1,
        1,
        0,
        0,
        0,
    ]

    shards = np.where(moved.catalog.ids == 0, 1, moved.catalog.ids % 6).astype(int)
    catalog = replace(moved.catalog, shards=shards).perturb_shards([1], scale=0.01)
    check_whole_version(cluster, cluster.store.build_refresh("move-2", moved, catalog, [1]))


def test_python_builds_an_upsert_from_arrays(cluster):
    base = start_version(cluster, "python")
    rows, deleted_ids = draw_changes(base.catalog, 0, 5, added_count=3, deleted_count=2)
    summary = lockstep.build_version(
        cluster.store.uri,
        "python-1",
        base.catalog.space,
        base=base.name,
        upsert=True,
        ids=rows.ids,
        vectors=rows.vectors,
        tags=rows.tags,
        delete_ids=deleted_ids,
        binary=BINARY,
    )
    assert "3 added, 5 replaced, 2 deleted" in summary
    check_whole_version(cluster, Version("python-1", apply_upsert(base.catalog, rows, deleted_ids)))


def test_ivf_finds_added_rows_that_are_unlike_its_training_sample(store, start_cluster, tmp_path):
    flags = ["--items=60000", "--dimension=64", "--distribution=trained", "--query-count=400"]
    run_lockstep("generate", f"--output={tmp_path}", *flags)
    vectors, queries = (np.load(tmp_path / f"{name}.npy") for name in ("vectors", "queries"))
    catalog = replace(make_catalog(len(vectors), shards=None), vectors=vectors)
    base = store.build_version("v0", catalog, queries[40:], index="ivf", require_index=True)
    # Of ordinary norms, in directions to which the queries are more sensitive than to the base's.
    rows = make_catalog(600, 64, ids=np.arange(600, dtype=np.uint64) + 10**6, shards=None)
    scales = np.linalg.norm(vectors[:600], axis=1) / np.linalg.norm(rows.vectors, axis=1)
    added = build_upsert(
        store, "v1", base, replace(rows, vectors=rows.vectors * scales[:, np.newaxis])
    )
    rewritten_rows = catalog.select_rows(np.arange(0, len(vectors), 4))
    merged = build_upsert(store, "v2", added, rewritten_rows, max_merged_shards=6)
    assert read_manifest(store, "v2")["upsert"]["merged_shards"]
    cluster = start_cluster()
    cluster.run_command("rollout", base.name)
    for version in (added, merged):
        # The added rows take most of the hits, which the content gate refuses.
        cluster.run_command("rollout", version.name, "--accept-content-change")
        answers = [(cluster.search(query, 100), query) for query in queries[:40]]
        assert np.mean([np.isin(answer.ids, rows.ids).mean() for answer, _ in answers]) > 0.1
        recalls = [measure_recall(answer, version, query, 100) for answer, query in answers]
        assert np.mean(recalls) >= 0.95, version.name


@pytest.mark.parametrize("sharding", ["hash", "cells"])
def test_ivf_upsert_without_vectors_keeps_them(store, start_cluster, tmp_path, sharding):
    run_lockstep("generate", f"--output={tmp_path}", "--items=60000", "--dimension=32")
    vectors, queries = (np.load(tmp_path / f"{name}.npy") for name in ("vectors", "queries"))
    catalog = make_catalog(len(vectors), shards=None, tags=[["in stock"]] * len(vectors))
    catalog = replace(catalog, vectors=vectors)
    base = store.build_version(
        "v0", catalog, queries[100:], index="ivf", require_index=True, sharding=sharding
    )
    rows = replace(catalog.select_rows(range(0, 600, 3)), tags=[["sale"]] * 200)
    version = build_upsert(store, "v1", base, rows, omitted=["vectors"])
    cluster = start_cluster()
    cluster.run_command("rollout", "v0")
    cluster.run_command("rollout", "v1")
    answer = cluster.search(queries[0], 300, filter={"all_of": ["sale"]})
    check_answer(answer, version, queries[0], 300, filter={"all_of": ["sale"]})
    assert sorted(answer.ids) == rows.ids.tolist()


def test_ivf_keeps_its_recall_on_changed_rows(store, start_cluster, tmp_path):
    run_lockstep("generate", f"--output={tmp_path}", "--items=60000", "--dimension=32")
    vectors, queries = (np.load(tmp_path / f"{name}.npy") for name in ("vectors", "queries"))
    catalog = replace(make_catalog(len(vectors), shards=None), vectors=vectors)
    version = store.build_version("v0", catalog, queries[100:], index="ivf")
    assert read_manifest(store, "v0")["index_type"] == "ivf"
    cluster = start_cluster()
    cluster.run_command("rollout", "v0")
    for step in range(1, 7):
        changes = draw_changes(version.catalog, step, 2400, added_count=300, deleted_count=300)
        version = build_upsert(store, f"v{step}", version, *changes)
        cluster.run_command("rollout", version.name)
    assert read_manifest(store, version.name)["upsert"]["merged_shards"]
    # A merge reuses the cells of the stored rows, and must still give the segment of a refresh.
    shard = read_manifest(store, version.name)["upsert"]["merged_shards"][0]
    shards = lockstep.get_default_shards(version.catalog.ids, catalog.shard_count)
    store.build_refresh("refresh", version, replace(version.catalog, shards=shards), [shard])
    merged, refreshed = (
        read_manifest(store, name)["segments"][shard] for name in (version.name, "refresh")
    )
    assert merged == refreshed
    recalls = []
    for query in queries[:60]:
        answer = cluster.search(query, 300)
        check_answer(answer, version, query, 300)
        recalls.append(measure_recall(answer, version, query, 300))
    assert np.mean(recalls) >= 0.95


def test_versions_of_the_first_release_serve_as_a_base(store, start_cluster, tmp_path):
    with tarfile.open(REPOSITORY / "tests/compatibility/0.1.0.tar.xz") as archive:
        archive.extractall(tmp_path / "fixture")
    shutil.copytree(
        tmp_path / "fixture/store", store.path, ignore=shutil.ignore_patterns("control")
    )
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    for name in ("exact", "ivf"):
        version = load_versions(tmp_path / "fixture")[name]
        cluster.run_command("rollout", name, "--accept-content-change", "--discard-upserts")
        for step, count in enumerate([20, len(version.catalog.ids) // 5]):
            changes = draw_changes(version.catalog, step, count, added_count=5, deleted_count=5)
            version = build_upsert(store, f"{name}-{step}", version, *changes)
            check_whole_version(cluster, version)
        assert read_manifest(store, version.name)["upsert"]["merged_shards"]


def test_upsert_is_reproducible_and_writes_bytes_in_proportion_to_the_change(store):
    base = store.build_version("v1", make_catalog(100_000, dimension=64))
    full_bytes = sum(path.stat().st_size for path in store.path.glob("objects/*"))
    for _ in range(2):
        build_upsert(store, "v2", base, *draw_changes(base.catalog, 0, 2000))
    assert sum(path.stat().st_size for path in store.path.glob("objects/*")) < 1.03 * full_bytes


@pytest.mark.parametrize(
    "shard_row_count",
    [
        pytest.param(250, marks=mark_known_issue("merging ignores the fixed size of a delta")),
        4000,
    ],
)
def test_deltas_leave_memory_for_a_full_rollout(store, shard_row_count):
    """At 1.4 times the memory, a full rollout fits beside deltas of up to 10%."""
    item_count = 8 * shard_row_count
    version = store.build_version("v0", make_catalog(item_count, shard_count=8))
    for step in range(1, 7):
        changes = draw_changes(version.catalog, step, item_count // 50)
        version = build_upsert(store, f"v{step}", version, *changes)
        manifest = read_manifest(store, version.name)
        base_bytes = sum(int(segment["blob"]["size_bytes"]) for segment in manifest["segments"])
        delta_bytes = sum(
            int(delta["blob"]["size_bytes"]) for deltas in list_deltas(manifest) for delta in deltas
        )
        check_guarantee(delta_bytes <= 0.1 * base_bytes, f"{delta_bytes=} and {base_bytes=}")


def test_bad_input_is_refused_and_publishes_nothing(store):
    catalog = store.build_version("v1", make_tagged_catalog()).catalog
    ids, vectors, tags = catalog.ids[:200], catalog.vectors[:200], catalog.tags[:200]
    rotation = np.linalg.qr(make_queries(32))[0]
    whole_rows = {"ids": ids, "vectors": vectors, "tags": tags, "space": "model-a"}
    for changed_flags, message in [
        (
            {"ids": ids + 2900, "vectors": None},
            'row 100: id 3000 is not in base "v1", so it needs --vectors',
        ),
        ({"ids": ids + 2900, "tags": None}, "so it needs --tags"),
        ({"vectors": None, "shard_assignment": np.zeros(200, int)}, "id 1 is not in shard 0"),
        ({"vectors": vectors[:, :8]}, "has dimension 8"),
        ({"vectors": vectors * np.float32("nan")}, "row 0"),
        ({"vectors": vectors @ rotation}, "is in another space"),
        ({"ids": ids // 2}, "duplicate id 0"),
        ({"delete_ids": ids[5:6]}, "row 5: id 5 is also in"),
        ({"space": "model-b"}, "a new space needs a full build"),
        (
            {"ids": None, "vectors": None, "tags": None, "delete_ids": catalog.ids},
            "deletes every item",
        ),
    ]:
        result = run_upsert(store, "v2", "v1", expected_status=1, **whole_rows | changed_flags)
        assert message in result.stderr
    for flags in [{}, {"vectors": vectors}, {"ids": ids}, whole_rows | {"refresh_shards": 0}]:
        run_upsert(store, "v2", "v1", expected_status=2, **flags)
    result = run_upsert(store, "v2", "v1", expected_status=2, **whole_rows | {"space": None})
    assert "requires --space" in result.stderr
    assert [path.name for path in store.path.glob("manifests/*")] == ["v1.json"]

    run_upsert(
        store, "trusted", "v1", trust_space=True, **whole_rows | {"vectors": vectors @ rotation}
    )
    run_upsert(store, "unrelated", "v1", **whole_rows | {"vectors": make_queries(200)})
    run_upsert(
        store, "empty", "v1", ids=NO_IDS, vectors=vectors[:0], delete_ids=NO_IDS, space="model-a"
    )
