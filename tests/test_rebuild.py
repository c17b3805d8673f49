"""`lockstep rebuild`. tests/compatibility rebuilds the versions of earlier releases."""

from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog, make_queries
from harness.upserts import build_upsert, draw_changes, read_manifest, run_upsert

DIMENSION = 8
QUERIES = make_queries(300, DIMENSION)
# The protobuf tag of SampleSet.rebuild_source.
REBUILD_SOURCE_TAG = b"\x8a\x07"


def check_equal_content(store, rebuilt_name, expected_name):
    """The versions may differ in their names, and in the source that ends the rebuild's samples."""
    manifests = [
        read_manifest(store, name) | {"name": ""} for name in (rebuilt_name, expected_name)
    ]
    rebuilt_samples, expected_samples = (
        (store.path / "objects" / manifest.pop("samples")["digest"]).read_bytes()
        for manifest in manifests
    )
    assert manifests[0] == manifests[1]
    source_size = len(rebuilt_samples) - len(expected_samples) - len(REBUILD_SOURCE_TAG) - 1
    assert rebuilt_samples.startswith(expected_samples + REBUILD_SOURCE_TAG + bytes([source_size]))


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

    assert read_manifest(store, "expected")["index_type"] == flags["index"]
    check_equal_content(store, "rebuilt", "expected")


def test_rebuild_keeps_the_sample_queries_and_a_shard_assignment_with_an_empty_shard(store):
    catalog = make_catalog(300, DIMENSION, shard_count=3)
    store.build_version("v1", replace(catalog, shards=np.arange(300) % 2 * 2), QUERIES)
    store.run_rebuild("v2", "v1")
    check_equal_content(store, "v2", "v1")


def test_rebuild_keeps_float32_for_values_that_fit_float16(store):
    catalog = make_catalog(300, DIMENSION)
    rounded = replace(catalog, vectors=catalog.vectors.astype(np.float16))
    store.build_version("v1", rounded, vector_type="float32")
    store.run_rebuild("v2", "v1")
    assert read_manifest(store, "v2")["vector_type"] == ""
    check_equal_content(store, "v2", "v1")


def test_rebuild_keeps_the_fallback_reason(store):
    store.build_version("v1", make_catalog(300, DIMENSION), QUERIES[:50], index="ivf")
    assert "exact in place of ivf" in store.run_rebuild("v2", "v1").stdout
    check_equal_content(store, "v2", "v1")


def test_rebuild_keeps_ivf_where_a_build_falls_back_to_exact(store):
    catalog, queries = make_catalog(12_000, 64, shard_count=3), make_queries(300, 64)
    store.build_version("fallback", catalog, queries, index="ivf")
    assert read_manifest(store, "fallback")["index_type"] == "exact"
    low_rank = replace(catalog, vectors=catalog.vectors * (np.arange(64) < 4))
    base = store.build_version("v1", low_rank, queries, index="ivf", require_index=True)
    build_upsert(store, "v2", base, catalog)
    store.run_rebuild("rebuilt", "v2")
    assert read_manifest(store, "rebuilt")["index_type"] == "ivf"
    assert read_manifest(store, "rebuilt")["recall"]["mean"] >= 0.95


def test_rebuild_of_ivf_with_too_few_queries_fails(store, tmp_path):
    store.build_version("v1", make_catalog(12_000, DIMENSION, shard_count=3), QUERIES, index="ivf")
    np.save(tmp_path / "queries.npy", QUERIES[:50])
    result = store.run_rebuild("v2", "v1", expected_status=1, queries=tmp_path / "queries.npy")
    assert "--queries has 50 rows" in result.stderr
    assert not (store.path / "manifests/v2.json").exists()


@pytest.mark.parametrize(
    "flags", [{}, {"index": "ivf", "sharding": "cells"}], ids=["exact", "ivf_cells"]
)
def test_rebuild_does_not_undo_a_later_refresh(store, start_cluster, flags):
    catalog = replace(make_catalog(12_000, DIMENSION, shard_count=3), shards=None)
    store.build_version("v1", catalog, QUERIES, **flags)
    store.run_rebuild("rebuilt", "v1")
    store.run_rebuild("rebuilt_again", "rebuilt")
    refreshed = catalog.select_rows(np.arange(100, 12_000))
    store.run_build("refresh", refreshed, base="v1", refresh_shards="0-2")
    run_upsert(store, "upsert", "refresh", delete_ids=refreshed.ids[:1])
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")

    for active_name in ("refresh", "upsert"):
        cluster.run_command("rollout", active_name)
        for arguments in (
            ["rebuilt"],
            ["rebuilt", "--dry-run"],
            ["rebuilt", "--hold"],
            ["rebuilt_again", "--discard-upserts", "--accept-content-change"],
        ):
            result = cluster.run_command("rollout", *arguments, expected_status=1)
            assert (
                f"rebuild of v1, which is not the active version ({active_name})" in result.stderr
            )
        assert cluster.get_status()["active"]["version"] == active_name

    cluster.run_command("rollout", "rebuilt", "--force", "--discard-upserts")


