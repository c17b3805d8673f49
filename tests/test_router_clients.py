"""Malformed, oversized, slow and cancelling clients of a router's gRPC port."""

import contextlib
import gzip
import random
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from harness import check_answer, make_catalog, make_queries
from harness.search import make_request

QUERY = make_queries(1)[0]
SEARCH_PATH = "/lockstep.v1.SearchService/Search"
DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY = 0, 1, 3, 4, 6, 7
ACK, END_STREAM, END_HEADERS = 1, 1, 4


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(routers=1)
    cluster.store.build_version("v1", make_catalog())
    cluster.run_command("rollout", "v1")
    return cluster


@pytest.fixture(autouse=True)
def check_router_afterwards(cluster):
    yield
    check_router(cluster)


def check_router(cluster):
    check_answer(cluster.search(QUERY), cluster.store.versions["v1"], QUERY, 10)


def make_frame(frame_type, flags, stream_id, payload=b""):
    return (
        len(payload).to_bytes(3, "big")
        + struct.pack(">BBI", frame_type, flags, stream_id)
        + payload
    )


def make_call(stream_id, body, flags=END_STREAM):
    """Returns the frames of a Search call, with headers as HPACK literals."""
    headers = {":method": "POST", ":scheme": "http", ":authority": "router", ":path": SEARCH_PATH}
    block = b"".join(
        bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode()
        for name, value in (headers | {"content-type": "application/grpc"}).items()
    )
    chunks = [body[offset : offset + 16384] for offset in range(0, len(body), 16384)]
    return (
        make_frame(HEADERS, END_HEADERS, stream_id, block)
        + b"".join(make_frame(DATA, 0, stream_id, chunk) for chunk in chunks)
        + make_frame(DATA, flags, stream_id)
    )


def make_message(payload, is_compressed=False):
    return struct.pack(">BI", is_compressed, len(payload)) + payload


@contextlib.contextmanager
def open_connection(cluster, send_preface=True):
    host, port = cluster.routers[0].grpc_address.rsplit(":", 1)
    with socket.create_connection((host, int(port)), timeout=60) as connection:
        if send_preface:
            connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + make_frame(SETTINGS, 0, 0))
            read_frame_types(connection, lambda frame_type, _: frame_type == SETTINGS)
            connection.sendall(make_frame(SETTINGS, ACK, 0))
        yield connection


def read_bytes(connection, byte_count):
    data = b""
    while len(data) < byte_count and (chunk := connection.recv(byte_count - len(data))):
        data += chunk
    return data


def read_frame_types(connection, is_last):
    """Returns the types of the frames up to the first for which is_last(type, flags) holds."""
    frame_types = []
    while header := read_bytes(connection, 9):
        read_bytes(connection, int.from_bytes(header[:3], "big"))
        frame_types.append(header[3])
        if is_last(header[3], header[4]):
            return frame_types
    raise AssertionError(f"the connection closed after frames of types {frame_types}")


def is_end_of_call(frame_type, flags):
    return frame_type == HEADERS and flags & END_STREAM


def wait_for_close(connection):
    with contextlib.suppress(ConnectionError):
        while connection.recv(65536):
            pass


@pytest.mark.parametrize(
    ("path", "payload", "code"),
    [
        (SEARCH_PATH, b"\xff\xff\xff", "INVALID_ARGUMENT"),
        (SEARCH_PATH, 65 << 20, "RESOURCE_EXHAUSTED"),
        ("/lockstep.v1.SearchService/Unknown", b"", "UNIMPLEMENTED"),
    ],
)
def test_bad_call_gets_a_status(cluster, path, payload, code):
    with pytest.raises(grpc.RpcError) as raised:
        cluster.routers[0].get_channel().unary_unary(path)(bytes(payload), timeout=30)
    assert raised.value.code().name == code


@pytest.mark.parametrize(
    "make_body",
    [
        lambda: b"",
        lambda: make_message(b"truncated")[:-1],
        lambda: make_message(b"not gzip", is_compressed=True),
        lambda: make_message(gzip.compress(bytes(80 << 20), 1), is_compressed=True),
    ],
)
def test_bad_message_ends_only_its_call(cluster, make_body):
    with open_connection(cluster) as connection:
        connection.sendall(make_call(1, make_body()))
        assert DATA not in read_frame_types(connection, is_end_of_call)


@pytest.mark.parametrize("data", [b"GET / HTTP/1.1\r\n\r\n" * 2, random.Random(1).randbytes(4096)])
def test_other_protocols_are_disconnected(cluster, data):
    with open_connection(cluster, send_preface=False) as connection:
        connection.sendall(data)
        wait_for_close(connection)


def test_slow_senders_delay_nobody(cluster):
    call = make_call(1, make_message(make_request(QUERY).SerializeToString()))
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(open_connection(cluster)) for _ in range(200)]
        for offset in range(0, len(call), 50):
            for connection in connections:
                connection.sendall(call[offset : offset + 50])
            check_router(cluster)
        assert DATA in read_frame_types(connections[0], is_end_of_call)


def test_client_may_cancel_thousands_of_calls(cluster):
    message = make_message(make_request(QUERY, 1).SerializeToString())
    with open_connection(cluster) as connection:
        for stream_id in range(1, 4000, 2):
            cancellation = make_frame(RST_STREAM, 0, stream_id, struct.pack(">I", 8))
            connection.sendall(make_call(stream_id, message) + cancellation)
        connection.sendall(make_frame(PING, 0, 0, bytes(8)))
        assert GOAWAY not in read_frame_types(connection, lambda frame_type, _: frame_type == PING)


def test_cancelled_calls_do_not_fail_others_on_their_channel(cluster):
    call = cluster.routers[0].get_channel().unary_unary(SEARCH_PATH)
    request = make_request(QUERY, 1).SerializeToString()

    def send_calls(_):
        for _ in range(300):
            call.future(request).cancel()
            with contextlib.suppress(grpc.RpcError):
                call(request, timeout=1e-4)
            call(request, timeout=30)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(send_calls, range(4)))


def test_reset_of_an_unopened_stream_is_ignored(cluster):
    message = make_message(make_request(QUERY, 1).SerializeToString())
    with open_connection(cluster) as connection:
        connection.sendall(make_frame(RST_STREAM, 0, 1, bytes(4)) + make_call(3, message))
        assert DATA in read_frame_types(connection, is_end_of_call)


@pytest.mark.slow
def test_stalled_clients_are_disconnected(cluster):
    with (
        open_connection(cluster, send_preface=False) as silent,
        open_connection(cluster) as stalled,
    ):
        stalled.sendall(make_call(1, make_message(b"truncated")[:-1], flags=0))
        wait_for_close(silent)
        wait_for_close(stalled)
