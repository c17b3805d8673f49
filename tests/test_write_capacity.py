"""The memory of written items, and the capacity gate beside writes."""

import re
from functools import partial

import numpy as np
import pytest
from harness import wait_until
from harness.item_model import (
    SPACES,
    WriteError,
    create_space,
    draw_changes,
    make_delete,
    make_item_model,
    make_put,
    make_update,
)
from harness.recovery import replace_flags
from harness.replicas import has_replica_count
from harness.store import count_segment_bytes


@pytest.mark.parametrize("index", ["exact", "ivf"])
def test_refresh_is_measured_whole_before_its_activation(store, start_cluster, index):
    model = make_item_model(20_000)
    model.build_export(store, "v1", index=index)
    cluster = start_cluster(nodes=2, replicas=2)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    model.write_changes(cluster, *(make_update(row, 10**6 + row) for row in range(1000)))
    model.build_export(store, "v2", base="v1", refresh_shards=[1])
    cluster.run_command("rollout", "v2")
    for node in cluster.nodes:
        pattern = r'version "v2" costs \d+ us on ([\d.]+) shards.*x the active version'
        assert {float(count) for count in re.findall(pattern, node.read_log())} == {6}


def test_full_memory_refuses_writes_until_a_newer_export_frees_it(store, start_cluster):
    model = make_item_model(6000)
    model.build_export(store, "v1")
    limit_bytes = 3 * count_segment_bytes(store, "v1")
    cluster = start_cluster(index_memory_limit=limit_bytes)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    node = cluster.nodes[0]
    with pytest.raises(WriteError, match=r"RESOURCE_EXHAUSTED.*memory"):
        for first_id in range(0, 100_000, 200):
            rows = range(first_id, first_id + 200)
            model.write_changes(cluster, *(make_put(row % 6000, 10**6 + row) for row in rows))
            wait_until(lambda: node.get_metric("lockstep_node_log_position") >= model.log_position)
    assert node.get_metric("lockstep_node_peak_index_bytes") <= limit_bytes
    assert "memory" in cluster.run_command("status", expected_status=None).stdout
    assert has_replica_count(cluster.get_status())
    node.restart()
    cluster.wait_for_status(has_replica_count)
    model.check_cluster(cluster, "v1")

    model.build_export(store, "v2")
    cluster.run_command("rollout", "v2", "--retain=0s", "--wait-for=complete")
    wait_until(lambda: not any(n.get_metric("lockstep_node_memory_full") for n in cluster.nodes))
    model.write_changes(cluster, make_put(1, 1))
    model.check_cluster(cluster, "v2")


def test_full_memory_accepts_deletions(store, start_cluster):
    model = make_item_model(6000)
    model.build_export(store, "v1")
    cluster = start_cluster(nodes=1, replicas=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    # Too few rows change for a compaction, so the size of the changes is constant.
    tags = [f"region={index:0200}" for index in range(50)]
    model.write_changes(cluster, *(make_update(row, add_tags=tags) for row in range(1, 6000, 50)))
    status = cluster.wait_for_status(
        lambda status: (
            int(status["nodes"][0]["log_position"]) >= model.log_position
            and int(status["nodes"][0]["live_bytes"]) > 0
        )
    )["nodes"][0]
    # The replay fits, but the quarter of the changes that writes leave free does not.
    limit_bytes = int(status["index_bytes"]) + int(status["live_bytes"]) // 5
    [node] = cluster.nodes
    node.argv = replace_flags(node.argv, {"index-memory-limit": limit_bytes})
    node.restart()
    cluster.wait_for_status(lambda status: "memory_full" in str(status["problems"]))
    with pytest.raises(WriteError, match=r"RESOURCE_EXHAUSTED.*memory"):
        model.write_changes(cluster, make_update(1, price=2.5))
    model.write_changes(cluster, *map(make_delete, range(0, 6000, 60)))
    model.check_cluster(cluster, "v1")


def write_day_of_changes(store, start_cluster, changed_fraction, memory_factor):
    """Returns a model and its cluster, which has three nodes with a whole copy each."""
    model = make_item_model(40_000)
    model.build_export(store, "v1")
    limit_bytes = int(memory_factor * count_segment_bytes(store, "v1"))
    cluster = start_cluster(index_memory_limit=limit_bytes)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    create_space(cluster, SPACES[1])
    random = np.random.default_rng(1)

    def try_write(changes):
        """Superseded values take memory for some seconds, in which a write may be refused."""
        try:
            model.write_changes(cluster, *changes)
        except WriteError as error:
            assert "RESOURCE_EXHAUSTED" in str(error)
            assert changed_fraction > 0.025, "a write was refused far below the memory limit"
            return False
        return True

    for _ in range(round(changed_fraction * len(model.items) / 100)):
        wait_until(partial(try_write, draw_changes(model, random, 100, SPACES)))
    return model, cluster


def check_peak_memory(cluster):
    for node in cluster.get_status()["nodes"]:
        assert int(node["peak_index_bytes"]) <= int(node["index_memory_limit_bytes"])


# Changes of 23% of the items take 0.18 times the segments' memory, which docs/operations/sizing.md
# adds to the factor of 1.4.
@pytest.mark.parametrize(("changed_fraction", "memory_factor"), [(0.025, 1.4), (0.23, 1.58)])
def test_full_rollout_fits_beside_a_day_of_changes(
    store, start_cluster, changed_fraction, memory_factor
):
    model, cluster = write_day_of_changes(store, start_cluster, changed_fraction, memory_factor)
    model.build_export(store, "v2", SPACES[1])
    model.write_changes(cluster, *draw_changes(model, np.random.default_rng(2), 100, SPACES))
    cluster.run_command("rollout", "v2")
    model.check_cluster(cluster, "v2", SPACES[1], routers=cluster.routers[:1])
    check_peak_memory(cluster)


def test_refreshes_free_the_changes_that_leave_no_memory_for_a_full_rollout(store, start_cluster):
    model, cluster = write_day_of_changes(store, start_cluster, 0.23, 1.4)
    model.build_export(store, "v2", SPACES[1])
    assert "does not fit" in cluster.run_command("rollout", "v2", expected_status=1).stderr
    base = "v1"
    for shards in ([0, 1], [2, 3], [4, 5]):
        name = f"refresh-{shards[0]}"
        model.build_export(store, name, base=base, refresh_shards=shards)
        cluster.run_command("rollout", name, "--retain=0s", "--wait-for=complete")
        base = name
    cluster.run_command("rollout", "v2")
    model.check_cluster(cluster, "v2", SPACES[1], routers=cluster.routers[:1])
    check_peak_memory(cluster)
