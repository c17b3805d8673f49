"""This host's part of a run: load, rollouts, the node failure and sampling.

Hosts share only the settings and the start time. Times in the output are seconds since the start.
"""

import contextlib
import functools
import json
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from scenario import host_usage, probe, servers, versions
from scenario.config import (
    NEW_SPACE,
    NODE_ROLES,
    PROVISIONED_ROLES,
    REFRESH,
    ROUTER_ROLES,
    WINDOW_SECONDS,
    Version,
)
from scenario.context import Context


class Timeline:
    def __init__(self, context: Context, start_time: float) -> None:
        self.context = context
        self.start_time = start_time
        self.schedule = context.settings["timeline"]
        self.duration_seconds = context.settings["load"]["duration_seconds"]
        self.record: dict[str, Any] = {
            "roles": context.host.roles,
            "events": {},
            "status": [],
            "cpu_seconds": [],
        }

    def get_time(self) -> float:
        return time.time() - self.start_time

    def sleep_until(self, offset_seconds: float) -> None:
        time.sleep(max(0, offset_seconds - self.get_time()))

    def iterate_seconds(self) -> Iterator[int]:
        """Yields at each second of the run, except those that pass during an iteration."""
        for second in range(self.duration_seconds + 1):
            if self.get_time() < second + 0.5:
                self.sleep_until(second)
                yield second

    def record_event(self, name: str) -> None:
        self.record["events"][name] = self.get_time()

    def send_load(self) -> None:
        context, load = self.context, self.context.settings["load"]
        addresses = context.join_addresses("router") or context.join_addresses("server")
        if "router" in context.host.roles:
            addresses = context.host.get_address("router")
        # Only the sender of the changes knows what an answer at a log position must hold.
        change_rate = load["changes_per_second"] if context.get_rank("load") == 0 else 0
        knows_catalog = change_rate == load["changes_per_second"]
        sample_count = load["samples"] * (len(context.list_hosts("load")) if change_rate else 1)
        command = [
            str(context.lockstep_binary),
            "bench",
            f"--router-addresses={addresses}",
            f"--qps={load['qps'] / len(context.list_hosts('load'))}",
            f"--duration={self.duration_seconds}s",
            f"--k={load['k']}",
            f"--samples={sample_count if knows_catalog else 0}",
            f"--changes-per-second={change_rate}",
            f"--seed={context.host.index + 1}",
            f"--start-time={self.start_time}",
            f"--result-file={context.get_output_path('load.json')}",
            *versions.write_bench_inputs(context),
            *load["flags"],
        ]
        context.get_output_path("load.json").unlink(missing_ok=True)
        # Wrong answers give exit status 1 and a result file, which the report judges.
        with context.get_output_path("load.log").open("w") as log:
            subprocess.run(command, env=context.get_environment(), stdout=log, stderr=log)

    def probe_round_trips(self) -> None:
        qps = self.context.settings["load"]["probe_qps"]
        probe.run_probe(self.context, "probe", qps, self.start_time, self.duration_seconds)

    def roll_out_version(self, version: Version, offset_seconds: float) -> None:
        self.sleep_until(offset_seconds)
        self.record_event(f"{version.name} started")
        retain_flag = f"--retain={self.schedule['retain_seconds']}s"
        flags = self.schedule["rollout_flags"]
        self.context.run_admin_command("rollout", version.name, retain_flag, *flags)
        self.record_event(f"{version.name} active")

    def roll_out_versions(self) -> None:
        self.roll_out_version(REFRESH, self.schedule["refresh_at_seconds"])
        self.roll_out_version(NEW_SPACE, self.schedule["rollout_at_seconds"])

    def is_staging_new_space(self) -> bool:
        rollout = self.context.get_status()["rollout"]
        return bool(rollout["version"] == NEW_SPACE.name and rollout["phase"] == "staging")

    def fail_node(self, role: str) -> None:
        self.sleep_until(self.schedule["rollout_at_seconds"])
        while not self.is_staging_new_space():
            if self.get_time() > self.duration_seconds:
                return
            time.sleep(0.2)
        time.sleep(self.schedule["kill_after_staging_seconds"])
        self.record_event("node killed")
        servers.kill_server(self.context, role)
        self.sleep_until(self.record["events"]["node killed"] + self.schedule["downtime_seconds"])
        self.record_event("node restarted")
        servers.start_server(self.context, role)
        servers.inject_faults(self.context, role)

    def sample_status(self) -> None:
        for _ in self.iterate_seconds():
            with contextlib.suppress(subprocess.CalledProcessError):
                status = self.context.get_status()
                sample = {
                    name: max(int(node[name]) for node in status["nodes"])
                    for name in (
                        "index_bytes",
                        "peak_index_bytes",
                        "resident_set_bytes",
                        "index_memory_limit_bytes",
                    )
                }
                rollout = status["rollout"]
                self.record["status"].append(sample | {"time": self.get_time(), "rollout": rollout})
                if (rollout["version"], rollout["phase"]) == (NEW_SPACE.name, "complete"):
                    self.record["events"].setdefault(f"{NEW_SPACE.name} complete", self.get_time())

    def sample_cpu_time(self) -> None:
        for second in self.iterate_seconds():
            sample = host_usage.read_cpu_seconds() | host_usage.read_network_counts()
            sample["time"] = second
            for role in PROVISIONED_ROLES:
                with contextlib.suppress(OSError):
                    if pid := servers.find_pid(self.context, role):
                        sample[role] = host_usage.read_process_cpu_seconds(pid)
                        if role in (*NODE_ROLES, *ROUTER_ROLES) and second % WINDOW_SECONDS == 0:
                            sample |= host_usage.read_thread_seconds(pid)
            self.record["cpu_seconds"].append(sample)

    def sample_metrics(self, role: str) -> None:
        """Writes the server's metrics at the edge of each window."""
        with self.context.get_output_path(f"{role}-metrics.jsonl").open("w") as file:
            for second in range(0, self.duration_seconds + 1, WINDOW_SECONDS):
                self.sleep_until(second)
                lines = (servers.request_http(self.context, role, "/metrics") or "").splitlines()
                samples = (line.rpartition(" ") for line in lines if line.startswith("lockstep_"))
                values = {name: float(value) for name, _, value in samples}
                print(json.dumps(values | {"time": second}), file=file, flush=True)

    def run_tasks(self) -> None:
        context = self.context
        tasks = [self.sample_cpu_time, self.probe_round_trips]
        if node_role := context.host.find_role(*NODE_ROLES):
            servers.inject_faults(context, node_role)
            if self.schedule["enabled"] and context.get_rank(*NODE_ROLES) == 0:
                tasks.append(lambda: self.fail_node(node_role))
        for role in {*ROUTER_ROLES, *NODE_ROLES} & set(context.host.roles):
            tasks.append(functools.partial(self.sample_metrics, role))
        if "load" in context.host.roles:
            tasks.append(self.send_load)
        if context.get_rank("operator") == 0:
            tasks.append(self.sample_status)
        if self.schedule["enabled"] and context.get_rank("operator") == 0:
            tasks.append(self.roll_out_versions)
        with ThreadPoolExecutor(len(tasks)) as executor:
            futures = [executor.submit(task) for task in tasks]
        context.get_output_path("timeline.json").write_text(json.dumps(self.record))
        for future in futures:
            future.result()
