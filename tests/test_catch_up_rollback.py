"""The rollback of a catch-up needs --discard-upserts if its target lacks one of the changes."""

from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog
from harness.binary import BINARY, skip_outside_ci
from harness.blocked_reads import BlockedFile, get_manifest_blob_path
from harness.known_issues import check_guarantee, mark_known_issue
from harness.upserts import apply_upsert, build_upsert
from test_lost_upserts import (
    CATALOG,
    CHANGES,
    ITEM_COUNT,
    NO_ROWS,
    activate_catch_up,
    build_version,
    get_active_version,
    make_fields,
    roll_out_upsert,
    run_refused_command,
    start_cluster_with_an_earlier_log,
)
from test_upgrade import (
    PREVIOUS_BINARY,
    build_previous_deletions,
    restart_controller,
    use_previous_binary,
)


@pytest.fixture
def require_previous_binary():
    if not PREVIOUS_BINARY.exists():
        skip_outside_ci(f"{PREVIOUS_BINARY} is missing; run scripts/build-previous-release.sh")


def run_commands(cluster, *commands):
    for command in commands:
        cluster.run_command(*command.split())


def try_command(cluster, *arguments):
    """Returns whether the command succeeds. Only the upsert guard may refuse it."""
    result = cluster.run_command(*arguments, expected_status=None)
    assert result.returncode == 0 or "--discard-upserts" in result.stderr, result.stderr
    return result.returncode == 0


@pytest.mark.parametrize("has_string_ids", [False, True])
@pytest.mark.parametrize("names", [["v1"], ["v1", "u1"]], ids=["no_upsert", "upsert"])
def test_deletion_of_the_first_catch_up_is_protected(store, start_cluster, names, has_string_ids):
    ids = [f"item-{row}" if has_string_ids else row for row in range(ITEM_COUNT)]
    for name, rank in [("v1", 1), ("v2", 2)]:
        options = make_fields(ITEM_COUNT, rank=rank)
        build_version(store, name, "a", CATALOG.vectors, ids=ids, **options)
    build_version(store, "u1", base="v1", upsert=True, delete_ids=ids[7:8])
    build_version(store, "c1", base="v2", upsert=True, delete_ids=ids[7:9])
    cluster = start_cluster()
    for name in names:
        cluster.run_command("rollout", name)
    activate_catch_up(cluster, "v2", "c1")
    run_refused_command(cluster, "rollback")


@pytest.mark.parametrize("space", [CATALOG.space, "model-b"])
@pytest.mark.parametrize("figure", CHANGES)
def test_rollback_of_the_first_exact_catch_up_is_accepted(store, start_cluster, figure, space):
    rows, deleted_ids = CHANGES[figure]
    build_upsert(store, "u1", store.build_version("v1", CATALOG), rows, deleted_ids)
    base = store.build_version("v2", replace(CATALOG, space=space))
    build_upsert(store, "c1", base, replace(rows, space=space), deleted_ids)
    cluster = start_cluster()
    run_commands(cluster, "rollout v1", "rollout u1")
    activate_catch_up(cluster, "v2", "c1")
    cluster.run_command("rollback")
    assert get_active_version(cluster) == "u1"


@pytest.mark.parametrize("target_space", ["a", "b"])
def test_vector_of_a_catch_up_in_a_space_without_log_is_protected(
    store, start_cluster, target_space
):
    cluster = start_cluster_with_an_earlier_log(store, start_cluster)
    for name, space in [("v1", target_space), ("v2", "b")]:
        build_version(store, name, space, CATALOG.vectors, **make_fields(ITEM_COUNT, rank=2))
    build_version(store, "c1", "b", -CATALOG.vectors[8:9], ids=[8], base="v2", upsert=True)
    run_commands(cluster, "rollout v1", "retire")
    activate_catch_up(cluster, "v2", "c1")
    run_refused_command(cluster, "rollback")


