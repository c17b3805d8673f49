"""`lockstep rebuild`. tests/compatibility rebuilds the versions of earlier releases."""

from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog, make_queries
from harness.item_model import make_delete, make_item_model
from harness.recovery import delete_item
from harness.store import read_manifest

DIMENSION = 8
QUERIES = make_queries(300, DIMENSION)
# The protobuf tag of SampleSet.rebuild_source.
REBUILD_SOURCE_TAG = b"\x8a\x07"


def check_equal_content(store, rebuilt_name, expected_name):
    """The versions may differ in their names, build ids and the source that ends the samples."""
    manifests = [
        read_manifest(store, name) | {"name": "", "build_id": ""}
        for name in (rebuilt_name, expected_name)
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
    ],
    ids=["exact", "ivf_float16"],
)
def test_rebuild_of_refreshes_equals_a_build_of_their_rows(store, tmp_path, flags):
    tags = [[f"category:{row % 7}"] if row % 5 else [] for row in range(12_000)]
    catalog = make_catalog(len(tags), DIMENSION, shard_count=3, tags=tags)
    version = store.build_version("v0", catalog, QUERIES, **flags)
    for number in (1, 2):
        changed = version.catalog.perturb_shards([number], seed=number)
        version = store.build_refresh(f"v{number}", version, changed, [number])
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


def test_rebuild_keeps_ivf_where_a_build_falls_back_to_exact(store, tmp_path):
    catalog, queries = make_catalog(12_000, 64, shard_count=3), make_queries(300, 64)
    store.build_version("fallback", catalog, queries, index="ivf")
    assert read_manifest(store, "fallback")["index_type"] == "exact"
    low_rank_queries = queries * (np.arange(64) < 4)
    store.build_version("v1", catalog, low_rank_queries, index="ivf", require_index=True)
    np.save(tmp_path / "queries.npy", queries)
    store.run_rebuild("rebuilt", "v1", queries=tmp_path / "queries.npy")
    assert read_manifest(store, "rebuilt")["index_type"] == "ivf"
    assert read_manifest(store, "rebuilt")["recall"]["mean"] >= 0.95


def test_rebuild_of_ivf_with_too_few_queries_fails(store, tmp_path):
    store.build_version("v1", make_catalog(12_000, DIMENSION, shard_count=3), QUERIES, index="ivf")
    np.save(tmp_path / "queries.npy", QUERIES[:50])
    result = store.run_rebuild("v2", "v1", expected_status=1, queries=tmp_path / "queries.npy")
    assert "--queries has 50 rows" in result.stderr
    assert not (store.path / "manifests/v2.json").exists()


@pytest.mark.parametrize("index", ["exact", "ivf"])
def test_rebuild_does_not_undo_a_later_refresh(store, start_cluster, index):
    catalog = replace(make_catalog(12_000, DIMENSION, shard_count=3), shards=None)
    store.build_version("v1", catalog, QUERIES, index=index)
    store.run_rebuild("rebuilt", "v1")
    store.run_rebuild("rebuilt_again", "rebuilt")
    refreshed = catalog.select_rows(np.arange(100, 12_000))
    store.run_build("refresh", refreshed, base="v1", refresh_shards="0-2")
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    for name in ("v1", "refresh"):
        cluster.run_command("rollout", name)

    for arguments in (
        ["rebuilt"],
        ["rebuilt", "--dry-run"],
        ["rebuilt", "--hold"],
        ["rebuilt_again", "--accept-content-change"],
    ):
        result = cluster.run_command("rollout", *arguments, expected_status=1)
        assert "rebuild of v1, which is not the active version (refresh)" in result.stderr
    assert cluster.get_status()["active"]["version"] == "refresh"
    cluster.run_command("rollout", "rebuilt", "--force")


def test_rebuild_of_the_active_items_needs_no_override_and_loses_no_write(store, start_cluster):
    model = make_item_model(300)
    model.build_export(store, "v1")
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    for number, (name, source_name) in enumerate([("r1", "v1"), ("r2", "v1"), ("r3", "r2")]):
        model.write_changes(cluster, make_delete(3 * number))
        store.run_rebuild(name, source_name)
        model.write_changes(cluster, make_delete(3 * number + 1))
        cluster.run_command("rollout", name, "--hold")
        model.write_changes(cluster, make_delete(3 * number + 2))
        cluster.run_command("activate", name)
        model.check_cluster(cluster, name)

    # The held version is resident as the previous one.
    cluster.run_command("rollout", "r2", "--retain=1h")
    cluster.run_command("rollout", "r3", "--hold")
    model.write_changes(cluster, make_delete(20))
    cluster.run_command("activate", "r3")
    model.check_cluster(cluster, "r3")


def test_rebuild_of_an_accepted_version_without_a_position_gets_the_writes(store, start_cluster):
    catalog = make_catalog(300, DIMENSION)
    for name in ["v1", "unaccepted"]:
        store.build_version(name, catalog)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    delete_item(cluster.routers[0], 5)
    for name, source_name in [("r1", "v1"), ("r2", "r1")]:
        store.run_rebuild(name, source_name)
        cluster.run_command("rollout", name)
        answer = cluster.search(QUERIES[0], 300)
        assert (answer.version, set(answer.ids)) == (name, set(catalog.ids.tolist()) - {5})
    store.run_rebuild("r3", "unaccepted")
    result = cluster.run_command("rollout", "r3", "--force", expected_status=1)
    assert "without --log-position" in result.stderr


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


def test_staged_rebuild_does_not_undo_the_rollback_of_its_source(store, start_cluster):
    base = store.build_version("v1", make_catalog(300, DIMENSION))
    store.build_refresh("v2", base, base.catalog.perturb_shards([0]), [0])
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    for name in ("v1", "v2"):
        cluster.run_command("rollout", name)
    store.run_rebuild("rebuilt", "v2")
    cluster.run_command("rollout", "rebuilt", "--hold")
    cluster.run_command("rollback", "--from", "v2", expected_status=75)
    cluster.run_command("abort", "rebuilt")
    cluster.run_command("rollback", "--from", "v2")
    assert "rebuild of v2" in cluster.run_command("rollout", "rebuilt", expected_status=1).stderr
    assert cluster.get_status()["active"]["version"] == "v1"
