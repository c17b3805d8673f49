"""Writes beside rollouts, restarts and gc: every answer equals the log up to its position."""

import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace

import numpy as np
import pytest
from harness import wait_until
from harness.item_model import (
    QUERY,
    SPACES,
    create_space,
    draw_changes,
    list_items,
    make_delete,
    make_item_model,
    make_update,
)
from harness.replicas import ReplicaCountMonitor, has_replica_count
from harness.store import read_manifest

NEW_SPACE = SPACES[1]


@pytest.fixture
def model(store):
    model = make_item_model()
    model.build_export(store, "v1")
    return model


def start_serving(start_cluster, **flags):
    cluster = start_cluster(**flags)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    create_space(cluster, NEW_SPACE)
    return cluster


def count_fetches(cluster):
    return sum(node["fetched_segment_count"] for node in cluster.get_status()["nodes"])


@contextmanager
def check_answers_under_writes(cluster, model, routers=None):
    """Writes and searches during the block. Yields a set that receives the answering versions."""
    routers = routers or cluster.routers
    replayed_model = model.copy()
    stopped = threading.Event()
    writes = []

    def write_changes():
        random = np.random.default_rng(len(model.items))
        while not stopped.wait(0.02):
            changes = draw_changes(model, random, 6, SPACES)
            model.write_changes(cluster, *changes, router=routers[0], wait_until_visible=False)
            writes.append((model.log_position, changes))

    def list_responses(router):
        responses = []
        while not stopped.wait(0.03):
            responses.append(list_items(router))
        return responses

    versions = set()
    with ThreadPoolExecutor(1 + len(routers)) as pool:
        writer = pool.submit(write_changes)
        readers = [pool.submit(list_responses, router) for router in routers]
        try:
            wait_until(lambda: len(writes) >= 5 or writer.done(), "the first writes")
            yield versions
            write_count = len(writes)
            wait_until(lambda: len(writes) >= write_count + 10 or writer.done(), "the last writes")
        finally:
            stopped.set()
    writer.result()
    responses = [response for reader in readers for response in reader.result()]
    assert len({response.log_position for response in responses}) >= 5
    for response in sorted(responses, key=lambda response: response.log_position):
        while writes and writes[0][0] <= response.log_position:
            replayed_model.apply_changes(writes.pop(0)[1])
        replayed_model.check_listing(response)
        versions.add(response.version)


def check_one_node(cluster, node, model, version):
    for other in cluster.nodes:
        if other is not node:
            other.kill()
    for router in cluster.routers:
        wait_until(lambda router=router: cluster.try_search(QUERY, router=router), "an answer")
    model.check_cluster(cluster, version)


def test_writes_need_no_epoch_and_no_fetch_and_little_memory(model, start_cluster):
    cluster = start_serving(start_cluster)
    epoch, fetch_count = cluster.get_status()["epoch"], count_fetches(cluster)
    node = cluster.nodes[0]
    steady_bytes = node.get_metric("lockstep_node_index_bytes")
    with check_answers_under_writes(cluster, model):
        pass
    assert (cluster.get_status()["epoch"], count_fetches(cluster)) == (epoch, fetch_count)
    wait_until(lambda: node.get_metric("lockstep_node_log_position") >= model.log_position)
    live_bytes = node.get_metric("lockstep_node_live_bytes")
    assert 0 < live_bytes < 1 << 20
    assert steady_bytes < node.get_metric("lockstep_node_index_bytes") <= steady_bytes + live_bytes


def test_writes_beside_a_held_version_keep_every_active_replica(store, model, start_cluster):
    model.build_export(store, "v2")
    cluster = start_serving(start_cluster, servers=3)
    cluster.run_command("rollout", "v2", "--hold")
    with ReplicaCountMonitor(cluster) as monitor, check_answers_under_writes(cluster, model):
        first_position = model.log_position
        wait_until(lambda: model.log_position >= first_position + 50, "50 writes")
    assert monitor.counts == {3}
    status = cluster.get_status()
    assert has_replica_count(status) and status["rollout"]["phase"] == "staged"
    # Neither a write nor a held version adds a series.
    metrics = cluster.servers[0].request_http("GET", "/metrics").text
    labels = re.findall(r"^lockstep_router_version_query_seconds_count{(.*)}", metrics, re.M)
    assert labels == [f'alias="default",space="{status["active"]["space"]}"']


@pytest.mark.parametrize("flags", [{"nodes": 6}, {"servers": 3}], ids=["nodes", "servers"])
def test_writes_go_on_through_a_hold_an_activation_and_a_rollback(
    store, model, start_cluster, flags
):
    model.build_export(store, "v2")
    cluster = start_serving(start_cluster, **flags)
    with check_answers_under_writes(cluster, model) as versions:
        cluster.run_command("rollout", "v2", "--hold")
        status = cluster.get_status()
        assert (status["next"]["version"], status["rollout"]["phase"]) == ("v2", "staged")
        assert has_replica_count(status)
        cluster.run_command("activate", "v2")
        cluster.run_command("retire")
        cluster.run_command("rollback", "--from=v2")
    assert versions == {"v1", "v2"}
    model.check_cluster(cluster, "v1")


