"""A new cluster on the store of another one, or on a copy of it."""

import shutil

import pytest
from harness import Store, make_catalog, make_queries, wait_until
from harness.backups import SKIPPED_EPOCH_COUNT
from harness.known_issues import check_guarantee, mark_known_issue
from harness.recovery import restart_processes, run_until_not_busy, start_cluster_with_takedown


@pytest.fixture
def cluster(store, start_cluster):
    return start_cluster_with_takedown(store, start_cluster)


def list_blocked_ids(cluster):
    return sorted(map(int, cluster.run_command("blocklist", "list").stdout.split()))


def restart_as_new_cluster(cluster):
    for process in cluster.processes.values():
        process.erase_data()
    cluster.controllers[0].argv.remove("--inherit-other-blocklists")
    restart_processes(cluster.etcd_members + cluster.servers)
    cluster.controllers[0].restart("--ignore-other-blocklists")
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


@pytest.mark.slow
@mark_known_issue("P12: only etcd links a new cluster to the recovery that replaces it")
def test_takedown_of_a_new_cluster_survives_a_recovery_in_another_etcd(cluster):
    cluster_id = cluster.get_status()["cluster_id"]
    restart_as_new_cluster(cluster)
    cluster.run_command("blocklist", "add", 2)
    for process in cluster.processes.values():
        process.erase_data()
    cluster.controllers[0].argv.append(f"--recover-cluster-id={cluster_id}")
    restart_processes(cluster.processes.values())
    blocked_ids = run_until_not_busy(cluster, "blocklist", "list").stdout.split()
    assert "1" in blocked_ids
    check_guarantee("2" in blocked_ids, "item 2 is no longer blocked")


@pytest.mark.parametrize("is_renamed", [False, True])
def test_takedown_before_the_refill_of_etcd(cluster, is_renamed):
    cluster_id = cluster.get_status()["cluster_id"]
    empty, *survivors = cluster.servers
    for server in survivors:
        server.pause()
    for process in [empty, *cluster.etcd_members]:
        process.erase_data()
    if is_renamed:
        empty.argv[empty.argv.index(f"--name={empty.name}")] = "--name=replacement"
    for process in [*cluster.etcd_members, empty]:
        process.restart(wait_until_ready=False)
    cluster.wait_for_status(lambda status: status["cluster_id"] not in ("", cluster_id))
    for arguments in [("blocklist", "add", 2), ("rollout", "v2")]:
        result = cluster.run_command(*arguments, expected_status=1 if is_renamed else 75)
        assert "may have lost" in result.stderr
    for server in survivors:
        server.resume()
    cluster.wait_for_status(lambda status: status["cluster_id"] == cluster_id)
    assert list_blocked_ids(cluster) == [1]


@pytest.mark.slow
def test_rollout_succeeds_after_the_loss_of_every_disk_while_one_host_is_down(cluster):
    for process in cluster.processes.values():
        process.erase_data()
    for process in cluster.etcd_members + cluster.controllers + cluster.servers[:2]:
        process.restart(wait_until_ready=False)
    cluster.wait_for_status(lambda status: len(status["nodes"]) == len(status["routers"]) == 2)
    cluster.run_command("blocklist", "add", 2, "--controller-timeout=90s", expected_status=75)
    cluster.run_command("rollout", "v2")


def test_inherits_once_also_after_a_takedown(cluster):
    restart_as_new_cluster(cluster)
    cluster.run_command("blocklist", "add", 2)
    cluster.controllers[0].restart("--inherit-other-blocklists")
    assert list_blocked_ids(cluster) == [1, 2]
    cluster.run_command("blocklist", "remove", 1)
    cluster.controllers[0].restart("--inherit-other-blocklists")
    assert list_blocked_ids(cluster) == [2]


@pytest.fixture
def drill(request, cluster, store, start_cluster, tmp_path):
    before = cluster.get_status()
    shutil.copytree(store.path, tmp_path / "copy", ignore=shutil.ignore_patterns("*write-probe*"))
    drill = start_cluster(
        store=store
        if getattr(request, "param", "") == "same store"
        else Store(str(tmp_path / "copy")),
        controller_flag=[f"--recover-cluster-id={before['cluster_id']}"],
    )
    drill.wait_for_status(lambda status: status["epoch"] == 1 + SKIPPED_EPOCH_COUNT)
    for server in cluster.servers:
        drill.run_command("remove-node", server.name)
    return drill


