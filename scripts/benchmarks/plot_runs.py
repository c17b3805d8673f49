#!/usr/bin/python3
"""Draws the p99 of every window of several scenario runs, beside the round-trip probe's."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure
from scenario.chart import LIMIT_STYLE, draw_downtime, draw_probe, list_window_edges
from scenario.config import NEW_SPACE

COLUMN_COUNT = 2
TARGET_MS = 30
TICKS_MS = [10, 30, 100, 300, 1000]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("chart", type=Path, help="a .png or .svg file")
    parser.add_argument("runs", nargs="+", metavar="TITLE=REPORT", help="a report.json")
    arguments = parser.parse_args()
    row_count = -(-len(arguments.runs) // COLUMN_COUNT)
    figure = Figure(figsize=(11, 2.2 * row_count), layout="constrained")
    for index, run in enumerate(arguments.runs):
        title, path = run.rsplit("=", 1)
        report = json.loads(Path(path).read_text())
        axes = figure.add_subplot(row_count, COLUMN_COUNT, index + 1)
        latencies = [window["p99_ms"] for window in report["load"]["windows"]]
        edges = list_window_edges(report["load"])
        axes.stairs(latencies, edges, baseline=None, linewidth=1.5, label="queries, p99")
        draw_probe(axes, report)
        draw_downtime(axes, report, "node killed")
        axes.axhline(TARGET_MS, **LIMIT_STYLE)
        axes.axvline(report["events"][f"{NEW_SPACE.name} active"], color="green", label="new space")
        axes.set(yscale="log", ylim=(4, 1000), xlim=(0, edges[-1]), ylabel="ms")
        axes.set_yticks(TICKS_MS, [str(tick) for tick in TICKS_MS])
        axes.set_title(title, size=9)
    handles, labels = axes.get_legend_handles_labels()
    figure.supxlabel("Seconds\n\n", size=10)
    figure.legend(handles, labels, loc="lower center", ncols=4, frameon=False)
    figure.savefig(arguments.chart, dpi=90)


if __name__ == "__main__":
    main()
