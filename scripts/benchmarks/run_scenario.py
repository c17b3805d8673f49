#!/usr/bin/python3
"""Runs steps of a scenario on one host, or the whole scenario on this machine."""

import argparse
import dataclasses
import functools
import json
import os
import secrets
import shutil
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scenario import barrier, breakdown, config, probe, report, servers, versions
from scenario.context import Context
from scenario.timeline import Timeline

REPOSITORY = Path(__file__).resolve().parents[2]
# Lets the load generators write their queries and connect.
START_DELAY_SECONDS = 12
# A store that is busy with segments delays the end of a barrier.
BARRIER_DELAY_SECONDS = 12

Step = Callable[[Context], None]
SETUP_STEPS: dict[str, Step] = {
    "start-store": servers.start_store,
    "train": versions.train_versions,
    "build": versions.build_shards,
    "publish": versions.publish_versions,
    "start-cluster": servers.start_cluster,
    "activate": servers.activate_initial_version,
}
# These start at the same time on all hosts.
TIMED_STEPS: dict[str, Callable[[float, Context], None]] = {
    "control": probe.run_control,
    "fan-out-control": probe.run_fan_out_control,
    "run": lambda start_time, context: Timeline(context, start_time).run_tasks(),
}
TEARDOWN_STEPS: dict[str, Step] = {
    "stop-cluster": servers.stop_cluster,
    "stop-store": servers.stop_store,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    host_steps = [*SETUP_STEPS, *TIMED_STEPS, *TEARDOWN_STEPS]
    parser.add_argument(
        "steps",
        type=lambda text: text.split(","),
        help=f"local, local-catalog, report, or any of {','.join(host_steps)}",
    )
    parser.add_argument("scenarios", nargs="+", type=Path, help="TOML files; later ones override")
    parser.add_argument("--set", action="append", default=[], help="such as load.qps=1000")
    parser.add_argument("--hosts", help="all host names, separated by commas")
    parser.add_argument("--host-index", type=int, help="this host's position in --hosts, from 0")
    parser.add_argument("--start-time", type=float, help="for control and run: seconds since 1970")
    parser.add_argument(
        "--series", help="a new name, equal on all hosts, under which they begin each step together"
    )
    parser.add_argument("--first-port", type=int, default=7000)
    parser.add_argument("--data-directory", type=Path, default="/var/tmp/lockstep-scenario")
    parser.add_argument(
        "--catalog-directory", type=Path, help="for local: keeps the built versions for later runs"
    )
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--lockstep", type=Path, default=REPOSITORY / "build/release/lockstep")
    parser.add_argument("--minio", type=Path, default=REPOSITORY / ".tools/bin/minio")
    parser.add_argument("--probe", type=Path, default=REPOSITORY / "build/release/round_trip_probe")
    parser.add_argument("--chart", type=Path, help="for report and local: a .png or .svg file")
    arguments = parser.parse_args()
    if arguments.steps == ["local-catalog"] and arguments.catalog_directory is None:
        parser.error("local-catalog requires --catalog-directory")
    if arguments.steps in (["local"], ["local-catalog"], ["report"]):
        return arguments
    if unknown_steps := set(arguments.steps) - set(host_steps):
        parser.error(f"{min(unknown_steps)} is not one of the steps {', '.join(host_steps)}")
    if None in (arguments.hosts, arguments.host_index):
        parser.error(f"{arguments.steps[0]} requires --hosts and --host-index")
    if arguments.series is None and len(arguments.steps) > 1:
        parser.error("several steps require --series")
    if arguments.steps[0] in TIMED_STEPS and not (arguments.series or arguments.start_time):
        parser.error(f"{arguments.steps[0]} requires --series or --start-time")
    return arguments


def create_context(
    arguments: argparse.Namespace,
    settings: config.Settings,
    host_names: list[str],
    host_index: int,
    data_directory: Path,
) -> Context:
    hosts = config.assign_roles(settings, host_names, arguments.first_port)
    for directory in (data_directory, arguments.output_directory):
        directory.mkdir(parents=True, exist_ok=True)
    return Context(
        settings,
        hosts,
        hosts[host_index],
        arguments.lockstep.resolve(),
        arguments.minio,
        arguments.probe,
        data_directory.resolve(),
        arguments.output_directory,
    )


def run_locally(arguments: argparse.Namespace, settings: config.Settings) -> None:
    os.environ.update(AWS_ACCESS_KEY_ID="lockstep", AWS_SECRET_ACCESS_KEY=secrets.token_hex(16))
    names = ["127.0.0.1"] * config.count_hosts(settings)
    contexts = [
        create_context(arguments, settings, names, index, arguments.data_directory / str(index))
        for index in range(len(names))
    ]

    def run_on_all_hosts(step: Step) -> None:
        with ThreadPoolExecutor(len(contexts)) as executor:
            list(executor.map(step, contexts))

    store_directory = (arguments.catalog_directory or arguments.data_directory).resolve() / "run"
    built_directory = store_directory.with_name("built")

    def get_store_context(context: Context) -> Context:
        directory = store_directory / str(context.host.index)
        directory.mkdir(parents=True, exist_ok=True)
        return dataclasses.replace(context, data_directory=directory)

    # MinIO replaces files and never rewrites them, so a copy of its directory can share them.
    def link_files(source: Path, target: Path) -> None:
        ignore = shutil.ignore_patterns("*.pid", "tmp")
        shutil.copytree(source, target, ignore=ignore, copy_function=os.link, dirs_exist_ok=True)

    is_built = arguments.catalog_directory is not None and built_directory.exists()
    try:
        if is_built:
            link_files(built_directory, store_directory)
        run_on_all_hosts(lambda context: servers.start_store(get_store_context(context)))
        if not is_built:
            for name in ("train", "build", "publish"):
                run_on_all_hosts(SETUP_STEPS[name])
            if arguments.catalog_directory is not None:
                link_files(store_directory, built_directory)
        if arguments.steps == ["local-catalog"]:
            return
        for name in ("start-cluster", "activate"):
            run_on_all_hosts(SETUP_STEPS[name])
        run_on_all_hosts(functools.partial(TIMED_STEPS["run"], time.time() + START_DELAY_SECONDS))
    finally:
        run_on_all_hosts(servers.stop_cluster)
        run_on_all_hosts(lambda context: servers.stop_store(get_store_context(context)))


def write_report(arguments: argparse.Namespace, settings: config.Settings) -> bool:
    """Returns whether the run met all criteria."""
    result = report.create_report(settings, arguments.lockstep, arguments.output_directory)
    (arguments.output_directory / "report.json").write_text(json.dumps(result))
    (arguments.output_directory / "windows.csv").write_text(report.format_window_table(result))
    (arguments.output_directory / "breakdown.txt").write_text(
        breakdown.format_breakdown(
            arguments.output_directory, result["events"], settings["load"]["duration_seconds"]
        )
    )
    windows = result["load"]["windows"]
    print(breakdown.format_worst_windows(arguments.output_directory, windows, result["probe"]))
    print(report.format_report(result))
    if arguments.chart:
        from scenario.chart import draw_chart  # The hosts need not have Matplotlib.

        draw_chart(settings, result, arguments.chart)
    return all(result["criteria"].values())


def run_host_steps(arguments: argparse.Namespace, settings: config.Settings) -> None:
    names = arguments.hosts.split(",")
    context = create_context(
        arguments, settings, names, arguments.host_index, arguments.data_directory
    )
    start_time = arguments.start_time
    for index, step in enumerate(arguments.steps):
        if arguments.series and step != "start-store":
            arrival_time = barrier.wait_for_all_hosts(context, f"{arguments.series}/{index}")
            start_time = arrival_time + BARRIER_DELAY_SECONDS + START_DELAY_SECONDS
        print(f"{time.strftime('%T')} {step}", flush=True)
        if step in TIMED_STEPS:
            TIMED_STEPS[step](start_time, context)
        else:
            (SETUP_STEPS | TEARDOWN_STEPS)[step](context)


def main() -> int:
    arguments = parse_arguments()
    settings = config.read_settings(arguments.scenarios, arguments.set)
    if arguments.steps == ["local-catalog"]:
        run_locally(arguments, settings)
        return 0
    if arguments.steps == ["local"]:
        run_locally(arguments, settings)
    elif arguments.steps != ["report"]:
        run_host_steps(arguments, settings)
        return 0
    return 0 if write_report(arguments, settings) else 1


if __name__ == "__main__":
    sys.exit(main())