def test_newer_vector_of_an_added_item_is_protected(store, start_cluster):
    cluster = start_cluster_with_an_earlier_log(store, start_cluster)
    for base, name, row in [("v1", "u1", 1), ("v2", "c1", 2)]:
        options = make_fields(ITEM_COUNT, rank=2)
        build_version(store, base, "a", CATALOG.vectors, shard_count=2, **options)
        options = make_fields(1, rank=1) | {"base": base, "upsert": True, "ids": [10**6]}
        build_version(store, name, "a", -CATALOG.vectors[[row]], **options)
    run_commands(cluster, "rollout v1", "rollout u1")
    activate_catch_up(cluster, "v2", "c1")
    run_refused_command(cluster, "rollback")


@pytest.mark.parametrize(
    ("noise", "changed_row"), [(0.003, None), (0.15, None), (0.003, 0), (0.02, 499)]
)
def test_catch_up_from_another_encoder_run_is_protected_only_for_its_changes(
    store, start_cluster, noise, changed_row
):
    random = np.random.default_rng(1)

    def encode_vectors(vectors, noise):
        offsets = noise * vectors.std() * random.standard_normal(vectors.shape)
        return (vectors + offsets).astype(np.float32)

    # Half of the items are replaced, and half are added.
    ids = np.arange(ITEM_COUNT - 250, ITEM_COUNT + 250)
    for base, name, level in [("v1", "u1", 0), ("v2", "c1", noise)]:
        build_version(store, base, "a", encode_vectors(CATALOG.vectors, level))
        vectors = encode_vectors(CATALOG.vectors[:500], level)
        if name == "c1" and changed_row is not None:
            vectors[changed_row] = encode_vectors(vectors[changed_row], 0.3)
        build_version(store, name, "a", vectors, ids=ids, base=base, upsert=True, trust_space=True)
    cluster = start_cluster()
    run_commands(cluster, "rollout v1", "rollout u1")
    activate_catch_up(cluster, "v2", "c1")
    if changed_row is None:
        cluster.run_command("rollback")
    else:
        run_refused_command(cluster, "rollback")


@pytest.mark.usefixtures("require_previous_binary")
def test_unsampled_deletion_of_a_previous_catch_up_is_protected(store, start_cluster):
    catalog = make_catalog(60000, 8)
    no_rows = catalog.select_rows([])
    catalog = build_upsert(store, "u0", store.build_version("v0", catalog), no_rows, [3]).catalog
    build_upsert(store, "u1", store.build_version("v1", catalog), no_rows, range(1000, 6000))
    with use_previous_binary():
        build_upsert(store, "c1", store.build_version("v2", catalog), no_rows, range(1000, 6001))
    cluster = start_cluster()
    run_commands(cluster, "rollout v0", "rollout u0", "rollout v1", "rollout u1")
    activate_catch_up(cluster, "v2", "c1")
    run_refused_command(cluster, "rollback")


@pytest.fixture
def previous_cluster(require_previous_binary, store, start_cluster):
    """v1 is active. u1 is an upsert of v2 that deletes an item of v1."""
    catalog = make_catalog()
    with use_previous_binary():
        store.build_version("v1", catalog)
        build_upsert(store, "u1", store.build_version("v2", catalog), catalog.select_rows([]), [8])
        cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    return cluster


def test_upsert_that_a_previous_leader_withdrew_is_protected(previous_cluster):
    commands = ["rollout v2", "rollout u1", "rollback", "rollback --past-upserts --from=v2"]
    run_commands(previous_cluster, *commands)
    restart_controller(previous_cluster, BINARY)
    previous_cluster.run_command("rollout", "u1", "--force")
    run_refused_command(previous_cluster, "rollback", "--from=u1")


@pytest.mark.usefixtures("require_previous_binary")
def test_upsert_of_a_refresh_that_a_previous_leader_held_is_protected(store, start_cluster):
    catalog = make_catalog()
    no_rows = catalog.select_rows([])
    with use_previous_binary():
        base = store.build_version("v0", catalog)
        catalog = build_upsert(store, "u0", base, no_rows, [3]).catalog
        base = store.build_version("v1", catalog)
        refresh = store.build_refresh("v2", base, catalog.perturb_shards([0]), [0])
        build_upsert(store, "u1", refresh, no_rows, [8])
        cluster = start_cluster()
    run_commands(cluster, "rollout v0", "rollout u0", "rollout v1")
    run_commands(cluster, "rollout v2 --hold", "rollout u1 --hold")
    restart_controller(cluster, BINARY)
    cluster.run_command("activate", "u1")
    run_refused_command(cluster, "rollback", "--from=u1")


