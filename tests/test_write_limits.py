"""Writes at the limits of size and of memory."""

import re
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from harness import wait_until
from harness.item_model import make_item_model, make_put, make_update
from harness.known_issues import check_guarantee, mark_known_issue
from harness.recovery import replace_flags, wait_for_live_nodes
from harness.store import count_segment_bytes

MAX_TAG_COUNT = 10_000


def read_peak_bytes(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s+(\d+) kB", status)[0]) << 10


def read_cpu_ticks(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) + int(fields[12])


def list_errors(cluster, *changes):
    response = cluster.routers[0].request_http("POST", "/v1/write", json={"changes": changes})
    assert response.ok, response.text
    return [(error["index"], error["message"]) for error in response.json()["errors"]]


def test_tags_are_limited_per_change_and_per_item(store, start_cluster):
    make_item_model(has_string_ids=True).build_export(store, "v1")
    cluster = start_cluster(nodes=1, replicas=1)
    cluster.run_command("rollout", "v1")
    tags = [f"viewer={index}" for index in range(MAX_TAG_COUNT + 1)]
    [(index, message)] = list_errors(
        cluster, make_update("SKU-1", add_tags=tags[1:]), make_update("SKU-2", remove_tags=tags)
    )
    assert index == 1 and "remove_tags has 10001 elements" in message
    # The leader learns from the node's report that the item exceeds the limit.
    [(_, message)] = wait_until(lambda: list_errors(cluster, make_update("SKU-1", add_tags=["a"])))
    assert "the limit is 10000" in message
    for removal in ({"clear_tag_fields": ["unused"]}, {"remove_tags": ["absent"]}):
        assert list_errors(cluster, make_update("SKU-1", add_tags=["a"], **removal))
    assert not list_errors(cluster, make_update("SKU-1", clear_tags=True))
    wait_until(lambda: not list_errors(cluster, make_update("SKU-1", add_tags=["a"])))


def start_with_a_full_item(store, start_cluster):
    """Returns a cluster whose leader has a report from after item 1 got MAX_TAG_COUNT tags."""
    model = make_item_model()
    model.build_export(store, "v1")
    cluster = start_cluster(nodes=1, replicas=1)
    cluster.run_command("rollout", "v1")
    tags = [f"viewer={index}" for index in range(MAX_TAG_COUNT)]
    model.write_changes(cluster, make_put(1, 1, tags=tags))
    cluster.wait_for_status(
        lambda status: int(status["nodes"][0]["log_position"]) >= model.log_position
    )
    return cluster


def test_repeated_tags_are_accepted_up_to_the_limit(store, start_cluster):
    cluster = start_with_a_full_item(store, start_cluster)
    tags = [f"viewer={index}" for index in range(20)]
    for item_id in (1, 2):
        assert not list_errors(cluster, *[make_update(item_id, add_tags=tags)] * 600)


@mark_known_issue("the leader does not know the tags of an item")
def test_first_addition_beyond_the_tag_limit_is_refused(store, start_cluster):
    cluster = start_with_a_full_item(store, start_cluster)
    errors = list_errors(cluster, make_update(1, add_tags=["new"]))
    check_guarantee(errors, f"the item has more than {MAX_TAG_COUNT} tags")


@pytest.mark.parametrize(
    "fields", [{"remove_tags": ["absent"]}, {"clear_tag_fields": ["size"], "add_tags": ["size=1"]}]
)
def test_work_of_a_tag_update_does_not_grow_with_the_tags_of_its_item(store, start_cluster, fields):
    model = make_item_model()
    model.build_export(store, "v1")
    cluster = start_cluster(nodes=1, replicas=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    tags = [f"viewer={index}" for index in range(MAX_TAG_COUNT - 10)]
    model.write_changes(cluster, make_update(1, add_tags=tags))
    [node] = cluster.nodes

    def measure_cpu_ticks(item_id):
        start_ticks = read_cpu_ticks(node)
        changes = [make_update(item_id, **fields)] * 2000
        model.write_changes(cluster, *changes, wait_until_visible=False)
        cluster.wait_for_status(
            lambda status: int(status["nodes"][0]["log_position"]) >= model.log_position
        )
        return read_cpu_ticks(node) - start_ticks

    small_ticks, large_ticks = measure_cpu_ticks(2), measure_cpu_ticks(1)
    assert large_ticks <= 3 * small_ticks + 5


def test_no_process_holds_a_large_write_parsed(store, start_cluster, tmp_path):
    row_count = 1_000_000
    model = make_item_model()
    model.build_export(store, "v1")
    cluster = start_cluster(nodes=1, replicas=1)
    cluster.run_command("rollout", "v1")
    processes = [cluster.get_leader(), *cluster.nodes, *cluster.routers]
    idle_bytes = list(map(read_peak_bytes, processes))
    # The items of the version come last.
    np.save(tmp_path / "ids.npy", np.arange(row_count, dtype=np.uint64)[::-1])
    np.save(tmp_path / "prices.npy", np.full(row_count, 2.5, np.float32))
    arguments = ["--ids", tmp_path / "ids.npy", "--attribute", f"price={tmp_path / 'prices.npy'}"]
    cluster.run_command("write", *arguments, "--timeout=5m")
    model.apply_changes([make_update(item_id, price=2.5) for item_id in model.items])
    model.write_changes(cluster, make_update(1, price=3.5))
    model.check_cluster(cluster, "v1")
    # AddressSanitizer keeps freed memory in quarantine.
    if "asan" in cluster.nodes[0].argv[0]:
        return
    for process, size_bytes in zip(processes, idle_bytes, strict=True):
        # A row has about 30 bytes in the entry, and over 700 once it is parsed.
        assert read_peak_bytes(process) - size_bytes < 400 * row_count, process


def test_node_that_returns_without_a_restart_stays_within_its_limit(store, start_cluster):
    model = make_item_model()
    model.build_export(store, "v1")
    cluster = start_cluster(nodes=3)
    node = cluster.nodes[0]
    limit_bytes = 3 * count_segment_bytes(store, "v1")
    node.argv = replace_flags(node.argv, {"index-memory-limit": limit_bytes})
    node.restart()
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    node.pause()
    wait_for_live_nodes(cluster, 2)
    model.write_changes(cluster, *(make_put(row, 10**6 + row) for row in range(10_000)))
    node.resume()
    wait_until(lambda: node.get_metric("lockstep_node_log_position") >= model.log_position)
    wait_until(lambda: node.get_metric("lockstep_node_live_bytes") > 0)
    assert node.get_metric("lockstep_node_peak_index_bytes") <= limit_bytes
    model.check_cluster(cluster, "v1")


@pytest.mark.parametrize("cleared_fields", [[], ["stock"]])
def test_one_tag_for_every_item_is_applied_if_its_indexed_result_fits(
    store, start_cluster, cleared_fields
):
    model = make_item_model(5000)
    tags = frozenset(f"ships_to=region-{index:04}" for index in range(40))
    model.items = {name: replace(item, tags=tags) for name, item in model.items.items()}
    model.build_export(store, "v1")
    limit_bytes = 5 * count_segment_bytes(store, "v1")
    cluster = start_cluster(nodes=1, replicas=1, index_memory_limit=limit_bytes)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    fields = {"clear_tag_fields": cleared_fields, "add_tags": ["sale"]}
    changes = [make_update(item_id, **fields) for item_id in model.items]
    response = cluster.routers[0].request_http("POST", "/v1/write", json={"changes": changes})
    assert response.ok, response.text
    model.apply_changes(changes)
    model.write_changes(cluster, make_update(1, remove_tags=["sale"]))
    model.check_cluster(cluster, "v1")
    assert cluster.nodes[0].get_metric("lockstep_node_peak_index_bytes") <= limit_bytes
