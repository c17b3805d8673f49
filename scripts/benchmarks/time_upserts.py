#!/usr/bin/python3
"""Times each kind of upsert through the CLI and Python, on a local cluster of three servers.

The catalog has string ids, tags and a price. Run it with PYTHONPATH=python.
"""

import argparse
import functools
import itertools
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import lockstep
import numpy as np
from local_cluster import BINARY, LocalCluster, run_lockstep, start_cluster

ROUND_COUNT = 5
# The arguments of build_version that each kind of upsert has.
KINDS = {
    "whole rows": ["string_ids", "vectors", "tags", "attributes"],
    "prices": ["string_ids", "attributes"],
    "deletes": ["delete_ids"],
}


def make_inputs(rows: Any, vectors: Any) -> dict[str, Any]:
    skus = [f"SKU-{row}" for row in rows]
    return {
        "string_ids": skus,
        "delete_ids": skus,
        "vectors": vectors,
        "tags": [[f"category-{row % 1000}", f"region-{row % 5}"] for row in rows],
        "attributes": {"price": np.random.default_rng().random(len(rows), dtype=np.float32)},
    }


def write_flags(inputs: dict[str, Any], directory: Path) -> list[str]:
    flags = []
    for name, values in inputs.items():
        path = directory / f"{name}.{'npy' if name in ('vectors', 'attributes') else 'txt'}"
        if name == "attributes":
            np.save(path, values["price"])
        elif name == "vectors":
            np.save(path, values)
        else:
            lines = map(",".join, values) if name == "tags" else values
            path.write_text("".join(line + "\n" for line in lines))
        flags.append(
            f"--attribute=price={path}"
            if name == "attributes"
            else f"--{name.replace('_', '-')}={path}"
        )
    return flags


def measure_seconds(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return time.monotonic() - start_time


def time_upsert(
    cluster: LocalCluster, store: Path, name: str, inputs: dict[str, Any]
) -> list[float]:
    """Returns the seconds of the build, the rollout and the rollback, by the CLI and by Python."""
    flags = [f"--store={store}", f"--version={name}-cli", "--base=base", "--upsert", "--space=a"]
    flags += write_flags(inputs, store.parent)
    with lockstep.AdminClient(lockstep.read_controller_addresses(cluster.cluster_file)) as admin:
        build = functools.partial(lockstep.build_version, base="base", upsert=True, binary=BINARY)
        steps: list[Callable[[], object]] = [
            lambda: run_lockstep("build", *flags),
            lambda: cluster.run_command("rollout", f"{name}-cli"),
            lambda: cluster.run_command("rollback"),
            admin.retire_previous_version,
            lambda: build(store, name, "a", **inputs),
            lambda: admin.roll_out(name),
            admin.roll_back,
            admin.retire_previous_version,
        ]
        seconds = list(map(measure_seconds, steps))
    return seconds[:3] + seconds[4:7]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, required=True)
    parser.add_argument("--directory", type=Path, help="for the temporary files")
    arguments = parser.parse_args()
    random = np.random.default_rng(0)
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        directory, store = Path(name), Path(name, "store")
        run_lockstep("generate", f"--output={directory}/data", f"--items={arguments.items}")
        vectors = np.load(directory / "data/vectors.npy", mmap_mode="r")
        inputs = make_inputs(range(arguments.items), directory / "data/vectors.npy")
        del inputs["delete_ids"]
        queries = directory / "data/calibration_queries.npy"
        print(
            lockstep.build_version(
                store, "base", "a", **inputs, index="ivf", queries=queries, binary=BINARY
            )
        )
        print("| Change | Rows | Build, rollout and rollback by the CLI | and by Python |")
        with start_cluster(directory / "cluster", store, "--servers=3") as cluster:
            cluster.run_command("rollout", "base", "--wait-for=complete")
            numbers = itertools.count()
            for count, kind in itertools.product([10, arguments.items // 50], KINDS):
                rounds = []
                for _ in range(ROUND_COUNT):
                    rows = random.choice(arguments.items, count, replace=False)
                    inputs = make_inputs(rows, vectors[random.choice(arguments.items, count)])
                    inputs = {field: inputs[field] for field in KINDS[kind]}
                    rounds.append(time_upsert(cluster, store, f"v{next(numbers)}", inputs))
                medians = (f"{statistics.median(step):.2f}" for step in zip(*rounds, strict=True))
                print(f"| {kind} | {count:,} | {' | '.join(medians)} |", flush=True)


if __name__ == "__main__":
    main()
