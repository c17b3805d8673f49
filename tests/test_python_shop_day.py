"""A shop's day under load: nightly builds from Parquet, 24 upserts, and both kinds of rollback.

Every answer is compared with a brute-force search of the version that it names.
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
from harness.upserts import read_manifest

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


def convert_to_model_b(shop):
    return replace(shop, vectors=shop.vectors[:, ::-1].copy())


class Pipeline:
    """Builds versions from Parquet, and remembers the catalog of each."""

    def __init__(self, store, directory):
        self.shops = {}
        self._written_ids = {}
        self._store = store
        self._directory = directory
        self._random = np.random.default_rng(2)

    def build_nightly(self, name, space, shop):
        self._build_from_parquet(name, space, shop, ["vector", "tags", *ATTRIBUTES], shard_count=12)
        self.shops[name] = shop

    def build_upsert(self, name, base, hour):
        """Changes about 2% of the listings: whole rows, prices and stock, or tags, in turn."""
        shop = self.shops[base]
        rows = self._random.choice(len(shop.ids), 140, replace=False)
        changed = select_rows(shop, rows[:120])
        deleted_ids = [shop.ids[row] for row in rows[120:]]
        others = select_rows(shop, self._random.choice(len(shop.ids), 120))
        if hour % 3 == 0:
            columns = ["vector", "tags", *ATTRIBUTES]
            noise = self._random.standard_normal(others.vectors.shape, dtype=np.float32)
            ids = changed.ids[:60] + [f"{name}/{row}" for row in range(60)]
            changed = replace(others, ids=ids, vectors=others.vectors + np.float32(0.3) * noise)
        elif hour % 3 == 1:
            columns = ["price", "stock"]
            attributes = changed.attributes | {name: others.attributes[name] for name in columns}
            changed = replace(changed, attributes=attributes)
        else:
            columns = ["tags"]
            changed = replace(changed, tags=others.tags)
        space = read_manifest(self._store, base)["space"]
        self._build_from_parquet(
            name, space, changed, columns, base=base, upsert=True, delete_ids=deleted_ids
        )
        self.shops[name] = apply_changes(shop, changed, deleted_ids)
        self._written_ids[name] = changed.ids

    def build_catch_up(self, name, base, upsert_names):
        """Gives the version `base` in model-b the changes of the upserts in model-a."""
        shop = convert_to_model_b(self.shops[upsert_names[-1]])
        written_ids = {sku for upsert in upsert_names for sku in self._written_ids[upsert]}
        changed = select_rows(shop, [row for row, sku in enumerate(shop.ids) if sku in written_ids])
        deleted_ids = sorted(set(self.shops[base].ids) - set(shop.ids))
        columns = ["vector", "tags", *ATTRIBUTES]
        self._build_from_parquet(
            name, "model-b", changed, columns, base=base, upsert=True, delete_ids=deleted_ids
        )
        self.shops[name] = shop

    def _build_from_parquet(self, name, space, shop, columns, **options):
        values = {"sku": shop.ids, "vector": list(shop.vectors), "tags": shop.tags}
        for attribute, array in shop.attributes.items():
            values[attribute] = pa.array(array.data, mask=np.ma.getmaskarray(array))
        table = pa.table(values).select(["sku", *columns])
        pq.write_to_dataset(
            table, self._directory / name, max_rows_per_file=2000, row_group_size=500
        )
        parquet.build_version_from_parquet(
            self._store.uri,
            name,
            space,
            self._directory / name,
            id_column="sku",
            vector_column="vector" if "vector" in columns else None,
            tag_column="tags" if "tags" in columns else None,
            attribute_columns=[column for column in columns if column in ATTRIBUTES],
            binary=BINARY,
            **options,
        )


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


def check_records(records, shops):
    @functools.cache
    def search_shop(version, row, condition):
        shop = shops[version]
        return select_rows(shop, shop.search_rows(QUERIES[row], K, **CONDITIONS[condition]))

    for row, condition, answer in records:
        expected = search_shop(answer.version, row, condition)
        # By id, because float32 may order two nearly equal scores the other way.
        order = [expected.ids.index(sku) for sku in answer.string_ids]
        assert sorted(order) == list(range(K))
        assert (np.diff(answer.scores) <= 0).all()
        np.testing.assert_allclose(answer.scores, expected.vectors[order] @ QUERIES[row], atol=1e-4)
        assert answer.attributes["price"].tolist() == expected.attributes["price"][order].tolist()


def run_day(pipeline, admin, wait_for_answers):
    def apply_upsert(name, hour):
        pipeline.build_upsert(name, admin.get_status().active.version, hour)
        admin.roll_out(name)
        wait_for_answers(name)

    for hour in range(24):
        apply_upsert(f"monday-{hour}", hour)
        if hour == 10:
            assert admin.roll_back().version == "monday-9"
            wait_for_answers("monday-9")
        if hour == 20:
            snapshot = convert_to_model_b(pipeline.shops["monday-20"])
            pipeline.build_nightly("tuesday", "model-b", snapshot)
            admin.roll_out("tuesday", hold=True)
    with pytest.raises(lockstep.FailedPreconditionError, match="deleted ones would return"):
        admin.activate_rollout("tuesday")
    pipeline.build_catch_up("tuesday-current", "tuesday", ["monday-21", "monday-22", "monday-23"])
    admin.roll_out("tuesday-current", hold=True)
    admin.activate_rollout("tuesday-current")
    wait_for_answers("tuesday-current")
    for hour in range(2):
        apply_upsert(f"tuesday-{hour}", hour)
    assert admin.roll_back(past_upserts=True, discard_upserts=True).version == "monday-23"
    wait_for_answers("monday-23")


def test_every_answer_of_a_day_is_that_of_its_version(store, start_cluster, tmp_path):
    cluster = start_cluster(servers=3)
    pipeline, records, stopped = Pipeline(store, tmp_path), [], threading.Event()
    addresses = lockstep.read_controller_addresses(cluster.cluster_file)
    with lockstep.AdminClient(addresses) as admin, ThreadPoolExecutor() as executor:
        pipeline.build_nightly(
            "monday", "model-a", select_rows(make_shop(ITEM_COUNT), range(ITEM_COUNT))
        )
        admin.roll_out("monday")
        loads = [executor.submit(send_queries, cluster, stopped, records) for _ in range(2)]

        def wait_for_answers(version):
            count = len(records) + 4 * len(QUERIES) * len(CONDITIONS)
            wait_until(
                lambda: len(records) >= count or any(load.done() for load in loads), "answers"
            )
            assert records[-1][2].version == version

        try:
            wait_for_answers("monday")
            run_day(pipeline, admin, wait_for_answers)
        finally:
            stopped.set()
            for load in loads:
                load.result()
    check_records(records, pipeline.shops)
    assert {answer.version for _, _, answer in records} == set(pipeline.shops) - {"tuesday"}
    manifests = [read_manifest(store, f"monday-{hour}") for hour in range(24)]
    assert sum(len(manifest["upsert"].get("merged_shards", [])) for manifest in manifests) >= 12
