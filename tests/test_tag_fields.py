"""An upsert with --tag-field replaces no tag of another field."""

from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog, run_lockstep
from harness.known_issues import check_guarantee, mark_known_issue
from harness.upserts import run_upsert

ITEM_COUNT = 300
FIELDS = ["category", "stock"]
CATALOG = make_catalog(ITEM_COUNT, tags=[["category=bags", "stock=yes"]] * ITEM_COUNT)
MARKED = replace(CATALOG, tags=[[*CATALOG.tags[0], "adult"], *CATALOG.tags[1:]])


def build_marked_version(store, kind):
    """Publishes the version "marked", whose first item has a tag outside of FIELDS."""
    base = store.build_version("base", CATALOG, tag_field=FIELDS)
    if kind == "full":
        store.build_version("marked", MARKED, tag_field=FIELDS)
    elif kind == "refresh":
        store.build_refresh("marked", base, MARKED, [MARKED.shards[0]])
    elif kind == "upsert":
        run_upsert(store, "marked", "base", ids=MARKED.ids[:1], tags=MARKED.tags[:1])
    else:
        store.run_build("marked", CATALOG, step="prepare", shards=6, tag_field=FIELDS)
        for shard in range(6):
            rows = MARKED if shard == MARKED.shards[0] else CATALOG
            store.run_build("marked", rows, step="shards", only_shards=shard, tag_field=FIELDS)
        run_lockstep("build", "--store", store.uri, "--version=marked", "--step=publish")


@pytest.mark.parametrize("kind", ["full", "refresh", "upsert", "split"])
def test_upsert_of_one_field_keeps_a_tag_without_a_field(store, start_cluster, kind):
    build_marked_version(store, kind)
    run_upsert(store, "sold", "marked", ids=MARKED.ids[:1], tags=[["stock=no"]], tag_field="stock")
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "sold", "--force")
    tag_filter = {"all_of": ["adult", "category=bags", "stock=no"], "none_of": ["stock=yes"]}
    assert cluster.search(CATALOG.vectors[0], filter=tag_filter).ids == [MARKED.ids[0]]


def test_field_name_is_normalized_like_its_tags(store, start_cluster):
    field = "gro\u0308sse"
    store.build_version("v1", replace(CATALOG, tags=[[f"{field}=1"]] * ITEM_COUNT))
    run_upsert(store, "v2", "v1", ids=CATALOG.ids[:1], tags=[[f"{field}=2"]], tag_field=field)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v2", "--force")
    answer = cluster.search(CATALOG.vectors[0], filter={"none_of": [f"{field}=1"]})
    assert answer.ids == [CATALOG.ids[0]]


@pytest.mark.parametrize("base_fields", [FIELDS, []])
def test_upsert_of_one_field_refuses_a_new_value_of_another(store, start_cluster, base_fields):
    store.build_version("v1", CATALOG, tag_field=base_fields)
    flags = {"ids": CATALOG.ids[:2], "tags": [["stock=no", "category=bags"]] * 2}
    run_upsert(store, "repeated", "v1", tag_field="stock", **flags)
    flags["tags"] = [["stock=no"], ["stock=no", "category=hats"]]
    error = run_upsert(store, "v2", "v1", 1, tag_field="stock", **flags).stderr
    assert "row 1: id 1 would keep its tag category=bags beside category=hats" in error
    run_upsert(store, "v2", "v1", tag_field=FIELDS, **flags)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v2", "--force")
    tag_filter = {"all_of": ["category=hats"], "none_of": ["category=bags"]}
    assert cluster.search(CATALOG.vectors[0], filter=tag_filter).ids == [CATALOG.ids[1]]


@pytest.mark.parametrize("base_fields", [FIELDS, []])
def test_unknown_field_is_reported_and_not_recorded(store, base_fields):
    store.build_version("v1", CATALOG, tag_field=base_fields)
    flags = {"ids": CATALOG.ids[:1], "tags": [[]]}
    for name, base in [("v2", "v1"), ("v3", "v2")]:
        result = run_upsert(store, name, base, tag_field="sale", **flags)
        assert "--tag-field sale replaces nothing" in result.stderr
    new_item = {"ids": CATALOG.ids[:1] + 10**6, "vectors": CATALOG.vectors[:1]}
    run_upsert(store, "v4", "v3", space=CATALOG.space, tags=[[]], tag_field=FIELDS, **new_item)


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
    run_upsert(store, "v2", "v1", ids=CATALOG.ids[:1], tags=[[]], tag_field="category2")
    # A refresh must list a field of its base, also if its own rows have only a similar one.
    store.build_version("v3", CATALOG, tag_field="category")
    store.run_build("v4", catalog, base="v3", refresh_shards="0-5", tag_field="category")


@mark_known_issue("the same input is an upsert of a new field without values")
def test_upsert_with_a_misspelt_field_is_refused(store):
    store.build_version("v1", CATALOG, tag_field=FIELDS)
    flags = {"ids": CATALOG.ids[:1], "tags": [[]], "tag_field": "stok"}
    result = run_upsert(store, "v2", "v1", expected_status=None, **flags)
    assert "--tag-field stok" in result.stderr
    check_guarantee(result.returncode == 1, "the upsert succeeds and removes no tag")


@pytest.mark.parametrize("base_fields", [FIELDS, []])
def test_field_of_the_base_or_the_input_is_not_reported(store, base_fields):
    store.build_version("v0", CATALOG, tag_field=base_fields)
    for step, (field, tags) in enumerate([("stock", []), ("stock", []), ("sale", ["sale=yes"])]):
        flags = {"ids": CATALOG.ids, "tags": [tags] * ITEM_COUNT, "tag_field": field}
        result = run_upsert(store, f"v{step + 1}", f"v{step}", **flags)
        assert "replaces nothing" not in result.stderr
