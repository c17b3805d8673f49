"""The data, the query stream and the recall gates that all sides of the peer comparison share."""

from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

K = 300
SHARD_COUNT = 48
# A shard holds more than 25 of the top 300 with a probability below one in a million.
SHARD_K = 25
RECALL_QUERY_COUNT = 2000

Array = NDArray[Any]


@dataclass
class Measurement:
    cpu_microseconds_per_query: float
    mean_recall: float
    first_percentile_recall: float
    settings: str

    def is_at_recall(self) -> bool:
        return self.mean_recall >= 0.95 and self.first_percentile_recall >= 0.80


def select_top(scores: Array, ids: Array) -> tuple[Array, Array]:
    """Returns the K highest scores of each row, unordered, and their ids."""
    columns = np.argpartition(scores, -K, axis=1)[:, -K:]
    return np.take_along_axis(scores, columns, 1), np.take_along_axis(ids, columns, 1)


@dataclass
class Dataset:
    """The output of `lockstep generate`, in which an item's id is its row."""

    directory: Path

    @cached_property
    def vectors(self) -> Array:
        return np.asarray(np.load(self.directory / "vectors.npy", mmap_mode="r"))

    @cached_property
    def queries(self) -> Array:
        return np.asarray(np.load(self.directory / "queries.npy"))

    @property
    def recall_queries(self) -> Array:
        return self.queries[:RECALL_QUERY_COUNT]

    @cached_property
    def true_ids(self) -> Array:
        path = self.directory / "true_ids.npy"
        if not path.exists():
            candidates = []
            for first_row in range(0, len(self.vectors), 100_000):
                scores = self.recall_queries @ self.vectors[first_row : first_row + 100_000].T
                rows = np.arange(first_row, first_row + scores.shape[1])
                candidates.append(select_top(scores, np.broadcast_to(rows, scores.shape)))
            np.save(path, select_top(*map(np.hstack, zip(*candidates, strict=True)))[1])
        return np.asarray(np.load(path))

    def draw_query_stream(self, query_count: int) -> Array:
        """Draws queries with Zipf(1.0) popularity, as `lockstep bench` does."""
        weights = 1 / np.arange(1, len(self.queries) + 1)
        rows = np.random.default_rng(1).choice(len(weights), query_count, p=weights / weights.sum())
        return np.asarray(self.queries[rows])

    def measure_recall(self, ids: Array) -> tuple[float, float]:
        """Returns the mean and the first percentile, given the answers to recall_queries."""
        recalls = [len(np.intersect1d(*pair)) / K for pair in zip(ids, self.true_ids, strict=True)]
        return float(np.mean(recalls)), float(np.percentile(recalls, 1))
