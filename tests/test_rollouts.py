"""Rollouts on a running cluster: rationing, rejection, resumption, retention and rollback."""

import json
import re
import time
from dataclasses import replace

import numpy as np
import pytest
from harness import BackgroundLoad, SearchError, make_catalog, make_queries
from harness.replicas import ReplicaCountMonitor, has_replica_count
from harness.store import get_segment_path

QUERIES = {"model-a": make_queries(20), "model-b": make_queries(20, seed=1001)}
COLD_FAULTS = {"cold_slowdown": 20, "cold_duration_ms": 6000}


def build_two_spaces(store, **fields):
    store.build_version("v1", make_catalog(**fields))
    store.build_version("v2", make_catalog(seed=1, space="model-b", **fields))


def start_rationed_cluster(start_cluster, factor, **flags):
    """Returns a cluster that serves v1 within factor times steady memory, and that limit."""
    unlimited = start_cluster(**flags)
    plan = unlimited.run_command("rollout", "v1", "--dry-run", "--json").stdout
    unlimited.stop()
    steady_bytes = max(node["final_index_bytes"] for node in json.loads(plan)["nodes"])
    limit_bytes = int(factor * steady_bytes)
    cluster = start_cluster(index_memory_limit=limit_bytes, **flags)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    return cluster, limit_bytes


@pytest.mark.parametrize("skew", [1, 9])
def test_rollout_on_12_nodes_at_1_4_times_steady_memory(store, start_cluster, skew):
    shards = np.repeat(np.arange(48), np.geomspace(300, 300 * skew, 48).astype(int))
    build_two_spaces(store, item_count=len(shards), shard_count=48, shards=shards)
    cluster, limit_bytes = start_rationed_cluster(start_cluster, 1.4, nodes=12)
    with BackgroundLoad(cluster, QUERIES, k=300) as load, ReplicaCountMonitor(cluster) as monitor:
        cluster.run_command("rollout", "v2", "--wait-for=complete", "--retain=0s")
        load.wait_for_queries()
    assert load.check_answers() == {"v1", "v2"}
    assert monitor.counts == {2, 3}
    status = cluster.get_status()
    assert has_replica_count(status)
    assert max(node["peak_index_bytes"] for node in status["nodes"]) <= limit_bytes


@pytest.mark.slow
@pytest.mark.many_nodes
def test_rollout_on_144_single_replica_nodes_at_twice_steady_memory(store, start_cluster):
    build_two_spaces(store, item_count=9600, shard_count=48)
    cluster, _ = start_rationed_cluster(start_cluster, 2, nodes=144)
    with BackgroundLoad(cluster, QUERIES, k=300) as load, ReplicaCountMonitor(cluster) as monitor:
        cluster.run_command("rollout", "v2", "--wait-for=complete", "--retain=0s")
        load.wait_for_queries()
    assert load.check_answers() == {"v1", "v2"}
    assert min(monitor.counts) >= 2
    assert {len(node["replicas"]) for node in cluster.get_status()["nodes"]} == {1}


def test_rollout_that_cannot_fit_is_refused_with_the_shortfall(store, start_cluster):
    build_two_spaces(store)
    cluster, _ = start_rationed_cluster(start_cluster, 1.2)
    before = cluster.get_status()
    for flags in [[], ["--force"], ["--dry-run"]]:
        refusal = cluster.run_command("rollout", "v2", *flags, expected_status=1).stderr
        assert re.search(r"shortfall is .* \(\d+ bytes, 3 replicas\)", refusal)
    after = cluster.get_status()
    assert (after["rollout"], after["next"]) == (before["rollout"], None)
    assert has_replica_count(after)


def test_rationed_rollout_finishes_after_a_killed_node_returns_empty(store, start_cluster):
    build_two_spaces(store, item_count=9600, shard_count=48)
    cluster, _ = start_rationed_cluster(
        start_cluster,
        1.4,
        nodes=12,
        enable_fault_injection=True,
        controller_flag=["--repair-grace-period=1s"],
    )
    node = cluster.nodes[4]
    node.inject_faults(**COLD_FAULTS)
    with (
        BackgroundLoad(cluster, QUERIES, k=300) as load,
        cluster.start_command("rollout", "v2", "--wait-for=complete", "--retain=0s") as rollout,
    ):
        cluster.wait_for_status(
            lambda status: status["next"] and status["rollout"]["warm_replica_count"] > 2
        )
        node.kill()
        cluster.wait_for_status(lambda status: node.name in status["rollout"]["waiting_for"])
        assert cluster.get_status()["epoch"] == 1
        node.erase_data()
        node.restart()
        assert rollout.wait(timeout=120) == 0
        load.wait_for_queries()
    assert load.check_answers() == {"v1", "v2"}
    assert has_replica_count(cluster.get_status())


