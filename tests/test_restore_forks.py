"""A process returns with lost entries after the restored cluster has made changes of its own."""

import shutil

import pytest
from harness import Catalog, SearchError, wait_until
from harness.backups import ClusterBackup, copy_directory, copy_disk, replace_disk
from harness.recovery import (
    BUSY_EXIT_STATUS,
    CATALOG,
    check_items_are_absent,
    delete_item,
    is_item_returned,
    list_blocked_ids,
    merge_processes,
    restart_processes,
    restore_with_empty_disks,
    start_cluster_with_takedown,
    wait_for_answer,
    wait_for_live_nodes,
    wait_for_problem,
)
from harness.write_calls import send_write

pytestmark = pytest.mark.slow


@pytest.fixture
def cluster(store, start_cluster):
    return start_cluster_with_takedown(store, start_cluster)


@pytest.fixture
def routed_cluster(store, start_cluster):
    return start_cluster_with_takedown(store, start_cluster, nodes=3, routers=2)


def check_item_is_never_returned(cluster, router, item_id):
    """Checks 20 searches that are answered or refused because of the log. Timeouts do not count."""

    def check_search():
        try:
            answer = cluster.search(CATALOG.vectors[item_id], 10, router, "http", timeout_ms=100)
        except SearchError as error:
            return error.code == "UNAVAILABLE" and "change log" in str(error)
        assert item_id not in answer.ids
        return True

    for _ in range(20):
        wait_until(check_search, "an answer or a refusal")


# With more changes than one, the lost log is the longer one.
@pytest.mark.parametrize(("disk", "lost_ids"), [("empty", [2]), ("stale", [2, 4, 5])])
def test_lost_and_later_takedowns_both_apply(cluster, tmp_path, disk, lost_ids):
    first, *others = cluster.servers
    backup = ClusterBackup(cluster)
    copy_disk(first, tmp_path / "stale-disk")
    for item_id in lost_ids:
        cluster.run_command("blocklist", "add", item_id)
    backup.restore_both()
    first.erase_data()
    if disk == "stale":
        replace_disk(first, tmp_path / "stale-disk")
    restart_processes([*cluster.etcd_members, *cluster.controllers, first])
    wait_for_live_nodes(cluster, 1)
    # The change is saved, but the stopped servers cannot confirm it.
    cluster.run_command("blocklist", "add", 3, expected_status=BUSY_EXIT_STATUS)
    assert list_blocked_ids(cluster) == [1, 3]

    restart_processes(others)
    wait_for_problem(cluster, "restore_needed")
    for item_id in [2, 3]:
        check_item_is_never_returned(cluster, others[0], item_id)
    wait_for_live_nodes(cluster, 3)
    cluster.run_command("restore")
    assert list_blocked_ids(cluster) == sorted([1, 3, *lost_ids])
    cluster.run_command("blocklist", "add", 3)
    check_items_are_absent(cluster, [3, *lost_ids])

    cluster.run_command("blocklist", "remove", 2)
    others[0].restart()
    assert is_item_returned(cluster, others[0], 2)


def test_merged_takedown_does_not_return_with_a_further_server(cluster):
    first, second, third = cluster.servers
    backup = ClusterBackup(cluster)
    cluster.run_command("blocklist", "add", 2, 4)
    restore_with_empty_disks(cluster, backup, [first])
    cluster.run_command("blocklist", "replace", 3, "--allow-unblock", expected_status=75)
    merge_processes(cluster, [second])
    assert list_blocked_ids(cluster) == [2, 3, 4]
    cluster.run_command("blocklist", "remove", 4)
    third.restart()
    cluster.run_command("blocklist", "add", 3)
    assert is_item_returned(cluster, third, 4) and not is_item_returned(cluster, third, 2)


