"""Upgrades a cluster of the previous release to this one, one process at a time, under load."""

import contextlib
import hashlib
import math
import os
import re
import resource
import signal
import time
from dataclasses import dataclass, replace
from pathlib import Path

import harness.binary
import lockstep
import numpy as np
import pytest
from harness import (
    REPOSITORY,
    BackgroundLoad,
    check_answer,
    make_catalog,
    make_queries,
    measure_recall,
    run_lockstep,
    search_by_brute_force,
)
from harness.binary import BINARY, skip_outside_ci
from harness.known_issues import check_guarantee, mark_known_issue
from harness.upserts import apply_upsert, build_upsert, draw_changes, read_manifest

PREVIOUS_BINARY = Path(
    os.environ.get(
        "LOCKSTEP_PREVIOUS_BINARY", REPOSITORY / "build/previous_release/build/release/lockstep"
    )
)
ITEM_COUNT = 12_000
DIMENSION = 8
SHARD_COUNT = 3
K = 50
# Below the lease of 4 s, so that a query that waits for a lease to expire fails.
QUERY_TIMEOUT_MS = 3000
QUERIES = make_queries(100, DIMENSION)
LOAD_QUERIES = QUERIES[:8]
FILTERS = [None, {"all_of": ["category:3"]}, {"any_of": ["size:0", "size:1"], "none_of": ["sale"]}]
# More than 2,048, so that a change is stored as a delta.
INITIAL_BLOCKED_IDS = list(range(0, ITEM_COUNT, 5))

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def require_previous_binary():
    if not PREVIOUS_BINARY.exists():
        skip_outside_ci(f"{PREVIOUS_BINARY} is missing; run scripts/build-previous-release.sh")


@dataclass
class Takedown:
    item_id: int
    start_time: float
    end_time: float = math.inf


@contextlib.contextmanager
def use_previous_binary():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(harness.binary, "BINARY", PREVIOUS_BINARY)
        yield


def make_tagged_catalog(space, seed):
    tags = [
        [f"category:{row % 7}", f"size:{row % 11}", *(["sale"] if row % 3 == 0 else [])]
        for row in range(ITEM_COUNT)
    ]
    return make_catalog(ITEM_COUNT, DIMENSION, seed, SHARD_COUNT, space=space, tags=tags)


def list_blocked_ids(takedowns):
    return INITIAL_BLOCKED_IDS + [takedown.item_id for takedown in takedowns]


def block_best_hit(cluster, takedowns):
    catalog = cluster.store.versions[cluster.get_status()["active"]["version"]].catalog
    query = LOAD_QUERIES[len(takedowns) % len(LOAD_QUERIES)]
    (item_id,), _ = search_by_brute_force(
        catalog, query, 1, exclude_ids=list_blocked_ids(takedowns)
    )
    takedowns.append(Takedown(item_id, time.monotonic()))
    cluster.run_command("blocklist", "add", item_id)
    takedowns[-1].end_time = time.monotonic()


def check_record(record, versions, takedowns, tag_filter):
    """Returns the recall. A takedown that overlaps the query may or may not apply to it."""
    answer = record.answer
    applied_takedowns = [
        takedown
        for takedown in takedowns
        if takedown.end_time < record.start_time
        or (takedown.start_time < record.end_time and takedown.item_id not in answer.ids)
    ]
    arguments = (answer, versions[answer.version], record.vectors[answer.space], K)
    conditions = {"filter": tag_filter, "exclude_ids": list_blocked_ids(applied_takedowns)}
    check_answer(*arguments, **conditions)
    return measure_recall(*arguments, **conditions)


@contextlib.contextmanager
def run_checked_load(cluster, takedowns, failover=False):
    """Sends queries with each of FILTERS during the block, and then checks every answer."""
    queries = {"model-a": LOAD_QUERIES, "model-b": LOAD_QUERIES}
    with contextlib.ExitStack() as stack:
        loads = [
            stack.enter_context(
                BackgroundLoad(
                    cluster,
                    queries,
                    K,
                    1,
                    0.05,
                    failover,
                    filter=tag_filter,
                    timeout_ms=QUERY_TIMEOUT_MS,
                )
            )
            for tag_filter in FILTERS
        ]
        yield
        for load in loads:
            load.wait_for_queries(len(LOAD_QUERIES))
    for load, tag_filter in zip(loads, FILTERS, strict=True):
        assert load.list_errors() == []
        recalls = [
            check_record(record, cluster.store.versions, takedowns, tag_filter)
            for record in load.records
        ]
        assert np.mean(recalls) >= 0.95


