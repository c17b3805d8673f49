"""The recall of ivf on a running cluster, for requests that are unlike its sample queries."""

import re
from dataclasses import replace

import numpy as np
import pytest
from harness import (
    SearchError,
    check_answer,
    make_catalog,
    make_queries,
    measure_recall,
    run_lockstep,
)
from harness.search import call_search_service, make_request

ITEM_COUNT = 30_000
DIMENSION = 96
K = 100
CLUSTER_COUNT = 150


def make_clustered_rows(count, components, seed):
    """Returns rows that are clustered in the components of the slice, and small in the others."""
    random = np.random.default_rng(seed)
    rows = 0.02 * random.standard_normal((count, DIMENSION), dtype=np.float32)
    width = components.stop - components.start
    centers = np.random.default_rng(components.start).standard_normal((CLUSTER_COUNT, width))
    noise = 0.35 * random.standard_normal((count, width))
    rows[:, components] = centers[random.integers(CLUSTER_COUNT, size=count)] + noise
    return rows


def make_version_catalog(vectors, **fields):
    return replace(make_catalog(len(vectors), 1, **fields), vectors=vectors)


def build_ivf_version(cluster, name, catalog, queries, **flags):
    catalog = replace(catalog, space=name)
    version = cluster.store.build_version(
        name, catalog, queries, index="ivf", require_index=True, **flags
    )
    cluster.run_command("rollout", name, "--accept-content-change")
    return version


def measure_vector_recall(cluster, version, queries, **conditions):
    recalls = []
    for query in queries:
        answer = cluster.search(query, K, space=version.catalog.space, **conditions)
        check_answer(answer, version, query, K, **conditions)
        recalls.append(measure_recall(answer, version, query, K, **conditions))
    return np.mean(recalls)


def measure_item_recall(cluster, version, item_ids, k=K):
    recalls = []
    for item_id in map(int, item_ids):
        answer = cluster.search(None, k, item_id=item_id)
        vector = version.catalog.vectors[item_id]
        recalls.append(measure_recall(answer, version, vector, k, exclude_ids=[item_id]))
    return np.mean(recalls)


def measure_scanned_percentage(store, name, vectors, queries, **flags):
    catalog = make_version_catalog(vectors)
    result = store.run_build(
        name, catalog, queries, index="ivf", require_index=True, shards=6, **flags
    )
    return float(re.search(r"a query scans (\S+)%", result.stderr)[1])


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(servers=3)


def test_filter_of_rows_that_differ_only_in_small_components(cluster):
    def make_rows(count, seed):
        rows = make_clustered_rows(count, slice(0, 32), seed)
        rows[:, 32:] *= 5
        return rows

    vectors = make_rows(ITEM_COUNT, 1)
    is_new = np.arange(ITEM_COUNT) % 11 == 0
    vectors[is_new, :32] = 0
    catalog = make_version_catalog(vectors, tags=[[] if new else ["old"] for new in is_new])
    version = build_ivf_version(cluster, "cold-start", catalog, make_rows(600, 2))
    tag_filter = {"none_of": ["old"]}
    assert measure_vector_recall(cluster, version, make_rows(40, 3), filter=tag_filter) >= 0.95


def test_items_that_differ_in_components_that_queries_lack(cluster):
    vectors = make_clustered_rows(ITEM_COUNT, slice(0, 24), 1)
    vectors += 0.7 * make_clustered_rows(ITEM_COUNT, slice(24, 96), 2)
    queries = make_clustered_rows(600, slice(0, 24), 3)
    catalog = make_version_catalog(vectors, metric="cosine")
    version = build_ivf_version(cluster, "cross-modal", catalog, queries)
    assert measure_item_recall(cluster, version, range(100)) >= 0.95


def test_calibration_under_a_memory_limit_measures_assigned_hot_shards(cluster):
    """Only the last of 12 shards has the long, unclustered vectors that are most of the hits."""
    vectors = make_clustered_rows(48_000, slice(0, 32), 1)
    shards = np.arange(len(vectors)) // 4000
    vectors[shards == 11, :32] = 1.6 * np.random.default_rng(2).standard_normal((4000, 32))
    catalog = replace(make_version_catalog(vectors), shards=shards, shard_count=12)
    samples, queries = np.split(make_clustered_rows(1400, slice(0, 32), 3), [1200])
    version = build_ivf_version(cluster, "hot-shards", catalog, samples, memory_limit="4MiB")
    for k in (10, 100, 300, 1000):
        recalls = [
            measure_recall(cluster.search(query, k, space="hot-shards"), version, query, k)
            for query in queries
        ]
        assert np.mean(recalls) >= 0.95, k
        assert np.percentile(recalls, 1) >= 0.8, k


