#!/usr/bin/env python3
"""Measures CPU per top-300 query of Lockstep and its peers on the same data, or of its filters.

A data set is a directory from `lockstep generate`, train_marketplace.py or extract_sift.py. The
sides run in turn, several times. Needs the Python modules psutil and threadpoolctl, faiss for its
sides, and redis with redis-server 8 on PATH for its side.
"""

import argparse
import multiprocessing
import os
import statistics
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from filter_cases import FilterCases, write_tag_file
from local_cluster import BINARY
from peer_dataset import Dataset, Measurement
from peer_lockstep import Service, ServiceOptions, describe_version
from threadpoolctl import threadpool_limits

LOCKSTEP_SIDES = ["lockstep", "baseline", "lockstep-exact"]
SIDES = [*LOCKSTEP_SIDES, "faiss", "faiss-sharded", "faiss-flat", "redis"]

Cases = dict[str, Callable[[], Measurement]]


def parse_arguments() -> argparse.Namespace:
    def resolve_path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("datasets", nargs="+", type=resolve_path)
    add_option("--directory", type=resolve_path, required=True, help="caches indexes and tuning")
    add_option("--sides", nargs="+", choices=SIDES, default=["lockstep", "faiss"])
    add_option("--filters", action="store_true", help="measure the filters of the first side")
    add_option("--runs", type=int, default=3, help="0 only builds and tunes the indexes")
    add_option("--run-seconds", type=float, default=5)
    add_option("--qps", type=float, help="default: the highest rate with a p99 within 30 ms")
    add_option("--zipf-exponent", type=float, default=1, help="0 draws queries uniformly")
    add_option("--cores-per-dataset", type=int, help="run data sets at once, on disjoint cores")
    add_option("--build-flags", type=str.split, default="", help="each as --name=value")
    add_option("--up-flags", type=str.split, default="--servers=3 --server-flag=--threads=1")
    add_option("--baseline-binary", type=resolve_path, help="another release, for side baseline")
    arguments = parser.parse_args()
    if "baseline" in arguments.sides and arguments.baseline_binary is None:
        parser.error("the side baseline needs --baseline-binary")
    if arguments.filters and arguments.sides[0] not in LOCKSTEP_SIDES:
        parser.error(f"--filters needs one of {LOCKSTEP_SIDES} as the first side")
    if (arguments.cores_per_dataset or 0) > len(os.sched_getaffinity(0)):
        parser.error("--cores-per-dataset exceeds the available cores")
    return arguments


def print_progress(dataset: Dataset, text: str) -> None:
    print(f"{dataset.directory.name}, load {os.getloadavg()[0]:.0f}: {text}", file=sys.stderr)


def start_service(
    side: str, dataset: Dataset, arguments: argparse.Namespace, stack: ExitStack
) -> Service:
    if side == "baseline":
        options = ServiceOptions(
            arguments.baseline_binary, arguments.up_flags, arguments.build_flags
        )
    else:
        options = ServiceOptions(BINARY, arguments.up_flags, arguments.build_flags)
    options.run_seconds, options.qps = arguments.run_seconds, arguments.qps
    tag_file = write_tag_file(dataset) if arguments.filters else None
    index = "exact" if side == "lockstep-exact" else "ivf"
    service = Service(dataset, options, index, stack, tag_file)
    print_progress(dataset, f"{describe_version(options.binary)}: {service.build_summary}")
    return service


def prepare_side(
    side: str, dataset: Dataset, arguments: argparse.Namespace, stack: ExitStack
) -> Callable[[], Measurement]:
    """Returns a function that measures one run. A peer is imported only if it is measured."""
    if side in LOCKSTEP_SIDES:
        return start_service(side, dataset, arguments, stack).measure_unfiltered
    if side == "redis":
        import peer_redis

        print_progress(dataset, peer_redis.describe_version())
        return peer_redis.prepare_redis(dataset, dataset.work_directory, stack)
    import peer_faiss

    print_progress(dataset, peer_faiss.describe_version())
    prepare = {
        "faiss": peer_faiss.prepare_unsharded,
        "faiss-sharded": peer_faiss.prepare_sharded,
        "faiss-flat": peer_faiss.prepare_flat,
    }
    return prepare[side](dataset)