def list_cached_version_files(node, store, retired_names):
    """Returns the files of the node's cache that a manifest names, and the manifests themselves.

    The cache also holds the blocklist, which the node deletes as soon as a takedown replaces it.
    It may likewise be deleting the files that only the versions retired_names have.
    """
    digests, retired_digests = set(), set()
    for path in store.path.glob("versions/*.json"):
        manifest_digest = hashlib.sha256(path.read_bytes()).hexdigest()
        if path.stem in retired_names:
            retired_digests.add(manifest_digest)
        else:
            digests.update([manifest_digest], re.findall(r"\b[0-9a-f]{64}\b", path.read_text()))
    # An upsert's manifest names that of its base, which it does not need.
    digests -= retired_digests
    return [path for path in node.data_directory.glob("blobs/*") if path.name in digests]


def upgrade_process(process, store, retired_names=()):
    """Restarts process with this release. A node must keep each cached file of a version."""
    has_replicas = process.role in ("node", "server")
    paths = list_cached_version_files(process, store, retired_names) if has_replicas else []
    # A manifest and a segment of each shard.
    assert len(paths) > SHARD_COUNT or not has_replicas
    with contextlib.ExitStack() as stack:
        # While these are open, a file that is fetched again cannot reuse its inode.
        files = {path: stack.enter_context(path.open("rb")) for path in paths}
        process.terminate()
        assert Path(process.argv[0]).samefile(PREVIOUS_BINARY)
        flags = [flag for flag in process.argv[1:] if not flag.startswith("--etcd-binary")]
        process.argv = [str(BINARY), *flags]
        process.restart()
        for path, file in files.items():
            assert path.stat().st_ino == os.fstat(file.fileno()).st_ino, path


def start_previous_cluster(store, start_cluster, index, **flags):
    """Returns a cluster of the previous release with v1 active, and v2 in the store."""
    with use_previous_binary():
        for seed, (name, space) in enumerate([("v1", "model-a"), ("v2", "model-b")]):
            queries = QUERIES if index == "ivf" else None
            store.build_version(name, make_tagged_catalog(space, seed), queries, index=index)
            assert ("quantizer" in read_manifest(store, name)) == (index == "ivf")
        cluster = start_cluster(**flags)
        cluster.run_command("rollout", "v1")
        cluster.run_command("blocklist", "add", *INITIAL_BLOCKED_IDS)
    return cluster


@pytest.mark.parametrize("index", ["exact", "ivf"])
@pytest.mark.parametrize(
    "role_order",
    [
        ("controller", "node", "router", "etcd"),
        ("node", "router", "controller", "etcd"),
        ("router", "etcd", "controller", "node"),
    ],
    ids=["documented_order", "nodes_first", "routers_first"],
)
def test_rolling_upgrade_fails_no_query_and_keeps_all_state(
    store, start_cluster, index, role_order
):
    takedowns = []
    cluster = start_previous_cluster(store, start_cluster, index, controllers=2, etcd_members=3)

    for role in role_order:
        # A query fails over only while routers restart.
        with run_checked_load(cluster, takedowns, failover=role == "router"):
            for number, process in enumerate(cluster.list_processes(role)):
                upgrade_process(process, store)
                # Operators use the commands of both releases.
                with use_previous_binary() if number % 2 else contextlib.nullcontext():
                    block_best_hit(cluster, takedowns)
        if role == role_order[0]:
            with run_checked_load(cluster, takedowns):
                cluster.run_command("rollout", "v2", "--retain=1h")

    status = cluster.get_status()
    assert (status["epoch"], status["active"]["version"]) == (2, "v2")
    listed_ids = map(int, cluster.run_command("blocklist", "list").stdout.split())
    assert sorted(listed_ids) == sorted(list_blocked_ids(takedowns))
    base = store.versions["v1"]
    build_upsert(store, "v3", base, *draw_changes(base.catalog, 0, 20, 20, 20))
    with run_checked_load(cluster, takedowns):
        cluster.run_command("rollback")
        assert cluster.get_status()["active"]["version"] == "v1"
        cluster.run_command("rollout", "v3")
        block_best_hit(cluster, takedowns)
    assert cluster.get_status()["active"]["version"] == "v3"


