"""The recall of real queries, and the fallback from ivf to exact, as operators see them."""

import contextlib
import json
import os
import random
import subprocess
from dataclasses import replace
from functools import partial

import lockstep
import numpy as np
import pytest
from harness import (
    BackgroundLoad,
    make_catalog,
    make_queries,
    measure_recall,
    run_lockstep,
    wait_until,
)
from harness.binary import BINARY
from harness.browser import wait_for_text
from harness.operator_view import watch_cluster
from harness.search import make_request
from harness.shop import make_shop
from lockstep.v1 import search_pb2

K = 300
ITEM_COUNT = 100_000
DIMENSION = 128
MIN_WARNING_SAMPLE_COUNT = 20


def build_ivf_version(store, name, directory):
    """Returns the Version, and queries like those that calibrated it."""
    flags = [f"--items={ITEM_COUNT}", f"--dimension={DIMENSION}", "--query-count=500"]
    run_lockstep("generate", f"--output={directory}", *flags)
    tags = [["even" if row % 2 == 0 else "odd"] for row in range(ITEM_COUNT)]
    catalog = replace(
        make_catalog(ITEM_COUNT, 1, tags=tags), vectors=np.load(directory / "vectors.npy")
    )
    queries = np.load(directory / "calibration_queries.npy")[:500]
    # At the default recall, no query has less than 0.9.
    version = store.build_version(
        name, catalog, queries, index="ivf", require_index=True, recall=0.9
    )
    return version, np.load(directory / "queries.npy")


def get_live_recall(status, kind):
    return next((entry for entry in status["live_recall"] if entry["kind"] == kind), None)


def call_batch_method(process, method, batch):
    serializers = (batch.__class__.SerializeToString, search_pb2.BatchSearchResponse.FromString)
    return process.get_channel().unary_unary(f"/lockstep.v1.{method}", *serializers)(batch)


def test_live_recall_is_the_true_recall_of_each_kind(store, start_cluster, browser, tmp_path):
    version, queries = build_ivf_version(store, "v1", tmp_path / "data")
    cluster = start_cluster(servers=3, controller_flag=["--live-recall-cpu-share=1"])
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    query, tag_filter = queries[0], {"all_of": ["even"]}
    # The arguments of the search, and the query and the conditions of the reference.
    cases = {
        "plain": ({"query": query}, query, {}),
        "filtered": ({"query": query, "filter": tag_filter}, query, {"filter": tag_filter}),
        "item": ({"item_id": 7}, version.catalog.vectors[7], {"exclude_ids": [7]}),
    }

    def are_all_kinds_measured(status):
        for router in cluster.routers:
            for arguments, _, _ in cases.values():
                cluster.search(k=K, router=router, **arguments)
        return len(status["live_recall"]) == len(cases)

    status = cluster.wait_for_status(are_all_kinds_measured)
    for kind, (arguments, vector, conditions) in cases.items():
        expected = measure_recall(
            cluster.search(k=K, **arguments), version, vector, K, **conditions
        )
        assert get_live_recall(status, kind)["mean"] == pytest.approx(expected, abs=0.01), kind
        get_metric = cluster.controllers[0].get_metric
        metric = wait_until(partial(get_metric, "lockstep_controller_live_recall", kind=kind))
        assert metric == pytest.approx(expected, abs=0.01), kind

    np.save(tmp_path / "queries.npy", queries[:16])
    arguments = ["compare", "v1", "--json", f"--queries={tmp_path}/queries.npy"]
    recalls = [measure_recall(cluster.search(row, K), version, row, K) for row in queries[:16]]
    result = json.loads(cluster.run_command(*arguments).stdout)["candidate"]
    assert result["recall_query_count"] == 16
    assert result["recall"] == pytest.approx(np.mean(recalls), abs=0.01)

    def count_true_hits(row):
        """Uses float32, which is many times faster than the reference."""
        true_rows = np.argpartition(np.einsum("ij,j->i", version.catalog.vectors, row), -K)[-K:]
        return len(set(version.catalog.ids[true_rows].tolist()) & set(cluster.search(row, K).ids))

    # Traffic of only the hardest queries has a lower recall than the calibrated mean.
    worst = np.array(sorted(queries, key=count_true_hits)[:3])
    assert max(measure_recall(cluster.search(row, K), version, row, K) for row in worst) < 0.9
    # The first cluster's window holds samples of all queries.
    cluster.stop()
    cluster = start_cluster(
        servers=3, cluster_name="second", controller_flag=["--live-recall-cpu-share=1"]
    )
    cluster.run_command("rollout", "v1", "--wait-for=complete", "--alias=trial")
    with (
        watch_cluster(cluster, browser, tmp_path) as view,
        BackgroundLoad(cluster, {"model-a": worst}, K),
    ):
        view.expect_problem("warning", r"plain queries have recall 0\.[0-8]", "RecallLow")
        wait_for_text(browser, "#recall .warning", "0.")
        assert "live recall  0." in view.read_status()
        assert view.prometheus.evaluate_query('lockstep_controller_live_recall{kind="plain"} < 0.9')


