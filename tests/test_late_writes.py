"""A write can reach the cluster after the build of an export that already shows its effect."""

from dataclasses import replace

import numpy as np
import pytest
from harness import run_lockstep, wait_until
from harness.item_model import (
    SHARD_COUNT,
    SPACES,
    create_space,
    list_items,
    make_add_vector,
    make_delete,
    make_item_model,
    make_put,
    make_update,
)
from harness.known_issues import check_guarantee, mark_known_issue
from harness.store import get_segment_path, read_manifest

OTHER_SPACE, SPACE = SPACES
CHECKPOINT_ENTRY_COUNT = 500
MAX_OMITTED_ITEM_COUNT = 100_000


def omit_items(model, *ids):
    return replace(model, items={key: item for key, item in model.items.items() if key not in ids})


def assign_shards(model):
    return {name: int(name.removeprefix("SKU-")) % SHARD_COUNT for name in model.items}


def roll_out(cluster, version, *flags):
    cluster.run_command("rollout", version, "--retain=0s", "--wait-for=complete", *flags)


def make_creation(item_id, **fields):
    return make_update(item_id, 10**6, SPACES, create_if_absent=True, **fields)


@pytest.mark.parametrize("layout", ["hashed", "assigned strings"])
def test_late_writes_have_one_effect_before_and_after_a_checkpoint(store, start_cluster, layout):
    model = make_item_model(has_string_ids=layout != "hashed")
    prefix = "SKU-" if model.has_string_ids else ""
    ids = [f"{prefix}{row}" for row in (7, 8, 9, 10, 5000, 5001, 5002)]
    reencoded, awaiting, removed, relisted, put, created, export_only = ids

    def build_version(export, name):
        export.build_export(store, name, SPACE, layout != "hashed" and assign_shards(export))

    cluster = start_cluster(nodes=2, replicas=2)
    model.build_export(store, "other", OTHER_SPACE)
    roll_out(cluster, "other", "--alias=other")
    build_version(model, "v1")
    roll_out(cluster, "v1")
    model.write_changes(cluster, make_put(put, 10**6 + 1, SPACES), make_delete(relisted))
    creations = [make_creation(name, price=2.5) for name in (created, relisted)]
    export = omit_items(model, reencoded, awaiting, removed, put)
    export.apply_changes([*creations, make_creation(export_only, price=4.5)])
    build_version(export, "v2")
    cluster.run_command("rollout", "v2", "--hold")

    updated_ids = [reencoded, created, relisted]
    model.write_changes(cluster, *(make_update(name, add_tags=["sale"]) for name in updated_ids))
    model.write_changes(cluster, *(make_update(name, 10**6) for name in (reencoded, awaiting, put)))
    model.write_changes(cluster, *creations)
    model.write_changes(cluster, *(make_update(name, 10**6, SPACES) for name in (reencoded, put)))
    # This item always has its vector, so the export removes it.
    model.write_changes(cluster, make_update(removed, 10**6, SPACES))
    del model.items[removed]
    cluster.run_command("activate", "v2")
    # The active version serves this item, so the write does not create it.
    model.items[export_only] = export.items[export_only]
    model.write_changes(cluster, make_update(export_only, add_tags=["sale"]))
    model.write_changes(cluster, make_creation(export_only), make_creation(created))
    model.check_cluster(cluster, "v2", SPACE)

    for _ in range(CHECKPOINT_ENTRY_COUNT):
        model.write_changes(cluster, make_update(removed, price=1.5), wait_until_visible=False)
    wait_until(lambda: list(store.path.glob("clusters/*/checkpoints/[0-9]*")), "a checkpoint")
    for node in cluster.nodes:
        node.restart()
    model.check_cluster(cluster, "v2", SPACE)

    build_version(omit_items(model, awaiting), "v3")
    roll_out(cluster, "v3")
    model.write_changes(cluster, make_add_vector(awaiting, 10**6, SPACE))
    model.check_cluster(cluster, "v3", SPACE)


def test_refreshes_during_an_export_apply_no_update_of_an_absent_item(store, start_cluster):
    model = make_item_model()
    model.build_export(store, "v1", SPACE)
    cluster = start_cluster(nodes=1, replicas=1)
    roll_out(cluster, "v1")
    model.write_changes(cluster, make_update(1, price=1.5))
    position = model.log_position
    model.write_changes(cluster, *(make_update(row, add_tags=["void"]) for row in (5000, 5001)))
    for base, name, row in [("v1", "r1", 5000), ("r1", "r2", 5002), ("r2", "r3", 5003)]:
        model.write_changes(cluster, make_update(row, row, [SPACE], 2.5, create_if_absent=True))
        model.build_export(store, name, SPACE, base=base, refresh_shards=range(SHARD_COUNT))
        roll_out(cluster, name)
    model.write_changes(cluster, make_update(5001, 5001, [SPACE], 2.5, create_if_absent=True))
    model.write_changes(cluster, make_update(1, add_tags=["void"]))
    replace(model, log_position=position).build_export(store, "v2", SPACE)
    roll_out(cluster, "v2")
    model.check_cluster(cluster, "v2", SPACE)