def test_previous_nodes_get_no_version_whose_tags_they_would_miss(store, start_cluster):
    cluster = start_previous_cluster(store, start_cluster, "exact")
    upgrade_process(cluster.controllers[0], store)
    catalog = replace(store.versions["v2"].catalog, tags=[["\u2764\ufe0f"]] * ITEM_COUNT)
    store.build_version("hearts", catalog)
    result = cluster.run_command("rollout", "hearts", "--accept-content-change", expected_status=1)
    assert "cannot read until they are upgraded: node node-0" in result.stderr


def test_upsert_of_the_previous_release_stays_protected(store, start_cluster):
    catalog = make_catalog(tags=[["in stock"]] * 3000)
    row = catalog.select_rows([5])
    changed_row = replace(row, vectors=-row.vectors, tags=[["sold out"]])
    with use_previous_binary():
        upsert = build_upsert(store, "u1", store.build_version("v1", catalog), changed_row, [7])
    current = build_upsert(store, "u2", upsert, catalog.select_rows([]), [8]).catalog
    cluster = start_cluster()
    cluster.run_command("rollout", "u2", "--force")
    for name, stale_row in {
        "tags": replace(changed_row, tags=row.tags),
        "vector": replace(changed_row, vectors=row.vectors),
        "deleted": catalog.select_rows([7]),
    }.items():
        store.build_version(name, apply_upsert(current, stale_row))
        assert "--discard-upserts" in cluster.run_command("rollout", name, expected_status=1).stderr
    store.build_version("current", current)
    cluster.run_command("rollout", "current")


def collect_garbage(cluster):
    for path in cluster.store.path.glob("[bd]*/*"):
        os.utime(path, (0, 0))
    cluster.run_command("gc", f"--store={cluster.store.uri}", "--min-age=0s")


@pytest.mark.parametrize("merged_shard_count", [0, SHARD_COUNT])
@pytest.mark.parametrize("gc_release", [None, "current", "previous"])
def test_every_deletion_of_a_previous_upsert_stays_protected(
    store, start_cluster, merged_shard_count, gc_release
):
    catalog, unsampled_id = make_catalog(30_000, shard_count=SHARD_COUNT), 4998
    with use_previous_binary():
        base = store.build_version("v1", catalog)
        changes = (catalog.select_rows([]), catalog.ids[:5000])
        upsert = build_upsert(store, "u1", base, *changes, max_merged_shards=merged_shard_count)
    cluster = start_cluster()
    cluster.run_command("rollout", "u1", "--force", "--wait-for=complete")
    if gc_release:
        with use_previous_binary() if gc_release == "previous" else contextlib.nullcontext():
            collect_garbage(cluster)
        assert not (store.path / "versions/v1.json").exists()
    store.build_version("stale", apply_upsert(upsert.catalog, catalog.select_rows([unsampled_id])))
    error = cluster.run_command("rollout", "stale", expected_status=1).stderr
    store.build_version("current", upsert.catalog)
    if gc_release == "previous" and merged_shard_count > 0:
        assert "logged only a sample" in error
        cluster.run_command("rollout", "current", "--discard-upserts")
        store.build_version("next", apply_upsert(upsert.catalog, catalog.select_rows([]), [6000]))
        cluster.run_command("rollout", "next")
    else:
        assert "1 of 5000 deleted" in error
        cluster.run_command("rollout", "current")