def test_large_lost_takedown_survives_restarts_before_the_restore(cluster):
    *empty, holder = cluster.servers
    backup = ClusterBackup(cluster)
    lost_ids = [2, *range(10**7, 10**7 + 50_000)]
    cluster.run_command("blocklist", "add", "--file=-", input="\n".join(map(str, lost_ids)))
    restore_with_empty_disks(cluster, backup, empty)
    cluster.run_command("rollout", "v2", "--retain=1h")
    holder.restart(wait_until_ready=False)
    wait_for_problem(cluster, "restore_needed")
    holder.terminate()
    assert holder.name in cluster.run_command("restore", expected_status=BUSY_EXIT_STATUS).stderr
    cluster.controllers[0].restart()
    holder.restart(wait_until_ready=False)
    wait_for_problem(cluster, "restore_needed")
    cluster.run_command("restore")
    assert list_blocked_ids(cluster) == [1, *lost_ids]
    assert cluster.get_status()["active"]["version"] == "v2"
    check_items_are_absent(cluster, [2])


@pytest.mark.parametrize("has_lost_activation", [False, True])
def test_returning_router_does_not_stop_the_running_one(routed_cluster, has_lost_activation):
    cluster = routed_cluster
    first, late = cluster.routers
    (controller,) = cluster.controllers
    backup = ClusterBackup(cluster)
    if has_lost_activation:
        cluster.run_command("rollout", "v2")
    for item_id in range(100, 140):
        cluster.run_command("blocklist", "add", item_id)
    position = delete_item(first, 7)
    wait_until(lambda: any(late.data_directory.rglob(f"{position:020}")), "the router's copy")
    restore_with_empty_disks(cluster, backup, [*cluster.nodes, first])
    cluster.run_command("blocklist", "add", 3)
    assert not is_item_returned(cluster, first, 3)
    controller.kill()

    late.restart(wait_until_ready=False)
    wait_until(lambda: late.read_log().count("serves HTTP") == 2, "the start")
    for _ in range(5):
        check_item_is_never_returned(cluster, late, 3)
        assert 3 not in cluster.search(CATALOG.vectors[3], 10, first).ids

    controller.restart()
    wait_for_problem(cluster, "restore_needed")
    cluster.run_command("restore")
    assert list_blocked_ids(cluster) == [1, 3, *range(100, 140)]
    status = cluster.get_status()
    assert status["active"]["version"] == ("v2" if has_lost_activation else "v1")
    assert status["epoch"] > 1 + has_lost_activation
    check_items_are_absent(cluster, [3, 7, 100])


@pytest.mark.parametrize(
    ("id_prefix", "lost_actions", "has_lost_term"),
    [("S", ["add"], False), ("", ["add", "remove"], True), ("S", ["remove", "add", "add"], True)],
)
def test_router_that_was_paused_through_a_restore_returns_no_blocked_item(
    store, start_cluster, tmp_path, id_prefix, lost_actions, has_lost_term
):
    ids = [f"{id_prefix}{row}" for row in range(len(CATALOG.ids))]
    ids_path = tmp_path / "ids.txt"
    ids_path.write_text("\n".join(ids))
    catalog = Catalog(CATALOG.vectors, None) if id_prefix else CATALOG
    for name in ["v1", "v2"]:
        store.build_version(name, catalog, **({"string_ids": ids_path} if id_prefix else {}))
    cluster = start_cluster(routers=2)
    first, late = cluster.routers
    (controller,) = cluster.controllers
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    cluster.run_command("blocklist", "add", ids[1])
    backup = ClusterBackup(cluster)
    if has_lost_term:
        controller.restart()
    # With its higher epoch, the late router adopts no table of the restored cluster.
    cluster.run_command("rollout", "v2")
    for index, action in enumerate(lost_actions):
        cluster.run_command("blocklist", action, ids[10 + index if action == "add" else 1])
    late.pause()
    restore_with_empty_disks(cluster, backup, [*cluster.nodes, first], spared_processes=[late])
    wait_for_answer(cluster, first)
    cluster.run_command("blocklist", "add", ids[3])
    controller.kill()
    late.resume()

    def search_late_router():
        request = {"vectors": [{"space": CATALOG.space, "values": CATALOG.vectors[3].tolist()}]}
        response = late.request_http("POST", "/v1/search", json=request | {"k": 10})
        body = response.json()
        assert ids[3] not in body.get("ids", []) + body.get("string_ids", [])
        return response.ok

    for _ in range(5):
        search_late_router()
    controller.restart()
    wait_for_problem(cluster, "restore_needed")
    cluster.run_command("restore")
    wait_until(search_late_router, "an answer of the late router")


