"""The space check and the content gate for shards of cells, which are no random samples."""

import hashlib
import json
from dataclasses import replace

import numpy as np
import pytest
from harness import Store
from harness.catalog import Catalog
from harness.upserts import read_manifest, run_upsert
from lockstep import get_default_shards

ITEM_COUNT, DIMENSION, SHARD_COUNT = 60_000, 32, 40
RANDOM = np.random.default_rng(5)
CENTERS = RANDOM.standard_normal((250, DIMENSION))
ROTATION = np.linalg.qr(RANDOM.standard_normal((DIMENSION, DIMENSION)))[0].astype(np.float32)
IDS = np.arange(ITEM_COUNT, dtype=np.uint64)
CELL_FLAGS = {"index": "ivf", "sharding": "cells"}


def draw_vectors(row_count, seed, centers=CENTERS):
    random = np.random.default_rng(seed)
    noise = 0.3 * random.standard_normal((row_count, DIMENSION))
    return (random.choice(centers, row_count) + noise).astype(np.float32)


def draw_category(row_count, seed):
    center = np.random.default_rng(seed).standard_normal((1, DIMENSION))
    return draw_vectors(row_count, seed + 1, center)


def replace_vectors(catalog, rows, vectors):
    all_vectors = catalog.vectors.copy()
    all_vectors[rows] = vectors
    return replace(catalog, vectors=all_vectors)


QUERIES = draw_vectors(600, seed=2)
# These 4% of the items fill a shard.
CATEGORY_ROWS = np.arange(0, ITEM_COUNT, 25)
CATALOG = replace_vectors(
    Catalog(draw_vectors(ITEM_COUNT, seed=1), IDS, shard_count=SHARD_COUNT),
    CATEGORY_ROWS,
    draw_category(len(CATEGORY_ROWS), seed=10),
)
RECATEGORIZED = replace_vectors(CATALOG, CATEGORY_ROWS, draw_category(len(CATEGORY_ROWS), seed=20))


@pytest.fixture(scope="module")
def cell_store(tmp_path_factory):
    """Has the versions "cells" and "by-hash", which differ in what --refresh-shards selects."""
    store = Store(tmp_path_factory.mktemp("store"))
    store.build_version("cells", CATALOG, QUERIES, **CELL_FLAGS)
    # Only the previous release sets this field in a full build.
    text = json.dumps(
        read_manifest(store, "cells") | {"name": "by-hash", "refreshes_by_hash": True}
    )
    for key in [f"objects/{hashlib.sha256(text.encode()).hexdigest()}", "manifests/by-hash.json"]:
        (store.path / key).write_text(text)
    return store


@pytest.fixture(scope="module")
def clusters(cell_store, start_module_cluster, tmp_path_factory):
    """By version: a cluster in which it is active. Each has a store with the same versions."""
    result = {}
    for name in ["cells", "by-hash"]:
        store = Store(tmp_path_factory.mktemp("store"))
        for directory in ["objects", "manifests", "digests"]:
            (store.path / directory).symlink_to(cell_store.path / directory)
        result[name] = start_module_cluster(store, nodes=1, replicas=1, routers=1)
        result[name].run_command("rollout", name)
    return result


def list_shard_rows(store, base, shards):
    """Returns the rows of CATALOG that a refresh of those shards of base replaces."""
    if base == "by-hash":
        return np.flatnonzero(np.isin(get_default_shards(IDS, SHARD_COUNT), shards))
    segments = read_manifest(store, base)["segments"]
    paths = [store.path / "objects" / segments[shard]["ids"]["digest"] for shard in shards]
    return np.sort(np.concatenate([np.fromfile(path, "<i8") for path in paths]))


def run_refresh(store, name, base, rows, shards, **flags):
    flags |= {"base": base, "refresh_shards": ",".join(map(str, shards))}
    return store.run_build(name, rows, **flags)


def plan_rollout(cluster, name, expected_status=0):
    return cluster.run_command("rollout", name, "--dry-run", expected_status=expected_status)


def test_upsert_from_another_model_is_refused_although_its_rows_change_shards(cell_store):
    rows = np.arange(7, ITEM_COUNT, 60)
    flags = {"space": CATALOG.space, "ids": IDS[rows], "vectors": CATALOG.vectors[rows] @ ROTATION}
    assert "is in another space" in run_upsert(cell_store, "rotated", "cells", 1, **flags).stderr


