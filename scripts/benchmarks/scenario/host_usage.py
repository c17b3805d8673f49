"""Reads what this host's cores, threads, network and disks have done since they started."""

import contextlib
import os
import re
from collections import Counter
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "disk_wait", "interrupt", "soft_interrupt", "steal")


def read_cpu_seconds() -> dict[str, float]:
    """Returns the seconds of all cores in each of CPU_STATES."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {state: int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks)}  # noqa: B905


def read_process_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND


def read_thread_seconds(pid: int) -> dict[str, float]:
    """Returns the seconds on a core and waiting for one, summed over threads of the same name."""
    seconds: dict[str, float] = Counter()  # type: ignore[assignment]
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):
            name = re.sub(r"[-\d]*\n", "", (task / "comm").read_text())
            running, runnable, _ = map(int, (task / "schedstat").read_text().split())
            seconds[f"running {name}"] += running / 1e9
            seconds[f"runnable {name}"] += runnable / 1e9
    return seconds


def read_network_counts() -> dict[str, float]:
    """Returns the TCP segments and the IP bytes that this host has sent."""
    counts = {}
    for file, prefix, field in (("snmp", "Tcp:", "OutSegs"), ("netstat", "IpExt:", "OutOctets")):
        lines = Path("/proc/net", file).read_text().splitlines()
        names, values = (line.split() for line in lines if line.startswith(prefix))
        counts[field] = float(values[names.index(field)])
    return {"sent_segments": counts["OutSegs"], "sent_bytes": counts["OutOctets"]}
