"""Commands that read the store, or wait for routers, before they change the active version."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import lockstep
import numpy as np
import pytest
from harness import make_catalog, make_queries, run_lockstep, wait_until
from harness.binary import BINARY
from harness.upserts import build_upsert, read_manifest

CATALOG = make_catalog()
NO_ROWS = CATALOG.select_rows(np.arange(0))


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


def get_active_version(cluster):
    return cluster.get_status()["active"]["version"]


def run_refused_command(cluster, *arguments):
    return cluster.run_command(*arguments, expected_status=1).stderr


def roll_out_deletion(cluster, name, base, ids, *flags):
    version = build_upsert(cluster.store, name, base, base.catalog.select_rows(np.arange(0)), ids)
    cluster.run_command("rollout", name, *flags)
    return version


def test_upsert_of_a_held_refresh_must_have_all_changes(store, cluster):
    ids = CATALOG.ids[CATALOG.shards == 0][:2]
    base = store.build_version("v1", CATALOG)
    cluster.run_command("rollout", "v1")
    refresh = store.build_refresh(
        "hourly", roll_out_deletion(cluster, "u1", base, ids), CATALOG, [0]
    )
    cluster.run_command("rollout", "hourly", "--hold")
    partial = roll_out_deletion(cluster, "partial", refresh, ids[:1], "--hold")
    assert "1 of 2 deleted" in run_refused_command(cluster, "activate", "partial")
    roll_out_deletion(cluster, "complete", partial, ids[1:], "--hold")
    cluster.run_command("activate")
    assert get_active_version(cluster) == "complete"


def test_discard_flag_of_a_hold_does_not_cover_later_upserts(store, cluster):
    base = store.build_version("v1", CATALOG)
    store.build_version("v2", replace(CATALOG, space="model-b"))
    cluster.run_command("rollout", "v1")
    upsert = roll_out_deletion(cluster, "u1", base, [1])
    cluster.run_command("rollout", "v2", "--hold", "--discard-upserts")
    roll_out_deletion(cluster, "u2", upsert, [2])
    assert "--discard-upserts" in run_refused_command(cluster, "activate", "v2")
    cluster.run_command("rollout", "v2", "--hold", "--discard-upserts")
    cluster.run_command("activate", "v2")


def test_refusal_after_refreshes_names_a_command_that_withdraws_the_build(store, cluster):
    store.build_version("monday", CATALOG)
    catalog = replace(CATALOG, space="model-b")
    version = store.build_version("tuesday", catalog)
    cluster.run_command("rollout", "monday")
    cluster.run_command("rollout", "tuesday")
    cluster.run_command("retire")
    for hour in range(2):
        catalog = catalog.perturb_shards([hour])
        version = store.build_refresh(f"hourly-{hour}", version, catalog, [hour])
        cluster.run_command("rollout", version.name)
    roll_out_deletion(cluster, "u1", version, [7])
    cluster.run_command("gc", f"--store={store.uri}", "--min-age=0s")
    error = run_refused_command(cluster, "rollback", "--past-upserts", "--discard-upserts")
    assert get_active_version(cluster) == "u1"
    cluster.run_command(*error.split("to withdraw that build:")[1].split())
    assert get_active_version(cluster) == "monday"


def test_abort_waits_for_each_router_with_a_lease(store, cluster):
    store.build_version("v1", CATALOG)
    store.build_version("v2", CATALOG.perturb_shards([0]))
    cluster.run_command("rollout", "v1")
    for arguments in [["abort"], ["abort", "v2"]]:
        cluster.run_command("rollout", "v2", "--hold")
        cluster.routers[1].pause()
        cluster.run_command(*arguments)
        # Only the end of the paused router's lease lets the command return.
        assert cluster.routers[1].name not in [
            router["name"] for router in cluster.get_status()["routers"]
        ]
        cluster.routers[1].resume()
        cluster.wait_for_status(lambda status: len(status["routers"]) == 2)


@pytest.mark.parametrize(
    ("old_price", "new_price", "export_price"),
    [
        (np.int64(20), np.int64(25), np.float64(20)),
        (np.float64(20), np.float64(25), np.int64(20)),
        (np.float32(19.99), np.float32(25), np.float64(19.99)),
        (np.float64(19.99), np.float64(25), np.float32(19.99)),
        (np.int64(20), np.int64(25), "20"),
    ],
)
def test_old_price_is_refused_in_another_type(store, cluster, old_price, new_price, export_price):
    ids = [f"SKU-{row}" for row in range(len(CATALOG.ids))]

    def build_export(name, price):
        prices = [price] * len(ids) if isinstance(price, str) else np.full(len(ids), price)
        options = {"ids": ids, "attributes": {"price": prices}, "binary": BINARY}
        lockstep.build_version(store.uri, name, "model-a", CATALOG.vectors, **options)

    build_export("v1", old_price)
    cluster.run_command("rollout", "v1")
    changes = {"ids": ids[:3], "attributes": {"price": np.full(3, new_price)}}
    lockstep.build_version(store.uri, "u1", base="v1", upsert=True, binary=BINARY, **changes)
    cluster.run_command("rollout", "u1")
    build_export("stale", export_price)
    error = run_refused_command(cluster, "rollout", "stale", "--accept-content-change")
    assert "3 of 3 replaced" in error
    build_export("current", type(export_price)(25))
    cluster.run_command("rollout", "current", "--accept-content-change")


def test_export_from_before_a_relisting_is_refused(store, cluster):
    catalog = replace(CATALOG, shards=None, tags=[["new"]] * len(CATALOG.ids))
    base = store.build_version("v1", catalog)
    cluster.run_command("rollout", "v1")
    deletion = roll_out_deletion(cluster, "u1", base, catalog.ids[:1])
    build_upsert(store, "u2", deletion, replace(catalog.select_rows([0]), tags=[["used"]]))
    cluster.run_command("rollout", "u2")
    store.build_version("stale", catalog)
    assert "1 of 1 replaced" in run_refused_command(cluster, "rollout", "stale")


def move_vectors(vectors, fraction):
    steps = np.random.default_rng(2).standard_normal(vectors.shape, dtype=np.float32)
    norms = [np.linalg.norm(rows, axis=1, keepdims=True) for rows in (vectors, steps)]
    return vectors + np.float32(fraction) * norms[0] / norms[1] * steps


@pytest.mark.parametrize("case", ["common mean", "sparse", "relisted"])
def test_export_from_before_a_small_vector_change_is_refused(store, cluster, case):
    catalog = make_catalog(2000, 512, shards=None)
    if case == "common mean":
        catalog = replace(catalog, vectors=np.abs(catalog.vectors))
    if case == "sparse":
        catalog = replace(catalog, vectors=np.float32(catalog.vectors > 2 * catalog.vectors.std()))
    base = store.build_version("v1", catalog)
    cluster.run_command("rollout", "v1")
    rows = catalog.select_rows(np.arange(10))
    if case == "relisted":
        base = roll_out_deletion(cluster, "deletion", base, rows.ids)
    # A shift by 8 values keeps every sum of each eighth value. It is also a rotation of the space.
    vectors = np.roll(rows.vectors, 8, 1) if case == "sparse" else move_vectors(rows.vectors, 0.03)
    current = build_upsert(
        store, "u1", base, replace(rows, vectors=vectors), trust_space=case == "sparse"
    ).catalog
    cluster.run_command("rollout", "u1")
    store.build_version("stale", catalog)
    assert "10 of 10 replaced" in run_refused_command(cluster, "rollout", "stale")
    store.build_version("newer", replace(current, vectors=move_vectors(current.vectors, 0.03)))
    cluster.run_command("rollout", "newer")


def test_version_with_an_upsert_log_has_a_format_that_reads_it(store):
    upsert = build_upsert(store, "u1", store.build_version("v1", CATALOG), NO_ROWS, [0])
    store.build_refresh("hourly", upsert, CATALOG, [1])
    formats = [read_manifest(store, name)["format_version"] for name in ("u1", "hourly")]
    assert formats == [3, 3]


def test_batch_keeps_a_retired_version_with_a_delta_on_a_shared_segment(store, start_cluster):
    base = store.build_version("v0", CATALOG)
    refreshed_rows = np.flatnonzero(CATALOG.shards == 0)
    for name, row in zip(["r1", "r2"], refreshed_rows, strict=False):
        catalog = CATALOG.select_rows(np.delete(np.arange(len(CATALOG.ids)), row))
        store.build_refresh(name, base, catalog, [0])
    cluster = start_cluster(routers=1, enable_fault_injection=True)
    cluster.run_command("rollout", "v0")
    cluster.run_command("rollout", "r1")
    roll_out_deletion(cluster, "u1", store.versions["r1"], CATALOG.ids[CATALOG.shards == 1][:1])
    [router] = cluster.routers
    for node in cluster.nodes:
        node.inject_faults(delay_probability=1, delay_ms=450)
    with ThreadPoolExecutor(1) as executor:
        batch = executor.submit(cluster.search_batch, make_queries(10_000), timeout_ms=300_000)
        wait_until(lambda: router.get_metric("lockstep_router_sub_queries_total"), "the batch")
        cluster.run_command("rollback", "--past-upserts", "--discard-upserts", "--from", "u1")
        cluster.run_command("rollout", "r2", "--force", "--hold")
        assert not batch.done()
        for node in cluster.nodes:
            node.inject_faults()
        versions = {answer.version for answer in batch.result()}
    assert versions == {"u1"}


def test_rollback_from_an_empty_name_withdraws_nothing(store, cluster):
    for name in ("v1", "v2"):
        store.build_version(name, CATALOG)
        cluster.run_command("rollout", name)
    assert "is empty" in run_refused_command(cluster, "rollback", "--from", "", "--past-upserts")
    with (
        lockstep.AdminClient(lockstep.read_controller_addresses(cluster.cluster_file)) as admin,
        pytest.raises(ValueError, match="is empty"),
    ):
        admin.roll_back(from_version="", past_upserts=True)
    assert get_active_version(cluster) == "v2"


def test_python_rollback_refuses_discard_upserts_without_past_upserts(cluster):
    with (
        lockstep.AdminClient(lockstep.read_controller_addresses(cluster.cluster_file)) as admin,
        pytest.raises(ValueError, match="needs past_upserts"),
    ):
        admin.roll_back(discard_upserts=True)


def test_spaces_in_an_address_list_are_ignored(store, cluster):
    store.build_version("v1", CATALOG)
    controllers = ", ".join(lockstep.read_controller_addresses(cluster.cluster_file))
    run_lockstep("rollout", "v1", "--controller-addresses", f" {controllers} ")
    assert get_active_version(cluster) == "v1"
