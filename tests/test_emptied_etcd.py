"""An emptied etcd starts no new cluster while servers of the lost one may still run."""

import contextlib
import shutil

import lockstep
import numpy as np
import pytest
from harness import make_catalog, wait_until
from harness.backups import SKIPPED_EPOCH_COUNT
from harness.binary import format_flags
from harness.servers import reserve_address
from harness.upserts import run_upsert

pytestmark = pytest.mark.slow

CATALOG = make_catalog()
BUSY_EXIT_STATUS = 75


@pytest.fixture
def cluster(store, start_cluster):
    """v1 is active, item 1 is blocked, and v2 is in the store."""
    store.build_version("v1", CATALOG)
    store.build_version("v2", CATALOG.perturb_shards([0]))
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    cluster.run_command("blocklist", "add", 1)
    return cluster


def restart_processes(processes):
    for process in processes:
        process.restart(wait_until_ready=False)


def replace_flags(argv, flags):
    prefixes = tuple(f"--{name}=" for name in flags)
    return [flag for flag in argv if not flag.startswith(prefixes)] + format_flags(flags)


def is_item_returned(cluster, router, item_id):
    query = CATALOG.vectors[item_id]
    return item_id in wait_until(lambda: cluster.try_search(query, 10, router), "an answer").ids


def count_live_nodes(status):
    return sum(node["live"] for node in status["nodes"])


def restart_etcd_with_new_servers(cluster, server_count):
    """Empties etcd, and adds servers with new names, addresses and data directories."""
    (etcd,) = cluster.etcd_members
    for process in [etcd, *cluster.controllers]:
        process.erase_data()
    for process in [etcd, *cluster.controllers]:
        process.restart()
    directory = cluster.directory
    names = [f"new-{index}" for index in range(server_count)]
    with contextlib.ExitStack() as stack:
        for name, server in zip(names, cluster.servers, strict=False):
            flags = {"name": name, "data-directory": directory / name}
            flags["etcd-endpoints"] = etcd.grpc_address
            addresses = [stack.enter_context(reserve_address()) for _ in range(4)]
            for kind, address in zip(["grpc", "http", "query", "peer"], addresses, strict=True):
                flags[f"{kind}-port"] = address.split(":")[1]
            argv = replace_flags(server.argv, flags)
            cluster.add_process(name, "server", argv, directory, *addresses[:2])
        cluster.wait_for_status(lambda status: count_live_nodes(status) == server_count)


def restart_with_two_empty_servers(cluster):
    """Leaves the third server stopped, with its disk."""
    cluster.servers[2].kill()
    processes = cluster.etcd_members + cluster.controllers + cluster.servers[:2]
    for process in processes:
        process.erase_data()
    restart_processes(processes)
    cluster.wait_for_status(lambda status: len(status["nodes"]) == len(status["routers"]) == 2)


def test_takedown_in_an_emptied_etcd_covers_unregistered_servers(cluster):
    old_servers = cluster.servers
    with reserve_address() as unreachable_address:
        for server in old_servers:
            server.argv = replace_flags(server.argv, {"etcd-endpoints": unreachable_address})
        restart_processes(old_servers)
        assert is_item_returned(cluster, old_servers[0], 2)
        restart_etcd_with_new_servers(cluster, 1)
        # The leader's wait for the old servers does not count against this timeout.
        arguments = ["blocklist", "add", 2, "--controller-timeout=5s"]
        refusal = cluster.run_command(*arguments, expected_status=1).stderr
    assert "no elected controller" not in refusal
    assert "server-0, server-1, server-2 have not registered" in refusal


@pytest.mark.parametrize("remedy", ["servers", "flag", "deletion"])
def test_rollout_in_an_emptied_etcd_does_not_exclude_unregistered_servers(cluster, store, remedy):
    cluster_id = cluster.get_status()["cluster_id"]
    old_servers = cluster.servers
    for server in old_servers:
        server.kill()
    # A rollout needs --min-replicas nodes.
    restart_etcd_with_new_servers(cluster, 2)
    refusal = cluster.run_command("rollout", "v2", expected_status=1).stderr
    assert f"--recover-cluster-id {cluster_id}" in refusal
    assert f"delete control/{cluster_id}/tables/" in refusal

    if remedy == "servers":
        restart_processes(old_servers)
        cluster.wait_for_status(lambda status: count_live_nodes(status) == 5)
    elif remedy == "flag":
        cluster.controllers[0].restart(f"--recover-cluster-id={cluster_id}")
        cluster.wait_for_status(lambda status: status["epoch"] > 0)
        for server in old_servers:
            cluster.run_command("remove-node", server.name)
    else:
        shutil.rmtree(store.path / "control" / cluster_id / "tables")
    cluster.run_command("rollout", "v2")
    status = cluster.get_status()
    assert (status["cluster_id"] == cluster_id) == (remedy != "deletion")
    assert "other_cluster" not in [problem["name"] for problem in status["problems"]]
    assert not is_item_returned(cluster, cluster.processes["new-0"], 1)


