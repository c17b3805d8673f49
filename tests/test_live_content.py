"""The content gate counts the live rows of a version with deltas."""

import lockstep
import numpy as np
import pytest
from harness import make_catalog
from harness.binary import BINARY

ITEM_COUNT = 30_000
VECTORS = make_catalog(ITEM_COUNT).vectors
ROWS = np.arange(ITEM_COUNT)
MARKED_ROWS = ROWS[::25]


class Shop:
    """Builds versions in which some rows have the tag "adult" and a discount."""

    def __init__(self, store, ids):
        self.store = store
        self.ids = ids

    def build_version(self, name, rows, marked_rows, **options):
        is_marked = np.isin(rows, marked_rows)
        lockstep.build_version(
            self.store.uri,
            name,
            "model-a",
            VECTORS[rows],
            ids=self.ids[rows],
            tags=[["listed", *["adult"] * int(flag)] for flag in is_marked],
            attributes={"discount": np.where(is_marked, 0.5, np.nan)},
            shard_count=8,
            binary=BINARY,
            **options,
        )
        return name

    def build_upsert(self, name, base, rows, marked_rows, **options):
        options |= {"base": base, "upsert": True, "max_merged_shards": 0}
        return self.build_version(name, rows, marked_rows, **options)


@pytest.fixture(params=["integer ids", "string ids"])
def shop(request, store):
    ids = ROWS if request.param == "integer ids" else np.array([f"sku-{row}" for row in ROWS])
    shop = Shop(store, ids)
    shop.build_version("base", ROWS, MARKED_ROWS)
    return shop


@pytest.fixture
def cluster(shop, start_cluster):
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "base")
    return cluster


def test_upsert_that_removes_a_tag_and_an_attribute_is_rejected(shop, cluster):
    base = "base"
    # The second time, the marked rows are in deltas.
    for step in range(2):
        name = shop.build_upsert(f"wiped-{step}", base, MARKED_ROWS, [])
        error = cluster.run_command("rollout", name, expected_status=1).stderr
        assert "lost_tag is 100%" in error and "lost_attribute is 100%" in error
        base = shop.build_upsert(f"rewritten-{step}", base, ROWS[::5], MARKED_ROWS)
        cluster.run_command("rollout", base)


def test_full_version_with_the_live_content_is_accepted(shop, cluster):
    shop.build_upsert("wiped", "base", MARKED_ROWS, [])
    cluster.run_command("rollout", "wiped", "--accept-content-change")
    cluster.run_command("rollout", shop.build_version("nightly", ROWS, []))


def test_upsert_may_delete_the_items_of_a_tag(shop, cluster):
    deleted_ids = shop.ids[MARKED_ROWS]
    shop.build_upsert("deleted", "base", ROWS[1:3], [], delete_ids=deleted_ids)
    cluster.run_command("rollout", "deleted")
    cluster.run_command("rollout", shop.build_version("nightly", ROWS[ROWS % 25 != 0], []))


def test_attribute_of_a_few_items_may_vanish(store, start_cluster):
    shop = Shop(store, ROWS)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", shop.build_version("base", ROWS[:4000], [1, 2]))
    cluster.run_command("rollout", shop.build_version("nightly", ROWS[:4000], []))


def test_upsert_may_delete_the_items_of_an_attribute_in_a_small_shard(store, start_cluster):
    shop = Shop(store, ROWS)
    shards = np.where(np.isin(ROWS, MARKED_ROWS), 0, 1)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command(
        "rollout", shop.build_version("base", ROWS, MARKED_ROWS, shard_assignment=shards)
    )
    deleted_rows, kept_rows = np.split(MARKED_ROWS, [900])
    shop.build_upsert("wiped", "base", kept_rows, [], delete_ids=deleted_rows)
    error = cluster.run_command("rollout", "wiped", expected_status=1).stderr
    assert "lost_attribute is 100%" in error
    shop.build_upsert("deleted", "base", ROWS[1:3], [], delete_ids=deleted_rows)
    cluster.run_command("rollout", "deleted")


def test_tag_may_lose_five_sixths_of_a_small_share(store, start_cluster):
    shop = Shop(store, ROWS)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", shop.build_version("base", ROWS, ROWS[::48]))
    shop.build_version("nightly", ROWS, ROWS[::288])
    error = cluster.run_command("rollout", "nightly", expected_status=1).stderr
    assert "lost_attribute is 83" in error and "lost_tag" not in error


@pytest.mark.parametrize("repair", ["delete", "replace"])
def test_dead_rows_do_not_excuse_extreme_norms(store, start_cluster, repair):
    def build_version(name, rows, scaled_rows, **options):
        vectors = VECTORS * np.where(np.isin(ROWS, scaled_rows), 1000, 1)[:, None]
        options |= {"ids": rows, "shard_count": 8, "binary": BINARY}
        lockstep.build_version(store.uri, name, "model-a", vectors[rows], **options)
        return name

    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", build_version("base", ROWS, ROWS[:10]))
    options = {"base": "base", "upsert": True, "max_merged_shards": 0}
    if repair == "delete":
        build_version("repaired", ROWS[-1:], [], delete_ids=ROWS[:10], **options)
    else:
        build_version("repaired", ROWS[:10_000], [], **options)
    cluster.run_command("rollout", "repaired")
    build_version("nightly", ROWS[10:], ROWS[10:20])
    assert "extreme_norms" in cluster.run_command("rollout", "nightly", expected_status=1).stderr
