"""Probes refuse the vectors of another model in any number, and never refuse an edit."""

from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog
from harness.writes import get_log_position, run_write

DIMENSION = 128
ITEM_COUNT = 2000
RANDOM = np.random.default_rng(0)
ROTATION = np.linalg.qr(RANDOM.standard_normal((DIMENSION, DIMENSION)))[0].astype(np.float32)
ROWS = np.arange(ITEM_COUNT)


def draw_rows(count):
    return RANDOM.standard_normal((count, DIMENSION), np.float32)


def add_noise(vectors, deviation=0.4):
    return vectors + np.float32(deviation) * draw_rows(len(vectors))


# Each of the 20 topics has 100 consecutive rows, and a shard has 5 topics.
TOPICS = np.repeat(draw_rows(20), 100, axis=0)
CATALOG = replace(
    make_catalog(ITEM_COUNT, 1, shard_count=4), vectors=add_noise(TOPICS), shards=ROWS // 500
)
PROBE_INPUTS = TOPICS[::250]
PROBES = add_noise(PROBE_INPUTS)

# Each maps the first model's output and the topics of the same inputs to its own output.
OTHER_MODELS = {
    "rotation": lambda vectors, topics: vectors @ ROTATION,
    "noisy rotation": lambda vectors, topics: add_noise(vectors, 0.6) @ ROTATION,
    "partial rotation": lambda vectors, topics: (
        np.ascontiguousarray(vectors).view(np.complex64) * np.complex64(np.exp(0.2j))
    ).view(np.float32),
    "only common topics": lambda vectors, topics: add_noise(topics) @ ROTATION,
    "retrained in the same axes": lambda vectors, topics: add_noise(topics),
    "decaying variances": lambda vectors, topics: (
        add_noise(topics) @ ROTATION * np.arange(1, DIMENSION + 1, dtype="f4") ** -0.5
    ),
    "low rank": lambda vectors, topics: vectors[:, :4] @ ROTATION[:4],
}
# The rows, and the offset of their ids.
WRITTEN_ROWS = {
    "1 replaced id": (ROWS[:1], 0),
    "8 replaced ids": (ROWS[:8], 0),
    "500 new ids": (ROWS[::4], 10**6),
    "whole topics": (ROWS[:400], 0),
    "parts of topics": (ROWS[:800:2], 0),
    "all ids": (ROWS, 0),
}


def draw_common_variants(product_count, variant_count, noise):
    """Returns each product with each variant, which is an offset that all products share."""
    vectors = draw_rows(product_count)[:, None] + np.float32(0.5) * draw_rows(variant_count)
    return add_noise(vectors.reshape(-1, DIMENSION), noise)


def draw_topics(topic_count, size, noise):
    return add_noise(np.repeat(draw_rows(topic_count), size, axis=0), noise)


# The rows, and the vectors that they get one after another.
EDITS = {
    "few products with common variants": (
        ROWS[:40],
        [draw_common_variants(4, 10, 0.7) for _ in range(3)],
    ),
    "many products with common variants": (
        ROWS[:60],
        [draw_common_variants(20, 3, noise) for noise in (0, 0, 1.2)],
    ),
    "whole products": (ROWS[:400], [draw_topics(16, 25, noise) for noise in (0, 0.15, 1)]),
    "parts of topics to new topics": (ROWS[:400:2], [draw_topics(4, 50, 0.4)]),
    "near duplicates to wide topics": (
        ROWS[:400:2],
        [draw_topics(4, 50, 0.1), draw_topics(4, 50, 1.3)],
    ),
    "topics of other shards": (ROWS[:600:5], [add_noise(TOPICS[1000:1600:5])]),
    "one-hot vectors": (ROWS[:12], np.eye(DIMENSION, dtype="f4")[:24].reshape(2, 12, -1)),
    "reset to zero": (ROWS[:24], [np.zeros((24, DIMENSION), np.float32)]),
    "all ids": (ROWS, [draw_rows(ITEM_COUNT)]),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=1, replicas=1, routers=1)
    cluster.store.build_version("base", CATALOG, probes=PROBES, log_position=0)
    cluster.run_command("rollout", "base")
    return cluster


def list_best_scores(cluster):
    return cluster.search(PROBES[0], k=100).scores


@pytest.mark.parametrize("model", OTHER_MODELS)
def test_write_from_another_model_is_refused(cluster, model):
    encode = OTHER_MODELS[model]
    other_probes = encode(PROBES, PROBE_INPUTS)
    position, scores = get_log_position(cluster), list_best_scores(cluster)
    for rows, id_offset in WRITTEN_ROWS.values():
        flags = {"space": CATALOG.space, "ids": CATALOG.ids[rows] + np.uint64(id_offset)}
        flags["vectors"] = encode(CATALOG.vectors[rows], TOPICS[rows])
        # One worker of two may have the other model.
        for probes in [other_probes, np.vstack([PROBES, other_probes]), None]:
            assert "probe" in run_write(cluster, expected_status=1, probes=probes, **flags).stderr
    assert get_log_position(cluster) == position
    assert list_best_scores(cluster) == scores


@pytest.mark.parametrize("edit", EDITS)
def test_edit_is_accepted_however_it_moves_the_items(cluster, edit):
    rows, all_vectors = EDITS[edit]
    query, ids = PROBES[0], CATALOG.ids[rows]
    # Inference in half precision changes the probes by less than their tolerance.
    probes = PROBES.astype(np.float16)
    for vectors in all_vectors:
        run_write(cluster, space=CATALOG.space, ids=ids, vectors=vectors, probes=probes)
        answer = cluster.search(query, k=10, exclude_ids=np.setdiff1d(CATALOG.ids, ids[:10]))
        expected_scores = dict(zip(ids[:10].tolist(), vectors[:10] @ query, strict=True))
        assert dict(zip(answer.ids, answer.scores, strict=True)) == pytest.approx(
            expected_scores, abs=1e-3
        )


