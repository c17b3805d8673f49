"""Each search client replaces a connection that has stopped carrying data."""

import contextlib
import json
import select
import socket
import socketserver
import threading
import time

import lockstep
import numpy as np
import pytest
from harness import make_catalog, make_queries, run_lockstep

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
