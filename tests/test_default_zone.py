"""Nodes without --zone, on hosts that are addresses of the loopback interface."""

from harness import make_catalog, make_queries, wait_until
from harness.recovery import list_problems
from harness.replicas import has_replica_count

QUERY = make_queries(1)[0]


def restart_without_zone(node, host):
    node.argv = [flag for flag in node.argv if not flag.startswith(("--zone", "--listen-host"))]
    node.http_address = node.http_address.replace("127.0.0.1", host)
    node.restart(f"--listen-host={host}")


def count_default_zones(status):
    return sum(node["live"] and node["zone"] == "default" for node in status["nodes"])


def test_replicas_are_on_different_hosts(store, start_cluster):
    store.build_version("v1", make_catalog(shard_count=12))
    cluster = start_cluster(nodes=4, replicas=2)
    # Nodes with adjacent names would not share shards anyway.
    hosts = ["127.0.0.2", "127.0.0.3"] * 2
    for node, host in zip(cluster.nodes, hosts, strict=True):
        restart_without_zone(node, host)
    cluster.wait_for_status(lambda status: count_default_zones(status) == 4)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    status = cluster.get_status()
    assert list_problems(status) == ["zones_missing"]
    for nodes in (status["nodes"][0::2], status["nodes"][1::2]):
        shards = [replica["shard"] for node in nodes for replica in node["replicas"]]
        assert sorted(shards) == list(range(12))
    for node in cluster.nodes[0::2]:
        node.kill()
    wait_until(lambda: cluster.try_search(QUERY), "an answer from one host")


def test_new_node_gets_no_replica_until_it_has_a_zone_like_the_others(store, start_cluster):
    store.build_version("v1", make_catalog(shard_count=12))
    cluster = start_cluster(nodes=4)
    node = cluster.nodes[3]
    restart_without_zone(node, "127.0.0.2")
    cluster.wait_for_status(lambda status: count_default_zones(status) == 1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    status = cluster.wait_for_status(has_replica_count)
    assert status["nodes"][3]["replicas"] == []
    assert "those without replicas get none" in status["warnings"][0]
    node.restart("--listen-host=127.0.0.2", f"--zone={node.zone}")
    status = cluster.wait_for_status(lambda status: status["nodes"][3]["replicas"])
    assert "zones_missing" not in list_problems(status)
