"""Each search client replaces a connection that has stopped carrying data."""

import contextlib
import json
import select
import socket
import socketserver
import struct
import threading
import time

import grpc
import lockstep
import numpy as np
import pytest
from harness import make_catalog, make_queries, run_lockstep
from harness.search import make_request
from harness.stock_channel import open_stock_channel
from lockstep.v1 import search_pb2

STALL_DELAY_S = 1
# The client closes the connection after 3 s of silence.
RECOVERY_TIMEOUT_S = 4


class StallingProxy(socketserver.ThreadingTCPServer):
    """Its first connection stays open but stops after STALL_DELAY_S, as in a TCP backoff."""

    daemon_threads = True

    def __init__(self, target_address):
        super().__init__(("127.0.0.1", 0), None)
        self._target_address = target_address.split(":")
        self._closed = threading.Event()
        self.stall_time = None

    def finish_request(self, request, client_address):
        is_first = self.stall_time is None
        self.stall_time = self.stall_time or time.time() + STALL_DELAY_S
        with socket.create_connection(self._target_address) as target, contextlib.suppress(OSError):
            while not is_first or time.time() < self.stall_time:
                source = select.select([request, target], [], [])[0][0]
                if not (data := source.recv(1 << 16)):
                    return
                (target if source is request else request).sendall(data)
            self._closed.wait()

    def server_close(self):
        self.shutdown()
        self._closed.set()
        super().server_close()


class SlowUploadProxy(StallingProxy):
    """Forwards at most 100 KB/s to the router."""

    def finish_request(self, request, client_address):
        with socket.create_connection(self._target_address) as target, contextlib.suppress(OSError):
            while True:
                for source in select.select([request, target], [], [])[0]:
                    if not (data := source.recv(5000)):
                        return
                    (target if source is request else request).sendall(data)
                    time.sleep(0.05 if source is request else 0)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(routers=1)
    cluster.store.build_version("v1", make_catalog())
    cluster.run_command("rollout", "v1")
    return cluster


def test_python_client_recovers_from_a_stalled_connection(cluster):
    query, space = make_queries(1)[0], make_catalog().space
    failure_times = []
    with StallingProxy(cluster.routers[0].grpc_address) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        with lockstep.Client(f"127.0.0.1:{proxy.server_address[1]}") as client:
            client.search(query, 10, space=space, timeout_s=30)
            while (send_time := time.time()) < proxy.stall_time + RECOVERY_TIMEOUT_S + 1:
                try:
                    client.search(query, 10, space=space)
                except lockstep.LockstepError:
                    failure_times.append(send_time)
                time.sleep(0.02)
    assert failure_times
    assert max(failure_times) < proxy.stall_time + RECOVERY_TIMEOUT_S


def test_cpp_client_recovers_from_a_stalled_connection(cluster, tmp_path):
    catalog = make_catalog()
    query_path, log_path = tmp_path / "queries.npy", tmp_path / "requests.jsonl"
    np.save(query_path, make_queries(10))
    flags = [f"--space={catalog.space}", f"--queries={query_path}", f"--request-log={log_path}"]
    flags += ["--qps=20", "--duration=7s", "--timeout=2s", "--k=10"]
    with StallingProxy(cluster.routers[0].grpc_address) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        flags.append(f"--router-addresses=127.0.0.1:{proxy.server_address[1]}")
        run_lockstep("bench", *flags, expected_status=None)

    requests = list(map(json.loads, log_path.read_text().splitlines()))
    recovery_time = proxy.stall_time + RECOVERY_TIMEOUT_S
    assert "DEADLINE_EXCEEDED" in {request["code"] for request in requests}
    assert {request["code"] for request in requests if request["send_time"] > recovery_time} == {
        "OK"
    }


def make_http2_frame(frame_type, flags, stream_id, payload):
    return struct.pack(">IBI", len(payload) << 8 | frame_type, flags, stream_id) + payload


def test_ping_overtakes_a_large_response(cluster):
    """Keepalive closes a slow connection on which many bytes precede a ping's acknowledgement."""
    data_type, headers_type, settings_type, ping_type, window_update_type = 0, 1, 4, 6, 8
    request = make_request(make_queries(1)[0], k=1000, timeout_ms=60_000)
    batch = search_pb2.BatchSearchRequest(requests=[request] * 600).SerializeToString()
    body = struct.pack(">BI", 0, len(batch)) + batch
    headers = [b":method", b"POST", b":scheme", b"http", b":authority", b"router", b":path"]
    headers += [b"/lockstep.v1.SearchService/BatchSearch", b"content-type", b"application/grpc"]
    # HPACK literals: a zero byte precedes each name, and the length each string.
    block = b"".join(
        bytes([len(text)] if index % 2 else [0, len(text)]) + text
        for index, text in enumerate(headers)
    )
    host, port = cluster.routers[0].grpc_address.split(":")
    with socket.socket() as connection, connection.makefile("rb") as stream:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        connection.settimeout(60)
        connection.connect((host, int(port)))

        def read_until(expected_type):
            """Returns the number of bytes before the next frame of expected_type."""
            byte_count = 0
            while True:
                prefix, _, _ = struct.unpack(">IBI", stream.read(9))
                payload = stream.read(prefix >> 8)
                if prefix & 0xFF == expected_type:
                    return byte_count
                byte_count += len(payload)

        connection.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + make_http2_frame(settings_type, 0, 0, struct.pack(">HI", 4, 1 << 30))
            + make_http2_frame(window_update_type, 0, 0, struct.pack(">I", 1 << 30))
        )
        read_until(settings_type)
        connection.sendall(
            make_http2_frame(settings_type, 1, 0, b"") + make_http2_frame(headers_type, 4, 1, block)
        )
        for offset in range(0, len(body), 16_384):
            is_last = offset + 16_384 >= len(body)
            connection.sendall(make_http2_frame(data_type, is_last, 1, body[offset:][:16_384]))
        read_until(data_type)
        # The router fills its buffers, and later reads the ping.
        time.sleep(0.5)
        connection.sendall(make_http2_frame(ping_type, 0, 0, bytes(8)))
        time.sleep(0.5)
        assert read_until(ping_type) < 300 << 10


def test_stock_client_with_keepalive_completes_a_slow_upload(cluster):
    request = make_request(make_queries(1)[0], k=1, timeout_ms=60_000)
    batch = search_pb2.BatchSearchRequest(requests=[request] * 4000).SerializeToString()
    with SlowUploadProxy(cluster.routers[0].grpc_address) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        with open_stock_channel([f"127.0.0.1:{proxy.server_address[1]}"]) as channel:
            method = channel.unary_unary("/lockstep.v1.SearchService/BatchSearch")
            call = method.future(batch, timeout=90, wait_for_ready=True)
            assert call.code() == grpc.StatusCode.OK, call.details()
