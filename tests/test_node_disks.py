"""A node that returns with an old, empty, corrupt or full disk, or without etcd and the store."""

import shutil
from pathlib import Path

import pytest
from faults.network import can_create_namespaces
from harness import BackgroundLoad, check_answer, make_catalog, make_queries, wait_until
from harness.binary import skip_outside_ci
from harness.files import remove_live_directory
from harness.recovery import wait_for_problem
from harness.store import read_manifest

QUERIES = make_queries(20)
SHARD_COUNT = 6
# With SIGXFSZ ignored, every write to a file fails, as on a full disk.
FULL_DISK_PREFIX = ["/bin/sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh"]


@pytest.fixture
def cluster(store, start_cluster):
    """Three nodes that each hold every shard of v1."""
    store.build_version("v1", make_catalog())
    cluster = start_cluster()
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    return cluster


def count_segment_reads(node, source):
    return node.get_metric("lockstep_node_segment_reads_total", source=source)


def list_cached_digests(node, store, version_name):
    """Returns the digests of the version's segments and samples that are on the node's disk."""
    manifest = read_manifest(store, version_name)
    blobs = [manifest["samples"], *(segment["blob"] for segment in manifest["segments"])]
    return [blob["digest"] for blob in blobs if any(node.data_directory.rglob(blob["digest"]))]


def wait_until_warm(node):
    wait_until(
        lambda: node.get_metric("lockstep_node_replicas", state="warm") == SHARD_COUNT,
        f"{node} to be warm",
    )


def check_node_alone(cluster, node, version_name):
    """Kills the other nodes, so that every answer comes from node."""
    wait_until_warm(node)
    for other_node in cluster.nodes:
        if other_node is not node:
            other_node.kill()
    wait_until(lambda: cluster.try_search(QUERIES[0]), f"an answer from {node}")
    for query in QUERIES:
        check_answer(cluster.search(query, 50), cluster.store.versions[version_name], query, 50)


def test_restart_needs_neither_etcd_nor_the_store(cluster):
    node = cluster.nodes[0]
    node.terminate()
    for process in cluster.controllers + cluster.etcd_members + cluster.nodes[2:]:
        process.kill()
    shutil.rmtree(cluster.store.path)
    node.restart()
    check_node_alone(cluster, node, "v1")
    assert count_segment_reads(node, "disk_cache") == SHARD_COUNT


def test_restart_of_every_node_waits_for_the_end_of_the_log(cluster):
    """Any disk may lack a takedown, and so may a router, which no takedown waits for."""
    node = cluster.nodes[0]
    for process in cluster.controllers + cluster.etcd_members + cluster.nodes:
        process.kill()
    unmounted_path = cluster.store.path.rename(cluster.store.path.with_name("unmounted"))
    node.restart(wait_until_ready=False)
    wait_until(lambda: node.read_log().count("is warm after") == 2 * SHARD_COUNT, "the loads")
    assert cluster.try_search(QUERIES[0], timeout_ms=1000) is None
    assert "change log" in node.request_http("GET", "/readyz").text
    unmounted_path.rename(cluster.store.path)
    check_node_alone(cluster, node, "v1")
    assert count_segment_reads(node, "disk_cache") == SHARD_COUNT


def test_restarted_nodes_keep_the_rollback_target_through_an_aborted_rollout(cluster):
    store = cluster.store
    for name, seed in (("v2", 2), ("v3", 3)):
        store.build_version(name, make_catalog(seed=seed, space=f"model-{name}"))
    cluster.run_command("rollout", "v2", "--wait-for=complete", "--retain=0s")
    for node in cluster.nodes:
        node.restart()
        wait_until_warm(node)
    cluster.run_command("rollout", "v3", "--hold")
    cluster.run_command("abort", "v3")
    wait_until(
        lambda: not any(list_cached_digests(node, store, "v3") for node in cluster.nodes),
        "the disk caches to evict v3",
    )
    for node in cluster.nodes:
        assert len(list_cached_digests(node, store, "v1")) == SHARD_COUNT + 1


def test_empty_disk_is_filled_from_peers_while_the_store_is_down(cluster):
    node = cluster.nodes[0]
    remove_live_directory(cluster.store.path)
    with BackgroundLoad(cluster, {"model-a": QUERIES}) as load:
        node.kill()
        shutil.rmtree(node.data_directory)
        node.restart()
        wait_until_warm(node)
        load.wait_for_queries()
    load.check_answers()
    check_node_alone(cluster, node, "v1")
    assert count_segment_reads(node, "remote") == SHARD_COUNT


