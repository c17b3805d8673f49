"""The README's known issues. Each test asserts the correct behaviour, and is expected to fail."""

import contextlib
import shutil
from dataclasses import replace

import grpc
import numpy as np
import pytest
from harness import REPOSITORY, make_catalog, measure_recall, run_lockstep, wait_until
from harness.binary import format_flags
from harness.etcd import restore_etcd_member, run_etcdctl
from harness.known_issues import check_guarantee, mark_known_issue
from harness.replicas import has_replica_count
from harness.search import make_request
from harness.servers import reserve_address
from harness.upserts import run_upsert

CATALOG = make_catalog()
ROTATION = np.linalg.qr(np.random.default_rng(0).standard_normal((32, 32)))[0].astype(np.float32)
OTHER_MODEL = replace(CATALOG, vectors=CATALOG.vectors @ ROTATION)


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


def list_blocked_ids(cluster):
    return sorted(map(int, cluster.run_command("blocklist", "list").stdout.split()))


def is_item_returned(cluster, router, item_id):
    query = CATALOG.vectors[item_id]
    return item_id in wait_until(lambda: cluster.try_search(query, 10, router), "an answer").ids


def run_until_not_busy(cluster, *arguments):
    """Repeats the command while its exit status is 75, and returns the finished command."""

    def try_command():
        result = cluster.run_command(*arguments, "--controller-timeout=90s", expected_status=None)
        return result.returncode != 75 and result

    return wait_until(try_command, "an exit status other than 75")


@mark_known_issue("P10: the space check of an upsert needs 32 ids of its base")
@pytest.mark.parametrize(
    "ids", [CATALOG.ids[:100] + 10**6, CATALOG.ids[:20]], ids=["new_ids", "few_replaced_ids"]
)
def test_upsert_with_a_false_space_is_not_activated(store, start_cluster, ids):
    store.build_version("v1", CATALOG)
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    flags = {"space": CATALOG.space, "ids": ids, "vectors": OTHER_MODEL.vectors[: len(ids)]}
    run_upsert(store, "mixed", "v1", expected_status=None, **flags)
    result = run_until_not_busy(cluster, "rollout", "mixed")
    check_guarantee(result.returncode != 0, "a version with vectors of two models is active")


@mark_known_issue("P10: publish compares the workers' spaces only on common ids")
def test_split_build_with_disjoint_rows_of_two_models_is_not_activated(store, start_cluster):
    sample = replace(CATALOG, ids=None, shards=None)
    store.run_build("mixed", sample, step="prepare", shards=6, total_items=len(CATALOG.ids))
    for catalog, is_selected, shards, expected_status in [
        (CATALOG, CATALOG.shards < 3, "0-2", 0),
        (OTHER_MODEL, CATALOG.shards >= 3, "3-5", None),
    ]:
        rows = catalog.select_rows(np.flatnonzero(is_selected))
        store.run_build("mixed", rows, None, expected_status, step="shards", only_shards=shards)
    flags = [f"--store={store.uri}", "--version=mixed", "--step=publish"]
    run_lockstep("build", *flags, expected_status=None)
    result = run_until_not_busy(start_cluster(servers=3), "rollout", "mixed")
    check_guarantee(result.returncode != 0, "a version with vectors of two models is active")


@pytest.mark.slow
@mark_known_issue("P12: the leader trusts the first node, and reuses a blocklist sequence number")
@pytest.mark.parametrize("disk", ["empty", "stale"])
def test_restore_of_etcd_and_the_store_keeps_a_takedown(cluster, store, tmp_path, disk):
    (etcd,) = cluster.etcd_members
    first, *others = cluster.servers
    run_etcdctl(etcd, "snapshot", "save", tmp_path / "backup.db")
    backup_paths = set(store.path.glob("control/*/*/*"))
    first.pause()
    shutil.copytree(first.data_directory, tmp_path / "stale-disk")
    first.resume()
    cluster.run_command("blocklist", "add", 2)

    for process in cluster.controllers + cluster.servers:
        process.kill()
    etcd.erase_data()
    restore_etcd_member(etcd, tmp_path / "backup.db")
    for path in set(store.path.glob("control/*/*/*")) - backup_paths:
        path.unlink()
    first.erase_data()
    if disk == "stale":
        shutil.copytree(tmp_path / "stale-disk", first.data_directory)
    restart_processes([etcd, *cluster.controllers, first])
    cluster.wait_for_status(lambda status: sum(node["live"] for node in status["nodes"]) == 1)
    # The change is saved, but the stopped servers cannot confirm it.
    cluster.run_command("blocklist", "add", 3, expected_status=75)
    assert 3 in list_blocked_ids(cluster)

    restart_processes(others)
    assert run_until_not_busy(cluster, "blocklist", "add", 3).returncode == 0
    check_guarantee(not is_item_returned(cluster, others[0], 2), "blocked item 2 is returned")


