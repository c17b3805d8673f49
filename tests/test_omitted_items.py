"""An export is read after its position, beside writes, refreshes and `gc`."""

from dataclasses import replace
from functools import partial

import pytest
from harness import wait_until
from harness.item_model import (
    SHARD_COUNT,
    SPACES,
    WriteError,
    create_space,
    make_add_vector,
    make_item_model,
    make_put,
    make_update,
)
from harness.recovery import replace_flags

OTHER_SPACE, SPACE = SPACES


def omit_items(model, *ids):
    return replace(model, items={key: item for key, item in model.items.items() if key not in ids})


def assign_shards(model):
    return {name: int(name.removeprefix("SKU-")) % SHARD_COUNT for name in model.items}


def roll_out(cluster, version, *flags):
    cluster.run_command("rollout", version, "--retain=0s", "--wait-for=complete", *flags)


def start_with_two_spaces(store, start_cluster, model, assignment=None, **flags):
    cluster = start_cluster(nodes=1, replicas=1, **flags)
    model.build_export(store, "other", OTHER_SPACE)
    roll_out(cluster, "other", "--alias=other")
    model.build_export(store, "v1", SPACE, assignment)
    roll_out(cluster, "v1")
    model.write_changes(cluster, make_update(next(iter(model.items)), price=1.5))
    return cluster


def is_live(model, cluster, item_id):
    body = {"ids": [item_id], "space": SPACE, "min_log_position": model.log_position}
    response = cluster.routers[0].request_http("POST", "/v1/get_items", json=body)
    assert response.ok, response.text
    return response.json()["items"][0]["state"] == "ITEM_STATE_LIVE"


def test_item_that_loses_its_vector_during_an_export_is_kept(store, start_cluster):
    model = make_item_model(has_string_ids=True)
    cluster = start_with_two_spaces(store, start_cluster, model)
    export = omit_items(model, "SKU-7", "SKU-8", "SKU-9")
    model.write_changes(
        cluster, make_update("SKU-7", 10**6), make_update("SKU-8", 10**6 + 1, create_if_absent=True)
    )
    # SKU-9 always has its vector, so the export removes it.
    model.write_changes(
        cluster, make_add_vector("SKU-7", 10**6, SPACE), make_add_vector("SKU-9", 9, SPACE)
    )
    export.build_export(store, "v2", SPACE)
    roll_out(cluster, "v2")
    del model.items["SKU-9"]
    model.write_changes(cluster, make_add_vector("SKU-8", 10**6 + 1, SPACE))
    model.check_cluster(cluster, "v2", SPACE)


@pytest.mark.parametrize("is_assigned", [False, True])
def test_refresh_during_a_full_export_hides_no_pending_item(store, start_cluster, is_assigned):
    model = make_item_model()

    def build_version(export, name, **flags):
        export.build_export(store, name, SPACE, is_assigned and assign_shards(export), **flags)
        roll_out(cluster, name)

    cluster = start_with_two_spaces(
        store, start_cluster, model, is_assigned and assign_shards(model)
    )
    # Only the pending items of v2 show that 7 lacks its vector.
    model.write_changes(cluster, make_update(7, 10**6))
    build_version(omit_items(model, "7"), "v2")
    model.write_changes(cluster, make_put(6001, 10**6 + 1))
    export = omit_items(model, "7", "6001")
    model.write_changes(
        cluster, make_add_vector(7, 10**6, SPACE), make_add_vector(6001, 10**6 + 1, SPACE)
    )
    shards = assign_shards(model) if is_assigned else model.get_hash_shards()
    build_version(model, "v3", base="v2", refresh_shards=sorted({shards["7"], shards["6001"]}))
    build_version(export, "v4")
    model.check_cluster(cluster, "v4", SPACE)


def test_updates_apply_after_a_refresh_with_the_same_rows(store, start_cluster):
    model = make_item_model()
    model.build_export(store, "v1", SPACE, assign_shards(model))
    cluster = start_cluster(nodes=1, replicas=1)
    roll_out(cluster, "v1")
    model.write_changes(cluster, make_update(1, price=1.5))
    position = model.log_position
    creation = make_update(6000, 10**6, [SPACE], price=2.5, create_if_absent=True)
    model.write_changes(cluster, make_update(6000, price=1.5), creation)
    replace(model, log_position=position).build_export(store, "v2", SPACE, assign_shards(model))
    roll_out(cluster, "v2")
    model.build_export(store, "v3", SPACE, assign_shards(model), base="v2", refresh_shards=[0])
    roll_out(cluster, "v3")
    model.write_changes(cluster, make_update(6000, price=9.5))
    model.check_cluster(cluster, "v3", SPACE)


