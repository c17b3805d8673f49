#!/usr/bin/python3
"""Changes the space of loaded servers with rationed memory, and prints one JSON line per case.

The cases kill a server in each phase, keep clients on the old space, or roll back. The exit status
is 1 if a query fails or a window's p99 exceeds 30 ms.
"""

import argparse
import json
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import psutil
from local_cluster import BINARY, LocalCluster, start_cluster
from rollout import (
    LATENCY_TARGET_MS,
    VERSIONS,
    build_versions,
    compute_steady_bytes,
    fetch_leader_status,
    list_query_flags,
)

Status = dict[str, Any]
# Long enough for the controller to record the peak, and for a case's effects to show.
SETTLING_SECONDS = 6
TIMEOUT_SECONDS = 300


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help=f"of {', '.join(CASES)}; the default is all")
    parser.add_argument("--directory", type=Path, required=True, help="keeps the built versions")
    parser.add_argument("--items", type=int, default=2_000_000)
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--replicas", type=int, default=12)
    parser.add_argument("--limit-factor", type=float, default=1.4, help="times steady memory")
    parser.add_argument("--qps", type=float, required=True)
    parser.add_argument("--downtime-seconds", type=float, default=8)
    parser.add_argument("--force", action="store_true", help="overrides a refusal")
    parser.set_defaults(index="ivf", skew=1)
    return parser.parse_args()


