"""Moves stores and running clusters of the previous release to this one."""

import json
import shutil
import tarfile
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import lockstep
import numpy as np
import pytest
from harness import (
    BackgroundLoad,
    Version,
    check_answer,
    make_catalog,
    make_queries,
    measure_recall,
    run_lockstep,
    search_by_brute_force,
    wait_until,
)
from harness.binary import format_flags
from harness.migration import read_files, run_migrate, use_previous_binary
from harness.store import read_manifest
from harness.write_calls import send_write

ITEM_COUNT = 9000
DIMENSION = 8
SHARD_COUNT = 3
K = 50
QUERIES = make_queries(300, DIMENSION)
FILTERS = [None, {"all_of": ["size=3"]}, {"any_of": ["size=0", "size=1"], "none_of": ["sale"]}]
# More than 2,048, so that a later change is stored as a delta.
INITIAL_BLOCKED_IDS = list(range(0, ITEM_COUNT, 4))
SMALL_CLUSTER = {"nodes": 1, "replicas": 1, "routers": 1}

pytestmark = pytest.mark.slow


def make_tagged_catalog(space="model-a", seed=0):
    tags = [[f"size={row % 7}", *["sale"] * (row % 3 == 0)] for row in range(ITEM_COUNT)]
    return make_catalog(ITEM_COUNT, DIMENSION, seed, SHARD_COUNT, space=space, tags=tags)


def run_previous_upsert(store, name, base_name, rows, deleted_ids):
    flags = {"store": store.uri, "version": name, "base": base_name, "space": rows.space}
    arrays = {"vectors": rows.vectors, "ids": rows.ids, "delete_ids": deleted_ids}
    with tempfile.TemporaryDirectory() as directory, use_previous_binary():
        for flag, array in arrays.items():
            flags[flag] = Path(directory, f"{flag}.npy")
            np.save(flags[flag], array)
        flags["tags"] = Path(directory, "tags.txt")
        flags["tags"].write_text("".join(",".join(tags) + "\n" for tags in rows.tags))
        run_lockstep("build", "--upsert", "--max-merged-shards=0", *format_flags(flags))


def build_previous_upsert(store, name, base, seed):
    """Replaces, adds and deletes 20 items each. Returns the Version."""
    random = np.random.default_rng(seed)
    catalog = replace(base.catalog, shards=None)
    # The last rows are those of the previous upsert.
    chosen_rows = random.permutation(np.arange(len(catalog.ids))[-100:])[:40]
    rows = catalog.select_rows(chosen_rows)
    deleted_ids = rows.ids[20:]
    rows = replace(
        rows,
        ids=np.concatenate([rows.ids[:20], np.arange(20, dtype=np.uint64) + seed * 10**6]),
        vectors=rows.vectors + np.float32(0.1) * make_queries(40, DIMENSION, seed),
        tags=[[f"size={seed}"]] * 40,
    )
    run_previous_upsert(store, name, base.name, rows, deleted_ids)
    kept = catalog.select_rows(np.setdiff1d(np.arange(len(catalog.ids)), chosen_rows))
    changed = replace(
        kept,
        ids=np.concatenate([kept.ids, rows.ids]),
        vectors=np.concatenate([kept.vectors, rows.vectors]),
        tags=kept.tags + rows.tags,
    )
    store.versions[name] = Version(name, changed, base.index)
    return store.versions[name]


def list_changed_ids(base, upsert):
    """Returns the ids of base that the upsert has deleted, or given another vector."""
    vectors = dict(zip(upsert.catalog.ids.tolist(), upsert.catalog.vectors, strict=True))
    rows = zip(base.catalog.ids.tolist(), base.catalog.vectors, strict=True)
    return [item_id for item_id, vector in rows if not np.array_equal(vectors.get(item_id), vector)]


def check_version(cluster, version, blocked_ids=()):
    space = version.catalog.space
    recalls = []
    for query in QUERIES[:10]:
        for tag_filter in FILTERS:
            answer = cluster.search(query, K, space=space, filter=tag_filter)
            conditions = {"filter": tag_filter, "exclude_ids": list(blocked_ids)}
            check_answer(answer, version, query, K, **conditions)
            recalls.append(measure_recall(answer, version, query, K, **conditions))
    assert np.mean(recalls) >= 0.95
    all_ids = cluster.search(QUERIES[0], 10_000, space=space).ids
    assert sorted(all_ids) == sorted(set(version.catalog.ids.tolist()) - set(blocked_ids))


