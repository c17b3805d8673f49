#!/usr/bin/env python3
"""Prints the recall at k=300 of an exact search of rounded vectors, against the float32 ranking.

Usage: eight_bit_storage.py DATASET_DIRECTORY...  The metric is `dot`.
"""

import sys
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

K = 300
QUERY_COUNT = 200


def find_top_rows(queries: NDArray[np.float32], items: NDArray[np.float32]) -> NDArray[np.intp]:
    return np.argpartition(-(queries @ items.T), K, axis=1)[:, :K]


def main() -> None:
    for directory in map(Path, sys.argv[1:]):
        items = np.load(directory / "vectors.npy")
        queries = np.load(directory / "queries.npy")[:QUERY_COUNT]
        expected = find_top_rows(queries, items)
        row_steps = np.maximum(np.abs(items).max(axis=1, keepdims=True), 1e-30) / 127
        for name, stored in (
            ("float16", items.astype(np.float16).astype(np.float32)),
            ("int8 with a scale per row", np.rint(items / row_steps) * row_steps),
        ):
            actual = find_top_rows(queries, stored)
            recalls = [
                len(np.intersect1d(*rows)) / K for rows in zip(expected, actual, strict=True)
            ]
            print(f"{directory.name}, {name}: mean {np.mean(recalls):.4f}, min {min(recalls):.3f}")


if __name__ == "__main__":
    main()
