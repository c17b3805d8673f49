"""The space check and the content gate on a clustered catalog, whose shards may be categories."""

import json
from dataclasses import replace

import numpy as np
import pytest
from harness.catalog import Catalog
from harness.writes import get_log_position, run_write
from lockstep import get_default_shards

ITEM_COUNT, DIMENSION, SHARD_COUNT = 60_000, 32, 40
RANDOM = np.random.default_rng(5)
CENTERS = RANDOM.standard_normal((250, DIMENSION))
ROTATION = np.linalg.qr(RANDOM.standard_normal((DIMENSION, DIMENSION)))[0].astype(np.float32)
IDS = np.arange(ITEM_COUNT, dtype=np.uint64)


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
CATEGORY_ROWS = np.arange(0, ITEM_COUNT, 25)
HASHED_SHARDS = get_default_shards(IDS, SHARD_COUNT)
CATALOG = replace_vectors(
    Catalog(draw_vectors(ITEM_COUNT, seed=1), IDS, shard_count=SHARD_COUNT, shards=HASHED_SHARDS),
    CATEGORY_ROWS,
    draw_category(len(CATEGORY_ROWS), seed=10),
)
RECATEGORIZED = replace_vectors(CATALOG, CATEGORY_ROWS, draw_category(len(CATEGORY_ROWS), seed=20))
NOISE = 0.25 * np.random.default_rng(3).standard_normal(CATALOG.vectors.shape, np.float32)


def assign_first_shard(catalog, rows):
    """Returns catalog with shard 0 reserved for rows."""
    shards = np.where(np.isin(IDS, rows), 0, 1 + IDS % (SHARD_COUNT - 1))
    return replace(catalog, shards=shards.astype(np.uint32))


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=1, replicas=1, routers=1)
    cluster.store.build_version("base", CATALOG, QUERIES, index="ivf")
    cluster.run_command("rollout", "base")
    return cluster


def run_refresh(store, name, rows, shards, **flags):
    return store.run_build(
        name, rows, base="base", refresh_shards=",".join(map(str, shards)), **flags
    )


def plan_rollout(cluster, name, expected_status=0):
    return cluster.run_command("rollout", name, "--dry-run", expected_status=expected_status)


def test_refresh_from_another_model_is_refused(cluster):
    shards = [3, 4, 5, 6]
    rows = np.flatnonzero(np.isin(HASHED_SHARDS, shards))
    for changed_rows, vectors in [
        (rows, CATALOG.vectors @ ROTATION),
        (rows, draw_vectors(ITEM_COUNT, seed=9)),
        (HASHED_SHARDS == 5, CATALOG.vectors @ ROTATION),
    ]:
        refresh = replace_vectors(CATALOG, changed_rows, vectors[changed_rows]).select_rows(rows)
        flags = {"trust_space": True, "expected_status": 1}
        result = run_refresh(cluster.store, "other", refresh, shards, **flags)
        assert "is in another space" in result.stderr


def test_gate_compares_a_refresh_with_the_items_of_its_shards(cluster):
    shards = range(8, 14)
    rows = np.flatnonzero(np.isin(HASHED_SHARDS, shards))

    def build_refresh(name, changed_share, kept_share):
        changed_rows = rows[rows % 100 < 100 * changed_share]
        catalog = replace_vectors(CATALOG, changed_rows, draw_vectors(len(changed_rows), seed=4))
        refresh = catalog.select_rows(rows[: int(kept_share * len(rows))])
        run_refresh(cluster.store, name, refresh, shards)
        return name

    plan_rollout(cluster, build_refresh("ordinary", 0.1, 0.8))
    error = plan_rollout(cluster, build_refresh("truncated", 0.1, 0.3), 1).stderr
    assert f"have {int(0.3 * len(rows))} items instead of {len(rows)}" in error
    assert (
        "changed_vectors is" in plan_rollout(cluster, build_refresh("garbled", 0.35, 1), 1).stderr
    )


