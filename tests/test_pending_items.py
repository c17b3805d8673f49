"""An export omits the items that lack a vector in its space. Its version keeps them as missing."""

import pytest
from harness import wait_until
from harness.item_model import (
    QUERY,
    SHARD_COUNT,
    SPACES,
    create_space,
    make_add_vector,
    make_delete,
    make_item_model,
    make_put,
    make_update,
)
from harness.store import read_manifest

OTHER_SPACE, SPACE = SPACES
CHECKPOINT_ENTRY_COUNT = 500


def take_export(model):
    export = model.copy()
    export.items = {name: item for name, item in model.items.items() if SPACE in item.vectors}
    return export


def assign_shards(model):
    return {name: int(name.removeprefix("SKU-")) % SHARD_COUNT for name in model.items}


def check_version(model, cluster, version):
    model.check_cluster(cluster, version, SPACE)
    expected_ids = sorted(name for name, item in model.items.items() if SPACE not in item.vectors)

    def list_missing_ids():
        return sorted(cluster.run_command("missing-vectors", "--space", SPACE).stdout.split())

    wait_until(lambda: list_missing_ids() == expected_ids, f"the missing vectors {expected_ids}")


def roll_out(cluster, version, *flags):
    cluster.run_command("rollout", version, "--retain=0s", "--wait-for=complete", *flags)


@pytest.mark.parametrize("layout", ["hashed", "assigned strings"])
def test_item_awaiting_its_vector_survives_exports(store, start_cluster, layout):
    model = make_item_model(has_string_ids=layout != "hashed")
    prefix = "SKU-" if model.has_string_ids else ""
    updated, put, late, deleted, unwritten = (f"{prefix}{n}" for n in (7, 5000, 5001, 5002, 9))

    def build_version(export, name, **flags):
        assignment = None if layout == "hashed" else assign_shards(export)
        export.build_export(store, name, SPACE, assignment, **flags)

    cluster = start_cluster(nodes=2, replicas=2)
    model.build_export(store, "other", OTHER_SPACE)
    cluster.run_command("rollout", "other", "--alias=other")
    build_version(model, "v1")
    roll_out(cluster, "v1")
    # The tags of `updated` are only in the segments of v1.
    model.write_changes(
        cluster,
        make_update(updated, 10**6, price=2.5, add_tags=["sale"]),
        *(make_put(name, 10**6 + n, price=3.5) for n, name in enumerate([put, late, deleted], 1)),
    )
    model.write_changes(cluster, make_delete(deleted), make_update(late, add_tags=["sale"]))
    # An export still removes an item that has its vector.
    del model.items[unwritten]
    export = take_export(model)
    model.write_changes(cluster, make_add_vector(put, 10**6 + 1, SPACE))
    build_version(export, "v2")
    roll_out(cluster, "v2")
    check_version(model, cluster, "v2")

    # The next versions take the items from their predecessors.
    model.write_changes(cluster, make_update(updated, price=4.5))
    build_version(take_export(model), "v3", base="v2", refresh_shards=[0, 1, 2])
    roll_out(cluster, "v3")
    check_version(model, cluster, "v3")
    build_version(take_export(model), "v4")
    roll_out(cluster, "v4")
    for node in cluster.nodes:
        node.restart()
    check_version(model, cluster, "v4")

    model.write_changes(
        cluster, make_add_vector(updated, 10**6, SPACE), make_add_vector(late, 10**6 + 2, SPACE)
    )
    check_version(model, cluster, "v4")
    build_version(model, "v5")
    assert not any("pending_items" in entry for entry in read_manifest(store, "v5")["segments"])


def test_first_export_of_a_space_keeps_items_whose_changes_a_checkpoint_has_merged(
    store, start_cluster
):
    model = make_item_model()
    model.build_export(store, "a1", OTHER_SPACE)
    cluster = start_cluster(nodes=1, replicas=1)
    roll_out(cluster, "a1")
    create_space(cluster, SPACE)
    model.write_changes(cluster, make_put(5000, 10**6), make_update(7, 10**6 + 1))
    model.build_export(store, "a2", OTHER_SPACE)
    roll_out(cluster, "a2")
    export = take_export(model)
    # In a checkpoint, this replaces the update that removed the item's vector.
    model.write_changes(cluster, make_update(7, 10**6 + 2, SPACES))
    for _ in range(CHECKPOINT_ENTRY_COUNT):
        model.write_changes(cluster, make_update(1, price=1.5), wait_until_visible=False)
    wait_until(lambda: list(store.path.glob("clusters/*/checkpoints/[0-9]*")), "a checkpoint")
    export.build_export(store, "b1", SPACE)
    roll_out(cluster, "b1", "--max-missing-vectors=1")
    check_version(model, cluster, "b1")
    model.write_changes(cluster, make_add_vector(5000, 10**6, SPACE))
    check_version(model, cluster, "b1")


@pytest.mark.parametrize("has_string_ids", [False, True])
def test_update_of_an_absent_item_does_not_change_the_row_of_a_later_export(
    store, start_cluster, has_string_ids
):
    model = make_item_model(has_string_ids=has_string_ids)
    prefix = "SKU-" if has_string_ids else ""
    new, relisted, existing, unwritten = (f"{prefix}{n}" for n in (5000, 7, 8, 5001))
    model.build_export(store, "v1", SPACE)
    cluster = start_cluster(nodes=1, replicas=1)
    roll_out(cluster, "v1")
    model.write_changes(cluster, make_delete(relisted))
    export = model.copy()
    # Only the export has this item, so its update applies there.
    exported_items = {unwritten: model.items[existing]}
    updates = [make_update(name, add_tags=["sale"]) for name in (new, relisted, existing)]
    creations = [
        make_update(name, 10**6 + n, [SPACE], price=2.5, create_if_absent=True)
        for n, name in enumerate([new, relisted, existing])
    ]
    model.write_changes(cluster, *updates, creations[0])
    model.items |= exported_items
    model.write_changes(cluster, *creations[1:], make_update(unwritten, add_tags=["sale"]))
    export.items |= exported_items | {name: model.items[name] for name in (new, relisted)}
    model.write_changes(cluster, make_update(new, price=3.5))
    export.build_export(store, "v2", SPACE)
    roll_out(cluster, "v2")
    model.check_cluster(cluster, "v2", SPACE)


def test_update_of_an_absent_item_is_void_if_the_item_is_created_after_the_build(
    store, start_cluster
):
    model = make_item_model()
    model.build_export(store, "v1", SPACE)
    cluster = start_cluster(nodes=1, replicas=1)
    roll_out(cluster, "v1")
    creation = make_update(5000, 10**6, [SPACE], price=2.5, create_if_absent=True)
    # The database has the new item before its write reaches the cluster.
    export = model.copy()
    export.apply_changes([creation])
    model.write_changes(cluster, make_update(5000, add_tags=["void"]))
    export.build_export(store, "v2", SPACE)
    model.write_changes(cluster, creation)

    def list_tagged_ids():
        return list(cluster.search(QUERY, space=SPACE, filter={"all_of": ["void"]}).ids)

    assert list_tagged_ids() == []
    roll_out(cluster, "v2")
    assert list_tagged_ids() == [], "the rollout applied the update of an absent item"
    model.check_cluster(cluster, "v2", SPACE)