def test_abort_restores_the_replica_count(store, start_cluster):
    build_two_spaces(store)
    cluster, _ = start_rationed_cluster(start_cluster, 1.4)
    with BackgroundLoad(cluster, QUERIES) as load:
        cluster.run_command("rollout", "v2", "--hold")
        assert has_replica_count(cluster.get_status(), 2)
        cluster.run_command("abort", "v2")
        cluster.wait_for_status(has_replica_count)
    assert load.check_answers() == {"v1"}


@pytest.mark.parametrize("controller_count", [1, 2])
def test_rollout_resumes_after_the_leader_is_killed_in_each_phase(
    store, start_cluster, controller_count
):
    build_two_spaces(store)
    cluster = start_cluster(controllers=controller_count, enable_fault_injection=True)
    cluster.run_command("rollout", "v1")
    for node in cluster.nodes:
        node.inject_faults(**COLD_FAULTS)

    def restart_leader_in(phase):
        cluster.processes[cluster.wait_for_phase(phase)["leader"]].restart()

    arguments = ["rollout", "v2", "--hold", "--wait-for=complete", "--retain=1h"]
    with BackgroundLoad(cluster, QUERIES) as load, cluster.start_command(*arguments) as rollout:
        restart_leader_in("staging")
        for node in cluster.nodes:
            node.inject_faults()
        restart_leader_in("staged")
        cluster.run_command("activate", "v2")
        restart_leader_in("active")
        cluster.run_command("retire")
        assert rollout.wait(timeout=60) == 0
        restart_leader_in("complete")
        load.wait_for_queries()
    assert load.check_answers() == {"v1", "v2"}
    assert [entry["version"] for entry in cluster.get_status()["history"]] == ["v1", "v2"]


def test_failed_rollouts_in_a_row_leave_the_active_version_untouched(store, start_cluster):
    build_two_spaces(store)
    store.build_version("v3", make_catalog(seed=2, space="model-c"))
    corrupt_path = get_segment_path(store, "v2", 4)
    content = corrupt_path.read_bytes()
    corrupt_path.write_bytes(content[:1000] + bytes([content[1000] ^ 1]) + content[1001:])
    get_segment_path(store, "v3", 2).unlink()
    store.build_version("v4", make_catalog(seed=3, space="model-d"))
    get_segment_path(store, "v4", 1, "fingerprint").write_bytes(b"corrupt")
    cluster = start_cluster()
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    refusal = cluster.run_command("rollout", "v3", "--dry-run", expected_status=1).stderr
    assert "shard 2" in refusal and "is missing" in refusal
    with BackgroundLoad(cluster, QUERIES) as load, ReplicaCountMonitor(cluster) as monitor:
        for name, shard in [("v2", 4), ("v3", 2), ("v4", 1)]:
            failure = cluster.run_command("rollout", name, "--force", expected_status=1).stderr
            assert f"shard {shard}" in failure
            assert cluster.get_status()["rollout"]["phase"] == "rejected"
    assert load.check_answers() == {"v1"}
    assert monitor.counts == {3}
    corrupt_path.write_bytes(content)
    assert "epoch 2" in cluster.run_command("rollout", "v2").stdout


def test_refresh_of_an_inactive_base_needs_force(store, start_cluster):
    catalog = make_catalog()
    base = store.build_version("v1", catalog)
    for seed, name in enumerate(["first", "second"], 1):
        store.build_refresh(name, base, catalog.perturb_shards([seed], seed), [seed])
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "first")
    assert "base v1" in cluster.run_command("rollout", "second", expected_status=1).stderr
    assert cluster.get_status()["active"]["version"] == "first"
    cluster.run_command("rollout", "second", "--force")


