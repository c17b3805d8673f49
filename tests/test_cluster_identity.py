"""A cluster is its store and its name, whatever the addresses and the data directories."""

import shutil

import pytest
from harness import SearchError, Store, make_queries, run_lockstep, wait_until
from harness.backups import copy_directory, replace_disk
from harness.etcd import run_etcdctl
from harness.recovery import (
    BUSY_EXIT_STATUS,
    check_items_are_absent,
    is_item_returned,
    list_blocked_ids,
    replace_flags,
    restart_processes,
    start_cluster_with_takedown,
    wait_for_answer,
    wait_for_live_nodes,
    wait_for_problem,
)
from harness.servers import reserve_address

pytestmark = pytest.mark.slow


@pytest.fixture
def cluster(store, start_cluster):
    return start_cluster_with_takedown(store, start_cluster)


@pytest.fixture
def other(cluster, start_cluster):
    """A second cluster on the store, with a higher epoch and no blocked item."""
    other = start_cluster(servers=3, cluster_name="other")
    for version in ["v1", "v2"]:
        other.run_command("rollout", version, "--retain=0s", "--wait-for=complete")
    return other


def check_cluster_is_unchanged(cluster, servers):
    assert (cluster.get_status()["epoch"], list_blocked_ids(cluster)) == (1, [1])
    for server in servers:
        answer = wait_for_answer(cluster, server, 1)
        assert answer.version == "v1" and 1 not in answer.ids


@pytest.mark.parametrize(
    "flag", ["--recover-cluster-id=1", "--inherit-other-blocklists", "--ignore-other-blocklists"]
)
def test_removed_flag_names_its_replacement(flag):
    assert "--cluster-name" in run_lockstep("controller", flag, expected_status=2).stderr


def test_two_names_on_one_store_are_independent(cluster, other):
    assert other.get_status()["cluster_name"] == "other"
    other.run_command("blocklist", "add", 2)
    other.run_command("blocklist", "remove", 1)
    assert list_blocked_ids(other) == [2]
    for server in cluster.servers:
        server.restart()
    check_cluster_is_unchanged(cluster, cluster.servers)
    assert is_item_returned(cluster, cluster.servers[0], 2)


def test_new_directory_continues_the_cluster_of_the_store(cluster, start_cluster):
    cluster_id = cluster.get_status()["cluster_id"]
    cluster.stop()
    successor = start_cluster(servers=3)
    assert successor.get_status()["cluster_id"] == cluster_id
    successor.run_command("blocklist", "add", 2)
    assert "v2: active, epoch 2" in successor.run_command("rollout", "v2").stdout
    successor.stop()
    cluster.start()
    assert (cluster.get_status()["epoch"], list_blocked_ids(cluster)) == (2, [1, 2])
    check_items_are_absent(cluster, [1, 2])


@pytest.mark.parametrize("uses_copy", [False, True])
def test_second_cluster_with_the_name_of_a_running_one_is_refused(
    cluster, store, tmp_path, uses_copy
):
    store_path = tmp_path / "copy" if uses_copy else store.path
    if uses_copy:
        copy_directory(store.path, store_path)
    flags = [f"--directory={tmp_path / 'second'}", f"--store={store_path}", "--servers=3"]
    flags += ["--etcd-members=1", "--controllers=1"]

    def count_peer_tables():
        return [server.get_metric("lockstep_peer_tables_total") for server in cluster.servers]

    # During the first rollout, a peer may have delivered a table before etcd did.
    peer_table_counts = count_peer_tables()
    assert "another --cluster-name" in run_lockstep("up", *flags, expected_status=1).stderr
    shutil.rmtree(tmp_path / "second")
    assert count_peer_tables() == peer_table_counts
    check_cluster_is_unchanged(cluster, cluster.servers)
    cluster.run_command("blocklist", "add", 2)


def start_drill(cluster, start_cluster, directory):
    """Returns a cluster on a copy of the store that has unblocked item 1 and activated v2."""
    copy_directory(cluster.store.path, directory)
    drill = start_cluster(Store(directory), servers=3)
    drill.run_command("blocklist", "remove", 1)
    drill.run_command("rollout", "v2", "--retain=0s")
    assert wait_for_answer(drill, drill.servers[0]).version == "v2"
    return drill


def test_drill_leaves_the_original_alone_while_its_leader_is_down(cluster, start_cluster, tmp_path):
    peer_table_counts = [node.get_metric("lockstep_peer_tables_total") for node in cluster.servers]
    cluster.controllers[0].kill()
    start_drill(cluster, start_cluster, tmp_path / "copy")
    for server, count in zip(cluster.servers, peer_table_counts, strict=True):
        answer = wait_for_answer(cluster, server, 1)
        assert answer.version == "v1" and 1 not in answer.ids
        assert server.get_metric("lockstep_peer_tables_total") == count
    cluster.controllers[0].restart()
    check_cluster_is_unchanged(cluster, cluster.servers)
    cluster.run_command("blocklist", "add", 2)
    assert len(cluster.get_status()["nodes"]) == 3