@pytest.mark.parametrize(("row_count", "expected_status"), [(10, 0), (200, 1)])
@pytest.mark.parametrize("discarder", ["rollout", "activate", "catch-up"])
def test_previous_upsert_without_its_base_blocks_exports_unless_its_sample_is_complete(
    store, start_cluster, row_count, expected_status, discarder
):
    catalog = make_catalog(3000, shard_count=SHARD_COUNT)
    rows = catalog.select_rows(np.arange(row_count))
    with use_previous_binary():
        changes = (replace(rows, vectors=1.5 * rows.vectors), range(2000, 2900))
        base = store.build_version("v1", catalog)
        upsert = build_upsert(store, "u1", base, *changes, max_merged_shards=SHARD_COUNT)
    assert read_manifest(store, "u1")["upsert"]["merged_shards"]
    (store.path / "versions/v1.json").unlink()
    upsert = build_upsert(store, "u2", upsert, catalog.select_rows([]), [1000])
    cluster = start_cluster()
    cluster.run_command("rollout", "u2", "--force")
    store.build_version("current", upsert.catalog)
    cluster.run_command("rollout", "current", "--dry-run", expected_status=expected_status)
    run_lockstep("rebuild", f"--store={store.uri}", "--from=u2", "--version=rebuilt")
    cluster.run_command("rollout", "rebuilt")
    for name, item_id in [("next", 1001), ("last", 1002)]:
        store.build_version(name, apply_upsert(upsert.catalog, catalog.select_rows([]), [item_id]))
    cluster.run_command("rollout", "next", "--dry-run", expected_status=expected_status)
    # Only an activation ends the protection.
    cluster.run_command("rollout", "next", "--hold", "--discard-upserts")
    cluster.run_command("abort")
    cluster.run_command("rollout", "next", "--dry-run", expected_status=expected_status)
    if discarder != "rollout":
        cluster.run_command("rollout", "next", "--hold")
    if discarder == "catch-up":
        build_upsert(store, "catch-up", store.versions["next"], catalog.select_rows([]), [1002])
        cluster.run_command("rollout", "catch-up", "--hold", "--discard-upserts")
        cluster.run_command("abort")
        cluster.run_command("rollout", "next", "--dry-run", expected_status=expected_status)
        cluster.run_command("rollout", "next", "--hold")
        for _ in range(2):
            cluster.run_command("rollout", "catch-up", "--hold", "--discard-upserts")
        cluster.run_command("activate", "catch-up")
    else:
        cluster.run_command(discarder, "next", "--discard-upserts")
    cluster.run_command("rollout", "last")


def build_previous_deletions(store):
    """Returns upsert u1 of release 0.2.0, whose sample lacks the deletion of item 4998."""
    catalog = make_catalog(30_000, DIMENSION, shard_count=SHARD_COUNT)
    changes = (catalog.select_rows([]), catalog.ids[:5000])
    with use_previous_binary():
        base = store.build_version("v1", catalog)
        upsert = build_upsert(store, "u1", base, *changes, max_merged_shards=SHARD_COUNT)
        store.build_version("stale", apply_upsert(upsert.catalog, catalog.select_rows([4998])))
    return upsert


@pytest.mark.parametrize(
    "has_base", [True, pytest.param(False, marks=mark_known_issue("0.2.0 logged only a sample"))]
)
def test_upserts_that_a_previous_leader_replaced_stay_protected(store, start_cluster, has_base):
    upsert = build_previous_deletions(store)
    with use_previous_binary():
        store.build_version("v2", upsert.catalog)
        cluster = start_cluster()
    cluster.run_command("rollout", "u1", "--force")
    cluster.run_command("rollout", "v2")
    if not has_base:
        (store.path / "versions/v1.json").unlink()
    restart_controller(cluster, BINARY)
    result = cluster.run_command("rollout", "stale", expected_status=None)
    check_guarantee(result.returncode != 0, "a deleted item has returned")
    assert result.returncode == 1 and "1 of 5000 deleted" in result.stderr