def test_category_may_move_or_be_deleted(cluster):
    kept = CATALOG.select_rows(np.flatnonzero(IDS % 25))
    for name, catalog in [("moved", RECATEGORIZED), ("deleted", kept)]:
        cluster.store.build_version(name, catalog, QUERIES, index="ivf")
        run_refresh(cluster.store, f"{name}-refresh", catalog, range(SHARD_COUNT))
        plan_rollout(cluster, name)
        plan_rollout(cluster, f"{name}-refresh")


def test_category_that_fills_a_shard_may_drift_or_move_through_writes(store, start_cluster):
    def build_refresh(name, catalog, **flags):
        catalog = assign_first_shard(catalog, CATEGORY_ROWS)
        run_refresh(
            store, name, catalog.select_rows(CATEGORY_ROWS), [0], probes=QUERIES[:8], **flags
        )
        return name

    catalog = assign_first_shard(CATALOG, CATEGORY_ROWS)
    store.build_version("base", catalog, QUERIES, index="ivf", probes=QUERIES[:8])
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "base")
    plan_rollout(
        cluster, build_refresh("drifted", replace(CATALOG, vectors=CATALOG.vectors + NOISE))
    )
    flags = {"ids": IDS[CATEGORY_ROWS], "vectors": RECATEGORIZED.vectors[CATEGORY_ROWS]}
    run_write(cluster, space=CATALOG.space, probes=QUERIES[:8], **flags)
    position = get_log_position(cluster)
    catalog = assign_first_shard(RECATEGORIZED, CATEGORY_ROWS)
    store.build_version(
        "moved", catalog, QUERIES, index="ivf", probes=QUERIES[:8], log_position=position
    )
    plan_rollout(cluster, "moved")


def test_full_version_may_drift_but_not_come_from_another_model(cluster):
    drifted = replace(CATALOG, vectors=CATALOG.vectors + NOISE)
    cluster.store.build_version("drifted", drifted, QUERIES, index="ivf")
    plan_rollout(cluster, "drifted")
    rotated = replace(CATALOG, vectors=CATALOG.vectors @ ROTATION)
    cluster.store.build_version("other-model", rotated, QUERIES @ ROTATION, index="ivf")
    assert "is in another space" in plan_rollout(cluster, "other-model", 1).stderr


@pytest.mark.parametrize("value", [0, 0.5])
def test_equal_vectors_are_counted_although_they_fill_one_shard(cluster, value):
    rows = np.flatnonzero(IDS % 5 < 2)
    catalog = replace_vectors(CATALOG, rows, value)
    new_space = replace(catalog, vectors=catalog.vectors @ ROTATION, space="model-b")
    cluster.store.build_version(f"hashed-{value}", catalog)
    cluster.store.build_version(f"assigned-{value}", assign_first_shard(catalog, rows))
    cluster.store.build_version(f"space-{value}", assign_first_shard(new_space, rows))
    error = plan_rollout(cluster, f"hashed-{value}", 1).stderr
    assert "degenerate_vectors is" in error and "changed_vectors is" in error
    assert "is in another space" in plan_rollout(cluster, f"assigned-{value}", 1).stderr
    assert "degenerate_vectors is" in plan_rollout(cluster, f"space-{value}", 1).stderr


def test_lost_fingerprints_do_not_make_a_changed_category_another_space(store, start_cluster):
    store.build_version("v1", assign_first_shard(CATALOG, CATEGORY_ROWS))
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    # With other shards, no fingerprint is shared with v1.
    for name, catalog in [
        ("right", RECATEGORIZED),
        ("rotated", replace(CATALOG, vectors=CATALOG.vectors @ ROTATION)),
    ]:
        store.build_version(name, replace(catalog, shard_count=30, shards=None))
    lost_segments = json.loads((store.path / "manifests/v1.json").read_text())["segments"][1:]
    for segment in lost_segments:
        (store.path / "objects" / segment["fingerprint"]["digest"]).unlink()
    (store.path / "objects" / lost_segments[0]["blob"]["digest"]).unlink()
    flags = ["--dry-run", "--accept-content-change"]
    result = cluster.run_command("rollout", "rotated", *flags, expected_status=1)
    assert "another space" in result.stderr
    result = cluster.run_command("rollout", "right", "--dry-run", expected_status=1)
    assert "cannot be compared" in result.stderr
    cluster.run_command("rollout", "right", *flags)
