"""Runs the clients, the operator and the faults, and saves the record."""

import argparse
import contextlib
import pickle
import shutil
import subprocess
import time
import traceback
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from harness import start_lockstep, wait_until

from history.clients import Clients
from history.cluster import RecordedCluster
from history.injection import FaultInjector, step_clocks
from history.model import PRODUCER_COUNT, SPACES, SPACES_BY_ALIAS, encode_vectors
from history.operators import Operator
from history.restores import Restorer


def parse_settings(arguments=None):
    parser = argparse.ArgumentParser(prog="python3 -m history", description=__doc__)
    add = parser.add_argument
    add("directory", type=lambda text: Path(text).resolve(), help="a new one, or a record to check")
    add("--seed", type=int, default=1)
    add("--duration-s", type=int, default=120)
    add("--faults", choices=["none", "single", "overlapping", "restores"], default="single")
    add("--fault-pattern", default="", help="selects faults or restores, such as ^leader:|:pause")
    add("--clock-steps", action="store_true", help="steps wall clocks, also during the faults")
    add("--overdue-vectors", action="store_true", help="activates a new space before its backfill")
    add("--servers", action="store_true", help="in place of nodes and routers")
    add("--aliases", nargs="+", choices=SPACES_BY_ALIAS, default=list(SPACES_BY_ALIAS))
    add("--node-count", type=int, default=6)
    add("--memory-factor", type=float, help="a node's limit over its first bytes")
    add("--s3-latency-ms", type=int, help="selects a mock of S3, and injects its faults too")
    add("--index", choices=["exact", "ivf"], default="exact")
    add("--metric", choices=["dot", "cosine", "l2"], default="dot")
    add("--id-type", choices=["unsigned", "signed", "string"], default="unsigned")
    add("--assigned-shards", action="store_true")
    add("--shard-count", type=int, default=12)
    add("--item-count", type=int, default=20_000, help="at least 10,000")
    add("--dimension", type=int, default=32)
    add("--distribution", default="trained")
    add("--changes-per-write", type=int, default=8)
    add("--search-rate", type=float, default=25, help="recorded calls per second")
    add("--bench-qps", type=int, default=0, help="unrecorded load, which fills the batches")
    return parser.parse_args(arguments)


def repeat_step(cluster, index, step, mean_interval_s):
    random = np.random.default_rng([cluster.settings.seed, index])
    while not cluster.stop_event.wait(random.exponential(mean_interval_s)):
        try:
            step(random)
        except Exception:
            with cluster.record_event("error", message=traceback.format_exc()):
                cluster.stop_event.set()


def start_bench(cluster):
    settings, addresses = cluster.settings, [router.grpc_address for router in cluster.routers]
    flags = [f"--router-addresses={','.join(addresses)}", f"--qps={settings.bench_qps}"]
    for space in SPACES[:2]:
        path = cluster.scratch_directory / f"{space}.npy"
        np.save(path, encode_vectors(cluster.catalog.queries, space))
        flags += [f"--space={space}", f"--queries={path}"]
    with (cluster.directory / "logs" / "bench.log").open("w") as log:
        flags.append(f"--duration={settings.duration_s}s")
        return start_lockstep("bench", *flags, stdout=log, stderr=subprocess.STDOUT)


def run_workload(cluster, executor):
    settings, clients = cluster.settings, Clients(cluster)
    operator = Operator(cluster, clients)
    names = {alias: operator.build_version(SPACES_BY_ALIAS[alias][0]) for alias in settings.aliases}
    assert all(names.values()), [event.stderr for event in cluster.events]
    cluster.start_servers(names.values())
    operator.create_spaces()
    for alias, name in names.items():
        event = cluster.run_command("rollout", name, "--alias", alias, alias=alias, activates=name)
        assert event.exit_status == 0, event.stderr
    search_interval_s = len(cluster.routers) / settings.search_rate
    fault_steps = {
        "none": [],
        "single": [(FaultInjector(cluster).inject_fault, 1)],
        "overlapping": [(FaultInjector(cluster).inject_fault, 3)] * 3,
        "restores": [(Restorer(cluster).run_next_scenario, 0.1)],
    }[settings.faults]
    steps = [
        *[(partial(clients.sample_status, controller=c), 0.2) for c in cluster.controllers],
        *[(partial(clients.write_changes, producer=p), 0.08) for p in range(PRODUCER_COUNT)],
        *[(partial(clients.search_router, router=r), search_interval_s) for r in cluster.routers],
        (clients.search_with_failover, 0.05),
        (clients.get_items, 0.3),
        (clients.write_with_wrong_probes, 2),
        *[(partial(operator.change_versions, alias=alias), 3) for alias in settings.aliases],
        (operator.change_blocklist, 0.7),
        *[(partial(clients.backfill_vectors, space=space), 3) for space in SPACES],
        *[(partial(step_clocks, cluster), 3)] * settings.clock_steps,
    ]
    futures = [executor.submit(repeat_step, cluster, i, *step) for i, step in enumerate(steps)]
    bench = start_bench(cluster) if settings.bench_qps else None
    # A fault needs the other steps until it has ended.
    deadline = time.monotonic() + settings.duration_s

    def repeat_faults(index, step, mean_interval_s):
        def run_step(random):
            if time.monotonic() > deadline:
                finished_indexes.add(index)
            else:
                step(random)

        repeat_step(cluster, 100 + index, run_step, mean_interval_s)

    finished_indexes = set()
    futures += [executor.submit(repeat_faults, i, *step) for i, step in enumerate(fault_steps)]
    cluster.stop_event.wait(settings.duration_s)
    wait_until(
        lambda: cluster.stop_event.is_set() or len(finished_indexes) == len(fault_steps),
        "the last fault",
        timeout_s=900,
    )
    cluster.stop_event.set()
    # The last rollout may still wait for missing vectors.
    random = np.random.default_rng(settings.seed)
    while wait(futures, timeout=3).not_done:
        for space in SPACES:
            clients.backfill_vectors(random, space)
    for future in futures:
        future.result()
    if bench:
        bench.wait()
    clients.list_all_items()
    clients.library_client.close()
    # The nodes report their missing vectors periodically. The checks report a count that differs.
    with contextlib.suppress(TimeoutError):
        wait_until(clients.has_final_status, timeout_s=15, interval_s=0.3)
    for space in SPACES:
        clients.list_missing_vectors(space)
    clients.sample_status(None, cluster.get_leader())
    cluster.run_command("blocklist", "list")
    cluster.run_command("status")


def record_history(settings):
    """Writes record.pickle and logs/ to settings.directory."""
    # A server is killed when the thread that started it exits, so the executor ends last.
    with ThreadPoolExecutor(64) as executor, RecordedCluster(settings) as cluster:
        try:
            run_workload(cluster, executor)
        finally:
            cluster.stop_event.set()
            for server in cluster.servers:
                cluster.stop_server(server)
            record = SimpleNamespace(
                settings=settings,
                catalog=cluster.catalog,
                exports=cluster.exports,
                events=cluster.events,
            )
            (settings.directory / "record.pickle").write_bytes(pickle.dumps(record))
    shutil.rmtree(cluster.scratch_directory)