def test_rollout_after_the_loss_of_most_disks_does_not_repeat_an_epoch(cluster):
    cluster_id = cluster.get_status()["cluster_id"]
    restart_with_two_empty_servers(cluster)
    output = cluster.run_command("rollout", "v2").stdout
    assert f"v2: active, epoch {2 + SKIPPED_EPOCH_COUNT}" in output
    assert cluster.get_status()["cluster_id"] == cluster_id
    returned = cluster.servers[2]
    returned.restart()
    cluster.run_command("blocklist", "add", 2)
    assert not any(is_item_returned(cluster, returned, item_id) for item_id in [1, 2])


def test_python_rollout_resumes_a_lost_cluster(cluster):
    restart_with_two_empty_servers(cluster)
    with lockstep.AdminClient([item.grpc_address for item in cluster.controllers]) as admin:
        assert admin.roll_out("v2").epoch == 2 + SKIPPED_EPOCH_COUNT


def test_loss_of_most_disks_keeps_the_upserts(cluster, store):
    run_upsert(store, "deletion", "v1", delete_ids=np.array([5]))
    cluster.run_command("rollout", "deletion")
    restart_with_two_empty_servers(cluster)
    assert "would return" in cluster.run_command("rollout", "v2", expected_status=1).stderr
    assert not is_item_returned(cluster, cluster.servers[0], 5)
    cluster.run_command("blocklist", "add", 2, expected_status=BUSY_EXIT_STATUS)
    cluster.run_command("remove-node", cluster.servers[2].name)
    cluster.run_command("blocklist", "add", 2)


def restart_with_empty_disks(cluster, servers):
    for process in cluster.processes.values():
        process.erase_data()
    restart_processes(cluster.etcd_members + cluster.controllers + servers)
    cluster.wait_for_status(lambda status: count_live_nodes(status) == len(servers))


def test_loss_of_every_disk_keeps_the_upserts(cluster, store):
    run_upsert(store, "deletion", "v1", delete_ids=np.array([5]))
    cluster.run_command("rollout", "deletion")
    # A blocklist would refuse the rollout of a new cluster.
    cluster.run_command("blocklist", "remove", 1)
    cluster.controllers[0].argv.remove("--inherit-other-blocklists")
    restart_with_empty_disks(cluster, cluster.servers)
    assert "would return" in cluster.run_command("rollout", "v2", expected_status=1).stderr
    assert not is_item_returned(cluster, cluster.servers[0], 5)
    assert cluster.get_status()["epoch"] > 2


@pytest.mark.parametrize("earlier_id", ["0" * 16, "f" * 16])
def test_refusal_recommends_the_later_of_two_lost_clusters(cluster, store, earlier_id):
    first_id = cluster.get_status()["cluster_id"]
    restart_with_empty_disks(cluster, cluster.servers)
    cluster.run_command("rollout", "v2")
    second_id = cluster.get_status()["cluster_id"]
    # The ids are random, and this fixes the order in which the store lists the two.
    (store.path / "control" / first_id).rename(store.path / "control" / earlier_id)
    restart_with_empty_disks(cluster, cluster.servers[:2])
    refusal = cluster.run_command("blocklist", "add", 2, expected_status=BUSY_EXIT_STATUS).stderr
    assert f"--recover-cluster-id {second_id}" in refusal
    assert f"cluster {first_id} has used these addresses too" in refusal


def test_running_cluster_with_an_equal_etcd_endpoint_is_not_lost(cluster, store, start_cluster):
    second = start_cluster(nodes=3, routers=1)
    with reserve_address() as common_address:
        for member in [cluster, second]:
            endpoints = f"{member.etcd_members[0].grpc_address},{common_address}"
            (controller,) = member.controllers
            controller.argv = replace_flags(controller.argv, {"etcd-endpoints": endpoints})
            controller.restart()
        first_id = cluster.get_status()["cluster_id"]
        endpoints_path = store.path / "control" / first_id / "etcd-endpoints"
        wait_until(lambda: common_address in endpoints_path.read_text(), "the saved endpoints")
        second.run_command("rollout", "v2")
        assert second.get_status()["cluster_id"] != first_id


def test_new_cluster_that_ignores_blocklists_resumes_no_stopped_one(cluster):
    first_id = cluster.get_status()["cluster_id"]
    cluster.controllers[0].argv.append("--ignore-other-blocklists")
    restart_with_empty_disks(cluster, cluster.servers[:2])
    cluster.run_command("rollout", "v2")
    status = cluster.get_status()
    assert status["epoch"] == 1 and status["cluster_id"] != first_id