class Cutover:
    """One rollout from space a to space b on a new cluster."""

    def __init__(self, cluster: LocalCluster, store: Path, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.store = store
        self.arguments = arguments
        self.children = ExitStack()
        self.benches: list[subprocess.Popen[bytes]] = []
        self.figures: dict[str, Any] = {}
        self.start_time = 0.0

    def start_process(self, *command: object, **options: Any) -> subprocess.Popen[bytes]:
        process = self.children.enter_context(subprocess.Popen(list(map(str, command)), **options))
        self.children.callback(process.terminate)
        return process

    def start_load(self, share: float, space_count: int = 2) -> subprocess.Popen[bytes]:
        """Sends a share of the rate, with vectors of the first `space_count` spaces."""
        flags = list_query_flags(self.store)[: 4 * space_count]
        flags += [f"--qps={share * self.arguments.qps}", "--duration=1h", "--json"]
        flags.append(f"--cluster={self.cluster.cluster_file}")
        self.benches.append(self.start_process(BINARY, "bench", *flags, stdout=subprocess.PIPE))
        return self.benches[-1]

    def start_rollout(self, retain_seconds: int = 5) -> None:
        time.sleep(SETTLING_SECONDS)
        flags = [VERSIONS[1], f"--retain={retain_seconds}s", *["--force"] * self.arguments.force]
        plan = json.loads(self.cluster.run_command("rollout", *flags, "--dry-run", "--json"))
        self.figures["peak_qps"] = round(plan["peak_qps"])
        self.figures["predicted_qps"] = [
            round(step["capacity_qps"]) for step in (plan, *plan["waves"])
        ]
        self.start_time = time.monotonic()
        flags.append(f"--cluster={self.cluster.cluster_file}")
        self.start_process(BINARY, "rollout", *flags, stdout=subprocess.DEVNULL)

    def wait_until(self, predicate: Callable[[Status], bool]) -> None:
        while not ((status := fetch_leader_status(self.cluster)) and predicate(status)):
            elapsed_seconds = time.monotonic() - self.start_time
            if elapsed_seconds > TIMEOUT_SECONDS:
                raise TimeoutError(f"timeout after {TIMEOUT_SECONDS} s: {status}")
            if status and is_activated(status):
                self.figures.setdefault("active_s", round(elapsed_seconds, 1))
            time.sleep(0.1)

    def restart_server_empty(self) -> None:
        # The second server keeps the old version whole until the activation.
        server = self.cluster.list_processes("server")[1]
        psutil.Process(server["pid"]).kill()
        time.sleep(self.arguments.downtime_seconds)
        empty_directory = tempfile.mkdtemp(dir=self.cluster.cluster_file.parent)
        argv = [flag for flag in server["argv"] if not flag.startswith("--data-directory=")]
        self.start_process(*argv, f"--data-directory={empty_directory}", stderr=subprocess.DEVNULL)

    def finish_rollout(self) -> None:
        self.wait_until(lambda status: is_activated(status) and is_complete(status))
        self.figures["complete_s"] = round(time.monotonic() - self.start_time, 1)
        time.sleep(SETTLING_SECONDS)
        for bench in self.benches:
            bench.send_signal(signal.SIGINT)
        reports = [json.loads(bench.communicate()[0]) for bench in self.benches]
        self.figures["error_count"] = sum(report["error_count"] for report in reports)
        self.figures["worst_p99_ms"] = max(report["worst_window_p99_ms"] for report in reports)
        self.figures["window_p99_ms"] = [
            " ".join(f"{window['p99_ms']:.3g}" for window in report["windows"])
            for report in reports
        ]


def is_activated(status: Status) -> bool:
    return int(status["epoch"]) > 1


def is_complete(status: Status) -> bool:
    return bool(status["rollout"]["phase"] == "ROLLOUT_PHASE_COMPLETE")


def has_staged_share(share: float) -> Callable[[Status], bool]:
    def predicate(status: Status) -> bool:
        replicas = [replica for node in status["nodes"] for replica in node["replicas"]]
        staged_count = sum(replica["version"] == VERSIONS[1] for replica in replicas)
        return bool(staged_count > share * len(replicas))

    return predicate


def run_plain(cutover: Cutover) -> None:
    cutover.start_load(1)
    cutover.start_rollout()


def make_kill_case(predicate: Callable[[Status], bool]) -> Callable[[Cutover], None]:
    def run_case(cutover: Cutover) -> None:
        run_plain(cutover)
        cutover.wait_until(predicate)
        cutover.restart_server_empty()

    return run_case


def run_old_clients(cutover: Cutover) -> None:
    """The clients of the old space leave in two steps after the activation."""
    cutover.start_load(0.1)
    old_benches = {share: cutover.start_load(share, space_count=1) for share in (0.7, 0.2)}
    cutover.start_rollout()
    cutover.wait_until(is_activated)
    for share, bench in old_benches.items():
        time.sleep(3 * SETTLING_SECONDS)
        bench.send_signal(signal.SIGINT)
        cutover.start_load(share)


def run_rollback(cutover: Cutover) -> None:
    cutover.start_load(1)
    cutover.start_rollout(retain_seconds=120)
    cutover.wait_until(is_activated)
    time.sleep(3 * SETTLING_SECONDS)
    active_version = cutover.cluster.get_status()["active"]["version"]
    cutover.cluster.run_command("rollback", f"--from={active_version}")
    time.sleep(SETTLING_SECONDS)
    cutover.cluster.run_command("retire")


CASES = {
    "plain": run_plain,
    "kill_in_first_wave": make_kill_case(has_staged_share(0.1)),
    "kill_in_main_wave": make_kill_case(has_staged_share(0.4)),
    "kill_at_activation": make_kill_case(is_activated),
    "kill_in_restoration": make_kill_case(has_staged_share(0.9)),
    "old_clients": run_old_clients,
    "rollback": run_rollback,
}


def main() -> None:
    arguments = parse_arguments()
    store = build_versions(arguments)
    layout = (f"--servers={arguments.servers}", f"--replicas={arguments.replicas}")
    limit_bytes = int(arguments.limit_factor * compute_steady_bytes(store, *layout))
    up_flags = (*layout, f"--index-memory-limit={limit_bytes}", "--server-flag=--threads=1")
    has_failed = False
    for case in arguments.cases or CASES:
        with (
            tempfile.TemporaryDirectory(dir=store.parent) as directory,
            start_cluster(Path(directory), store, *up_flags) as cluster,
        ):
            cluster.run_command("rollout", VERSIONS[0], "--wait-for=complete")
            cutover = Cutover(cluster, store, arguments)
            with cutover.children:
                CASES[case](cutover)
                cutover.finish_rollout()
        figures = cutover.figures
        print(json.dumps({"case": case} | figures), flush=True)
        has_failed |= figures["error_count"] > 0 or figures["worst_p99_ms"] > LATENCY_TARGET_MS
    raise SystemExit(int(has_failed))


if __name__ == "__main__":
    main()