def roll_out_faulty_version(store, cluster, model):
    faulty = omit_items(model, "7")
    faulty.items["8"] = replace(faulty.items["8"], price=1000.0)
    faulty.build_export(store, "faulty", SPACE)
    cluster.run_command("rollout", "faulty")
    cluster.run_command("rollback", "--from=faulty")


def roll_out_alias_without_columns(store, cluster, model):
    flags = {"space": "third", "tags": None, "tag_field": None, "attribute": None}
    items = {
        key: replace(item, vectors={"third": item.vectors[SPACE]})
        for key, item in model.items.items()
    }
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("harness.item_model.SPACES", [*SPACES, "third"])
        replace(model, items=items).build_export(store, "bare", **flags)
    roll_out(cluster, "bare", "--alias=bare")


@pytest.mark.parametrize("event", [roll_out_faulty_version, roll_out_alias_without_columns])
def test_items_without_a_vector_come_from_the_served_catalog(store, start_cluster, event):
    model = make_item_model()
    model.build_export(store, "a1", OTHER_SPACE)
    cluster = start_cluster(nodes=1, replicas=1)
    roll_out(cluster, "a1")
    create_space(cluster, SPACE)
    model.write_changes(cluster, make_update(8, price=1.5))
    event(store, cluster, model)
    model.write_changes(cluster, make_update(7, 10**6), make_update(8, 10**6 + 1))
    omit_items(model, "7", "8").build_export(store, "b1", SPACE)
    roll_out(cluster, "b1", "--max-missing-vectors=2")
    additions = [make_add_vector(7, 10**6, SPACE), make_add_vector(8, 10**6 + 1, SPACE)]
    model.write_changes(cluster, *additions)
    model.check_cluster(cluster, "b1", SPACE)


def test_item_without_a_vector_keeps_an_attribute_that_only_the_log_has(store, start_cluster):
    model = make_item_model()
    model.build_export(store, "a1", OTHER_SPACE, attribute=None)
    cluster = start_cluster(nodes=1, replicas=1)
    roll_out(cluster, "a1")
    create_space(cluster, SPACE)
    cluster.run_command("attribute", "create", "price:float32")
    model.write_changes(cluster, make_update(7, price=1.5))
    model.build_export(store, "a2", OTHER_SPACE, attribute=None)
    roll_out(cluster, "a2")
    model.write_changes(cluster, make_update(7, 10**6))
    omit_items(model, "7").build_export(store, "b1", SPACE)
    roll_out(cluster, "b1", "--max-missing-vectors=1")
    model.write_changes(cluster, make_add_vector(7, 10**6, SPACE))
    model.check_cluster(cluster, "b1", SPACE)


@pytest.mark.parametrize("has_lost_version", [False, True], ids=["position_zero", "lost_version"])
def test_item_without_a_vector_is_found_from_an_older_export(
    store, start_cluster, has_lost_version
):
    model = make_item_model()
    model.build_export(store, "a1", OTHER_SPACE)
    cluster = start_cluster(nodes=1, replicas=1)
    roll_out(cluster, "a1")
    create_space(cluster, SPACE)
    model.write_changes(cluster, make_update(7, 10**6))
    export = omit_items(model, "7")
    if has_lost_version:
        model.build_export(store, "a2", OTHER_SPACE, price_type=np.float64)
        roll_out(cluster, "a2")
        for shard in range(SHARD_COUNT):
            get_segment_path(store, "a2", shard).unlink()
    else:
        export.log_position = 0
    export.build_export(store, "b1", SPACE)
    roll_out(cluster, "b1", "--max-missing-vectors=1", "--accept-content-change")
    model.write_changes(cluster, make_add_vector(7, 10**6, SPACE))
    model.check_cluster(cluster, "b1", SPACE)