@pytest.mark.usefixtures("require_previous_binary")
def test_version_that_a_previous_leader_held_is_compared_again(store, start_cluster):
    catalog = make_catalog(30_000, 8)
    with use_previous_binary():
        base = store.build_version("v1", catalog)
        upsert = build_upsert(store, "u1", base, catalog.select_rows([]), catalog.ids[:5000])
        store.build_version("v2", apply_upsert(upsert.catalog, catalog.select_rows([4998])))
        cluster = start_cluster()
    run_commands(cluster, "rollout v1", "rollout u1", "rollout v2 --hold")
    restart_controller(cluster, BINARY)
    assert "1 of 5000 deleted" in run_refused_command(cluster, "activate", "v2")
    for commands in [["rollout v2 --hold"], ["abort", "rollout v2 --hold --discard-upserts"]]:
        restart_controller(cluster, PREVIOUS_BINARY)
        run_commands(cluster, *commands)
        restart_controller(cluster, BINARY)
        assert "1 of 5000 deleted" in run_refused_command(cluster, "activate", "v2")
    cluster.run_command("activate", "v2", "--discard-upserts")


def test_catch_up_that_a_previous_leader_held_is_protected(previous_cluster):
    run_commands(previous_cluster, "rollout v2 --hold", "rollout u1 --hold")
    restart_controller(previous_cluster, BINARY)
    previous_cluster.run_command("activate", "u1")
    run_refused_command(previous_cluster, "rollback", "--from=u1")


def test_catch_up_that_a_previous_leader_activated_is_protected(previous_cluster):
    run_commands(previous_cluster, "rollout v2 --hold", "rollout u1 --hold", "activate u1")
    restart_controller(previous_cluster, BINARY)
    run_refused_command(previous_cluster, "rollback", "--from=u1")
    previous_cluster.run_command("rollback", "--past-upserts", "--discard-upserts")


@pytest.mark.usefixtures("require_previous_binary")
@pytest.mark.parametrize("space", [CATALOG.space, "model-b"])
def test_exact_catch_up_that_a_previous_leader_activated_rolls_back(store, start_cluster, space):
    with use_previous_binary():
        # More rows than the sample has.
        rows = CATALOG.select_rows(np.arange(100, 300))
        rows = replace(rows, vectors=1.5 * rows.vectors)
        build_upsert(store, "u1", store.build_version("v1", CATALOG), rows, [7])
        base = store.build_version("v2", replace(CATALOG, space=space))
        if space != CATALOG.space:
            rows = replace(rows, space=space, vectors=1.2 * rows.vectors)
        build_upsert(store, "c1", base, rows, [7])
        cluster = start_cluster()
    run_commands(cluster, "rollout v1", "rollout u1")
    activate_catch_up(cluster, "v2", "c1")
    restart_controller(cluster, BINARY)
    cluster.run_command("rollback")
    assert get_active_version(cluster) == "u1"


@pytest.mark.parametrize("deleted_ids", [[7], [7, 9]], ids=["exact", "withdrawn_change"])
def test_exact_catch_up_rolls_back_after_a_withdrawal_during_its_hold(
    store, start_cluster, deleted_ids
):
    store.build_version("v1", CATALOG)
    store.build_version("v2", replace(CATALOG, space="model-b"))
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    roll_out_upsert(cluster, "u1", "v1", (NO_ROWS, [7]))
    cluster.run_command("rollout", "v2", "--hold")
    roll_out_upsert(cluster, "c1", "v2", (NO_ROWS, deleted_ids), "--hold")
    roll_out_upsert(cluster, "u2", "u1", (NO_ROWS, [9]))
    run_commands(cluster, "rollback --from=u2", "activate c1")
    if 9 in deleted_ids:
        run_refused_command(cluster, "rollback")
    else:
        cluster.run_command("rollback")
        assert get_active_version(cluster) == "u1"


