"""The space check and the content gate judge an export against the catalog at its position."""

from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog
from harness.catalog import Catalog
from harness.known_issues import check_guarantee, mark_known_issue
from harness.write_calls import write_changes
from harness.writes import get_log_position, run_write
from lockstep import get_default_shards

ITEM_COUNT = 30_000
ALL_ROWS = np.arange(2 * ITEM_COUNT)
ROWS = ALL_ROWS[:ITEM_COUNT]
MARKED_ROWS = ROWS[::25]
VECTORS, EDITED_VECTORS = (make_catalog(len(ALL_ROWS), seed=seed).vectors for seed in range(2))
PROBES = make_catalog(8, seed=2).vectors


class Shop:
    """Has a cluster, and versions in which some rows have the tag "adult" and a discount."""

    def __init__(self, store, cluster, directory, layout):
        self.store = store
        self.cluster = cluster
        self.directory = directory
        self.has_string_ids = layout == "string ids"
        self.ids = np.array([f"sku-{row}" for row in ALL_ROWS]) if self.has_string_ids else ALL_ROWS
        # All marked rows are in shard 0.
        self.shards = np.minimum(ALL_ROWS % 25, 7) if layout == "assigned shards" else None

    def build_version(self, name, rows, marked_rows=MARKED_ROWS, vectors=VECTORS, **options):
        space = options.pop("space", "model-a")
        is_marked = np.isin(rows, marked_rows)
        regions = options.pop("regions", ALL_ROWS % 5)
        tags = [
            [f"region={regions[row]}", *["adult"] * int(flag)]
            for row, flag in zip(rows, is_marked, strict=True)
        ]
        shards = None if self.shards is None else self.shards[rows]
        options.setdefault("log_position", get_log_position(self.cluster))
        options |= {"probes": PROBES, "shards": 8}
        options["attribute"] = [
            self.save_attribute("discount", np.where(is_marked, 0.5, np.nan)),
            self.save_attribute("price", np.full(len(rows), options.pop("price", 1.0))),
        ]
        options["string_ids" if self.has_string_ids else "ids"] = self.list_ids(rows)
        catalog = Catalog(vectors[rows], None, shards=shards, tags=tags, space=space)
        self.store.run_build(name, catalog, **options)
        return name

    def save_attribute(self, name, values):
        np.save(self.directory / f"{name}.npy", values)
        return f"{name}={self.directory / name}.npy"

    def list_ids(self, rows):
        """Returns an array, or the path of a file of string ids."""
        if not self.has_string_ids:
            return self.ids[rows]
        path = self.directory / "ids.txt"
        path.write_text("".join(f"{item_id}\n" for item_id in self.ids[rows]))
        return path

    def write_rows(self, rows, vectors=None, **flags):
        flags["string_ids" if self.has_string_ids else "ids"] = self.list_ids(rows)
        if vectors is not None:
            flags |= {"space": "model-a", "vectors": vectors[rows], "probes": PROBES}
        run_write(self.cluster, **flags)

    def write_attribute(self, rows, name, value, **flags):
        self.write_rows(
            rows, attribute=self.save_attribute(name, np.full(len(rows), value)), **flags
        )

    def delete_rows(self, rows):
        run_write(self.cluster, delete_ids=self.list_ids(rows))

    def check_accepted(self, name):
        self.cluster.run_command("rollout", name, "--dry-run")

    def get_refusal(self, name):
        return self.cluster.run_command("rollout", name, "--dry-run", expected_status=1).stderr