def test_derived_log_survives_gc_and_later_previous_upserts(store, start_cluster):
    version = build_previous_deletions(store)
    rows = version.catalog.select_rows(np.arange(20))
    cluster = start_cluster()
    cluster.run_command("rollout", "u1", "--force")
    # u9 and u10 have one sample, and gc visits the older one last.
    for changes in [{"u9": [], "u10": []}, {"u11": [9000]}]:
        for name, deleted_ids in changes.items():
            with use_previous_binary():
                version = build_upsert(store, name, version, rows, deleted_ids)
            cluster.run_command("rollout", name)
        cluster.run_command("gc", f"--store={store.uri}", "--min-age=0s", "--keep=stale")
        assert not (store.path / "versions/v1.json").exists()
        store.build_version(f"export-{version.name}", version.catalog)
        cluster.run_command("rollout", f"export-{version.name}", "--dry-run")
        error = cluster.run_command("rollout", "stale", "--dry-run", expected_status=1).stderr
        assert re.search(r" [12] of 500[01] deleted", error)


def limit_file_size():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))


def test_gc_keeps_the_bases_of_a_log_that_it_cannot_derive(store, start_cluster):
    build_previous_deletions(store)
    cluster = start_cluster()
    cluster.run_command("rollout", "u1", "--force")
    # As in a full store, no log can be written.
    gc_command = ["gc", f"--store={store.uri}", "--min-age=0s", "--retry-period=1s"]
    cluster.run_command(*gc_command, preexec_fn=limit_file_size)
    assert not (store.path / "versions/stale.json").exists()
    assert (store.path / "versions/v1.json").exists()
    cluster.run_command(*gc_command)
    assert not (store.path / "versions/v1.json").exists()


@pytest.mark.parametrize("merged_shard_count", [0, SHARD_COUNT])
def test_intermediate_states_of_previous_upserts_stay_protected(
    store, start_cluster, merged_shard_count
):
    catalog = make_catalog(3000, shard_count=SHARD_COUNT, shards=None, tags=[["listed"]] * 3000)
    rows, no_rows = catalog.select_rows(np.arange(1000)), catalog.select_rows([])
    added_rows = replace(rows, ids=rows.ids + 10**6)
    reserved_rows, sold_rows = (replace(rows, tags=[[tag]] * 1000) for tag in ["reserved", "sold"])
    changes = [
        (added_rows, []),
        (reserved_rows, []),
        (sold_rows, added_rows.ids),
        *((no_rows, np.arange(1100) + 10**7 * step) for step in range(1, 21)),
    ]
    with use_previous_binary():
        version = store.build_version("v1", catalog)
        for step, change in enumerate(changes):
            options = {"max_merged_shards": merged_shard_count}
            version = build_upsert(store, f"u{step}", version, *change, **options)
    cluster = start_cluster()
    cluster.run_command("rollout", version.name, "--force")
    for name, stale_rows in [("deleted", added_rows), ("replaced", reserved_rows)]:
        store.build_version(name, apply_upsert(version.catalog, stale_rows.select_rows([7])))
        error = cluster.run_command("rollout", name, "--dry-run", expected_status=1).stderr
        assert re.search(rf" 1 of \d+ {name}", error)
    store.build_version("current", version.catalog)
    cluster.run_command("rollout", "current", "--dry-run")


def test_log_of_previous_upserts_is_derived_in_parts(store, start_cluster):
    catalog = make_catalog(3000, shard_count=SHARD_COUNT, shards=None)
    with use_previous_binary():
        version = store.build_version("v1", catalog)
        for step in range(1, 9):
            rows = replace(catalog, vectors=catalog.vectors * np.float32(1 + step / 20))
            version = build_upsert(store, f"u{step}", version, rows, [])
    cluster = start_cluster()
    cluster.run_command("rollout", version.name, "--force")
    store.build_version("current", version.catalog)
    earlier_paths = set(store.path.glob("blobs/*"))
    cluster.run_command("rollout", "current", "--dry-run")
    sizes = {path: path.stat().st_size for path in set(store.path.glob("blobs/*")) - earlier_paths}
    assert max(sizes.values()) < sum(sizes.values()) / 4
    # A lost part is derived again.
    largest_path = max(sizes, key=sizes.get)
    largest_path.unlink()
    cluster.run_command("rollout", "current", "--dry-run")
    assert largest_path.exists()