def test_upsert_with_a_part_from_another_model_is_refused(cell_store):
    vectors = CATALOG.vectors[:12_000].copy()
    vectors[10_000:] = vectors[10_000:] @ ROTATION
    flags = {"space": CATALOG.space, "ids": IDS[:12_000], "vectors": vectors}
    assert "is in another space" in run_upsert(cell_store, "mixed", "cells", 1, **flags).stderr


@pytest.mark.parametrize("base", ["cells", "by-hash"])
def test_refresh_from_another_model_is_refused(cell_store, base):
    shards = [3, 4, 5, 6]
    rows = list_shard_rows(cell_store, base, shards)
    for changed_rows, vectors in [
        (rows, CATALOG.vectors @ ROTATION),
        (rows, draw_vectors(ITEM_COUNT, seed=9)),
        (list_shard_rows(cell_store, base, [5]), CATALOG.vectors @ ROTATION),
    ]:
        refresh = replace_vectors(CATALOG, changed_rows, vectors[changed_rows]).select_rows(rows)
        result = run_refresh(
            cell_store, "other", base, refresh, shards, trust_space=True, expected_status=1
        )
        assert "is in another space" in result.stderr


@pytest.mark.parametrize("base", ["cells", "by-hash"])
def test_gate_compares_a_refresh_with_the_items_of_its_shards(cell_store, clusters, base):
    shards = list(range(8, 14))
    rows = list_shard_rows(cell_store, base, shards)

    def build_refresh(name, changed_share, kept_share):
        changed_rows = rows[rows % 100 < 100 * changed_share]
        catalog = replace_vectors(CATALOG, changed_rows, draw_vectors(len(changed_rows), seed=4))
        refresh = catalog.select_rows(rows[: int(kept_share * len(rows))])
        result = run_refresh(cell_store, f"{name}-{base}", base, refresh, shards)
        assert ("held-out queries" in result.stdout) == (base == "cells")
        return f"{name}-{base}"

    cluster = clusters[base]
    plan_rollout(cluster, build_refresh("ordinary", 0.1, 0.8))
    error = plan_rollout(cluster, build_refresh("truncated", 0.1, 0.3), 1).stderr
    assert f"have {int(0.3 * len(rows))} items instead of {len(rows)}" in error
    assert (
        "changed_vectors is" in plan_rollout(cluster, build_refresh("garbled", 0.35, 1), 1).stderr
    )


def test_category_may_move_in_every_kind_of_build(cell_store, clusters):
    cell_store.build_version("moved", RECATEGORIZED, QUERIES, **CELL_FLAGS)
    run_refresh(cell_store, "moved-refresh", "cells", RECATEGORIZED, range(SHARD_COUNT))
    flags = {"ids": IDS[CATEGORY_ROWS], "vectors": RECATEGORIZED.vectors[CATEGORY_ROWS]}
    run_upsert(cell_store, "moved-upsert", "cells", space=CATALOG.space, **flags)
    for name in ["moved", "moved-refresh", "moved-upsert"]:
        plan_rollout(clusters["cells"], name)


def test_category_may_be_deleted(cell_store, clusters):
    run_upsert(cell_store, "deleted", "cells", delete_ids=IDS[CATEGORY_ROWS])
    plan_rollout(clusters["cells"], "deleted")


def test_full_version_may_drift_but_not_come_from_another_model(cell_store, clusters):
    noise = 0.25 * np.random.default_rng(3).standard_normal(CATALOG.vectors.shape, np.float32)
    drifted = replace(CATALOG, vectors=CATALOG.vectors + noise)
    cell_store.build_version("drifted", drifted, QUERIES, **CELL_FLAGS)
    plan_rollout(clusters["cells"], "drifted")
    rotated = replace(CATALOG, vectors=CATALOG.vectors @ ROTATION)
    cell_store.build_version("other-model", rotated, QUERIES @ ROTATION, **CELL_FLAGS)
    assert "is in another space" in plan_rollout(clusters["cells"], "other-model", 1).stderr


