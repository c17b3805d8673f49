"""`activate`, `abort` and `rollback` act only on the version that they name."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import grpc
import lockstep
import numpy as np
import pytest
from harness import make_catalog, make_queries, run_lockstep, wait_until
from harness.admin import call_admin_service
from harness.commands import run_commands, run_refused_command
from harness.write_calls import write_changes
from lockstep.v1 import admin_pb2

CATALOG = make_catalog()


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


def get_active_version(cluster):
    return cluster.get_status()["active"]["version"]


def test_unnamed_commands_print_the_named_one_and_change_nothing(store, cluster):
    for name in ("v1", "v2", "v3"):
        store.build_version(name, CATALOG)
    run_commands(cluster, "rollout v1", "rollout v2", "rollout v3 --hold")
    for command in ["activate v3", "abort v3", "rollback --from v2"]:
        name = command.split()[0]
        assert f"lockstep {command}" in cluster.run_command(name, expected_status=2).stderr
        with pytest.raises(grpc.RpcError, match=command):
            call_admin_service(cluster, name.title(), admin_pb2.CommandHeader(request_id=name))
    status = cluster.get_status()
    assert (status["epoch"], status["rollout"]["phase"]) == (2, "staged")


@pytest.mark.parametrize(
    "command_line",
    [
        "rollout v1 --discard-upserts",
        "activate v1 --discard-upserts",
        "rollback --past-upserts --from v1",
        "rollback --discard-upserts=true",
    ],
)
def test_removed_flag_names_its_replacement(command_line):
    error = run_lockstep(*command_line.split(), "--cluster=c", expected_status=2).stderr
    assert "`lockstep write`" in error


@pytest.mark.parametrize("index", ["exact", "ivf"])
def test_rollback_withdraws_a_refreshed_build_after_gc(store, cluster, index):
    flags = {"log_position": 0, "index": index, "queries": make_queries(300)}
    store.build_version("monday", CATALOG, **flags)
    catalog = replace(CATALOG, space="model-b")
    version = store.build_version("tuesday", catalog, **flags)
    run_commands(cluster, "rollout monday", "rollout tuesday", "retire")
    for hour in range(3):
        catalog = catalog.perturb_shards([hour])
        version = store.build_refresh(f"hourly-{hour}", version, catalog, [hour], log_position=0)
        cluster.run_command("rollout", version.name)
    write_changes(cluster, {"delete": {"id": "7"}})
    for withdrawn, expected in [("hourly-2", "hourly-1"), ("tuesday", "monday")]:
        cluster.run_command("gc", f"--store={store.uri}", "--min-age=0s")
        cluster.controllers[0].restart()
        assert f"{expected}: active" in cluster.run_command("rollback", "--from", withdrawn).stdout
        assert "nothing changed" in cluster.run_command("rollback", "--from", withdrawn).stdout
    answer = cluster.search(CATALOG.vectors[7], k=1000)
    assert answer.version == "monday" and 7 not in answer.ids


def test_rollback_from_the_first_build_is_refused_after_its_refresh_was_withdrawn(store, cluster):
    base = store.build_version("v1", CATALOG)
    store.build_refresh("hourly", base, CATALOG.perturb_shards([0]), [0])
    run_commands(cluster, "rollout v1", "rollout hourly", "rollback --from hourly")
    for _ in range(2):
        assert "v1" in run_refused_command(cluster, "rollback", "--from", "v1")
        assert (get_active_version(cluster), cluster.get_status()["epoch"]) == ("v1", 3)
        cluster.run_command("retire")


def test_rollback_to_returns_only_to_a_version_that_was_active(store, cluster):
    store.build_version("v1", CATALOG.select_rows(np.arange(300)))
    for name in ("v2", "v3", "v4"):
        store.build_version(name, CATALOG)
    run_commands(cluster, "rollout v1", "rollout v2 --accept-content-change", "rollout v3")
    assert "rollout v4" in run_refused_command(cluster, "rollback", "--to", "v4")
    cluster.run_command("rollback", "--to", "v1", "--from", "v3", expected_status=2)
    # The content gate would reject v1.
    assert "v1: active, epoch 4" in cluster.run_command("rollback", "--to", "v1").stdout
    assert "already active" in cluster.run_command("rollback", "--to", "v1").stdout
    assert cluster.get_status()["epoch"] == 4


def test_abort_waits_for_each_router_with_a_lease(store, cluster):
    store.build_version("v1", CATALOG)
    store.build_version("v2", CATALOG.perturb_shards([0]))
    cluster.run_command("rollout", "v1")
    for arguments in [["abort", "v2"], ["rollback", "--from", "v2"]]:
        cluster.run_command("rollout", "v2", "--hold")
        cluster.routers[1].pause()
        cluster.run_command(*arguments)
        # Only the end of the paused router's lease lets the command return.
        assert cluster.routers[1].name not in [
            router["name"] for router in cluster.get_status()["routers"]
        ]
        cluster.routers[1].resume()
        cluster.wait_for_status(lambda status: len(status["routers"]) == 2)


def test_batch_keeps_a_retired_version_with_a_change_in_a_shared_segment(store, start_cluster):
    base = store.build_version("v0", CATALOG, log_position=0)
    refreshed_rows = np.flatnonzero(CATALOG.shards == 0)
    for name, row in zip(["r1", "r2"], refreshed_rows, strict=False):
        catalog = CATALOG.select_rows(np.delete(np.arange(len(CATALOG.ids)), row))
        store.build_refresh(name, base, catalog, [0], log_position=0)
    cluster = start_cluster(routers=1, enable_fault_injection=True)
    cluster.run_command("rollout", "v0")
    cluster.run_command("rollout", "r1")
    write_changes(cluster, {"delete": {"id": str(CATALOG.ids[CATALOG.shards == 1][0])}})
    [router] = cluster.routers
    for node in cluster.nodes:
        node.inject_faults(delay_probability=1, delay_ms=450)
    with ThreadPoolExecutor(1) as executor:
        batch = executor.submit(cluster.search_batch, make_queries(10_000), timeout_ms=300_000)
        wait_until(lambda: router.get_metric("lockstep_router_sub_queries_total"), "the batch")
        cluster.run_command("rollback", "--from", "r1")
        # It retires r1, and then waits for the memory of that version's own segment.
        rollout = cluster.start_command("rollout", "r2", "--force", "--hold")
        assert any("replicas to drain" in line for line in rollout.stderr)
        assert cluster.get_status()["previous"] is None
        assert not batch.done(), batch.exception()
        for node in cluster.nodes:
            node.inject_faults()
        versions = {answer.version for answer in batch.result()}
    assert versions == {"r1"}
    assert rollout.wait(timeout=60) == 0


def test_rollback_from_an_empty_name_withdraws_nothing(store, cluster):
    for name in ("v1", "v2"):
        store.build_version(name, CATALOG)
        cluster.run_command("rollout", name)
    assert "version" in run_refused_command(cluster, "rollback", "--from", "")
    with (
        lockstep.AdminClient(lockstep.read_controller_addresses(cluster.cluster_file)) as admin,
        pytest.raises((ValueError, lockstep.LockstepError), match="version"),
    ):
        admin.roll_back(from_version="")
    assert get_active_version(cluster) == "v2"


def test_spaces_in_an_address_list_are_ignored(store, cluster):
    store.build_version("v1", CATALOG)
    controllers = ", ".join(lockstep.read_controller_addresses(cluster.cluster_file))
    run_lockstep("rollout", "v1", "--controller-addresses", f" {controllers} ")
    assert get_active_version(cluster) == "v1"
