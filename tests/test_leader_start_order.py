"""A leader that starts before every other process."""

from harness import make_catalog, wait_until
from harness.recovery import delete_item, wait_for_live_nodes


def test_leader_that_started_first_takes_writes_after_the_loss_of_all_nodes(store, start_cluster):
    store.build_version("v1", make_catalog(100))
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    (node,), (router,), (controller,) = cluster.nodes, cluster.routers, cluster.controllers
    cluster.run_command("rollout", "v1")
    for process in (node, router, controller):
        process.terminate()
    controller.restart()
    wait_until(lambda: cluster.get_status()["log_position"], "the leader's survey")
    node.restart()
    router.restart()
    delete_item(router, 1)
    position = cluster.get_status()["log_position"]
    node.terminate()
    wait_for_live_nodes(cluster, 0)
    wait_until(lambda: cluster.get_status()["log_position"] > position, "the record of the stop")
    delete_item(router, 2)