def start_previous_cluster(start_cluster, *version_names):
    with use_previous_binary():
        cluster = start_cluster(**SMALL_CLUSTER)
        for name in version_names:
            cluster.run_command("rollout", name, "--retain=1h")
    return cluster


def run_previous_command(cluster, *arguments):
    with use_previous_binary():
        return cluster.run_command(*arguments)


def build_previous_versions(store, *names):
    with use_previous_binary():
        for seed, name in enumerate(names):
            store.build_version(name, make_tagged_catalog(f"model-{name}", seed))


def list_segment_digests(manifest):
    return [segment["blob"]["digest"] for segment in manifest["segments"]]


@pytest.mark.parametrize("layout", ["exact_assigned", "ivf_hashed", "ivf_cells"])
def test_versions_with_refreshes_and_upserts_keep_their_items(store, start_cluster, layout):
    index, sharding = layout.split("_")
    catalog = make_tagged_catalog()
    if sharding != "assigned":
        catalog = replace(catalog, shards=None)
    flags = {"index": index, "sharding": "cells" if sharding == "cells" else None}
    with use_previous_binary():
        versions = [store.build_version("full", catalog, QUERIES, tag_field="size", **flags)]
        if sharding != "cells":
            shards = catalog.shards
            if shards is None:
                shards = lockstep.get_default_shards(catalog.ids, SHARD_COUNT)
            changed = replace(catalog, shards=shards).perturb_shards([1])
            versions.append(store.build_refresh("refresh", versions[0], changed, [1]))
    for seed in (1, 2):
        versions.append(build_previous_upsert(store, f"upsert-{seed}", versions[-1], seed))
    old_manifest = json.loads((store.path / "versions/upsert-2.json").read_text())
    assert old_manifest["index_type"] == index
    assert all(segment["changes"]["deltas"] for segment in old_manifest["segments"])

    run_migrate(store)

    manifests = [read_manifest(store, version.name) for version in versions]
    assert len({manifest["build_id"] for manifest in manifests}) == 1
    assert {manifest["index_type"] for manifest in manifests} == {index}
    assert manifests[-1]["tag_fields"] == ["size"]
    has_overrides = any("id_overrides" in segment for segment in manifests[-1]["segments"])
    assert has_overrides == (sharding == "assigned")
    if index == "exact":
        old_manifest = json.loads((store.path / "versions/refresh.json").read_text())
        assert list_segment_digests(manifests[1]) == list_segment_digests(old_manifest)
    if sharding != "cells":
        assert all(
            manifest.get("quantizer") == manifests[0].get("quantizer") for manifest in manifests
        )
        digest_pairs = zip(*map(list_segment_digests, manifests[:2]), strict=True)
        assert [shard for shard, (old, new) in enumerate(digest_pairs) if old != new] == [1]
    cluster = start_cluster(**SMALL_CLUSTER)
    deleted_ids = []
    for version in versions:
        cluster.run_command("rollout", version.name)
        check_version(cluster, version, deleted_ids)
        # The later versions get the write too.
        deleted_ids.append(len(deleted_ids) + 1)
        body = {"changes": [{"delete": {"id": str(deleted_ids[-1])}}], "wait_until_visible": True}
        send_write(cluster.routers[0], body)
        check_version(cluster, version, deleted_ids)


