"""Nodes that fail, join and leave under load."""

import pytest
from harness import BackgroundLoad, make_catalog, make_queries
from harness.replicas import ReplicaCountMonitor, has_replica_count

QUERIES = {"model-a": make_queries(20)}


@pytest.fixture
def cluster(store, start_cluster):
    store.build_version("v1", make_catalog(shard_count=12))
    cluster = start_cluster(nodes=6, controller_flag=["--repair-grace-period=2s"])
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    return cluster


def count_replicas(status):
    return [len(node["replicas"]) for node in status["nodes"] if node["live"]]


def wait_for_replicas(cluster, expected_counts):
    return cluster.wait_for_status(
        lambda status: count_replicas(status) == expected_counts and has_replica_count(status)
    )


def test_failed_node_is_replaced_and_takes_its_share_again_after_its_return(cluster):
    with BackgroundLoad(cluster, QUERIES) as load:
        cluster.nodes[0].kill()
        wait_for_replicas(cluster, [6, 6, 12, 6, 6])
        with ReplicaCountMonitor(cluster) as monitor:
            cluster.nodes[0].erase_data()
            cluster.nodes[0].restart()
            wait_for_replicas(cluster, [6] * 6)
    assert load.check_answers() == {"v1"}
    assert monitor.counts == {3}
    assert cluster.get_leader().get_metric("lockstep_controller_repairs_total") >= 6


def test_node_is_drained_removed_and_added_without_losing_a_replica(cluster):
    node = cluster.nodes[1]
    with BackgroundLoad(cluster, QUERIES) as load, ReplicaCountMonitor(cluster) as monitor:
        assert "live" in cluster.run_command("remove-node", node.name, expected_status=1).stderr
        cluster.run_command("drain-node", node.name)
        node.terminate()
        wait_for_replicas(cluster, [6, 6, 6, 12, 6])
        cluster.run_command("remove-node", node.name)
        assert len(cluster.get_status()["nodes"]) == 5
        node.erase_data()
        node.restart()
        wait_for_replicas(cluster, [6] * 6)
    assert load.check_answers() == {"v1"}
    assert monitor.counts == {3}


def test_nothing_is_activated_while_nodes_are_missing_in_two_zones(cluster, store):
    store.build_version("v2", make_catalog(seed=1, shard_count=12, space="model-b"))
    cluster.run_command("rollout", "v2", "--hold")
    for node in cluster.nodes[:2]:
        node.kill()
    cluster.wait_for_status(lambda status: len(count_replicas(status)) == 4)
    with (
        BackgroundLoad(cluster, QUERIES) as load,
        cluster.start_command("activate", "v2") as activate,
    ):
        status = cluster.wait_for_status(lambda status: not status["rollout"]["options"]["hold"])
        assert "more than one zone" in status["rollout"]["waiting_for"]
        assert status["epoch"] == 1
        cluster.nodes[0].restart()
        assert activate.wait(timeout=60) == 0
    assert load.check_answers() == {"v1"}
