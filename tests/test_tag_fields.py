"""A write with --tag-field replaces no tag of another field."""

from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog, run_lockstep
from harness.writes import get_log_position, run_write

ITEM_COUNT = 300
FIELDS = ["category", "stock"]
CATALOG = make_catalog(ITEM_COUNT, tags=[["category=bags", "stock=yes"]] * ITEM_COUNT)
MARKED = replace(CATALOG, tags=[[*CATALOG.tags[0], "adult"], *CATALOG.tags[1:]])


def activate_version(start_cluster, name):
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", name, "--force")
    return cluster


def find_ids(cluster, **tag_filter):
    return sorted(cluster.search(CATALOG.vectors[0], ITEM_COUNT, filter=tag_filter).ids)


def build_marked_version(store, kind):
    """Publishes the version "marked", whose first item has a tag outside of FIELDS."""
    base = store.build_version("base", CATALOG, tag_field=FIELDS)
    if kind == "full":
        store.build_version("marked", MARKED, tag_field=FIELDS)
    elif kind == "refresh":
        store.build_refresh("marked", base, MARKED, [MARKED.shards[0]])
    else:
        store.run_build("marked", CATALOG, step="prepare", shards=6, tag_field=FIELDS)
        for shard in range(6):
            rows = MARKED if shard == MARKED.shards[0] else CATALOG
            store.run_build("marked", rows, step="shards", only_shards=shard, tag_field=FIELDS)
        run_lockstep("build", "--store", store.uri, "--version=marked", "--step=publish")


@pytest.mark.parametrize("kind", ["full", "refresh", "write", "split"])
def test_write_of_one_field_keeps_a_tag_without_a_field(store, start_cluster, kind):
    if kind == "write":
        cluster = activate_version(start_cluster, store.build_version("base", CATALOG).name)
        run_write(cluster, ids=MARKED.ids[:1], tags=MARKED.tags[:1])
    else:
        build_marked_version(store, kind)
        cluster = activate_version(start_cluster, "marked")
    run_write(cluster, ids=MARKED.ids[:1], tags=[["stock=no"]], tag_field="stock")
    tags = ["adult", "category=bags", "stock=no"]
    assert find_ids(cluster, all_of=tags, none_of=["stock=yes"]) == [0]


def test_split_build_records_the_columns_without_a_prefix(store, start_cluster):
    store.run_build("v1", CATALOG, step="prepare", shards=6)
    store.run_build("v1", CATALOG, step="shards", only_shards="0-5", tag_field=["*a", "*b"])
    run_lockstep("build", "--store", store.uri, "--version=v1", "--step=publish")
    cluster = activate_version(start_cluster, "v1")
    error = run_write(cluster, 1, ids=CATALOG.ids[:1], tags=[["new"]], tag_field="*a").stderr
    assert "also needs --tag-field *b" in error


def test_prefixed_column_of_a_held_version_does_not_change_a_write(store, start_cluster):
    catalog = make_catalog(ITEM_COUNT, tags=[["new", "promo=spring"]] * ITEM_COUNT)
    store.build_version("v1", catalog, tag_field="*labels")
    store.build_version("v2", catalog, tag_field=["*labels", "promo"])
    cluster = activate_version(start_cluster, "v1")
    cluster.run_command("rollout", "v2", "--hold")
    tags = [["new"], ["new", "promo=summer"]]
    run_write(cluster, ids=catalog.ids[:2], tags=tags, tag_field="*labels")
    assert find_ids(cluster, none_of=["promo=spring"]) == [0, 1]
    assert find_ids(cluster, all_of=["promo=summer"]) == [1]
    cluster.run_command("activate", "v2")
    assert find_ids(cluster, none_of=["promo=spring"]) == []


def test_content_gate_expects_the_fields_that_a_column_write_keeps(store, start_cluster):
    def build_version(name, tags, **flags):
        catalog = make_catalog(3000, tags=[tags] * 3000)
        store.build_version(name, catalog, tag_field=["*labels", "stock"], **flags)
        return catalog

    catalog = build_version("v1", ["old", "stock=yes"])
    cluster = activate_version(start_cluster, "v1")
    run_write(cluster, ids=catalog.ids, tags=[["new"]] * 3000, tag_field="*labels")
    build_version("v2", ["new"], log_position=get_log_position(cluster))
    assert "stock=yes" in cluster.run_command("rollout", "v2", expected_status=1).stderr
    build_version("v3", ["new", "stock=yes"], log_position=get_log_position(cluster))
    cluster.run_command("rollout", "v3")


def test_line_with_only_derived_tags_replaces_the_others(store, start_cluster):
    store.build_version("v1", CATALOG, derived_tag_field="category")
    cluster = activate_version(start_cluster, "v1")
    dimension = CATALOG.vectors.shape[1]
    cluster.run_command(
        "space", "create", CATALOG.space, f"--dimension={dimension}", "--unverified"
    )
    row = {"ids": CATALOG.ids[:1], "vectors": CATALOG.vectors[:1], "space": CATALOG.space}
    run_write(cluster, tags=[["category=hats"]], **row)
    assert find_ids(cluster, all_of=["category=hats"], none_of=["stock=yes"]) == [0]


def test_field_name_is_normalized_like_its_tags(store, start_cluster):
    field = "gro\u0308sse"
    store.build_version("v1", replace(CATALOG, tags=[[f"{field}=1"]] * ITEM_COUNT))
    cluster = activate_version(start_cluster, "v1")
    run_write(cluster, ids=CATALOG.ids[:1], tags=[[f"{field}=2"]], tag_field=field)
    assert find_ids(cluster, none_of=[f"{field}=1"]) == [0]