def restart_etcd_with_new_servers(cluster, server_count):
    """Empties etcd, and adds servers with new names, addresses and data directories."""
    (etcd,) = cluster.etcd_members
    etcd.erase_data()
    etcd.restart()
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
        cluster.wait_for_status(
            lambda status: {node["name"] for node in status["nodes"] if node["live"]} >= set(names)
        )


@pytest.mark.slow
@mark_known_issue("P12: after 10 s, an emptied etcd with only new servers is a new cluster")
def test_takedown_in_an_emptied_etcd_covers_unregistered_servers(cluster):
    old_servers = cluster.servers
    with reserve_address() as unreachable_address:
        for server in old_servers:
            server.argv = replace_flags(server.argv, {"etcd-endpoints": unreachable_address})
        restart_processes(old_servers)
        assert is_item_returned(cluster, old_servers[0], 2)
        restart_etcd_with_new_servers(cluster, 1)
        result = run_until_not_busy(cluster, "blocklist", "add", 2)
        check_guarantee(
            result.returncode != 0 or not is_item_returned(cluster, old_servers[0], 2),
            "`blocklist add 2` exited with 0, but item 2 is returned",
        )


@pytest.mark.slow
@mark_known_issue("P9: a rollout in an emptied etcd makes the new cluster replace the original")
def test_rollout_in_an_emptied_etcd_does_not_exclude_unregistered_servers(cluster):
    old_servers = cluster.servers
    for server in old_servers:
        server.kill()
    # A rollout needs --min-replicas nodes.
    restart_etcd_with_new_servers(cluster, 2)
    run_until_not_busy(cluster, "rollout", "v2")
    restart_processes(old_servers)

    def has_other_cluster(status):
        return "other_cluster" in [problem["name"] for problem in status["problems"]]

    status = cluster.wait_for_status(
        lambda status: (
            status["epoch"] > 0
            and (has_other_cluster(status) or sum(node["live"] for node in status["nodes"]) == 5)
        )
    )
    check_guarantee(not has_other_cluster(status), f"the problems are {status['problems']}")


@pytest.mark.slow
@mark_known_issue("P5: most hosts with new disks may create the cluster anew")
def test_rollout_after_the_loss_of_most_disks_does_not_repeat_an_epoch(cluster):
    cluster.servers[2].kill()
    processes = cluster.etcd_members + cluster.controllers + cluster.servers[:2]
    for process in processes:
        process.erase_data()
    restart_processes(processes)
    cluster.wait_for_status(lambda status: len(status["nodes"]) == 2)
    run_until_not_busy(cluster, "rollout", "v2")
    check_guarantee(cluster.get_status()["epoch"] > 1, "v2 has the epoch of v1")


@mark_known_issue("P8: pick_first keeps its connection to a paused router")
def test_stock_grpc_client_leaves_a_paused_router(cluster):
    options = {
        "grpc.service_config": (REPOSITORY / "deploy/grpc_service_config.json").read_text(),
        "grpc.enable_http_proxy": 0,
    }
    first, second, _ = cluster.servers
    request = make_request(CATALOG.vectors[2]).SerializeToString()
    target = f"ipv4:{first.grpc_address},{second.grpc_address}"
    # The channel can connect only to the first address, however long that takes.
    second.kill()
    with grpc.insecure_channel(target, [*options.items()]) as channel:
        search = channel.unary_unary("/lockstep.v1.SearchService/Search")

        def try_search():
            return search.future(request, timeout=2).code() == grpc.StatusCode.OK

        wait_until(try_search, "an answer of the first router")
        second.restart()
        first.pause()
        try:
            assert is_item_returned(cluster, second, 2)
            has_answer = any(try_search() for _ in range(3))
        finally:
            first.resume()
    check_guarantee(has_answer, "3 consecutive calls failed, although the second router answers")


