"""Opens the store, the data directories and the etcd state that each release has written."""

import shutil
import tarfile
from pathlib import Path

import lockstep
import numpy as np
import pytest
from harness import check_answer, measure_recall, wait_until
from harness.backups import SKIPPED_EPOCH_COUNT
from harness.catalog import DEFAULT_SPACE
from harness.etcd import restore_etcd_member
from harness.upserts import list_deltas, read_manifest

from compatibility.fixture import BLOCKED_IDS, load_versions
from compatibility.shop_fixture import ADDED_BLOCKED_IDS, INITIAL_BLOCKED_IDS, make_shop_versions

ARCHIVES = sorted(Path(__file__).parent.glob("*.tar.xz"))
CLUSTER_FLAGS = {"nodes": 1, "replicas": 1, "routers": 1}


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name)
def fixture_directory(request, tmp_path):
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path / "fixture")
    return tmp_path / "fixture"


def copy_versions(directory, store):
    ignored = shutil.ignore_patterns("control")
    shutil.copytree(directory / "store", store.path, ignore=ignored, dirs_exist_ok=True)


def rebuild_under_the_same_name(store, name):
    """Replaces a version by its rebuild, which must have the same schema and no delta."""
    source = read_manifest(store, name)
    store.run_rebuild("copy", name)
    (store.path / f"versions/{name}.json").unlink()
    store.run_rebuild(name, "copy")
    (store.path / "versions/copy.json").unlink()
    rebuilt = read_manifest(store, name)
    for key in ["space", "metric", "index_type", "has_tags", "columns"]:
        assert rebuilt.get(key) == source.get(key), key
    assert bool(rebuilt.get("cell_shards")) == bool(source.get("cell_shards"))
    assert not any(list_deltas(rebuilt))
    assert source["index_type"] == "exact" or rebuilt["format_version"] >= 2


def check_version(cluster, directory, name, blocked_ids):
    version = load_versions(directory)[name]
    space = version.catalog.space
    wait_until(lambda: cluster.try_search(np.ones(8), space=space), f"an answer from {name}")
    recalls = []
    for query in np.load(directory / "queries.npy")[:10]:
        for tag_filter in (None, {"all_of": ["category:3"]}):
            conditions = {"filter": tag_filter, "exclude_ids": blocked_ids}
            answer = cluster.search(query, 300, space=space, filter=tag_filter)
            check_answer(answer, version, query, 300, **conditions)
            recalls.append(measure_recall(answer, version, query, 300, **conditions))
    assert np.mean(recalls) >= 0.95
    everything = cluster.search(np.ones(8), 10_000, space=space).ids
    assert sorted(everything + blocked_ids) == version.catalog.ids.tolist()


def check_shop_version(cluster, directory, name):
    shop, rows = make_shop_versions(np.load(directory / "vectors.npy"))[name]
    blocked_ids = set(INITIAL_BLOCKED_IDS + ADDED_BLOCKED_IDS)
    rows_by_id = {shop.ids[row]: row for row in rows if shop.ids[row] not in blocked_ids}
    exclude_ids = set(shop.ids) - set(rows_by_id)
    wait_until(lambda: cluster.try_search(np.ones(8)), f"an answer from {name}")
    queries = np.load(directory / "queries.npy")[:10]
    addresses = lockstep.read_router_addresses(cluster.cluster_file)
    with lockstep.Client(addresses, timeout_s=30) as client:
        options = {"space": DEFAULT_SPACE, "return_attributes": list(shop.attributes)}
        answer = client.search(queries[0], 10_000, **options)
        tag_filter = lockstep.TagFilter(
            all_of=["category:3"], ranges=[lockstep.Range("price", 20, 80)]
        )
        filtered_answers = client.search_batch(queries, 100, filter=tag_filter, **options)
    assert answer.version == name
    assert sorted(answer.string_ids) == sorted(rows_by_id)
    answer_rows = [rows_by_id[item_id] for item_id in answer.string_ids]
    np.testing.assert_allclose(answer.scores, shop.vectors[answer_rows] @ queries[0], atol=1e-4)
    for attribute, values in shop.attributes.items():
        assert np.ma.array(answer.attributes[attribute]).tolist() == values[answer_rows].tolist()
    found_count = 0
    for query, answer in zip(queries, filtered_answers, strict=True):
        assert shop.find_passing_rows(tag_filter)[
            [rows_by_id[item_id] for item_id in answer.string_ids]
        ].all()
        expected_ids = shop.search_ids(query, 100, filter=tag_filter, exclude_ids=exclude_ids)
        found_count += len(set(answer.string_ids) & set(expected_ids))
    assert found_count >= 0.95 * 100 * len(queries)


