"""The control: bare round trips from the load generators' hosts to the hosts that they send to."""

import itertools
import json
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path

from scenario.config import NODE_ROLES, PROBE_PORT, ROUTER_ROLES
from scenario.context import Context

CONTROL_SECONDS = 15
# The clients connect this long before the start, and the servers stay this long after the end.
MARGIN_SECONDS = 3


def exchange_round_trips(
    context: Context,
    name: str,
    roles: tuple[str, tuple[str, ...]],
    load: tuple[float, float, int],
    *flags: str,
) -> None:
    """Performs this host's part.

    roles is the clients' role and the servers' roles. load is the rate of all clients together, the
    start time and the duration in seconds.
    """
    client_role, server_roles = roles
    qps, start_time, seconds = load
    command = [str(context.probe_binary), *flags]
    server = None
    if role := context.host.find_role(*server_roles):
        address = context.host.get_address(role, PROBE_PORT)
        server = subprocess.Popen([*command, f"--serve={address}"])
    try:
        if client_role in context.host.roles:
            time.sleep(max(0, start_time - MARGIN_SECONDS - time.time()))
            command += [f"--qps={qps / len(context.list_hosts(client_role))}"]
            command += [f"--start-time={start_time}", f"--seconds={seconds}"]
            command += context.list_addresses(*server_roles, offset=PROBE_PORT)
            context.get_output_path(f"{name}.jsonl").write_bytes(subprocess.check_output(command))
        time.sleep(max(0, start_time + seconds + MARGIN_SECONDS - time.time()))
    finally:
        if server:
            server.kill()
            server.wait()


def run_probe(context: Context, name: str, qps: float, start_time: float, seconds: int) -> None:
    """Probes the first hop that leaves a load generator's host."""
    has_own_routers = all("router" in host.roles for host in context.list_hosts("load"))
    router_roles = ("router",) if context.list_hosts("router") else ROUTER_ROLES
    server_roles = NODE_ROLES if has_own_routers else router_roles
    exchange_round_trips(context, name, ("load", server_roles), (qps, start_time, seconds))


def run_control(start_time: float, context: Context) -> None:
    run_probe(context, "control", context.settings["load"]["qps"], start_time, CONTROL_SECONDS)


def run_fan_out_control(start_time: float, context: Context) -> None:
    """Scatters from the routers over one copy of the nodes, with the delays and one hedge."""
    settings = context.settings
    exchange_round_trips(
        context,
        "fan-out",
        ("router" if context.list_hosts("router") else "server", NODE_ROLES),
        (settings["load"]["qps"], start_time, CONTROL_SECONDS),
        f"--fan-out={len(context.list_hosts(*NODE_ROLES)) // settings['cluster']['replicas']}",
        f"--hedge-ms={settings['load']['probe_hedge_ms']}",
        f"--delay-probability={settings['faults']['delay_probability']}",
        f"--delay-ms={settings['faults']['delay_ms']}",
    )


def find_quantile(counts: Counter[float], fraction: float) -> float:
    latencies = sorted(counts)
    totals = itertools.accumulate(counts[latency] for latency in latencies)
    rank = fraction * counts.total()
    pairs = zip(latencies, totals, strict=True)
    return next((latency for latency, total in pairs if total >= rank), 0)


def merge_results(directory: Path, name: str, group_by: str) -> dict[str, dict[str, float]]:
    """Returns the quantiles of each "window", "server" or "client"."""
    groups: defaultdict[str, Counter[float]] = defaultdict(Counter)
    for path in sorted(directory.rglob(f"host-*-{name}.jsonl")):
        for index, line in enumerate(path.read_text().splitlines()):
            for server, counts in json.loads(line).items():
                keys = {"window": str(index), "server": server, "client": path.stem}
                groups[keys[group_by]].update(dict(counts))
    return {
        key: {"p50_ms": find_quantile(counts, 0.5), "p99_ms": find_quantile(counts, 0.99)}
        for key, counts in groups.items()
    }


def merge_windows(directory: Path, name: str) -> list[dict[str, float]]:
    return list(merge_results(directory, name, "window").values())