def test_move_to_a_new_cluster_beside_the_old_one_fails_no_query(store, start_cluster):
    with use_previous_binary():
        store.build_version("unused", make_tagged_catalog("model-unused", 2))
        first = store.build_version("v1", make_tagged_catalog())
        second = store.build_version("v2", make_tagged_catalog("model-b", 1), QUERIES, index="ivf")
    upsert = build_previous_upsert(store, "v2-1", second, 1)
    old = start_previous_cluster(start_cluster, "v1", "v2", "v2-1")
    (best_id,), _ = search_by_brute_force(
        upsert.catalog, QUERIES[0], 1, exclude_ids=INITIAL_BLOCKED_IDS
    )
    blocked_ids = [*INITIAL_BLOCKED_IDS, best_id]
    run_previous_command(old, "blocklist", "add", *INITIAL_BLOCKED_IDS)
    run_previous_command(old, "blocklist", "add", best_id)
    epoch = int(old.get_epoch()["epoch"])
    # The upsert is a write, so other spaces lack the items whose vectors it has replaced.
    other_space_ids = [*blocked_ids, *list_changed_ids(second, upsert)]

    def make_load(cluster, version):
        queries = {version.catalog.space: QUERIES[:8]}
        return BackgroundLoad(cluster, queries, K, min_epoch=epoch, timeout_ms=3000)

    with make_load(old, upsert) as old_load:
        run_migrate(store)
        new = start_cluster()
        for router in new.routers:
            for space in ("model-a", "model-b"):
                wait_until(
                    lambda router=router, space=space: new.try_search(
                        QUERIES[0], router=router, space=space
                    ),
                    f"an answer in {space}",
                )
        with make_load(new, upsert) as new_load, make_load(new, first) as previous_space_load:
            assert int(new.get_epoch()["epoch"]) == epoch
            output = run_previous_command(old, "gc", f"--store={store.uri}", "--min-age=0s").stdout
            assert 'deleted version "unused"' in output
            old_load.wait_for_queries()
            new_load.wait_for_queries()
    old.stop()

    for load, version in [(old_load, upsert), (new_load, upsert), (previous_space_load, first)]:
        assert not load.list_errors()
        for record in load.records:
            query = record.vectors[version.catalog.space]
            absent_ids = other_space_ids if version is first else blocked_ids
            check_answer(record.answer, version, query, K, exclude_ids=absent_ids)
    for directory in ("blobs", "control", "digests", "versions"):
        shutil.rmtree(store.path / directory)
    new.run_command("rollback", "--from", "v2")
    assert new.get_status()["epoch"] == epoch + 1
    check_version(new, first, other_space_ids)
    # The upsert has written 40 vectors in another space.
    new.run_command("rollout", "unused", "--force", "--hold")
    result = new.run_command("activate", "unused", "--max-missing-vectors=39", expected_status=75)
    assert "40 items" in result.stderr
    new.run_command("activate", "unused", "--max-missing-vectors=40")
    check_version(new, store.versions["unused"], other_space_ids)


def test_repeated_migration_adopts_or_reports_changes_of_the_old_cluster(store, start_cluster):
    build_previous_versions(store, "v1", "v2")
    old = start_previous_cluster(start_cluster, "v1")
    run_previous_command(old, "blocklist", "add", 1, 2)
    assert "changed" not in run_migrate(store).stdout
    run_previous_command(old, "rollout", "v2")
    run_previous_command(old, "blocklist", "remove", 1)
    run_previous_command(old, "blocklist", "add", 3)
    assert "the old cluster changed the store" in run_migrate(store).stdout

    new = start_cluster(**SMALL_CLUSTER)
    wait_until(lambda: new.try_search(QUERIES[0], space="model-v2"), "an answer")
    check_version(new, store.versions["v2"], [2, 3])
    assert "changed" not in run_migrate(store).stdout

    late = build_previous_upsert(store, "late", store.versions["v2"], 1)
    run_previous_command(old, "rollout", "late")
    run_previous_command(old, "blocklist", "add", 4)
    error = run_migrate(store, 1).stderr
    assert "blocks 1 ids that the new cluster does not, such as 4" in error
    assert "`lockstep rollout late`" in error
    new.run_command("blocklist", "add", 4)
    assert "blocks" not in run_migrate(store, 1).stderr
    new.run_command("rollout", "late")
    run_migrate(store)
    check_version(new, late, [2, 3, 4])


def test_versions_of_each_space_get_the_upserts(store, start_cluster):
    build_previous_versions(store, "a")
    first = store.versions["a"]
    first_upsert = build_previous_upsert(store, "a-1", first, 1)
    catalog = replace(first_upsert.catalog, space="model-b", vectors=-first_upsert.catalog.vectors)
    with use_previous_binary():
        second = store.build_version("b", catalog)
    middle = build_previous_upsert(store, "b-1", second, 2)
    last = build_previous_upsert(store, "b-2", middle, 3)
    start_previous_cluster(start_cluster, "a", "a-1", "b", "b-1", "b-2").stop()
    (store.path / "versions/b-1.json").unlink()
    run_migrate(store)

    new = start_cluster(**SMALL_CLUSTER)
    wait_until(lambda: new.try_search(QUERIES[0], space="model-b"), "an answer")
    assert new.get_status()["active"]["export_log_position"] > 0
    check_version(new, last)
    # The active version derives from b, so this repeats a rollout.
    new.run_command("rollout", "b")
    check_version(new, last)
    new.run_command("rollback", "--to", "b")
    check_version(new, replace(last, name="b"))
    for name, arguments in [
        ("a-1", ["rollout", "a-1", "--force", "--max-missing-vectors=100"]),
        ("a", ["rollback", "--to", "a"]),
    ]:
        new.run_command(*arguments)
        check_version(new, replace(first_upsert, name=name), list_changed_ids(second, last))
    # Unlike a rollback, this passes the gates, beside the writes of the base's upserts.
    new.run_command("rollout", "b")
    check_version(new, replace(last, name="b"))


