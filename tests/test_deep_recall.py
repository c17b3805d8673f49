"""The recall and the cost of ivf where the best rows of a query are not among its hits."""

import numpy as np
import pytest
from harness import wait_until
from harness.catalog import Catalog
from harness.store import read_manifest
from harness.written_rows import put_vectors, send_changes
from lockstep import get_default_shards

pytestmark = pytest.mark.slow

DIMENSION = 48
ITEM_COUNT = 60_000
SHARD_COUNT = 24
IDS = np.arange(ITEM_COUNT, dtype=np.uint64)
IVF_FLAGS = {"index": "ivf", "require_index": True}


def normalize_rows(rows):
    return np.float32(rows / np.linalg.norm(rows, axis=1, keepdims=True))


def draw_rows(random, topics, deviations):
    """Returns a unit vector for each topic number."""
    centers = np.random.default_rng(0).standard_normal((1000, DIMENSION))
    noise = random.standard_normal((len(topics), DIMENSION))
    return normalize_rows(centers[topics] + np.reshape(deviations, (-1, 1)) * noise)


def compute_scores(vectors, queries):
    return np.einsum("qd,id->qi", queries, vectors)


def measure_recalls(answers, scores, k):
    """Column i of scores is the item with id i, and is -inf if that cannot be a hit."""
    expected_ids = np.argpartition(scores, -k)[:, -k:]
    pairs = zip(expected_ids, answers, strict=True)
    return np.array([np.isin(ids, answer.ids).mean() for ids, answer in pairs])


def serve_version(start_cluster, store, version, tmp_path, **flags):
    name = tmp_path.name.replace("_", "-")
    cluster = start_cluster(store, replicas=1, cluster_name=name, **flags)
    cluster.run_command("rollout", version.name)
    return cluster


def wait_for_plans(cluster, query, k):
    def has_plans():
        cluster.search(query, k)
        return cluster.routers[0].get_metric("lockstep_router_plans_total") > 0

    wait_until(has_plans, "the router's quantizer")


@pytest.fixture(scope="module")
def tight_version(module_store):
    """Has 150 tight topics, of which every tenth has a tag. A seventh of the rows are scattered."""
    random = np.random.default_rng(1)
    topics = random.integers(150, size=ITEM_COUNT)
    vectors = draw_rows(
        random, topics, np.where(IDS % 7 == 0, random.uniform(1, 2.5, ITEM_COUNT), 0.4)
    )
    tags = [["category"] if topic % 10 == 0 else [] for topic in topics]
    catalog = Catalog(vectors, IDS, metric="cosine", shard_count=SHARD_COUNT, tags=tags)
    samples = draw_rows(random, random.integers(150, size=1500), 0.4)
    return module_store.build_version("tight", catalog, samples, **IVF_FLAGS)


@pytest.fixture
def measure_category_recalls(start_cluster, module_store, tight_version, tmp_path):
    cluster = serve_version(start_cluster, module_store, tight_version, tmp_path, servers=3)
    random, catalog = np.random.default_rng(2), tight_version.catalog
    queries = draw_rows(random, random.integers(150, size=300), 0.4)
    scores = compute_scores(catalog.vectors, queries)
    scores[:, [not tags for tags in catalog.tags]] = -np.inf

    def measure(k):
        answers = [cluster.search(query, k, filter={"all_of": ["category"]}) for query in queries]
        return measure_recalls(answers, scores, k)

    return measure


def test_category_filter_meets_the_mean_recall(measure_category_recalls):
    assert measure_category_recalls(20).mean() >= 0.95


def test_category_filter_meets_the_first_percentile(measure_category_recalls):
    recall = np.percentile(measure_category_recalls(10), 1)
    assert recall >= 0.8, f"the first percentile is {recall:.2f}, expected 0.8"


def draw_loose_rows(random, row_count):
    return draw_rows(random, random.integers(1000, size=row_count), 0.8)


@pytest.fixture(scope="module")
def loose_version(module_store, tmp_path_factory):
    """The first 100 rows are four groups, each of many topics with a common offset."""
    random, path = np.random.default_rng(3), tmp_path_factory.mktemp("prices") / "prices.npy"
    vectors = draw_loose_rows(random, ITEM_COUNT)
    offsets = normalize_rows(random.standard_normal((4, DIMENSION)))
    vectors[:100] = normalize_rows(vectors[:100] + 1.2 * np.repeat(offsets, 25, axis=0))
    np.save(path, np.arange(ITEM_COUNT) % 2000)
    catalog = Catalog(vectors, IDS, metric="cosine", shard_count=SHARD_COUNT)
    samples = draw_loose_rows(random, 1500)
    return module_store.build_version(
        "loose", catalog, samples, attribute=f"price={path}", **IVF_FLAGS
    )


