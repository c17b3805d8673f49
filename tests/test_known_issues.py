"""The README's known issues. Each test asserts the correct behaviour, and is expected to fail."""

from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog, wait_until
from harness.backups import ControlStateBackup
from harness.etcd import restore_etcd_member, run_etcdctl
from harness.known_issues import check_guarantee, mark_known_issue
from harness.upserts import run_upsert

CATALOG = make_catalog()
ROTATION = np.linalg.qr(np.random.default_rng(0).standard_normal((32, 32)))[0].astype(np.float32)
OTHER_MODEL = replace(CATALOG, vectors=CATALOG.vectors @ ROTATION)


@pytest.fixture
def cluster(store, start_cluster):
    """v1 is active, item 1 is blocked, and v2 is in the store."""
    store.build_version("v1", CATALOG)
    store.build_version("v2", CATALOG.perturb_shards([0]))
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    cluster.run_command("blocklist", "add", 1)
    return cluster


def restart_processes(processes):
    for process in processes:
        process.restart(wait_until_ready=False)


def is_item_returned(cluster, router, item_id):
    query = CATALOG.vectors[item_id]
    return item_id in wait_until(lambda: cluster.try_search(query, 10, router), "an answer").ids


def run_until_not_busy(cluster, *arguments):
    """Repeats the command while its exit status is 75, and returns the finished command."""

    def try_command():
        result = cluster.run_command(*arguments, "--controller-timeout=90s", expected_status=None)
        return result.returncode != 75 and result

    return wait_until(try_command, "an exit status other than 75")


LACKS_EVIDENCE = mark_known_issue("P10: such rows could be new or edited items of the base's model")


@pytest.mark.parametrize(
    "ids",
    [
        pytest.param(CATALOG.ids[:100] + 10**6, id="new_ids", marks=LACKS_EVIDENCE),
        pytest.param(CATALOG.ids[:8], id="8_replaced_ids", marks=LACKS_EVIDENCE),
        pytest.param(CATALOG.ids[:20], id="20_replaced_ids"),
    ],
)
def test_upsert_with_a_false_space_is_not_activated(store, start_cluster, ids):
    store.build_version("v1", CATALOG)
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    flags = {"space": CATALOG.space, "ids": ids, "vectors": OTHER_MODEL.vectors[: len(ids)]}
    run_upsert(store, "mixed", "v1", expected_status=None, **flags)
    result = run_until_not_busy(cluster, "rollout", "mixed")
    check_guarantee(result.returncode != 0, "a version with vectors of two models is active")


@pytest.mark.slow
@mark_known_issue("P9: of two tables that each have commands of their own, only one is kept")
def test_command_after_a_restore_keeps_an_earlier_drain(cluster, tmp_path):
    first, *others = cluster.servers
    backup = ControlStateBackup(cluster, tmp_path)
    cluster.run_command("drain-node", "server-2", "--no-wait")
    # This waits until every server has the table.
    cluster.run_command("blocklist", "add", 2)
    backup.restore_state()
    first.erase_data()
    restart_processes([*cluster.etcd_members, *cluster.controllers, first])
    cluster.wait_for_status(lambda status: sum(node["live"] for node in status["nodes"]) == 1)
    cluster.run_command("undrain-node", "server-0")
    restart_processes(others)
    status = cluster.wait_for_status(lambda status: all(node["live"] for node in status["nodes"]))
    check_guarantee(status["nodes"][2]["draining"], "server-2 is no longer draining")


@pytest.mark.slow
@mark_known_issue("P5: servers that have read an empty etcd confirm the epoch of a restored one")
def test_restore_of_etcd_under_empty_servers_does_not_reuse_an_epoch(cluster, store, tmp_path):
    def wait_for_epoch(version):
        def try_search():
            answer = cluster.try_search(CATALOG.vectors[2])
            return answer and answer.version == version and answer.epoch

        return wait_until(try_search, f"an answer from {version}")

    store.build_version("v3", CATALOG.perturb_shards([1]))
    cluster.run_command("rollout", "v2", "--retain=1h")
    (etcd,) = cluster.etcd_members
    run_etcdctl(etcd, "snapshot", "save", tmp_path / "backup.db")
    unmounted_path = store.path.rename(store.path.with_name("unmounted"))
    with cluster.start_command("rollback", "--from=v2") as rollback:
        try:
            rollback_epoch = wait_for_epoch("v1")
        finally:
            rollback.kill()
    for process in cluster.processes.values():
        process.erase_data()
    unmounted_path.rename(store.path)
    restart_processes(cluster.processes.values())
    cluster.wait_for_status(lambda status: sum(node["live"] for node in status["nodes"]) == 3)

    # The leader starts after the servers have read the restored table.
    cluster.controllers[0].kill()
    etcd.erase_data()
    restore_etcd_member(etcd, tmp_path / "backup.db")
    etcd.restart()
    wait_for_epoch("v2")
    cluster.controllers[0].restart()
    assert run_until_not_busy(cluster, "retire").returncode == 0
    assert run_until_not_busy(cluster, "rollout", "v3").returncode == 0
    check_guarantee(wait_for_epoch("v3") > rollback_epoch, "v3 has the epoch of the rollback")


@pytest.mark.slow
@mark_known_issue("the check for other clusters' blocklists precedes the resumption")
def test_first_rollout_resumes_a_lost_cluster_with_a_blocklist(cluster):
    (controller,) = cluster.controllers
    controller.argv = [flag for flag in controller.argv if "--inherit-other-blocklists" not in flag]
    for process in cluster.processes.values():
        process.erase_data()
    restart_processes(cluster.processes.values())
    cluster.wait_for_status(lambda status: sum(node["live"] for node in status["nodes"]) == 3)
    result = run_until_not_busy(cluster, "rollout", "v2")
    assert result.returncode == 0 or "--recover-cluster-id" in result.stderr, result.stderr
    check_guarantee(result.returncode == 0, result.stderr)


@pytest.mark.slow
@mark_known_issue("P12: a stopped cluster with equal names and addresses looks like a lost one")
def test_second_cluster_does_not_resume_a_stopped_one(cluster, tmp_path):
    for process in cluster.processes.values():
        process.kill()
        if process.data_directory.exists():
            process.data_directory.rename(tmp_path / f"disk-{process.name}")
    restart_processes([*cluster.etcd_members, *cluster.controllers, *cluster.servers[:2]])
    cluster.wait_for_status(lambda status: sum(node["live"] for node in status["nodes"]) == 2)
    cluster.run_command("rollout", "v2")
    cluster.run_command("blocklist", "remove", 1)

    for process in cluster.processes.values():
        process.erase_data()
        if (disk := tmp_path / f"disk-{process.name}").exists():
            disk.rename(process.data_directory)
    restart_processes(cluster.processes.values())
    blocked_ids = run_until_not_busy(cluster, "blocklist", "list").stdout.split()
    check_guarantee(blocked_ids == ["1"], "the second cluster has unblocked item 1 in the first")
