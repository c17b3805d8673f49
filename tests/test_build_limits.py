"""The memory of calibration."""

from dataclasses import replace

import numpy as np
import pytest
from harness.catalog import Catalog
from harness.store import read_manifest
from lockstep import get_default_shards


def draw_vectors(row_count, dimension, seed):
    centers = np.random.default_rng(0).standard_normal((200, dimension))
    random = np.random.default_rng(seed)
    noise = 0.3 * random.standard_normal((row_count, dimension))
    return (random.choice(centers, row_count) + noise).astype(np.float32)


def make_clustered_catalog(row_count, dimension, shard_count):
    ids = np.arange(row_count, dtype=np.uint64)
    return Catalog(draw_vectors(row_count, dimension, seed=1), ids, shard_count=shard_count)


def test_memory_limit_bounds_calibration_and_the_build_can_be_repeated_with_another(store):
    catalog, queries = make_clustered_catalog(60_000, 32, 24), draw_vectors(600, 32, seed=2)
    flags = {"index": "ivf", "require_index": True, "shards": 24}
    log = store.run_build("v1", catalog, queries, memory_limit="4MiB", **flags).stderr
    manifest = read_manifest(store, "v1")
    assert "calibrating on 60000 items, whose vectors are streamed" in log
    # The vectors that calibration keeps in memory take at most half of the limit.
    limit = f"{2 * catalog.vectors.nbytes // 1024 - 1}KiB"
    log = store.run_build("v1", catalog, queries, memory_limit=limit, **flags).stderr
    assert "calibrating on 60000 items, whose vectors are streamed" in log

    log = store.run_build("v1", catalog, queries, **flags).stderr
    assert "calibrating on 60000 items\n" in log
    assert read_manifest(store, "v1") == manifest
    result = store.run_build("v1", catalog, queries, expected_status=1, recall=0.9, **flags)
    assert "already exists" in result.stderr


def test_refresh_with_unchanged_rows_has_the_recall_of_its_base_under_a_memory_limit(store):
    catalog, queries = make_clustered_catalog(60_000, 32, 24), draw_vectors(600, 32, seed=2)
    base = store.build_version("base", catalog, queries, index="ivf", require_index=True)
    catalog = replace(catalog, shards=get_default_shards(catalog.ids, 24))
    store.build_refresh("refresh", base, catalog, [0], memory_limit="1MiB")
    base_recall, recall = (read_manifest(store, name)["recall"] for name in ("base", "refresh"))
    assert recall == pytest.approx(base_recall, abs=1e-3)


def test_codes_that_exceed_the_memory_limit_need_a_temporary_directory(store, tmp_path):
    catalog, queries = make_clustered_catalog(20_000, 32, 4), draw_vectors(300, 32, seed=2)
    flags = {"index": "ivf", "require_index": True, "memory_limit": "1MiB"}
    directory = tmp_path / "codes"
    store.environment = store.environment | {"TMPDIR": str(directory)}
    result = store.run_build("v1", catalog, queries, expected_status=1, **flags)
    assert f"--memory-limit, and cannot be written to TMPDIR ({directory})" in result.stderr
    directory.mkdir()
    store.run_build("v1", catalog, queries, **flags)
    assert not list(directory.iterdir())