@pytest.fixture
def serve_loose_version(start_cluster, module_store, loose_version, tmp_path):
    return lambda **flags: serve_version(
        start_cluster, module_store, loose_version, tmp_path, **flags
    )


def test_partial_answers_meet_the_recall_on_the_answering_shards(
    serve_loose_version, loose_version
):
    cluster = serve_loose_version(nodes=3, routers=1)
    queries = draw_loose_rows(np.random.default_rng(4), 200)
    wait_for_plans(cluster, queries[0], 100)
    cluster.nodes[0].kill()
    answers = [cluster.search(query, 100, allow_partial=True) for query in queries]
    scores, shards = (
        compute_scores(loose_version.catalog.vectors, queries),
        get_default_shards(IDS, SHARD_COUNT),
    )
    for row, answer in zip(scores, answers, strict=True):
        assert answer.missing_shards
        row[np.isin(shards, answer.missing_shards)] = -np.inf
    assert measure_recalls(answers, scores, 100).mean() >= 0.95


def test_first_partial_answers_of_a_router_meet_the_recall(serve_loose_version, loose_version):
    """The router plans all searches of the batch before any shows the missing shards."""
    cluster = serve_loose_version(nodes=3, routers=1)
    queries = draw_loose_rows(np.random.default_rng(4), 100)
    wait_for_plans(cluster, queries[0], 100)
    cluster.nodes[0].kill()
    answers = cluster.search_batch(queries, 100, allow_partial=True)
    scores = compute_scores(loose_version.catalog.vectors, queries)
    for row, answer in zip(scores, answers, strict=True):
        assert answer.missing_shards
        row[np.isin(get_default_shards(IDS, SHARD_COUNT), answer.missing_shards)] = -np.inf
    assert measure_recalls(answers, scores, 100).mean() >= 0.95


def test_narrow_range_on_an_updated_attribute_scores_only_the_passing_rows(serve_loose_version):
    cluster = serve_loose_version(servers=1)
    changes = [
        {"update": {"id": row, "attributes": {"price": 2000 + row}}} for row in range(1000, 4000)
    ]
    send_changes(cluster, changes)
    (server,) = cluster.servers
    cost = server.get_metric("lockstep_node_search_cost_total")
    for price, query in enumerate(draw_loose_rows(np.random.default_rng(5), 20)):
        price_range = {"attribute": "price", "min": price, "max": price}
        assert len(cluster.search(query, 100, filter={"ranges": [price_range]}).ids) == 29
    assert (server.get_metric("lockstep_node_search_cost_total") - cost) / 20 < ITEM_COUNT / 10


def test_blocked_best_items_on_many_nodes_meet_the_recall(serve_loose_version, loose_version):
    cluster = serve_loose_version(nodes=12, routers=1)
    queries = draw_loose_rows(np.random.default_rng(6), 120)
    scores = compute_scores(loose_version.catalog.vectors, queries)
    blocked_ids = np.unique(np.argpartition(scores, -40)[:, -40:])
    cluster.run_command("blocklist", "add", *blocked_ids.tolist())
    scores[:, blocked_ids] = -np.inf
    for k in (10, 30, 100, 300):
        recall = measure_recalls([cluster.search(query, k) for query in queries], scores, k).mean()
        assert recall >= 0.95, k


def test_replaced_best_items_do_not_repeat_the_search(serve_loose_version, loose_version):
    cluster, catalog = serve_loose_version(nodes=8, routers=1), loose_version.catalog
    cluster.run_command(
        "space", "create", catalog.space, f"--dimension={DIMENSION}", "--unverified"
    )
    queries = draw_loose_rows(np.random.default_rng(8), 50)
    scores = compute_scores(catalog.vectors, queries)
    best_ids = np.unique(np.argpartition(scores, -20)[:, -20:])
    put_vectors(cluster, catalog.space, best_ids.tolist(), catalog.vectors[best_ids])
    for k in (10, 100):
        answers = [cluster.search(query, k) for query in queries]
        assert measure_recalls(answers, scores, k).mean() >= 0.95, k
    assert cluster.routers[0].get_metric("lockstep_router_failed_plans_total") <= 10