def test_recovery_from_a_copy_leaves_the_original_alone(cluster, drill):
    query = make_queries(1)[0]
    wait_until(lambda: drill.try_search(query), "an answer of the drill")
    drill.run_command("rollout", "v2")
    assert drill.search(query).version == "v2"

    for server in cluster.servers:
        assert server.get_metric("lockstep_peer_tables_total") == 0
        assert cluster.search(query, router=server).version == "v1"
    after = cluster.get_status()
    assert (after["epoch"], len(after["nodes"])) == (1, 3)


@pytest.mark.slow
@pytest.mark.parametrize("drill", ["same store"], indirect=True)
def test_recovery_on_the_same_store_keeps_the_takedowns_of_the_original(cluster, drill, store):
    query = make_catalog().vectors[1]

    def check_servers():
        for server in cluster.servers:
            answer = wait_until(lambda server=server: cluster.try_search(query, 10, server))
            assert 1 not in answer.ids

    drill.run_command("blocklist", "remove", 1)
    for server in cluster.servers:
        server.restart()
    check_servers()

    # No running node can verify the list, until the operator follows the leader's message.
    drill.stop()
    for server in cluster.servers:
        server.kill()
    for server in cluster.servers:
        server.restart(wait_until_ready=False)
    control_prefix = f"control/{cluster.get_status()['cluster_id']}/"
    refusal = cluster.run_command("blocklist", "list", expected_status=1).stderr
    assert f"delete {control_prefix}, " in refusal
    assert not any(cluster.try_search(query, 10, server) for server in cluster.servers)
    (store.path / control_prefix).rename(store.path.with_name("discarded"))
    check_servers()
    assert list_blocked_ids(cluster) == [1]


@pytest.mark.parametrize("drill", ["same store"], indirect=True)
def test_one_node_of_a_later_recovery_does_not_replace_the_running_cluster(cluster, drill):
    drill.run_command("rollout", "v2", "--retain=0s", "--wait-for=complete")
    spare = cluster.servers[0]
    drill.nodes[0].kill()
    spare.erase_data()
    cluster.wait_for_status(lambda status: not status["nodes"][0]["live"])
    shutil.copytree(drill.nodes[0].data_directory, spare.data_directory)
    spare.restart(wait_until_ready=False)
    cluster.wait_for_status(
        lambda status: "other_cluster" in [problem["name"] for problem in status["problems"]]
    )
    # The command makes the leader read the store.
    assert "has written" in cluster.run_command("blocklist", "list", expected_status=1).stderr
    assert cluster.get_status()["epoch"] == 1


def test_data_directory_of_a_drill_does_not_change_the_original(cluster, drill):
    drill.run_command("blocklist", "remove", 1)
    drill.run_command("rollout", "v2", "--retain=0s", "--wait-for=complete")
    spare, restarted, _ = cluster.servers
    drill.nodes[0].kill()
    spare.erase_data()
    shutil.copytree(drill.nodes[0].data_directory, spare.data_directory)
    spare.restart(wait_until_ready=False)
    status = cluster.wait_for_status(
        lambda status: "other_cluster" in [problem["name"] for problem in status["problems"]]
    )
    assert (status["epoch"], list_blocked_ids(cluster)) == (1, [1])
    # The spare has a higher table number, for which a starting router must not wait.
    restarted.restart()
    wait_until(lambda: cluster.try_search(make_queries(1)[0], 1, restarted), "an answer")
    for query in make_queries(20):
        assert cluster.search(query, router=restarted).version == "v1"


@pytest.mark.slow
def test_removed_server_does_not_lead_another_etcd_to_its_cluster(cluster, start_cluster, tmp_path):
    removed = cluster.servers[0]
    removed.kill()
    cluster.wait_for_status(lambda status: not status["nodes"][0]["live"])
    cluster.run_command("remove-node", removed.name)
    other = start_cluster(store=Store(str(tmp_path / "other")))
    for process in other.processes.values():
        process.erase_data()
    shutil.copytree(removed.data_directory, other.nodes[0].data_directory)
    for process in [*other.etcd_members, *other.controllers, other.nodes[0]]:
        process.restart(wait_until_ready=False)
    other.wait_for_status(
        lambda status: "recovery_blocked" in [problem["name"] for problem in status["problems"]]
    )
    other.nodes[0].erase_data()
    other.nodes[0].restart(wait_until_ready=False)
    status = cluster.get_status()
    other.wait_for_status(lambda own: own["cluster_id"] not in ("", status["cluster_id"]))
    assert len(status["nodes"]) == 2
    assert cluster.controllers[0].get_metric("lockstep_controller_adopted_tables_total") == 0
