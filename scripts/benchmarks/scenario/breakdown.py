"""Shows where the time of a run went: the cores, a query's stages, and the hosts' differences."""

import itertools
import json
import re
import statistics
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from scenario.config import PROVISIONED_ROLES, WINDOW_SECONDS
from scenario.host_usage import CPU_STATES

Sample = dict[str, float]
QUERIES = 'lockstep_router_stage_queries_total{queries="all"}'
SUB_QUERIES = 'lockstep_node_sub_queries_total{outcome="ok"}'
MIN_LISTED_CORES = 0.3
WORST_WINDOW_COUNT = 6


@dataclass
class HostUsage:
    """The increases of one host's counters in an interval."""

    name: str
    increases: Sample


def sum_increases(samples: Iterable[Sample], start: float, end: float) -> Sample:
    """Omits the windows in which a counter was missing or fell, as when its process restarted."""
    edges = [s for s in samples if start <= s["time"] <= end and s["time"] % WINDOW_SECONDS == 0]
    increases: Sample = Counter()  # type: ignore[assignment]
    for before, after in itertools.pairwise(edges):
        for name in before.keys() & after.keys():
            increases[name] += max(0, after[name] - before[name])
    return increases


def read_samples(directory: Path) -> dict[str, list[list[Sample]]]:
    """Returns each provisioned host's series of CPU samples and of metrics."""
    samples = {}
    for path in sorted(directory.rglob("host-*-timeline.json")):
        record, name = json.loads(path.read_text()), path.name.removesuffix("-timeline.json")
        if set(record["roles"]) & set(PROVISIONED_ROLES):
            samples[name] = [record["cpu_seconds"]] + [
                list(map(json.loads, metrics_path.read_text().splitlines()))
                for metrics_path in path.parent.glob(f"{name}-*-metrics.jsonl")
            ]
    return samples


def format_spread(hosts: list[HostUsage], label: str, name: str, divisor_name: str) -> str:
    """Formats a ratio of counters in microseconds: its median host, 90th percentile and last."""
    ratios = sorted(
        (1e6 * host.increases[name] / host.increases[divisor_name], host.name)
        for host in hosts
        if host.increases[divisor_name] > 0
    ) or [(0, "no host")]
    values = [ratio for ratio, _ in ratios]
    return (
        f"{label}, us: best {values[0]:.0f}, median {statistics.median(values):.0f}, "
        f"90% {values[int(0.9 * (len(values) - 1))]:.0f}, last {values[-1]:.0f} ({ratios[-1][1]})"
    )


def format_stages(total: Sample, queries: str) -> str:
    count = max(1, total[f'lockstep_router_stage_queries_total{{queries="{queries}"}}'])
    pattern = rf'lockstep_router_stage_seconds_total{{queries="{queries}",stage="(\w+)"}}'
    stages = {m[1]: total[name] for name in sorted(total) if (m := re.fullmatch(pattern, name))}
    times = ", ".join(f"{stage} {1e3 * seconds / count:.2f}" for stage, seconds in stages.items())
    return (
        f"ms in the router, {queries} queries: {1e3 * sum(stages.values()) / count:.1f} = {times}"
    )


def sum_usage(
    samples: dict[str, list[list[Sample]]], start: float, end: float
) -> tuple[list[HostUsage], Sample]:
    """Returns the increases of each host, and their sum."""
    hosts = [HostUsage(name, Counter()) for name in samples]  # type: ignore[arg-type]
    total: Sample = Counter()  # type: ignore[assignment]
    for host in hosts:
        for series in samples[host.name]:
            for name, increase in sum_increases(series, start, end).items():
                host.increases[name] += increase
                total[name] += increase
    return hosts, total