def test_version_that_was_never_active_keeps_its_values_if_it_undoes_no_upsert(
    store, start_cluster, tmp_path
):
    catalog = make_catalog(200, DIMENSION, shard_count=1)

    def build_export(name, price=0, vector=0, size=0, label=0, stock=0, ids=range(1, 200), **flags):
        """Each argument is the number of changes of that field of item 1."""
        ids = np.array(ids)
        is_changed = ids == 1
        prices = np.where(is_changed, 10.99 + price, 5)
        np.save(tmp_path / "prices.npy", prices.astype(np.float64 if flags else np.float32))
        np.save(tmp_path / "stock.npy", np.where(is_changed, 100 - stock, 5))
        rows = replace(
            catalog,
            ids=ids.astype(np.uint64),
            shards=None,
            vectors=catalog.vectors[ids] + np.float32(0.2 * vector) * is_changed[:, None],
            tags=[[f"size={size * changed}", f"label{label * changed}"] for changed in is_changed],
        )
        attributes = [f"price={tmp_path}/prices.npy", f"stock={tmp_path}/stock.npy"]
        if not flags:
            return store.build_version(name, rows, attribute=attributes)
        return store.run_build(name, rows, upsert=True, attribute=attributes, **flags)

    latest = {"price": 3, "vector": 3, "size": 3, "label": 3, "stock": 3, "ids": range(199)}
    # Each has one result of the first upsert, which the second has replaced, or lacks one change.
    stale_exports = {field: latest | {field: 1} for field in latest if field != "ids"}
    stale_exports |= {"added": latest | {"ids": range(1, 199)}}
    stale_exports |= {"deleted": latest | {"ids": range(200)}}
    with use_previous_binary():
        build_export("v1")
        build_export(
            "v1-1", 1, 1, 1, 1, 1, [0, 1], base="v1", delete_ids=np.array([199], np.uint64)
        )
        build_export("v1-2", 2, 2, 2, 2, 2, [1], base="v1-1")
        newer = build_export("newer", **latest)
        for name, fields in stale_exports.items():
            build_export(name, **fields)
    start_previous_cluster(start_cluster, "v1", "v1-1", "v1-2").stop()
    (store.path / "versions/v1-1.json").unlink()
    run_migrate(store)

    positions = {
        name: int(read_manifest(store, name)["segments"][0].get("log_position", 0))
        for name in ["v1", "v1-2", "newer", *stale_exports]
    }
    assert [name for name, position in positions.items() if position > 0] == ["v1-2", "newer"]
    new = start_cluster(**SMALL_CLUSTER)
    wait_for_active_version(new, "model-a")
    new.run_command("rollout", "newer")
    check_version(new, newer)


def test_repeated_migration_withdraws_the_upsert_that_the_old_cluster_did(store, start_cluster):
    build_previous_versions(store, "v1")
    kept = build_previous_upsert(store, "kept", store.versions["v1"], 1)
    build_previous_upsert(store, "withdrawn", kept, 2)
    old = start_previous_cluster(start_cluster, "v1", "kept", "withdrawn")
    run_migrate(store)
    run_previous_command(old, "rollback")
    run_migrate(store)
    files = read_files(store.path / "clusters")
    run_migrate(store)
    assert read_files(store.path / "clusters") == files

    new = start_cluster(**SMALL_CLUSTER)
    wait_until(lambda: new.try_search(QUERIES[0], space="model-v1"), "an answer")
    check_version(new, kept)
    new.run_command("rollback", "--to", "v1")
    check_version(new, replace(kept, name="v1"))
    new.run_command("rollout", "kept")
    check_version(new, kept)


def wait_for_active_version(cluster, space):
    return wait_until(lambda: cluster.try_search(QUERIES[0], space=space), "an answer").version