@mark_known_issue("a discarded log is compared with later versions")
def test_export_is_accepted_after_a_discarding_rollback(store, start_cluster):
    for name, price in [("v1", 99), ("v2", 100), ("v3", 100)]:
        build_version(store, name, "a", CATALOG.vectors, **make_fields(ITEM_COUNT, price=price))
    build_version(store, "u1", base="v2", upsert=True, ids=[5], **make_fields(1, price=0))
    cluster = start_cluster()
    run_commands(cluster, "rollout v1", "rollout v2", "rollout u1")
    cluster.run_command("rollback", "--past-upserts", "--discard-upserts")
    check_guarantee(try_command(cluster, "rollout", "v3"), "v3 was rejected")


@pytest.mark.parametrize("target_price", [80, 99])
def test_rolled_back_upsert_is_protected_once_it_is_repeated(store, start_cluster, target_price):
    for name, price in [("v1", target_price), ("v2", 100)]:
        build_version(store, name, "a", CATALOG.vectors, **make_fields(ITEM_COUNT, price=price))
    for name, base in [("u1", "v2"), ("repeated", "v1")]:
        build_version(store, name, base=base, upsert=True, ids=[5], **make_fields(1, price=80))
    cluster = start_cluster()
    run_commands(cluster, "rollout v1", "rollout v2", "rollout u1")
    run_commands(cluster, "rollback --past-upserts --discard-upserts", "rollout repeated")
    assert "1 of 1 replaced" in run_refused_command(cluster, "rollout", "v2")


def test_rolled_back_upsert_is_protected_once_an_export_has_it(store, start_cluster):
    for name, price in [("v1", 99), ("v2", 100), ("v3", 80)]:
        build_version(store, name, "a", CATALOG.vectors, **make_fields(ITEM_COUNT, price=price))
    build_version(store, "u1", base="v2", upsert=True, ids=[5], **make_fields(1, price=80))
    cluster = start_cluster()
    run_commands(cluster, "rollout v1", "rollout v2", "rollout u1")
    run_commands(cluster, "rollback --past-upserts --discard-upserts", "rollout v3")
    run_refused_command(cluster, "rollout", "v2")


@pytest.mark.usefixtures("require_previous_binary")
def test_exact_catch_up_of_a_previously_upserted_item_rolls_back(store, start_cluster):
    with use_previous_binary():
        # Each build encodes the catalog again, and each upsert changes item 5.
        for seed, (base, name) in enumerate([("v1", "u1"), ("v2", "u2"), ("v3", "c1")]):
            noise = np.random.default_rng(seed).normal(0, 0.05, CATALOG.vectors.shape)
            catalog = replace(CATALOG, vectors=(CATALOG.vectors + noise).astype(np.float32))
            row = catalog.select_rows([5])
            row = replace(row, vectors=np.float32(1.2) * row.vectors)
            build_upsert(store, name, store.build_version(base, catalog), row)
        cluster = start_cluster()
    run_commands(cluster, "rollout v1", "rollout u1", "rollout v2")
    restart_controller(cluster, BINARY)
    cluster.run_command("rollout", "u2")
    activate_catch_up(cluster, "v3", "c1")
    cluster.run_command("rollback")
    assert get_active_version(cluster) == "u2"


