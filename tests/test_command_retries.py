"""A command acts once, and its guard sees every command before it."""

from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from harness import make_catalog, wait_until
from harness.admin import call_admin_service
from harness.mock_s3 import make_error
from harness.recovery import delete_item, list_blocked_ids, wait_for_live_nodes
from lockstep.v1 import admin_pb2

# More than the table retains.
LATER_COMMAND_COUNT = 150


def update_blocklist(cluster, request_id, **fields):
    request = admin_pb2.UpdateBlocklistRequest(header={"request_id": request_id}, **fields)
    call_admin_service(cluster, "UpdateBlocklist", request)


def send_node_command(cluster, method, request_id, node):
    request = admin_pb2.NodeRequest(header={"request_id": request_id}, node=node)
    call_admin_service(cluster, method, request)


def start_active_cluster(store, start_cluster, **flags):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(store=store, **flags)
    cluster.run_command("rollout", "v1")
    return cluster


@pytest.fixture
def s3_cluster(mock_s3, start_cluster):
    return start_active_cluster(mock_s3.make_store(), start_cluster)


def is_append(request):
    return request.method == "PUT" and request.path.rpartition("/log/")[2].isdigit()


def test_retry_of_a_rollout_tolerates_writes_but_no_activation(store, start_cluster):
    def start_rollout(version, epoch, hold=True):
        header = {"request_id": f"{version}-{epoch}", "expected_epoch": epoch}
        request = admin_pb2.StartRolloutRequest(
            header=header, version=version, options={"hold": hold}
        )
        call_admin_service(cluster, "StartRollout", request)

    cluster = start_active_cluster(store, start_cluster)
    for name in ["v2", "v3"]:
        store.build_version(name, make_catalog(), log_position=0)
    cluster.run_command("rollout", "v2")
    delete_item(cluster.routers[0], 7)
    for epoch in [1, 3]:
        with pytest.raises(grpc.RpcError, match=f"expected_epoch is {epoch}"):
            start_rollout("v3", epoch)
    # The activation since epoch 1 is that of the requested version.
    start_rollout("v2", 1, hold=False)
    start_rollout("v3", 2)
    assert cluster.get_status()["next"]["version"] == "v3"


def test_late_retry_of_a_removal_keeps_a_later_takedown(store, start_cluster):
    cluster = start_active_cluster(store, start_cluster)
    update_blocklist(cluster, "removal", removed_ids=[0])
    for item_id in range(LATER_COMMAND_COUNT):
        update_blocklist(cluster, f"addition-{item_id}", added_ids=[item_id])
    for _ in range(2):
        update_blocklist(cluster, "removal", removed_ids=[0])
        assert list_blocked_ids(cluster) == list(range(LATER_COMMAND_COUNT))
        cluster.controllers[0].restart()


def test_late_retry_of_a_drain_keeps_the_later_undrain(store, start_cluster):
    cluster = start_active_cluster(store, start_cluster)
    send_node_command(cluster, "DrainNode", "drain", "node-0")
    for index in range(LATER_COMMAND_COUNT):
        send_node_command(cluster, "UndrainNode", f"undrain-{index}", "node-0")
    for _ in range(2):
        send_node_command(cluster, "DrainNode", "drain", "node-0")
        assert not any(node["draining"] for node in cluster.get_status()["nodes"])
        cluster.controllers[0].restart()


@pytest.mark.parametrize("restarts_leader", [False, True])
def test_retry_of_an_update_that_reached_only_the_store(s3_cluster, mock_s3, restarts_leader):
    def store_and_refuse(request):
        if not is_append(request):
            return None
        mock_s3.put_object(request.path.removeprefix("/bucket/"), request.body)
        mock_s3.intercept_request = lambda request: make_error(403, "AccessDenied")
        return make_error(403, "AccessDenied")

    update_blocklist(s3_cluster, "first", added_ids=[7, 8])
    mock_s3.intercept_request = store_and_refuse
    with pytest.raises(grpc.RpcError, match="AccessDenied"):
        update_blocklist(s3_cluster, "removal", removed_ids=[7])
    if restarts_leader:
        s3_cluster.controllers[0].kill()
    mock_s3.intercept_request = lambda request: None
    if restarts_leader:
        s3_cluster.controllers[0].restart()
    wait_until(lambda: list_blocked_ids(s3_cluster) == [8], "the removal")
    update_blocklist(s3_cluster, "second", added_ids=[7])
    update_blocklist(s3_cluster, "removal", removed_ids=[7])
    assert list_blocked_ids(s3_cluster) == [7, 8]


def test_controller_refuses_a_replacement_that_lacks_a_blocked_id(store, start_cluster):
    cluster = start_active_cluster(store, start_cluster)
    update_blocklist(cluster, "addition", added_ids=[1, 2], added_string_ids=["sku"])
    for ids, string_ids in [([1, 2, 3], []), ([1, 3], ["sku"])]:
        fields = {"added_ids": ids, "added_string_ids": string_ids}
        with pytest.raises(grpc.RpcError, match="would unblock 1 of the 3"):
            update_blocklist(cluster, "refused", replace_without_unblocking=True, **fields)
    fields = {"added_ids": [1, 3], "added_string_ids": ["2", "sku"]}
    update_blocklist(cluster, "accepted", replace_without_unblocking=True, **fields)
    listed_ids = cluster.run_command("blocklist", "list").stdout.split()
    assert sorted(listed_ids) == ["1", "2", "3", "sku"]
    # The command relies on that check: an earlier call could not see a takedown after it.
    assert (
        "would unblock" in cluster.run_command("blocklist", "replace", 1, expected_status=1).stderr
    )
    log = cluster.controllers[0].read_log()
    assert log.count("replace_without_unblocking=true") == 4


@pytest.mark.slow
def test_waiting_takedowns_leave_capacity_for_other_commands(store, start_cluster):
    def add_id(item_id):
        with pytest.raises(grpc.RpcError, match="node-2"):
            update_blocklist(cluster, f"addition-{item_id}", added_ids=[item_id])

    cluster = start_active_cluster(store, start_cluster)
    cluster.nodes[2].kill()
    wait_for_live_nodes(cluster, 2)
    # More than the 256 calls that the admin server runs at once.
    item_ids = range(300)
    with ThreadPoolExecutor(len(item_ids)) as executor:
        additions = []
        for item_id in item_ids:
            additions.append(executor.submit(add_id, item_id))
            if item_id % 50 == 49:
                cluster.wait_for_status(lambda status: status["blocked_id_count"] == len(additions))
                cluster.run_command("undrain-node", "node-0")
        for addition in additions:
            addition.result()
    assert list_blocked_ids(cluster) == list(item_ids)
