"""A command acts once, and its guard sees every command before it."""

import grpc
import pytest
from harness import make_catalog
from harness.admin import call_admin_service
from harness.mock_s3 import make_error
from harness.upserts import build_upsert
from lockstep.v1 import admin_pb2

# More than the table and one blocklist record remember.
LATER_COMMAND_COUNT = 150


def update_blocklist(cluster, request_id, **fields):
    request = admin_pb2.UpdateBlocklistRequest(header={"request_id": request_id}, **fields)
    call_admin_service(cluster, "UpdateBlocklist", request)


def send_node_command(cluster, method, request_id, node):
    request = admin_pb2.NodeRequest(header={"request_id": request_id}, node=node)
    call_admin_service(cluster, method, request)


def list_blocked_ids(cluster):
    return sorted(map(int, cluster.run_command("blocklist", "list").stdout.split()))


def start_active_cluster(store, start_cluster, **flags):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(store=store, **flags)
    cluster.run_command("rollout", "v1")
    return cluster


@pytest.fixture
def s3_cluster(mock_s3, start_cluster):
    return start_active_cluster(mock_s3.make_store(), start_cluster)


def is_record_write(request):
    key = request.path.rpartition("/blocklist/")[2]
    return request.method == "PUT" and key.isdigit()


def test_retry_of_a_full_rollout_tolerates_only_upserts_since_its_epoch(store, start_cluster):
    def start_rollout(version, epoch, **options):
        header = {"request_id": f"{version}-{epoch}", "expected_epoch": epoch}
        request = admin_pb2.StartRolloutRequest(
            header=header, version=version, options={"hold": True} | options
        )
        call_admin_service(cluster, "StartRollout", request)

    cluster = start_active_cluster(store, start_cluster)
    catalog = make_catalog()
    no_rows = catalog.select_rows([])
    upsert = build_upsert(store, "u1", store.build_version("v2", catalog), no_rows, [7])
    build_upsert(store, "u2", upsert, no_rows, [8])
    build_upsert(store, "catch-up", store.build_version("v3", catalog), no_rows, [7])
    for name in ["v2", "u1"]:
        cluster.run_command("rollout", name)
    for version, epoch in [("v3", 1), ("v3", 4), ("u2", 2)]:
        with pytest.raises(grpc.RpcError, match=f"expected_epoch is {epoch}"):
            start_rollout(version, epoch)
    with pytest.raises(grpc.RpcError, match="expected_epoch is 2"):
        start_rollout("v3", 2, discard_upserts=True)
    for version in ["v3", "catch-up"]:
        start_rollout(version, 2)
    # The activation since epoch 2 is that of the requested version.
    start_rollout("u1", 2, hold=False)
    assert cluster.get_status()["next"]["version"] == "catch-up"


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
        if not is_record_write(request):
            return None
        mock_s3.intercept_request = lambda request: None
        mock_s3.put_object(request.path.removeprefix("/bucket/"), request.body)
        return make_error(403, "AccessDenied")

    update_blocklist(s3_cluster, "first", added_ids=[7, 8])
    mock_s3.intercept_request = store_and_refuse
    with pytest.raises(grpc.RpcError, match="AccessDenied"):
        update_blocklist(s3_cluster, "removal", removed_ids=[7])
    if restarts_leader:
        s3_cluster.controllers[0].restart()
    assert list_blocked_ids(s3_cluster) == [8]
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
