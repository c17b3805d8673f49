"""An exact version's answers equal a float64 brute-force search."""

from dataclasses import replace

import numpy as np
import pytest
from harness import Catalog, check_answer, make_catalog, make_queries, search_by_brute_force

SHARD_COUNT = 48


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=6)


@pytest.fixture
def activate_catalog(cluster, request):
    def activate(catalog):
        name = request.node.name
        version = cluster.store.build_version(name, replace(catalog, space=name))
        cluster.run_command(
            "rollout", name, "--retain=0s", "--wait-for=complete", "--accept-content-change"
        )
        return version

    return activate


def check_queries(cluster, version, queries, k=300):
    """Returns the answers, which must be identical from every router, transport and method."""
    space = version.catalog.space
    answers = cluster.search_batch(queries, k, space=space)
    for query, answer in zip(queries, answers, strict=True):
        check_answer(answer, version, query, k)
        for router, transport in zip(cluster.routers, ["grpc", "http"], strict=True):
            assert cluster.search(query, k, router, transport, space=space) == answer
    return answers


def check_identical_to_reference(cluster, version, queries, k=300):
    """For data whose scores float32 represents exactly."""
    for query, answer in zip(queries, check_queries(cluster, version, queries, k), strict=True):
        expected_ids, expected_scores = search_by_brute_force(version.catalog, query, k)
        assert answer.ids == expected_ids
        assert answer.scores == expected_scores.tolist()


@pytest.mark.parametrize("metric", ["dot", "cosine", "l2"])
def test_gaussian_data(cluster, activate_catalog, metric):
    catalog = make_catalog(20_000, 128, shard_count=SHARD_COUNT, metric=metric, shards=None)
    version = activate_catalog(catalog)
    for k in [1, 300, 10_000]:
        check_queries(cluster, version, make_queries(5, 128, seed=k), k)


@pytest.mark.parametrize("dimension", [1, 3, 100, 4096])
def test_dimension(cluster, activate_catalog, dimension):
    version = activate_catalog(make_catalog(1000, dimension))
    check_queries(cluster, version, make_queries(5, dimension))


def test_sparse_nonnegative_integers_like_sift_descriptors(cluster, activate_catalog):
    random = np.random.default_rng(0)
    centers = random.gamma(0.5, 45, (50, 128))
    rows = centers[random.integers(50, size=20_010)] * random.gamma(4, 0.25, (20_010, 128))
    rows = np.minimum(rows, 255).round().astype(np.float32)
    ids = np.arange(20_000, dtype=np.uint64)
    version = activate_catalog(Catalog(rows[10:], ids, metric="l2", shard_count=SHARD_COUNT))
    check_identical_to_reference(cluster, version, rows[:10])


@pytest.mark.parametrize("metric", ["dot", "l2"])
def test_exact_ties_go_to_lower_ids(cluster, activate_catalog, metric):
    random = np.random.default_rng(0)
    vectors = random.integers(-1, 2, (20_000, 3)).astype(np.float32)
    ids = random.permutation(20_000).astype(np.uint64)
    version = activate_catalog(Catalog(vectors, ids, metric=metric, shard_count=SHARD_COUNT))
    queries = np.array([[1, 2, 4], [1, 1, 0], [0, 0, 0]], dtype=np.float32)
    check_identical_to_reference(cluster, version, queries)


def test_norms_that_span_twelve_orders_of_magnitude(cluster, activate_catalog):
    catalog = make_catalog(10_000)
    norms = np.random.default_rng(0).permutation(np.logspace(-6, 6, 10_000, dtype=np.float32))
    version = activate_catalog(replace(catalog, vectors=catalog.vectors * norms[:, np.newaxis]))
    check_queries(cluster, version, make_queries(5), k=6000)


def test_ids_above_2_to_the_53(cluster, activate_catalog):
    offsets = np.arange(150, dtype=np.uint64)
    ids = np.concatenate([np.uint64(2**53) + offsets, np.uint64(2**64 - 1) - offsets])
    version = activate_catalog(make_catalog(300, ids=ids, shards=None))
    [answer] = check_queries(cluster, version, make_queries(1))
    assert sorted(answer.ids) == sorted(ids.tolist())


def test_empty_shards(cluster, activate_catalog):
    shards = np.array([5, 17, 47])[np.arange(2000) % 3]
    version = activate_catalog(make_catalog(2000, shard_count=SHARD_COUNT, shards=shards))
    check_queries(cluster, version, make_queries(5))


def test_k_larger_than_the_catalog(cluster, activate_catalog):
    version = activate_catalog(make_catalog(20, shard_count=SHARD_COUNT))
    assert len(check_queries(cluster, version, make_queries(1))[0].ids) == 20


def test_one_shard_holds_the_whole_answer(cluster, activate_catalog):
    catalog = make_catalog(24_000, shard_count=SHARD_COUNT)
    queries = 1 + 0.1 * make_queries(5)
    catalog.vectors[catalog.shards == 7] += 5
    version = activate_catalog(catalog)
    for answer in check_queries(cluster, version, queries):
        assert set(catalog.shards[answer.ids]) == {7}


@pytest.mark.slow
@pytest.mark.many_nodes
def test_144_single_replica_nodes(store, start_cluster):
    version = store.build_version("v1", make_catalog(24_000, shard_count=SHARD_COUNT))
    cluster = start_cluster(nodes=144)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    nodes = cluster.get_status()["nodes"]
    assert [[replica["state"] for replica in node["replicas"]] for node in nodes] == [
        ["serving"]
    ] * 144
    check_queries(cluster, version, make_queries(20))
