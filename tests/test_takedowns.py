"""A takedown holds once it is acknowledged, whatever is slow, lost or restored."""

import os
import resource
import time
from pathlib import Path

import psutil
import pytest
from harness import Catalog, make_catalog, make_queries, wait_until
from harness.catalog import DEFAULT_SPACE
from harness.etcd import restore_etcd_member, run_etcdctl
from harness.files import get_file_sizes

QUERY = make_queries(1)[0]
# Twice what docs/operations/sizing.md allows for a router without a blocklist.
MAX_ROUTER_BYTES = 200 << 20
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


def list_log_files(store):
    return set(get_file_sizes(store.path / "clusters"))


def count_store_bytes(store):
    return sum(get_file_sizes(store.path).values())


def test_small_changes_of_a_large_list_write_little(cluster, store):
    ranking = cluster.search(QUERY, 40).ids
    update_list(cluster, "add", [*BULK_IDS, ranking[0]])
    size_bytes = count_store_bytes(store)
    for rank in range(1, 20):
        update_list(cluster, "add", [ranking[rank]])
        assert find_best_ids(cluster) == {ranking[rank + 1]}
    update_list(cluster, "remove", [ranking[0]])
    wait_until(lambda: find_best_ids(cluster) == {ranking[0]}, "the unblocked item")
    assert count_store_bytes(store) < size_bytes + 4096

    cluster.run_command("gc", f"--store={store.uri}", "--min-age=0s")
    for process in cluster.nodes + cluster.routers:
        process.erase_data()
        process.restart()
    assert list_blocked_ids(cluster) == sorted([*BULK_IDS, *ranking[1:20]])
    update_list(cluster, "add", [ranking[0], *range(10**8, 10**8 + 3000)])
    assert cluster.get_status()["blocked_id_count"] == len(BULK_IDS) + 3020


def format_string_id(number):
    return f"listing-{number:012d}-EU"


def read_peak_memory_bytes(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) << 10


def list_served_string_ids(router):
    body = {"vectors": [{"space": DEFAULT_SPACE, "values": QUERY.tolist()}], "k": 3000}
    body["timeout_ms"] = 10_000
    return sorted(router.request_http("POST", "/v1/search", json=body).json()["string_ids"])


def wait_for_router_list(cluster):
    cluster.wait_for_status(lambda status: status["routers"][0]["blocklist_confirmed"])


@pytest.fixture
def large_list_cluster(store, start_cluster, tmp_path):
    """Blocks 990,000 string ids of no item, while the router may allocate 256 MiB."""
    (ids_path := tmp_path / "ids.txt").write_text("\n".join(map(format_string_id, range(3000))))
    store.build_version("v1", Catalog(make_catalog().vectors, None), string_ids=ids_path)
    cluster = start_cluster(nodes=1, replicas=1, routers=1, router_flag=["--threads=2"])
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    (router,) = cluster.routers
    cluster.search(QUERY)
    # In place of a container's limit.
    limit_bytes = psutil.Process(router.pid).memory_info().data + (256 << 20)
    resource.prlimit(router.pid, resource.RLIMIT_DATA, (limit_bytes, -1))
    for first in range(10**7, 10**7 + 990_000, 110_000):
        update_list(cluster, "add", map(format_string_id, range(first, first + 110_000)))
    wait_for_router_list(cluster)
    return cluster


def test_large_list_of_strings_makes_no_takedown_costly(large_list_cluster):
    def read_cpu_seconds(process):
        return sum(psutil.Process(process.pid).cpu_times()[:2])

    cluster, (router,) = large_list_cluster, large_list_cluster.routers
    processes = [router, *cluster.nodes, *cluster.controllers]
    start_seconds = [read_cpu_seconds(process) for process in processes]
    for number in range(10):
        update_list(cluster, "add", [format_string_id(number)])
    wait_for_router_list(cluster)
    for process, seconds in zip(processes, start_seconds, strict=True):
        assert (read_cpu_seconds(process) - seconds) / 10 < 0.1, process
    assert list_served_string_ids(router) == list(map(format_string_id, range(10, 3000)))
    assert read_peak_memory_bytes(router) < MAX_ROUTER_BYTES


def test_router_starts_with_a_large_list_of_strings_in_little_memory(large_list_cluster):
    (router,) = large_list_cluster.routers
    update_list(large_list_cluster, "add", [format_string_id(0)])
    router.restart()
    assert list_served_string_ids(router) == list(map(format_string_id, range(1, 3000)))
    assert read_peak_memory_bytes(router) < MAX_ROUTER_BYTES


def test_replacement_unblocks_items_only_on_request(cluster):
    best_id = cluster.search(QUERY, 1).ids[0]
    update_list(cluster, "add", [best_id, *BULK_IDS])
    remaining_ids = BULK_IDS[3000:]
    error = update_list(cluster, "replace", remaining_ids, expected_status=1).stderr
    assert "would unblock 3001 of the 50001 blocked ids" in error
    update_list(cluster, "replace", remaining_ids, "--allow-unblock")
    assert find_best_ids(cluster) == {best_id}
    assert "holds no id" in update_list(cluster, "replace", [], expected_status=1).stderr
    assert list_blocked_ids(cluster) == list(remaining_ids)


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
    files = list_log_files(store)
    update_list(cluster, "add", [1, *other_ids])
    cluster.controllers[0].kill()
    for path in list_log_files(store) - files:
        path.unlink()
    cluster.controllers[0].restart()
    cluster.run_command("restore")
    update_list(cluster, "add", [2])
    assert list_blocked_ids(cluster) == [1, 2, *other_ids]
    cluster.run_command("gc", f"--store={store.uri}")


@pytest.mark.parametrize("damage", ["missing", "truncated"])
def test_unreadable_takedown_stops_answers_until_the_store_has_it(cluster, store, tmp_path, damage):
    best_id, second_id, third_id = cluster.search(QUERY, 3).ids
    etcd = cluster.etcd_members[0]
    run_etcdctl(etcd, "snapshot", "save", tmp_path / "backup.db")
    files = list_log_files(store)
    update_list(cluster, "add", [best_id])
    contents = {path: path.read_bytes() for path in list_log_files(store) - files}
    update_list(cluster, "add", [second_id])
    for process in cluster.processes.values():
        process.erase_data()
    for path in contents:
        path.unlink() if damage == "missing" else os.truncate(path, 10)
    restore_etcd_member(etcd, tmp_path / "backup.db")
    for process in cluster.processes.values():
        process.restart(wait_until_ready=False)
    result = cluster.run_command("blocklist", "list", expected_status=None)
    assert result.returncode != 0 and "restore" in result.stderr
    for _ in range(20):
        assert not any(cluster.try_search(QUERY, 1, router) for router in cluster.routers)
        time.sleep(0.1)

    for path, content in contents.items():
        path.write_bytes(content)
    for router in cluster.routers:
        answer = wait_until(lambda router=router: cluster.try_search(QUERY, 1, router), "an answer")
        assert answer.ids == [third_id]
