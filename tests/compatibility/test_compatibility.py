"""Migrates the store that each release up to 0.3.0 has written, and serves it."""

import json
import os
import shutil
import signal
import tarfile
from pathlib import Path

import lockstep
import numpy as np
import pytest
from harness import Store, check_answer, make_catalog, measure_recall, wait_until
from harness.binary import start_lockstep
from harness.catalog import DEFAULT_SPACE
from harness.migration import read_files, run_migrate
from harness.store import read_manifest

from compatibility.fixture import BLOCKED_IDS, load_versions
from compatibility.shop_fixture import (
    ADDED_BLOCKED_IDS,
    DELETED_ROWS,
    INITIAL_BLOCKED_IDS,
    make_shop_versions,
)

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
    run_migrate(store)


def rebuild_under_the_same_name(store, name):
    """Replaces a version by its rebuild, which must have the same schema."""
    source = read_manifest(store, name)
    store.run_rebuild("copy", name)
    (store.path / f"manifests/{name}.json").unlink()
    store.run_rebuild(name, "copy")
    (store.path / "manifests/copy.json").unlink()
    rebuilt = read_manifest(store, name)
    for key in ["space", "metric", "index_type", "has_tags", "columns"]:
        assert rebuilt.get(key) == source.get(key), key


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


def check_shop_version(cluster, directory, name, content_name=None):
    shop, rows = make_shop_versions(np.load(directory / "vectors.npy"))[content_name or name]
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


def test_refresh_shares_the_quantizer_and_its_unchanged_segments_with_its_base(
    fixture_directory, store
):
    def compare_segments(base, refresh):
        pairs = zip(base["segments"], refresh["segments"], strict=True)
        return [left["blob"] == right["blob"] for left, right in pairs]

    copy_versions(fixture_directory, store)
    names = ("ivf", "refresh")
    old_manifests = [
        json.loads((store.path / f"versions/{name}.json").read_text()) for name in names
    ]
    base, refresh = (read_manifest(store, name) for name in names)
    assert refresh["quantizer"] == base["quantizer"] != old_manifests[0]["quantizer"]
    assert compare_segments(base, refresh) == compare_segments(*old_manifests)
    assert any(compare_segments(base, refresh))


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


def test_cluster_continues_the_epoch_the_blocklist_and_the_rollback_target(
    fixture_directory, store, start_cluster
):
    shutil.copytree(fixture_directory / "store", store.path)
    run_migrate(store)
    cluster = start_cluster(**CLUSTER_FLAGS)
    # The previous version has another space, whose clients it still answers.
    for name in ("ivf", "exact"):
        check_version(cluster, fixture_directory, name, BLOCKED_IDS)
    assert cluster.get_status()["epoch"] == 2
    assert cluster.run_command("blocklist", "list").stdout.split() == list(map(str, BLOCKED_IDS))
    cluster.run_command("rollback", "--from", "ivf")
    status = cluster.get_status()
    assert (status["epoch"], status["active"]["version"]) == (3, "exact")
    check_version(cluster, fixture_directory, "exact", BLOCKED_IDS)


# The archive of release 0.1.0 has no directory `shop`.
@pytest.mark.parametrize(
    "fixture_directory", ARCHIVES[1:], ids=lambda path: path.name, indirect=True
)
def test_string_ids_attributes_and_deltas_resume(fixture_directory, store, start_cluster):
    shutil.copytree(fixture_directory / "shop/store", store.path)
    run_migrate(store)
    cluster = start_cluster(**CLUSTER_FLAGS)
    check_shop_version(cluster, fixture_directory, "upsert")
    listed_ids = cluster.run_command("blocklist", "list").stdout.splitlines()
    assert sorted(listed_ids) == sorted(INITIAL_BLOCKED_IDS + ADDED_BLOCKED_IDS)
    cluster.run_command("rollback", "--from", "upsert")
    check_shop_version(cluster, fixture_directory, "base", content_name="upsert")