@pytest.mark.parametrize("runs_gc", [False, True])
def test_rollback_withdraws_a_migrated_build_with_its_upserts(store, start_cluster, runs_gc):
    build_previous_versions(store, "a", "b")
    version = store.versions["b"]
    for seed in (1, 2, 3):
        version = build_previous_upsert(store, f"b-{seed}", version, seed)
    old = start_previous_cluster(start_cluster, "a", "b", "b-1", "b-2", "b-3")
    if runs_gc:
        output = run_previous_command(old, "gc", f"--store={store.uri}", "--min-age=0s").stdout
        assert 'deleted version "b-1"' in output
    old.stop()
    run_migrate(store)

    new = start_cluster(**SMALL_CLUSTER)
    assert wait_for_active_version(new, "model-b") == "b-3"
    if not runs_gc:
        new.run_command("rollback", "--from", "b-3")
        check_version(new, replace(version, name="b-2"))
    new.run_command("rollback", "--from", "b")
    assert new.get_status()["active"]["version"] == "a"


def test_rollback_activates_no_migrated_version_by_its_name_alone(store, start_cluster):
    with use_previous_binary():
        for name in ("v1", "v2", "v3"):
            store.build_version(name, make_catalog(dimension=DIMENSION))
    start_previous_cluster(start_cluster, "v1", "v2", "v3").stop()
    run_migrate(store)
    new = start_cluster(**SMALL_CLUSTER)
    assert wait_for_active_version(new, "model-a") == "v3"
    error = new.run_command("rollback", "--to", "v1", expected_status=1).stderr
    assert "did not record the manifest of version v1; use `rollout v1`" in error


def test_previous_space_stays_while_its_clients_use_the_old_cluster(store, start_cluster):
    build_previous_versions(store, "a", "b")
    old = start_previous_cluster(start_cluster, "a")
    wait_until(lambda: old.try_search(QUERIES[0], space="model-a"), "an answer")
    with BackgroundLoad(old, {"model-a": QUERIES[:8]}):
        run_previous_command(old, "rollout", "b", "--retain=1ms")
        run_migrate(store)
    old.stop()

    new = start_cluster(controller_flag=["--idle-period=1s"], **SMALL_CLUSTER)
    assert wait_for_active_version(new, "model-b") == "b"
    # A slower machine makes the test less sensitive, but cannot fail it.
    time.sleep(5)
    assert new.get_status()["previous"]["version"] == "a"
    new.run_command("retire")
    new.wait_for_status(lambda status: not status.get("previous"))


def test_deleted_string_id_that_no_version_has_stays_deleted(store, start_cluster, tmp_path):
    catalog = replace(make_catalog(200, DIMENSION, shard_count=1), ids=None, shards=None)

    def build_export(name, row_count, **flags):
        path = tmp_path / f"{name}.txt"
        path.write_text("".join(f"sku-{row}\n" for row in range(row_count)))
        rows = replace(catalog, vectors=catalog.vectors[:row_count])
        store.build_version(name, rows, string_ids=path, **flags)

    (tmp_path / "deleted.txt").write_text("sku-199\n")
    with use_previous_binary():
        build_export("v1", 200)
        flags = {"store": store.uri, "version": "v1-1", "base": "v1"}
        run_lockstep(
            "build", "--upsert", *format_flags(flags | {"delete_ids": tmp_path / "deleted.txt"})
        )
        build_export("v2", 199)
        build_export("v3", 199)
    old = start_previous_cluster(start_cluster, "v1", "v1-1", "v2", "v3")
    run_previous_command(old, "gc", f"--store={store.uri}", "--min-age=0s")
    old.stop()
    run_migrate(store)

    new = start_cluster(**SMALL_CLUSTER)
    assert wait_for_active_version(new, "model-a") == "v3"
    build_export("stale", 200, log_position=0)
    new.run_command("rollout", "stale", "--force")
    hit_count = len(new.search(QUERIES[0], 1000).ids)
    assert hit_count == 199, "the deleted item sku-199 is returned"