@pytest.mark.parametrize(
    ("lost_command", "later_command"),
    [
        ("drain-node server-2 --no-wait", "undrain-node server-0"),
        ("drain-node server-2 --no-wait", "retire"),
        ("undrain-node server-2", "drain-node server-2 --no-wait"),
        ("rollout v2 --hold", "drain-node server-2 --no-wait"),
        ("rollout v2 --hold", "retire"),
    ],
)
def test_lost_and_later_commands_both_apply(cluster, lost_command, later_command):
    first, *others = cluster.servers
    backup = ClusterBackup(cluster)
    cluster.run_command(*lost_command.split())
    # This waits until every server has the command's entry.
    cluster.run_command("blocklist", "add", 2)
    restore_with_empty_disks(cluster, backup, [first])
    # The log's table gets a higher number than the lost one.
    for _ in range(10):
        cluster.run_command(*later_command.split())
    merge_processes(cluster, others)
    status = wait_for_live_nodes(cluster, 3)
    is_drained = "drain-node server-2 --no-wait" in (lost_command, later_command)
    assert [node["draining"] for node in status["nodes"]] == [False, False, is_drained]
    assert (status["rollout"]["version"] == "v2") == ("--hold" in lost_command)


def test_later_write_supersedes_a_lost_one_and_reused_positions_are_refused(cluster, store):
    *empty, holder = cluster.servers
    backup = ClusterBackup(cluster)

    def write_sale_tag(actions_by_id):
        changes = [
            {"update": {"id": key, action: ["sale"]}} for key, action in actions_by_id.items()
        ]
        return send_write(empty[0], {"changes": changes, "wait_until_visible": True}).log_position

    lost_position = write_sale_tag({"6": "add_tags", "7": "add_tags"})
    restore_with_empty_disks(cluster, backup, empty)
    wait_for_answer(cluster, empty[0])
    write_sale_tag({"7": "remove_tags", "8": "add_tags"})
    merge_processes(cluster, [holder])
    position = cluster.wait_for_status(lambda status: status["log_position"] > 0)["log_position"]
    for server in cluster.servers:
        fields = {"min_log_position": position, "filter": {"all_of": ["sale"]}}
        assert sorted(wait_for_answer(cluster, server, **fields).ids) == [6, 8]

    store.build_version("v4", CATALOG, log_position=lost_position)
    assert "has reused" in cluster.run_command("rollout", "v4", expected_status=1).stderr


def test_position_read_after_the_merge_of_a_longer_fork_is_accepted(cluster, store):
    *empty, holder = cluster.servers
    backup = ClusterBackup(cluster)
    for _ in range(40):
        delete_item(holder, 5)
    lost_position = int(cluster.run_command("log-position").stdout)
    restore_with_empty_disks(cluster, backup, empty)
    wait_for_answer(cluster, empty[0])
    delete_item(empty[0], 6)
    assert int(cluster.run_command("log-position").stdout) < lost_position - 20
    merge_processes(cluster, [holder])

    store.build_version("v4", CATALOG, log_position=int(cluster.run_command("log-position").stdout))
    check_items_are_absent(cluster, [5, 6])
    delete_item(empty[0], 7)
    cluster.run_command("rollout", "v4")
    check_items_are_absent(cluster, [7])
    store.build_version("v5", CATALOG, log_position=lost_position)
    assert "has reused" in cluster.run_command("rollout", "v5", expected_status=1).stderr