@pytest.mark.parametrize("base_fields", [FIELDS, []])
def test_write_of_one_field_refuses_a_value_of_another(store, start_cluster, base_fields):
    store.build_version("v1", CATALOG, tag_field=base_fields)
    cluster = activate_version(start_cluster, "v1")
    flags = {"ids": CATALOG.ids[:2], "tags": [["stock=no"], ["stock=no", "category=hats"]]}
    error = run_write(cluster, 1, tag_field="stock", **flags).stderr
    assert "category=hats" in error and "add --tag-field 'category'" in error
    assert find_ids(cluster, all_of=["stock=no"]) == []
    run_write(cluster, tag_field=FIELDS, **flags)
    assert find_ids(cluster, none_of=["category=bags"]) == [1]
    assert find_ids(cluster, all_of=["category=hats"]) == [1]


@pytest.mark.parametrize("base_fields", [FIELDS, []])
def test_write_with_a_misspelt_field_is_refused(store, start_cluster, base_fields):
    store.build_version("v1", CATALOG, tag_field=base_fields)
    cluster = activate_version(start_cluster, "v1")
    position = get_log_position(cluster)
    flags = {"ids": CATALOG.ids[:1], "tags": [[]], "clear_missing": True}
    error = run_write(cluster, 1, tag_field="stok", **flags).stderr
    assert '--tag-field "stok"' in error and "the fields are" in error
    assert get_log_position(cluster) == position
    run_write(cluster, tag_field="stock", **flags)
    assert find_ids(cluster, all_of=["category=bags"], none_of=["stock=yes"]) == [0]


@pytest.mark.parametrize("field", ["stok", "stocks", "stick", "sotck", "STOCK"])
def test_misspelt_field_is_refused(store, field):
    store.build_version("base", CATALOG)
    sample = CATALOG.select_rows(np.arange(100))
    store.run_build("split", sample, step="prepare", shards=6, total_items=ITEM_COUNT)
    for name, flags in [
        ("full", {}),
        ("refresh", {"base": "base", "refresh_shards": "0-5"}),
        ("split", {"step": "shards", "only_shards": "0-5"}),
    ]:
        result = store.run_build(name, CATALOG, tag_field=field, expected_status=1, **flags)
        assert "correct it to --tag-field stock" in result.stderr
        store.run_build(name, CATALOG, tag_field=[field, "stock"], **flags)


def test_worker_whose_part_has_only_a_similar_field_is_accepted(store):
    catalog = replace(CATALOG, tags=[["stock_de=1"]] * ITEM_COUNT)
    store.run_build("split", catalog, step="prepare", shards=6, total_items=ITEM_COUNT)
    part = catalog.select_rows(np.flatnonzero(catalog.shards == 0))
    store.run_build("split", part, step="shards", only_shards="0", tag_field="stock_dk")


@pytest.mark.parametrize("field", ["stok", "stock_dk"])
def test_publish_checks_the_fields_of_workers_with_parts(store, field):
    # Only the last shard has the field stock_dk.
    tags = [["stock=yes", "stock_dk=1" if shard == 5 else "stock_de=1"] for shard in CATALOG.shards]
    catalog = replace(CATALOG, tags=tags)
    store.run_build("split", catalog, step="prepare", shards=6, total_items=ITEM_COUNT)

    def build_and_publish(tag_field, expected_status):
        for shard in range(6):
            part = catalog.select_rows(np.flatnonzero(catalog.shards == shard))
            store.run_build("split", part, step="shards", only_shards=shard, tag_field=tag_field)
        arguments = ["build", "--store", store.uri, "--version=split", "--step=publish"]
        return run_lockstep(*arguments, expected_status=expected_status).stderr

    if field == "stok":
        assert "correct it to --tag-field stock," in build_and_publish(field, 1)
        field = "stock"
    build_and_publish(field, 0)


def test_empty_field_with_a_similar_name_is_accepted(store):
    catalog = replace(CATALOG, tags=[["category1=bags"]] * ITEM_COUNT)
    store.build_version("v1", catalog, tag_field="category1")
    store.build_version("v2", catalog, tag_field=["category1", "category2"])
    # A refresh must list a field of its base, also if its own rows have only a similar one.
    store.build_version("v3", CATALOG, tag_field="category")
    store.run_build("v4", catalog, base="v3", refresh_shards="0-5", tag_field="category")


@pytest.mark.parametrize("base_fields", [[*FIELDS, "sale"], []])
def test_field_of_a_version_or_an_earlier_write_may_be_cleared(store, start_cluster, base_fields):
    store.build_version("v1", CATALOG, tag_field=base_fields)
    cluster = activate_version(start_cluster, "v1")
    steps = [("stock", []), ("stock", []), ("sale", ["sale=yes"]), ("sale", [])]
    for field, tags in ([("sale", [])] if base_fields else []) + steps:
        flags = {"ids": CATALOG.ids, "tags": [tags] * ITEM_COUNT, "tag_field": field}
        run_write(cluster, clear_missing=True, **flags)
        assert len(find_ids(cluster, any_of=[f"{field}=yes"])) == len(tags) * ITEM_COUNT


def test_names_of_tag_fields_do_not_multiply_the_size_of_a_write(store, start_cluster):
    tags = [f"feature_{index:02}=a" for index in range(50)]
    store.build_version("v1", replace(CATALOG, tags=[tags] * ITEM_COUNT))
    cluster = activate_version(start_cluster, "v1")
    row_count = 100_000
    run_write(cluster, ids=np.arange(row_count), tags=[["feature_00=b"]] * row_count)
    assert len(find_ids(cluster, all_of=["feature_00=b"], none_of=tags)) == ITEM_COUNT
    entries = (store.path / "clusters/default/log").glob("[0-9]*")
    assert max(path.stat().st_size for path in entries) < 25 << 20
