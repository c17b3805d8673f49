"""The source data of versions, held in memory so that answers can be recomputed."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

DEFAULT_SPACE = "model-a"
DEFAULT_DIMENSION = 32
DEFAULT_SHARD_COUNT = 6


@dataclass(frozen=True, eq=False)
class Catalog:
    vectors: np.ndarray
    ids: np.ndarray
    space: str = DEFAULT_SPACE
    metric: str = "dot"
    shard_count: int = DEFAULT_SHARD_COUNT
    # The shard of each row. None leaves the choice to the builder's hash.
    shards: np.ndarray | None = None
    # A list of tag names for each row.
    tags: list | None = None

    @cached_property
    def rows_by_id(self):
        return {item_id: row for row, item_id in enumerate(self.ids.tolist())}

    def select_rows(self, rows):
        return replace(
            self,
            vectors=self.vectors[rows],
            ids=self.ids[rows],
            shards=None if self.shards is None else self.shards[rows],
            tags=None if self.tags is None else [self.tags[row] for row in rows],
        )

    def perturb_shards(self, shards, seed=1, scale=0.05):
        """Returns a catalog in the same space whose vectors differ slightly in the given shards."""
        noise = np.random.default_rng(seed).standard_normal(self.vectors.shape, dtype=np.float32)
        is_changed = np.isin(self.shards, shards)[:, np.newaxis]
        return replace(self, vectors=self.vectors + np.float32(scale) * noise * is_changed)


def make_catalog(
    item_count=3000, dimension=DEFAULT_DIMENSION, seed=0, shard_count=DEFAULT_SHARD_COUNT, **fields
):
    """Returns Gaussian vectors; by default row r has id r and is in shard r % shard_count."""
    vectors = np.random.default_rng(seed).standard_normal((item_count, dimension), dtype=np.float32)
    defaults = {
        "ids": np.arange(item_count, dtype=np.uint64),
        "shards": np.arange(item_count) % shard_count,
    }
    return Catalog(vectors=vectors, shard_count=shard_count, **(defaults | fields))


def make_queries(query_count, dimension=DEFAULT_DIMENSION, seed=1000):
    return np.random.default_rng(seed).standard_normal((query_count, dimension), dtype=np.float32)