def get_median_cost(runs: list[Measurement]) -> float:
    return statistics.median(run.cpu_microseconds_per_query for run in runs)


def format_row(name: str, case: str, runs: list[Measurement], reference_cost: float) -> str:
    """Shows the lowest recall of the runs, and the settings of the last."""
    costs = [run.cpu_microseconds_per_query for run in runs]
    cells = [
        name,
        case,
        f"{get_median_cost(runs):.0f} ({min(costs):.0f} to {max(costs):.0f})",
        f"{get_median_cost(runs) / reference_cost:.2f}",
        f"{min(run.mean_recall for run in runs):.3f}, "
        f"{min(run.first_percentile_recall for run in runs):.2f}",
        runs[-1].settings
        + ", BELOW RECALL" * (not all(run.is_at_recall() for run in runs))
        + ", OVER BUDGET" * (not all(run.is_within_budget for run in runs)),
    ]
    return f"| {' | '.join(cells)} |"


def measure_dataset(directory: Path, arguments: argparse.Namespace) -> list[str]:
    """Returns table rows, with each cost relative to the first side or to the unfiltered query."""
    dataset = Dataset(directory, arguments.directory / directory.name, arguments.zipf_exponent)
    dataset.work_directory.mkdir(parents=True, exist_ok=True)
    with threadpool_limits(len(os.sched_getaffinity(0))), ExitStack() as stack:
        cases: Cases
        if arguments.filters:
            service = start_service(arguments.sides[0], dataset, arguments, stack)
            cases = FilterCases(service).list_cases()
        else:
            prepare = partial(prepare_side, dataset=dataset, arguments=arguments, stack=stack)
            # Clusters start concurrently, but a peer is tuned by its time, and so prepared alone.
            with ThreadPoolExecutor() as executor:
                services = [side for side in arguments.sides if side in LOCKSTEP_SIDES]
                started = dict(zip(services, executor.map(prepare, services), strict=True))
            cases = {side: started.get(side) or prepare(side) for side in arguments.sides}
        if arguments.runs == 0:
            return []
        runs: dict[str, list[Measurement]] = {case: [] for case in cases}
        for _ in range(arguments.runs):
            for case, measure_case in cases.items():
                runs[case].append(measure_case())
                print_progress(dataset, f"{case}: {runs[case][-1]}")
    reference_cost = get_median_cost(next(iter(runs.values())))
    return [format_row(directory.name, case, runs[case], reference_cost) for case in runs]


def pin_worker(core_sets: "multiprocessing.Queue[list[int]]") -> None:
    os.sched_setaffinity(0, core_sets.get())


def main() -> None:
    arguments = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    set_size = arguments.cores_per_dataset or len(cores)
    worker_count = len(cores) // set_size
    context = multiprocessing.get_context("spawn")
    core_sets = context.Queue()
    for worker in range(worker_count):
        core_sets.put(cores[worker * set_size : (worker + 1) * set_size])
    with ProcessPoolExecutor(worker_count, context, pin_worker, (core_sets,)) as executor:
        results = [executor.submit(measure_dataset, path, arguments) for path in arguments.datasets]
    print(
        "| Data | Case | CPU us | Ratio | Recall: mean, 1% | Settings |\n|---|---|---|---|---|---|"
    )
    for path, result in zip(arguments.datasets, results, strict=True):
        error = result.exception()
        print(f"| {path.name} | failed: {error!r} |" if error else "\n".join(result.result()))
    sys.exit(any(result.exception() for result in results))


if __name__ == "__main__":
    main()