def restore_cluster(cluster, directory, source):
    """Replaces all state with one source of it: "data_directories", "etcd" or "store"."""
    for process in cluster.processes.values():
        process.erase_data()
    shutil.rmtree(cluster.store.path)
    if source == "data_directories":
        # Routers wait for a store that is unreachable, but not for one that is empty.
        (cluster.store.path / "blobs").mkdir(parents=True)
        for process in cluster.nodes + cluster.routers:
            shutil.copytree(directory / process.name, process.data_directory)
    else:
        shutil.copytree(directory / "store", cluster.store.path)
    if source == "etcd":
        restore_etcd_member(cluster.etcd_members[0], directory / "etcd.snapshot")
    elif source == "store":
        (control_directory,) = (cluster.store.path / "control").iterdir()
        cluster.controllers[0].argv.append(f"--recover-cluster-id={control_directory.name}")
    for process in cluster.etcd_members + cluster.controllers + cluster.nodes + cluster.routers:
        process.restart()


def test_versions_roll_out_and_serve_as_a_base(fixture_directory, store, start_cluster):
    copy_versions(fixture_directory, store)
    cluster = start_cluster(**CLUSTER_FLAGS)
    has_cells = (store.path / "versions/cells.json").exists()
    for name in ["exact", *["cells"] * has_cells, "ivf", "refresh"]:
        cluster.run_command("rollout", name)
        check_version(cluster, fixture_directory, name, [])

    base = load_versions(fixture_directory)["refresh"]
    store.build_refresh("new", base, base.catalog.perturb_shards([0], scale=0.01), [0])
    cluster.run_command("rollout", "new")
    assert cluster.get_status()["active"]["version"] == "new"


def test_rebuilt_versions_have_the_same_items(fixture_directory, store, start_cluster):
    copy_versions(fixture_directory, store)
    cluster = start_cluster(**CLUSTER_FLAGS)
    has_cells = (store.path / "versions/cells.json").exists()
    for name in ["exact", *["cells"] * has_cells, "refresh"]:
        rebuild_under_the_same_name(store, name)
        cluster.run_command("rollout", name, "--force")
        check_version(cluster, fixture_directory, name, [])


@pytest.mark.parametrize(
    "fixture_directory", ARCHIVES[1:], ids=lambda path: path.name, indirect=True
)
def test_rebuilt_upsert_has_the_same_string_ids_and_attributes(
    fixture_directory, store, start_cluster
):
    copy_versions(fixture_directory / "shop", store)
    rebuild_under_the_same_name(store, "upsert")
    cluster = start_cluster(**CLUSTER_FLAGS)
    cluster.run_command("rollout", "upsert")
    cluster.run_command("blocklist", "add", *INITIAL_BLOCKED_IDS, *ADDED_BLOCKED_IDS)
    check_shop_version(cluster, fixture_directory, "upsert")


def test_data_directories_serve_with_an_empty_etcd_and_store(fixture_directory, start_cluster):
    cluster = start_cluster(**CLUSTER_FLAGS)
    restore_cluster(cluster, fixture_directory, "data_directories")
    for name in ("ivf", "exact"):
        check_version(cluster, fixture_directory, name, BLOCKED_IDS)


@pytest.mark.parametrize("source", ["etcd", "store"])
def test_control_plane_state_resumes(fixture_directory, start_cluster, source):
    cluster = start_cluster(**CLUSTER_FLAGS)
    restore_cluster(cluster, fixture_directory, source)
    # No process has kept its disk, so etcd may be a backup.
    epoch = 2 + SKIPPED_EPOCH_COUNT
    cluster.wait_for_status(lambda status: status["epoch"] == epoch)
    assert cluster.run_command("blocklist", "list").stdout.split() == list(map(str, BLOCKED_IDS))
    check_version(cluster, fixture_directory, "ivf", BLOCKED_IDS)
    cluster.run_command("rollback")
    assert cluster.get_status()["epoch"] == epoch + 1
    check_version(cluster, fixture_directory, "exact", BLOCKED_IDS)


# The archive of release 0.1.0 has no directory `shop`.
@pytest.mark.parametrize(
    "fixture_directory", ARCHIVES[1:], ids=lambda path: path.name, indirect=True
)
@pytest.mark.parametrize("source", ["data_directories", "etcd", "store"])
def test_string_ids_attributes_and_deltas_resume(fixture_directory, start_cluster, source):
    cluster = start_cluster(**CLUSTER_FLAGS)
    restore_cluster(cluster, fixture_directory / "shop", source)
    check_shop_version(cluster, fixture_directory, "upsert")
    if source != "data_directories":
        listed_ids = cluster.run_command("blocklist", "list").stdout.splitlines()
        assert sorted(listed_ids) == sorted(INITIAL_BLOCKED_IDS + ADDED_BLOCKED_IDS)
        cluster.run_command("rollback")
        check_shop_version(cluster, fixture_directory, "base")
