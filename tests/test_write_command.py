"""What a cluster serves after `lockstep write`, and what the command refuses."""

from dataclasses import replace

import lockstep
import numpy as np
import pytest
from harness import (
    SearchError,
    check_answer,
    make_catalog,
    make_queries,
    measure_recall,
    run_lockstep,
)
from harness.binary import BINARY
from harness.files import get_file_sizes
from harness.writes import apply_rows, draw_rows, get_log_position, run_write, write_rows

ITEM_COUNT = 3000
NO_IDS = np.array([], dtype=np.uint64)
TAGS = [[f"category={row % 7}", f"seller:{row % 500}"] for row in range(ITEM_COUNT)]
CATALOG = make_catalog(ITEM_COUNT, tags=TAGS)
PROBES = make_queries(8, seed=1)


def start_serving(start_cluster, store, catalog=CATALOG, **flags):
    """Returns the cluster and its active Version, whose space takes vectors without probes."""
    version = store.build_version("v1", catalog, **flags)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    dimension = catalog.vectors.shape[1]
    cluster.run_command("space", "create", catalog.space, "--dimension", dimension, "--unverified")
    return cluster, version


def start_serving_ivf(start_cluster, store, directory, *generator_flags):
    """Also returns 100 queries that did not calibrate the index."""
    run_lockstep("generate", f"--output={directory}", "--items=60000", *generator_flags)
    vectors, queries = (np.load(directory / f"{name}.npy") for name in ("vectors", "queries"))
    catalog = make_catalog(len(vectors), shards=None, tags=[["in stock"]] * len(vectors))
    flags = {"queries": queries[100:], "index": "ivf", "require_index": True}
    serving = start_serving(start_cluster, store, replace(catalog, vectors=vectors), **flags)
    return *serving, queries[:100]


def check_whole_version(cluster, version):
    """Compares every item and one filter with the catalog, on every router."""
    query = make_queries(1, version.catalog.vectors.shape[1])[0]
    for router in cluster.routers:
        for tag_filter in (None, {"any_of": ["category=3", "sale"]}):
            answer = cluster.search(query, 10_000, router, filter=tag_filter)
            check_answer(answer, version, query, 10_000, filter=tag_filter)


@pytest.mark.parametrize("first_id", [0, -1000], ids=["unsigned", "signed"])
def test_integer_ids_are_read_from_text_files(store, start_cluster, tmp_path, first_id):
    catalog = replace(CATALOG, ids=np.arange(first_id, first_id + ITEM_COUNT))
    cluster, _ = start_serving(start_cluster, store, catalog)
    rows = replace(catalog.select_rows([5, 2000]), tags=[["sale"]] * 2)
    deleted_ids = catalog.ids[[7, 2001]]
    for name, ids in [("ids.txt", rows.ids), ("deleted.txt", deleted_ids)]:
        (tmp_path / name).write_text("".join(f"{item_id}\r\n" for item_id in ids))
    run_write(
        cluster, ids=tmp_path / "ids.txt", tags=rows.tags, delete_ids=tmp_path / "deleted.txt"
    )

    def list_ids(**fields):
        answer = cluster.search(make_queries(1)[0], ITEM_COUNT, **fields)
        return sorted(np.array(answer.ids, np.uint64).view(np.int64))

    assert list_ids(filter={"all_of": ["sale"]}) == list(rows.ids)
    assert list_ids() == list(np.setdiff1d(catalog.ids, deleted_ids))


@pytest.mark.parametrize("metric", ["dot", "l2"])
def test_chain_of_writes_serves_the_changed_catalog(store, start_cluster, metric):
    cluster, version = start_serving(start_cluster, store, replace(CATALOG, metric=metric))
    for step in range(14):
        changes = draw_rows(version.catalog, step, 60, added_count=20, deleted_count=20)
        version = write_rows(cluster, version, *changes)
        check_whole_version(cluster, version)


def test_deleted_item_is_not_found_until_it_is_added_again(store, start_cluster):
    cluster, version = start_serving(start_cluster, store)
    version = write_rows(cluster, version, CATALOG.select_rows([]), [7, 8, 8])
    check_whole_version(cluster, version)
    with pytest.raises(SearchError, match="NOT_FOUND"):
        cluster.search(item_id=7)

    row = replace(CATALOG.select_rows([7]), vectors=CATALOG.vectors[[9]] * 2)
    version = write_rows(cluster, version, row)
    check_whole_version(cluster, version)
    check_answer(cluster.search(item_id=7), version, row.vectors[0], 10, exclude_ids=[7])
    check_whole_version(cluster, write_rows(cluster, version, CATALOG.select_rows([]), [8, 9]))


