"""The write clients beside faulty routers, and with the inputs that other calls give them."""

import sys
from concurrent.futures import ThreadPoolExecutor

import grpc
import lockstep
import numpy as np
import pytest
from harness import make_catalog, run_lockstep
from harness.binary import BINARY
from harness.store import Store
from lockstep.v1 import write_pb2

CATALOG = make_catalog(100)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=1, replicas=1, routers=1)
    cluster.store.build_version("v1", CATALOG)
    cluster.run_command("rollout", "v1")
    dimension = CATALOG.vectors.shape[1]
    cluster.run_command(
        "space", "create", CATALOG.space, f"--dimension={dimension}", "--unverified"
    )
    return cluster


def get_item(cluster, item_id):
    with lockstep.Client(cluster.routers[0].grpc_address, timeout_s=30) as client:
        return client.get_items([item_id]).items[0]


@pytest.mark.parametrize("fault", ["no_leader", "pause"])
def test_write_leaves_a_router_that_cannot_answer(cluster, start_cluster, tmp_path, fault):
    other = start_cluster(Store(tmp_path / "other"), nodes=1, replicas=1, routers=1)
    if fault == "pause":
        other.routers[0].pause()
    else:
        for controller in other.controllers:
            controller.kill()
    # A client starts at a random address.
    addresses = [other.routers[0].grpc_address] * 2 + [cluster.routers[0].grpc_address]
    (tmp_path / "ids.txt").write_text("1000\n")

    def write_with_python():
        with lockstep.WriteClient(addresses, timeout_s=19) as writer:
            writer.write([lockstep.Delete(1000)])

    def write_with_command():
        flags = [f"--router-addresses={','.join(addresses)}", "--timeout=30s"]
        run_lockstep("write", f"--delete-ids={tmp_path / 'ids.txt'}", *flags)

    with ThreadPoolExecutor(12) as executor:
        for future in list(map(executor.submit, [write_with_python, write_with_command] * 6)):
            future.result()


@pytest.mark.parametrize("interface", ["python", "command"])
@pytest.mark.parametrize("code", ["INTERNAL", "UNKNOWN", "CANCELLED", "RESOURCE_EXHAUSTED"])
def test_write_whose_response_is_lost_in_a_stream_reset_is_retried(
    cluster, tmp_path, interface, code
):
    log_positions = []

    def forward_write(payload, context):
        with grpc.insecure_channel(cluster.routers[0].grpc_address) as channel:
            response = channel.unary_unary("/lockstep.v1.WriteService/Write")(payload)
        if write_pb2.WriteRequest.FromString(payload).changes:
            log_positions.append(write_pb2.WriteResponse.FromString(response).log_position)
            if len(log_positions) == 1:
                context.abort(grpc.StatusCode[code], "Received RST_STREAM")
        return response

    methods = {"Write": grpc.unary_unary_rpc_method_handler(forward_write)}
    handler = grpc.method_handlers_generic_handler("lockstep.v1.WriteService", methods)
    proxy = grpc.server(ThreadPoolExecutor(1), [handler])
    address = f"127.0.0.1:{proxy.add_insecure_port('127.0.0.1:0')}"
    proxy.start()
    try:
        if interface == "python":
            with lockstep.WriteClient(address) as writer:
                writer.write([lockstep.Delete(1000)])
        else:
            (tmp_path / "ids.txt").write_text("1000\n")
            flags = [f"--delete-ids={tmp_path / 'ids.txt'}", f"--router-addresses={address}"]
            run_lockstep("write", *flags)
    finally:
        proxy.stop(None).wait()
    assert len(log_positions) == 2 and log_positions[0] == log_positions[1]


def test_change_with_iterators_can_be_written_twice(cluster):
    put = lockstep.Put(1, {CATALOG.space: CATALOG.vectors[0]}, tags=iter(["a"]))
    update = lockstep.Update(1, add_tags=map(str.lower, ["B"]))
    with lockstep.WriteClient(cluster.routers[0].grpc_address) as writer:
        for _ in range(2):
            writer.write([put, update], wait_until_visible=True)
    assert sorted(get_item(cluster, 1).tags) == ["a", "b"]


def test_file_write_takes_integer_ids_as_text(cluster):
    options = {"cluster": cluster.cluster_file, "binary": BINARY}
    lockstep.write_columns(ids=["2"], tags=[["c"]], delete_ids=["3"], **options)
    assert list(get_item(cluster, 2).tags) == ["c"]
    assert get_item(cluster, 3).state != lockstep.ItemState.LIVE
    for arguments in [{"ids": ["SKU-2"], "tags": [["d"]]}, {"delete_ids": ["SKU-2"]}]:
        with pytest.raises(lockstep.WriteError, match="SKU-2"):
            lockstep.write_columns(**arguments, **options)


def test_killed_command_may_have_taken_effect(tmp_path):
    binary = tmp_path / "lockstep"
    binary.write_text(f"#!{sys.executable}\nimport os\nos.kill(os.getpid(), 9)\n")
    binary.chmod(0o700)
    with pytest.raises(lockstep.WriteError, match="may have been applied"):
        lockstep.write_columns(delete_ids=[1], binary=binary)
    with pytest.raises(lockstep.BuildError, match="may have been published"):
        lockstep.build_version(tmp_path, "v1", "a", np.eye(4, dtype=np.float32), binary=binary)
