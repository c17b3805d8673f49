"""A shop's day under load: nightly builds and 26 writes from Parquet, a backfill and a rollback.

Every answer is compared with a brute-force search of the catalog at the position that it names.
"""

import functools
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import lockstep
import numpy as np
import pytest
from harness import wait_until
from harness.binary import BINARY
from harness.shop import Shop, make_shop

pa = pytest.importorskip("pyarrow")
pq = pytest.importorskip("pyarrow.parquet")
parquet = pytest.importorskip("lockstep.parquet")

ITEM_COUNT = 6000
K = 50
ATTRIBUTES = ["price", "seller", "stock"]
QUERIES = np.random.default_rng(1).standard_normal((4, 16), dtype=np.float32)
IN_STOCK = lockstep.TagFilter(
    none_of=["color=0"], ranges=[lockstep.Range("price", 19.99, 80), lockstep.Range("stock", min=1)]
)
PROBES = np.random.default_rng(3).standard_normal((8, 16), dtype=np.float32)
ALL_COLUMNS = ["vector", "tags", *ATTRIBUTES]
CONDITIONS = [{}, {"filter": IN_STOCK, "group_limit": lockstep.GroupLimit("seller", 3)}]


def select_rows(shop, rows):
    return Shop(
        shop.vectors[rows],
        [shop.ids[row] for row in rows],
        [shop.tags[row] for row in rows],
        {name: shop.attributes[name][rows] for name in ATTRIBUTES},
    )


def apply_changes(shop, changed, deleted_ids):
    removed_ids = {*changed.ids, *deleted_ids}
    kept = select_rows(shop, [row for row, sku in enumerate(shop.ids) if sku not in removed_ids])
    return Shop(
        np.concatenate([kept.vectors, changed.vectors]),
        kept.ids + changed.ids,
        kept.tags + changed.tags,
        {
            name: np.ma.concatenate([kept.attributes[name], changed.attributes[name]])
            for name in ATTRIBUTES
        },
    )


def convert_to_space(vectors, space):
    return vectors if space == "model-a" else vectors[:, ::-1].copy()


class Pipeline:
    """Builds and writes from Parquet, and records the catalog at each log position."""

    def __init__(self, cluster, admin, directory):
        self._cluster = cluster
        self._admin = admin
        self._directory = directory
        self._random = np.random.default_rng(2)
        self._source_numbers = itertools.count()
        self.shop = select_rows(make_shop(ITEM_COUNT), range(ITEM_COUNT))
        # By position: the catalog in model-a, and by space the ids without a vector.
        self.states = {0: (self.shop, {"model-a": set(), "model-b": set()})}

    def build_nightly(self, name, space):
        position = self._admin.get_log_position()
        source, options = self._save_parquet(self.shop, space, ALL_COLUMNS)
        parquet.build_version_from_parquet(
            self._cluster.store.uri,
            name,
            space,
            source,
            log_position=position,
            shard_count=12,
            **options,
        )
        self._record_state(position, {space: set()})

    def write_changes(self, hour, space):
        """Changes about 2% of the listings: whole rows, prices and stock, or tags, in turn."""
        shop = self.shop
        rows = self._random.choice(len(shop.ids), 140, replace=False)
        changed = select_rows(shop, rows[:120])
        deleted_ids = [shop.ids[row] for row in rows[120:]]
        others = select_rows(shop, self._random.choice(len(shop.ids), 120))
        if hour % 3 == 0:
            columns = ALL_COLUMNS
            noise = self._random.standard_normal(others.vectors.shape, dtype=np.float32)
            ids = changed.ids[:60] + [f"{hour}/{row}" for row in range(60)]
            changed = replace(others, ids=ids, vectors=others.vectors + np.float32(0.3) * noise)
        elif hour % 3 == 1:
            columns = ["price", "stock"]
            attributes = changed.attributes | {name: others.attributes[name] for name in columns}
            changed = replace(changed, attributes=attributes)
        else:
            columns = ["tags"]
            changed = replace(changed, tags=others.tags)
        position = self._write_rows(
            changed, space, columns, delete_ids=deleted_ids, clear_missing=True
        )
        self.shop = apply_changes(shop, changed, deleted_ids)
        encoded_ids = set(changed.ids) if "vector" in columns else set()
        missing_ids = {
            name: (ids - encoded_ids if name == space else ids | encoded_ids) - set(deleted_ids)
            for name, ids in self.states[max(self.states)][1].items()
        }
        self._record_state(position, missing_ids)

    def backfill_vectors(self, space):
        missing = self._admin.list_missing_vectors(space)
        assert missing.ids and set(missing.ids) == self.states[max(self.states)][1][space]
        rows = select_rows(self.shop, [self.shop.ids.index(sku) for sku in missing.ids])
        position = self._write_rows(
            rows, space, ["vector"], add_vectors=True, if_unchanged_since=missing.log_position
        )
        self._record_state(position, {space: set()})

    def _record_state(self, position, missing_ids):
        self.states[position] = (self.shop, self.states[max(self.states)][1] | missing_ids)

    def _write_rows(self, shop, space, columns, **options):
        source, column_options = self._save_parquet(shop, space, columns)
        options |= column_options | {"cluster": self._cluster.cluster_file}
        return parquet.write_from_parquet(space, source, **options)

    def _save_parquet(self, shop, space, columns):
        """Returns the directory, and the options that read it."""
        vectors = list(convert_to_space(shop.vectors, space))
        values = {"sku": shop.ids, "vector": vectors, "tags": shop.tags}
        for attribute, array in shop.attributes.items():
            values[attribute] = pa.array(array.data, mask=np.ma.getmaskarray(array))
        table = pa.table(values).select(["sku", *columns])
        source = self._directory / f"source-{next(self._source_numbers)}"
        pq.write_to_dataset(table, source, max_rows_per_file=2000, row_group_size=500)
        return source, {
            "id_column": "sku",
            "vector_column": "vector" if "vector" in columns else None,
            "probes": convert_to_space(PROBES, space) if "vector" in columns else None,
            "tag_column": "tags" if "tags" in columns else None,
            "attribute_columns": [column for column in columns if column in ATTRIBUTES],
            "binary": BINARY,
        }