def test_omitted_vectors_and_tags_are_kept(store, start_cluster):
    cluster, version = start_serving(start_cluster, store)
    rows = replace(CATALOG.select_rows(range(0, 200, 3)), tags=[["sale"]] * 67)
    version = write_rows(cluster, version, rows, omitted=["vectors"])
    check_whole_version(cluster, version)

    # The first write has changed some of these rows.
    rows = version.catalog.select_rows(np.flatnonzero(version.catalog.ids < 100)[::-1])
    rows = replace(rows, vectors=rows.vectors * np.float32(1.5))
    version = write_rows(cluster, version, rows, omitted=["tags"])
    check_whole_version(cluster, version)

    # A row without a vector creates no item, and an empty line removes no tag unless asked to.
    run_write(cluster, ids=np.array([3, ITEM_COUNT]), tags=[[], ["sale"]])
    check_whole_version(cluster, version)
    rows = replace(version.catalog.select_rows([version.catalog.rows_by_id[3]]), tags=[[]])
    version = write_rows(cluster, version, rows, omitted=["vectors"], clear_missing=True)
    check_whole_version(cluster, version)


def test_refresh_moves_a_written_row_to_another_shard(store, start_cluster):
    cluster, base = start_serving(start_cluster, store)
    rows = CATALOG.select_rows([0, 1])
    version = write_rows(cluster, base, replace(rows, vectors=rows.vectors * np.float32(1.1)), [2])
    shards = np.where(version.catalog.ids == 0, 1, version.catalog.ids % 6).astype(int)
    catalog = replace(version.catalog, shards=shards).perturb_shards([1], scale=0.01)
    position = get_log_position(cluster)
    version = store.build_refresh("v2", base, catalog, [0, 1], log_position=position)
    cluster.run_command("rollout", "v2")
    check_whole_version(cluster, version)


def test_python_writes_arrays(store, start_cluster):
    cluster, version = start_serving(start_cluster, store)
    rows, deleted_ids = draw_rows(CATALOG, 0, 5, added_count=3, deleted_count=2)
    position = lockstep.write_columns(
        CATALOG.space,
        rows.vectors,
        ids=rows.ids,
        tags=rows.tags,
        delete_ids=deleted_ids,
        router_addresses=lockstep.read_router_addresses(cluster.cluster_file),
        binary=BINARY,
    )
    assert position == get_log_position(cluster)
    check_whole_version(cluster, replace(version, catalog=apply_rows(CATALOG, rows, deleted_ids)))


def test_ivf_finds_added_rows_that_are_unlike_its_training_sample(store, start_cluster, tmp_path):
    flags = ["--dimension=64", "--distribution=trained", "--query-count=460"]
    cluster, version, queries = start_serving_ivf(start_cluster, store, tmp_path, *flags)
    catalog = version.catalog
    # Of ordinary norms, in directions to which the queries are more sensitive than to the base's.
    ids = np.arange(600, dtype=np.uint64) + 10**6
    rows = make_catalog(600, 64, ids=ids, shards=None, tags=catalog.tags[:600])
    scales = np.linalg.norm(catalog.vectors[:600], axis=1) / np.linalg.norm(rows.vectors, axis=1)
    rows = replace(rows, vectors=rows.vectors * scales[:, np.newaxis])
    for written_rows in (rows, catalog.select_rows(np.arange(0, len(catalog.ids), 4))):
        version = write_rows(cluster, version, written_rows)
        answers = [(cluster.search(query, 100), query) for query in queries[:40]]
        assert np.mean([np.isin(answer.ids, rows.ids).mean() for answer, _ in answers]) > 0.1
        recalls = [measure_recall(answer, version, query, 100) for answer, query in answers]
        assert np.mean(recalls) >= 0.95


