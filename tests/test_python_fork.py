"""A process that has used a client forks. Each case has its own interpreter."""

import os
import subprocess
import sys

import pytest
from harness import make_catalog
from harness.known_issues import check_guarantee, mark_known_issue
from harness.servers import reserve_address
from lockstep._fork import ForkMonitor

ADMIN_PROGRAM = """
import contextlib, sys, threading
import lockstep

admin = lockstep.AdminClient(sys.argv[1], election_timeout_s=0.2)
with contextlib.suppress(lockstep.UnavailableError):
    admin.get_status()
for thread in set(threading.enumerate()) - {threading.current_thread()}:
    thread.join(30)
print(threading.active_count())
"""

FORK_PROGRAM = """
import os, sys
import lockstep

client = lockstep.Client(sys.argv[1], timeout_s=30)
client.get_epoch()
if os.fork() == 0:
    try:
        with lockstep.Client(sys.argv[1], timeout_s=30) as own_client:
            own_client.get_epoch()
        print("answered", flush=True)
    except RuntimeError as error:
        print(error, flush=True)
    os._exit(0)
os.wait()
client.get_epoch()
"""


def run_program(program, address):
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, "-c", program, address]
    return subprocess.check_output(command, env=environment, text=True, timeout=90).strip()


def test_idle_admin_client_has_no_thread_in_grpc():
    with reserve_address() as address:
        assert run_program(ADMIN_PROGRAM, address) == "1"


def test_child_may_call_if_grpcio_has_its_fork_support(monkeypatch):
    monitor = ForkMonitor()
    monitor.streaming_clients.add(monitor)
    monkeypatch.setenv("GRPC_ENABLE_FORK_SUPPORT", "1")
    monitor.record_fork()
    monitor.check_process()
    monkeypatch.setenv("GRPC_ENABLE_FORK_SUPPORT", "0")
    monitor.record_fork()
    with pytest.raises(RuntimeError, match="forkserver"):
        monitor.check_process()


@mark_known_issue("grpcio does not work in a process that was forked after its use")
def test_forked_worker_is_answered_beside_a_client_of_its_parent(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    output = run_program(FORK_PROGRAM, cluster.routers[0].grpc_address)
    assert output == "answered" or '"spawn" or "forkserver"' in output
    check_guarantee(output == "answered", output)
