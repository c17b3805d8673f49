"""The recall and the cost of ivf on catalogs whose topics are well separated."""

import re
from dataclasses import replace

import numpy as np
import pytest
from harness import measure_recall, run_lockstep
from harness.catalog import Catalog
from harness.search_cost import measure_search_costs
from harness.written_rows import add_rows

pytestmark = pytest.mark.slow

DIMENSION = 64
SHARD_COUNT = 6
IVF_FLAGS = {"index": "ivf", "require_index": True}


class TopicModel:
    def __init__(self, seed, topic_count=200, deviation=0.35):
        self.random = np.random.default_rng(seed)
        self.topics = self.draw_noise(topic_count)
        self.deviation = np.float32(deviation)

    def draw_noise(self, row_count):
        return self.random.standard_normal((row_count, DIMENSION), dtype=np.float32)

    def draw_rows(self, row_count, topics=None):
        centers = self.random.choice(self.topics if topics is None else topics, row_count)
        return centers + self.deviation * self.draw_noise(row_count)

    def draw_groups(self, centers, group_size, deviation):
        rows = np.repeat(centers, group_size, axis=0)
        return rows + np.float32(deviation) * self.draw_noise(len(rows))


def make_topic_catalog(vectors):
    return Catalog(vectors, np.arange(len(vectors), dtype=np.uint64), shard_count=SHARD_COUNT)


@pytest.fixture
def cluster(start_cluster, module_store, tmp_path):
    """Writes outlive a rollout, so each test has a cluster and a log of its own."""
    name = tmp_path.name.replace("_", "-")
    return start_cluster(module_store, servers=1, replicas=1, cluster_name=name)


@pytest.fixture(scope="module")
def base(module_store):
    """Has 200 large topics, those of TopicModel(1). Its first 300 rows are 20 small topics."""
    model = TopicModel(1)
    small_topics = model.draw_noise(20)
    vectors = np.vstack([model.draw_groups(small_topics, 15, 0.35), model.draw_rows(100_000)])
    queries = np.vstack([model.draw_rows(2991), model.draw_rows(9, small_topics)])
    catalog, queries = make_topic_catalog(vectors), model.random.permutation(queries)
    return module_store.build_version("base", catalog, queries, **IVF_FLAGS)


def activate_version(cluster, version):
    cluster.run_command("rollout", version.name)
    cluster.run_command(
        "space", "create", version.catalog.space, f"--dimension={DIMENSION}", "--unverified"
    )


def measure_mean_recall(cluster, version, queries, k):
    return np.mean([measure_recall(cluster.search(row, k), version, row, k) for row in queries])


def count_catalog_scans(cluster, queries):
    """Counts the searches that cost more than a scan of half of the base's 100,000 rows."""
    (server,) = cluster.list_processes("server")
    costs = measure_search_costs(cluster, queries, 10)
    assert server.get_metric("lockstep_node_costly_sub_queries_total") == 0
    return np.count_nonzero(costs > 50_000)


def test_queries_for_an_added_topic_do_not_scan_the_catalog(cluster, base):
    model = TopicModel(2)
    topics = model.draw_noise(5)
    activate_version(cluster, base)
    version = add_rows(cluster, base, model.draw_rows(2000, topics))
    queries = model.draw_rows(20, topics)
    assert count_catalog_scans(cluster, queries) == 0
    for k in [10, 1000]:
        assert measure_mean_recall(cluster, version, queries, k) >= 0.95


def test_added_near_duplicates_are_found(cluster, base):
    model = TopicModel(1)
    vectors = model.draw_groups(model.draw_rows(40), 100, 0.02)
    activate_version(cluster, base)
    version = add_rows(cluster, base, vectors)
    recalls = [measure_mean_recall(cluster, version, [query], 10) for query in vectors[::100]]
    assert min(recalls) >= 0.8


def test_sums_of_two_queries_do_not_scan_the_catalog(cluster, base):
    activate_version(cluster, base)
    model = TopicModel(1)
    scan_count = count_catalog_scans(cluster, model.draw_rows(20) + model.draw_rows(20))
    assert scan_count == 0, f"{scan_count} of 20 searches scanned the catalog"


@pytest.mark.parametrize("k", [30, 100, 300])
def test_topic_with_fewer_than_k_items_meets_the_recall_target(cluster, base, k):
    activate_version(cluster, base)
    queries = TopicModel(2).draw_groups(base.catalog.vectors[:300:5], 1, 0.1)
    recall = measure_mean_recall(cluster, base, queries, k)
    assert recall >= 0.95, f"the recall is {recall:.3f}, expected 0.95"