@mark_known_issue("P5: an epoch is served before the store has it")
def test_epoch_of_an_unacknowledged_rollback_is_not_reused(cluster, store):
    store.build_version("v3", CATALOG.perturb_shards([1]))
    cluster.run_command("rollout", "v2", "--retain=1h")
    cluster_id = cluster.get_status()["cluster_id"]

    def wait_for_version(name):
        def try_search():
            answer = cluster.try_search(CATALOG.vectors[2])
            return answer and answer.version == name and answer

        return wait_until(try_search, f"an answer from {name}")

    unmounted_path = store.path.rename(store.path.with_name("unmounted"))
    with cluster.start_command("rollback", "--from=v2") as rollback:
        try:
            rollback_epoch = wait_for_version("v1").epoch
        finally:
            rollback.kill()
    for process in cluster.processes.values():
        process.erase_data()
    unmounted_path.rename(store.path)

    cluster.controllers[0].argv.append(f"--recover-cluster-id={cluster_id}")
    restart_processes(cluster.processes.values())
    cluster.wait_for_status(lambda status: status["active"] and has_replica_count(status))
    assert run_until_not_busy(cluster, "retire").returncode == 0
    assert run_until_not_busy(cluster, "rollout", "v3").returncode == 0
    epoch = wait_for_version("v3").epoch
    check_guarantee(epoch > rollback_epoch, f"v3 has epoch {epoch}, and v1 had {rollback_epoch}")


@pytest.mark.slow
@mark_known_issue("P12: a starting process reads the newest blocklist of its cluster id")
def test_recovery_on_the_same_store_keeps_the_takedowns_of_the_original(cluster, start_cluster):
    recovery_flag = f"--recover-cluster-id={cluster.get_status()['cluster_id']}"
    recovered = start_cluster(controller_flag=[recovery_flag])
    recovered.wait_for_status(lambda status: status["epoch"] == 1)
    for server in cluster.servers:
        recovered.run_command("remove-node", server.name)
    recovered.run_command("blocklist", "remove", 1)
    assert not is_item_returned(cluster, cluster.servers[0], 1)
    for server in cluster.servers:
        server.restart()
    check_guarantee(
        not is_item_returned(cluster, cluster.servers[0], 1),
        "the original cluster returns item 1, which only the recovered one unblocked",
    )


@pytest.mark.slow
@mark_known_issue("P4: the calibration of ivf does not cover queries unlike its sample")
def test_ivf_meets_its_recall_target_for_drifted_queries(store, start_cluster):
    random = np.random.default_rng(0)
    topics = random.standard_normal((100, 64), dtype=np.float32)

    def draw_rows(row_count):
        noise = random.standard_normal((row_count, 64), dtype=np.float32)
        return random.choice(topics, row_count) + np.float32(0.35) * noise

    vectors = draw_rows(50_000)
    # Each drifted query matches 10 items of different topics, and is unlike any sample query.
    drifted_queries = random.standard_normal((40, 64), dtype=np.float32)
    vectors[:400] += np.repeat(drifted_queries, 10, axis=0)
    catalog = replace(make_catalog(len(vectors), 1), vectors=vectors)
    version = store.build_version("v1", catalog, draw_rows(1000), index="ivf", require_index=True)
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1")

    def measure_mean_recall(queries):
        return np.mean(
            [measure_recall(cluster.search(query, 10), version, query, 10) for query in queries]
        )

    assert measure_mean_recall(draw_rows(100)) >= 0.95
    recall = measure_mean_recall(drifted_queries)
    check_guarantee(recall >= 0.95, f"the recall at k=10 is {recall:.3f}, expected at least 0.95")