@pytest.mark.parametrize("value", [0, 0.5])
def test_equal_vectors_are_counted_although_they_fill_one_shard(cell_store, clusters, value):
    rows = np.flatnonzero(IDS % 5 < 2)
    catalog = replace_vectors(CATALOG, rows, value)
    new_space = replace(catalog, vectors=catalog.vectors @ ROTATION, space="model-b")
    cell_store.build_version(f"full-{value}", catalog, QUERIES, **CELL_FLAGS)
    cell_store.build_version(f"space-{value}", new_space, QUERIES @ ROTATION, **CELL_FLAGS)
    flags = {"space": CATALOG.space, "ids": IDS[rows], "vectors": catalog.vectors[rows]}
    run_upsert(cell_store, f"upsert-{value}", "cells", **flags)
    for kind in ["full", "space", "upsert"]:
        error = plan_rollout(clusters["cells"], f"{kind}-{value}", 1).stderr
        assert "degenerate_vectors is" in error
        assert kind == "space" or "changed_vectors is" in error


def test_space_check_counts_equal_vectors_that_fill_one_shard(cell_store, clusters):
    catalog = replace_vectors(CATALOG, np.flatnonzero(IDS % 5 < 3), 0)
    cell_store.build_version("mostly-zero", catalog, QUERIES, **CELL_FLAGS)
    assert "is in another space" in plan_rollout(clusters["cells"], "mostly-zero", 1).stderr


def test_refresh_of_one_category_may_drift(cell_store, clusters):
    def count_category_rows(shard):
        return np.isin(list_shard_rows(cell_store, "cells", [shard]), CATEGORY_ROWS).sum()

    noise = 0.25 * np.random.default_rng(3).standard_normal(CATALOG.vectors.shape, np.float32)
    drifted = replace(CATALOG, vectors=CATALOG.vectors + noise)
    shard = max(range(SHARD_COUNT), key=count_category_rows)
    run_refresh(cell_store, "drifted-category", "cells", drifted, [shard])
    plan_rollout(clusters["cells"], "drifted-category")


def test_upsert_from_another_model_is_refused_beside_edits_or_after_a_partial_rotation(cell_store):
    old_vectors = CATALOG.vectors[:5000]
    beside_edits = np.concatenate([old_vectors[:2000] @ ROTATION, draw_vectors(3000, seed=4)])
    rotated = (old_vectors.view(np.complex64) * np.complex64(np.exp(1j))).view(np.float32)
    for vectors in (beside_edits, rotated):
        flags = {"space": CATALOG.space, "ids": IDS[:5000], "vectors": vectors}
        assert "is in another space" in run_upsert(cell_store, "other", "cells", 1, **flags).stderr


@pytest.mark.parametrize("dimension", [4, 32, 256])
@pytest.mark.parametrize("category_count", [2, 10, 200])
def test_edits_within_and_between_categories_are_no_other_model(store, dimension, category_count):
    random = np.random.default_rng(0)
    centers = random.standard_normal((category_count, dimension))
    categories = random.integers(category_count, size=1000)

    def draw_items(moved_share):
        moved_categories = random.integers(category_count, size=1000)
        new_categories = np.where(random.random(1000) < moved_share, moved_categories, categories)
        return (centers[new_categories] + random.standard_normal((1000, dimension))).astype("f4")

    store.build_version("base", Catalog(draw_items(0), IDS[:1000], shard_count=4))
    for moved_share in (0, 0.3, 0.6, 1):
        flags = {"space": CATALOG.space, "ids": IDS[:1000], "vectors": draw_items(moved_share)}
        run_upsert(store, f"moved-{moved_share}", "base", **flags)


def test_lost_fingerprints_do_not_make_a_changed_category_another_space(store, start_cluster):
    store.build_version("v1", CATALOG, QUERIES, **CELL_FLAGS)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    # With other shards, no fingerprint is shared with v1.
    for name, catalog in [
        ("right", RECATEGORIZED),
        ("rotated", replace(CATALOG, vectors=CATALOG.vectors @ ROTATION)),
    ]:
        store.build_version(name, replace(catalog, shard_count=30), QUERIES, **CELL_FLAGS)
    lost_segments = [
        segment
        for shard, segment in enumerate(read_manifest(store, "v1")["segments"])
        if np.isin(list_shard_rows(store, "v1", [shard]), CATEGORY_ROWS).mean() < 0.5
    ]
    for segment in lost_segments:
        (store.path / "objects" / segment["fingerprint"]["digest"]).unlink()
    (store.path / "objects" / lost_segments[0]["blob"]["digest"]).unlink()
    flags = ["--dry-run", "--accept-content-change"]
    result = cluster.run_command("rollout", "rotated", *flags, expected_status=1)
    assert "another space" in result.stderr
    result = cluster.run_command("rollout", "right", "--dry-run", expected_status=1)
    assert "cannot be compared" in result.stderr
    cluster.run_command("rollout", "right", *flags)