def test_publish_reads_the_log_of_the_cluster_that_prepare_has_named(store, start_cluster):
    model = make_item_model()
    model.build_export(store, "a1", OTHER_SPACE, log_position=None)
    cluster = start_cluster(nodes=1, replicas=1, cluster_name="eu")
    roll_out(cluster, "a1")
    create_space(cluster, SPACE)
    model.write_changes(cluster, make_update(7, 10**6))
    export = omit_items(model, "7")
    export.build_export(store, "b1", SPACE, step="prepare", cluster_name="eu")
    flags = {"only_shards": f"0-{SHARD_COUNT - 1}", "log_position": None}
    export.build_export(store, "b1", SPACE, step="shards", **flags)
    run_lockstep("build", f"--store={store.uri}", "--version=b1", "--step=publish")
    roll_out(cluster, "b1", "--max-missing-vectors=1")
    model.write_changes(cluster, make_add_vector(7, 10**6, SPACE))
    model.check_cluster(cluster, "b1", SPACE)


def test_repeated_build_with_new_rows_gives_the_same_manifest(store, start_cluster):
    model = make_item_model()
    omit_items(model, "7").build_export(store, "v1", SPACE)
    cluster = start_cluster(nodes=1, replicas=1)
    roll_out(cluster, "v1")
    model.write_changes(cluster, make_update(1, price=1.5))
    export = model.copy()
    export.build_export(store, "v2", SPACE)
    manifest = read_manifest(store, "v2")
    assert any("pending_items" in segment for segment in manifest["segments"])
    roll_out(cluster, "v2")
    model.write_changes(cluster, make_delete(8))
    export.build_export(store, "v2", SPACE)
    (store.path / "manifests" / "v2.json").unlink()
    export.build_export(store, "v2", SPACE)
    assert read_manifest(store, "v2") == manifest


def test_repeated_refresh_of_assigned_shards_ignores_later_writes(store, start_cluster):
    model = make_item_model()
    model.build_export(store, "v1", SPACE, assign_shards(model))
    cluster = start_cluster(nodes=1, replicas=1)
    roll_out(cluster, "v1")
    model.write_changes(cluster, make_update(1, price=1.5))
    export = omit_items(model, "0")
    flags = {"base": "v1", "refresh_shards": [0]}
    export.build_export(store, "v2", SPACE, assign_shards(export), **flags)
    manifest = read_manifest(store, "v2")
    model.write_changes(cluster, make_put(0, 10**6, [SPACE]))
    export.build_export(store, "v2", SPACE, assign_shards(export), **flags)
    assert read_manifest(store, "v2") == manifest


def test_build_from_an_older_export_keeps_the_served_updates_of_a_restored_item(
    store, start_cluster
):
    model = make_item_model()
    model.build_export(store, "v1", SPACE)
    cluster = start_cluster(nodes=1, replicas=1)
    roll_out(cluster, "v1")
    model.write_changes(cluster, make_update(1, price=1.5))
    export = model.copy()
    model.write_changes(cluster, make_update(7, price=5.5, add_tags=["sale"]))
    model.write_changes(cluster, make_update(7, 10**6, [SPACE], create_if_absent=True))
    omit_items(model, "7").build_export(store, "faulty", SPACE)
    roll_out(cluster, "faulty")
    export.build_export(store, "v2", SPACE)
    roll_out(cluster, "v2")
    model.check_cluster(cluster, "v2", SPACE)


def start_cluster_with_two_spaces(store, start_cluster, model):
    cluster = start_cluster(nodes=1, replicas=1)
    model.build_export(store, "other", OTHER_SPACE)
    roll_out(cluster, "other", "--alias=other")
    model.build_export(store, "v1", SPACE)
    roll_out(cluster, "v1")
    return cluster


@pytest.mark.parametrize("has_string_ids", [False, True])
def test_item_that_is_created_after_its_removal_by_an_export_has_no_earlier_field(
    store, start_cluster, has_string_ids
):
    model = make_item_model(has_string_ids=has_string_ids)
    relisted, reencoded, other = (f"{'SKU-' if has_string_ids else ''}{row}" for row in (7, 8, 9))
    cluster = start_cluster_with_two_spaces(store, start_cluster, model)
    omit_items(model, relisted, reencoded).build_export(store, "v2", SPACE)
    roll_out(cluster, "v2")
    del model.items[relisted]
    # The first write of `reencoded` removes its vector, which explains the omission.
    model.write_changes(cluster, make_update(reencoded, 10**6))
    for _ in range(2):
        for name in (relisted, reencoded):
            model.write_changes(cluster, make_creation(name, add_tags=["sale"]))
            model.write_changes(cluster, make_update(name, 10**6))
            model.write_changes(cluster, make_add_vector(name, 10**6, SPACE))
    model.check_cluster(cluster, "v2", SPACE)

    for _ in range(CHECKPOINT_ENTRY_COUNT):
        model.write_changes(cluster, make_update(other, price=1.5), wait_until_visible=False)
    wait_until(lambda: list(store.path.glob("clusters/*/checkpoints/[0-9]*")), "a checkpoint")
    cluster.nodes[0].restart()
    model.check_cluster(cluster, "v2", SPACE)

    model.write_changes(cluster, *(make_update(name, 10**6) for name in (relisted, reencoded)))
    omit_items(model, relisted, reencoded).build_export(store, "v3", SPACE)
    roll_out(cluster, "v3")
    model.write_changes(
        cluster, *(make_add_vector(name, 10**6, SPACE) for name in (relisted, reencoded))
    )
    model.check_cluster(cluster, "v3", SPACE)


