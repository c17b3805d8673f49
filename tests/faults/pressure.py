"""Actions that leave every server running, but short of CPU time or memory. See injection.py."""

import ctypes
import json
import os
import re
import signal
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

from harness.binary import BINARY
from harness.process import list_threads

from faults.performance_checks import MAX_RECOVERY_TIME_S
from faults.workload import SPACES, CommandError

# Slower searches let a cheap load generator exceed the capacity.
OVERLOAD_SLOWDOWN = 100
OVERLOAD_QPS = 4000
# Leaves the time of one search far below the latency at which routers shed.
CAPACITY_SLOWDOWN = 30
QUEUE_FILL_TIME_S = 1
WORK_METRICS = {
    "answer_count": 'lockstep_router_queries_total{code="OK"}',
    "shard_search_count": "lockstep_node_shard_searches_total",
}
RECLAIM_INTERVAL_S = 0.2
PROCESS_MADVISE_SYSCALL = 440
MADV_PAGEOUT = 21


def start_generator(deployment, servers, qps, *flags):
    argv = [*deployment.client_host.command_prefix, "setpriv", "--pdeathsig=KILL", BINARY, "bench"]
    argv += [f"--router-addresses={','.join(server.grpc_address for server in servers)}"]
    argv += [f"--qps={qps}", "--json", *flags]
    for space in SPACES:
        argv += [f"--space={space}", f"--queries={deployment.directory}/queries-{space}.npy"]
    return subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def overload_cluster(deployment, servers, random):
    """Sends ordinary queries to servers at a rate that the nodes cannot sustain."""
    for node in deployment.nodes:
        deployment.set_node_faults(node, slowdown=OVERLOAD_SLOWDOWN)
    generator = start_generator(deployment, servers, OVERLOAD_QPS, "--duration=10m")
    yield
    end_overload(deployment, generator)


def read_work_counters(deployment):
    """Returns totals of the cluster. wait_s is the time of search threads in the run queue."""
    urls = {
        f"http://{server.http_address}/metrics" for server in deployment.nodes + deployment.routers
    }
    text = deployment.run_curl(*urls).stdout
    counters = Counter(time_s=time.monotonic())
    for name, metric in WORK_METRICS.items():
        values = re.findall(rf"^{re.escape(metric)} (\S+)", text, re.MULTILINE)
        counters[name] = sum(map(float, values))
    for node in deployment.nodes:
        for thread_id in list_threads(node.get_pid(), "search"):
            path = Path(f"/proc/{node.get_pid()}/task/{thread_id}/schedstat")
            cpu_ns, wait_ns, _ = map(int, path.read_text().split())
            counters.update(cpu_s=cpu_ns / 1e9, wait_s=wait_ns / 1e9)
    return counters


def measure_capacity(deployment, servers):
    """Returns the rate at which the search threads would always be running or runnable."""
    start_counters = read_work_counters(deployment)
    start_generator(deployment, servers, OVERLOAD_QPS, "--duration=3s").communicate()
    work = read_work_counters(deployment) - start_counters
    time.sleep(MAX_RECOVERY_TIME_S)
    query_count = work["shard_search_count"] / read_shard_count(deployment)
    return len(deployment.nodes) * query_count / (work["cpu_s"] + work["wait_s"])


def read_shard_count(deployment):
    return json.loads((deployment.directory / "dataset.json").read_text())["shard_count"]


def overload_cluster_twice(deployment, servers, random):
    """Offers twice the capacity. The yielded dictionary receives the input of check_goodput."""
    for node in deployment.nodes:
        deployment.set_node_faults(node, slowdown=CAPACITY_SLOWDOWN)
    measurements = {"capacity_qps": measure_capacity(deployment, servers)}
    flags = ["--duration=10m", "--burst-factor=1"]
    generator = start_generator(deployment, servers, 2 * measurements["capacity_qps"], *flags)
    time.sleep(QUEUE_FILL_TIME_S)
    start_counters = read_work_counters(deployment)
    yield measurements
    work = read_work_counters(deployment) - start_counters
    summary = end_overload(deployment, generator)
    busy_s = work["cpu_s"] + work["wait_s"]
    useful_count = work["answer_count"] * read_shard_count(deployment)
    measurements |= {
        "busy_fraction": busy_s / work["time_s"] / len(deployment.nodes),
        "useful_fraction": useful_count / max(1, work["shard_search_count"]),
        "contention_factor": busy_s / work["cpu_s"],
        "p99_ms": summary["p99_ms"],
        "timeout_count": summary["errors_by_code"].get("DEADLINE_EXCEEDED", 0),
    }


def end_overload(deployment, generator):
    """Returns the generator's summary."""
    generator.send_signal(signal.SIGINT)
    summary = json.loads(generator.communicate()[0])
    for node in deployment.nodes:
        # A node that another part of the fault has just restarted may not listen yet.
        deployment.run_curl("--data", "{}", f"http://{node.http_address}/v1/faults")
    wrong_count = sum(summary[f"{kind}_count"] for kind in ("mixed", "incomplete", "wrong"))
    if wrong_count > 0 or summary["error_count"] == 0:
        raise CommandError(f"expected right answers and shed queries, but bench gave {summary}")
    return summary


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