@pytest.mark.parametrize("earlier_versions", [["v1"], ["v1", "v2"], ["v1", "v2", "v3"]])
def test_version_under_the_label_of_another_space_is_rejected(
    store, start_cluster, earlier_versions
):
    build_two_spaces(store)
    store.build_version("v3", make_catalog(seed=2, space="model-c"))
    catalog = store.versions["v1"].catalog
    store.build_version("mislabelled", replace(catalog, vectors=catalog.vectors[:, ::-1].copy()))
    cluster = start_cluster()
    for name in earlier_versions:
        cluster.run_command("rollout", name)
    failure = cluster.run_command("rollout", "mislabelled", "--force", expected_status=1).stderr
    assert "model-a" in failure
    assert cluster.get_status()["active"]["version"] == earlier_versions[-1]


def test_previous_version_stays_while_a_client_needs_it(store, start_cluster):
    build_two_spaces(store)
    store.build_version("v3", make_catalog(seed=2, space="model-c"))
    cluster = start_cluster(controller_flag=["--idle-period=3s"])
    cluster.run_command("rollout", "v1")
    with BackgroundLoad(cluster, {"model-a": QUERIES["model-a"]}) as load:
        cluster.run_command("rollout", "v2", "--retain=0s")
        cluster.wait_for_status(lambda status: status["fallback_qps"] > 0)
        assert "in use" in cluster.run_command("rollout", "v3", expected_status=75).stderr
        assert "no query" in cluster.get_status()["rollout"]["waiting_for"]
    assert load.check_answers() == {"v1"}
    assert cluster.wait_for_phase("complete")["previous"] is None
    with pytest.raises(SearchError, match="FAILED_PRECONDITION"):
        cluster.search(QUERIES["model-a"][0])


@pytest.mark.parametrize("is_requested", [False, True])
def test_rollback_to_a_third_version_keeps_a_previous_version_in_use(
    store, start_cluster, is_requested
):
    build_two_spaces(store)
    store.build_version("v0", make_catalog(seed=2, space="model-c"))
    cluster = start_cluster(controller_flag=["--idle-period=1h"])
    for command in ["rollout v0", "rollout v1", "retire"]:
        cluster.run_command(*command.split())
    if not is_requested:
        cluster.run_command("rollout", "v2")
    else:
        with BackgroundLoad(cluster, {"model-a": QUERIES["model-a"]}) as load:
            cluster.run_command("rollout", "v2")
            cluster.wait_for_status(lambda status: status["fallback_qps"] > 0)
            assert "in use" in cluster.run_command("rollback", "--to=v0", expected_status=75).stderr
            load.wait_for_queries()
        assert load.check_answers() == {"v1"}
        # As between two queries of a rare client.
        cluster.wait_for_status(lambda status: status["fallback_qps"] == 0)
        assert "in use" in cluster.run_command("rollback", "--to=v0", expected_status=75).stderr
        assert cluster.search(QUERIES["model-a"][0]).version == "v1"
        cluster.run_command("retire")
    cluster.run_command("rollback", "--to=v0")


def test_max_retain_frees_a_version_in_use(store, start_cluster):
    build_two_spaces(store)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    with BackgroundLoad(cluster, {"model-a": QUERIES["model-a"]}) as load:
        cluster.run_command("rollout", "v2", "--wait-for=complete", "--max-retain=1s")
        load.wait_for_queries()
    assert {error.code for error in load.list_errors()} == {"FAILED_PRECONDITION"}


def test_no_router_starts_a_query_on_an_older_epoch_after_rollback_returns(store, start_cluster):
    build_two_spaces(store)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "v2")
    report_times = {}
    with BackgroundLoad(cluster, QUERIES, interval_s=0.001) as load:
        for epoch in range(3, 23):
            if epoch % 5 == 0:
                cluster.run_command("retire")
            cluster.run_command("rollback", "--from", "v2" if epoch % 2 else "v1")
            report_times[epoch] = time.monotonic()
            load.wait_for_queries(4)
    assert load.check_answers() == {"v1", "v2"}
    for record in load.records:
        assert record.start_time < report_times.get(record.answer.epoch + 1, float("inf"))
        assert record.answer.version == ("v1" if record.answer.epoch % 2 else "v2")


def test_paused_router_delays_activation_and_then_catches_up(store, start_cluster):
    build_two_spaces(store)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "v2", "--hold")
    router = cluster.routers[1]
    router.pause()
    cluster.run_command("activate", "v2")
    assert [entry["name"] for entry in cluster.get_status()["routers"]] == ["router-0"]
    router.resume()
    cluster.wait_for_status(lambda status: len(status["routers"]) == 2)
    assert cluster.get_epoch(router)["epoch"] == "2"