@pytest.mark.parametrize("retain", ["0s", "1h"])
def test_writes_and_gc_keep_the_rollback_target(store, model, start_cluster, retain):
    model.build_export(store, "v2", NEW_SPACE)
    cluster = start_serving(start_cluster)
    random = np.random.default_rng(1)
    model.write_changes(cluster, *draw_changes(model, random, 200, SPACES))
    wait_for = "complete" if retain == "0s" else "active"
    cluster.run_command("rollout", "v2", f"--retain={retain}", f"--wait-for={wait_for}")
    for _ in range(4):
        model.write_changes(cluster, *draw_changes(model, random, 800, SPACES))
    if retain == "1h":
        model.check_cluster(cluster, "v1")
    cluster.run_command("gc", f"--store={store.uri}", "--min-age=0s")
    assert sorted(path.stem for path in store.path.glob("manifests/*")) == ["v1", "v2"]
    fetch_count = count_fetches(cluster)
    cluster.run_command("rollback", "--from=v2")
    model.check_cluster(cluster, "v1")
    assert count_fetches(cluster) == fetch_count


@pytest.mark.parametrize("disk", ["current", "old", "empty"])
def test_node_that_missed_writes_answers_only_with_them(model, start_cluster, tmp_path, disk):
    cluster = start_serving(start_cluster)
    node = cluster.nodes[0]
    with check_answers_under_writes(cluster, model):
        node.pause()
        shutil.copytree(node.data_directory, tmp_path / "old")
        node.resume()
    with check_answers_under_writes(cluster, model):
        node.kill()
    if disk != "current":
        node.erase_data()
    if disk == "old":
        (tmp_path / "old").rename(node.data_directory)
    with check_answers_under_writes(cluster, model):
        node.restart()
        cluster.wait_for_status(has_replica_count)
    check_one_node(cluster, node, model, "v1")


def test_paused_node_is_passed_over_and_catches_up(model, start_cluster):
    cluster = start_serving(start_cluster)
    node = cluster.nodes[0]
    with check_answers_under_writes(cluster, model):
        node.pause()
    with check_answers_under_writes(cluster, model):
        node.resume()
        cluster.wait_for_status(has_replica_count)
    check_one_node(cluster, node, model, "v1")


@pytest.mark.parametrize("erases_disks", [False, True])
def test_restart_of_the_whole_cluster_keeps_the_writes(model, start_cluster, erases_disks):
    cluster = start_serving(start_cluster)
    random = np.random.default_rng(1)
    for _ in range(20):
        model.write_changes(cluster, *draw_changes(model, random, 50))
    processes = cluster.nodes + cluster.routers
    cluster.stop()
    for process in processes if erases_disks else []:
        shutil.rmtree(process.data_directory)
    cluster.start()
    cluster.wait_for_status(has_replica_count)
    model.check_cluster(cluster, "v1")


def test_node_restarts_with_its_writes_while_the_store_is_down(store, model, start_cluster):
    cluster = start_serving(start_cluster)
    model.write_changes(cluster, *draw_changes(model, np.random.default_rng(1), 100))
    node = cluster.nodes[0]
    node.kill()
    model.write_changes(cluster, *draw_changes(model, np.random.default_rng(2), 100))
    store.path.rename(store.path.with_name("unmounted"))
    node.restart()
    check_one_node(cluster, node, model, "v1")


def test_corrupt_id_overrides_fail_the_rollout(store, model, start_cluster):
    cluster = start_serving(start_cluster)
    model.build_export(store, "v2", assignment={key: int(key) % 6 for key in model.items})
    digest = read_manifest(store, "v2")["segments"][2]["id_overrides"]["digest"]
    path = store.path / "objects" / digest
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    refusal = cluster.run_command("rollout", "v2", expected_status=1).stderr
    assert "shard 2" in refusal and "checksum" in refusal
    model.write_changes(cluster, make_delete(2))
    model.check_cluster(cluster, "v1")


def test_rollout_after_writes_to_much_of_the_catalog_passes_the_gates(store, model, start_cluster):
    cluster = start_serving(start_cluster)
    model.write_changes(cluster, *map(make_delete, range(500)))
    model.write_changes(cluster, *(make_update(row, 10**6 + row) for row in range(500, 900)))
    model.build_export(store, "v2")
    cluster.run_command("rollout", "v2")
    model.check_cluster(cluster, "v2")
    # The same differences without writes are damage.
    replace(model, items=dict(list(model.items.items())[300:])).build_export(store, "lost")
    assert "lost_items" in cluster.run_command("rollout", "lost", expected_status=1).stderr
