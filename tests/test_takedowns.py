"""A takedown holds once it is acknowledged, whatever is slow, lost or restored."""

import hashlib
import os
import shutil

import pytest
from harness import make_catalog, make_queries, wait_until
from harness.etcd import restore_etcd_member, run_etcdctl
from harness.files import get_file_sizes

QUERY = make_queries(1)[0]
BUSY_EXIT_STATUS = 75
# Too many for the routing table, so that they are read from a blob.
BULK_IDS = range(10**7, 10**7 + 50_000)


@pytest.fixture
def cluster(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster()
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    return cluster


def update_list(cluster, action, ids, *flags, **options):
    text = "\n".join(map(str, ids))
    return cluster.run_command("blocklist", action, "--file=-", *flags, input=text, **options)


def list_blocked_ids(cluster):
    return [int(line) for line in cluster.run_command("blocklist", "list").stdout.split()]


def find_best_ids(cluster):
    """Returns the best id of each router."""
    return {cluster.search(QUERY, 1, router).ids[0] for router in cluster.routers}


def list_blobs(store):
    return set(get_file_sizes(store.path / "objects"))


def count_store_bytes(store):
    return sum(get_file_sizes(store.path).values())


def test_small_changes_of_a_large_list_write_no_blob(cluster, store):
    ranking = cluster.search(QUERY, 40).ids
    update_list(cluster, "add", [*BULK_IDS, ranking[0]])
    blobs, size_bytes = list_blobs(store), count_store_bytes(store)
    for rank in range(1, 20):
        update_list(cluster, "add", [ranking[rank]])
        assert find_best_ids(cluster) == {ranking[rank + 1]}
    update_list(cluster, "remove", [ranking[0]])
    wait_until(lambda: find_best_ids(cluster) == {ranking[0]}, "the unblocked item")
    assert list_blobs(store) == blobs
    assert count_store_bytes(store) < size_bytes + 4096

    cluster.run_command("gc", f"--store={store.uri}", "--min-age=0s")
    for process in cluster.nodes + cluster.routers:
        process.erase_data()
        process.restart()
    assert list_blocked_ids(cluster) == sorted([*BULK_IDS, *ranking[1:20]])
    update_list(cluster, "add", [ranking[0], *range(10**8, 10**8 + 3000)])
    assert len(list_blobs(store) - blobs) == 1
    assert cluster.get_status()["blocked_id_count"] == len(BULK_IDS) + 3020


def test_fails_while_a_router_cannot_load_the_list(cluster):
    best_id, second_id = cluster.search(QUERY, 2).ids
    router = cluster.routers[0]
    # A named pipe in the router's cache blocks its read of the new list.
    content = b"".join(item.to_bytes(8, "little") for item in [best_id, *BULK_IDS])
    pipe_path = router.data_directory / "blobs" / hashlib.sha256(content).hexdigest()
    pipe_path.parent.mkdir(exist_ok=True)
    os.mkfifo(pipe_path)
    result = update_list(cluster, "add", [best_id, *BULK_IDS], expected_status=BUSY_EXIT_STATUS)
    assert router.name in result.stderr

    # Once it has lost its lease, it takes no new one with the old list.
    router.pause()
    cluster.wait_for_status(lambda status: len(status["routers"]) == 1)
    router.resume()
    wait_until(lambda: router.get_metric("lockstep_lost_leases_total") > 0, "the lost lease")
    for _ in range(3):
        update_list(cluster, "add", [best_id])
        assert len(cluster.get_status()["routers"]) == 1
    pipe_path.write_bytes(b"")
    cluster.wait_for_status(lambda status: len(status["routers"]) == 2)
    update_list(cluster, "add", [best_id])
    assert find_best_ids(cluster) == {second_id}


def test_node_that_cannot_load_the_list_hides_no_unblocked_item(cluster):
    best_id = cluster.search(QUERY, 1).ids[0]
    update_list(cluster, "add", [best_id, *BULK_IDS])
    remaining_ids = BULK_IDS[3000:]
    content = b"".join(item.to_bytes(8, "little") for item in remaining_ids)
    for node in cluster.nodes:
        os.mkfifo(node.data_directory / "blobs" / hashlib.sha256(content).hexdigest())
    error = update_list(cluster, "replace", remaining_ids, expected_status=1).stderr
    assert "would unblock 3001 of the 50001 blocked ids" in error
    update_list(cluster, "replace", remaining_ids, "--allow-unblock")
    assert find_best_ids(cluster) == {best_id}
    for node in cluster.nodes:
        node.kill()


@pytest.mark.parametrize("other_ids", [[], BULK_IDS], ids=["small", "large"])
def test_holds_without_a_controller_after_a_restore_of_etcd(cluster, tmp_path, other_ids):
    best_id, second_id = cluster.search(QUERY, 2).ids
    etcd = cluster.etcd_members[0]
    run_etcdctl(etcd, "snapshot", "save", tmp_path / "backup.db")
    update_list(cluster, "add", other_ids)
    update_list(cluster, "add", [best_id])
    for process in cluster.processes.values():
        process.erase_data()
    restore_etcd_member(etcd, tmp_path / "backup.db")
    for process in [etcd, *cluster.nodes, *cluster.routers]:
        process.restart()
    assert find_best_ids(cluster) == {second_id}
    cluster.controllers[0].restart()
    update_list(cluster, "remove", [best_id])
    wait_until(lambda: find_best_ids(cluster) == {best_id}, "the unblocked item")


@pytest.mark.parametrize("other_ids", [[], BULK_IDS], ids=["small", "large"])
def test_stays_changeable_after_a_restore_of_the_store(cluster, store, other_ids):
    blobs = list_blobs(store)
    update_list(cluster, "add", [1, *other_ids])
    cluster.controllers[0].kill()
    for path in list_blobs(store) - blobs:
        path.unlink()
    shutil.rmtree(store.path / "control")
    cluster.controllers[0].restart()
    update_list(cluster, "add", [2])
    assert list_blocked_ids(cluster) == [1, 2, *other_ids]
    cluster.run_command("gc", f"--store={store.uri}")


def test_lost_list_must_be_replaced(cluster, store):
    blobs = list_blobs(store)
    update_list(cluster, "add", BULK_IDS)
    for process in cluster.controllers + cluster.nodes + cluster.routers:
        process.erase_data()
    for path in list_blobs(store) - blobs:
        path.unlink()
    cluster.controllers[0].restart()
    for process in cluster.nodes + cluster.routers:
        process.restart(wait_until_ready=False)
    assert "blocklist replace" in update_list(cluster, "add", [1], expected_status=1).stderr
    update_list(cluster, "replace", [1, 2])
    assert "holds no id" in update_list(cluster, "replace", [], expected_status=1).stderr
    assert list_blocked_ids(cluster) == [1, 2]


@pytest.mark.parametrize(
    ("source", "damage"), [("backup", "blob"), ("flag", "blob"), ("flag", "record")]
)
def test_unreadable_last_update_must_be_replaced(cluster, store, tmp_path, source, damage):
    best_id, second_id, third_id = cluster.search(QUERY, 3).ids
    cluster_id = cluster.get_status()["cluster_id"]
    update_list(cluster, "add", [best_id])
    # A command saves the table, so that the store's is also one update behind.
    cluster.run_command("retire")
    etcd = cluster.etcd_members[0]
    run_etcdctl(etcd, "snapshot", "save", tmp_path / "backup.db")
    blobs = list_blobs(store)
    update_list(cluster, "add", [second_id])
    for process in cluster.processes.values():
        process.erase_data()
    if damage == "blob":
        for path in list_blobs(store) - blobs:
            path.unlink()
    else:
        os.truncate(max(store.path.glob("control/*/blocklist/0*")), 10)
    if source == "backup":
        restore_etcd_member(etcd, tmp_path / "backup.db")
    else:
        cluster.controllers[0].argv.append(f"--recover-cluster-id={cluster_id}")
    for process in cluster.processes.values():
        process.restart(wait_until_ready=False)
    cluster.wait_for_status(lambda status: status["epoch"] > 0)
    assert "blocklist replace" in cluster.run_command("blocklist", "list", expected_status=1).stderr
    assert not any(cluster.try_search(QUERY, 1, router) for router in cluster.routers)

    refusal = cluster.run_command("blocklist", "replace", second_id, expected_status=1).stderr
    assert "would unblock" in refusal
    update_list(cluster, "replace", [best_id, second_id])
    for router in cluster.routers:
        answer = wait_until(lambda router=router: cluster.try_search(QUERY, 1, router), "an answer")
        assert answer.ids == [third_id]
