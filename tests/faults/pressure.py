"""Actions that leave every server running, but short of CPU time or memory. See injection.py."""

import ctypes
import json
import os
import signal
import subprocess
import threading
from pathlib import Path

from harness.binary import BINARY

from faults.workload import SPACES, CommandError

# Slower searches let a cheap load generator exceed the capacity.
OVERLOAD_SLOWDOWN = 100
OVERLOAD_QPS = 4000
RECLAIM_INTERVAL_S = 0.2
PROCESS_MADVISE_SYSCALL = 440
MADV_PAGEOUT = 21


def overload_cluster(deployment, servers, random):
    """Sends ordinary queries to servers at a rate that the nodes cannot sustain."""
    for node in deployment.nodes:
        deployment.set_node_faults(node, slowdown=OVERLOAD_SLOWDOWN)
    argv = [*deployment.client_host.command_prefix, "setpriv", "--pdeathsig=KILL", BINARY, "bench"]
    argv += [f"--router-addresses={','.join(server.grpc_address for server in servers)}"]
    argv += [f"--qps={OVERLOAD_QPS}", "--duration=10m", "--json"]
    for space in SPACES:
        argv += [f"--space={space}", f"--queries={deployment.directory}/queries-{space}.npy"]
    generator = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    yield
    generator.send_signal(signal.SIGINT)
    summary = json.loads(generator.communicate()[0])
    for node in deployment.nodes:
        # A node that another part of the fault has just restarted may not listen yet.
        deployment.run_curl("--data", "{}", f"http://{node.http_address}/v1/faults")
    wrong_count = sum(summary[f"{kind}_count"] for kind in ("mixed", "incomplete", "wrong"))
    if wrong_count > 0 or summary["error_count"] == 0:
        raise CommandError(f"expected right answers and shed queries, but bench gave {summary}")


def page_out(pid):
    """Reclaims what the kernel would under memory pressure: lazily freed and file-backed pages."""
    system_call = ctypes.CDLL(None).syscall
    descriptor = os.pidfd_open(pid)
    results = []
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        start, end = (int(address, 16) for address in line.split()[0].split("-"))
        extent = (ctypes.c_size_t * 2)(start, end - start)
        arguments = (descriptor, extent, ctypes.c_size_t(1), MADV_PAGEOUT, 0)
        results.append(system_call(PROCESS_MADVISE_SYSCALL, *arguments))
    os.close(descriptor)
    if max(results) < 0:
        raise CommandError(f"process_madvise failed for every mapping of process {pid}")


def reclaim_memory(deployment, servers, random):
    stopped = threading.Event()

    def page_out_repeatedly():
        while not stopped.wait(RECLAIM_INTERVAL_S):
            for server in servers:
                page_out(server.get_pid())

    page_out(servers[0].get_pid())
    thread = threading.Thread(target=page_out_repeatedly, daemon=True)
    thread.start()
    yield
    stopped.set()
    thread.join()
