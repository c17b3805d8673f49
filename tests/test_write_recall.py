"""The recall of ivf on written and refreshed rows that are unlike those of its training."""

import functools
import re
from dataclasses import replace

import numpy as np
import pytest
from harness import run_lockstep
from harness.catalog import Catalog
from harness.written_rows import add_rows, put_vectors, send_changes
from lockstep import get_default_shards

ITEM_COUNT = 100_000
ADDED_COUNT = 2000
DIMENSION = 64
SHARD_COUNT = 6
K = 10
METRICS = ["dot", "l2"]
ALL_SHARDS = list(range(SHARD_COUNT))
IVF_FLAGS = {"index": "ivf", "require_index": True}


@pytest.fixture(scope="module")
def arrays(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    flags = [f"--items={ITEM_COUNT}", f"--dimension={DIMENSION}", "--query-count=200", "--seed=5"]
    run_lockstep("generate", f"--output={directory}", "--distribution=trained", *flags)
    return {path.stem: np.load(path) for path in directory.glob("*.npy")}


@pytest.fixture
def cluster(start_cluster, module_store, tmp_path):
    """Writes outlive a rollout, so each test has a cluster and a log of its own."""
    return start_cluster(module_store, servers=3, cluster_name=tmp_path.name.replace("_", "-"))


@pytest.fixture(scope="module")
def build_base(module_store, arrays):
    @functools.cache
    def build_version(metric):
        ids = np.arange(ITEM_COUNT, dtype=np.uint64)
        catalog = Catalog(arrays["vectors"], ids, metric=metric, shard_count=SHARD_COUNT)
        queries = arrays["calibration_queries"][:1500]
        return module_store.build_version(metric, catalog, queries, **IVF_FLAGS)

    return build_version


@pytest.fixture
def activate_base(cluster, build_base):
    """Returns a function that makes the base of a metric active, and returns its Version."""
    return lambda metric: activate_version(cluster, build_base(metric))


def activate_version(cluster, version):
    cluster.run_command("rollout", version.name)
    cluster.run_command(
        "space", "create", version.catalog.space, f"--dimension={DIMENSION}", "--unverified"
    )
    return version


def activate_full_build(cluster, name, catalog, queries):
    return activate_version(
        cluster, cluster.store.build_version(name, catalog, queries, **IVF_FLAGS)
    )


def activate_refresh(cluster, name, base, vectors, *rollout_flags):
    """The export has vectors, each with its row as its id, and includes every write so far."""
    ids = np.arange(len(vectors), dtype=np.uint64)
    shards = get_default_shards(ids, SHARD_COUNT)
    catalog = replace(base.catalog, vectors=vectors, ids=ids, shards=shards)
    flags = {
        "log_position": cluster.run_command("log-position").stdout.strip(),
        "cluster_name": cluster.flags["cluster_name"],
    }
    version = cluster.store.build_refresh(name, base, catalog, ALL_SHARDS, **flags)
    cluster.run_command("rollout", name, *rollout_flags)
    return version


def average_rows(vectors, count, group_size):
    rows = np.random.default_rng(1).integers(len(vectors), size=(count, group_size))
    return vectors[rows].mean(axis=1)


def draw_clusters(vectors, count, cluster_count):
    """Returns tight clusters whose centers have the mean and the variance of vectors."""
    random, mean = np.random.default_rng(2), vectors.mean(axis=0)
    centers = mean + 3 * (average_rows(vectors, cluster_count, 9) - mean)
    noise = 0.4 * vectors.std() * random.standard_normal((count, DIMENSION), dtype=np.float32)
    return random.choice(centers, count) + noise


def shift_rows(vectors, count):
    """Returns a copy of vectors whose first count rows have a common offset of about 29 degrees."""
    offset = np.random.default_rng(1).standard_normal(DIMENSION, dtype=np.float32)
    return np.vstack([vectors[:count] + np.float32(0.55) * vectors.std() * offset, vectors[count:]])


def measure_mean_recall(cluster, version, queries=(), item_ids=(), k=K):
    """The id of each item is its row. Uses float32, which is many times faster than the harness."""
    vectors = version.catalog.vectors
    offsets = (vectors**2).sum(axis=1) / 2 if version.catalog.metric == "l2" else 0
    requests = [(query, {"query": query, "space": version.catalog.space}) for query in queries]
    requests += [(vectors[item_id], {"item_id": item_id}) for item_id in item_ids]
    found_count = 0
    for vector, arguments in requests:
        scores = np.einsum("ij,j->i", vectors, vector) - offsets
        scores[arguments.get("item_id", [])] = -np.inf
        expected_ids = set(np.argpartition(scores, -k)[-k:].tolist())
        found_count += len(expected_ids & set(cluster.search(k=k, **arguments).ids))
    return found_count / (k * len(requests))


def check_recall(cluster, version, queries):
    item_count = len(version.catalog.ids)
    assert measure_mean_recall(cluster, version, queries) >= 0.95
    assert measure_mean_recall(cluster, version, item_ids=range(item_count)[-100:]) >= 0.95


@pytest.mark.parametrize("kind", ["long", "averaged", "clustered", "partly-clustered"])
@pytest.mark.parametrize("metric", METRICS)
def test_added_rows_are_found(cluster, activate_base, arrays, metric, kind):
    base, vectors = activate_base(metric), arrays["vectors"]
    added_vectors = {
        "long": 4 * vectors[:ADDED_COUNT],
        "averaged": average_rows(vectors, ADDED_COUNT, 20),
        "clustered": draw_clusters(vectors, ADDED_COUNT, 20),
        "partly-clustered": np.vstack(
            [np.float32(0.99) * vectors[:ADDED_COUNT], draw_clusters(vectors, 200, 4)]
        ),
    }[kind]
    version = add_rows(cluster, base, added_vectors)
    check_recall(cluster, version, arrays["queries"])


def test_added_rows_are_found_after_most_rows_are_replaced(cluster, activate_base, arrays):
    base, vectors = activate_base("dot"), arrays["vectors"]
    version = add_rows(cluster, base, draw_clusters(vectors, ADDED_COUNT, 20))
    replaced_count = ITEM_COUNT * 6 // 10
    put_vectors(cluster, base.catalog.space, range(replaced_count), vectors[:replaced_count])
    check_recall(cluster, version, arrays["queries"])


def test_added_rows_are_found_after_their_tags_change(cluster, activate_base, arrays):
    version = add_rows(
        cluster, activate_base("l2"), average_rows(arrays["vectors"], ADDED_COUNT, 5)
    )
    added_ids = version.catalog.ids[ITEM_COUNT:]
    send_changes(
        cluster, [{"update": {"id": item_id, "add_tags": ["sale"]}} for item_id in added_ids]
    )
    check_recall(cluster, version, arrays["queries"])


def test_small_clusters_in_a_large_write_are_found(cluster, activate_base, arrays):
    base, vectors = activate_base("dot"), arrays["vectors"]
    added_vectors = np.vstack([np.float32(0.99) * vectors[:8000], draw_clusters(vectors, 200, 10)])
    check_recall(cluster, add_rows(cluster, base, added_vectors), arrays["queries"])


@pytest.mark.parametrize("metric", METRICS)
def test_rows_that_a_write_shifts_are_found(cluster, activate_base, arrays, metric):
    base, vectors = activate_base(metric), shift_rows(arrays["vectors"], 200)
    put_vectors(cluster, base.catalog.space, range(200), vectors[:200])
    version = replace(base, catalog=replace(base.catalog, vectors=vectors))
    for k in [K, 100]:
        assert measure_mean_recall(cluster, version, item_ids=range(200), k=k) >= 0.95


@pytest.mark.parametrize("source", ["write", "refresh"])
def test_added_rows_are_found_after_a_refresh(cluster, activate_base, arrays, source):
    base, added_vectors = activate_base("l2"), average_rows(arrays["vectors"], ADDED_COUNT, 5)
    if source == "write":
        add_rows(cluster, base, added_vectors)
    vectors = np.vstack([arrays["vectors"], added_vectors])
    version = activate_refresh(
        cluster, f"added-by-{source}", base, vectors, "--accept-content-change"
    )
    check_recall(cluster, version, arrays["queries"])


def test_clusters_that_small_writes_accumulate_are_found(cluster, activate_base, arrays):
    version = activate_base("dot")
    for vectors in np.split(draw_clusters(arrays["vectors"], 400, 40), 20):
        version = add_rows(cluster, version, vectors)
    check_recall(cluster, version, arrays["queries"])


def test_means_of_many_queries_keep_their_recall(cluster, activate_base, arrays):
    queries = average_rows(arrays["queries"], 100, 20)
    assert measure_mean_recall(cluster, activate_base("dot"), queries, k=300) >= 0.95


def test_rows_that_a_refresh_replaces_are_found(cluster, activate_base, arrays):
    base, vectors = activate_base("l2"), arrays["vectors"].copy()
    vectors[-200:] = average_rows(vectors, 200, 5)
    check_recall(cluster, activate_refresh(cluster, "replaced", base, vectors), arrays["queries"])


def test_rows_that_a_refresh_shifts_are_found(cluster, activate_base, arrays):
    vectors = shift_rows(arrays["vectors"], 200)
    version = activate_refresh(cluster, "shifted", activate_base("dot"), vectors)
    assert measure_mean_recall(cluster, version, item_ids=range(200)) >= 0.95


def test_shifted_rows_of_a_full_build_are_found(cluster, arrays):
    ids, queries = np.arange(ITEM_COUNT, dtype=np.uint64), arrays["calibration_queries"][:1500]
    catalog = Catalog(
        shift_rows(arrays["vectors"], 200), ids, space="full", shard_count=SHARD_COUNT
    )
    version = activate_full_build(cluster, "full", catalog, queries)
    recall = min(measure_mean_recall(cluster, version, item_ids=range(200), k=k) for k in [K, 30])
    assert recall >= 0.95


@pytest.mark.slow
def test_group_in_both_the_outlier_cell_and_lists_is_found(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, replicas=1)
    flags = [f"--items={ITEM_COUNT + 1000}", f"--dimension={DIMENSION}", "--query-count=300"]
    run_lockstep("generate", f"--output={tmp_path}", "--distribution=trained", "--seed=5", *flags)
    vectors = np.load(tmp_path / "vectors.npy").astype(np.float32)
    factors = vectors.std() * np.array([0.55, 0.8, 1.1, 1.5, 2.2])[:, None]
    offsets = np.float32(factors * np.random.default_rng(4).standard_normal((5, DIMENSION)))
    vectors[:500] += np.repeat(offsets, 100, axis=0)
    added_vectors = vectors[ITEM_COUNT:] + np.repeat(offsets, 200, axis=0)
    ids = np.arange(ITEM_COUNT, dtype=np.uint64)
    queries = np.load(tmp_path / "calibration_queries.npy")[:1500]
    catalog = Catalog(vectors[:ITEM_COUNT], ids, space="groups", shard_count=SHARD_COUNT)
    base = activate_full_build(cluster, "groups", catalog, queries)
    version = add_rows(cluster, base, added_vectors)
    item_ids = range(ITEM_COUNT + 400, ITEM_COUNT + 500)
    assert measure_mean_recall(cluster, version, item_ids=item_ids, k=100) >= 0.95


@pytest.mark.slow
def test_heavy_tailed_norms_are_found_in_many_shards(cluster, arrays):
    exponents = np.random.default_rng(4).standard_t(4, (ITEM_COUNT, 1)).clip(-12, 12)
    vectors = arrays["vectors"] * np.float32(np.exp(0.2 * exponents))
    catalog = Catalog(vectors, np.arange(ITEM_COUNT, dtype=np.uint64), space="tail", shard_count=48)
    queries = arrays["calibration_queries"][:1500]
    version = activate_full_build(cluster, "tail", catalog, queries)
    for k in [K, 100]:
        assert measure_mean_recall(cluster, version, item_ids=range(150), k=k) >= 0.95
    recalls = [measure_mean_recall(cluster, version, item_ids=[row], k=200) for row in range(300)]
    assert np.quantile(recalls, 0.01) >= 0.8


@pytest.mark.slow
def test_few_long_rows_are_found_in_many_shards(cluster, arrays):
    vectors = arrays["vectors"][:60_000].astype(np.float32)
    vectors /= np.linalg.norm(vectors, axis=1)[:, None]
    vectors[-300:] *= np.float32(np.random.default_rng(2).uniform(1.2, 3, (300, 1)))
    catalog = Catalog(vectors, np.arange(60_000, dtype=np.uint64), space="few", shard_count=48)
    queries = arrays["calibration_queries"][:1000]
    version = activate_full_build(cluster, "few", catalog, queries)
    for k in [10, 100]:
        recalls = [measure_mean_recall(cluster, version, item_ids=[row], k=k) for row in range(200)]
        assert np.mean(recalls) >= 0.95
        assert np.quantile(recalls, 0.01) >= 0.8


@pytest.mark.slow
@pytest.mark.parametrize(("metric", "max_norm"), [("cosine", 1), ("dot", 1), ("dot", 1.25)])
def test_close_matches_are_found(cluster, metric, max_norm):
    random = np.random.default_rng(0)
    topics = random.standard_normal((100, DIMENSION))
    vectors = random.choice(topics, 32_000) + 0.5 * random.standard_normal((32_000, DIMENSION))
    vectors = np.float32(vectors / np.linalg.norm(vectors, axis=1)[:, None])
    vectors[100:] *= np.float32(random.uniform(1, max_norm, (len(vectors) - 100, 1)))
    vectors[:100] *= max_norm
    name = f"close-{metric}-{max_norm}"
    ids = np.arange(30_000, dtype=np.uint64)
    catalog = Catalog(vectors[:30_000], ids, space=name, metric=metric, shard_count=48)
    activate_full_build(cluster, name, catalog, vectors[30_000:])
    for row in range(100):
        assert cluster.search(vectors[row], 1, space=name).ids == [row]


@pytest.mark.slow
def test_heavy_tailed_norms_are_found_once_the_longest_rows_are_excluded(cluster, arrays):
    exponents = np.random.default_rng(8).standard_t(4, (60_000, 1)).clip(-8, 8)
    vectors = arrays["vectors"][:60_000] * np.float32(np.exp(0.3 * exponents))
    tags = [["tenth"] if row % 10 == 0 else [] for row in range(60_000)]
    ids = np.arange(60_000, dtype=np.uint64)
    catalog = Catalog(vectors, ids, space="long", shard_count=48, tags=tags)
    queries = arrays["calibration_queries"][:1000]
    activate_full_build(cluster, "long", catalog, queries)
    excluded_ids = np.argsort(-np.linalg.norm(vectors, axis=1))[:100].tolist()
    for omitted_ids, conditions in [
        (excluded_ids, {"exclude_ids": excluded_ids}),
        (ids[ids % 10 != 0], {"filter": {"all_of": ["tenth"]}}),
    ]:
        recalls = []
        for item_id in range(5, 60_000, 300):
            scores = vectors @ vectors[item_id]
            scores[item_id] = scores[omitted_ids] = -np.inf
            answer = cluster.search(k=K, item_id=item_id, **conditions)
            recalls.append(len(set(np.argsort(scores)[-K:].tolist()) & set(answer.ids)) / K)
        assert np.mean(recalls) >= 0.95, list(conditions)
        assert np.percentile(recalls, 1) >= 0.8, list(conditions)


@pytest.mark.slow
def test_topic_with_large_norms_is_found_in_many_shards(cluster, arrays):
    vectors, random = arrays["vectors"][:60_000].copy(), np.random.default_rng(5)
    directions = vectors - vectors.mean(axis=0)
    directions /= np.linalg.norm(directions, axis=1)[:, None]
    topic_rows = random.choice(np.argsort(-directions @ directions[1])[:600], 500, replace=False)
    vectors[topic_rows] *= np.float32(random.uniform(1.5, 3, (500, 1)))
    catalog = Catalog(vectors, np.arange(60_000, dtype=np.uint64), space="topic", shard_count=48)
    queries = arrays["calibration_queries"][:1500]
    version = activate_full_build(cluster, "topic", catalog, queries)
    for k in [K, 30]:
        assert measure_mean_recall(cluster, version, item_ids=range(0, 60_000, 300), k=k) >= 0.95


@pytest.mark.parametrize(("metric", "moved_count"), [("l2", 7000), ("l2", 40_000), ("dot", 7000)])
def test_unusual_rows_of_a_large_refresh_are_found(
    cluster, activate_base, arrays, metric, moved_count
):
    base, vectors = activate_base(metric), arrays["vectors"].copy()
    vectors[:200] = (
        average_rows(vectors, 200, 5) if metric == "l2" else draw_clusters(vectors, 200, 10)
    )
    moved_vectors = vectors[ITEM_COUNT - moved_count :]
    moved_vectors[:] = np.roll(moved_vectors, 1, axis=0)
    name = f"large-{metric}-{moved_count}"
    version = activate_refresh(cluster, name, base, vectors, "--accept-content-change")
    assert measure_mean_recall(cluster, version, arrays["queries"]) >= 0.95
    for k in [K, 100]:
        assert measure_mean_recall(cluster, version, item_ids=range(200), k=k) >= 0.95


@pytest.mark.parametrize(("row_count", "cluster_count"), [(ADDED_COUNT, 20), (200, 10)])
def test_added_clusters_are_found_after_a_rebuild(
    cluster, activate_base, arrays, row_count, cluster_count
):
    base, name = activate_base("dot"), f"rebuilt-{row_count}"
    version = add_rows(cluster, base, draw_clusters(arrays["vectors"], row_count, cluster_count))
    # A rebuild has only the rows of its source's segments.
    activate_refresh(
        cluster, f"before-{name}", base, version.catalog.vectors, "--accept-content-change"
    )
    cluster.store.run_rebuild(name, f"before-{name}")
    cluster.run_command("rollout", name)
    item_ids = range(ITEM_COUNT, ITEM_COUNT + min(row_count, 300))
    recall = measure_mean_recall(cluster, version, item_ids=item_ids)
    assert recall >= 0.95, f"the recall by added id is {recall:.3f}, expected 0.95"


@pytest.mark.slow
@pytest.mark.parametrize("metric", METRICS)
def test_clusters_spread_over_large_writes_are_found(cluster, activate_base, arrays, metric):
    version, vectors = activate_base(metric), arrays["vectors"]
    for step, cluster_rows in enumerate(np.split(draw_clusters(vectors, 200, 4), 10)):
        ordinary_rows = np.float32(0.99) * vectors[step * 1000 : (step + 1) * 1000]
        version = add_rows(cluster, version, np.vstack([cluster_rows, ordinary_rows]))
    item_ids = [ITEM_COUNT + step * 1020 + row for step in range(10) for row in range(20)]
    assert measure_mean_recall(cluster, version, item_ids=item_ids) >= 0.95


def count_refresh_outliers(store, name, base, added_vectors):
    vectors = np.vstack([base.catalog.vectors, added_vectors])
    catalog = replace(base.catalog, vectors=vectors, ids=np.arange(len(vectors), dtype=np.uint64))
    log = store.run_build(
        name, catalog, base=base.name, refresh_shards=f"0-{SHARD_COUNT - 1}"
    ).stderr
    return sum(map(int, re.findall(r"does not describe (\d+) changed rows", log)))


@pytest.mark.parametrize("metric", METRICS)
def test_ordinary_rows_of_a_refresh_stay_in_their_cells(module_store, build_base, arrays, metric):
    base, vectors = build_base(metric), arrays["vectors"][:ADDED_COUNT]
    ordinary_count = count_refresh_outliers(module_store, f"{metric}-ordinary", base, vectors)
    assert ordinary_count <= ADDED_COUNT // 100
    assert (
        count_refresh_outliers(module_store, f"{metric}-scaled", base, 4 * vectors) == ADDED_COUNT
    )


@pytest.mark.slow
def test_large_l2_refresh_with_copied_rows_has_few_outliers(store, tmp_path):
    directory, ids = tmp_path / "generated", np.arange(300_000, dtype=np.uint64)
    flags = [f"--items={len(ids)}", f"--dimension={DIMENSION}", "--query-count=200", "--seed=5"]
    run_lockstep("generate", f"--output={directory}", "--distribution=trained", *flags)
    catalog = Catalog(np.load(directory / "vectors.npy"), ids, metric="l2", shard_count=SHARD_COUNT)
    queries = np.load(directory / "calibration_queries.npy")[:1500]
    base = store.build_version("base", catalog, queries, **IVF_FLAGS)
    outlier_count = sum(
        count_refresh_outliers(store, f"copies-{step}", base, catalog.vectors[rows])
        for step, rows in enumerate(np.split(np.random.default_rng(0).permutation(ids)[:60_000], 5))
    )
    assert outlier_count <= 3000, f"{outlier_count} of 60000 copied rows are outliers"
