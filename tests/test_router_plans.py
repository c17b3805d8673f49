"""A router plans the ivf searches of a version that is split over its nodes."""

import base64
import hashlib
import json
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from harness import check_answer, measure_recall, run_lockstep
from harness.blocked_reads import BlockedFile
from harness.catalog import Catalog
from harness.known_issues import check_guarantee, mark_known_issue
from harness.search import make_request, search_over_grpc
from harness.store import read_manifest
from harness.waiting import wait_until
from harness.written_rows import add_rows, send_changes

ITEM_COUNT = 20_000
SHARD_COUNT = 6
K = 100


@pytest.fixture(scope="module")
def arrays(tmp_path_factory):
    directory = tmp_path_factory.mktemp("arrays")
    flags = ["--distribution=trained", f"--items={ITEM_COUNT}", "--dimension=32"]
    run_lockstep("generate", f"--output={directory}", "--query-count=100", *flags)
    return {path.stem: np.load(path) for path in directory.glob("*.npy")}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3, routers=1, replicas=1)


def count_plans(cluster):
    """Returns the router's plans and failed plans, once it has published those of all answers."""
    (router,) = cluster.routers

    def count_refusals():
        return router.get_metric("lockstep_router_queries_total", code="INVALID_ARGUMENT")

    refusal_count = count_refusals()
    cluster.try_search(np.ones(1), k=0)
    wait_until(lambda: count_refusals() > refusal_count, "the router's metrics")
    names = ("lockstep_router_plans_total", "lockstep_router_failed_plans_total")
    return np.array([router.get_metric(name) for name in names])


def wait_for_plans(cluster, space, queries):
    plan_count, _ = count_plans(cluster)

    def has_new_plan():
        cluster.search_batch(queries[:5], K, space=space)
        return count_plans(cluster)[0] > plan_count

    wait_until(has_new_plan, "the router's quantizer")


def activate_version(cluster, name, arrays, shards=None):
    ids = np.arange(ITEM_COUNT, dtype=np.uint64)
    catalog = Catalog(arrays["vectors"], ids, name, shard_count=SHARD_COUNT, shards=shards)
    samples = arrays["calibration_queries"][:600]
    flags = {"index": "ivf", "require_index": True}
    version = cluster.store.build_version(name, catalog, samples, **flags)
    cluster.run_command("rollout", name, "--accept-content-change")
    wait_for_plans(cluster, name, arrays["queries"])
    return version


def measure_queries(cluster, version, queries, omitted_ids=()):
    """Returns the mean recall, and the plans and failed plans per query."""
    first_counts = count_plans(cluster)
    recalls = []
    for query in queries:
        answer = cluster.search({version.catalog.space: query, "next-space": -query}, K)
        check_answer(answer, version, query, K, exclude_ids=omitted_ids)
        recalls.append(measure_recall(answer, version, query, K, exclude_ids=omitted_ids))
    return np.mean(recalls), *(count_plans(cluster) - first_counts) / len(queries)


def check_several_vectors(cluster, version, queries):
    """Each request has four vectors in the version's space, and one in another."""
    first_counts = count_plans(cluster)
    recalls = []
    for vectors in queries.reshape(-1, 4, queries.shape[1]):
        request = make_request(np.ones(2), K, space="unknown")
        for vector in vectors:
            request.vectors.add(space=version.catalog.space, values=vector.tolist())
        answer = search_over_grpc(cluster.routers[0], request)
        scores = (version.catalog.vectors @ vectors.T).max(axis=1)
        np.testing.assert_allclose(answer.scores, scores[answer.ids], rtol=1e-4, atol=1e-5)
        recalls.append(np.isin(np.argsort(-scores)[:K], answer.ids).mean())
    plan_share, failed_share = (count_plans(cluster) - first_counts) / len(recalls)
    assert np.mean(recalls) >= 0.95 and plan_share >= 0.8 and failed_share <= 0.1