@pytest.mark.parametrize("is_added_before_build", [True, False])
def test_first_export_of_a_space_keeps_an_item_that_the_log_lacks(
    store, start_cluster, is_added_before_build
):
    """No change of the item is in the log, as after `gc`."""
    model = make_item_model()
    model.build_export(store, "a1", OTHER_SPACE)
    cluster = start_cluster(nodes=1, replicas=1)
    roll_out(cluster, "a1")
    create_space(cluster, SPACE)
    model.write_changes(cluster, make_update(1, price=1.5))
    export = omit_items(model, "7")
    if is_added_before_build:
        model.write_changes(cluster, make_add_vector(7, 7, SPACE))
    export.build_export(store, "b1", SPACE)
    model.write_changes(cluster, make_add_vector(7, 7, SPACE))
    roll_out(cluster, "b1")
    assert is_live(model, cluster, "7"), "item 7 is absent after its add_vector"
    model.check_cluster(cluster, "b1", SPACE)


def test_item_whose_vector_removal_is_written_after_the_build_is_kept(store, start_cluster):
    model = make_item_model()
    cluster = start_with_two_spaces(store, start_cluster, model)
    omit_items(model, "7").build_export(store, "v2", SPACE)
    model.write_changes(cluster, make_update(7, 10**6), make_add_vector(7, 10**6, SPACE))
    roll_out(cluster, "v2")
    assert is_live(model, cluster, "7"), "item 7 is absent after its add_vector"
    model.check_cluster(cluster, "v2", SPACE)


def test_pending_items_load_within_the_index_memory_limit(store, start_cluster):
    model = make_item_model()
    cluster = start_with_two_spaces(store, start_cluster, model)
    ids = [str(row) for row in range(10**6, 10**6 + 4000)]
    tags = [f"region={index:026}" for index in range(40)]
    model.write_changes(cluster, *(make_put(item_id, 1, tags=tags) for item_id in ids))
    omit_items(model, *ids).build_export(store, "v2", SPACE)
    roll_out(cluster, "v2")
    # The log then has no change that either version must replay.
    model.items = {key: item for key, item in model.items.items() if SPACE in item.vectors}
    model.build_export(store, "other-2", OTHER_SPACE)
    roll_out(cluster, "other-2", "--alias=other", "--accept-content-change")

    # The pending items take over 5 MB.
    limit_bytes = 4 << 20
    [node] = cluster.nodes
    node.argv = replace_flags(node.argv, {"index-memory-limit": limit_bytes})
    node.restart(wait_until_ready=False)
    wait_until(lambda: "that the index memory limit leaves" in node.read_log(), "the refusal")
    assert node.get_metric("lockstep_node_peak_index_bytes") <= limit_bytes


@pytest.mark.parametrize("shares_segments", [True, False])
def test_rollout_whose_pending_items_fit_only_once_ends(store, start_cluster, shares_segments):
    model = make_item_model()
    cluster = start_with_two_spaces(store, start_cluster, model, index_memory_limit=12 << 20)
    [node] = cluster.nodes
    ids = []
    tags = [f"region={index:026}" for index in range(40)]

    def try_write(changes):
        try:
            model.write_changes(cluster, *changes)
        except WriteError as error:
            assert "RESOURCE_EXHAUSTED" in str(error)
            return False
        return True

    if not shares_segments:
        model.write_changes(cluster, *(make_update(row, price=0.5) for row in range(100)))
    for first_row in range(10**6, 10**6 + 3400, 100):
        ids += map(str, range(first_row, first_row + 100))
        wait_until(partial(try_write, [make_put(item_id, 1, tags=tags) for item_id in ids[-100:]]))
    omit_items(model, *ids).build_export(store, "v2", SPACE)
    result = cluster.run_command("rollout", "v2", expected_status=1)
    assert "does not fit in index memory" in result.stderr
    assert node.get_metric("lockstep_node_peak_index_bytes") <= 12 << 20
    wait_until(partial(try_write, [make_update(1, price=2.5)]))
