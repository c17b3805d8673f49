"""Draws QPS, latency, index memory and the rollout phase of a run over time."""

import itertools
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

from scenario.config import INITIAL, NEW_SPACE, REFRESH, WINDOW_SECONDS, Settings
from scenario.report import Report

LIMIT_STYLE: dict[str, Any] = {"color": "black", "linestyle": "--", "linewidth": 0.8}
PHASE_COLORS = {"validating": "#cccccc", "staging": "#f4b860", "active": "#7fc8a9"}


def list_window_edges(load: Report) -> list[float]:
    return [*(window["offset_seconds"] for window in load["windows"]), load["duration_seconds"]]


def draw_probe(axes: Any, report: Report) -> None:
    latencies = [window["p99_ms"] for window in report["probe"]]
    edges = [WINDOW_SECONDS * index for index in range(len(latencies) + 1)]
    axes.stairs(latencies, edges, baseline=None, color="gray", label="bare round trip, p99")


def draw_downtime(axes: Any, report: Report, label: str | None) -> None:
    events = report["events"]
    if "node restarted" in events:
        downtime = (events["node killed"], events["node restarted"])
        axes.axvspan(*downtime, color="red", alpha=0.1, label=label)


def draw_load(qps_axes: Any, latency_axes: Any, settings: Settings, load: Report) -> None:
    windows = load["windows"]
    edges = list_window_edges(load)
    durations = [end - start for start, end in itertools.pairwise(edges)]
    baseline = [0.0] * len(windows)
    for version in (INITIAL, REFRESH, NEW_SPACE):
        top = [
            bottom + window["answers_by_version"].get(version.name, 0) / duration
            for bottom, window, duration in zip(baseline, windows, durations, strict=True)
        ]
        qps_axes.stairs(top, edges, baseline=baseline, fill=True, alpha=0.7, label=version.name)
        baseline = top
    qps_axes.set(ylabel="QPS by version", ylim=(0, 1.4 * load["offered_qps"]))

    for name in ("p99", "p50"):
        latencies = [window[f"{name}_ms"] for window in windows]
        latency_axes.stairs(latencies, edges, baseline=None, linewidth=1.5, label=name)
    limit_ms = settings["criteria"]["max_window_p99_ms"]
    latency_axes.axhline(limit_ms, label="p99 target", **LIMIT_STYLE)
    latency_axes.set_ylabel("Latency per window (ms)")
    latency_axes.set_ylim(0, 1.35 * max(limit_ms, load["worst_window_p99_ms"]))


def draw_status(memory_axes: Any, phase_axes: Any, status: list[Report]) -> None:
    times = [sample["time"] for sample in status]
    for name, label in (("index_bytes", "index bytes"), ("resident_set_bytes", "RSS")):
        memory_axes.plot(times, [sample[name] / 2**30 for sample in status], label=label)
    limit_gib = status[0]["index_memory_limit_bytes"] / 2**30
    memory_axes.axhline(limit_gib, label="index limit", **LIMIT_STYLE)
    memory_axes.set(ylabel="Fullest node (GiB)", ylim=(0, 1.4 * memory_axes.get_ylim()[1]))

    for (version, phase), group in itertools.groupby(
        status, lambda sample: (sample["rollout"]["version"], sample["rollout"]["phase"])
    ):
        phase_times = [sample["time"] for sample in group]
        start, end = phase_times[0], phase_times[-1] + 1
        phase_axes.axvspan(start, end, color=PHASE_COLORS.get(phase, "#eeeeee"), linewidth=0)
        if end - start > times[-1] / 20:
            phase_axes.text(
                (start + end) / 2, 0.5, f"{version}\n{phase}", ha="center", va="center", size=7
            )
    phase_axes.set(ylabel="Rollout", yticks=[], xlabel="Seconds", xlim=(0, times[-1]))


def draw_chart(settings: Settings, report: Report, path: Path) -> None:
    figure = Figure(figsize=(10, 7), layout="constrained")
    all_axes = figure.subplots(4, sharex=True, height_ratios=[3, 4, 3, 1])
    qps_axes, latency_axes, memory_axes, phase_axes = all_axes
    draw_load(qps_axes, latency_axes, settings, report["load"])
    draw_probe(latency_axes, report)
    draw_status(memory_axes, phase_axes, report["status"])
    for axes in all_axes[:3]:
        draw_downtime(axes, report, "node killed, back empty" if axes is qps_axes else None)
        axes.legend(loc="upper right", ncols=4, frameon=False)
    figure.suptitle(
        f"{settings['catalog']['items']:,} items, {report['load']['offered_qps']:,.0f} QPS, "
        f"{report['provisioned_cores']} cores: {report['load']['error_count']:,} failed queries"
    )
    figure.savefig(path, dpi=110)
