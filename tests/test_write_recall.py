"""The recall of ivf on upserted rows that are unlike those of the quantizer's training."""

import functools
import re
from dataclasses import replace

import numpy as np
import pytest
from harness import run_lockstep, wait_until
from harness.catalog import Catalog
from harness.known_issues import check_guarantee, mark_known_issue
from harness.upserts import build_upsert, read_manifest, run_upsert
from lockstep import get_default_shards

ITEM_COUNT = 100_000
ADDED_COUNT = 2000
DIMENSION = 64
SHARD_COUNT = 6
K = 10
LAYOUTS = [("dot", "hash"), ("dot", "cells"), ("l2", "hash")]


@pytest.fixture(scope="module")
def arrays(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    flags = [f"--items={ITEM_COUNT}", f"--dimension={DIMENSION}", "--query-count=200", "--seed=5"]
    run_lockstep("generate", f"--output={directory}", "--distribution=trained", *flags)
    return {path.stem: np.load(path) for path in directory.glob("*.npy")}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(servers=3)


@pytest.fixture(scope="module")
def activate_base(cluster, arrays):
    """Returns a function that makes the base of a layout active, and returns its Version."""

    @functools.cache
    def build_base(metric, sharding):
        name, ids = f"{metric}-{sharding}", np.arange(ITEM_COUNT, dtype=np.uint64)
        catalog = Catalog(arrays["vectors"], ids, metric=metric, shard_count=SHARD_COUNT)
        queries = arrays["calibration_queries"][:1500]
        flags = {"index": "ivf", "require_index": True, "sharding": sharding}
        return cluster.store.build_version(name, replace(catalog, space=name), queries, **flags)

    def activate(metric, sharding):
        base = build_base(metric, sharding)
        flags = ["--force", "--discard-upserts", "--accept-content-change"]
        cluster.run_command("rollout", base.name, *flags)
        return base

    return activate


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


def add_rows(cluster, name, base, vectors, **flags):
    ids = len(base.catalog.ids) + np.arange(len(vectors), dtype=np.uint64)
    rows = replace(base.catalog, vectors=vectors, ids=ids)
    version = build_upsert(cluster.store, name, base, rows, **flags)
    cluster.run_command("rollout", name, "--accept-content-change")
    return version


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


def count_reopened_rounds(cluster):
    """The router publishes counters periodically, so this waits for those of one more query."""
    server = cluster.routers[0]
    frame_count = server.get_metric("lockstep_router_frames_total")
    cluster.search(item_id=1000, k=100)
    wait_until(lambda: server.get_metric("lockstep_router_frames_total") > frame_count, "counters")
    return server.get_metric("lockstep_router_reopened_rounds_total")


def check_recall(cluster, version, queries):
    item_count = len(version.catalog.ids)
    assert measure_mean_recall(cluster, version, queries) >= 0.95
    assert measure_mean_recall(cluster, version, item_ids=range(item_count)[-100:]) >= 0.95


@pytest.mark.parametrize("kind", ["long", "averaged", "clustered", "partly-clustered"])
@pytest.mark.parametrize(("metric", "sharding"), LAYOUTS)
def test_added_rows_are_found(cluster, activate_base, arrays, metric, sharding, kind):
    base, vectors = activate_base(metric, sharding), arrays["vectors"]
    added_vectors = {
        "long": 4 * vectors[:ADDED_COUNT],
        "averaged": average_rows(vectors, ADDED_COUNT, 20),
        "clustered": draw_clusters(vectors, ADDED_COUNT, 20),
        "partly-clustered": np.vstack(
            [np.float32(0.99) * vectors[:ADDED_COUNT], draw_clusters(vectors, 200, 4)]
        ),
    }[kind]
    version = add_rows(cluster, f"{base.name}-{kind}", base, added_vectors)
    check_recall(cluster, version, arrays["queries"])


def test_added_rows_are_found_after_their_deltas_are_merged(cluster, activate_base, arrays):
    base, vectors = activate_base("dot", "hash"), arrays["vectors"]
    version = add_rows(cluster, "unmerged", base, draw_clusters(vectors, ADDED_COUNT, 20))
    rows = base.catalog.select_rows(range(ITEM_COUNT * 6 // 10))
    flags = {"ids": rows.ids, "vectors": rows.vectors, "space": rows.space}
    run_upsert(cluster.store, "merged", "unmerged", **flags)
    assert len(read_manifest(cluster.store, "merged")["upsert"]["merged_shards"]) == SHARD_COUNT
    cluster.run_command("rollout", "merged", "--accept-content-change")
    check_recall(cluster, version, arrays["queries"])


@pytest.mark.parametrize("sharding", ["hash", "cells"])
def test_added_rows_are_found_after_their_tags_change(store, start_cluster, arrays, sharding):
    cluster, ids = start_cluster(servers=3), np.arange(ITEM_COUNT, dtype=np.uint64)
    catalog = Catalog(arrays["vectors"], ids, metric="l2", shard_count=SHARD_COUNT)
    flags = {"index": "ivf", "require_index": True, "sharding": sharding}
    base = store.build_version("base", catalog, arrays["calibration_queries"][:1500], **flags)
    cluster.run_command("rollout", "base")
    version = add_rows(cluster, "added", base, average_rows(catalog.vectors, ADDED_COUNT, 5))
    added_ids = version.catalog.ids[ITEM_COUNT:]
    run_upsert(store, "tagged", "added", ids=added_ids, tags=[["sale"]] * ADDED_COUNT)
    cluster.run_command("rollout", "tagged")
    check_recall(cluster, version, arrays["queries"])


@pytest.mark.parametrize("sharding", ["hash", "cells"])
def test_small_clusters_in_a_large_upsert_are_found(cluster, activate_base, arrays, sharding):
    base, vectors = activate_base("dot", sharding), arrays["vectors"]
    added_vectors = np.vstack([np.float32(0.99) * vectors[:8000], draw_clusters(vectors, 200, 10)])
    version = add_rows(cluster, f"{base.name}-small-clusters", base, added_vectors)
    check_recall(cluster, version, arrays["queries"])


@pytest.mark.parametrize("source", ["upsert", "refresh"])
def test_added_rows_are_found_after_a_refresh(cluster, activate_base, arrays, source):
    base, name = activate_base("l2", "hash"), f"added-by-{source}"
    added_vectors = average_rows(arrays["vectors"], ADDED_COUNT, 5)
    vectors = np.vstack([arrays["vectors"], added_vectors])
    ids = np.arange(len(vectors), dtype=np.uint64)
    shards = get_default_shards(ids, SHARD_COUNT)
    catalog = replace(base.catalog, vectors=vectors, ids=ids, shards=shards)
    if source == "upsert":
        base = add_rows(cluster, "before-refresh", base, added_vectors)
    version = cluster.store.build_refresh(name, base, catalog, list(range(SHARD_COUNT)))
    cluster.run_command("rollout", name, "--accept-content-change")
    check_recall(cluster, version, arrays["queries"])


def test_clusters_that_small_upserts_accumulate_are_found(cluster, activate_base, arrays):
    version = activate_base("dot", "hash")
    for step, vectors in enumerate(np.split(draw_clusters(arrays["vectors"], 400, 40), 20)):
        version = add_rows(cluster, f"small-{step}", version, vectors)
    check_recall(cluster, version, arrays["queries"])


@pytest.mark.parametrize(("metric", "sharding"), LAYOUTS)
def test_ordinary_rows_stay_in_their_cells(cluster, activate_base, metric, sharding):
    base = activate_base(metric, sharding)
    rows = base.catalog.select_rows(range(ADDED_COUNT))

    def count_outliers(name, vectors):
        flags = {"ids": rows.ids, "vectors": vectors, "space": rows.space}
        log = run_upsert(cluster.store, f"{base.name}-{name}", base.name, **flags).stderr
        return sum(map(int, re.findall(r"does not describe (\d+) changed rows", log)))

    assert count_outliers("ordinary", rows.vectors) <= ADDED_COUNT // 100
    assert count_outliers("scaled", 4 * rows.vectors) == ADDED_COUNT


def test_means_of_many_queries_keep_their_recall(cluster, activate_base, arrays):
    queries = average_rows(arrays["queries"], 100, 20)
    assert measure_mean_recall(cluster, activate_base("dot", "hash"), queries, k=300) >= 0.95


def test_rows_that_a_refresh_replaces_are_found(cluster, activate_base, arrays):
    base, vectors = activate_base("l2", "hash"), arrays["vectors"].copy()
    vectors[-200:] = average_rows(vectors, 200, 5)
    shards = get_default_shards(base.catalog.ids, SHARD_COUNT)
    catalog = replace(base.catalog, vectors=vectors, shards=shards)
    version = cluster.store.build_refresh("replaced", base, catalog, list(range(SHARD_COUNT)))
    cluster.run_command("rollout", "replaced")
    check_recall(cluster, version, arrays["queries"])


def test_rows_that_a_refresh_shifts_are_found(cluster, activate_base, arrays):
    base = activate_base("dot", "hash")
    shards = get_default_shards(base.catalog.ids, SHARD_COUNT)
    catalog = replace(base.catalog, vectors=shift_rows(arrays["vectors"], 200), shards=shards)
    version = cluster.store.build_refresh("shifted", base, catalog, list(range(SHARD_COUNT)))
    cluster.run_command("rollout", "shifted")
    assert measure_mean_recall(cluster, version, item_ids=range(200)) >= 0.95


def test_shifted_rows_of_a_full_build_are_found(cluster, arrays):
    ids, queries = np.arange(ITEM_COUNT, dtype=np.uint64), arrays["calibration_queries"][:1500]
    catalog = Catalog(
        shift_rows(arrays["vectors"], 200), ids, space="full", shard_count=SHARD_COUNT
    )
    version = cluster.store.build_version("full", catalog, queries, index="ivf", require_index=True)
    cluster.run_command(
        "rollout", "full", "--force", "--discard-upserts", "--accept-content-change"
    )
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
    base = cluster.store.build_version("groups", catalog, queries, index="ivf", require_index=True)
    cluster.run_command(
        "rollout", "groups", "--force", "--discard-upserts", "--accept-content-change"
    )
    version = add_rows(cluster, "extended-groups", base, added_vectors)
    item_ids = range(ITEM_COUNT + 400, ITEM_COUNT + 500)
    assert measure_mean_recall(cluster, version, item_ids=item_ids, k=100) >= 0.95


@pytest.mark.slow
def test_heavy_tailed_norms_are_found_in_shards_of_cells(cluster, arrays):
    exponents = np.random.default_rng(4).standard_t(4, (ITEM_COUNT, 1)).clip(-12, 12)
    vectors = arrays["vectors"] * np.float32(np.exp(0.2 * exponents))
    catalog = Catalog(vectors, np.arange(ITEM_COUNT, dtype=np.uint64), space="tail", shard_count=48)
    queries = arrays["calibration_queries"][:1500]
    flags = {"index": "ivf", "require_index": True, "sharding": "cells"}
    version = cluster.store.build_version("tail", catalog, queries, **flags)
    cluster.run_command(
        "rollout", version.name, "--force", "--discard-upserts", "--accept-content-change"
    )
    for k in [K, 100]:
        assert measure_mean_recall(cluster, version, item_ids=range(150), k=k) >= 0.95
    recalls = [measure_mean_recall(cluster, version, item_ids=[row], k=200) for row in range(300)]
    assert np.quantile(recalls, 0.01) >= 0.8


@pytest.mark.slow
def test_few_long_rows_are_found_in_shards_of_cells(cluster, arrays):
    vectors = arrays["vectors"][:60_000].astype(np.float32)
    vectors /= np.linalg.norm(vectors, axis=1)[:, None]
    vectors[-300:] *= np.float32(np.random.default_rng(2).uniform(1.2, 3, (300, 1)))
    catalog = Catalog(vectors, np.arange(60_000, dtype=np.uint64), space="few", shard_count=48)
    queries = arrays["calibration_queries"][:1000]
    flags = {"index": "ivf", "require_index": True, "sharding": "cells"}
    version = cluster.store.build_version("few", catalog, queries, **flags)
    cluster.run_command("rollout", "few", "--force", "--discard-upserts", "--accept-content-change")
    recalls = [measure_mean_recall(cluster, version, item_ids=[row], k=100) for row in range(200)]
    assert np.mean(recalls) >= 0.95
    assert np.quantile(recalls, 0.01) >= 0.8


@pytest.mark.slow
@pytest.mark.parametrize(("metric", "max_norm"), [("cosine", 1), ("dot", 1), ("dot", 1.25)])
def test_close_matches_reopen_no_shard_of_cells(cluster, metric, max_norm):
    random = np.random.default_rng(0)
    topics = random.standard_normal((100, DIMENSION))
    vectors = random.choice(topics, 32_000) + 0.5 * random.standard_normal((32_000, DIMENSION))
    vectors = np.float32(vectors / np.linalg.norm(vectors, axis=1)[:, None])
    vectors[100:] *= np.float32(random.uniform(1, max_norm, (len(vectors) - 100, 1)))
    vectors[:100] *= max_norm
    name = f"close-{metric}-{max_norm}"
    ids = np.arange(30_000, dtype=np.uint64)
    catalog = Catalog(vectors[:30_000], ids, space=name, metric=metric, shard_count=48)
    flags = {"index": "ivf", "require_index": True, "sharding": "cells"}
    cluster.store.build_version(name, catalog, vectors[30_000:], **flags)
    cluster.run_command("rollout", name, "--force", "--discard-upserts", "--accept-content-change")
    reopened_count = count_reopened_rounds(cluster)
    for row in range(100):
        assert cluster.search(vectors[row], 1, space=name).ids == [row]
    assert count_reopened_rounds(cluster) - reopened_count <= 20


@pytest.mark.slow
@mark_known_issue("with a prior, a close match looks like a long row")
def test_duplicates_reopen_no_shard_of_cells_with_a_prior(cluster, arrays):
    vectors = arrays["vectors"][:60_000].copy()
    vectors[-100:] = vectors[:100]
    catalog = Catalog(vectors, np.arange(60_000, dtype=np.uint64), space="twice", shard_count=48)
    flags = {"index": "ivf", "require_index": True, "sharding": "cells"}
    cluster.store.build_version("twice", catalog, arrays["calibration_queries"][:1000], **flags)
    cluster.run_command(
        "rollout", "twice", "--force", "--discard-upserts", "--accept-content-change"
    )
    reopened_count = count_reopened_rounds(cluster)
    for row in range(100):
        cluster.search(item_id=row, k=1)
    reopened_count = count_reopened_rounds(cluster) - reopened_count
    check_guarantee(reopened_count <= 50, f"{reopened_count} of 100 queries took a second round")


@pytest.mark.slow
def test_heavy_tailed_norms_are_found_once_the_longest_rows_are_excluded(cluster, arrays):
    exponents = np.random.default_rng(8).standard_t(4, (60_000, 1)).clip(-8, 8)
    vectors = arrays["vectors"][:60_000] * np.float32(np.exp(0.3 * exponents))
    tags = [["tenth"] if row % 10 == 0 else [] for row in range(60_000)]
    ids = np.arange(60_000, dtype=np.uint64)
    catalog = Catalog(vectors, ids, space="long", shard_count=48, tags=tags)
    queries = arrays["calibration_queries"][:1000]
    cluster.store.build_version("long", catalog, queries, index="ivf", require_index=True)
    cluster.run_command(
        "rollout", "long", "--force", "--discard-upserts", "--accept-content-change"
    )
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
def test_topic_with_large_norms_is_found_in_shards_of_cells(cluster, arrays):
    vectors, random = arrays["vectors"][:60_000].copy(), np.random.default_rng(5)
    directions = vectors - vectors.mean(axis=0)
    directions /= np.linalg.norm(directions, axis=1)[:, None]
    topic_rows = random.choice(np.argsort(-directions @ directions[1])[:600], 500, replace=False)
    vectors[topic_rows] *= np.float32(random.uniform(1.5, 3, (500, 1)))
    catalog = Catalog(vectors, np.arange(60_000, dtype=np.uint64), space="topic", shard_count=48)
    queries = arrays["calibration_queries"][:1500]
    flags = {"index": "ivf", "require_index": True, "sharding": "cells"}
    version = cluster.store.build_version("topic", catalog, queries, **flags)
    cluster.run_command(
        "rollout", "topic", "--force", "--discard-upserts", "--accept-content-change"
    )
    for k in [K, 30]:
        assert measure_mean_recall(cluster, version, item_ids=range(0, 60_000, 300), k=k) >= 0.95


@pytest.mark.slow
@mark_known_issue("P4: a full build does not measure a few similar rows on their own")
def test_shifted_rows_with_ordinary_norms_are_found(cluster, arrays):
    vectors, ids = arrays["vectors"].copy(), np.arange(ITEM_COUNT, dtype=np.uint64)
    mean, offset = vectors.mean(axis=0), np.random.default_rng(2).standard_normal(DIMENSION)
    rows = vectors[:200] - mean
    shifted_rows = rows + 0.7 * vectors.std() * offset
    factors = np.linalg.norm(rows, axis=1) / np.linalg.norm(shifted_rows, axis=1)
    vectors[:200] = mean + factors[:, None] * shifted_rows
    catalog = Catalog(vectors, ids, space="scaled", shard_count=SHARD_COUNT)
    queries = arrays["calibration_queries"][:1500]
    version = cluster.store.build_version(
        "scaled", catalog, queries, index="ivf", require_index=True
    )
    cluster.run_command(
        "rollout", "scaled", "--force", "--discard-upserts", "--accept-content-change"
    )
    recall = measure_mean_recall(cluster, version, item_ids=range(200), k=100)
    check_guarantee(recall >= 0.95, f"the recall by shifted id is {recall:.3f}, expected 0.95")


@pytest.mark.parametrize(("metric", "moved_count"), [("l2", 7000), ("l2", 40_000), ("dot", 7000)])
def test_unusual_rows_of_a_large_refresh_are_found(
    cluster, activate_base, arrays, metric, moved_count
):
    base, vectors = activate_base(metric, "hash"), arrays["vectors"].copy()
    vectors[:200] = (
        average_rows(vectors, 200, 5) if metric == "l2" else draw_clusters(vectors, 200, 10)
    )
    moved_vectors = vectors[ITEM_COUNT - moved_count :]
    moved_vectors[:] = np.roll(moved_vectors, 1, axis=0)
    shards = get_default_shards(base.catalog.ids, SHARD_COUNT)
    catalog = replace(base.catalog, vectors=vectors, shards=shards)
    name = f"large-{metric}-{moved_count}"
    version = cluster.store.build_refresh(name, base, catalog, list(range(SHARD_COUNT)))
    cluster.run_command("rollout", name, "--accept-content-change")
    assert measure_mean_recall(cluster, version, arrays["queries"]) >= 0.95
    for k in [K, 100]:
        assert measure_mean_recall(cluster, version, item_ids=range(200), k=k) >= 0.95


@pytest.mark.parametrize(
    ("sharding", "row_count", "cluster_count"), [("cells", ADDED_COUNT, 20), ("hash", 200, 10)]
)
def test_added_clusters_are_found_after_a_rebuild(
    cluster, activate_base, arrays, sharding, row_count, cluster_count
):
    base, name = activate_base("dot", sharding), f"rebuilt-{sharding}-{row_count}"
    added_vectors = draw_clusters(arrays["vectors"], row_count, cluster_count)
    version = add_rows(cluster, f"before-{name}", base, added_vectors)
    cluster.store.run_rebuild(name, version.name)
    cluster.run_command("rollout", name)
    item_ids = range(ITEM_COUNT, ITEM_COUNT + min(row_count, 300))
    recall = measure_mean_recall(cluster, version, item_ids=item_ids)
    assert recall >= 0.95, f"the recall by added id is {recall:.3f}, expected 0.95"


@pytest.mark.slow
@pytest.mark.parametrize(("metric", "sharding"), LAYOUTS)
def test_clusters_spread_over_large_upserts_are_found(
    cluster, activate_base, arrays, metric, sharding
):
    """No upsert has enough rows of a cluster to make them outliers."""
    version, vectors = activate_base(metric, sharding), arrays["vectors"]
    for step, cluster_rows in enumerate(np.split(draw_clusters(vectors, 200, 4), 10)):
        ordinary_rows = np.float32(0.99) * vectors[step * 1000 : (step + 1) * 1000]
        name = f"spread-{metric}-{sharding}-{step}"
        version = add_rows(cluster, name, version, np.vstack([cluster_rows, ordinary_rows]))
    item_ids = [ITEM_COUNT + step * 1020 + row for step in range(10) for row in range(20)]
    assert measure_mean_recall(cluster, version, item_ids=item_ids) >= 0.95


@pytest.mark.slow
@pytest.mark.parametrize(("sharding", "first_id"), [("hash", 0), ("cells", 300_000)])
def test_large_l2_upsert_of_unchanged_rows_has_few_outliers(store, tmp_path, sharding, first_id):
    """The upserts replace rows if first_id is 0, and otherwise add copies of them."""
    directory, ids = tmp_path / "generated", np.arange(300_000, dtype=np.uint64)
    flags = [f"--items={len(ids)}", f"--dimension={DIMENSION}", "--query-count=200", "--seed=5"]
    run_lockstep("generate", f"--output={directory}", "--distribution=trained", *flags)
    catalog = Catalog(np.load(directory / "vectors.npy"), ids, metric="l2", shard_count=SHARD_COUNT)
    queries = np.load(directory / "calibration_queries.npy")[:1500]
    store.build_version(
        "base", catalog, queries, index="ivf", require_index=True, sharding=sharding
    )
    outlier_count = 0
    for step, rows in enumerate(np.split(np.random.default_rng(0).permutation(ids)[:60_000], 5)):
        inputs = {"ids": first_id + rows, "vectors": catalog.vectors[rows], "space": catalog.space}
        log = run_upsert(store, f"unchanged-{step}", "base", **inputs).stderr
        outlier_count += sum(map(int, re.findall(r"does not describe (\d+) changed rows", log)))
    assert outlier_count <= 3000, f"{outlier_count} of 60000 unchanged rows are outliers"
