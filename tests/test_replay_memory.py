"""What a node held before a restart fits in its index memory limit after it."""

from dataclasses import replace
from functools import partial

import pytest
from harness import wait_until
from harness.item_model import WriteError, make_delete, make_item_model, make_put, make_update
from harness.recovery import replace_flags
from harness.replicas import has_replica_count
from harness.store import count_segment_bytes, read_segments

BATCH_SIZE = 250
# Once compacted, their rows take over a third of the memory that the segments leave.
WRITTEN_COUNT = 10_000
TAG_COUNT = 100


def try_write(model, cluster, changes):
    """Returns False if the node has no memory for changes."""
    try:
        model.write_changes(cluster, *changes)
    except WriteError as error:
        assert "RESOURCE_EXHAUSTED" in str(error)
        return False
    return True


def write_batches(model, cluster, changes):
    """Repeats a refused batch, since superseded values take memory for some seconds."""
    for start in range(0, len(changes), BATCH_SIZE):
        batch = changes[start : start + BATCH_SIZE]
        wait_until(partial(try_write, model, cluster, batch), f"memory for change {start}")


def make_puts(first_row):
    rows = range(first_row, first_row + WRITTEN_COUNT)
    return [make_put(f"SKU-{row}", row, tags=[f"new-{row % 8}"]) for row in rows]


@pytest.mark.slow
@pytest.mark.parametrize("index", ["exact", "ivf"])
def test_node_restarts_with_all_its_replicas_after_a_turnover_of_items(store, start_cluster, index):
    model = make_item_model(20_000, has_string_ids=True)
    export = model.copy()
    # With over 64 distinct tags, reading a row's tags needs a table, which no change here does.
    for row, (item_id, item) in enumerate(model.items.items()):
        tags = {f"region={(row + offset) % TAG_COUNT}" for offset in range(60)}
        export.items[item_id] = replace(item, tags=item.tags | tags)
    export.build_export(store, "v1", index=index, shards=2)
    list_bytes = sum(int(entry.get("merged_size_bytes", 0)) for entry in read_segments(store, "v1"))
    limit_bytes = count_segment_bytes(store, "v1") + list_bytes + (3 << 20)
    cluster = start_cluster(nodes=1, replicas=1, index_memory_limit=limit_bytes)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    old_puts = make_puts(10**6)
    write_batches(model, cluster, old_puts)
    write_batches(model, cluster, [make_delete(change["put"]["id"]) for change in old_puts])
    write_batches(model, cluster, make_puts(2 * 10**6))

    [node] = cluster.nodes
    node.restart()
    assert "cannot replay" not in node.read_log()
    cluster.wait_for_status(lambda status: has_replica_count(status, 1))
    assert node.get_metric("lockstep_node_peak_index_bytes") <= limit_bytes
    model.check_cluster(cluster, "v1")


def test_replay_needs_no_memory_for_deleted_items(store, start_cluster):
    """The lower limit stands for segments that were loaded into the memory of the deleted items."""
    model = make_item_model(has_string_ids=True)
    model.build_export(store, "v1")
    cluster = start_cluster(nodes=1, replicas=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    puts = make_puts(10**6)
    ids = [change["put"]["id"] for change in puts]
    model.write_changes(cluster, *puts, make_update("SKU-1", price=2.5))
    model.write_changes(cluster, *map(make_delete, [*ids[1:], "SKU-2"]), make_put(ids[1], 5))
    model.write_changes(cluster, make_update(ids[2], 6, price=3.5, create_if_absent=True))

    # The vectors of the deleted items alone take 640 kB.
    limit_bytes = count_segment_bytes(store, "v1") + 400_000
    [node] = cluster.nodes
    node.argv = replace_flags(node.argv, {"index-memory-limit": limit_bytes})
    node.restart()
    assert "cannot replay" not in node.read_log()
    cluster.wait_for_status(lambda status: has_replica_count(status, 1))
    assert node.get_metric("lockstep_node_peak_index_bytes") <= limit_bytes
    model.check_cluster(cluster, "v1")
