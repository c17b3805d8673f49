"""Compares two measures of agreement between vectors that claim one space.

Usage: /usr/bin/python3 experiments/space_check/compare_measures.py VECTORS.npy...

Each cell is the median cosine of 256 pairs, then the displacement ratio that
src/validation/displacement.cc uses. See journal/space-check.md.
"""

import sys

import numpy as np
from numpy.typing import NDArray

Matrix = NDArray[np.float64]
SAMPLE_ROW_COUNT = 256


def compute_norms(vectors: Matrix) -> Matrix:
    return np.asarray(np.sqrt((vectors**2).sum(axis=1)))


def format_measures(reference: Matrix, candidate: Matrix) -> str:
    norms = compute_norms(reference)
    cosines = (reference * candidate).sum(axis=1) / norms / compute_norms(candidate)
    spreads = np.maximum(compute_norms(reference - np.roll(reference, 1, axis=0)), 0.1 * norms)
    ratio = np.median(compute_norms(reference - candidate)) / np.median(spreads)
    return f"{np.median(cosines):.2f} / {ratio:.2f}"


def make_candidates(vectors: Matrix, generator: np.random.Generator) -> dict[str, Matrix]:
    mean = vectors.mean(axis=0)
    noise = generator.standard_normal(vectors.shape) * (vectors - mean).std()
    rotation = np.linalg.qr(generator.standard_normal((len(mean), len(mean))))[0]
    is_replaced = generator.random((len(vectors), 1)) < 0.3
    return {
        "same space: stored as float16": vectors.astype(np.float16).astype(np.float64),
        "same space: 10% noise": vectors + 0.1 * noise,
        "same space: 30% noise": vectors + 0.3 * noise,
        "same space: 30% of items replaced": np.where(is_replaced, vectors[::-1], vectors),
        "other space: rotated": vectors @ rotation,
        "other space: rotated about the mean": (vectors - mean) @ rotation + mean,
        "other space: scaled by 2": 2 * vectors,
        "other space: ids shuffled": vectors[::-1],
    }


def print_comparison(paths: list[str]) -> None:
    generator = np.random.default_rng(0)
    samples = [np.load(path, mmap_mode="r")[:SAMPLE_ROW_COUNT].astype(np.float64) for path in paths]
    # The last column imitates a text encoder, whose vectors share a large mean.
    samples.append(samples[0] + 3 * samples[0].std())
    columns = [make_candidates(sample, generator) for sample in samples]
    for name in columns[0]:
        cells = [
            format_measures(sample, column[name])
            for sample, column in zip(samples, columns, strict=True)
        ]
        print(f"| {name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    print_comparison(sys.argv[1:])
