"""`lockstep rebuild`. tests/compatibility rebuilds the versions of earlier releases."""

from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog, make_queries
from harness.upserts import build_upsert, draw_changes, read_manifest

DIMENSION = 8
QUERIES = make_queries(300, DIMENSION)


@pytest.mark.parametrize(
    "flags",
    [
        {"index": "exact"},
        {"index": "ivf", "recall": 0.9, "vector_type": "float16"},
        {"index": "ivf", "sharding": "cells"},
    ],
    ids=["exact", "ivf_float16", "ivf_cells"],
)
def test_rebuild_of_upserts_equals_a_build_of_their_rows(store, tmp_path, flags):
    tags = [[f"category:{row % 7}"] if row % 5 else [] for row in range(12_000)]
    catalog = replace(make_catalog(len(tags), DIMENSION, shard_count=3, tags=tags), shards=None)
    version = store.build_version("v0", catalog, QUERIES, **flags)
    for number in (1, 2):
        changes = draw_changes(version.catalog, number, 50, 50, 50)
        version = build_upsert(store, f"v{number}", version, *changes)
    stored_type = flags.get("vector_type", "float32")
    stored_rows = replace(version.catalog, vectors=version.catalog.vectors.astype(stored_type))
    store.build_version("expected", stored_rows, QUERIES[::-1], **flags)
    np.save(tmp_path / "queries.npy", QUERIES[::-1])

    store.run_rebuild("rebuilt", "v2", queries=tmp_path / "queries.npy")

    expected = read_manifest(store, "expected")
    assert expected["index_type"] == flags["index"]
    assert read_manifest(store, "rebuilt") == expected | {"name": "rebuilt"}


def test_rebuild_keeps_the_sample_queries_and_a_shard_assignment_with_an_empty_shard(store):
    catalog = make_catalog(300, DIMENSION, shard_count=3)
    store.build_version("v1", replace(catalog, shards=np.arange(300) % 2 * 2), QUERIES)
    store.run_rebuild("v2", "v1")
    assert read_manifest(store, "v2") == read_manifest(store, "v1") | {"name": "v2"}


def test_failed_rebuild_names_the_cause_and_publishes_nothing(store, tmp_path):
    store.build_version("v1", make_catalog(300, DIMENSION))
    assert "absent" in store.run_rebuild("v2", "absent", expected_status=1).stderr
    environment = {"TMPDIR": str(tmp_path / "absent")}
    assert "TMPDIR" in store.run_rebuild("v2", "v1", 1, environment).stderr
    digest = read_manifest(store, "v1")["segments"][0]["blob"]["digest"]
    path = store.path / "blobs" / digest
    content = bytearray(path.read_bytes())
    offsets = [content.find(vector.tobytes()) for vector in store.versions["v1"].catalog.vectors]
    content[max(offsets)] ^= 1
    path.write_bytes(content)
    assert digest in store.run_rebuild("v2", "v1", expected_status=1).stderr
    assert not (store.path / "versions/v2.json").exists()
