"""A new cluster on the store of another one, or on a copy of it."""

import shutil

import pytest
from harness import Store, make_catalog, make_queries, wait_until


@pytest.fixture
def cluster(store, start_cluster):
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog().perturb_shards([0]))
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    cluster.run_command("blocklist", "add", 1)
    return cluster


def list_blocked_ids(cluster):
    return sorted(map(int, cluster.run_command("blocklist", "list").stdout.split()))


def restart_as_new_cluster(cluster):
    for process in cluster.processes.values():
        process.erase_data()
    cluster.controllers[0].argv.remove("--inherit-other-blocklists")
    for process in cluster.processes.values():
        process.restart(wait_until_ready=False)
    cluster.wait_for_status(lambda status: len(status["nodes"]) == 3)


def test_takedown_before_the_recovery_from_the_store(cluster, store):
    cluster_id = cluster.get_status()["cluster_id"]
    restart_as_new_cluster(cluster)
    cluster.run_command("blocklist", "add", 2, 3)
    cluster.run_command("blocklist", "replace", 2, 3, 4)
    cluster.run_command("blocklist", "remove", 3)
    cluster.controllers[0].restart(f"--recover-cluster-id={cluster_id}")
    assert list_blocked_ids(cluster) == [1, 2, 4]
    assert cluster.get_status()["cluster_id"] == cluster_id
    cluster.run_command("gc", f"--store={store.uri}")


def test_takedown_before_the_refill_of_etcd(cluster):
    cluster_id = cluster.get_status()["cluster_id"]
    empty, *survivors = cluster.servers
    for server in survivors:
        server.pause()
    for process in [empty, *cluster.etcd_members]:
        process.erase_data()
    for process in [*cluster.etcd_members, empty]:
        process.restart(wait_until_ready=False)
    cluster.wait_for_status(lambda status: status["cluster_id"] not in ("", cluster_id))
    cluster.run_command("blocklist", "add", 2)
    for server in survivors:
        server.resume()
    cluster.wait_for_status(lambda status: status["cluster_id"] == cluster_id)
    assert list_blocked_ids(cluster) == [1, 2]


def test_inherits_once_also_after_a_takedown(cluster):
    restart_as_new_cluster(cluster)
    cluster.run_command("blocklist", "add", 2)
    cluster.controllers[0].restart("--inherit-other-blocklists")
    assert list_blocked_ids(cluster) == [1, 2]
    cluster.run_command("blocklist", "remove", 1)
    cluster.controllers[0].restart("--inherit-other-blocklists")
    assert list_blocked_ids(cluster) == [2]


def test_recovery_from_a_copy_leaves_the_original_alone(cluster, store, start_cluster, tmp_path):
    before = cluster.get_status()
    shutil.copytree(store.path, tmp_path / "copy", ignore=shutil.ignore_patterns("*write-probe*"))
    drill = start_cluster(
        store=Store(str(tmp_path / "copy")),
        controller_flag=[f"--recover-cluster-id={before['cluster_id']}"],
    )
    drill.wait_for_status(lambda status: status["epoch"] == 1)
    for server in cluster.servers:
        drill.run_command("remove-node", server.name)
    query = make_queries(1)[0]
    wait_until(lambda: drill.try_search(query), "an answer of the drill")
    drill.run_command("rollout", "v2")
    assert drill.search(query).version == "v2"

    for server in cluster.servers:
        assert server.get_metric("lockstep_peer_tables_total") == 0
        assert cluster.search(query, router=server).version == "v1"
    after = cluster.get_status()
    assert (after["epoch"], len(after["nodes"])) == (1, 3)
