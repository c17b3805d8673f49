"""The query port under malformed, oversized and slow clients, and the drain on SIGTERM."""

import contextlib
import random
import socket
import struct
import subprocess

import pytest
from harness import BackgroundLoad, make_catalog, make_queries, wait_until

QUERIES = {"model-a": make_queries(20)}
MAX_FRAME_BYTES = 64 << 20
PING = struct.pack("<I", 0)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """One node, so that a stall cannot hide behind another replica."""
    cluster = start_module_cluster(nodes=1, replicas=1, routers=1)
    cluster.store.build_version("v1", make_catalog())
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    return cluster


def connect_to_query_port(node):
    arguments = [part for argument in node.argv for part in argument.split("=", 1)]
    port = int(arguments[arguments.index("--query-port") + 1])
    return socket.create_connection(("127.0.0.1", port), timeout=30)


def read_until_closed(connection):
    with contextlib.suppress(ConnectionResetError):
        while connection.recv(1 << 16):
            pass


def get_resident_bytes(node):
    with open(f"/proc/{node.pid}/statm") as statm:
        return int(statm.read().split()[1]) * 4096


@pytest.mark.parametrize(
    ("payload", "cause"),
    [
        (struct.pack("<I", MAX_FRAME_BYTES + 1), "oversized"),
        (b"GET / HTTP/1.1\r\n\r\n", "oversized"),
        (struct.pack("<I", 3) + b"\xff\xff\xff", "malformed"),
        (struct.pack("<I", 2_000_000) + b"\x0a\x00" * 1_000_000, "malformed"),
    ],
    ids=["oversized", "http", "not-protobuf", "too-many-queries"],
)
def test_bad_frame_closes_only_its_connection(cluster, payload, cause):
    node = cluster.nodes[0]
    closed_count = node.get_metric("lockstep_node_connections_closed_total", cause=cause)
    with BackgroundLoad(cluster, QUERIES) as load, connect_to_query_port(node) as connection:
        connection.sendall(payload)
        read_until_closed(connection)
        load.wait_for_queries()
    load.check_answers()
    assert node.get_metric("lockstep_node_connections_closed_total", cause=cause) > closed_count


def test_random_frames_do_not_disturb_queries(cluster):
    generator = random.Random(1)
    with BackgroundLoad(cluster, QUERIES) as load:
        for _ in range(300):
            query = generator.randbytes(generator.randrange(8))
            frame = bytes([0x0A, len(query)]) + query
            with connect_to_query_port(cluster.nodes[0]) as connection:
                connection.sendall(struct.pack("<I", len(frame)) + frame)
        load.wait_for_queries()
    load.check_answers()


def test_stalled_clients_hold_no_thread_and_little_memory(cluster):
    node = cluster.nodes[0]
    resident_bytes = get_resident_bytes(node)
    with contextlib.ExitStack() as stack:
        for _ in range(200):
            connection = stack.enter_context(connect_to_query_port(node))
            connection.sendall(struct.pack("<I", MAX_FRAME_BYTES) + b"\x0a")
        with connect_to_query_port(node) as connection:
            connection.sendall(PING)
            assert connection.recv(4)
        assert get_resident_bytes(node) - resident_bytes < MAX_FRAME_BYTES
        with BackgroundLoad(cluster, QUERIES) as load:
            load.wait_for_queries()
    load.check_answers()


def test_fault_injection_is_off_by_default(cluster):
    assert cluster.nodes[0].request_http("POST", "/v1/faults", json={}).status_code == 404


def test_sigterm_drains_and_exits_with_status_0(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster()
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    node = cluster.nodes[0]
    with BackgroundLoad(cluster, QUERIES, interval_s=0.001) as load:
        node.terminate()
        with subprocess.Popen(node.argv, stderr=subprocess.DEVNULL) as process:
            try:
                wait_until(node.is_ready, f"{node} to be ready")
                load.wait_for_queries(200)
            finally:
                process.terminate()
        load.wait_for_queries()
    assert process.returncode == 0
    load.check_answers()
