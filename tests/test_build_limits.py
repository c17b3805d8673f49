"""The memory of calibration."""

import re

import numpy as np
from harness.catalog import Catalog
from harness.store import read_manifest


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
    shard_count = int(re.search(r"calibrating on (\d+) of 24 shards", log)[1])
    assert shard_count * int(manifest["segments"][0]["blob"]["size_bytes"]) < 4 << 20

    assert "calibrating on 24 of" in store.run_build("v1", catalog, queries, **flags).stderr
    assert read_manifest(store, "v1") == manifest
    result = store.run_build("v1", catalog, queries, expected_status=1, recall=0.9, **flags)
    assert "already exists" in result.stderr
