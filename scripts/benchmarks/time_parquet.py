#!/usr/bin/env python3
"""Writes a Parquet catalog, builds a version from it, and prints the time and the peak memory.

The catalog has SKUs, float32 vectors, two tags and three attributes per row. Needs pyarrow; run it
with PYTHONPATH=python. All files go to TMPDIR.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.compute
import pyarrow.parquet

PART_ROW_COUNT = 1_000_000
# Prints the peak of the Python process and then that of its largest child, in GiB.
MEASURED_PROGRAM = """
import resource, lockstep.parquet
lockstep.parquet.run_command()
for process in resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN:
    print(f"{resource.getrusage(process).ru_maxrss / 2**20:.2f} GiB")
"""


def write_part(directory: Path, part: int, dimension: int) -> None:
    random = np.random.default_rng(part)
    rows = part * PART_ROW_COUNT + np.arange(PART_ROW_COUNT)

    def add_prefix(prefix: str, numbers: object) -> object:
        return pyarrow.compute.binary_join_element_wise(
            prefix, pyarrow.array(numbers).cast("string"), ""
        )

    def split_lists(values: object, length: int) -> object:
        return pyarrow.ListArray.from_arrays(length * np.arange(PART_ROW_COUNT + 1), values)

    columns = {
        "id": add_prefix("SKU-", 100_000_000 + rows),
        "vector": split_lists(random.random(PART_ROW_COUNT * dimension, np.float32), dimension),
        "tags": split_lists(add_prefix("category:", random.integers(1000, size=2 * len(rows))), 2),
        "price": (random.integers(10_000, size=len(rows)) / 100).astype(np.float32),
        "stock": random.integers(100, size=len(rows)),
        "seller": add_prefix("seller-", random.integers(100_000, size=len(rows))),
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), directory / f"part-{part:05}.parquet")


def write_parts(directory: Path, part_count: int, dimension: int) -> None:
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda part: write_part(directory, part, dimension), range(part_count)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", type=int, default=45, help="Of a million rows each")
    parser.add_argument("--dimension", type=int, default=128)
    parser.add_argument("--binary", default="build/release/lockstep", help="`true` only converts")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as source, tempfile.TemporaryDirectory() as store:
        # A child inherits the peak memory of its parent, so another process writes the parts.
        with ProcessPoolExecutor(1) as executor:
            executor.submit(
                write_parts, Path(source), arguments.parts, arguments.dimension
            ).result()
        command = [sys.executable, "-c", MEASURED_PROGRAM, "--binary", arguments.binary]
        command += ["--source", source, "--store", store, "--version=v1", "--space=a"]
        command += [
            "--tag-column=tags",
            *(f"--attribute-column={name}" for name in ("price", "stock", "seller")),
        ]
        start_time = time.monotonic()
        subprocess.run(command, check=True)
        print(f"{time.monotonic() - start_time:.0f} s")


if __name__ == "__main__":
    main()
