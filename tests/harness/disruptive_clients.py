"""Clients that are expensive, malformed or slow, for the test cluster's own ports.

Each function takes one process's gRPC and HTTP address and a contextlib.ExitStack, on which it
leaves the connections that stay open, and returns the status that it received, if any.

`python3 -m harness.disruptive_clients GRPC_ADDRESS HTTP_ADDRESS` repeats all of them until its
standard input closes.
"""

import contextlib
import http.client
import json
import socket
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc

SERVICE = "/lockstep.v1.SearchService/"
TIMEOUT_S = 60
# Each two bytes are an empty field 15, which no request has and protobuf keeps in about 50 bytes.
UNKNOWN_FIELDS = b"\x7a\x00" * (30 << 20)
REPETITION_INTERVAL_S = 0.5


def call_grpc(address, path, message, **options):
    """Returns the name of the status code."""
    with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
        try:
            channel.unary_unary(path)(message, **({"timeout": TIMEOUT_S} | options))
        except grpc.RpcError as error:
            return error.code().name
    return "OK"


def send_http(address, path, body, stack, announced_bytes=None):
    """Returns the connection, whose response is unread."""
    connection = http.client.HTTPConnection(address, timeout=TIMEOUT_S)
    stack.callback(connection.close)
    # A server that has refused the request may close the connection during the upload.
    with contextlib.suppress(ConnectionError):
        headers = {"Content-Length": str(announced_bytes or len(body))}
        connection.request("POST" if body else "GET", path, body, headers)
    return connection


def make_batch_body(http_address, request_count, k, stack):
    epoch = json.load(send_http(http_address, "/v1/epoch", b"", stack).getresponse())
    version = epoch.get("active") or {"space": "none", "dimension": 1}
    vector = {"space": version["space"], "values": [1] * version["dimension"]}
    return json.dumps({"requests": [{"vectors": [vector], "k": k}] * request_count}).encode()


def send_compressed_health_check(grpc_address, http_address, stack):
    path = "/grpc.health.v1.Health/Check"
    return call_grpc(grpc_address, path, UNKNOWN_FIELDS, compression=grpc.Compression.Gzip)


def send_compressed_unknown_fields(grpc_address, http_address, stack):
    path = SERVICE + "Search"
    return call_grpc(grpc_address, path, UNKNOWN_FIELDS, compression=grpc.Compression.Gzip)


def send_millions_of_grpc_requests(grpc_address, http_address, stack):
    return call_grpc(grpc_address, SERVICE + "BatchSearch", b"\x0a\x00" * (10 << 20))


def send_millions_of_json_requests(grpc_address, http_address, stack):
    body = b'{"requests":[' + b"{}," * (8 << 20) + b"{}]}"
    return send_http(http_address, "/v1/batch_search", body, stack).getresponse().status


def send_nested_json(grpc_address, http_address, stack):
    body = b'{"vectors":' + b"[" * (10 << 20)
    return send_http(http_address, "/v1/search", body, stack).getresponse().status


def stall_uploads(grpc_address, http_address, stack):
    for _ in range(4):
        send_http(http_address, "/v1/search", b" " * (8 << 20), stack, announced_bytes=9 << 20)


def open_idle_connections(grpc_address, http_address, stack):
    for address in [grpc_address, http_address] * 100:
        host, port = address.rsplit(":", 1)
        stack.enter_context(socket.create_connection((host, int(port)), TIMEOUT_S))


def leave_large_batch_unread(grpc_address, http_address, stack):
    body = make_batch_body(http_address, 10_000, 100, stack)
    send_http(http_address, "/v1/batch_search", body, stack)


def send_large_batch(grpc_address, http_address, stack):
    body = make_batch_body(http_address, 2000, 300, stack)
    response = send_http(http_address, "/v1/batch_search", body, stack).getresponse()
    response.read()
    return response.status


BEHAVIORS = [
    send_compressed_health_check,
    send_compressed_unknown_fields,
    send_millions_of_grpc_requests,
    send_millions_of_json_requests,
    send_nested_json,
    stall_uploads,
    open_idle_connections,
    leave_large_batch_unread,
    send_large_batch,
]


def main(grpc_address, http_address):
    """Fails with the error of a behavior. Each one finishes at least once."""
    stopped = threading.Event()

    def repeat_behavior(behavior):
        while True:
            with contextlib.ExitStack() as stack:
                # A port that is not a router's refuses the upload and closes the connection.
                with contextlib.suppress(ConnectionError):
                    behavior(grpc_address, http_address, stack)
                if stopped.wait(REPETITION_INTERVAL_S):
                    return

    with ThreadPoolExecutor(len(BEHAVIORS)) as executor:
        results = executor.map(repeat_behavior, BEHAVIORS)
        sys.stdin.read()
        stopped.set()
        list(results)


if __name__ == "__main__":
    main(*sys.argv[1:])