def test_query_file_that_is_sorted_by_language(cluster):
    def make_sorted_rows(count, seed):
        languages = [slice(first, first + 32) for first in (0, 32, 64)]
        return np.vstack([make_clustered_rows(count, language, seed) for language in languages])

    catalog = make_version_catalog(make_sorted_rows(ITEM_COUNT // 3, 1))
    version = build_ivf_version(cluster, "languages", catalog, make_sorted_rows(3000, 2))
    assert measure_vector_recall(cluster, version, make_sorted_rows(50, 3)[50:]) >= 0.95


@pytest.mark.parametrize(
    ("metric", "drifted_sample_count"), [("dot", 0), ("dot", 5), ("l2", 0), ("cosine", 0)]
)
def test_ivf_meets_its_recall_target_for_drifted_queries(cluster, metric, drifted_sample_count):
    random, name = np.random.default_rng(0), f"drift-{metric}-{drifted_sample_count}"
    topics = random.standard_normal((100, 64), dtype=np.float32)

    def draw_rows(row_count):
        noise = random.standard_normal((row_count, 64), dtype=np.float32)
        return random.choice(topics, row_count) + np.float32(0.35) * noise

    vectors = draw_rows(50_000)
    # Each drifted query matches 10 items of different topics, and is unlike any sample query.
    drifted_queries = random.standard_normal((40, 64), dtype=np.float32)
    vectors[:400] += np.repeat(drifted_queries, 10, axis=0)
    catalog = make_version_catalog(vectors, metric=metric)
    sample_queries = draw_rows(1000)
    sample_queries[:drifted_sample_count] = drifted_queries[:drifted_sample_count]
    version = build_ivf_version(cluster, name, catalog, sample_queries)
    for queries in [draw_rows(100), drifted_queries, draw_rows(40) + drifted_queries]:
        answers = [cluster.search(query, 10, space=name) for query in queries]
        recalls = [
            measure_recall(answer, version, query, 10)
            for answer, query in zip(answers, queries, strict=True)
        ]
        assert np.mean(recalls) >= 0.95


@pytest.mark.slow
@pytest.mark.parametrize(("metric", "offset_scale"), [("dot", 0.7), ("l2", 0.6)])
def test_shifted_rows_with_ordinary_norms_are_found(cluster, tmp_path, metric, offset_scale):
    flags = ["--items=100000", "--dimension=64", "--query-count=200", "--seed=5"]
    run_lockstep("generate", f"--output={tmp_path}", "--distribution=trained", *flags)
    vectors = np.load(tmp_path / "vectors.npy")
    mean, offset = vectors.mean(axis=0), np.random.default_rng(2).standard_normal(64)
    rows = vectors[:200] - mean
    shifted_rows = rows + offset_scale * vectors.std() * offset
    factors = np.linalg.norm(rows, axis=1) / np.linalg.norm(shifted_rows, axis=1)
    vectors[:200] = mean + factors[:, None] * shifted_rows
    catalog = make_version_catalog(vectors, metric=metric, shards=None)
    queries = np.load(tmp_path / "calibration_queries.npy")[:1500]
    version = build_ivf_version(cluster, f"shifted-{metric}", catalog, queries)
    for k in [10, 100]:
        assert measure_item_recall(cluster, version, range(200), k) >= 0.95


def test_refresh_that_adds_a_category(cluster):
    old_rows = make_clustered_rows(ITEM_COUNT, slice(0, 32), 1)
    new_rows = make_clustered_rows(3000, slice(48, 80), 2)
    shards = np.concatenate([np.arange(ITEM_COUNT) % 5, np.full(len(new_rows), 5)])
    catalog = make_version_catalog(np.vstack([old_rows, new_rows]), shards=shards, space="old")
    old_catalog = catalog.select_rows(np.arange(ITEM_COUNT))
    base = build_ivf_version(cluster, "old", old_catalog, make_clustered_rows(600, slice(0, 32), 3))
    queries = make_clustered_rows(340, slice(48, 80), 4)
    version = cluster.store.build_refresh("new", base, catalog, [5], queries[40:], trust_space=True)
    cluster.run_command("rollout", "new", "--accept-content-change")
    assert measure_vector_recall(cluster, version, queries[:40]) >= 0.95
    assert measure_item_recall(cluster, version, range(ITEM_COUNT, ITEM_COUNT + 40)) >= 0.95


def test_unusual_rows_do_not_multiply_the_scanned_rows(store):
    vectors = make_clustered_rows(ITEM_COUNT, slice(0, 32), 1)
    queries = make_clustered_rows(600, slice(0, 32), 2)
    expected_percentage = measure_scanned_percentage(store, "plain", vectors, queries)
    vectors[:30] *= 10
    vectors[30:3000] = 0
    vectors[3000:6000] = vectors[3000]
    assert measure_scanned_percentage(store, "unusual", vectors, queries) <= 2 * expected_percentage


def test_tight_clusters_smaller_than_k_need_few_scanned_rows(store):
    random = np.random.default_rng(1)
    centers = 3e5 * random.standard_normal((500, 3))
    vectors, queries = (
        (random.choice(centers, count) + 400 * random.standard_normal((count, 3))).astype(
            np.float32
        )
        for count in (ITEM_COUNT, 1000)
    )
    assert measure_scanned_percentage(store, "tight", vectors, queries, metric="l2") < 10


@pytest.mark.parametrize("index", ["exact", "ivf"])
def test_float16_storage_returns_the_scores_of_the_rounded_vectors(cluster, index):
    catalog = make_version_catalog(make_clustered_rows(ITEM_COUNT, slice(0, 32), 1), space=index)
    queries = make_clustered_rows(600, slice(0, 32), 2)
    version = cluster.store.build_version(
        index, catalog, queries, index=index, vector_type="float16"
    )
    cluster.run_command("rollout", index, "--accept-content-change")
    rounded = replace(catalog, vectors=catalog.vectors.astype(np.float16).astype(np.float32))
    assert measure_vector_recall(cluster, replace(version, catalog=rounded), queries[:40]) >= 0.95


def test_default_storage_is_float16_only_without_loss(store):
    def get_size(name, catalog, **flags):
        output = store.run_build(name, catalog, shards=6, **flags).stdout
        return float(re.search(r"([\d.]+) ?MiB", output)[1])

    catalog = make_catalog(10_000, 128)
    rounded = replace(catalog, vectors=catalog.vectors.astype(np.float16))
    float32_size = get_size("v1", rounded, vector_type="float32")
    assert get_size("v2", catalog) == float32_size
    assert get_size("v3", rounded) < 0.65 * float32_size


@pytest.mark.parametrize(
    ("factor", "flags", "message"),
    [
        (1e-25, {}, "would underflow"),
        (1e6, {"vector_type": "float16"}, "above the float16 maximum"),
        (1e-6, {"vector_type": "float16"}, "float16 loses its precision"),
    ],
)
def test_vectors_outside_the_range_of_their_type_are_refused(store, factor, flags, message):
    catalog = make_catalog()
    catalog = replace(catalog, vectors=catalog.vectors * np.float32(factor))
    assert message in store.run_build("v1", catalog, None, 1, shards=6, **flags).stderr


def test_query_whose_scores_underflow_is_refused(cluster):
    cluster.store.build_version("small", make_catalog(space="small"))
    cluster.run_command("rollout", "small", "--accept-content-change")
    with pytest.raises(SearchError, match="would underflow"):
        cluster.search(make_queries(1)[0] * 1e-25, K, space="small")


@pytest.fixture
def trained_version(cluster, tmp_path):
    """Returns an active version with unequal norms, its queries, and each query's ids by rank."""
    flags = ["--distribution=trained", "--items=60000", "--query-count=40"]
    run_lockstep("generate", f"--output={tmp_path}", *flags)
    vectors, queries, samples = (
        np.load(tmp_path / f"{name}.npy") for name in ("vectors", "queries", "calibration_queries")
    )
    version = build_ivf_version(cluster, "trained", make_version_catalog(vectors), samples[:1000])
    return version, queries, version.catalog.ids[np.argsort(-queries @ vectors.T)]


def test_recall_holds_below_excluded_or_blocked_best_items(cluster, trained_version):
    version, queries, ranked_ids = trained_version

    def measure_page_recall(query, expected_ids, **conditions):
        answer = cluster.search(query, K, space=version.catalog.space, **conditions)
        return np.isin(expected_ids[:K], answer.ids).mean()

    for depth in (K // 2, K, 2 * K, 3 * K):
        excluded_recalls, blocked_recalls = [], []
        for query, ids in zip(queries, ranked_ids, strict=True):
            best_ids = ids[:depth].tolist()
            excluded_recalls.append(measure_page_recall(query, ids[depth:], exclude_ids=best_ids))
            cluster.run_command("blocklist", "add", *best_ids)
            blocked_recalls.append(measure_page_recall(query, ids[depth:]))
            cluster.run_command("blocklist", "remove", *best_ids)
        for recalls in (excluded_recalls, blocked_recalls):
            assert np.mean(recalls) >= 0.95, depth
            assert min(recalls) >= 0.8, depth


def test_recall_holds_on_pages_below_excluded_string_ids(cluster, tmp_path):
    flags = ["--distribution=trained", "--items=60000", "--query-count=100"]
    run_lockstep("generate", f"--output={tmp_path}", *flags)
    vectors, queries = (np.load(tmp_path / f"{name}.npy") for name in ("vectors", "queries"))
    string_ids = np.array([f"sku-{row}" for row in range(len(vectors))])
    (tmp_path / "ids.txt").write_text("\n".join(string_ids))
    run_lockstep(
        "build",
        f"--store={cluster.store.uri}",
        f"--vectors={tmp_path / 'vectors.npy'}",
        f"--string-ids={tmp_path / 'ids.txt'}",
        f"--queries={tmp_path / 'calibration_queries.npy'}",
        *("--version=strings", "--space=strings", "--index=ivf", "--require-index", "--shards=6"),
    )
    cluster.run_command("rollout", "strings", "--accept-content-change")
    for depth in (2 * K, 4 * K):
        recalls = []
        for query in queries:
            ranked_ids = string_ids[np.argsort(-vectors @ query)[: depth + K]]
            excluded_ids = ranked_ids[:depth].tolist()
            request = make_request(query, K, space="strings", exclude_string_ids=excluded_ids)
            response = call_search_service(cluster.routers[0], "Search", request)
            recalls.append(np.isin(ranked_ids[depth:], list(response.string_ids)).mean())
        assert np.mean(recalls) >= 0.95, depth
