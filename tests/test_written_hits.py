"""The recall of ivf on nodes with so many written rows that those are divided into cells."""

import functools
from dataclasses import replace

import numpy as np
import pytest
from harness import wait_until
from harness.catalog import Catalog
from harness.search_cost import measure_search_costs
from harness.written_rows import add_rows, send_changes

pytestmark = pytest.mark.slow

DIMENSION = 48
ITEM_COUNT = 60_000
COMPACTIONS = "lockstep_node_compactions_total"
COMPACTION_IDLE_S = 3
TOPICS = np.random.default_rng(0).standard_normal((250, DIMENSION), dtype=np.float32)


def normalize_rows(rows):
    return np.float32(rows / np.linalg.norm(rows, axis=1, keepdims=True))


def draw_rows(random, row_count, topic_weight=1.0):
    noise = random.standard_normal((row_count, DIMENSION), dtype=np.float32)
    norms = np.float32(random.lognormal(0, 0.1, (row_count, 1)))
    return norms * normalize_rows(topic_weight * random.choice(TOPICS, row_count) + noise)


@pytest.fixture(scope="module")
def build_base(module_store):
    @functools.cache
    def build_version(metric):
        random, ids = np.random.default_rng(1), np.arange(ITEM_COUNT, dtype=np.uint64)
        catalog = Catalog(draw_rows(random, ITEM_COUNT), ids, metric=metric, shard_count=4)
        queries = draw_rows(random, 1500)
        return module_store.build_version(metric, catalog, queries, index="ivf", require_index=True)

    return build_version


@pytest.fixture
def start_serving(start_cluster, module_store, build_base, tmp_path):
    def start(metric, server_count):
        name, version = tmp_path.name.replace("_", "-"), build_base(metric)
        cluster = start_cluster(module_store, servers=server_count, replicas=1, cluster_name=name)
        cluster.run_command("rollout", version.name)
        space = version.catalog.space
        cluster.run_command("space", "create", space, f"--dimension={DIMENSION}", "--unverified")
        return cluster, version

    return start


def wait_for_compaction(cluster):
    """Waits until each server has compacted, and no count has changed for COMPACTION_IDLE_S."""
    servers, previous_counts = cluster.list_processes("server"), []

    def is_compacted():
        assert not any(server.get_metric(COMPACTIONS, outcome="failed") for server in servers)
        counts = [server.get_metric(COMPACTIONS, outcome="compacted") for server in servers]
        previous_counts.append(counts)
        return min(counts) > 0 and previous_counts[-2:] == [counts, counts]

    wait_until(is_compacted, "the compaction of the written rows", interval_s=COMPACTION_IDLE_S)


def check_written_cells(cluster, queries, written_count):
    """A search scans all written rows unless they are divided into cells."""
    assert measure_search_costs(cluster, queries[:16], 10).min() < written_count


def measure_recalls(cluster, catalog, queries, k):
    vectors = normalize_rows(catalog.vectors) if catalog.metric == "cosine" else catalog.vectors
    offsets = (vectors**2).sum(axis=1) / 2 if catalog.metric == "l2" else 0
    recalls = []
    for query in queries:
        scores = np.einsum("ij,j->i", vectors, query) - offsets
        ids = cluster.search(query, k).ids
        assert len(set(ids)) == k
        recalls.append(np.isin(catalog.ids[np.argpartition(scores, -k)[-k:]], ids).mean())
    return np.array(recalls)


def measure_mixed_row_recalls(cluster, base, other_topic_count, norm):
    """Writes five rows for each query that mix it with other topics, among ordinary rows."""
    random = np.random.default_rng(2)
    queries = draw_rows(random, 100)
    rows = np.repeat(normalize_rows(queries), 5, axis=0)
    for _ in range(other_topic_count):
        rows += 0.8 * normalize_rows(random.choice(TOPICS, len(rows)))
    rows = np.vstack([norm * normalize_rows(rows), draw_rows(random, 24_000)])
    version = add_rows(cluster, base, random.permutation(rows))
    wait_for_compaction(cluster)
    check_written_cells(cluster, queries, len(rows))
    return measure_recalls(cluster, version.catalog, queries, 10)


@pytest.mark.parametrize("metric", ["dot", "cosine", "l2"])
def test_best_hits_that_are_written_into_other_cells_are_found(start_serving, metric):
    recalls = measure_mixed_row_recalls(*start_serving(metric, 1), other_topic_count=1, norm=1.1)
    assert recalls.mean() >= 0.95
    assert np.percentile(recalls, 1) >= 0.8


def test_written_rows_of_three_topics_are_found(start_serving):
    recalls = measure_mixed_row_recalls(*start_serving("dot", 1), other_topic_count=2, norm=1.15)
    assert recalls.mean() >= 0.95, f"the mean is {recalls.mean():.3f}, expected 0.95"
    assert np.percentile(recalls, 1) >= 0.8


def test_written_rows_of_two_topics_are_found_by_id(start_serving):
    """Each of 100 items is mixed with 30 others."""
    cluster, base = start_serving("cosine", 1)
    random, vectors = np.random.default_rng(4), normalize_rows(base.catalog.vectors)
    mixed_rows = np.repeat(vectors[:100], 30, axis=0) + random.choice(vectors, 3000)
    rows = np.vstack([mixed_rows, draw_rows(random, 21_000)])
    vectors = normalize_rows(add_rows(cluster, base, rows).catalog.vectors)
    wait_for_compaction(cluster)
    check_written_cells(cluster, draw_rows(random, 16), len(rows))
    recalls = []
    for item_id in range(ITEM_COUNT, ITEM_COUNT + len(mixed_rows), 5):
        scores = np.einsum("ij,j->i", vectors, vectors[item_id])
        scores[item_id] = -np.inf
        ids = cluster.search(None, 10, item_id=item_id).ids
        recalls.append(np.isin(np.argpartition(scores, -10)[-10:], ids).mean())
    assert np.mean(recalls) >= 0.95
    assert np.percentile(recalls, 1) >= 0.8


@pytest.mark.parametrize(("server_count", "deleted_count"), [(1, 0), (2, 17_000)])
def test_written_rows_without_hits_keep_the_recall(start_serving, server_count, deleted_count):
    """With the deletions, each node has about as many items as a router's plan assumes."""
    cluster, base = start_serving("cosine", server_count)
    random = np.random.default_rng(3)
    rows = draw_rows(random, 26_000 if deleted_count else 55_000, topic_weight=0.4)
    catalog = add_rows(cluster, base, rows).catalog
    if deleted_count:
        send_changes(cluster, [{"delete": {"id": item_id}} for item_id in range(deleted_count)])
    catalog = replace(
        catalog, vectors=catalog.vectors[deleted_count:], ids=catalog.ids[deleted_count:]
    )
    queries = draw_rows(random, 200)
    wait_for_compaction(cluster)
    check_written_cells(cluster, queries, len(rows))
    for k in (100, 300):
        assert measure_recalls(cluster, catalog, queries, k).mean() >= 0.95, k