@pytest.fixture
def empty_shop(request, store, start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    return Shop(store, cluster, tmp_path, getattr(request, "param", "integer ids"))


@pytest.fixture
def shop(empty_shop):
    empty_shop.cluster.run_command("rollout", empty_shop.build_version("base", ROWS))
    return empty_shop


in_each_layout = pytest.mark.parametrize(
    "empty_shop", ["integer ids", "string ids", "assigned shards"], indirect=True
)


@in_each_layout
def test_catalog_may_shrink_through_writes(shop):
    shop.build_version("early", ROWS[:10_000])
    assert "lost_items is 66.7%" in shop.get_refusal("early")
    shop.delete_rows(ROWS[10_000:])
    shop.check_accepted(shop.build_version("nightly", ROWS[:10_000]))
    shop.check_accepted(
        shop.build_version("refresh", ROWS[:10_000], base="base", refresh_shards="0-7")
    )
    error = shop.get_refusal(shop.build_version("truncated", ROWS[:5000]))
    assert "it has 5000 items, and active version base has 10000 at the export's" in error
    assert "revived_items is 66.7%" in shop.get_refusal(shop.build_version("stale", ROWS))


@in_each_layout
def test_catalog_may_grow_through_writes(shop):
    shop.build_version("older", ROWS, vectors=VECTORS * np.float32(1.01))
    # The new items have no tag "adult" and no discount, and fill every answer.
    vectors = VECTORS * np.where(ALL_ROWS < ITEM_COUNT, 1, 3).astype(np.float32)[:, None]
    shop.write_rows(ALL_ROWS[ITEM_COUNT:], vectors)
    for name, rows in [("truncated", ALL_ROWS[::2]), ("stale", ROWS), ("new", ALL_ROWS[30_000:])]:
        assert "lost_items is 50%" in shop.get_refusal(
            shop.build_version(name, rows, vectors=vectors)
        )
    # It has every new item, and lacks one old item more than the limit permits.
    shop.build_version("without-old-items", ALL_ROWS[15_001:], vectors=vectors)
    assert "lost_items is 25%" in shop.get_refusal("without-old-items")
    shop.cluster.run_command("rollout", shop.build_version("nightly", ALL_ROWS, vectors=vectors))
    shop.check_accepted("older")


@in_each_layout
def test_most_vectors_may_be_replaced_through_writes(shop):
    vectors = np.where((ALL_ROWS % 10 < 7)[:, None], EDITED_VECTORS, VECTORS)
    refresh = {"base": "base", "refresh_shards": "0-7"}
    assert "another space" in shop.get_refusal(shop.build_version("early", ROWS, vectors=vectors))
    with pytest.raises(AssertionError, match="is in another space"):
        shop.build_version("refresh", ROWS, vectors=vectors, **refresh)
    shop.write_rows(ROWS[ROWS % 10 < 7], vectors)
    shop.check_accepted(shop.build_version("nightly", ROWS, vectors=vectors))
    shop.check_accepted(shop.build_version("refresh", ROWS, vectors=vectors, **refresh))
    shop.build_version("other-model", ROWS, vectors=EDITED_VECTORS)
    assert "another space" in shop.get_refusal("other-model")
    assert "changed_vectors is " in shop.get_refusal(shop.build_version("stale", ROWS))


@in_each_layout
def test_written_items_are_checked(shop):
    tags = [[f"region={row % 5}", *["adult"] * int(row % 25 == 0)] for row in ROWS]
    shop.write_rows(ROWS, VECTORS, tags=tags)
    shop.write_attribute(ROWS, "price", 2.0)
    refresh = {"base": "base", "refresh_shards": "0-7"}
    shop.check_accepted(shop.build_version("nightly", ROWS))
    shop.check_accepted(shop.build_version("refresh", ROWS, **refresh))
    scaled_vectors = VECTORS * np.where(ALL_ROWS % 10 == 0, 1000, 1).astype(np.float32)[:, None]
    regions = np.random.default_rng(0).permutation(ALL_ROWS) % 5
    for message, name, rows, options in [
        ("lost_items is 96.7%", "truncated", ROWS[:1000], {}),
        ("lost_items is 96.7%", "truncated-refresh", ROWS[:1000], refresh),
        ("scaled_vectors is ", "scaled", ROWS, {"vectors": scaled_vectors}),
        ("another space", "other-model", ROWS, {"vectors": EDITED_VECTORS}),
        ("lost_attribute is 100%", "without-prices", ROWS, {"price": np.nan}),
        ("lost_tag is 100%", "without-tag", ROWS, {"marked_rows": []}),
        ("reassigned_tags is ", "shuffled", ROWS, {"regions": regions}),
    ]:
        assert message in shop.get_refusal(shop.build_version(name, rows, **options))


def test_export_must_have_the_tags_and_values_that_writes_added(empty_shop):
    empty_shop.cluster.run_command("rollout", empty_shop.build_version("base", ROWS, [0]))
    empty_shop.write_rows(MARKED_ROWS, tags=[["region=0", "adult"]] * len(MARKED_ROWS))
    empty_shop.write_attribute(MARKED_ROWS, "discount", 0.5)
    error = empty_shop.get_refusal(empty_shop.build_version("stale", ROWS, [0]))
    assert "lost_tag is 99.9%" in error and "lost_attribute is 99.9%" in error
    empty_shop.check_accepted(empty_shop.build_version("nightly", ROWS))


@in_each_layout
def test_export_may_include_writes_after_its_position(shop):
    position = get_log_position(shop.cluster)
    shop.delete_rows(ROWS[15_000:])
    shop.write_rows(ROWS[:10_000], EDITED_VECTORS)
    shop.write_attribute(ROWS[:15_000], "price", np.nan, clear_missing=True)
    shop.write_rows(ROWS[:10_000], VECTORS)
    shop.write_attribute(ROWS[:15_000], "price", 2.0)
    vectors = np.where((ALL_ROWS < 10_000)[:, None], EDITED_VECTORS, VECTORS)
    options = {"log_position": position, "vectors": vectors, "price": np.nan}
    shop.check_accepted(shop.build_version("during", ROWS[:15_000], **options))
    shop.check_accepted(shop.build_version("before", ROWS, log_position=position))
    shop.build_version("truncated", ROWS[:10_000], **options)
    assert "lost_items is 33.3%" in shop.get_refusal("truncated")


def test_later_writes_do_not_excuse_a_missing_column(shop):
    tags = [[f"region={row % 5}", *["adult"] * int(row % 25 == 0)] for row in ROWS]
    catalog = Catalog(VECTORS[ROWS], None, shards=None, tags=tags)
    discount = shop.save_attribute("discount", np.where(ROWS % 25 == 0, 0.5, np.nan))
    flags = {"ids": ROWS, "attribute": discount, "probes": PROBES, "log_position": 0}
    shop.store.run_build("without-prices", catalog, **flags)
    shop.write_attribute(ROWS, "price", 2.0)
    assert "lost_attribute is 100%" in shop.get_refusal("without-prices")


def test_export_may_lack_items_that_had_no_vector_in_its_space(shop, tmp_path):
    np.save(tmp_path / "probes.npy", PROBES)
    flags = ["--dimension", PROBES.shape[1], "--probes", tmp_path / "probes.npy"]
    shop.cluster.run_command("space", "create", "model-b", *flags)
    shop.write_rows(ROWS[15_000:], VECTORS)
    shop.check_accepted(shop.build_version("encoded", ROWS[:15_000], space="model-b"))
    shop.build_version("truncated", ROWS[:3000], space="model-b")
    assert "lost_items is 40%" in shop.get_refusal("truncated")


@in_each_layout
def test_export_may_lack_only_the_tags_and_values_that_writes_removed(shop):
    error = shop.get_refusal(shop.build_version("wiped", ROWS, []))
    assert "lost_tag is 100%" in error and "lost_attribute is 100%" in error
    tags = [[f"region={row % 5}"] for row in MARKED_ROWS]
    shop.write_rows(MARKED_ROWS, tags=tags)
    error = shop.get_refusal(shop.build_version("without-tags", ROWS, []))
    assert "lost_tag" not in error and "lost_attribute is 100%" in error
    shop.write_attribute(MARKED_ROWS, "discount", np.nan, clear_missing=True)
    shop.check_accepted(shop.build_version("nightly", ROWS, []))


@in_each_layout
def test_writes_may_delete_the_items_of_a_tag_and_an_attribute(shop):
    deleted_rows, kept_rows = np.split(MARKED_ROWS, [900])
    shop.delete_rows(deleted_rows)
    rows = np.setdiff1d(ROWS, deleted_rows)
    shop.check_accepted(shop.build_version("nightly", rows, kept_rows))
    assert "lost_attribute is 100%" in shop.get_refusal(shop.build_version("wiped", rows, []))
    shop.delete_rows(kept_rows)
    shop.check_accepted(shop.build_version("deleted", np.setdiff1d(ROWS, MARKED_ROWS), []))


def test_write_of_one_field_leaves_the_rest_of_an_item_checked(shop):
    shop.write_attribute(ROWS, "price", 2.0)
    regions = np.random.default_rng(0).permutation(ALL_ROWS) % 5
    assert "lost_items is 50%" in shop.get_refusal(shop.build_version("truncated", ROWS[:15_000]))
    assert "lost_attribute is 100%" in shop.get_refusal(shop.build_version("wiped", ROWS, []))
    shop.build_version("shuffled", ROWS, regions=regions)
    assert "reassigned_tags is " in shop.get_refusal("shuffled")
    shop.write_rows(ROWS, tags=[[f"region={regions[row]}"] for row in ROWS], tag_field="region")
    shop.check_accepted(shop.build_version("moved", ROWS, regions=regions))
    error = shop.get_refusal(shop.build_version("moved-and-wiped", ROWS, [], regions=regions))
    assert "lost_tag is 100%" in error


def test_attribute_of_a_few_items_may_vanish(empty_shop):
    empty_shop.cluster.run_command("rollout", empty_shop.build_version("base", ROWS[:4000], [1, 2]))
    empty_shop.check_accepted(empty_shop.build_version("nightly", ROWS[:4000], []))


def test_tag_may_lose_five_sixths_of_a_small_share(empty_shop):
    empty_shop.cluster.run_command("rollout", empty_shop.build_version("base", ROWS, ROWS[::48]))
    error = empty_shop.get_refusal(empty_shop.build_version("nightly", ROWS, ROWS[::288]))
    assert "lost_attribute is 83" in error and "lost_tag" not in error


@pytest.mark.parametrize("repair", ["delete", "replace"])
def test_dead_rows_do_not_excuse_extreme_norms(empty_shop, repair):
    def build_version(name, rows, scaled_rows):
        factors = np.where(np.isin(ALL_ROWS, scaled_rows), 1000, 1).astype(np.float32)
        return empty_shop.build_version(name, rows, vectors=VECTORS * factors[:, None])

    empty_shop.cluster.run_command("rollout", build_version("base", ROWS, ROWS[:10]))
    if repair == "delete":
        empty_shop.delete_rows(ROWS[:10])
    else:
        empty_shop.write_rows(ROWS[:10_000], VECTORS)
    for name, scaled_rows in [("first-rows", ROWS[10:20]), ("unwritten-rows", ROWS[-10:])]:
        error = empty_shop.get_refusal(build_version(name, ROWS[10:], scaled_rows))
        assert "extreme_norms" in error


def test_updates_do_not_excuse_a_truncated_refresh_of_one_assigned_shard(
    store, start_cluster, tmp_path
):
    shop = Shop(store, start_cluster(nodes=1, replicas=1, routers=1), tmp_path, "assigned shards")
    shop.cluster.run_command("rollout", shop.build_version("base", ROWS))
    shop.write_attribute(MARKED_ROWS[-20:], "price", 2.0)
    shop.build_version("truncated", MARKED_ROWS[:10], base="base", refresh_shards=0)
    assert "lost_items_of_changed_shards" in shop.get_refusal("truncated")


@pytest.mark.parametrize(
    "update",
    [
        {"add_tags": ["sale"]},
        {"clear_tags": True, "keep_tag_fields": ["*"], "add_tags": ["region=0"]},
    ],
)
def test_later_writes_excuse_only_the_tags_that_they_replace(shop, update):
    shop.build_version("unmarked", ROWS, [0])
    write_changes(shop.cluster, *({"update": {"id": str(row)} | update} for row in MARKED_ROWS))
    assert "lost_tag is" in shop.get_refusal("unmarked")


def test_export_may_lack_written_tags_of_a_field_that_no_version_has(store, start_cluster):
    """Tags reach every alias, also one whose exports have none."""
    store.build_version("v1", make_catalog())
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    write_changes(cluster, {"update": {"id": "1", "add_tags": ["category=toys", "sale"]}})
    store.build_version("v2", make_catalog(), log_position=get_log_position(cluster))
    cluster.run_command("rollout", "v2")


def test_later_vectors_excuse_absent_items_only_with_all_their_fields(shop):
    rows = ROWS[np.array(get_default_shards(ROWS, 8)) == 0]
    shop.build_version("truncated", rows[:10], base="base", refresh_shards=0)
    shop.write_rows(rows, VECTORS)
    assert "lost_items_of_changed_shards" in shop.get_refusal("truncated")
    shop.write_rows(rows, tags=[[f"region={row % 5}"] for row in rows])
    shop.write_attribute(rows, "discount", np.nan, clear_missing=True)
    assert "lost_items_of_changed_shards" in shop.get_refusal("truncated")
    shop.write_attribute(rows, "price", 2.0)
    shop.check_accepted("truncated")


@pytest.mark.parametrize("first_written_id", [0, 3000], ids=["edited", "created"])
def test_refresh_with_another_model_in_written_rows_is_refused(
    store, start_cluster, first_written_id
):
    ids = np.arange(max(3000, first_written_id + 450))
    is_written = (ids >= first_written_id) & (ids < first_written_id + 450)
    catalog = Catalog(VECTORS[ids], ids, shards=None)
    store.run_build("v1", catalog.select_rows(ids[:3000]), shards=4)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    dimension = VECTORS.shape[1]
    cluster.run_command("space", "create", "model-a", "--dimension", dimension, "--unverified")
    vectors = np.where(is_written[:, None], EDITED_VECTORS[ids], catalog.vectors)
    run_write(cluster, space="model-a", ids=ids[is_written], vectors=vectors[is_written])
    flags = {"base": "v1", "refresh_shards": "0-3", "log_position": get_log_position(cluster)}
    store.run_build("intact", replace(catalog, vectors=vectors), **flags)
    rotation = np.linalg.qr(np.random.default_rng(0).standard_normal((dimension, dimension)))[0]
    vectors[is_written] = vectors[is_written] @ rotation
    result = store.run_build(
        "mixed", replace(catalog, vectors=vectors), expected_status=None, **flags
    )
    if result.returncode == 0:
        result = cluster.run_command("rollout", "mixed", "--dry-run", expected_status=None)
    assert result.returncode != 0, "a refresh with 450 rotated rows is accepted"
    assert "another space" in result.stderr


def test_write_of_one_tag_column_keeps_a_new_column_of_an_unstaged_version(store, start_cluster):
    catalog = replace(make_catalog(1000), tags=[["new"]] * 1000)
    store.build_version("v1", catalog, tag_field="*labels")
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    catalog = replace(catalog, tags=[["new", "adult"], ["new"]] * 500)
    flags = {"tag_field": ["*labels", "*warnings"], "log_position": get_log_position(cluster)}
    store.build_version("v2", catalog, **flags)
    run_write(cluster, ids=np.array([0]), tags=[["sale"]], tag_field="*labels")
    cluster.run_command("rollout", "v2")

    def list_tagged_ids(tag):
        return list(cluster.search(catalog.vectors[0], 1000, filter={"all_of": [tag]}).ids)

    assert list_tagged_ids("sale") == [0] and 2 in list_tagged_ids("adult")
    assert 0 in list_tagged_ids("adult"), "item 0 has lost the tag of column warnings"
    assert 0 not in list_tagged_ids("new")
    run_write(cluster, ids=np.array([0]), tags=[["sale"]], tag_field=["*labels", "*warnings"])
    assert 0 not in list_tagged_ids("adult")


@mark_known_issue("no file records the column of a tag without a prefix")
def test_write_keeps_a_tag_that_an_old_and_a_new_column_share(store, start_cluster):
    catalog = replace(make_catalog(1000), tags=[["new"], ["adult"]] * 500)
    store.build_version("v1", catalog, tag_field="*labels")
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    catalog = replace(catalog, tags=[["new", "adult"], ["adult"]] * 500)
    flags = {"tag_field": ["*labels", "*warnings"], "log_position": get_log_position(cluster)}
    store.build_version("v2", catalog, **flags)
    run_write(cluster, ids=np.array([0]), tags=[["sale"]], tag_field="*labels")
    cluster.run_command("rollout", "v2")
    ids = cluster.search(catalog.vectors[0], 1000, filter={"all_of": ["adult"]}).ids
    check_guarantee(0 in ids, "item 0 has lost the tag of column warnings")


def test_written_items_keep_the_tags_of_fields_that_no_manifest_lists(store, start_cluster):
    """A manifest lists the first 256 fields that the build has found."""
    rows = ROWS[:1000]

    def build_version(name, has_zones):
        tags = [
            [f"f{row % 300}=1", "new", "sale", *[f"zone={row % 5}"] * has_zones] for row in rows
        ]
        catalog = replace(make_catalog(len(rows)), tags=tags)
        store.build_version(name, catalog, log_position=log_position)

    log_position = 0
    build_version("v1", has_zones=True)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    write_changes(cluster, *({"update": {"id": str(row), "add_tags": ["new"]}} for row in rows))
    log_position = get_log_position(cluster)
    build_version("intact", has_zones=True)
    cluster.run_command("rollout", "intact", "--dry-run")
    build_version("without-zones", has_zones=False)
    result = cluster.run_command("rollout", "without-zones", "--dry-run", expected_status=1)
    assert "lost_tag is" in result.stderr