@pytest.mark.parametrize("model", OTHER_MODELS)
def test_build_with_a_fifth_from_another_model_is_refused(store, tmp_path, model):
    base = store.build_version("base", CATALOG, probes=PROBES)
    encode = OTHER_MODELS[model]
    vectors = np.where((ROWS % 5 == 0)[:, None], encode(CATALOG.vectors, TOPICS), CATALOG.vectors)
    mixed = replace(CATALOG, vectors=vectors)
    # One file per worker of the encoder.
    both_probes = [tmp_path / "first.npy", tmp_path / "second.npy"]
    np.save(both_probes[0], PROBES)
    np.save(both_probes[1], encode(PROBES, PROBE_INPUTS))
    for probes in [both_probes, None]:
        result = store.run_build(
            "refresh",
            mixed.select_rows(ROWS[:500]),
            None,
            1,
            base="base",
            refresh_shards=0,
            probes=probes,
        )
        assert "probe" in result.stderr
    assert "probe" in store.run_build("full", mixed, None, 1, shards=4, probes=both_probes).stderr
    store.build_refresh("edited", base, mixed, [0], probes=np.vstack([PROBES, PROBES]))


def test_version_with_other_probes_or_none_is_not_rolled_out(cluster):
    # The displacement check has no evidence without common ids.
    catalog = replace(CATALOG, vectors=CATALOG.vectors @ ROTATION, ids=CATALOG.ids + 10**7)
    for name, probes in [("other", PROBES @ ROTATION), ("unverified", None)]:
        cluster.store.build_version(name, catalog, probes=probes, log_position=0)
        flags = ["--force", "--accept-content-change"]
        assert "probe" in cluster.run_command("rollout", name, *flags, expected_status=1).stderr


def test_copied_probes_do_not_excuse_a_shard_from_another_model(store):
    store.build_version("base", CATALOG, probes=PROBES)
    rows = replace(CATALOG, vectors=CATALOG.vectors @ ROTATION).select_rows(ROWS[:500])
    result = store.run_build("v2", rows, None, 1, base="base", refresh_shards=0, probes=PROBES)
    assert "is in another space" in result.stderr


def test_probes_or_trust_space_accept_a_refresh_whose_two_common_items_changed(store):
    catalog = make_catalog(dimension=DIMENSION)
    store.build_version("v1", catalog)
    store.build_version("v1-probes", catalog, probes=PROBES)
    ids = np.concatenate([catalog.ids[catalog.shards == 0][:2], catalog.ids[:98] + 10**6])
    rows = replace(make_catalog(100, DIMENSION, seed=1), ids=ids, shards=np.zeros(100, int))
    flags = {"base": "v1", "refresh_shards": 0}
    assert "2 common ids" in store.run_build("v2", rows, expected_status=1, **flags).stderr
    store.run_build("v2", rows, trust_space=True, **flags)
    store.run_build("v3", rows, base="v1-probes", refresh_shards=0, probes=PROBES)


def test_vectors_of_a_shard_with_small_norms_are_compared(store, start_cluster):
    catalog = make_catalog(6000, DIMENSION, shard_count=8)
    scales = np.where(catalog.shards == 0, 0.2, 1).astype(np.float32)
    catalog = replace(catalog, vectors=catalog.vectors * scales[:, None])
    store.build_version("v1", catalog)
    catalog = catalog.select_rows(np.flatnonzero(catalog.shards == 0))
    rotated = replace(catalog, vectors=(catalog.vectors @ ROTATION).astype(np.float32))
    flags = {"base": "v1", "refresh_shards": 0}
    result = store.run_build("v2", rotated, expected_status=1, **flags)
    assert "is in another space" in result.stderr

    vectors = np.where(np.arange(750)[:, None] % 20 < 7, rotated.vectors, catalog.vectors)
    mixed = replace(catalog, vectors=vectors)
    assert "is in another space" in store.run_build("v2", mixed, expected_status=1, **flags).stderr
    store.run_build("v2", mixed, trust_space=True, **flags)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    assert "changed_vectors is" in cluster.run_command("rollout", "v2", expected_status=1).stderr


@pytest.mark.parametrize("variant_count", [1, 3, 25])
def test_refresh_tells_a_minority_of_another_model_from_edited_products(store, variant_count):
    random = np.random.default_rng(0)

    def draw_variants():
        products, offsets = random.standard_normal((2, 1000, DIMENSION), np.float32)
        return products[np.arange(1000) // variant_count] + np.float32(0.5) * offsets

    catalog = replace(make_catalog(1000, 1, shard_count=4), vectors=draw_variants())
    store.build_version("v1", catalog)
    flags = {"base": "v1", "refresh_shards": "0-3"}
    for row_count in (50, 200):
        is_changed = np.arange(1000)[:, None] < row_count
        edited = replace(catalog, vectors=np.where(is_changed, draw_variants(), catalog.vectors))
        store.run_build(f"edited-{row_count}", edited, **flags)
        vectors = np.where(is_changed, catalog.vectors @ ROTATION, catalog.vectors)
        mixed = replace(catalog, vectors=vectors.astype(np.float32))
        result = store.run_build("mixed", mixed, expected_status=1, **flags)
        assert "is in another space" in result.stderr
