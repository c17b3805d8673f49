"""Cold replicas get no client queries, and warm ones are not rejected."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import BackgroundLoad, check_answer, make_catalog, make_queries

QUERIES = {"model-a": make_queries(20), "model-b": make_queries(20, seed=1001)}
COLD_SECONDS = 4


@pytest.fixture
def start_cold_cluster(store, start_cluster):
    """Starts a cluster that serves v1, and on which replicas of v2 will be cold."""
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog(seed=1, space="model-b"))

    def start_with_faults(faults, *node_flags):
        cluster = start_cluster(enable_fault_injection=True, node_flag=node_flags)
        cluster.run_command("rollout", "v1", "--wait-for=complete")
        for node in cluster.nodes:
            node.inject_faults(cold_slowdown=5, **faults)
        return cluster

    return start_with_faults


def count_gate_outcomes(cluster, outcome):
    return sum(
        node.get_metric("lockstep_node_warm_gate_total", outcome=outcome) for node in cluster.nodes
    )


def test_no_answer_comes_from_a_replica_that_is_still_cold(start_cold_cluster):
    cluster = start_cold_cluster({"cold_duration_ms": COLD_SECONDS * 1000})
    with BackgroundLoad(cluster, QUERIES) as load:
        start_time = time.monotonic()
        cluster.run_command("rollout", "v2")
        load.wait_for_queries()
    assert load.check_answers() == {"v1", "v2"}
    first_time = min(record.end_time for record in load.records if record.answer.version == "v2")
    assert first_time - start_time > COLD_SECONDS


def test_sample_queries_warm_a_replica_that_only_work_warms(start_cold_cluster):
    cluster = start_cold_cluster({"cold_query_count": 200})
    cluster.run_command("rollout", "v2")
    assert count_gate_outcomes(cluster, "admitted_cold") == 0


def test_cold_plateau_rejects_the_rollout(start_cold_cluster):
    cluster = start_cold_cluster({}, "--warm-timeout=3s")
    with BackgroundLoad(cluster, QUERIES) as load:
        assert "warm gate" in cluster.run_command("rollout", "v2", expected_status=1).stderr
    assert load.check_answers() == {"v1"}
    assert count_gate_outcomes(cluster, "timed_out") > 0
    for node in cluster.nodes:
        node.inject_faults()
    cluster.run_command("rollout", "v2")


def test_versions_that_differ_in_every_respect_pass(store, start_cluster):
    cluster = start_cluster(node_flag=["--warm-timeout=30s"])
    skewed_shards = np.minimum(np.arange(20_000), 4)
    catalogs = {
        "small": make_catalog(item_count=3, space="small"),
        "wide": make_catalog(dimension=768, space="wide"),
        "skewed": make_catalog(item_count=20_000, space="skewed", shards=skewed_shards),
        "narrow": make_catalog(dimension=2, metric="l2", space="narrow"),
    }
    for name, catalog in catalogs.items():
        version = store.build_version(name, catalog)
        cluster.run_command(
            "rollout", name, "--wait-for=complete", "--retain=0s", "--accept-content-change"
        )
        query = make_queries(1, catalog.vectors.shape[1])[0]
        check_answer(cluster.search(query, space=name), version, query, 10)
    assert count_gate_outcomes(cluster, "admitted_cold") == 0


def test_bad_fault_settings_are_refused(start_cluster):
    node = start_cluster(nodes=1, replicas=1, routers=1, enable_fault_injection=True).nodes[0]
    for settings in [{"delay_probability": 2}, {"slowdown": -1}, {"unknown_fault": 1}]:
        response = node.request_http("POST", "/v1/faults", json=settings)
        assert response.status_code == 400
        assert next(iter(settings)) in response.json()["message"]


def test_capacity_gate_accepts_an_equal_version_and_rejects_a_costlier_one(store, start_cluster):
    store.build_version("v1", make_catalog(space="model-0"))
    store.build_version("v2", make_catalog(seed=1, space="model-1"))
    store.build_version("v3", make_catalog(item_count=60_000, dimension=256, space="model-2"))
    cluster = start_cluster(enable_fault_injection=True)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    # A larger batch is a bulk call, which is no part of the peak.
    batches = np.split(make_queries(512), 32)

    def has_recorded_peak(status):
        with ThreadPoolExecutor(len(batches)) as pool:
            list(pool.map(lambda batch: cluster.search_batch(batch, space="model-0"), batches))
        return status["query_qps"] > 1000

    cluster.wait_for_status(has_recorded_peak)
    # At this speed the nodes could carry that peak with no version.
    for node in cluster.nodes:
        node.inject_faults(slowdown=50)
    flags = ("--wait-for=complete", "--retain=0s", "--accept-content-change")
    cluster.run_command("rollout", "v2", *flags)
    assert "capacity gate" in cluster.run_command("rollout", "v3", *flags, expected_status=1).stderr
