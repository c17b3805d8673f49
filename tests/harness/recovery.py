"""The cluster and the steps that the tests of recovery share."""

from harness.binary import format_flags
from harness.catalog import make_catalog
from harness.waiting import wait_until
from harness.write_calls import send_write

CATALOG = make_catalog()
BUSY_EXIT_STATUS = 75


def start_cluster_with_takedown(store, start_cluster, **flags):
    """Returns a cluster, by default of three servers, on which v1 is active and item 1 is blocked.

    v2 and v3 are in the store.
    """
    store.build_version("v1", CATALOG)
    for shard, name in enumerate(["v2", "v3"]):
        store.build_version(name, CATALOG.perturb_shards([shard]), log_position=0)
    cluster = start_cluster(store, **(flags or {"servers": 3}))
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    cluster.run_command("blocklist", "add", 1)
    return cluster


def replace_flags(argv, flags):
    prefixes = tuple(f"--{name}=" for name in flags)
    return [flag for flag in argv if not flag.startswith(prefixes)] + format_flags(flags)


def restart_processes(processes):
    for process in processes:
        process.restart(wait_until_ready=False)


def wait_for_live_nodes(cluster, node_count):
    return cluster.wait_for_status(
        lambda status: sum(node["live"] for node in status["nodes"]) == node_count
    )


def list_problems(status):
    return [problem["name"] for problem in status["problems"]]


def wait_for_problem(cluster, name):
    """Returns the problem's message."""
    status = cluster.wait_for_status(lambda status: name in list_problems(status), name)
    return status["problems"][list_problems(status).index(name)]["message"]


def list_blocked_ids(cluster):
    return sorted(map(int, cluster.run_command("blocklist", "list").stdout.split()))


def delete_item(router, item_id):
    """Returns the log position once every router answers without the item."""
    body = {"changes": [{"delete": {"id": str(item_id)}}], "wait_until_visible": True}
    return send_write(router, body).log_position


def wait_for_answer(cluster, router, item_id=0, **fields):
    """Returns the router's first answer to the item's vector."""
    query = CATALOG.vectors[item_id]
    return wait_until(lambda: cluster.try_search(query, 10, router, **fields), "an answer")


def is_item_returned(cluster, router, item_id):
    return item_id in wait_for_answer(cluster, router, item_id).ids


def check_items_are_absent(cluster, item_ids):
    """Checks the first answer of every running router from the end of the log."""
    position = cluster.wait_for_status(lambda status: status["log_position"] > 0)["log_position"]
    for router in filter(lambda router: router.is_running(), cluster.routers):
        for item_id in item_ids:
            answer = wait_for_answer(cluster, router, item_id, min_log_position=position)
            assert item_id not in answer.ids, f"{router} returns item {item_id}"


def restore_with_empty_disks(cluster, backup, processes, **options):
    """Starts only processes, none of which knows of the loss."""
    backup.restore_both(**options)
    for process in processes:
        process.erase_data()
    restart_processes([*cluster.etcd_members, *cluster.controllers, *processes])
    wait_for_live_nodes(cluster, len(set(processes) & set(cluster.nodes)))


def merge_processes(cluster, processes, expected_status=0):
    """Starts processes, and runs the restore that the leader then demands."""
    restart_processes(processes)
    for process in processes:
        wait_until(lambda process=process: process.read_log().count("serves HTTP") > 1, "the start")
    wait_for_problem(cluster, "restore_needed")
    stopped_names = [node.name for node in cluster.nodes if not node.is_running()]
    flags = [f"--without={name}" for name in stopped_names]
    return cluster.run_command("restore", *flags, expected_status=expected_status)
