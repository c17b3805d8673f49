"""`lockstep gc` against a running cluster."""

import hashlib
import os
import shutil
import signal
import time

import pytest
from harness import Store, check_answer, make_catalog, make_queries, wait_until
from harness.blocked_reads import BlockedFile
from harness.files import get_file_sizes
from harness.item_model import QUERY, make_delete, make_item_model, make_put, make_update
from harness.write_calls import send_write


def run_gc(cluster, *flags, store=None, expected_status=0):
    store_flag = f"--store={(store or cluster.store).uri}"
    return cluster.run_command("gc", store_flag, *flags, expected_status=expected_status)


def list_versions(store):
    return sorted(path.stem for path in (store.path / "manifests").iterdir())


def list_files(store):
    """The log is left out, because the cluster appends to it."""
    return sorted(path for path in get_file_sizes(store.path) if "/clusters/" not in str(path))


def make_files_old(store):
    last_week = time.time() - 7 * 86400
    for path in list_files(store):
        os.utime(path, (last_week, last_week))


def test_gc_keeps_everything_that_the_cluster_can_need(store, start_cluster):
    versions = [store.build_version("v1", make_catalog())]
    for number in (2, 3, 4):
        catalog = versions[-1].catalog.perturb_shards([0], seed=number)
        versions.append(store.build_version(f"v{number}", catalog))
    cluster = start_cluster()
    for name in ("v1", "v2", "v3"):
        cluster.run_command("rollout", name, "--retain=0s", "--wait-for=complete")
    cluster.run_command("rollout", "v4", "--hold")
    cluster.run_command("blocklist", "add", "999999")
    assert "deleted 0 versions" in run_gc(cluster).stdout

    make_files_old(store)
    store.build_version("recent", make_catalog(seed=5))
    files = list_files(store)
    assert 'would delete version "v1"' in run_gc(cluster, "--dry-run").stdout
    assert list_files(store) == files

    run_gc(cluster)
    assert list_versions(store) == ["recent", "v2", "v3", "v4"]
    # The named manifest and its copy, the samples, and shard 0's segment and fingerprint.
    assert len(files) - len(list_files(store)) == 5
    assert cluster.run_command("blocklist", "list").stdout.split() == ["999999"]
    cluster.run_command("abort", "v4")
    cluster.run_command("rollback", "--from", "v3")
    query = make_queries(1)[0]
    check_answer(cluster.search(query, k=10), versions[1], query, k=10)


def test_gc_keeps_a_version_whose_rollout_is_being_admitted(store, start_cluster):
    for number in (1, 2, 3):
        store.build_version(f"v{number}", make_catalog(seed=number, space=f"model-{number}"))
    make_files_old(store)
    cluster = start_cluster(controller_flag=["--idle-period=30s"])
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "v2")
    # The controller reads v3's manifest, and then waits for v1 to become idle.
    rollout = cluster.start_command("rollout", "v3")
    cluster.wait_for_phase("validating")
    assert "deleted 0 versions and 0 blobs" in run_gc(cluster).stdout
    cluster.run_command("retire")
    assert rollout.wait(timeout=60) == 0


def test_gc_deletes_nothing_when_it_cannot_be_sure(store, start_cluster, tmp_path):
    other_store = Store(tmp_path / "other")
    for seed, name in enumerate(["v1", "v2"]):
        store.build_version(name, make_catalog(seed=seed))
        other_store.build_version(name, make_catalog(seed=seed + 10))
    make_files_old(store)
    make_files_old(other_store)
    cluster = start_cluster()
    assert "has no version" in run_gc(cluster, expected_status=1).stderr

    cluster.run_command("rollout", "v1")
    assert "another store" in run_gc(cluster, store=other_store, expected_status=1).stderr
    assert "does not exist" in run_gc(cluster, "--keep=v22", expected_status=1).stderr

    build_lock = store.path / "locks" / "build-0123456789abcdef"
    build_lock.touch()
    assert "in use by locks/build-" in run_gc(cluster, expected_status=75).stderr
    build_lock.unlink()

    cluster.controllers[0].kill()
    error = run_gc(cluster, "--controller-timeout=1s", expected_status=1).stderr
    assert "cannot ask the cluster" in error
    assert list_versions(store) == list_versions(other_store) == ["v1", "v2"]


def test_gc_stops_no_write_and_releases_its_lock_when_interrupted(store, start_cluster):
    store.build_version("v1", make_catalog())
    store.build_version("unused", make_catalog(seed=1))
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    digest = hashlib.sha256((store.path / "manifests/unused.json").read_bytes()).hexdigest()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        with BlockedFile(store.path / "objects" / digest):
            collector = cluster.start_command("gc", f"--store={store.uri}", "--keep=unused")
            wait_until(lambda: list(store.path.glob("locks/gc-" + "?" * 16)), "the lock")
            assert "in use by locks/gc-" in run_gc(cluster, expected_status=75).stderr
            # Commands and writes go through the log, which needs no lock.
            cluster.run_command("blocklist", "add", int(signal_number))
            body = {"changes": [make_delete(100)], "wait_until_visible": True}
            assert not send_write(cluster.routers[0], body, timeout_s=5).errors
            collector.send_signal(signal_number)
        collector.communicate(timeout=120)
        assert not list(store.path.glob("locks/*"))
    run_gc(cluster, "--min-age=0s")
    assert list_versions(store) == ["v1"]


