"""A node restarts from its data directory without a controller or the store."""

import hashlib
import time

import pytest
from harness import make_catalog, make_queries, wait_until
from harness.recovery import BUSY_EXIT_STATUS, replace_flags
from harness.servers import reserve_address

QUERY = make_queries(1)[0]


def test_node_without_a_query_port_keeps_its_address(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(routers=1)
    for node in cluster.nodes:
        node.argv = [flag for flag in node.argv if not flag.startswith("--query-port=")]
        node.restart()
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    expected_ids = cluster.search(QUERY).ids
    cluster.controllers[0].kill()
    for node in cluster.nodes:
        node.terminate()
        node.restart()
    assert wait_until(lambda: cluster.try_search(QUERY), "an answer").ids == expected_ids


def test_version_that_is_rolled_out_again_returns_to_the_disk(store, start_cluster, tmp_path):
    catalog = make_catalog()
    store.build_version("v1", catalog)
    store.build_version("v2", catalog, make_queries(200), index="ivf")
    cluster = start_cluster(routers=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    cluster.run_command("rollout", "v2", "--hold", "--force")
    cluster.run_command("abort", "v2")
    digest = hashlib.sha256((store.path / "manifests/v2.json").read_bytes()).hexdigest()
    paths = [node.data_directory / "blobs" / digest for node in cluster.nodes]
    # The trimming of the cache does this at some time.
    for path in paths:
        path.unlink(missing_ok=True)
    cluster.run_command("rollout", "v2", "--force", "--retain=0s", "--wait-for=complete")
    wait_until(lambda: all(path.exists() for path in paths), "the cached manifests")

    store.path.rename(tmp_path / "unmounted")
    for node in cluster.nodes:
        node.terminate()
        node.restart()
    assert wait_until(lambda: cluster.try_search(QUERY), "an answer").version == "v2"


def run_takedown_beside_a_node_without_etcd(store, start_cluster, keeps_peer_port):
    """Returns the exit status of a takedown that the restarted node cannot apply."""
    store.build_version("v1", make_catalog())
    cluster = start_cluster()
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    node = cluster.nodes[0]
    node.terminate()
    cluster.run_command("blocklist", "add", 1)
    with reserve_address() as unused_address, reserve_address() as peer_address:
        flags = {"etcd-endpoints": unused_address}
        if not keeps_peer_port:
            flags["grpc-port"] = peer_address.split(":")[1]
        node.argv = replace_flags(node.argv, flags)
        node.restart(wait_until_ready=False)
        wait_until(lambda: node.read_log().count("serves HTTP") == 2, "the HTTP port")
        wait_until(lambda: node.get_metric("lockstep_node_replicas", state="warm") == 6)
        node.pause()
        takedown = cluster.run_command("blocklist", "add", 2, expected_status=None)
        node.kill()
    # The node has served again and has not stopped in order, so it is awaited like any other.
    cluster.run_command("remove-node", node.name)
    cluster.run_command("blocklist", "add", 2)
    return takedown.returncode


def test_takedown_waits_for_a_stopped_node_that_restarted_without_etcd(store, start_cluster):
    exit_status = run_takedown_beside_a_node_without_etcd(
        store, start_cluster, keeps_peer_port=True
    )
    assert exit_status == BUSY_EXIT_STATUS


def test_takedown_waits_for_a_node_that_restarted_without_etcd_elsewhere(store, start_cluster):
    exit_status = run_takedown_beside_a_node_without_etcd(
        store, start_cluster, keeps_peer_port=False
    )
    assert exit_status == BUSY_EXIT_STATUS


def test_stopped_node_answers_nothing_until_a_leader_knows_of_its_restart(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    best_id, second_id = cluster.search(QUERY, 2).ids
    (node,), (controller,) = cluster.nodes, cluster.controllers
    node.terminate()
    cluster.run_command("blocklist", "add", best_id)
    controller.pause()
    with reserve_address() as unused_address:
        node.argv = replace_flags(node.argv, {"etcd-endpoints": unused_address})
        node.restart(wait_until_ready=False)
        wait_until(lambda: node.read_log().count("serves HTTP") == 2, "the HTTP port")
        # Without the gate, the node would catch up from the store in this time.
        time.sleep(1.5)
        assert "knows of its restart" in node.request_http("GET", "/readyz").text
        assert cluster.try_search(QUERY) is None
        controller.resume()
        assert wait_until(lambda: cluster.try_search(QUERY, 1), "an answer").ids == [second_id]
        node.kill()


@pytest.mark.slow
def test_takedown_waits_for_a_node_that_announced_its_restart_to_a_peer(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster()
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    node, *peers = cluster.nodes
    node.terminate()
    cluster.run_command("blocklist", "add", 1)
    cluster.controllers[0].kill()
    with reserve_address() as unused_address, reserve_address() as peer_address:
        flags = {"etcd-endpoints": unused_address, "grpc-port": peer_address.split(":")[1]}
        node.argv = replace_flags(node.argv, flags)
        node.restart()
        node.pause()
        for process in [*peers, cluster.controllers[0]]:
            process.restart()
        takedown = cluster.run_command("blocklist", "add", 2, expected_status=BUSY_EXIT_STATUS)
        node.kill()
    assert f"the items: {node.name};" in takedown.stderr
