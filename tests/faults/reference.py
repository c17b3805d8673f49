"""The true content and ranking of a version after each number of writes."""

import bisect
from collections import defaultdict
from dataclasses import replace
from functools import cached_property

import numpy as np
from harness.reference import compute_scores

from faults.catalog_fields import FIELD_NAMES, combine_fields

# A ranking keeps this many rows beyond k, to replace blocked ids.
SPARE_ROW_COUNT = 64
ABSENT_ROW, VECTORLESS_ROW = -1, -2
NEVER = np.iinfo(np.int32).max


def apply_change(item, change, space):
    """Returns the item after the change: its vector in space and its field sources, or None."""
    creates_item = change.operation in ("put", "update") and change.vectors
    if change.operation == "delete" or not (item or creates_item):
        return None
    item = ({} if change.operation == "put" else item or {}) | change.field_sources
    if creates_item or space in change.vectors:
        item["vector"] = change.vectors.get(space)
    return item


class Reference:
    """catalog has the rows of the export, and one more for each state that a write gave an item.

    A method's write_count is the number of the recorded writes that apply.
    """

    def __init__(self, dataset, version, writes=()):
        export = self._export = dataset.catalogs[version]
        # By id: the write counts at which its row changes, and the new rows.
        self._histories = defaultdict(lambda: ([], []))
        self._written_items, ids, current_items = [], [], {}
        for write_count, write in enumerate(writes, 1):
            for change in dataset.write_plan.writes[write.name]:
                item_id = change.item_id
                if item_id not in current_items:
                    current_items[item_id] = self._get_exported_item(item_id)
                item = apply_change(current_items[item_id], change, export.space)
                current_items[item_id] = item
                has_row = item is not None and item["vector"] is not None
                self._histories[item_id][0].append(write_count)
                no_row = ABSENT_ROW if item is None else VECTORLESS_ROW
                self._histories[item_id][1].append(
                    len(export.ids) + len(ids) if has_row else no_row
                )
                if has_row:
                    ids.append(item_id)
                    self._written_items.append(item)
        ids = np.array(ids, np.uint64)
        export_rows = self.find_rows(ids, 0)
        shards = np.where(export_rows < 0, dataset.hash_ids(ids), export.shards[export_rows])
        self.catalog = replace(
            export,
            vectors=self._join_column("vector"),
            ids=np.concatenate([export.ids, ids]),
            shards=np.concatenate([export.shards, shards]),
        )
        self._vectors = self.catalog.vectors.astype(np.float64)
        self._start_counts, self._end_counts = self._compute_lifetimes()
        self._is_unwritten = (self._start_counts == 0) & (self._end_counts == NEVER)
        self._rankings = {}

    @cached_property
    def fields(self):
        return combine_fields(*map(self._join_column, FIELD_NAMES))

    def find_rows(self, ids, write_count):
        """Returns ABSENT_ROW or VECTORLESS_ROW for an id without a row."""

        def find_row(item_id):
            if item_id in self._histories:
                write_counts, rows = self._histories[item_id]
                if index := bisect.bisect(write_counts, write_count):
                    return rows[index - 1]
            return self._export.rows_by_id.get(item_id, ABSENT_ROW)

        return np.array(list(map(find_row, ids.tolist())), int)

    def select_present_rows(self, rows, write_count):
        is_started = self._start_counts[rows] <= write_count
        return rows[is_started & (write_count < self._end_counts[rows])]

    def compute_scores(self, rows, query):
        """query is a vector, or several in one array, whose highest score counts."""
        vectors = self._vectors[rows]
        results = [
            compute_scores(self.catalog.metric, vectors, row) for row in self._split_query(query)
        ]
        return np.max(results, axis=0)

    def sort_rows(self, rows, query, min_count=NEVER):
        """Returns the best of rows, best first: at least min_count that are always present."""
        costs = -np.max(
            [np.einsum("ij,j->i", self._vectors, row) for row in self._split_query(query)], axis=0
        )
        unwritten_costs = costs[rows[self._is_unwritten[rows]]]
        if min_count < len(unwritten_costs):
            rows = rows[costs[rows] <= np.partition(unwritten_costs, min_count)[min_count]]
        return rows[np.argsort(costs[rows])]

    def rank_rows(self, query, k, write_count):
        """Returns at least the best k + SPARE_ROW_COUNT rows, best first."""
        key = (query.tobytes(), k)
        if key not in self._rankings:
            rows = np.arange(len(self._vectors))
            self._rankings[key] = self.sort_rows(rows, query, k + SPARE_ROW_COUNT)
        return self.select_present_rows(self._rankings[key], write_count)

    def _split_query(self, query):
        return np.asarray(query, np.float64).reshape(-1, self._vectors.shape[1])

    def _get_exported_item(self, item_id):
        if (row := self._export.rows_by_id.get(item_id)) is None:
            return None
        return dict.fromkeys(["vector", *FIELD_NAMES], self._export.vectors[row])

    def _join_column(self, name):
        # Without attributes, a written item has no field sources, and no check reads its fields.
        written_rows = [item.get(name, item["vector"]) for item in self._written_items]
        return np.vstack([self._export.vectors, *written_rows])

    def _compute_lifetimes(self):
        """Returns for each row the first write count with it, and the first later one without."""
        start_counts = np.zeros(len(self._vectors), np.int32)
        end_counts = np.full(len(self._vectors), NEVER, np.int32)
        for item_id, history in self._histories.items():
            previous_row = self._export.rows_by_id.get(item_id, ABSENT_ROW)
            for write_count, row in zip(*history, strict=True):
                if previous_row >= 0:
                    end_counts[previous_row] = write_count
                if row >= 0:
                    start_counts[row] = write_count
                previous_row = row
        return start_counts, end_counts