def test_gc_keeps_a_version_that_was_built_again(store, start_cluster):
    for seed, name in enumerate(["v1", "rebuilt", "unused"]):
        store.build_version(name, make_catalog(seed=seed, space=name))
    make_files_old(store)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    store.build_version("rebuilt", make_catalog(seed=1, space="rebuilt"))
    run_gc(cluster)
    assert list_versions(store) == ["rebuilt", "v1"]


def test_gc_keeps_what_a_cluster_of_another_name_uses(store, start_cluster):
    for seed, name in enumerate(["v1", "v2", "unused"]):
        store.build_version(name, make_catalog(seed=seed, space=name))
    make_files_old(store)
    first, second = (start_cluster(servers=1, replicas=1, cluster_name=name) for name in "ab")
    first.run_command("rollout", "v1")
    second.run_command("rollout", "v2", "--hold")
    second.stop()
    run_gc(first)
    assert list_versions(store) == ["v1", "v2"]
    run_gc(first, "--ignore-other-clusters")
    assert list_versions(store) == ["v1"]


def test_log_reaches_back_to_each_kept_version_and_recent_export(store, start_cluster):
    model = make_item_model(300)
    model.build_export(store, "v1")
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    model.write_changes(cluster, make_delete(1))
    early_export = model.copy()
    model.write_changes(cluster, make_put(1000, 1000))
    model.build_export(store, "kept")
    kept_position = model.log_position
    model.write_changes(cluster, make_update(2, price=7.5))
    # `rollback --from v4` and `--from v3` no longer lead to v1.
    for name in ("v2", "v3", "v4"):
        model.build_export(store, name)
        cluster.run_command("rollout", name, "--retain=0s", "--wait-for=complete")
    for path in (store.path / "manifests").iterdir():
        os.utime(path, (1, 1))

    # An export that began within --min-age may have any position of this log.
    assert "kept the changes after position 0" in run_gc(cluster, "--keep=kept").stdout
    assert "v1" not in list_versions(store)
    output = run_gc(cluster, "--keep=kept", "--min-age=0s").stdout
    assert f"kept the changes after position {kept_position}" in output
    early_export.build_export(store, "early")
    result = cluster.run_command("rollout", "early", expected_status=1)
    assert f"reaches back only to {kept_position}" in result.stderr
    cluster.run_command("rollout", "kept")
    model.check_cluster(cluster, "kept")


@pytest.mark.slow
def test_cluster_restarts_from_the_checkpoint_whose_entries_gc_has_deleted(store, start_cluster):
    model = make_item_model(300)
    model.build_export(store, "v1")
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    log_directory = store.path / "clusters/default"
    while not list(log_directory.glob("checkpoints/[0-9]*")):
        change = make_update(model.log_position % 300, price=model.log_position + 0.5)
        model.write_changes(cluster, change, wait_until_visible=False)
    first_entry = min(log_directory.glob("log/[0-9]*"))
    run_gc(cluster)
    run_gc(cluster, "--min-age=0s", "--dry-run")
    assert first_entry.exists()
    wait_until(
        lambda: run_gc(cluster, "--min-age=0s") and not first_entry.exists(),
        "the leader to announce the checkpoint",
    )
    model.write_changes(cluster, make_delete(5))
    cluster.stop()
    for process in cluster.processes.values():
        shutil.rmtree(process.data_directory, ignore_errors=True)
    cluster.start()
    wait_until(lambda: cluster.try_search(QUERY), "an answer")
    model.check_cluster(cluster, "v1")


def test_controller_restores_the_name_that_a_killed_gc_has_deleted(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    path = store.path / "manifests/v1.json"
    content = path.read_bytes()
    path.unlink()
    wait_until(path.exists, "the name of the active version")
    assert path.read_bytes() == content
    run_gc(cluster)


def test_gc_refuses_a_copy_of_the_store_and_a_name_of_another_version(
    store, start_cluster, tmp_path
):
    store.build_version("v1", make_catalog())
    name_path = store.path / "manifests" / "v1.json"
    earlier_manifest = name_path.read_bytes()
    name_path.unlink()
    store.build_version("v1", make_catalog(seed=1))
    shutil.copytree(store.path, tmp_path / "copy")
    make_files_old(store)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    copy = Store(tmp_path / "copy")
    assert "another store" in run_gc(cluster, store=copy, expected_status=1).stderr

    name_path.write_bytes(earlier_manifest)
    assert "not the version of that name" in run_gc(cluster, expected_status=1).stderr
    name_path.unlink()
    wait_until(name_path.exists, "the restored name")
    run_gc(cluster)