def test_version_at_position_zero_with_a_new_row_names_no_cluster(store, start_cluster):
    model = make_item_model()
    omit_items(model, "7").build_export(store, "v1", SPACE)
    cluster = start_cluster(nodes=1, replicas=1)
    roll_out(cluster, "v1")
    model.write_changes(cluster, make_delete(3))
    replace(model, log_position=0).build_export(store, "v2", SPACE)
    second_cluster = start_cluster(nodes=1, replicas=1, cluster_name="eu")
    roll_out(second_cluster, "v2")
    assert not read_manifest(store, "v2").get("log_cluster_id")


def test_other_cluster_ignores_the_omitted_items_of_a_version_at_position_zero(
    store, start_cluster
):
    model = make_item_model()
    first = start_cluster_with_two_spaces(store, start_cluster, model)
    second_model = omit_items(model.copy(), "7")
    second_model.build_export(store, "v2", SPACE)
    second = start_cluster(nodes=1, replicas=1, cluster_name="eu")
    roll_out(second, "other", "--alias=other")
    for cluster, cluster_model in [(first, model), (second, second_model)]:
        roll_out(cluster, "v2")
        cluster_model.write_changes(
            cluster, make_update(7, 10**6), make_add_vector(7, 10**6, SPACE)
        )
        cluster_model.check_cluster(cluster, "v2", SPACE)


@mark_known_issue("a node cannot tell whether a version of a later epoch has served the row")
def test_update_of_an_absent_item_is_void_across_another_activation(store, start_cluster):
    model = make_item_model()
    model.build_export(store, "v1", SPACE)
    cluster = start_cluster(nodes=1, replicas=1)
    roll_out(cluster, "v1")
    creation = make_update(5000, 10**6, [SPACE], price=2.5, create_if_absent=True)
    export = model.copy()
    export.apply_changes([creation])
    model.write_changes(cluster, make_update(5000, add_tags=["void"]))
    export.build_export(store, "v3", SPACE)
    model.build_export(store, "v2", SPACE)
    roll_out(cluster, "v2")
    model.write_changes(cluster, creation)
    roll_out(cluster, "v3")
    ids = list_items(cluster.routers[0], SPACE, filter={"all_of": ["void"]}).ids
    check_guarantee(not ids, "the rollout applied the update of an absent item")


@mark_known_issue("a build drops the omitted items of its predecessor that no write has explained")
def test_item_whose_vector_removal_lags_behind_two_exports_is_kept(store, start_cluster):
    model = make_item_model()
    cluster = start_cluster(nodes=1, replicas=1)
    model.build_export(store, "other", OTHER_SPACE)
    roll_out(cluster, "other", "--alias=other")
    for name, export in [("v1", model), *((f"v{n}", omit_items(model, "7")) for n in (2, 3))]:
        export.build_export(store, name, SPACE)
        roll_out(cluster, name)
    model.write_changes(cluster, make_update(7, 10**6), make_add_vector(7, 10**6, SPACE))
    ids = list_items(cluster.routers[0], SPACE, min_log_position=model.log_position).ids
    check_guarantee(7 in ids, "item 7 is absent after its add_vector")


@mark_known_issue("before the rollout, a creation may be a late write of an item that still exists")
def test_item_that_is_created_before_the_rollout_keeps_its_served_fields(store, start_cluster):
    model = make_item_model()
    cluster = start_cluster_with_two_spaces(store, start_cluster, model)
    omit_items(model, "7").build_export(store, "v2", SPACE)
    model.write_changes(cluster, make_creation(7))
    roll_out(cluster, "v2")

    def list_tagged_ids():
        fields = {
            "min_log_position": model.log_position,
            "filter": {"all_of": sorted(model.items["7"].tags)},
        }
        return set(list_items(cluster.routers[0], SPACE, **fields).ids)

    expected_ids = list_tagged_ids()
    model.write_changes(cluster, make_update(7, 10**6), make_add_vector(7, 10**6, SPACE))
    check_guarantee(list_tagged_ids() == expected_ids, "item 7 has regained its earlier tags")


