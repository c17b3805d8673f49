"""Measures CPU per top-300 query of Lockstep, Faiss and Redis vector sets on the same data.

The sides run in turn, several times. Needs the Python modules faiss, redis and threadpoolctl,
and redis-server 8 on PATH. Data and indexes are kept in --directory for the next run.
"""

import argparse
import os
import statistics
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import peer_faiss
import peer_lockstep
import peer_redis
from local_cluster import run_lockstep
from peer_dataset import Dataset, Measurement

SIDES = ["lockstep-ivf", "faiss", "faiss-sharded", "redis", "lockstep-exact", "faiss-flat"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=lambda text: Path(text).resolve(), required=True)
    parser.add_argument("--items", type=int, default=4_800_000)
    parser.add_argument("--sides", nargs="+", choices=SIDES, default=SIDES)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--ivf-qps", type=int, default=20_000)
    parser.add_argument("--exact-qps", type=int, default=2000)
    parser.add_argument(
        "--up-flags",
        default="--nodes=6 --node-flag=--threads=1 --router-flag=--threads=1",
        help="the flags of `lockstep up`",
    )
    return parser.parse_args()


def prepare_side(
    side: str, dataset: Dataset, arguments: argparse.Namespace, stack: ExitStack
) -> tuple[str, Callable[[], Measurement]]:
    """Returns the side's version and a function that measures one run."""
    directory = arguments.directory
    if side.startswith("lockstep"):
        index = side.removeprefix("lockstep-")
        qps = arguments.ivf_qps if index == "ivf" else arguments.exact_qps
        return peer_lockstep.describe_version(), peer_lockstep.prepare_lockstep(
            dataset, directory, index, qps, arguments.up_flags.split(), stack
        )
    if side == "redis":
        return peer_redis.describe_version(), peer_redis.prepare_redis(dataset, directory, stack)
    if side == "faiss-flat":
        return peer_faiss.describe_version(), peer_faiss.prepare_flat(dataset)
    prepare = peer_faiss.prepare_unsharded if side == "faiss" else peer_faiss.prepare_sharded
    return peer_faiss.describe_version(), prepare(dataset, directory)


def print_summary(side: str, measurements: list[Measurement]) -> None:
    costs = [measurement.cpu_microseconds_per_query for measurement in measurements]
    median = statistics.median(costs)
    worst = min(measurements, key=lambda measurement: measurement.mean_recall)
    print(
        f"| {side} | {median:.0f} ({min(costs):.0f} to {max(costs):.0f}) | {1e6 / median:.0f} "
        f"| {worst.mean_recall:.3f} | {worst.first_percentile_recall:.2f} | {worst.settings} |"
    )


def compare_sides() -> None:
    arguments = parse_arguments()
    dataset = Dataset(arguments.directory / "data")
    if not dataset.directory.exists():
        run_lockstep("generate", "--output", dataset.directory, "--items", arguments.items)
    with ExitStack() as stack:
        sides = {}
        for side in arguments.sides:
            version, sides[side] = prepare_side(side, dataset, arguments, stack)
            print(f"{side}: {version}", flush=True)
        measurements: dict[str, list[Measurement]] = {side: [] for side in sides}
        for run in range(arguments.runs):
            for side, measure_side in sides.items():
                measurements[side].append(measure_side())
                load = os.getloadavg()[0]
                print(f"run {run}, {side}, load {load:.0f}: {measurements[side][-1]}", flush=True)
    print("| Side | CPU us per query | QPS per core | Mean recall | First percentile | Settings |")
    print("|---|---|---|---|---|---|")
    for side, side_measurements in measurements.items():
        print_summary(side, side_measurements)


if __name__ == "__main__":
    compare_sides()