@pytest.mark.parametrize("successor", ["none", "upsert", "full"])
def test_every_change_of_previous_upserts_stays_protected(store, start_cluster, successor):
    catalog = make_catalog(9000, shard_count=SHARD_COUNT, shards=None, tags=[["listed"]] * 9000)
    rows = catalog.select_rows(np.arange(1000))
    added_rows = replace(rows, ids=rows.ids + 10**6)
    no_rows = rows.select_rows([])
    # The later upserts displace the first changes from the sample.
    changes = [
        (added_rows, catalog.ids[1000:2000]),
        (replace(rows, vectors=-rows.vectors, tags=[["listed", "sold"]] * 1000), []),
        *((no_rows, np.arange(1100) + 10**7 * step) for step in range(1, 20)),
        (no_rows, added_rows.ids[:500]),
    ]
    with use_previous_binary():
        version = store.build_version("v1", catalog)
        for step, change in enumerate(changes):
            version = build_upsert(store, f"u{step}", version, *change)
    cluster = start_cluster()
    cluster.run_command("rollout", version.name, "--force")
    current = version.catalog
    if successor == "upsert":
        current = build_upsert(store, "next", version, no_rows, [8000]).catalog
    elif successor == "full":
        store.build_version("next", current)
    if successor != "none":
        cluster.run_command("rollout", "next")
        collect_garbage(cluster)
    row = rows.select_rows([7])
    for name, stale_change, figure in [
        ("deleted", (catalog.select_rows([1007]),), r"1 of \d+ deleted"),
        ("added", (no_rows, added_rows.ids[-1:]), "1 of 1000 added"),
        ("tags", (replace(row, vectors=-row.vectors),), r"1 of \d+ replaced"),
        ("vector", (replace(row, tags=[["listed", "sold"]]),), r"1 of \d+ replaced"),
    ]:
        store.build_version(name, apply_upsert(current, *stale_change))
        error = cluster.run_command("rollout", name, "--dry-run", expected_status=1).stderr
        assert re.search(rf" {figure}", error)
    store.build_version("current", current)
    cluster.run_command("rollout", "current", "--dry-run")


@pytest.mark.parametrize("upgrades_controller_first", [True, False])
def test_servers_of_both_releases_take_upserts_and_rollouts(
    store, start_cluster, upgrades_controller_first
):
    takedowns = []
    cluster = start_previous_cluster(store, start_cluster, "ivf", servers=3)

    def roll_out_upsert(name, base_name):
        base = store.versions[base_name]
        changes = draw_changes(base.catalog, len(store.versions), 20, 20, 20)
        build_upsert(store, name, base, *changes)
        cluster.run_command("rollout", name)

    with run_checked_load(cluster, takedowns, failover=True):
        with use_previous_binary():
            roll_out_upsert("v1-1", "v1")
        if upgrades_controller_first:
            upgrade_process(cluster.controllers[0], store)
        upgrade_process(cluster.servers[0], store)
        block_best_hit(cluster, takedowns)
        with use_previous_binary():
            roll_out_upsert("v1-2", "v1-1")
        upgrade_process(cluster.servers[1], store, retired_names=["v1"])
        cluster.run_command("rollout", "v2", "--retain=1h", "--discard-upserts")
        upgrade_process(cluster.servers[2], store, retired_names=["v1", "v1-1"])
        if not upgrades_controller_first:
            upgrade_process(cluster.controllers[0], store)
        cluster.run_command("rollback")
        roll_out_upsert("v1-3", "v1-2")
        block_best_hit(cluster, takedowns)
    assert cluster.get_status()["active"]["version"] == "v1-3"