def test_rebuild_of_the_active_items_needs_no_override(store, start_cluster):
    catalog = make_catalog(300, DIMENSION)
    store.build_version("v1", catalog)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    for name, source_name in [("r1", "v1"), ("r2", "v1"), ("u0", "r2")]:
        store.run_rebuild(name, source_name)
        cluster.run_command("rollout", name)

    # Upserts continue during a rebuild, and a catch-up adds them.
    for number in range(1, 4):
        run_upsert(store, f"u{number}", f"u{number - 1}", delete_ids=catalog.ids[[number]])
        cluster.run_command("rollout", f"u{number}")
    store.run_rebuild("rebuilt", "u1")
    assert (
        "--discard-upserts" in cluster.run_command("rollout", "rebuilt", expected_status=1).stderr
    )
    cluster.run_command("rollout", "rebuilt", "--hold")
    run_upsert(store, "complete", "rebuilt", delete_ids=catalog.ids[2:4])
    cluster.run_command("rollout", "complete", "--hold")
    cluster.run_command("activate", "complete")


def test_failed_rebuild_names_the_cause_and_publishes_nothing(store, tmp_path):
    store.build_version("v1", make_catalog(300, DIMENSION))
    assert "absent" in store.run_rebuild("v2", "absent", expected_status=1).stderr
    environment = {"TMPDIR": str(tmp_path / "absent")}
    assert "TMPDIR" in store.run_rebuild("v2", "v1", 1, environment).stderr
    digest = read_manifest(store, "v1")["segments"][0]["blob"]["digest"]
    path = store.path / "objects" / digest
    content = bytearray(path.read_bytes())
    offsets = [content.find(vector.tobytes()) for vector in store.versions["v1"].catalog.vectors]
    content[max(offsets)] ^= 1
    path.write_bytes(content)
    assert digest in store.run_rebuild("v2", "v1", expected_status=1).stderr
    assert not (store.path / "manifests/v2.json").exists()


@pytest.mark.parametrize("held_name", ["rebuilt", "catch-up"])
def test_staged_rebuild_does_not_undo_the_rollback_of_its_source(store, start_cluster, held_name):
    catalog = store.build_version("u0", make_catalog(300, DIMENSION)).catalog
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "u0")
    for number in (1, 2):
        run_upsert(store, f"u{number}", f"u{number - 1}", delete_ids=catalog.ids[[number]])
        cluster.run_command("rollout", f"u{number}")
    store.run_rebuild("rebuilt", "u2")
    run_upsert(store, "catch-up", "rebuilt", delete_ids=catalog.ids[[3]])
    for name in ("rebuilt", held_name):
        cluster.run_command("rollout", name, "--hold")
    cluster.run_command("rollback", "--from", "u2")
    cluster.run_command("activate", held_name, expected_status=1)
    assert cluster.get_status()["active"]["version"] == "u1"

    # The rollback of a later upsert leaves the source active.
    store.run_rebuild("earlier", "u1")
    cluster.run_command("rollout", "earlier", "--hold")
    cluster.run_command("rollout", "u2")
    cluster.run_command("rollback", "--from", "u2")
    cluster.run_command("activate", "earlier")


def test_upsert_does_not_reject_a_held_resident_rebuild(store, start_cluster):
    catalog = store.build_version("u0", make_catalog(300, DIMENSION)).catalog
    for number in (1, 2):
        run_upsert(store, f"u{number}", f"u{number - 1}", delete_ids=catalog.ids[[number]])
    store.run_rebuild("first", "u2")
    store.run_rebuild("second", "first")
    run_upsert(store, "later", "second", delete_ids=catalog.ids[[3]])
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    for name in ("u0", "u1", "u2", "first"):
        cluster.run_command("rollout", name)
    cluster.run_command("rollout", "second", "--retain=1h")
    cluster.run_command("rollout", "first", "--hold")
    assert cluster.get_status()["previous"]["version"] == "first"
    cluster.run_command("rollout", "later")
    assert cluster.get_status()["rollout"]["phase"] == "staged"
