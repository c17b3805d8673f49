"""The builder's space check where the fingerprints have few of the input's ids."""

from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog
from harness.known_issues import check_guarantee, mark_known_issue
from harness.upserts import run_upsert

DIMENSION = 128
ROTATION = np.linalg.qr(np.random.default_rng(0).standard_normal((DIMENSION, DIMENSION)))[0]


@pytest.mark.parametrize("has_tags", [False, True])
def test_small_upsert_from_another_model_is_refused(store, has_tags):
    tags = [["listed"]] * 100_000 if has_tags else None
    catalog = make_catalog(100_000, DIMENSION, shard_count=2, tags=tags)
    store.build_version("v0", catalog)
    vectors = catalog.vectors[:40]
    flags = {"space": catalog.space, "ids": catalog.ids[:40], "max_merged_shards": 0}
    # The second time, the rows are in deltas.
    for number in range(2):
        result = run_upsert(store, "other", f"v{number}", 1, vectors=vectors @ ROTATION, **flags)
        assert "is in another space" in result.stderr
        vectors = make_catalog(40, DIMENSION, seed=number + 1).vectors
        run_upsert(store, f"v{number + 1}", f"v{number}", vectors=vectors, **flags)


def test_trust_space_accepts_a_refresh_whose_two_common_items_changed(store):
    catalog = make_catalog()
    store.build_version("v1", catalog)
    ids = np.concatenate([catalog.ids[catalog.shards == 0][:2], catalog.ids[:98] + 10**6])
    rows = replace(make_catalog(100, seed=1), ids=ids, shards=np.zeros(100, int))
    flags = {"base": "v1", "refresh_shards": 0}
    assert "2 common ids" in store.run_build("v2", rows, expected_status=1, **flags).stderr
    store.run_build("v2", rows, trust_space=True, **flags)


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
    store.run_build("v2", replace(catalog, vectors=vectors), **flags)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    assert "changed_vectors is" in cluster.run_command("rollout", "v2", expected_status=1).stderr