@pytest.fixture(scope="module")
def assigned_version(module_store):
    """Has 150 topics, each in one of 8 shards. The topic of a row is its id modulo 150."""
    random, topics = np.random.default_rng(9), np.arange(ITEM_COUNT) % 150
    vectors = draw_rows(random, topics, random.uniform(0.3, 1.2, ITEM_COUNT))
    catalog = Catalog(vectors, IDS, metric="cosine", shard_count=8, shards=topics % 8)
    samples = draw_rows(random, random.integers(150, size=1500), 0.5)
    return module_store.build_version("assigned", catalog, samples, **IVF_FLAGS)


@pytest.fixture
def assigned_cluster(start_cluster, module_store, assigned_version, tmp_path):
    cluster = serve_version(
        start_cluster, module_store, assigned_version, tmp_path, nodes=4, routers=1
    )
    wait_for_plans(cluster, draw_rows(np.random.default_rng(12), [0], 0.5)[0], 300)
    return cluster


def test_partial_answers_of_assigned_shards_meet_the_recall(assigned_cluster, assigned_version):
    catalog = assigned_version.catalog
    queries = draw_rows(np.random.default_rng(10), np.arange(300) % 150, 0.5)
    scores = compute_scores(catalog.vectors, queries)
    assigned_cluster.nodes[0].kill()
    missing_shards = assigned_cluster.search(queries[0], 10, allow_partial=True).missing_shards
    assert missing_shards
    scores[:, np.isin(catalog.shards, missing_shards)] = -np.inf
    for k in (10, 300):
        answers = [assigned_cluster.search(query, k, allow_partial=True) for query in queries]
        recalls = measure_recalls(answers, scores, k)
        assert recalls.mean() >= 0.95, k
        assert np.percentile(recalls, 1) >= 0.8, k


def test_deleted_topics_of_assigned_shards_meet_the_recall(assigned_cluster, assigned_version):
    deleted_ids = np.arange(0, ITEM_COUNT, 15)
    send_changes(assigned_cluster, [{"delete": {"id": row}} for row in deleted_ids.tolist()])
    queries = draw_rows(np.random.default_rng(11), np.arange(200) % 10 * 15, 0.5)
    scores = compute_scores(assigned_version.catalog.vectors, queries)
    scores[:, deleted_ids] = -np.inf
    answers = [assigned_cluster.search(query, 300) for query in queries]
    recall = np.percentile(measure_recalls(answers, scores, 300), 1)
    assert recall >= 0.8, f"the first percentile is {recall:.2f}, expected 0.8"


def test_small_shifted_groups_are_found_by_id(serve_loose_version, loose_version):
    cluster, vectors = serve_loose_version(servers=1), loose_version.catalog.vectors
    scores = compute_scores(vectors, vectors[:100])
    np.fill_diagonal(scores, -np.inf)
    answers = [cluster.search(None, 10, item_id=item_id) for item_id in range(100)]
    recall = measure_recalls(answers, scores, 10).mean()
    assert recall >= 0.95, f"the mean recall is {recall:.3f}, expected 0.95"


def test_groups_of_near_duplicates_keep_the_ivf_index(store):
    random = np.random.default_rng(7)
    scales = np.arange(1, DIMENSION + 1) ** -0.5
    scales /= np.linalg.norm(scales)
    centers = scales * random.standard_normal((100, DIMENSION))

    def add_noise(rows, deviations):
        return rows + deviations * random.standard_normal(rows.shape)

    vectors = add_noise(random.choice(centers, 30_000), 0.5 * scales)
    originals = vectors[-25:]
    is_copy = random.random((10_000, 1)) < 0.6
    deviations = np.where(is_copy, 0, random.uniform(0.002, 0.02, is_copy.shape))
    vectors[:10_000] = add_noise(np.tile(originals, (400, 1)), deviations)
    samples = add_noise(random.choice(centers, 600), 0.5 * scales)
    samples[:200] = add_noise(random.choice(originals, 200), 0.02)
    catalog = Catalog(np.float32(vectors), IDS[:30_000], metric="cosine", shard_count=4)
    store.build_version("v1", catalog, np.float32(samples), index="ivf")
    assert read_manifest(store, "v1")["index_type"] == "ivf"
