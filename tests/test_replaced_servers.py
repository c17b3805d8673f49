"""Replaced servers, and another cluster with the same address, data directory or store."""

import contextlib
import shutil

import pytest
from harness import make_catalog, make_queries, wait_until
from harness.servers import reserve_address

QUERY = make_queries(1)[0]
BUSY_EXIT_STATUS = 75


@pytest.fixture
def cluster(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    return cluster


@contextlib.contextmanager
def run_replacement(cluster, server, data_directory):
    """Runs a server with the name of server, and other addresses."""
    with reserve_address() as grpc_address, reserve_address() as http_address:
        names = ("--grpc-port", "--http-port", "--query-port", "--peer-port", "--data-directory")
        argv = [flag for flag in server.argv if flag.split("=")[0] not in names]
        argv += [f"--grpc-port={grpc_address.split(':')[1]}"]
        argv += [f"--http-port={http_address.split(':')[1]}"]
        argv += [f"--data-directory={data_directory}"]
        directory = data_directory.parent
        cluster.add_process("replacement", "server", argv, directory, grpc_address, http_address)
        yield


@pytest.mark.slow
@pytest.mark.parametrize("case", ["copied_disk", "restarted_without_etcd"])
def test_replaced_server_fails_takedowns_until_it_is_removed(cluster, tmp_path, case):
    server = cluster.servers[2]
    with reserve_address() as etcd_address:
        if case == "restarted_without_etcd":
            server.terminate()
            argv = server.argv
            server.argv = [flag for flag in argv if not flag.startswith("--etcd-endpoints=")]
            server.restart(f"--etcd-endpoints={etcd_address}")
            server.argv = argv
        server.pause()
    if case == "copied_disk":
        shutil.copytree(server.data_directory, tmp_path / "replacement")
    with run_replacement(cluster, server, tmp_path / "replacement"):
        old_name = f"{server.name}@{server.grpc_address}"
        cluster.wait_for_status(
            lambda status: [router["name"] for router in status["missing_routers"]] == [old_name]
        )
        result = cluster.run_command("blocklist", "add", 7, expected_status=BUSY_EXIT_STATUS)
        assert f"routers {old_name} " in result.stderr
        server.kill()
        cluster.run_command("remove-node", old_name)
        cluster.run_command("blocklist", "add", 7)


def test_node_of_another_cluster_at_a_known_address_stops_no_router(cluster, store, start_cluster):
    store.build_version("v2", make_catalog().perturb_shards([0]))
    other = start_cluster(servers=3)
    for version in ("v1", "v2"):
        other.run_command("rollout", version)
    (stopped, restarted, _), foreign = cluster.servers, other.servers[0]
    with reserve_address() as query_address:
        for server in (stopped, foreign):
            stopped.kill()
            server.argv = [flag for flag in server.argv if not flag.startswith("--query-port=")]
            server.restart(f"--query-port={query_address.split(':')[1]}")
            if server is stopped:
                # Returns once every router has a table with the new address.
                cluster.run_command("blocklist", "add", 7)
        restarted.restart()
        assert wait_until(lambda: cluster.try_search(QUERY, 1, restarted)).version == "v1"


def test_recovery_on_the_same_store_stops_the_takedowns_of_the_original(cluster, start_cluster):
    best_id, second_id = cluster.search(QUERY, 2).ids
    cluster.run_command("blocklist", "add", best_id)
    cluster_id = cluster.get_status()["cluster_id"]
    drill = start_cluster(servers=3, controller_flag=[f"--recover-cluster-id={cluster_id}"])
    assert wait_until(lambda: drill.try_search(QUERY, 1)).ids == [second_id]
    drill.run_command("retire")
    drill.run_command("blocklist", "remove", best_id)
    for arguments in [("blocklist", "add", second_id), ("gc", f"--store={cluster.store.uri}")]:
        result = cluster.run_command(*arguments, expected_status=1)
        assert "has written to this store" in result.stderr
    assert cluster.search(QUERY, 1).ids == [second_id]


@pytest.mark.slow
def test_refill_of_etcd_ignores_a_server_of_an_earlier_cluster(cluster, start_cluster, tmp_path):
    earlier = start_cluster(servers=3)
    earlier.run_command("rollout", "v1", "--wait-for=complete")
    earlier.servers[0].kill()
    shutil.copytree(earlier.servers[0].data_directory, tmp_path / "earlier")
    earlier.stop()
    cluster_id = cluster.get_status()["cluster_id"]
    foreign, *survivors = cluster.servers
    foreign.erase_data()
    shutil.copytree(tmp_path / "earlier", foreign.data_directory)
    foreign.restart(wait_until_ready=False)
    wait_until(lambda: "but etcd holds cluster" in foreign.read_log(), "the conflict")
    for server in survivors:
        server.kill()
    cluster.etcd_members[0].erase_data()
    cluster.etcd_members[0].restart()
    message = f"etcd last held cluster {cluster_id}"
    wait_until(lambda: message in cluster.controllers[0].read_log(), "the leader to wait")
    for server in survivors:
        server.restart(wait_until_ready=False)
    cluster.run_command("blocklist", "list")
    assert cluster.get_status()["cluster_id"] == cluster_id
    wait_until(lambda: cluster.try_search(QUERY, 1, survivors[0]), "an answer")