@mark_known_issue("a build keeps no omitted item if over 100,000 of them have no delete")
def test_item_among_very_many_omitted_ones_returns_after_its_vector_removal(store, start_cluster):
    export = make_item_model()
    model = make_item_model(len(export.items) + MAX_OMITTED_ITEM_COUNT)
    cluster = start_cluster(nodes=1, replicas=1)
    export.build_export(store, "other", OTHER_SPACE)
    roll_out(cluster, "other", "--alias=other")
    model.build_export(store, "v1", SPACE)
    roll_out(cluster, "v1")
    omit_items(export, "7").build_export(store, "v2", SPACE)
    roll_out(cluster, "v2", "--accept-content-change")
    model.write_changes(cluster, make_update(7, 10**6), make_add_vector(7, 10**6, SPACE))
    ids = list_items(cluster.routers[0], SPACE, min_log_position=model.log_position).ids
    check_guarantee(7 in ids, "item 7 is absent after its add_vector")


@mark_known_issue("`build` is not told the alias of its version")
def test_item_without_a_vector_comes_from_the_catalog_of_its_alias(
    store, start_cluster, monkeypatch
):
    monkeypatch.setattr("harness.item_model.SPACES", [*SPACES, "third"])
    model = make_item_model()
    outlet = model.copy()
    outlet.items["7"] = replace(outlet.items["7"], tags=frozenset(["stock=yes", "outlet"]))
    cluster = start_cluster(nodes=1, replicas=1)
    model.build_export(store, "a1", OTHER_SPACE)
    roll_out(cluster, "a1")
    outlet.build_export(store, "outlet-1", "third")
    roll_out(cluster, "outlet-1", "--alias=outlet")
    create_space(cluster, SPACE)
    outlet.write_changes(cluster, make_update(7, 10**6, [OTHER_SPACE, "third"]))
    omit_items(outlet, "7").build_export(store, "outlet-2", SPACE)
    roll_out(cluster, "outlet-2", "--alias=outlet", "--max-missing-vectors=1")
    outlet.write_changes(cluster, make_add_vector(7, 10**6, SPACE))

    def list_tagged_ids(tag):
        fields = {"min_log_position": outlet.log_position, "filter": {"all_of": [tag]}}
        return list_items(cluster.routers[0], SPACE, **fields).ids

    assert 7 in list_tagged_ids("stock=yes")
    check_guarantee(7 in list_tagged_ids("outlet"), "item 7 has the tags of the default alias")


@mark_known_issue("a build finds the new rows from the cluster's state at its own time")
def test_repeated_build_restores_a_lost_manifest_after_the_creation_of_a_row(store, start_cluster):
    model = make_item_model()
    omit_items(model, "7").build_export(store, "v1", SPACE)
    cluster = start_cluster(nodes=1, replicas=1)
    roll_out(cluster, "v1")
    model.write_changes(cluster, make_update(1, price=1.5))
    export = model.copy()
    export.build_export(store, "v2", SPACE)
    manifest = read_manifest(store, "v2")
    model.write_changes(cluster, make_put(7, 7, [SPACE]))
    roll_out(cluster, "v2")
    (store.path / "manifests" / "v2.json").unlink()
    export.build_export(store, "v2", SPACE)
    check_guarantee(read_manifest(store, "v2") == manifest, "the manifest of v2 differs")


def test_update_before_the_creation_of_an_omitted_item_stays_void_after_a_restart(
    store, start_cluster
):
    model = make_item_model()
    cluster = start_cluster_with_two_spaces(store, start_cluster, model)
    model.write_changes(cluster, make_update("5000", add_tags=["stock=no"]))
    model.write_changes(cluster, make_creation("5000"))
    omit_items(model, "5000").build_export(store, "v2", SPACE)
    roll_out(cluster, "v2")
    for fields in ({"add_tags": ["sale"]}, {}):
        model.write_changes(cluster, make_update("5000", 10**6, create_if_absent=True, **fields))
    model.write_changes(cluster, make_add_vector("5000", 10**6, SPACE))
    for _ in range(CHECKPOINT_ENTRY_COUNT):
        model.write_changes(cluster, make_update("9", price=1.5), wait_until_visible=False)
    wait_until(lambda: list(store.path.glob("clusters/*/checkpoints/[0-9]*")), "a checkpoint")
    cluster.nodes[0].erase_data()
    cluster.nodes[0].restart()
    model.check_cluster(cluster, "v2", SPACE)