def format_interval(samples: dict[str, list[list[Sample]]], start: float, end: float) -> list[str]:
    hosts, total = sum_usage(samples, start, end)
    seconds, query_count = end - start, max(1, total[QUERIES])

    def format_cores(names: Iterable[str]) -> str:
        cores = ((name.split()[-1], total[name] / seconds) for name in names)
        return ", ".join(
            f"{name} {count:.1f}" for name, count in cores if count >= MIN_LISTED_CORES
        )

    def list_threads(state: str) -> list[str]:
        return sorted((name for name in total if name.startswith(state)), key=lambda n: -total[n])

    def format_per_query(*names: str) -> str:
        return ", ".join(
            f"{name.partition('_')[2]} {total[f'lockstep_{name}_total'] / query_count:.4g}"
            for name in names
        )

    return [
        f"{query_count / seconds:.0f} QPS; cores: {format_cores(CPU_STATES)}",
        f"threads on a core: {format_cores(list_threads('running '))}",
        f"threads waiting for one: {format_cores(list_threads('runnable '))}",
        "per query: "
        + format_per_query("router_sub_queries", "router_hedges", "router_frames")
        + f", {format_per_query('router_second_rounds', 'node_search_cost')}"
        + f", TCP segments {total['sent_segments'] / query_count:.2f}"
        + f", bytes {total['sent_bytes'] / query_count:.0f}",
        format_stages(total, "all"),
        format_stages(total, "slowest"),
        format_spread(hosts, "search per sub-query", "running search", SUB_QUERIES),
        format_spread(hosts, "event loops per query", "running router", QUERIES),
        format_spread(
            hosts,
            "a sub-query's time in its node",
            "lockstep_node_sub_query_seconds_sum",
            "lockstep_node_sub_query_seconds_count",
        ),
    ]


def format_worst_windows(directory: Path, windows: list[Sample], probe: list[Sample]) -> str:
    """Describes the median window and the worst ones, one line each."""
    samples = read_samples(directory)
    stages = ("wait", "plan", "retry", "network", "node_queue", "search")
    lines = [
        "window p99s: " + " ".join(f"{window['p99_ms']:.0f}" for window in windows),
        f"second p50 p99 probe | slowest: {' '.join(stages)} | work hedges denied | background",
    ]
    ranked = sorted(zip(windows, probe, strict=False), key=lambda pair: -pair[0]["p99_ms"])
    for window, probe_window in [ranked[len(ranked) // 2], *ranked[:WORST_WINDOW_COUNT]]:
        start = round(window["offset_seconds"])
        _, total = sum_usage(samples, start, start + WINDOW_SECONDS)
        slowest_count = max(1, total['lockstep_router_stage_queries_total{queries="slowest"}'])
        query_count = max(1, total[QUERIES])
        stage_prefix = 'lockstep_router_stage_seconds_total{queries="slowest",stage='
        stage_seconds = [total[f'{stage_prefix}"{stage}"}}'] for stage in stages]
        threads = [name for name in total if re.match("running (?!search|router)", name)]
        lines.append(
            f"{start} {window['p50_ms']:.1f} {window['p99_ms']:.0f} {probe_window['p99_ms']:.0f} | "
            + " ".join(f"{1e3 * seconds / slowest_count:.0f}" for seconds in stage_seconds)
            + f" | {total['lockstep_node_search_cost_total'] / query_count / 1e3:.0f}k"
            + f" {total['lockstep_router_hedges_total'] / query_count:.1%}"
            + f" {total['lockstep_router_denied_hedges_total']:.0f} | "
            + " ".join(
                f"{name.split()[-1]} {total[name] / WINDOW_SECONDS:.1f}"
                for name in sorted(threads, key=lambda name: -total[name])[:2]
            )
        )
    return "\n".join(lines)


def format_breakdown(directory: Path, events: dict[str, float], duration_seconds: int) -> str:
    """Describes each interval between the windows that have an event."""
    samples = read_samples(directory)
    labels = {0: ["start"]}
    for name, time in events.items():
        labels.setdefault(int(time // WINDOW_SECONDS * WINDOW_SECONDS), []).append(name)
    edges = [edge for edge in sorted(labels) if edge < duration_seconds] + [duration_seconds]
    lines = []
    for start, end in itertools.pairwise(edges):
        lines.append(f"{start} to {end} s, after: {', '.join(labels[start])}")
        lines += [f"  {line}" for line in format_interval(samples, start, end)]
    return "\n".join(lines)