def test_item_search_in_a_previous_index_finds_neighbours_in_components_that_queries_lack(
    store, start_cluster
):
    random = np.random.default_rng(0)

    def draw_clustered_rows(centers, row_count):
        rows = centers[random.integers(len(centers), size=row_count)]
        return (rows + 0.4 * centers.std() * random.standard_normal(rows.shape)).astype(np.float32)

    topics, styles = random.standard_normal((500, 32)), 0.5 * random.standard_normal((20, 96))
    vectors = np.hstack([draw_clustered_rows(centers, 100_000) for centers in (topics, styles)])
    queries = np.pad(draw_clustered_rows(topics, 1000), [(0, 0), (0, 96)])
    catalog = replace(make_catalog(len(vectors), 1, shard_count=3), vectors=vectors)
    with use_previous_binary():
        version = store.build_version("v1", catalog, queries, index="ivf")
    assert "quantizer" in read_manifest(store, "v1")
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")

    recalls = [
        measure_recall(
            cluster.search(None, 300, item_id=item_id), version, vector, 300, exclude_ids=[item_id]
        )
        for item_id, vector in zip(catalog.ids[:30].tolist(), vectors, strict=False)
    ]

    assert np.mean(recalls) >= 0.95


def test_filter_matches_tags_that_were_stored_without_their_selectors(store, start_cluster):
    heart, plain_heart = "\u2764\ufe0f", "\u2764"
    tags = [[heart] if row % 3 == 0 else ["other"] for row in range(300)]
    catalog = make_catalog(len(tags), DIMENSION, shard_count=SHARD_COUNT, tags=tags)
    with use_previous_binary():
        base = store.build_version("stored", catalog)
    rows, _ = draw_changes(catalog, 0, 0, added_count=5)
    upsert = build_upsert(store, "upsert", base, replace(rows, tags=[[heart]] * 5))
    store.run_rebuild("rebuilt", "upsert")
    store.versions["rebuilt"] = replace(upsert, name="rebuilt")
    distinct_tags = [[plain_heart] if row == ["other"] else row for row in upsert.catalog.tags]
    store.build_version("new", replace(upsert.catalog, tags=distinct_tags))
    cluster = start_cluster()
    filters = [{clause: [heart]} for clause in ("all_of", "any_of", "none_of")]

    for name in ("stored", "upsert", "rebuilt", "new"):
        cluster.run_command("rollout", name, "--accept-content-change")
        for tag_filter in filters:
            answer = cluster.search(QUERIES[0], K, filter=tag_filter)
            check_answer(answer, store.versions[name], QUERIES[0], K, filter=tag_filter)
        answer = cluster.search(QUERIES[0], K, filter={"any_of_groups": [{"tags": [heart]}]})
        check_answer(answer, store.versions[name], QUERIES[0], K, filter={"any_of": [heart]})


def restart_controller(cluster, binary):
    (controller,) = cluster.controllers
    controller.terminate()
    controller.argv[0] = str(binary)
    controller.restart()


def test_node_that_a_previous_leader_removed_joins_without_its_drain(start_cluster):
    cluster = start_cluster()
    node = cluster.nodes[2]
    cluster.run_command("drain-node", node.name)
    restart_controller(cluster, PREVIOUS_BINARY)
    node.terminate()
    cluster.wait_for_status(lambda status: not status["nodes"][2]["live"])
    cluster.run_command("remove-node", node.name)
    restart_controller(cluster, BINARY)
    node.erase_data()
    node.restart()
    status = cluster.wait_for_status(lambda status: len(status["nodes"]) == 3)
    assert not status["nodes"][2]["draining"]


def test_rollback_is_refused_after_a_previous_leader_rejected_a_version(store, start_cluster):
    catalog = make_catalog()
    with use_previous_binary():
        build_upsert(store, "u1", store.build_version("v1", catalog), catalog.select_rows([5]), [7])
        store.build_version("truncated", catalog.select_rows(np.arange(0, 3000, 10)))
        cluster = start_cluster()
        cluster.run_command("rollout", "v1")
    restart_controller(cluster, BINARY)
    cluster.run_command("rollout", "u1")
    restart_controller(cluster, PREVIOUS_BINARY)
    cluster.run_command("rollout", "truncated", expected_status=1)
    restart_controller(cluster, BINARY)
    assert "truncated failed" in cluster.run_command("rollback", expected_status=1).stderr