def test_rollback_from_a_migrated_build_withdraws_its_refreshes_or_fails(store, start_cluster):
    catalog = make_catalog(200, DIMENSION)
    with use_previous_binary():
        store.build_version("monday", catalog)
        version = store.build_version("tuesday", catalog.perturb_shards([0]))
        for shard in range(1, 5):
            catalog = version.catalog.perturb_shards([shard])
            version = store.build_refresh(f"r{shard}", version, catalog, [shard])
    old = start_previous_cluster(start_cluster, "monday", "tuesday", "r1", "r2", "r3", "r4")
    run_previous_command(old, "gc", f"--store={store.uri}", "--min-age=0s")
    old.stop()
    run_migrate(store)

    new = start_cluster(**SMALL_CLUSTER)
    assert wait_for_active_version(new, "model-a") == "r4"
    result = new.run_command("rollback", "--from", "tuesday", expected_status=None)
    assert "nothing changed" not in result.stdout, result.stdout
    assert result.returncode == 1 and "may be a refresh of version tuesday" in result.stderr
    catalog = catalog.perturb_shards([0], seed=2)
    store.build_version("wednesday", catalog)
    new.run_command("rollout", "wednesday")
    assert "nothing changed" in new.run_command("rollback", "--from", "tuesday").stdout


def test_store_of_two_clusters_needs_the_id_of_one(store, start_cluster):
    build_previous_versions(store, "v1", "v2")
    ids = []
    for name in ("v1", "v2"):
        old = start_previous_cluster(start_cluster, name)
        ids.append(json.loads(run_previous_command(old, "status", "--json").stdout)["cluster_id"])
        old.stop()
    files = read_files(store.path)
    for cluster_id in (None, "misspelt"):
        error = run_migrate(store, 1, from_cluster_id=cluster_id).stderr
        assert all(text in error for text in ["--from-cluster-id", *ids])
    assert read_files(store.path) == files

    run_migrate(store, from_cluster_id=ids[0])
    assert "another --cluster-name" in run_migrate(store, 1, from_cluster_id=ids[1]).stderr
    run_migrate(store, from_cluster_id=ids[1], cluster_name="second")
    for cluster_name, name in [("default", "v1"), ("second", "v2")]:
        new = start_cluster(cluster_name=cluster_name, **SMALL_CLUSTER)
        wait_until(
            lambda new=new, name=name: new.try_search(QUERIES[0], space=f"model-{name}"), name
        )
        check_version(new, store.versions[name])


def test_filter_matches_tags_that_were_stored_without_their_selectors(
    store, start_cluster, tmp_path
):
    """Release 0.2.0 stored the tag U+2764 U+FE0F as U+2764."""
    with tarfile.open(Path(__file__).parent / "compatibility/0.2.0.tar.xz") as archive:
        archive.extractall(tmp_path / "fixture")
    ignored = shutil.ignore_patterns("control")
    shutil.copytree(tmp_path / "fixture/store", store.path, ignore=ignored)
    rows = make_catalog(1, DIMENSION, tags=[["\u2764"]])
    rows = replace(rows, vectors=-np.load(tmp_path / "fixture/vectors.npy")[:1])
    run_previous_upsert(store, "upsert", "exact", rows, np.array([1], np.uint64))
    run_migrate(store)
    store.run_rebuild("rebuilt", "upsert")
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run_command("rollout", "exact")
    hearts = ["\u2764\ufe0f"]
    for name in ("upsert", "rebuilt"):
        cluster.run_command("rollout", name)
        for clause in [
            {"all_of": hearts},
            {"any_of": hearts},
            {"any_of_groups": [{"tags": hearts}]},
        ]:
            assert cluster.search(QUERIES[0], K, filter=clause).ids == [0]
        assert 0 not in cluster.search(QUERIES[0], 10_000, filter={"none_of": hearts}).ids


@pytest.mark.parametrize("item_id", [-7, 2**63 + 8])
def test_blocked_ids_of_each_type_stay_blocked(store, start_cluster, item_id):
    ids = np.array([item_id, 1], np.asarray(item_id).dtype)
    with use_previous_binary():
        store.build_version("v1", make_catalog(2, DIMENSION, shard_count=1, ids=ids))
    old = start_previous_cluster(start_cluster, "v1")
    with use_previous_binary():
        run_lockstep("blocklist", "add", *old.list_client_flags(), "--", item_id)
    old.stop()
    run_migrate(store)
    new = start_cluster(**SMALL_CLUSTER)
    assert list(wait_until(lambda: new.try_search(QUERIES[0]), "an answer").ids) == [1]
    run_lockstep("blocklist", "remove", *new.list_client_flags(), "--", item_id)
    wait_until(lambda: len(new.search(QUERIES[0]).ids) == 2, "the unblocked item")