def test_ivf_keeps_the_vectors_of_retagged_rows_and_its_recall_on_changed_ones(
    store, start_cluster, tmp_path
):
    cluster, version, queries = start_serving_ivf(start_cluster, store, tmp_path, "--dimension=32")
    rows = replace(version.catalog.select_rows(range(0, 600, 3)), tags=[["sale"]] * 200)
    version = write_rows(cluster, version, rows, omitted=["vectors"])
    answer = cluster.search(queries[0], 300, filter={"all_of": ["sale"]})
    check_answer(answer, version, queries[0], 300, filter={"all_of": ["sale"]})
    assert sorted(answer.ids) == rows.ids.tolist()

    for step in range(1, 7):
        changes = draw_rows(version.catalog, step, 2400, added_count=300, deleted_count=300)
        version = write_rows(cluster, version, *changes)
    recalls = []
    for query in queries[:60]:
        answer = cluster.search(query, 300)
        check_answer(answer, version, query, 300)
        recalls.append(measure_recall(answer, version, query, 300))
    assert np.mean(recalls) >= 0.95


def test_write_stores_bytes_in_proportion_to_the_change(store, start_cluster):
    cluster, version = start_serving(start_cluster, store, make_catalog(100_000, dimension=64))
    full_bytes = sum(get_file_sizes(store.path).values())
    write_rows(cluster, version, *draw_rows(version.catalog, 0, 2000))
    assert sum(get_file_sizes(store.path).values()) < 1.03 * full_bytes


def test_bad_input_is_refused_and_changes_nothing(store, start_cluster, tmp_path):
    np.save(tmp_path / "probes.npy", PROBES)
    version = store.build_version("v1", CATALOG, probes=tmp_path / "probes.npy")
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    position = get_log_position(cluster)
    ids, vectors, tags = CATALOG.ids[:200], 2 * CATALOG.vectors[:200], CATALOG.tags[:200]
    rotation = np.linalg.qr(make_queries(32))[0]
    whole_rows = {"ids": ids, "vectors": vectors, "tags": tags, "space": "model-a"}
    whole_rows["probes"] = PROBES
    (tmp_path / "ids.txt").write_text("500\n501\n0502\n")
    for changed_flags, message in [
        ({"vectors": vectors[:, :8], "probes": PROBES[:, :8]}, "dimension"),
        ({"vectors": vectors[:, :8]}, "the vectors have dimension 8"),
        ({"delete_ids": tmp_path / "ids.txt"}, "ids.txt: line 3"),
        ({"vectors": vectors * np.float32("nan")}, "row 0"),
        ({"vectors": vectors @ rotation, "probes": PROBES @ rotation}, "another encoder"),
        ({"probes": None}, "probes"),
        ({"ids": ids // 2}, "duplicate id 0"),
        ({"delete_ids": ids[5:6]}, 'id "5" is also in'),
        ({"space": "model-b"}, "model-b"),
        ({"tag_field": ["*", "category", "categroy"]}, "categroy"),
        ({"tag_field": "*"}, "add --tag-field 'category'"),
    ]:
        result = run_write(cluster, expected_status=1, **whole_rows | changed_flags)
        assert message in result.stderr
    for flags in [{}, {"vectors": vectors}, {"ids": ids}, whole_rows | {"shard_assignment": ids}]:
        run_write(cluster, expected_status=2, **flags)
    result = run_write(cluster, expected_status=2, **whole_rows | {"space": None})
    assert "requires --space" in result.stderr
    assert "--probes" in run_write(cluster, 2, trust_space=True, **whole_rows).stderr
    assert get_log_position(cluster) == position

    run_write(cluster, ids=NO_IDS, vectors=vectors[:0], delete_ids=NO_IDS, space="model-a")
    check_whole_version(cluster, version)
    # With its probes, a write may move any number of items by any distance.
    rows = replace(CATALOG.select_rows(range(200)), vectors=make_queries(200))
    check_whole_version(cluster, write_rows(cluster, version, rows, probes=PROBES))


def test_search_reports_its_position_and_honours_its_bounds(store, start_cluster):
    cluster, _ = start_serving(start_cluster, store)
    output = run_write(cluster, delete_ids=np.array([1])).stdout
    position = get_log_position(cluster)
    assert output == f"wrote 1 changes at log position {position}\n"
    search = ["search", "--item-id=0", "--max-staleness=5s", "--min-log-position"]
    assert f"log position {position}" in cluster.run_command(*search, position).stdout
    assert (
        "min_log_position" in cluster.run_command(*search, position + 1, expected_status=1).stderr
    )
