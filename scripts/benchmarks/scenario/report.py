"""Merges the hosts' output files and judges the scenario's criteria."""

import itertools
import json
import statistics
import subprocess
from pathlib import Path
from typing import Any

from scenario import probe
from scenario.config import NEW_SPACE, PROVISIONED_ROLES, REFRESH, Settings, count_provisioned_cores
from scenario.host_usage import CPU_STATES

Report = dict[str, Any]


def merge_load_results(settings: Settings, lockstep_binary: Path, directory: Path) -> Report:
    paths = sorted(directory.rglob("host-*-load.json"))
    expected_count = sum(group["count"] for group in settings["hosts"] if "load" in group["roles"])
    if len(paths) != expected_count:
        raise ValueError(f"{directory} has {len(paths)} load results, expected {expected_count}")
    command = [lockstep_binary, "bench-merge", "--json", *paths]
    return dict(json.loads(subprocess.run(list(map(str, command)), stdout=subprocess.PIPE).stdout))


def measure_busy_cores(records: list[Report]) -> dict[str, float]:
    """Returns the mean busy cores of each role's processes, and the cores in each CPU state."""
    busy_cores = dict.fromkeys((*PROVISIONED_ROLES, *CPU_STATES), 0.0)
    for record in records:
        if not set(record["roles"]) & set(PROVISIONED_ROLES):
            continue
        for name in busy_cores:
            rates = [
                # A restarted process counts from 0 again.
                max(0, end.get(name, 0) - start.get(name, 0)) / (end["time"] - start["time"])
                for start, end in itertools.pairwise(record["cpu_seconds"])
            ]
            busy_cores[name] += statistics.fmean(rates)
    return busy_cores


def judge_timeline(settings: Settings, report: Report) -> dict[str, bool]:
    events, infinity = report["events"], float("inf")
    start_time = events.get(f"{NEW_SPACE.name} started", infinity)
    active_time = events.get(f"{NEW_SPACE.name} active", infinity)
    max_seconds = settings["criteria"]["max_rollout_seconds"]
    return {
        "rollout_time": active_time - start_time <= max_seconds,
        "refresh_time": events.get(f"{REFRESH.name} active", infinity)
        - events.get(f"{REFRESH.name} started", 0)
        <= settings["criteria"]["max_refresh_seconds"],
        "rollout_complete": f"{NEW_SPACE.name} complete" in events,
        "rollout_under_load": NEW_SPACE.name in report["load"]["answers_by_version"],
        "killed_during_staging": start_time < events.get("node killed", infinity) < active_time,
        "restarted_under_load": events.get("node restarted", infinity)
        < settings["load"]["duration_seconds"],
    }


def judge_criteria(settings: Settings, report: Report) -> dict[str, bool]:
    criteria, load, status = settings["criteria"], report["load"], report["status"]
    max_index_bytes = settings["cluster"]["memory_limit_ratio"] * status[0]["index_bytes"]
    return {
        "cores": report["provisioned_cores"] <= criteria["max_cores"],
        "window_p99": load["worst_window_p99_ms"] <= criteria["max_window_p99_ms"],
        "p999": load["p999_ms"] <= criteria["max_p999_ms"],
        "no_failed_query": load["error_count"] == 0,
        "no_failed_change": load["failed_change_count"] == 0,
        "staleness": load["worst_window_staleness_p99_ms"] <= criteria["max_staleness_p99_ms"],
        "no_wrong_answer": load["mixed_count"] + load["incomplete_count"] + load["wrong_count"]
        == 0,
        "recall": bool(load["recall"])
        and all(recall["at_recall"] for recall in load["recall_by_version"].values()),
        "index_memory": max(sample["peak_index_bytes"] for sample in status) <= max_index_bytes,
    } | (judge_timeline(settings, report) if settings["timeline"]["enabled"] else {})


def create_report(settings: Settings, lockstep_binary: Path, directory: Path) -> Report:
    records = [json.loads(path.read_text()) for path in directory.rglob("host-*-timeline.json")]
    events = sorted((time, name) for record in records for name, time in record["events"].items())
    report = {
        "provisioned_cores": count_provisioned_cores(settings),
        "busy_cores": measure_busy_cores(records),
        "events": {name: time for time, name in events},
        "status": [sample for record in records for sample in record["status"]],
        "probe": probe.merge_windows(directory, "probe"),
        "control": probe.merge_windows(directory, "control"),
        "fan-out": probe.merge_windows(directory, "fan-out"),
        "control_by_server": probe.merge_results(directory, "control", "server"),
        "load": merge_load_results(settings, lockstep_binary, directory),
    }
    return report | {"criteria": judge_criteria(settings, report)}


def format_windows(name: str, windows: list[Report]) -> str:
    latencies = [window["p99_ms"] for window in windows]
    return (
        f"p99 of {len(latencies)} {name} windows: first {latencies[0]:.1f} ms, "
        f"median {statistics.median(latencies):.1f} ms, worst {max(latencies):.1f} ms"
    )


def format_window_table(report: Report) -> str:
    """Returns each window of the load beside the probe's, as CSV."""
    lines = ["second,answers,failures,p50_ms,p99_ms,probe_p99_ms"]
    for window, probe_window in zip(report["load"]["windows"], report["probe"], strict=True):
        lines.append(
            f"{window['offset_seconds']:.0f},{window['completed_count']},{window['error_count']},"
            f"{window['p50_ms']:.1f},{window['p99_ms']:.1f},{probe_window['p99_ms']:.1f}"
        )
    return "\n".join(lines) + "\n"


def format_report(report: Report) -> str:
    load, status = report["load"], report["status"]
    busy_cores = ", ".join(f"{name} {cores:.1f}" for name, cores in report["busy_cores"].items())
    peak_bytes = max(sample["peak_index_bytes"] for sample in status)
    lines = [
        f"{load['achieved_qps']:.0f} QPS on {report['provisioned_cores']} cores",
        f"busy cores: {busy_cores}",
        f"p50 {load['p50_ms']:.1f} ms, p99 {load['p99_ms']:.1f} ms, "
        f"p99.9 {load['p999_ms']:.1f} ms, "
        f"worst window p99 {load['worst_window_p99_ms']:.1f} ms, late {load['late_fraction']:.3%}",
        format_windows("query", load["windows"]),
        *(
            format_windows(name, report[name])
            for name in ("probe", "control", "fan-out")
            if report[name]
        ),
        f"{load['completed_count']} answers: {load['mixed_count']} mixed, "
        f"{load['incomplete_count']} incomplete, {load['wrong_count']} wrong; "
        f"{load['error_count']} failed; {load['hedge_count']} client hedges",
        f"{load['acknowledged_change_count']} changes, {load['failed_change_count']} failed: "
        f"acknowledgement p99 {load['acknowledgement_p99_ms']:.0f} ms, "
        f"worst window's staleness p99 {load['worst_window_staleness_p99_ms']:.0f} ms",
        f"peak index memory {peak_bytes / status[0]['index_bytes']:.2f} x steady",
        *(
            f"recall of {version}: mean {recall['mean']:.3f}, first percentile "
            f"{recall['first_percentile']:.3f}, worst shard {recall['worst_shard']:.3f}, "
            f"{recall['sample_count']} samples"
            for version, recall in load["recall_by_version"].items()
        ),
        *(f"{seconds:6.1f} s {name}" for name, seconds in report["events"].items()),
        *load["messages"],
    ]
    failures = [name for name, passed in report["criteria"].items() if not passed]
    return "\n".join([*lines, f"FAILED: {', '.join(failures)}" if failures else "PASSED"])