@pytest.mark.parametrize("noise", [0, 0.15, 0.6, 1])
@pytest.mark.parametrize("variant_count", [3, 10, 25])
def test_edited_products_with_variants_are_no_other_model(store, variant_count, noise):
    random = np.random.default_rng(0)

    def draw_variants(row_count):
        products, offsets = random.standard_normal((2, row_count, DIMENSION), np.float32)
        return products[np.arange(row_count) // variant_count] + noise * offsets

    catalog = replace(make_catalog(4000, 1, shard_count=4), vectors=draw_variants(4000))
    store.build_version("base", catalog)
    for row_count in (40, 100, 400, 1600):
        flags = {"space": catalog.space, "ids": catalog.ids[:row_count]}
        run_upsert(store, f"edit-{row_count}", "base", vectors=draw_variants(row_count), **flags)
        if noise > 0 or row_count >= 10 * variant_count:
            vectors = catalog.vectors[:row_count] @ ROTATION
            result = run_upsert(store, "other", "base", 1, vectors=vectors, **flags)
            assert "is in another space" in result.stderr


@pytest.mark.parametrize(("variant_count", "size_offset"), [(10, 0), (14, 0), (3, 0.5)])
def test_edited_products_with_distant_variants_are_no_other_model(
    store, variant_count, size_offset
):
    random = np.random.default_rng(0)
    sizes = size_offset * random.standard_normal((variant_count, 256))
    noise = 0.7 if size_offset else 1.6

    def draw_variants(row_count):
        products, offsets = random.standard_normal((2, row_count, 256))
        product_indexes, size_indexes = np.divmod(np.arange(row_count), variant_count)
        return (products[product_indexes] + sizes[size_indexes] + noise * offsets).astype("f4")

    catalog = replace(make_catalog(1000, 1, shard_count=4), vectors=draw_variants(1000))
    store.build_version("base", catalog)
    for row_count in (9, 12, 20, 28, 32, 64, 128):
        flags = {"space": catalog.space, "ids": catalog.ids[:row_count]}
        run_upsert(store, f"edit-{row_count}", "base", vectors=draw_variants(row_count), **flags)


@pytest.mark.parametrize(
    ("row_count", "noise"),
    [(9, 0), (12, 0), (20, 0.3), (28, 0.6)],
)
def test_few_replaced_rows_from_another_model_are_refused(store, row_count, noise):
    catalog = make_catalog(3000, DIMENSION)
    store.build_version("base", catalog)
    offsets = make_catalog(3000, DIMENSION, seed=1).vectors
    for rows in np.arange(5 * row_count).reshape(5, row_count):
        flags = {"space": catalog.space, "ids": catalog.ids[rows]}
        vectors = (catalog.vectors[rows] + noise * offsets[rows]) @ ROTATION
        result = run_upsert(store, "other", "base", 1, vectors=vectors, **flags)
        assert "is in another space" in result.stderr
        run_upsert(store, f"edit-{rows[0]}", "base", vectors=offsets[rows], **flags)


@pytest.mark.parametrize("rank", [3, 4, 8])
def test_rotation_of_vectors_with_a_low_rank_is_refused(store, rank):
    vectors = make_catalog(3000, rank).vectors @ ROTATION[:rank]
    catalog = replace(make_catalog(3000, 1), vectors=vectors.astype(np.float32))
    store.build_version("base", catalog)
    flags = {"space": catalog.space, "ids": catalog.ids[:64]}
    result = run_upsert(store, "other", "base", 1, vectors=vectors[:64] @ ROTATION, **flags)
    assert "is in another space" in result.stderr
    run_upsert(store, "edit", "base", vectors=vectors[64:128], **flags)


@pytest.mark.parametrize(("row_count", "noise"), [(32, 0.3), (64, 0.6), (32, 0.6)])
def test_noisy_rotation_of_a_clustered_catalog_is_refused(store, row_count, noise):
    random = np.random.default_rng(0)
    centers = random.standard_normal((8, DIMENSION), np.float32)
    offsets = random.standard_normal((2000, DIMENSION), np.float32)
    vectors = random.choice(centers, len(offsets)) + np.float32(0.6) * offsets
    catalog = replace(make_catalog(len(vectors), 1, shard_count=4), vectors=vectors)
    store.build_version("base", catalog)
    rotated = (vectors + noise * vectors.std() * random.standard_normal(vectors.shape)) @ ROTATION
    for rows in np.arange(10 * row_count).reshape(10, row_count):
        flags = {"space": catalog.space, "ids": catalog.ids[rows], "vectors": rotated[rows]}
        assert "is in another space" in run_upsert(store, "other", "base", 1, **flags).stderr


def upsert_second_model(store, topic_count, noise):
    """Returns the results of upserts from a model that shares only latent vectors with the base."""
    random = np.random.default_rng(0)
    topics = random.standard_normal((topic_count, DIMENSION))
    latent = random.choice(topics, 2000) + 0.2 * random.standard_normal((2000, DIMENSION))
    first, second = (latent + noise * random.standard_normal((2, *latent.shape))).astype("f4")
    catalog = replace(make_catalog(len(latent), 1), vectors=first)
    store.build_version("base", catalog)
    results = []
    for row_count in (100, 400, 2000):
        flags = {"space": catalog.space, "ids": catalog.ids[:row_count]}
        run_upsert(store, f"edit-{row_count}", "base", vectors=second[:row_count], **flags)
        flags["vectors"] = second[:row_count] @ ROTATION
        results.append(run_upsert(store, f"other-{row_count}", "base", None, **flags))
    return results


@pytest.mark.parametrize(("topic_count", "noise"), [(20, 0.2), (100, 0.4)])
def test_large_upsert_from_a_model_with_the_same_topics_is_refused(store, topic_count, noise):
    for result in upsert_second_model(store, topic_count, noise):
        assert result.returncode == 1
        assert "is in another space" in result.stderr


def test_upsert_from_a_model_that_shares_only_a_few_topics_is_refused(store):
    # The last upsert replaces every row, so its version has only one model.
    for result in upsert_second_model(store, 5, 0.4)[:-1]:
        assert "is in another space" in result.stderr


def upsert_topics_of_second_model(store, rows, offset=0):
    """Each of the 20 topics has 100 consecutive rows. Both models add `offset` to every value."""
    random = np.random.default_rng(0)
    latent = np.repeat(random.standard_normal((20, DIMENSION)), 100, axis=0)
    first, second = (latent + 0.4 * random.standard_normal((2, *latent.shape))).astype("f4")
    catalog = replace(make_catalog(len(latent), 1), vectors=first + offset)
    store.build_version("base", catalog)
    flags = {"space": catalog.space, "ids": catalog.ids[rows]}
    run_upsert(store, "edit", "base", vectors=second[rows] + offset, **flags)
    moved_vectors = second[rows + 1000] + offset
    run_upsert(store, "other-topics", "base", vectors=moved_vectors, **flags)
    vectors = second[rows] @ ROTATION + offset
    return run_upsert(store, "other", "base", None, vectors=vectors, **flags)


@pytest.mark.parametrize(("topic_count", "offset"), [(2, 0), (4, 0), (4, 1), (8, 0)])
def test_some_topics_from_a_model_that_shares_only_its_topics_are_refused(
    store, topic_count, offset
):
    result = upsert_topics_of_second_model(store, np.arange(0, 100 * topic_count, 2), offset)
    assert result.returncode == 1
    assert "is in another space" in result.stderr


@mark_known_issue("an edit of four products with all their variants gives the same file")
def test_whole_topics_from_a_model_that_shares_only_its_topics_are_refused(store):
    result = upsert_topics_of_second_model(store, np.arange(400))
    check_guarantee(result.returncode != 0, "the version mixes two models")
    assert "is in another space" in result.stderr


@mark_known_issue("another model that shares only its topics gives the same file")
def test_parts_of_topics_that_move_to_new_topics_are_accepted(store):
    random = np.random.default_rng(0)
    latent = np.repeat(random.standard_normal((24, DIMENSION)), 100, axis=0)
    vectors = (latent + 0.4 * random.standard_normal(latent.shape)).astype("f4")
    catalog = replace(make_catalog(2000, 1), vectors=vectors[:2000])
    store.build_version("base", catalog)
    flags = {"space": catalog.space, "ids": catalog.ids[:400:2], "vectors": vectors[2000::2]}
    run_upsert(store, "trusted", "base", trust_space=True, **flags)
    result = run_upsert(store, "edit", "base", None, **flags)
    assert result.returncode == 0 or "is in another space" in result.stderr
    check_guarantee(result.returncode == 0, result.stderr)


def draw_items(random, centers, noise):
    return (centers + noise * random.standard_normal(centers.shape)).astype("f4")


def build_base(store, vectors, shard_count=4):
    """Returns the catalog of the version "base"."""
    catalog = replace(make_catalog(len(vectors), 1, shard_count=shard_count), vectors=vectors)
    store.build_version("base", catalog)
    return catalog


def test_edit_of_whole_products_that_deletes_some_variants_is_accepted(store):
    random = np.random.default_rng(0)
    products = np.repeat(random.standard_normal((105, DIMENSION)), 30, axis=0)
    vectors = draw_items(random, products, 0.3)
    catalog = build_base(store, vectors[:3000])
    ids, is_kept = catalog.ids[:150], np.arange(150) % 5 > 0
    flags = {"ids": ids[is_kept], "vectors": vectors[3000:][is_kept], "delete_ids": ids[~is_kept]}
    result = run_upsert(store, "edit", "base", None, space=catalog.space, **flags)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(("topic_count", "isolated_share"), [(10, 0.15), (3, 0.15), (3, 0.3)])
def test_another_model_is_refused_despite_items_without_a_topic(store, topic_count, isolated_share):
    random = np.random.default_rng(0)
    latent = np.repeat(random.standard_normal((10, DIMENSION)), 400, axis=0)
    first, second = (draw_items(random, latent, 0.5) for _ in range(2))
    is_isolated = random.random(len(latent)) < isolated_share
    for vectors in (first, second):
        vectors[is_isolated] = random.standard_normal((is_isolated.sum(), DIMENSION))
    catalog = build_base(store, first)
    rows = np.arange(0, 400 * topic_count, 5)
    flags = {"space": catalog.space, "ids": catalog.ids[rows], "vectors": second[rows] @ ROTATION}
    assert "is in another space" in run_upsert(store, "other", "base", 1, **flags).stderr


def replace_placeholders(store, placeholder_noise):
    """Returns the result of an upsert that gives half of 4 x 100 items an existing topic."""
    random = np.random.default_rng(0)
    centers = random.standard_normal((50, DIMENSION))
    vectors = draw_items(random, random.choice(centers, 4000), 1.3)
    placeholders = np.repeat(random.standard_normal((4, DIMENSION)), 100, axis=0)
    vectors[:400] = draw_items(random, placeholders, placeholder_noise)
    catalog = build_base(store, vectors)
    flags = {"space": catalog.space, "ids": catalog.ids[:400:2]}
    flags["vectors"] = draw_items(random, np.repeat(centers[:4], 50, axis=0), 1.3)
    return run_upsert(store, "edit", "base", None, **flags)


def test_replacement_of_some_placeholders_is_accepted(store):
    result = replace_placeholders(store, 0)
    assert result.returncode == 0, result.stderr


@mark_known_issue("the new neighbours are compared with the much closer old ones")
def test_move_from_near_duplicates_to_wide_topics_is_accepted(store):
    result = replace_placeholders(store, 0.1)
    assert result.returncode == 0 or "is in another space" in result.stderr
    check_guarantee(result.returncode == 0, result.stderr)


def test_move_to_topics_outside_the_fingerprints_is_accepted(store):
    random = np.random.default_rng(0)
    large_topics, small_topics = random.standard_normal((2, 20, DIMENSION))
    latent = np.concatenate([np.repeat(large_topics, 2000, axis=0), np.tile(small_topics, (3, 1))])
    catalog = build_base(store, draw_items(random, latent, 0.5), shard_count=2)
    flags = {"space": catalog.space, "ids": catalog.ids[:8000:80]}
    vectors = draw_items(random, np.repeat(small_topics[:4], 25, axis=0), 0.5)
    run_upsert(store, "edit", "base", vectors=vectors, **flags)
    # The scan of all rows also reads deltas, of which some only delete.
    run_upsert(store, "deleted", "edit", delete_ids=catalog.ids[1:2], max_merged_shards=0)
    flags = {"space": catalog.space, "ids": catalog.ids[8000:16000:80]}
    result = run_upsert(store, "other", "deleted", 1, vectors=vectors @ ROTATION, **flags)
    assert "is in another space" in result.stderr


@mark_known_issue("only the shards of the replaced rows show whether most topics are displaced")
def test_move_to_the_topics_of_other_shards_is_accepted(store):
    random = np.random.default_rng(0)
    latent = np.repeat(random.standard_normal((6, DIMENSION)), 200, axis=0)
    catalog = make_catalog(len(latent), 1, shard_count=6)
    # Each shard has one topic, as a cell may.
    shards = np.arange(len(latent), dtype=np.uint32) // 200
    catalog = replace(catalog, vectors=draw_items(random, latent, 0.5), shards=shards)
    store.build_version("base", catalog)
    flags = {"space": catalog.space, "ids": catalog.ids[:600:5]}
    vectors = draw_items(random, latent[600::5], 0.5)
    result = run_upsert(store, "edit", "base", None, vectors=vectors, **flags)
    assert result.returncode == 0 or "is in another space" in result.stderr
    check_guarantee(result.returncode == 0, result.stderr)


@mark_known_issue("a few dominant axes hide the similarities that the two models share")
def test_upsert_from_a_model_with_decaying_variances_is_refused(store):
    random = np.random.default_rng(0)
    latent = random.choice(random.standard_normal((40, DIMENSION)), 2000)
    deviations = np.arange(1, DIMENSION + 1, dtype="f4") ** -0.5
    catalog = build_base(store, draw_items(random, latent, 0.3) * deviations)
    vectors = draw_items(random, latent[:800], 0.3) @ ROTATION * deviations
    flags = {"space": catalog.space, "ids": catalog.ids[:800], "vectors": vectors}
    result = run_upsert(store, "other", "base", None, **flags)
    check_guarantee(result.returncode != 0, "the version mixes two models")
    assert "is in another space" in result.stderr


def test_edit_of_some_variants_of_a_few_products_is_accepted(store):
    random = np.random.default_rng(0)
    topics = np.repeat(random.standard_normal((20, 1, DIMENSION)), 5, axis=0)

    def draw_variants():
        products = topics + 0.6 * random.standard_normal(topics.shape)
        return np.float32(products + 0.2 * random.standard_normal((len(topics), 20, DIMENSION)))

    catalog = replace(make_catalog(2000, 1), vectors=draw_variants().reshape(-1, DIMENSION))
    store.build_version("base", catalog)
    for topic in range(20):
        products = slice(5 * topic, 5 * topic + 4)
        flags = {"space": catalog.space, "ids": catalog.ids.reshape(-1, 20)[products, :10].ravel()}
        vectors = draw_variants()[products, :10].reshape(-1, DIMENSION)
        run_upsert(store, f"edit-{topic}", "base", vectors=vectors, **flags)


def draw_common_variants(seed, product_count, variant_count, noise, dimension=DIMENSION):
    """Returns each product with each variant, which is an offset that all products share."""
    random = np.random.default_rng(seed)
    products = random.standard_normal((product_count, 1, dimension))
    variants = random.standard_normal((variant_count, dimension))
    vectors = (products + 0.5 * variants).reshape(-1, dimension)
    return (vectors + noise * random.standard_normal(vectors.shape)).astype(np.float32)


@pytest.mark.parametrize(
    "shape", [(20, 3, 0), (16, 2, 0), (40, 2, 0.7), (30, 3, 0.35), (10, 10, 0), (100, 5, 0.35)]
)
def test_edit_of_products_and_their_common_variants_is_accepted(store, shape):
    vectors = draw_common_variants(0, *shape)
    catalog = replace(make_catalog(len(vectors), 1), vectors=vectors)
    store.build_version("base", catalog)
    flags = {"space": catalog.space, "ids": catalog.ids}
    for seed in range(1, 6):
        edited = draw_common_variants(seed, *shape)
        run_upsert(store, f"edit-{seed}", "base", vectors=edited, **flags)
        other = (vectors + 0.3 * edited) @ ROTATION
        assert (
            "is in another space"
            in run_upsert(store, "other", "base", 1, vectors=other, **flags).stderr
        )


SHAPES_AT_OTHER_DIMENSIONS = [(14, 3, 0.7, 768), (20, 3, 1.2, 768), (20, 3, 0, 32)]


@mark_known_issue("a limit that accepts these edits also accepts some upserts of another model")
@pytest.mark.parametrize("shape", SHAPES_AT_OTHER_DIMENSIONS)
def test_edit_of_common_variants_is_accepted_at_other_dimensions(store, shape):
    vectors = draw_common_variants(0, *shape)
    catalog = replace(make_catalog(len(vectors), 1), vectors=vectors)
    store.build_version("base", catalog)
    flags = {"space": catalog.space, "ids": catalog.ids}
    for seed in range(1, 6):
        edited = draw_common_variants(seed, *shape)
        result = run_upsert(store, f"edit-{seed}", "base", None, vectors=edited, **flags)
        check_guarantee("is in another space" not in result.stderr, result.stderr)
        assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("shape", SHAPES_AT_OTHER_DIMENSIONS)
def test_common_variants_from_another_model_are_refused_at_other_dimensions(store, shape):
    vectors = draw_common_variants(0, *shape)
    catalog = replace(make_catalog(len(vectors), 1), vectors=vectors)
    store.build_version("base", catalog)
    flags = {"space": catalog.space, "ids": catalog.ids}
    for seed in range(1, 6):
        other = np.roll(vectors + 0.3 * draw_common_variants(seed, *shape), 1, axis=1)
        result = run_upsert(store, "other", "base", 1, vectors=other, **flags)
        assert "another space" in result.stderr


def test_retrained_model_of_categories_and_brands_is_refused(store):
    random = np.random.default_rng(3)
    categories, brands = random.integers(8, size=(2, 1200))
    factors = random.standard_normal((1200, 32))

    def train_model():
        vectors = random.standard_normal((8, 48))[categories]
        vectors += 0.7 * random.standard_normal((8, 48))[brands]
        vectors += 0.1 * factors @ random.standard_normal((32, 48))
        return (vectors + 0.3 * random.standard_normal(vectors.shape)).astype(np.float32)

    catalog = replace(make_catalog(1200, 1), ids=np.arange(1200), vectors=train_model())
    store.build_version("base", catalog)
    other = train_model()
    for rows in catalog.ids.reshape(24, 50):
        flags = {"space": catalog.space, "ids": rows, "vectors": other[rows]}
        assert "is in another space" in run_upsert(store, "other", "base", 1, **flags).stderr


@pytest.mark.parametrize("feature_count", [1, 2])
def test_edit_of_few_sparse_vectors_is_accepted(store, feature_count):
    random = np.random.default_rng(0)

    def draw_vectors(row_count):
        return np.eye(64, dtype=np.float32)[
            random.integers(64, size=(feature_count, row_count))
        ].sum(0)

    catalog = replace(make_catalog(100, 1), vectors=draw_vectors(100))
    store.build_version("base", catalog)
    for rows in np.arange(96).reshape(12, 8):
        flags = {"space": catalog.space, "ids": catalog.ids[rows]}
        run_upsert(store, f"edit-{rows[0]}", "base", vectors=draw_vectors(8), **flags)


@pytest.mark.parametrize(("row_count", "has_colors"), [(9, False), (12, False), (8, True)])
def test_edit_of_one_hot_vectors_is_accepted(store, row_count, has_colors):
    random = np.random.default_rng(0)
    units = np.eye(DIMENSION, dtype=np.float32)

    def draw_vectors():
        if not has_colors:
            return random.choice(units, row_count)
        products, colors = np.divmod(np.arange(row_count), 3)
        return random.permutation(units[:64])[products] + random.permutation(units[64:])[colors]

    catalog = replace(make_catalog(row_count, 1, shard_count=1), vectors=draw_vectors())
    store.build_version("base", catalog)
    flags = {"space": catalog.space, "ids": catalog.ids}
    for number in range(6):
        run_upsert(store, f"edit-{number}", "base", vectors=draw_vectors(), **flags)


@pytest.mark.parametrize("row_count", [16, 24, 31])
def test_reset_of_items_to_zero_is_accepted(store, row_count):
    catalog = make_catalog(8 * row_count, DIMENSION)
    store.build_version("base", catalog)
    vectors = np.zeros((row_count, DIMENSION), np.float32)
    for ids in catalog.ids.reshape(8, row_count):
        run_upsert(store, f"reset-{ids[0]}", "base", space=catalog.space, ids=ids, vectors=vectors)


@mark_known_issue("the same file is the output of another model, which must be refused")
def test_edit_of_few_products_and_many_common_variants_is_accepted(store):
    """Each seed is also a model: a table of vectors for the products and one for the variants."""
    catalog = replace(make_catalog(40, 1), vectors=draw_common_variants(0, 4, 10, 0.7))
    store.build_version("base", catalog)
    for seed in range(1, 6):
        vectors = draw_common_variants(seed, 4, 10, 0.7)
        flags = {"space": catalog.space, "ids": catalog.ids, "vectors": vectors}
        run_upsert(store, f"trusted-{seed}", "base", trust_space=True, **flags)
        result = run_upsert(store, f"edit-{seed}", "base", expected_status=None, **flags)
        check_guarantee(result.returncode == 0, result.stderr)