def test_empty_disk_gets_the_table_from_a_router_while_etcd_is_down(cluster):
    node = cluster.nodes[0]
    for process in [*cluster.controllers, *cluster.etcd_members, node]:
        process.kill()
    shutil.rmtree(node.data_directory)
    node.restart()
    check_node_alone(cluster, node, "v1")
    assert node.get_metric("lockstep_node_table_catch_ups_total") > 0


def test_corrupt_files_are_fetched_again(cluster):
    node = cluster.nodes[0]
    node.kill()
    paths = sorted(path for path in node.data_directory.rglob("*") if path.is_file())
    for index, path in enumerate(paths):
        content = bytearray(path.read_bytes())
        if content and index % 2 == 0:
            content[len(content) // 2] ^= 1
        else:
            del content[len(content) // 2 :]
        path.write_bytes(content)
    node.restart()
    check_node_alone(cluster, node, "v1")
    assert count_segment_reads(node, "disk_cache") == 0


def test_old_disk_catches_up_and_frees_the_old_version(cluster, tmp_path):
    node = cluster.nodes[0]
    shutil.copytree(node.data_directory / "blobs", tmp_path / "old" / "blobs")
    for path in node.data_directory.glob("*table*"):
        shutil.copy(path, tmp_path / "old")
    cluster.store.build_version("v2", make_catalog().perturb_shards(range(SHARD_COUNT)))
    cluster.run_command("rollout", "v2", "--wait-for=complete", "--retain=0s")
    index_bytes = node.get_metric("lockstep_node_index_bytes")
    with BackgroundLoad(cluster, {"model-a": QUERIES}) as load:
        node.kill()
        shutil.rmtree(node.data_directory)
        shutil.move(tmp_path / "old", node.data_directory)
        node.restart()
        load.wait_for_queries()
    assert load.check_answers() == {"v2"}
    check_node_alone(cluster, node, "v2")
    assert node.get_metric("lockstep_node_index_bytes") == index_bytes


def test_full_disk_serves_from_memory(cluster):
    node = cluster.nodes[0]
    node.kill()
    shutil.rmtree(node.data_directory / "blobs")
    node.argv = FULL_DISK_PREFIX + node.argv
    node.restart()
    cluster.store.build_version("v2", make_catalog().perturb_shards(range(SHARD_COUNT)))
    cluster.run_command("rollout", "v2", "--wait-for=complete", "--retain=0s")
    check_node_alone(cluster, node, "v2")
    assert node.get_metric("lockstep_failed_cache_writes_total") >= 2 * SHARD_COUNT


def test_segment_cache_leaves_free_space_on_a_small_disk(cluster):
    if not can_create_namespaces():
        skip_outside_ci("cannot create a mount namespace")
    node = cluster.nodes[0]
    node.kill()
    disk_bytes = 8 << 20
    script = f'mount -t tmpfs -o size={disk_bytes} disk "$0" && exec "$@"'
    prefix = [shutil.which("unshare"), "--mount", "--propagation=private", "/bin/sh", "-c", script]
    node.argv = [*prefix, node.data_directory, *node.argv]
    node.restart()
    cluster.store.build_version("v2", make_catalog(100_000, shard_count=96))
    cluster.run_command("rollout", "v2", "--accept-content-change")
    assert node.get_metric("lockstep_failed_cache_writes_total") > 0
    free_bytes = shutil.disk_usage(f"/proc/{node.pid}/root{node.data_directory}").free
    assert 0.05 * disk_bytes < free_bytes < 0.5 * disk_bytes
    Path(f"/proc/{node.pid}/root{node.data_directory}/other").write_bytes(
        bytes(free_bytes - disk_bytes // 25)
    )
    assert node.name in wait_for_problem(cluster, "disk_full")


def test_rollback_after_retirement_reads_the_disk_cache(cluster):
    cluster.store.build_version("v2", make_catalog().perturb_shards(range(SHARD_COUNT)))
    cluster.run_command("rollout", "v2", "--wait-for=complete", "--retain=0s")
    cluster.run_command("rollback", "--from=v2")
    assert cluster.search(QUERIES[0]).version == "v1"
    assert [count_segment_reads(node, "remote") for node in cluster.nodes] == [2 * SHARD_COUNT] * 3