def send_queries(cluster, stopped, records):
    """Any failed query ends this function with its error."""
    requests = itertools.cycle(itertools.product(range(len(QUERIES)), range(len(CONDITIONS))))
    with lockstep.Client(
        lockstep.read_router_addresses(cluster.cluster_file), timeout_s=10
    ) as client:
        while not stopped.wait(0.002):
            row, condition = next(requests)
            vectors = dict.fromkeys(["model-a", "model-b"], QUERIES[row])
            answer = client.search(vectors, K, return_attributes=["price"], **CONDITIONS[condition])
            records.append((row, condition, answer))


def check_records(records, states):
    @functools.cache
    def search_shop(position, space, row, condition):
        shop, missing_ids = states[position]
        shop = replace(shop, vectors=convert_to_space(shop.vectors, space))
        conditions = CONDITIONS[condition] | {"exclude_ids": missing_ids[space]}
        return select_rows(shop, shop.search_rows(QUERIES[row], K, **conditions))

    for row, condition, answer in records:
        position = max(position for position in states if position <= answer.log_position)
        expected = search_shop(position, answer.space, row, condition)
        # By id, because float32 may order two nearly equal scores the other way.
        order = [expected.ids.index(sku) for sku in answer.string_ids]
        assert sorted(order) == list(range(K))
        assert (np.diff(answer.scores) <= 0).all()
        np.testing.assert_allclose(answer.scores, expected.vectors[order] @ QUERIES[row], atol=1e-4)
        assert answer.attributes["price"].tolist() == expected.attributes["price"][order].tolist()


def run_day(pipeline, admin, wait_for_answers):
    for hour in range(24):
        pipeline.write_changes(hour, "model-a")
        wait_for_answers("monday")
        if hour == 20:
            pipeline.build_nightly("tuesday", "model-b")
            admin.roll_out("tuesday", hold=True)
    pipeline.backfill_vectors("model-b")
    admin.activate_rollout("tuesday")
    wait_for_answers("tuesday")
    for hour in range(24, 26):
        pipeline.write_changes(hour, "model-b")
        wait_for_answers("tuesday")
    assert admin.roll_back(from_version="tuesday").version == "monday"
    wait_for_answers("monday")
    pipeline.backfill_vectors("model-a")
    wait_for_answers("monday")


def test_every_answer_of_a_day_is_that_of_its_version_and_position(start_cluster, tmp_path):
    cluster = start_cluster(servers=3)
    records, stopped = [], threading.Event()
    addresses = lockstep.read_controller_addresses(cluster.cluster_file)
    with lockstep.AdminClient(addresses) as admin, ThreadPoolExecutor() as executor:
        pipeline = Pipeline(cluster, admin, tmp_path)
        pipeline.build_nightly("monday", "model-a")
        admin.roll_out("monday")
        loads = [executor.submit(send_queries, cluster, stopped, records) for _ in range(2)]

        def wait_for_answers(version):
            count = len(records) + 4 * len(QUERIES) * len(CONDITIONS)
            wait_until(
                lambda: len(records) >= count or any(load.done() for load in loads), "answers"
            )
            answer = records[-1][2]
            assert answer.version == version and answer.log_position >= max(pipeline.states)

        try:
            wait_for_answers("monday")
            run_day(pipeline, admin, wait_for_answers)
        finally:
            stopped.set()
            for load in loads:
                load.result()
    check_records(records, pipeline.states)