@pytest.mark.parametrize("fixture_directory", ARCHIVES[2:3], indirect=True, ids=["0.3.0"])
def test_rollback_of_a_migrated_upsert_returns_no_deleted_item(
    fixture_directory, store, start_cluster
):
    shutil.copytree(fixture_directory / "shop/store", store.path)
    run_migrate(store)
    cluster = start_cluster(**CLUSTER_FLAGS)
    check_shop_version(cluster, fixture_directory, "upsert")
    cluster.run_command("rollback", "--from", "upsert")
    request = {"string_item_id": f"SKU-{DELETED_ROWS[0]}", "k": 1}
    response = cluster.routers[0].request_http("POST", "/v1/search", json=request)
    assert response.status_code == 404


@pytest.mark.parametrize("fixture_directory", ARCHIVES[2:3], indirect=True, ids=["0.3.0"])
def test_store_is_refused_until_it_is_migrated(fixture_directory, store, start_cluster):
    shutil.copytree(fixture_directory / "store", store.path)
    result = store.run_build("new", make_catalog(100), expected_status=1)
    assert "`lockstep migrate" in result.stderr
    assert "`lockstep migrate" in store.run_rebuild("new", "ivf", expected_status=1).stderr
    with pytest.raises(AssertionError, match="`lockstep migrate"):
        start_cluster(**CLUSTER_FLAGS)
    assert not list(store.path.glob("clusters/*/log/*"))
    run_migrate(store)
    check_version(start_cluster(**CLUSTER_FLAGS), fixture_directory, "ivf", BLOCKED_IDS)


@pytest.mark.parametrize("fixture_directory", ARCHIVES[2:3], indirect=True, ids=["0.3.0"])
def test_store_on_s3_is_migrated(fixture_directory, mock_s3, start_cluster):
    for key, content in read_files(fixture_directory / "shop/store").items():
        mock_s3.put_object(key, content)
    store = mock_s3.make_store()
    run_migrate(store)
    check_shop_version(start_cluster(store=store, **CLUSTER_FLAGS), fixture_directory, "upsert")


def test_interrupted_and_repeated_migration_changes_no_old_file(fixture_directory, store):
    old_files = read_files(fixture_directory / "store")
    shutil.copytree(fixture_directory / "store", store.path)
    # The conversion of the refresh blocks when it compares its manifest with this file.
    fifo_path = store.path / "manifests/refresh.json"
    fifo_path.parent.mkdir()
    os.mkfifo(fifo_path)
    with start_lockstep("migrate", f"--store={store.uri}") as process:
        wait_until((store.path / "manifests/ivf.json").exists, "the base of the refresh")
        process.kill()
    assert process.returncode == -signal.SIGKILL
    fifo_path.unlink()
    assert "`lockstep migrate" in store.run_rebuild("new", "ivf", expected_status=1).stderr
    run_migrate(store)
    files = read_files(store.path)
    assert "no version is left" in run_migrate(store).stdout
    assert read_files(store.path) == files
    assert old_files.items() <= files.items()

    # An interruption before any record leaves the same versions.
    shutil.rmtree(store.path / "migrations")
    run_migrate(store)
    run_migrate(Store(fixture_directory / "store"))
    expected_manifests = read_files(fixture_directory / "store/manifests")
    assert read_files(store.path / "manifests") == expected_manifests


@pytest.mark.parametrize("fixture_directory", ARCHIVES[2:3], indirect=True, ids=["0.3.0"])
@pytest.mark.parametrize("damaged", ["segment", "blocklist", "table"])
def test_damaged_store_is_not_migrated(fixture_directory, damaged):
    store = Store(fixture_directory / "shop/store")
    segment = json.loads((store.path / "versions/upsert.json").read_text())["segments"][0]
    path = {
        "segment": store.path / "blobs" / segment["changes"]["deltas"][0]["blob"]["digest"],
        "blocklist": max(store.path.glob("control/*/blocklist/*")),
        "table": max(store.path.glob("control/*/tables/*")),
    }[damaged]
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    assert path.name in run_migrate(store, 1).stderr
    assert not (store.path / "clusters").exists()
    path.write_bytes(content)
    run_migrate(store)