def test_data_directory_of_a_drill_does_not_change_the_original(cluster, start_cluster, tmp_path):
    cluster.stop()
    drill = start_drill(cluster, start_cluster, tmp_path / "copy")
    drill.stop()
    cluster.start()
    spare, restarted, other = cluster.servers
    replace_disk(spare, drill.servers[0].data_directory)
    spare.restart(wait_until_ready=False)
    # The disk cannot be told from one with lost entries, so only `restore` would merge it.
    assert spare.name in wait_for_problem(cluster, "restore_needed")
    # The spare has a higher table number, for which a starting router must not wait.
    restarted.restart()
    for server in (restarted, other):
        answer = wait_for_answer(cluster, server, 1)
        assert answer.version == "v1" and 1 not in answer.ids
    spare.erase_data()
    arguments = [cluster.etcd_members[0], "get", "--prefix", "--keys-only", "/lockstep/"]
    wait_until(lambda: spare.name not in run_etcdctl(*arguments).stdout, "the end of its leases")
    cluster.controllers[0].restart()
    spare.restart()
    check_cluster_is_unchanged(cluster, cluster.servers)


def test_process_with_another_name_does_not_join(store, start_cluster):
    cluster = start_cluster_with_takedown(store, start_cluster, servers=3, controllers=2)
    leader = cluster.get_leader()
    (standby,) = set(cluster.controllers) - {leader}
    server = cluster.servers[2]
    server.erase_data()
    for process in [standby, server]:
        process.argv = replace_flags(process.argv, {"cluster-name": "other"})
    restart_processes([standby, server])
    wait_until(lambda: "correct --cluster-name" in server.read_log(), "the refusal")
    assert not server.is_ready()
    wait_for_live_nodes(cluster, 2)
    leader.terminate()
    result = cluster.run_command("status", "--controller-timeout=3s", expected_status=1)
    assert 'etcd holds cluster "default", but --cluster-name is "other"' in result.stderr
    leader.restart()
    check_cluster_is_unchanged(cluster, cluster.servers[:2])


def test_controller_with_the_store_of_another_cluster_changes_nothing(
    cluster, start_cluster, tmp_path
):
    foreign = start_cluster(Store(tmp_path / "foreign"), servers=1, replicas=1)
    foreign.stop()
    (controller,) = cluster.controllers
    argv = controller.argv
    controller.argv = replace_flags(argv, {"store": foreign.store.uri})
    controller.restart()
    assert "correct --store" in wait_for_problem(cluster, "recovery_blocked")
    for command in ["blocklist remove 1", "restore"]:
        assert "correct --store" in cluster.run_command(*command.split(), expected_status=1).stderr
    controller.argv = argv
    controller.restart()
    check_cluster_is_unchanged(cluster, cluster.servers)


@pytest.mark.parametrize("is_etcd_emptied", [False, True])
def test_data_directory_of_another_cluster_changes_nothing(cluster, other, is_etcd_emptied):
    spare, *survivors = cluster.servers
    other.servers[0].kill()
    replace_disk(spare, other.servers[0].data_directory)
    if is_etcd_emptied:
        for server in survivors:
            server.kill()
        cluster.etcd_members[0].erase_data()
        cluster.etcd_members[0].restart()
    spare.restart(wait_until_ready=False)
    wait_for_problem(cluster, "other_cluster")
    with pytest.raises(SearchError, match="the data directory belongs to cluster"):
        cluster.search(make_queries(1)[0], 1, spare)
    # The spare has a higher table number, for which a starting router must not wait.
    restart_processes(survivors)
    check_cluster_is_unchanged(cluster, survivors)
    assert other.controllers[0].get_metric("lockstep_controller_adopted_tables_total") == 0


def test_node_of_another_cluster_at_a_known_address_stops_no_router(cluster, other):
    (stopped, restarted, _), foreign = cluster.servers, other.servers[0]
    with reserve_address() as query_address:
        for server in (stopped, foreign):
            stopped.kill()
            server.argv = replace_flags(server.argv, {"query-port": query_address.split(":")[1]})
            server.restart()
            if server is stopped:
                # Returns once every router has a table with the new address.
                cluster.run_command("restore")
        restarted.restart()
        assert wait_for_answer(cluster, restarted).version == "v1"


@pytest.mark.parametrize("has_copied_disk", [False, True])
def test_replaced_server_that_resumes_applies_later_takedowns(cluster, tmp_path, has_copied_disk):
    server = cluster.servers[2]
    server.pause()
    if has_copied_disk:
        shutil.copytree(server.data_directory, tmp_path / "replacement")
    wait_for_live_nodes(cluster, 2)
    with reserve_address() as grpc_address, reserve_address() as http_address:
        flags = {"grpc-port": grpc_address.split(":")[1], "http-port": http_address.split(":")[1]}
        flags |= {"query-port": "0", "data-directory": tmp_path / "replacement"}
        argv = replace_flags(server.argv, flags)
        cluster.add_process("replacement", "server", argv, tmp_path, grpc_address, http_address)
        wait_for_live_nodes(cluster, 3)
    result = cluster.run_command("blocklist", "add", 7, expected_status=BUSY_EXIT_STATUS)
    assert f"{server.name}@" in result.stderr
    server.resume()
    check_items_are_absent(cluster, [7])
