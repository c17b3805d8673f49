"""The cluster and the steps that the tests of recovery share."""

from harness.catalog import make_catalog
from harness.waiting import wait_until

CATALOG = make_catalog()
BUSY_EXIT_STATUS = 75


def start_cluster_with_takedown(store, start_cluster):
    """Returns three servers on which v1 is active and item 1 is blocked. v2 is in the store."""
    store.build_version("v1", CATALOG)
    store.build_version("v2", CATALOG.perturb_shards([0]))
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    cluster.run_command("blocklist", "add", 1)
    return cluster


def restart_processes(processes):
    for process in processes:
        process.restart(wait_until_ready=False)


def wait_for_live_nodes(cluster, node_count):
    return cluster.wait_for_status(
        lambda status: sum(node["live"] for node in status["nodes"]) == node_count
    )


def is_item_returned(cluster, router, item_id):
    query = CATALOG.vectors[item_id]
    return item_id in wait_until(lambda: cluster.try_search(query, 10, router), "an answer").ids


def run_until_not_busy(cluster, *arguments):
    """Repeats the command while its exit status is 75, and returns the finished command."""

    def try_command():
        result = cluster.run_command(*arguments, "--controller-timeout=90s", expected_status=None)
        return result.returncode != BUSY_EXIT_STATUS and result

    return wait_until(try_command, "an exit status other than 75")
