"""What `status` says about controllers that have stopped."""

from harness.etcd import run_etcdctl


def list_problem_names(status):
    return [problem["name"] for problem in status["problems"]]


def start_leader_and_standby(start_cluster):
    cluster = start_cluster(controllers=2, nodes=1, replicas=1, routers=1)
    cluster.wait_for_status(lambda status: len(status["controllers"]) == 2)
    leader = cluster.get_leader()
    [standby] = set(cluster.controllers) - {leader}
    return cluster, leader, standby


def test_shutdown_of_the_last_standby_is_a_problem_until_it_returns(start_cluster):
    cluster, _, standby = start_leader_and_standby(start_cluster)
    standby.terminate()
    cluster.wait_for_status(lambda status: "one_controller" in list_problem_names(status))
    standby.restart()
    cluster.wait_for_status(lambda status: "one_controller" not in list_problem_names(status))


def test_dead_standby_stays_listed_after_a_restart_of_the_leader(start_cluster):
    cluster, leader, standby = start_leader_and_standby(start_cluster)
    standby.kill()
    # Spares the wait for the expiry of the key's lease.
    run_etcdctl(cluster.list_processes("etcd")[0], "del", f"/lockstep/pages/{standby.name}")
    cluster.wait_for_status(lambda status: status["missing_controllers"])
    leader.terminate()
    leader.restart()
    status = cluster.wait_for_status(lambda status: status["controllers"])
    assert [page["name"] for page in status["missing_controllers"]] == [standby.name]

    cluster.run_command("remove-node", standby.name)
    leader.terminate()
    leader.restart()
    status = cluster.wait_for_status(lambda status: status["controllers"])
    assert not status["missing_controllers"]
