"""The data, the query stream and the recall gates that all sides of the peer comparison share."""

from collections.abc import Iterator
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
RECALL_QUERY_COUNT = 1000
BLOCK_ROW_COUNT = 50_000

Array = NDArray[Any]


@dataclass
class Measurement:
    cpu_microseconds_per_query: float
    mean_recall: float
    first_percentile_recall: float
    settings: str
    worst_shard_recall: float = 1
    # False if a query failed or the p99 exceeded the budget. The cost then does not count.
    is_within_budget: bool = True

    def is_at_recall(self) -> bool:
        return (
            self.mean_recall >= 0.95
            and self.first_percentile_recall >= 0.80
            and self.worst_shard_recall >= 0.85
        )


def select_top(scores: Array, ids: Array) -> tuple[Array, Array]:
    """Returns the K highest scores of each row, unordered, and their ids."""
    columns = np.argpartition(scores, -K, axis=1)[:, -K:]
    return np.take_along_axis(scores, columns, 1), np.take_along_axis(ids, columns, 1)


@dataclass
class Dataset:
    """vectors.npy, queries.npy, calibration_queries.npy and, unless it is dot, metric.txt.

    An item's id is its row. Indexes and the true answers are kept in work_directory.
    """

    directory: Path
    work_directory: Path
    zipf_exponent: float = 1

    @cached_property
    def metric(self) -> str:
        path = self.directory / "metric.txt"
        return path.read_text().strip() if path.exists() else "dot"

    @cached_property
    def vectors(self) -> Array:
        """For cosine they are normalized, so that the dot product ranks them."""
        vectors = np.asarray(np.load(self.directory / "vectors.npy", mmap_mode="r"))
        if self.metric != "cosine":
            return vectors
        return np.asarray(vectors / np.linalg.norm(vectors, axis=1, keepdims=True))

    @cached_property
    def queries(self) -> Array:
        return np.asarray(np.load(self.directory / "queries.npy"))

    @property
    def recall_queries(self) -> Array:
        return self.queries[:RECALL_QUERY_COUNT]

    def score_blocks(self, queries: Array) -> Iterator[Array]:
        """Yields a queries x rows matrix for each block of rows. A higher score ranks first."""
        for first_row in range(0, len(self.vectors), BLOCK_ROW_COUNT):
            block = self.vectors[first_row : first_row + BLOCK_ROW_COUNT]
            scores = queries @ block.T
            if self.metric == "l2":
                scores -= np.square(block).sum(axis=1) / 2
            yield scores

    @cached_property
    def true_ids(self) -> Array:
        path = self.work_directory / "true_ids.npy"
        if not path.exists():
            candidates = []
            for block, scores in enumerate(self.score_blocks(self.recall_queries)):
                ids = np.broadcast_to(
                    block * BLOCK_ROW_COUNT + np.arange(scores.shape[1]), scores.shape
                )
                candidates.append(select_top(scores, ids) if ids.shape[1] > K else (scores, ids))
            np.save(path, select_top(*map(np.hstack, zip(*candidates, strict=True)))[1])
        return np.asarray(np.load(path))

    def draw_query_stream(self, query_count: int) -> Array:
        """Draws queries with Zipf popularity, as `lockstep bench` does."""
        weights = np.arange(1.0, len(self.queries) + 1) ** -self.zipf_exponent
        rows = np.random.default_rng(1).choice(len(weights), query_count, p=weights / weights.sum())
        return np.asarray(self.queries[rows])

    def measure_recall(self, ids: Array) -> tuple[float, float]:
        """Returns the mean and the first percentile, given the answers to recall_queries."""
        recalls = [len(np.intersect1d(*pair)) / K for pair in zip(ids, self.true_ids, strict=True)]
        return float(np.mean(recalls)), float(np.percentile(recalls, 1))