@pytest.fixture(scope="module")
def measure_refresh_cost(module_store, request):
    """Returns a function that replaces variants, and returns how many more rows a query scans."""
    seed = getattr(request, "param", 1)
    model, row_count = TopicModel(seed, topic_count=100, deviation=0.5), 60_000
    base_name = f"variants-{seed}"

    def draw_variants(count):
        return model.draw_groups(model.draw_rows(count // 10), 10, 0.1)

    def count_scanned_rows(name, vectors, queries=None, **flags):
        log = module_store.run_build(name, make_topic_catalog(vectors), queries, **flags).stderr
        return float(re.search(r"a query scans (\S+)%", log)[1]) / 100 * row_count

    base_vectors, queries = draw_variants(row_count), model.draw_rows(1500)
    new_vectors = draw_variants(6000)
    base_count = count_scanned_rows(
        base_name, base_vectors, queries, shards=SHARD_COUNT, **IVF_FLAGS
    )

    def measure_cost(replaced_count):
        vectors = np.vstack([new_vectors[:replaced_count], base_vectors[replaced_count:]])
        flags = {"base": base_name, "refresh_shards": f"0-{SHARD_COUNT - 1}"}
        return count_scanned_rows(f"{base_name}-{replaced_count}", vectors, **flags) - base_count

    return measure_cost


def test_large_refresh_of_product_variants_has_few_outliers(measure_refresh_cost):
    assert measure_refresh_cost(6000) < 600


def test_small_refresh_of_product_variants_has_few_outliers(measure_refresh_cost):
    assert measure_refresh_cost(2000) < 600


@pytest.mark.parametrize("measure_refresh_cost", [2], indirect=True)
def test_few_missed_variants_do_not_make_outliers_of_all_rows(measure_refresh_cost):
    row_count = measure_refresh_cost(2000)
    assert row_count < 600, f"a query scans {row_count:.0f} more rows, expected under 600"


def test_refresh_that_adds_zero_vectors_keeps_its_cost(store, tmp_path):
    flags = ["--distribution=trained", "--items=61000", f"--dimension={DIMENSION}", "--seed=102"]
    run_lockstep("generate", f"--output={tmp_path}", *flags)
    catalog = make_topic_catalog(np.load(tmp_path / "vectors.npy"))
    catalog.vectors[60_000:60_300] = 0
    queries = np.load(tmp_path / "calibration_queries.npy")[:1000]
    base_rows = catalog.select_rows(np.arange(60_000))
    base = store.run_build("base", base_rows, queries, shards=16, **IVF_FLAGS)
    refresh = store.run_build("refresh", catalog, base="base", refresh_shards="0-15")
    base_percent, percent = (
        float(re.search(r"a query scans (\S+)%", result.stderr)[1]) for result in (base, refresh)
    )
    assert percent < 1.5 * base_percent, f"{percent}% scanned, {base_percent}% before"


def test_rows_with_large_norms_do_not_multiply_the_cost(store):
    random = np.random.default_rng(5)
    projection = np.float32(np.linalg.qr(random.standard_normal((128, 128)))[0][:32])
    topics = random.standard_normal((1500, 32), dtype=np.float32)

    def draw_rows(count):
        latent = topics[random.integers(1500, size=count)]
        latent += 0.35 * random.standard_normal(latent.shape, dtype=np.float32)
        return latent @ projection + 0.02 * random.standard_normal((count, 128), dtype=np.float32)

    vectors, queries = draw_rows(300_000), draw_rows(1500)

    def measure_scanned_percent(name):
        catalog = Catalog(vectors=vectors, shard_count=8, ids=np.arange(300_000, dtype=np.uint64))
        log = store.run_build(name, catalog, queries, shards=8, **IVF_FLAGS).stderr
        return float(re.search(r"a query scans ([\d.]+)%", log)[1])

    ordinary_percent = measure_scanned_percent("ordinary")
    vectors[random.choice(300_000, 300, replace=False)] *= 10
    percent = measure_scanned_percent("scaled")
    assert percent <= 10 * ordinary_percent


def test_queries_next_to_product_variants_meet_the_recall_target(cluster):
    model = TopicModel(3, deviation=0.5)
    products = model.draw_rows(200)
    vectors = np.vstack([model.draw_groups(products, 12, 0.1), model.draw_rows(57_600)])
    catalog = replace(make_topic_catalog(vectors), shard_count=48)
    version = cluster.store.build_version("products", catalog, model.draw_rows(1500), **IVF_FLAGS)
    activate_version(cluster, version)
    assert measure_mean_recall(cluster, version, model.draw_groups(products, 1, 0.14), 10) >= 0.95