def test_warning_follows_the_true_recall_of_a_hard_query(store, start_cluster):
    """The test above follows this warning to the page and to the alert."""
    generator = np.random.default_rng(0)
    topics = generator.standard_normal((2000, 64), dtype=np.float32)
    noise = generator.standard_normal((51_000, 64), dtype=np.float32)
    vectors, queries = np.split(generator.choice(topics, len(noise)) + 0.5 * noise, [50_000])
    catalog = replace(make_catalog(len(vectors), 1), vectors=vectors)
    version = store.build_version("v1", catalog, queries, index="ivf", require_index=True)
    # The searches for a hard query need a cluster of their own, or they would be sampled too.
    probed_cluster = start_cluster(servers=1, replicas=1, cluster_name="probed")
    probed_cluster.run_command("rollout", "v1", "--wait-for=complete")
    # The hits of a sum of two queries are in several cells.
    for query in np.vstack([queries[1:] + queries[:-1], queries]):
        recall = measure_recall(probed_cluster.search(query, 10), version, query, 10)
        if recall < 0.95:
            break
    assert recall < 0.95
    cluster = start_cluster(servers=1, replicas=1, controller_flag=["--live-recall-cpu-share=1"])
    cluster.run_command("rollout", "v1", "--wait-for=complete")

    def has_enough_samples(status):
        entry = get_live_recall(status, "plain")
        return entry and entry["query_count"] >= MIN_WARNING_SAMPLE_COUNT

    with BackgroundLoad(cluster, {"model-a": query[np.newaxis]}, 10):
        status = cluster.wait_for_status(has_enough_samples)
    assert get_live_recall(status, "plain")["mean"] == pytest.approx(recall)
    assert any(problem["name"] == "recall_low" for problem in status["problems"])


def test_exact_search_proceeds_without_an_idle_core(store, start_cluster):
    store.build_version("v1", make_catalog(ITEM_COUNT, DIMENSION))
    cluster = start_cluster(servers=1, replicas=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    requests = [make_request(query, K, version="v1") for query in make_queries(32, DIMENSION)]
    batch = search_pb2.BatchSearchRequest(requests=requests)
    core = str(random.choice(sorted(os.sched_getaffinity(0))))
    affinity_command = ["taskset", "--all-tasks", "--cpu-list", "--pid", core]
    subprocess.run([*affinity_command, str(cluster.servers[0].pid)], check=True)
    with contextlib.ExitStack() as stack:
        for _ in range(3):
            busy_loop = ["taskset", "--cpu-list", core, "sh", "-c", "while :; do :; done"]
            stack.callback(stack.enter_context(subprocess.Popen(busy_loop)).kill)
        answer = call_batch_method(cluster.get_leader(), "AdminService/SearchExactly", batch)
    assert [len(response.ids) for response in answer.responses] == [K] * len(requests)


def test_exact_search_applies_every_condition_of_a_request(store, start_cluster):
    shop = make_shop(2000)
    shop.build_version(store, "v1", shard_count=5)
    cluster = start_cluster(nodes=6)
    cluster.run_command("rollout", "v1")
    query = make_queries(1, 16)[0]
    best_ids = shop.search_ids(query, 3)
    (blocked_hash,) = cluster.search(query, 1).ids
    cluster.run_command("blocklist", "add", best_ids[0])
    requests = [
        make_request(query, 50, version="v1", **fields)
        for fields in [
            {},
            {"exclude_string_ids": best_ids[1:]},
            {
                "filter": {
                    "ranges": [{"attribute": "price", "max": 20}],
                    "none_of": shop.tags[0][:1],
                }
            },
        ]
    ]
    requests.append(make_request(None, 50, version="v1", string_item_id=best_ids[1]))
    batch = search_pb2.BatchSearchRequest(requests=requests)

    def search_exactly_without_blocked_id():
        leader = cluster.get_leader()
        responses = call_batch_method(leader, "AdminService/SearchExactly", batch).responses
        return all(blocked_hash not in response.ids for response in responses) and responses

    # The version is exact, so the router's answers are the true ones.
    expected = call_batch_method(cluster.routers[0], "SearchService/BatchSearch", batch).responses
    assert len({tuple(response.ids) for response in expected}) == len(requests)
    # `blocklist add` waits for the routers, but an exact search uses the lists of the nodes.
    actual = wait_until(search_exactly_without_blocked_id, "the nodes to apply the blocklist")
    assert [(row.ids, row.scores) for row in actual] == [(row.ids, row.scores) for row in expected]


def test_fallback_to_exact_is_visible_or_an_error(store, start_cluster, browser):
    catalog, queries = make_catalog(), make_queries(99)
    refused = store.run_build("v1", catalog, queries, 1, index="ivf", require_index=True)
    assert "needs 100, and --require-index is set" in refused.stderr
    assert not list(store.path.glob("manifests/*"))
    options = {"index": "ivf", "queries": queries, "binary": BINARY}
    with pytest.warns(lockstep.IndexFallbackWarning, match="has 99 rows"):
        lockstep.build_version(store.uri, "python", "a", catalog.vectors, **options)
    with pytest.raises(lockstep.BuildError, match="--require-index"):
        lockstep.build_version(store.uri, "b", "a", catalog.vectors, require_index=True, **options)
    base = store.build_version("v1", catalog, queries, index="ivf")
    store.build_refresh("v2", base, catalog.perturb_shards([0]), [0], index="ivf")
    with pytest.raises(AssertionError, match="--index is ivf"):
        store.build_refresh("v3", base, catalog, [0], index="ivf", require_index=True)
    cluster = start_cluster()
    for name in ("v1", "v2"):
        cluster.run_command("rollout", name)
        assert "has 99 rows" in cluster.get_status()["active"]["fallback_reason"]
    assert "exact in place of ivf: --queries has 99 rows" in cluster.run_command("status").stdout
    browser.get(f"http://{cluster.controllers[0].http_address}/")
    wait_for_text(browser, "#versions .warning", "exact in place of ivf")
