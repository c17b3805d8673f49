"""A catalog with string ids, tags and attributes, and a brute-force search of it."""

from collections import Counter
from dataclasses import dataclass

import lockstep
import numpy as np

from harness.binary import BINARY
from harness.catalog import DEFAULT_SPACE

# Two string ids with the same hash.
COLLIDING_IDS = ("sku-15e0ef53a1924c3", "sku-5ea7f6c6abc1f5b")


@dataclass(frozen=True, eq=False)
class Shop:
    vectors: np.ndarray
    ids: list
    tags: list
    # A masked array per attribute.
    attributes: dict

    def build_version(self, store, name, rows=None, **options):
        rows = np.arange(len(self.ids)) if rows is None else rows
        return lockstep.build_version(
            store.uri,
            name,
            DEFAULT_SPACE,
            self.vectors[rows],
            ids=[self.ids[row] for row in rows],
            tags=[self.tags[row] for row in rows],
            attributes={name: values[rows] for name, values in self.attributes.items()},
            binary=BINARY,
            **options,
        )

    def find_passing_rows(self, filter):
        groups = [[tag] for tag in filter.all_of] + [filter.any_of, *filter.any_of_groups]
        passes = np.array(
            [
                all(not group or tags & set(group) for group in groups)
                and not tags & set(filter.none_of)
                for tags in map(set, self.tags)
            ]
        )
        for bounds in filter.ranges:
            values = self.attributes[bounds.attribute]
            convert = values.dtype.type if values.dtype.kind == "f" else lambda bound: bound
            passes &= ~np.ma.getmaskarray(values)
            if bounds.min is not None:
                passes &= values.data >= convert(bounds.min)
            if bounds.max is not None:
                passes &= values.data <= convert(bounds.max)
        for condition in filter.values:
            values = self.attributes[condition.attribute]
            has_value = ~np.ma.getmaskarray(values)
            if condition.any_of is not None:
                passes &= has_value & np.isin(values.data, np.array(condition.any_of, values.dtype))
            passes &= ~(has_value & np.isin(values.data, np.array(condition.none_of, values.dtype)))
        return passes

    def search_rows(self, query, k, filter=None, exclude_ids=(), group_limit=None):
        """Returns the rows of the true answer. query is a vector, or a matrix of several."""
        passes = self.find_passing_rows(filter or lockstep.TagFilter())
        excluded_ids = set(exclude_ids)
        groups = group_limit and self.attributes[group_limit.attribute].tolist()
        counts = Counter()
        rows = []
        scores = (np.atleast_2d(query) @ self.vectors.T.astype(np.float64)).max(axis=0)
        for row in np.argsort(-scores).tolist():
            if not passes[row] or self.ids[row] in excluded_ids:
                continue
            if group_limit and groups[row] is not None:
                counts[groups[row]] += 1
                if counts[groups[row]] > group_limit.max_count:
                    continue
            rows.append(row)
            if len(rows) == k:
                break
        return rows

    def search_ids(self, query, k, **conditions):
        return [self.ids[row] for row in self.search_rows(query, k, **conditions)]


def make_shop(item_count, dimension=16, seed=0):
    """A seller's items lie close together, so that a few sellers fill the top of an answer."""
    random = np.random.default_rng(seed)
    rows = np.arange(item_count)
    sellers = random.zipf(1.3, item_count) % 500
    centers = random.standard_normal((500, dimension))
    vectors = centers[sellers] + 0.5 * random.standard_normal((item_count, dimension))
    special_ids = [*COLLIDING_IDS, "7", "007", "-7", str(2**63 + 8), 'größe 48, "XL"']
    return Shop(
        vectors=vectors.astype(np.float32),
        ids=special_ids + [f"SKU-{row}" for row in range(len(special_ids), item_count)],
        tags=[[f"color={row % 5}", f'size {row % 7}", EU'] for row in rows],
        attributes={
            "price": np.ma.array((rows % 100 + 0.99).astype(np.float32), mask=rows % 50 == 3),
            "rating": np.ma.array((rows % 50 / 10).astype(np.float16)),
            "weight": np.ma.array(random.standard_normal(item_count)),
            "listed_ns": np.ma.array(1_700_000_000_000_000_000 + rows, mask=rows % 11 == 0),
            "stock": np.ma.array(rows % 4 - 1),
            "seller": np.ma.array([f"{seller:03}" for seller in sellers], mask=rows % 97 == 0),
        },
    )