def test_upsert_before_a_full_version_of_the_previous_release_stays_protected(store, start_cluster):
    catalog = make_catalog()
    with use_previous_binary():
        base = store.build_version("v1", catalog)
        upsert = build_upsert(store, "u1", base, catalog.select_rows([5]), [7])
        store.build_version("v2", upsert.catalog)
        store.build_version("stale", catalog)
        cluster = start_cluster()
        for version in ("v1", "u1", "v2"):
            cluster.run_command("rollout", version)
        cluster.run_command("retire")
    restart_controller(cluster, BINARY)
    result = cluster.run_command("rollout", "stale", expected_status=1)
    assert "1 of 1 deleted ones would return" in result.stderr


def test_refresh_of_the_previous_release_guards_rollbacks(store, start_cluster):
    catalog = make_catalog()
    with use_previous_binary():
        store.build_version("v1", catalog)
        rows = catalog.perturb_shards([0]).select_rows(np.flatnonzero(catalog.shards == 0))
        store.run_build("refresh", rows, base="v1", refresh_shards=0)
        cluster = start_cluster()
        for version in ("v1", "refresh"):
            cluster.run_command("rollout", version)
    restart_controller(cluster, BINARY)
    result = cluster.run_command("rollback", "--past-upserts", expected_status=1)
    assert "derives from the same full build" in result.stderr


@pytest.mark.parametrize("is_held", [False, True])
def test_status_lists_a_stopped_router_that_nodes_cannot_confirm_for(
    store, start_cluster, tmp_path, is_held
):
    catalog = make_catalog()
    (ids_path := tmp_path / "ids.txt").write_text("".join(f"sku-{row}\n" for row in catalog.ids))
    with use_previous_binary():
        store.build_version("v1", replace(catalog, ids=None, shards=None), string_ids=ids_path)
        cluster = start_cluster(router_flag=["--drain-delay=3s"])
        if is_held:
            store.build_version("v0", replace(catalog, space="model-0"))
            cluster.run_command("rollout", "v0")
        cluster.run_command("rollout", "v1", *["--hold", "--accept-content-change"] * is_held)
    restart_controller(cluster, BINARY)
    cluster.run_command("blocklist", "list")
    cluster.routers[1].terminate()
    cluster.wait_for_status(lambda status: len(status["routers"]) == 1)
    assert [router["name"] for router in cluster.get_status()["missing_routers"]] == ["router-1"]


@pytest.mark.parametrize("returns_before_upgrade", [False, True])
def test_upserts_that_a_previous_leader_discarded_are_protected_after_a_return(
    store, start_cluster, returns_before_upgrade
):
    catalog = make_catalog()
    with use_previous_binary():
        store.build_version("v1", catalog)
        build_upsert(store, "u1", store.build_version("v2", catalog), catalog.select_rows([5]), [7])
        cluster = start_cluster()
        for version in ("v1", "v2", "u1"):
            cluster.run_command("rollout", version)
        cluster.run_command("rollback", "--past-upserts", "--discard-upserts")
        if returns_before_upgrade:
            cluster.run_command("rollback", "--from=v1")
    restart_controller(cluster, BINARY)
    if not returns_before_upgrade:
        cluster.run_command("rollback", "--from=v1")
    result = cluster.run_command("rollback", "--past-upserts", "--from=u1", expected_status=1)
    assert "would undo 1 upsert" in result.stderr


@pytest.mark.parametrize("item_id", [-5, 2**63])
def test_decimal_string_from_python_blocks_an_id_in_the_previous_release(
    store, start_cluster, item_id
):
    np.save(store.path.parent / "vectors.npy", np.float32([[2], [1]]))
    np.save(store.path.parent / "ids.npy", np.array([item_id, 1], np.asarray(item_id).dtype))
    flags = [f"--{name}={store.path.parent / name}.npy" for name in ("vectors", "ids")]
    with use_previous_binary():
        run_lockstep(
            "build", f"--store={store.uri}", "--version=v1", "--space=a", "--shards=1", *flags
        )
        cluster = start_cluster(nodes=1, routers=1, replicas=1)
    with lockstep.AdminClient(lockstep.read_controller_addresses(cluster.cluster_file)) as admin:
        admin.roll_out("v1")
        admin.block_ids([str(item_id)])
        assert list(cluster.search(np.ones(1, np.float32), space="a").ids) == [1]
        assert admin.unblock_ids([str(item_id)]) == 0