@pytest.mark.usefixtures("require_previous_binary")
@pytest.mark.parametrize("cause", ["discarded", "unsampled", "newer"])
def test_value_that_a_previous_activation_undid_is_protected_in_a_catch_up(
    store, start_cluster, cause
):
    def make_ranked_catalog(rank):
        return replace(CATALOG, tags=[[f"rank={rank}"]] * ITEM_COUNT)

    with use_previous_binary():
        base = store.build_version("v1", make_ranked_catalog(1))
        build_upsert(store, "u1", base, make_ranked_catalog(9).select_rows(np.arange(2000)))
        # A third value of item 5 counts as newer, unless --discard-upserts activates it.
        catalog = make_ranked_catalog(9)
        catalog.tags[5] = ["rank=1" if cause == "unsampled" else "rank=2"]
        base = store.build_version("v2", catalog)
        cluster = start_cluster()
    run_commands(cluster, "rollout v1", "rollout u1 --accept-content-change")
    flags = ["--discard-upserts"] if cause == "discarded" else []
    cluster.run_command("rollout", "v2", "--accept-content-change", *flags)
    restart_controller(cluster, BINARY)
    with use_previous_binary():
        row = replace(catalog.select_rows([5]), vectors=2 * catalog.vectors[[5]])
        build_upsert(store, "u2", base, row)
        base = store.build_version("v3", make_ranked_catalog(3))
        build_upsert(store, "c1", base, replace(row, tags=[["rank=9"]]))
    cluster.run_command("rollout", "u2")
    activate_catch_up(cluster, "v3", "c1")
    assert try_command(cluster, "rollback") == (cause == "newer")


@pytest.mark.usefixtures("require_previous_binary")
def test_rollback_of_a_previous_activation_can_be_reversed(store, start_cluster):
    with use_previous_binary():
        upsert = build_upsert(store, "u1", store.build_version("v1", CATALOG), NO_ROWS, [7])
        store.build_version("v2", upsert.catalog)
        cluster = start_cluster()
    run_commands(cluster, "rollout v1", "rollout u1", "rollout v2")
    restart_controller(cluster, BINARY)
    cluster.run_command("rollback")
    cluster.run_command("rollback", "--from=u1")
    assert get_active_version(cluster) == "v2"


@pytest.mark.usefixtures("require_previous_binary")
def test_reversed_rollback_keeps_a_deletion_outside_the_previous_sample(store, start_cluster):
    build_previous_deletions(store)
    with use_previous_binary():
        cluster = start_cluster()
    run_commands(cluster, "rollout v1", "rollout u1", "rollout stale")
    restart_controller(cluster, BINARY)
    cluster.run_command("rollback")
    run_refused_command(cluster, "rollback", "--from=u1")


@pytest.mark.parametrize(
    "has_withdrawal",
    [False, pytest.param(True, marks=mark_known_issue("only the store has the compared changes"))],
)
def test_refusal_of_a_rollback_does_not_wait_for_the_store(store, start_cluster, has_withdrawal):
    store.build_version("v1", CATALOG)
    base = store.build_version("v2", replace(CATALOG, space="model-b"))
    build_upsert(store, "c1", base, NO_ROWS, [8])
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    if has_withdrawal:
        roll_out_upsert(cluster, "u1", "v1", (NO_ROWS, [8]))
        run_commands(cluster, "rollout v2 --hold", "rollout c1 --hold", "rollback --from=u1")
        cluster.run_command("activate", "c1")
    else:
        activate_catch_up(cluster, "v2", "c1")
    with BlockedFile(get_manifest_blob_path(store, "v1")) as manifest:
        rollback = cluster.start_command("rollback")
        has_waited = manifest.wait_for_reader_or_exit(rollback)
    assert "--discard-upserts" in rollback.communicate(timeout=120)[1]
    check_guarantee(not has_waited, "the refusal waited for the store")


def test_discarding_activation_does_not_wait_for_the_store(store, start_cluster):
    first = build_upsert(store, "u1", store.build_version("v1", CATALOG), NO_ROWS, [8])
    build_upsert(store, "u2", store.build_version("v2", first.catalog), NO_ROWS, [9])
    store.build_version("v3", first.catalog)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    run_commands(cluster, "rollout v1", "rollout u1", "rollout v2 --retain=0s --wait-for=complete")
    run_commands(cluster, "rollout v3 --hold", "rollout u2")
    with BlockedFile(get_manifest_blob_path(store, "u2")) as manifest:
        activation = cluster.start_command("activate", "v3", "--discard-upserts")
        assert not manifest.wait_for_reader_or_exit(activation)
    activation.communicate()
    assert get_active_version(cluster) == "v3"