def check_exclusion_of_best_items(cluster, version, queries):
    first_counts = count_plans(cluster)
    recalls = []
    for query in queries:
        best_ids = np.argsort(-version.catalog.vectors @ query)[: K // 4].tolist()
        answer = cluster.search(query, K, space=version.catalog.space, exclude_ids=best_ids)
        check_answer(answer, version, query, K, exclude_ids=best_ids)
        recalls.append(measure_recall(answer, version, query, K, exclude_ids=best_ids))
    plan_share, failed_share = (count_plans(cluster) - first_counts) / len(recalls)
    assert np.mean(recalls) >= 0.95 and plan_share >= 0.9 and failed_share <= 0.05


def test_router_plans_only_while_it_has_the_quantizer(cluster, arrays):
    version = activate_version(cluster, "hashed", arrays)
    recall, plan_share, failed_share = measure_queries(cluster, version, arrays["queries"])
    assert recall >= 0.95 and plan_share >= 0.9 and failed_share <= 0.05
    check_several_vectors(cluster, version, arrays["queries"])
    check_exclusion_of_best_items(cluster, version, arrays["queries"])

    (router,) = cluster.routers
    digest = read_manifest(cluster.store, "hashed")["quantizer"]["digest"]
    (cached_path,) = Path(router.data_directory).rglob(f"*{digest}*")
    router.terminate()
    with BlockedFile(cached_path):
        router.restart()
        recall, plan_share, _ = measure_queries(cluster, version, arrays["queries"])
        assert recall >= 0.95 and plan_share == 0
    wait_for_plans(cluster, "hashed", arrays["queries"])


def test_plans_find_hits_that_one_assigned_shard_holds(cluster, arrays):
    vectors, queries = arrays["vectors"], arrays["queries"]
    shards = np.argmax(vectors @ queries[:SHARD_COUNT].T, axis=1)
    version = activate_version(cluster, "assigned", arrays, shards=shards)
    recall, plan_share, failed_share = measure_queries(cluster, version, queries)
    assert recall >= 0.95 and plan_share >= 0.9 and failed_share <= 0.05

    best_ids = np.argsort(-vectors @ queries[0])[: 5 * K].tolist()
    cluster.run_command("blocklist", "add", *best_ids)
    recall, plan_share, failed_share = measure_queries(cluster, version, queries[:1], best_ids)
    assert recall >= 0.9 and (plan_share, failed_share) == (1, 1)

    # The router stops planning while most plans fail, and resumes afterwards.
    recall, plan_share, _ = measure_queries(cluster, version, queries[[0] * 40], best_ids)
    cluster.run_command("blocklist", "remove", *best_ids)
    assert recall >= 0.9 and plan_share <= 0.3
    _, plan_share, _ = measure_queries(cluster, version, queries)
    assert plan_share >= 0.5


@mark_known_issue("a router stops planning all queries of a version while many plans fail")
def test_failed_plans_of_other_queries_change_no_answer(cluster, arrays):
    queries = arrays["queries"]
    activate_version(cluster, "failing", arrays)
    best_ids = np.argsort(-arrays["vectors"] @ queries[0])[: 5 * K].tolist()

    def search_queries(rows):
        return [answer.ids for answer in cluster.search_batch(rows, K, space="failing")]

    cluster.run_command("blocklist", "add", *best_ids)
    expected_ids = search_queries(queries[1:])
    search_queries(queries[[0] * 40])
    ids = search_queries(queries[1:])
    cluster.run_command("blocklist", "remove", *best_ids)
    check_guarantee(ids == expected_ids, "the answers differ after 40 failed plans")


def test_calibration_that_measured_no_plans_gets_none(cluster, arrays):
    ids = np.arange(ITEM_COUNT, dtype=np.uint64)
    catalog = Catalog(arrays["vectors"], ids, "unplanned", shard_count=SHARD_COUNT)
    samples = arrays["calibration_queries"][:600]
    version = cluster.store.build_version("unplanned", catalog, samples, index="ivf")
    manifest = read_manifest(cluster.store, "unplanned")
    calibration = base64.b64decode(manifest["calibration"])
    assert calibration.endswith(b"P")
    manifest["calibration"] = base64.b64encode(calibration[:-1]).decode()
    content = json.dumps(manifest).encode()
    for key in ["manifests/unplanned.json", f"objects/{hashlib.sha256(content).hexdigest()}"]:
        (cluster.store.path / key).write_bytes(content)
    cluster.run_command("rollout", "unplanned", "--accept-content-change")

    recall, plans_per_query, _ = measure_queries(cluster, version, arrays["queries"])

    assert recall >= 0.95
    assert plans_per_query == 0


def test_plans_find_written_rows_and_omit_deleted_ones(cluster, arrays):
    queries = arrays["queries"]
    version = activate_version(cluster, "written", arrays)
    cluster.run_command("space", "create", "written", "--dimension=32", "--unverified")
    version = add_rows(cluster, version, np.float32(1.01) * arrays["vectors"][:2000])
    recall, plan_share, failed_share = measure_queries(cluster, version, queries)
    assert recall >= 0.95 and plan_share >= 0.9 and failed_share <= 0.05

    # With so few items left, the nodes ignore the plans, which would all fail.
    send_changes(cluster, [{"delete": {"id": row}} for row in range(15_000)])
    version = replace(version, catalog=version.catalog.select_rows(np.arange(15_000, 22_000)))
    recall, _, _ = measure_queries(cluster, version, queries)
    assert recall >= 0.95