def build_version_after_writes(cluster, copy_path):
    """Builds v4 from an export after 20 writes, and copies the store to copy_path."""
    for _ in range(20):
        delete_item(cluster.servers[0], 5)
    position = int(cluster.run_command("log-position").stdout)
    cluster.store.build_version("v4", CATALOG, log_position=position)
    copy_directory(cluster.store.path, copy_path)


def copy_versions(source_path, store):
    for name in ["objects", "manifests"]:
        shutil.copytree(source_path / name, store.path / name, dirs_exist_ok=True)


@pytest.mark.parametrize("is_fork_merged", [False, True])
def test_version_from_a_lost_position_hides_no_later_write(
    cluster, store, tmp_path, is_fork_merged
):
    *empty, holder = cluster.servers
    backup = ClusterBackup(cluster)
    build_version_after_writes(cluster, tmp_path / "with-v4")
    cluster.run_command("rollout", "v4", "--retain=0s", "--wait-for=complete")
    cluster.run_command("blocklist", "add", 2)
    if is_fork_merged:
        restore_with_empty_disks(cluster, backup, empty)
        copy_versions(tmp_path / "with-v4", store)
        wait_for_answer(cluster, empty[0])
        delete_item(empty[0], 6)
        output = merge_processes(cluster, [holder], expected_status=1).stdout
        assert 'version "v4" has the --log-position of a lost entry' in output
        assert cluster.get_status()["active"]["version"] == "v1"
        check_items_are_absent(cluster, [6])
        cluster.run_command("restore")
    else:
        # Only etcd knows of v4.
        for process in cluster.controllers + cluster.servers:
            process.erase_data()
        backup.restore_store()
        copy_versions(tmp_path / "with-v4", store)
        restart_processes(cluster.controllers + cluster.servers)
        wait_for_problem(cluster, "restore_needed")
        # Until their leases end, etcd has the servers' former addresses.
        wait_until(
            lambda: cluster.run_command("restore", expected_status=None).returncode == 0,
            "a restore that reaches every server",
        )
        wait_for_answer(cluster, empty[0])
        delete_item(empty[0], 6)
    assert cluster.get_status()["active"]["version"] == "v1"
    check_items_are_absent(cluster, [6])


def test_rollout_of_an_export_from_an_unnoticed_fork_keeps_the_writes(cluster, store, tmp_path):
    backup = ClusterBackup(cluster)
    build_version_after_writes(cluster, tmp_path / "with-v4")
    restore_with_empty_disks(cluster, backup, cluster.servers)
    server = cluster.servers[0]
    wait_for_answer(cluster, server)
    for item_id in [6] + [7] * 30:
        delete_item(server, item_id)
    copy_versions(tmp_path / "with-v4", store)
    assert "has reused" in cluster.run_command("rollout", "v4", expected_status=1).stderr
    assert not is_item_returned(cluster, server, 6)


def test_router_adopts_no_lost_table_from_a_returning_node(routed_cluster):
    cluster = routed_cluster
    router = cluster.routers[0]
    *empty, holder = cluster.nodes
    backup = ClusterBackup(cluster)
    # The lost table follows the restored log's end, in a term that this log does not have.
    cluster.controllers[0].restart()
    for item_id in range(100, 130):
        cluster.run_command("blocklist", "add", item_id)
    cluster.run_command("rollout", "v2", "--retain=0s", "--wait-for=complete")
    holder.pause()
    restore_with_empty_disks(cluster, backup, [*empty, router], spared_processes=[holder])
    wait_for_answer(cluster, router)
    holder.resume()
    wait_for_problem(cluster, "restore_needed")
    for _ in range(200):
        assert cluster.search(CATALOG.vectors[3], 10, router).version == "v1"
