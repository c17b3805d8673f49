"""A cluster that was started with --recover-cluster-id survives later losses of etcd."""

import pytest
from harness import make_catalog, make_queries, wait_until
from harness.backups import SKIPPED_EPOCH_COUNT
from harness.etcd import restore_etcd_member, run_etcdctl

pytestmark = pytest.mark.slow


@pytest.fixture
def cluster(store, start_cluster, tmp_path):
    """v2 is active. backup.db is a snapshot of etcd from before the recovery."""
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog().perturb_shards([0]))
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    run_etcdctl(cluster.etcd_members[0], "snapshot", "save", tmp_path / "backup.db")
    cluster.controllers[0].argv.append(f"--recover-cluster-id={cluster.get_status()['cluster_id']}")
    for process in cluster.processes.values():
        process.erase_data()
    for process in cluster.processes.values():
        process.restart(wait_until_ready=False)
    cluster.wait_for_status(lambda status: status["epoch"] == 1 + SKIPPED_EPOCH_COUNT)
    cluster.run_command("rollout", "v2")
    return cluster


def check_all_servers_follow(cluster):
    status = cluster.wait_for_status(
        lambda status: (
            status["epoch"] == 2 + SKIPPED_EPOCH_COUNT
            and all(node["live"] for node in status["nodes"])
        )
    )
    assert "other_cluster" not in [problem["name"] for problem in status["problems"]]
    query = make_queries(1)[0]
    for server in cluster.servers:
        answer = wait_until(lambda server=server: cluster.try_search(query, 1, server), "an answer")
        assert answer.version == "v2"


@pytest.mark.parametrize("is_emptied_afterwards", [False, True])
def test_snapshot_from_before_the_recovery(cluster, tmp_path, is_emptied_afterwards):
    (etcd,) = cluster.etcd_members
    cluster.controllers[0].kill()
    etcd.erase_data()
    restore_etcd_member(etcd, tmp_path / "backup.db")
    etcd.restart()
    if is_emptied_afterwards:
        wait_until(
            lambda: all(
                "but etcd holds" in server.log_path.read_text() for server in cluster.servers
            ),
            "the conflict on every server",
        )
        etcd.erase_data()
        etcd.restart()
    cluster.controllers[0].restart()
    check_all_servers_follow(cluster)


def test_refill_of_etcd_does_not_repeat_the_recovery(cluster):
    empty, *survivors = cluster.servers
    for server in survivors:
        server.pause()
    for process in [empty, *cluster.etcd_members]:
        process.erase_data()
    for process in [*cluster.etcd_members, empty]:
        process.restart(wait_until_ready=False)
    cluster.wait_for_status(lambda status: sum(node["live"] for node in status["nodes"]) == 1)
    cluster.run_command("blocklist", "add", 1, "--controller-timeout=90s", expected_status=75)
    for server in survivors:
        server.resume()
    check_all_servers_follow(cluster)
