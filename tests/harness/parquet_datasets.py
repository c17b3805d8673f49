"""Parquet datasets of four rows, and `python -m lockstep.parquet`."""

import os
import subprocess
import sys

import numpy as np
import pytest

from harness.binary import BINARY, REPOSITORY

pa = pytest.importorskip("pyarrow")
pq = pytest.importorskip("pyarrow.parquet")

VECTORS = np.arange(12, dtype=np.float32).reshape(4, 3)
OPTIONS = {"shard_count": 2, "binary": BINARY}


def write_parts(directory, *parts, **write_options):
    """Each part has the next 2 rows, and the given columns instead of or beside id and vector."""
    directory.mkdir(parents=True)
    (directory / "_SUCCESS").touch()
    (directory / ".part-0.parquet.crc").write_bytes(b"crc")
    for index, columns in enumerate(parts):
        rows = slice(2 * index, 2 * index + 2)
        table = pa.table({"id": range(4)[rows], "vector": VECTORS[rows].tolist()} | columns)
        pq.write_table(
            table, directory / f"part-{index}.parquet", row_group_size=1, **write_options
        )
    pq.write_table(pa.table({"id": pa.nulls(0)}), directory / "part-empty.parquet")
    return directory


def run_parquet(*arguments):
    return subprocess.run(
        [sys.executable, "-m", "lockstep.parquet", f"--binary={BINARY}", *map(str, arguments)],
        env=os.environ | {"PYTHONPATH": str(REPOSITORY / "python")},
        capture_output=True,
        text=True,
    )
