"""No rollout undoes an upsert, and no rollback undoes several, without --discard-upserts."""

import os
import subprocess
from dataclasses import replace

import lockstep
import numpy as np
import pytest
from harness import make_catalog
from harness.binary import BINARY
from harness.shop import COLLIDING_IDS
from harness.upserts import apply_upsert, build_upsert, draw_changes, read_manifest

ITEM_COUNT = 3000
CATALOG = make_catalog(ITEM_COUNT, shards=None, tags=[["in stock"]] * ITEM_COUNT)
NO_ROWS = CATALOG.select_rows(np.arange(0))
FIRST_ROW = CATALOG.select_rows(np.arange(1))
# The rows and the deleted ids of an upsert, by the figure in the refusal.
CHANGES = {
    "1 of 1 deleted": (NO_ROWS, [7]),
    "1 of 1 added": (replace(FIRST_ROW, ids=np.array([10**6], np.uint64)), []),
    "1 of 1 replaced": (replace(FIRST_ROW, vectors=-FIRST_ROW.vectors), []),
}


@pytest.fixture
def cluster(store, start_cluster):
    store.build_version("v1", CATALOG)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    return cluster


def roll_out_upsert(cluster, name, base_name, changes, *flags):
    build_upsert(cluster.store, name, cluster.store.versions[base_name], *changes)
    cluster.run_command("rollout", name, *flags)


def run_refused_command(cluster, *arguments):
    epoch = cluster.get_status()["epoch"]
    error = cluster.run_command(*arguments, expected_status=1).stderr
    assert cluster.get_status()["epoch"] == epoch
    assert "--discard-upserts" in error
    return error


def collect_garbage(cluster):
    for path in cluster.store.path.glob("[bd]*/*"):
        os.utime(path, (0, 0))
    cluster.run_command("gc", f"--store={cluster.store.uri}", "--min-age=0s")


def get_active_version(cluster):
    return cluster.get_status()["active"]["version"]


@pytest.mark.parametrize("figure", CHANGES)
def test_export_from_before_one_change_is_refused(store, cluster, figure):
    roll_out_upsert(cluster, "u1", "v1", CHANGES[figure])
    # A second run of the model gives slightly different vectors.
    store.build_version("stale", replace(CATALOG, vectors=np.float32(1.001) * CATALOG.vectors))
    for arguments in [["stale"], ["stale", "--force"], ["stale", "--dry-run"], ["v1"]]:
        assert figure in run_refused_command(cluster, "rollout", *arguments)
    store.build_version("current", store.versions["u1"].catalog)
    cluster.run_command("rollout", "current")


def test_change_is_protected_after_merges_and_gc(store, cluster):
    roll_out_upsert(cluster, "u0", "v1", (NO_ROWS, [7]))
    for step in range(1, 4):
        changes = draw_changes(store.versions[f"u{step - 1}"].catalog, step, 400, 20, 20)
        roll_out_upsert(cluster, f"u{step}", f"u{step - 1}", changes)
    cluster.run_command("gc", f"--store={store.uri}", "--min-age=0s")
    current = store.versions["u3"].catalog
    store.build_version("stale", apply_upsert(current, CATALOG.select_rows(np.array([7]))))
    assert "1 of 61 deleted" in run_refused_command(cluster, "rollout", "stale")
    cluster.run_command("rollout", "stale", "--discard-upserts")


@pytest.mark.parametrize("figure", CHANGES)
def test_change_is_protected_after_newer_full_versions_and_gc(store, cluster, figure):
    roll_out_upsert(cluster, "u1", "v1", CHANGES[figure])
    for name in ["v2", "v3", "v4"]:
        store.build_version(name, store.versions["u1"].catalog)
        cluster.run_command("rollout", name)
        cluster.run_command("retire")
    collect_garbage(cluster)
    assert not (store.path / "manifests/u1.json").exists()
    store.build_version("stale", CATALOG)
    assert figure in run_refused_command(cluster, "rollout", "stale")
    cluster.run_command("rollout", "stale", "--hold")
    assert figure in run_refused_command(cluster, "activate")
    cluster.run_command("activate", "stale", "--discard-upserts")


@pytest.mark.parametrize("damages_digests", [False, True])
def test_one_lost_row_among_many_changes_is_found(store, start_cluster, damages_digests):
    catalog = make_catalog(60_000, 8, shards=None, tags=[["listed"]] * 60_000)
    base = store.build_version("v1", catalog)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    rows = replace(catalog.select_rows(np.arange(9000)), tags=[["listed", "recalled"]] * 9000)
    rows = replace(rows, vectors=np.roll(rows.vectors, 1, axis=0))
    # Most of the deleted ids are not in the base.
    roll_out_upsert(cluster, "u1", base.name, (rows, range(59_980, 200_000)))
    roll_out_upsert(cluster, "u2", "u1", (rows.select_rows([0]), range(60_000, 200_001)))
    collect_garbage(cluster)
    current = store.versions["u2"].catalog
    row = rows.select_rows([5678])
    for name, stale_row, figure in [
        ("tags", replace(row, tags=[["listed"]]), "1 of 9000 replaced"),
        ("vector", replace(row, vectors=catalog.vectors[[5678]]), "1 of 9000 replaced"),
        ("deleted", catalog.select_rows([59_990]), "1 of 140021 deleted"),
        ("absent", replace(row, ids=row.ids + 10**5), "1 of 140021 deleted"),
    ]:
        store.build_version(name, apply_upsert(current, stale_row))
        for index, path in enumerate(store.path.glob("digests/*") if damages_digests else []):
            path.write_bytes(path.read_bytes()[::-1]) if index % 2 else path.unlink()
        assert figure in run_refused_command(cluster, "rollout", name)
    noise = np.random.default_rng(1).standard_normal(current.vectors.shape, dtype=np.float32)
    store.build_version("drifted", replace(current, vectors=current.vectors + 0.1 * noise))
    cluster.run_command("rollout", "drifted")


def test_item_that_was_deleted_and_added_again_may_be_in_the_export(store, cluster):
    roll_out_upsert(cluster, "u1", "v1", (NO_ROWS, [0]))
    roll_out_upsert(cluster, "u2", "u1", (FIRST_ROW, []))
    store.build_version("v2", CATALOG)
    cluster.run_command("rollout", "v2")


def test_refresh_from_an_older_export_is_refused(store, start_cluster):
    catalog = make_catalog()
    base = store.build_version("v1", catalog)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    upsert = build_upsert(store, "u1", base, catalog.select_rows(np.arange(0)), [0])
    cluster.run_command("rollout", "u1")
    store.build_refresh("other-shard", upsert, catalog, [1])
    cluster.run_command("rollout", "other-shard", "--dry-run")
    stale = store.build_refresh("stale", upsert, catalog, [0])
    assert "1 of 1 deleted" in run_refused_command(cluster, "rollout", "stale")
    cluster.run_command("rollout", "stale", "--discard-upserts")
    store.build_refresh("later", stale, catalog.perturb_shards([0]), [0])
    cluster.run_command("rollout", "later")


def test_old_price_or_tags_are_refused_in_a_new_space(store, start_cluster):
    ids = [f"SKU-{row}" for row in range(ITEM_COUNT)]

    def build_export(name, space, price, tags):
        lockstep.build_version(
            store.uri,
            name,
            space,
            CATALOG.vectors,
            ids=ids,
            tags=[tags, *CATALOG.tags[1:]],
            attributes={"price": [price] + [5.0] * (ITEM_COUNT - 1)},
            binary=BINARY,
        )

    build_export("v1", "model-a", 10.0, ["in stock"])
    cluster = start_cluster()
    with lockstep.AdminClient([item.grpc_address for item in cluster.controllers]) as admin:
        admin.roll_out("v1")
        changes = [{"attributes": {"price": [price]}} for price in (11.0, 12.0)]
        for step, fields in enumerate([*changes, {"tags": [["sold out"]]}]):
            base = admin.get_status().active.version
            lockstep.build_version(
                store.uri, f"u{step}", base=base, upsert=True, ids=ids[:1], binary=BINARY, **fields
            )
            admin.roll_out(f"u{step}")
        stale_values = [(10.0, ["sold out"]), (11.0, ["sold out"]), (12.0, ["in stock"])]
        for index, (price, tags) in enumerate(stale_values):
            build_export(f"stale-{index}", "model-b", price, tags)
            with pytest.raises(lockstep.FailedPreconditionError, match="1 of 1 replaced"):
                admin.roll_out(f"stale-{index}")
        build_export("newer", "model-b", 13.0, ["sold out"])
        admin.plan_rollout("newer")
        admin.roll_out("stale-0", hold=True)
        admin.activate_rollout("stale-0", discard_upserts=True)


def test_held_version_is_activated_once_it_has_the_changes(store, cluster):
    store.build_version("v2", replace(CATALOG, space="model-b"))
    cluster.run_command("rollout", "v2", "--hold")
    roll_out_upsert(cluster, "u1", "v1", (NO_ROWS, [7]))
    for arguments in [["activate"], ["activate", "v2"], ["rollout", "v2"]]:
        assert "1 of 1 deleted" in run_refused_command(cluster, *arguments)
    roll_out_upsert(cluster, "v2-u1", "v2", (NO_ROWS, [7]), "--hold")
    roll_out_upsert(cluster, "u2", "u1", (NO_ROWS, [8]))
    assert "1 of 2 deleted" in run_refused_command(cluster, "activate")
    roll_out_upsert(cluster, "v2-u2", "v2-u1", (NO_ROWS, [8]), "--hold")
    cluster.run_command("activate")
    assert get_active_version(cluster) == "v2-u2"


@pytest.mark.parametrize("includes_change", [False, True])
def test_upsert_during_staging_holds_the_rollout(store, cluster, includes_change):
    catalog = apply_upsert(CATALOG, NO_ROWS, [7]) if includes_change else CATALOG
    store.build_version("v2", replace(catalog, vectors=-catalog.vectors, space="model-b"))
    # A named pipe in a node's cache blocks its load of one segment.
    digest = read_manifest(store, "v2")["segments"][0]["blob"]["digest"]
    pipe_path = cluster.nodes[0].data_directory / "blobs" / digest
    os.mkfifo(pipe_path)
    with cluster.start_command("rollout", "v2", stderr=subprocess.PIPE, text=True) as rollout:
        cluster.wait_for_phase("staging")
        roll_out_upsert(cluster, "u1", "v1", (NO_ROWS, [7]))
        pipe_path.write_bytes(b"")
        assert "held because upsert u1" in rollout.communicate()[1]
    assert (rollout.returncode, get_active_version(cluster)) == (1, "u1")
    # As in `rollout v2 || rollback`.
    cluster.run_command("rollback", expected_status=1)
    cluster.run_command("activate", "v2", expected_status=0 if includes_change else 1)


def test_rollback_past_upserts_needs_consent_or_the_changes(store, cluster):
    store.build_version("v2", replace(CATALOG, space="model-b"))
    cluster.run_command("rollout", "v2")
    roll_out_upsert(cluster, "u1", "v2", (NO_ROWS, [7, 8]))
    roll_out_upsert(cluster, "u2", "u1", (FIRST_ROW, [9]))
    figures = "2 upserts that added 0, replaced 1 and deleted 3 items"
    assert figures in run_refused_command(cluster, "rollback", "--past-upserts")
    build_upsert(store, "incomplete", store.versions["v1"], NO_ROWS, [7, 8])
    assert "1 of 3 deleted" in run_refused_command(cluster, "rollout", "incomplete", "--force")
    build_upsert(store, "complete", store.versions["v1"], NO_ROWS, [7, 8, 9])
    cluster.run_command("rollout", "complete", "--force", "--dry-run")

    output = cluster.run_command("rollback", "--from=u2").stdout
    assert "withdraws 1 upsert that added 0, replaced 1 and deleted 1 items" in output
    output = cluster.run_command("rollback", "--past-upserts", "--discard-upserts").stdout
    assert "withdraws 1 upsert that added 0, replaced 0 and deleted 2 items" in output
    assert get_active_version(cluster) == "v1"


@pytest.mark.parametrize(
    "commands",
    [
        ["rollback --past-upserts --discard-upserts", "rollout u2 --force"],
        ["rollback --past-upserts --discard-upserts", "rollback --from=v1"],
        ["rollout v1 --hold --discard-upserts", "activate v1", "rollback --from=v1"],
        ["rollout v1 --discard-upserts", "rollout v2", "rollout u2 --force"],
    ],
)
def test_return_to_discarded_upserts_protects_them_again(store, cluster, commands):
    store.build_version("v2", replace(CATALOG, space="model-b"))
    cluster.run_command("rollout", "v2")
    roll_out_upsert(cluster, "u1", "v2", (NO_ROWS, [7]))
    roll_out_upsert(cluster, "u2", "u1", (NO_ROWS, [8]))
    for command in commands:
        cluster.run_command(*command.split())
    for flags in [[], ["--past-upserts"]]:
        assert "2 upserts" in run_refused_command(cluster, "rollback", "--from=u2", *flags)


@pytest.mark.parametrize("is_held", [False, True])
def test_catch_up_with_discarded_changes_protects_them_again(store, cluster, is_held):
    store.build_version("v2", replace(CATALOG, vectors=-CATALOG.vectors, space="model-b"))
    cluster.run_command("rollout", "v2", "--hold")
    roll_out_upsert(cluster, "u1", "v2", (NO_ROWS, [7]), "--hold")
    cluster.run_command("activate", "u1")
    roll_out_upsert(cluster, "u2", "u1", (NO_ROWS, [8]))
    cluster.run_command("rollback", "--past-upserts", "--discard-upserts")
    cluster.run_command("retire")
    if is_held:
        cluster.run_command("rollout", "v2", "--hold")
    roll_out_upsert(cluster, "retry", "v2", (NO_ROWS, [7, 8]), "--hold" if is_held else "--force")
    cluster.run_command("activate", "retry")
    assert "deleted 2 items" in run_refused_command(cluster, "rollback")


def test_return_to_upserts_that_the_active_version_includes_can_be_rolled_back(store, cluster):
    roll_out_upsert(cluster, "u1", "v1", (NO_ROWS, [7]))
    catalog = store.versions["u1"].catalog
    for name in ["v2", "v3"]:
        store.build_version(name, replace(catalog, vectors=-catalog.vectors, space="model-b"))
        cluster.run_command("rollout", name)
    cluster.run_command("rollout", "u1", "--force", "--discard-upserts")
    cluster.run_command("rollback")


def test_gc_works_after_a_rollback_whose_predecessor_it_has_deleted(store, cluster):
    for seed, name in enumerate(["v2", "v3"], 1):
        vectors = make_catalog(ITEM_COUNT, seed=seed).vectors
        store.build_version(name, replace(CATALOG, vectors=vectors, space=name))
        cluster.run_command("rollout", name, "--accept-content-change")
    collect_garbage(cluster)
    assert not (store.path / "manifests/v1.json").exists()
    cluster.run_command("rollback")
    collect_garbage(cluster)


def test_rollbacks_between_versions_with_the_same_changes_need_no_flag(store, cluster):
    roll_out_upsert(cluster, "u1", "v1", (NO_ROWS, [7]))
    store.build_version("v2", replace(store.versions["u1"].catalog, space="model-b"))
    cluster.run_command("rollout", "v2")
    for name in ["v2", "u1", "v2", "u1"]:
        cluster.run_command("rollback", f"--from={name}")


@pytest.mark.parametrize("arguments", [[], ["v2"], ["misspelt"]])
def test_rollback_after_a_refused_activation_keeps_the_upsert(store, cluster, arguments):
    roll_out_upsert(cluster, "u1", "v1", (NO_ROWS, [7]))
    store.build_version("v2", replace(CATALOG, space="model-b"))
    cluster.run_command("rollout", "v2", "--hold")
    cluster.run_command("activate", *arguments, expected_status=1)
    assert "activated nothing" in cluster.run_command("rollback", expected_status=1).stderr


def build_version(store, name, *arguments, **options):
    lockstep.build_version(store.uri, name, *arguments, binary=BINARY, **options)


def build_priced_export(store, name, space, price):
    columns = {"attributes": {"price": [price] * ITEM_COUNT}, "tag_fields": ["stock"]}
    tags = [[f"stock={name}"]] * 2 + [["stock=yes"]] * (ITEM_COUNT - 2)
    build_version(store, name, space, CATALOG.vectors, tags=tags, **columns)


@pytest.mark.parametrize("field", ["price", "tag", "vector"])
def test_return_protects_upserts_of_values_that_differ_between_builds(store, start_cluster, field):
    build_priced_export(store, "v1", "a", 100)
    build_priced_export(store, "v2", "b", 101)
    changes = {
        "price": {"attributes": {"price": [140]}},
        "tag": {"tags": [["stock=no"]]},
        "vector": {"space": "b", "vectors": -FIRST_ROW.vectors},
    }[field]
    for item_id, (name, base) in enumerate([("u1", "v2"), ("u2", "u1")]):
        build_version(store, name, base=base, upsert=True, ids=[item_id], **changes)
    cluster = start_cluster()
    for name in ["v1", "v2", "u1", "u2"]:
        cluster.run_command("rollout", name, "--accept-content-change")
    cluster.run_command("rollback", "--past-upserts", "--discard-upserts")
    cluster.run_command("rollout", "u2", "--force", "--accept-content-change")
    assert "2 upserts" in run_refused_command(cluster, "rollback", "--from=u2")


def test_value_that_upserts_restored_does_not_block_rollback_of_a_catch_up(store, start_cluster):
    for name, price in [("v0", 100), ("v1", 100), ("v2", 105)]:
        build_priced_export(store, name, "a", price)
    for name, base, item_id, price in [
        ("u1", "v0", 0, 80),
        ("u2", "u1", 0, 100),
        ("u3", "v1", 1, 90),
        ("catch-up", "v2", 1, 90),
    ]:
        changes = {"ids": [item_id], "attributes": {"price": [price]}}
        build_version(store, name, base=base, upsert=True, **changes)
    cluster = start_cluster()
    for name in ["v0", "u1", "u2", "v1", "u3"]:
        cluster.run_command("rollout", name)
    for name in ["v2", "catch-up"]:
        cluster.run_command("rollout", name, "--hold", "--accept-content-change")
    cluster.run_command("activate", "catch-up")
    cluster.run_command("rollback")
    assert get_active_version(cluster) == "u3"


def start_cluster_with_an_earlier_log(store, start_cluster, ids=None):
    """A rollout compares the upserts of its version only if an earlier version had upserts."""
    options = {"ids": ids, "attributes": {"rank": [0] * ITEM_COUNT}}
    build_version(store, "v0", "a", CATALOG.vectors, **options)
    item = {"ids": [0] if ids is None else ids[:1], "attributes": {"rank": [1]}}
    build_version(store, "u0", base="v0", upsert=True, **item)
    cluster = start_cluster()
    for name in ["v0", "u0"]:
        cluster.run_command("rollout", name)
    return cluster


def activate_catch_up(cluster, base_name, name):
    for version in [base_name, name]:
        cluster.run_command("rollout", version, "--hold", "--accept-content-change")
    cluster.run_command("activate", name)


def make_fields(row_count, **attributes):
    tags = [[f"age={attributes.pop('age')}"]] * row_count if "age" in attributes else None
    columns = {name: [value] * row_count for name, value in attributes.items()}
    return {"attributes": columns, "tags": tags}


@pytest.mark.parametrize(
    ("new_fields", "has_string_ids"),
    [({"rank": 2}, False), ({"rank": 2}, True), ({"size": 2}, False), ({"age": 2}, False)],
    ids=["recomputed", "string_ids", "new", "tag"],
)
def test_rollback_of_a_catch_up_with_a_recomputed_attribute_is_accepted(
    store, start_cluster, new_fields, has_string_ids
):
    ids = [f"item-{row}" if has_string_ids else row for row in range(ITEM_COUNT + 1)]
    old_fields = {"rank": 1, "age": 1}
    for base, name, fields in [("v1", "u1", old_fields), ("v2", "c1", old_fields | new_fields)]:
        options = make_fields(ITEM_COUNT, **fields)
        build_version(store, base, "a", CATALOG.vectors, ids=ids[:-1], **options)
        # One item is replaced, and one is added.
        options = make_fields(2, **{field: 10 * value for field, value in fields.items()})
        options |= {"base": base, "upsert": True, "ids": ids[-2:]}
        build_version(store, name, "a", -CATALOG.vectors[:2], **options)
    cluster = start_cluster_with_an_earlier_log(store, start_cluster, ids[:-1])
    for name in ["v1", "u1"]:
        cluster.run_command("rollout", name)
    activate_catch_up(cluster, "v2", "c1")
    cluster.run_command("rollback")
    assert get_active_version(cluster) == "u1"


@pytest.mark.parametrize(("item_id", "price"), [(5, 70), (ITEM_COUNT, 70), (6, 90)])
def test_catch_up_with_a_change_that_the_rollback_target_lacks_is_protected(
    store, start_cluster, item_id, price
):
    for base, rank in [("v1", 1), ("v2", 2)]:
        options = make_fields(ITEM_COUNT, rank=rank, price=100)
        build_version(store, base, "a", CATALOG.vectors, **options)
    for name, base, rank in [("u1", "v1", 1), ("c1", "v2", 2)]:
        options = make_fields(2, rank=rank, price=90) | {"base": base, "upsert": True}
        build_version(store, name, "a", -CATALOG.vectors[:2], ids=[5, ITEM_COUNT], **options)
    build_version(store, "c2", base="c1", upsert=True, ids=[item_id], **make_fields(1, price=price))
    cluster = start_cluster_with_an_earlier_log(store, start_cluster)
    for name in ["v1", "u1"]:
        cluster.run_command("rollout", name)
    for name in ["v2", "c1"]:
        cluster.run_command("rollout", name, "--hold", "--accept-content-change")
    cluster.run_command("rollout", "c2", "--hold", "--accept-content-change")
    cluster.run_command("activate", "c2")
    assert "2 upserts" in run_refused_command(cluster, "rollback")


@pytest.mark.parametrize("discards_upsert", [False, True])
def test_rollback_of_the_second_attempt_at_a_space_protects_only_discarded_vectors(
    store, cluster, discards_upsert
):
    roll_out_upsert(cluster, "u1", "v1", CHANGES["1 of 1 replaced"])
    row = replace(FIRST_ROW, space="model-b")
    for name in ["v2", "v3"]:
        store.build_version(name, replace(CATALOG, vectors=-CATALOG.vectors, space="model-b"))
    build_upsert(store, "c1", store.versions["v2"], row)
    activate_catch_up(cluster, "v2", "c1")
    if discards_upsert:
        row = replace(row, vectors=np.roll(row.vectors, 1))
        roll_out_upsert(cluster, "u2", "c1", (row, []))
    cluster.run_command("rollback", "--past-upserts", "--discard-upserts")
    cluster.run_command("retire")
    build_upsert(store, "c2", store.versions["v3"], row)
    activate_catch_up(cluster, "v3", "c2")
    if discards_upsert:
        assert "1 upsert" in run_refused_command(cluster, "rollback")
    else:
        cluster.run_command("rollback")
        assert get_active_version(cluster) == "u1"


def test_return_protects_a_recomputed_attribute_that_a_refresh_discarded(store, start_cluster):
    build_version(
        store, "v1", "a", CATALOG.vectors, shard_count=2, **make_fields(ITEM_COUNT, rank=1)
    )
    rows = np.flatnonzero(lockstep.get_default_shards(CATALOG.ids, 2) == 0).tolist()
    build_version(store, "u1", base="v1", upsert=True, ids=rows[1:2], **make_fields(1, rank=5))
    options = make_fields(len(rows), rank=2) | {"base": "u1", "refresh_shards": [0]}
    build_version(store, "refresh", "a", CATALOG.vectors[rows], ids=rows, **options)
    cluster = start_cluster_with_an_earlier_log(store, start_cluster)
    for arguments in [["v1"], ["u1"], ["refresh", "--discard-upserts"], ["u1", "--force"]]:
        cluster.run_command("rollout", *arguments)
    assert "1 upsert" in run_refused_command(cluster, "rollback", "--from=u1")


def build_rank_upsert(store, name, base, rank, item_id=5):
    build_version(store, name, base=base, upsert=True, ids=[item_id], **make_fields(1, rank=rank))


def build_ranked_export(store, name, rank, item_rank):
    ranks = [item_rank if row == 5 else rank for row in range(ITEM_COUNT)]
    build_version(store, name, "a", CATALOG.vectors, attributes={"rank": ranks})


@pytest.mark.parametrize(
    "commands",
    [
        ["rollback", "rollback --past-upserts --from=v2", "rollout u2 --force"],
        ["rollout v2 --discard-upserts", "rollout u1 --force", "rollout u3 --force"],
        ["rollout v3", "rollout u1 --force --discard-upserts", "rollout u2 --force"],
    ],
    ids=["rollback", "rollout_of_the_base", "discard_of_an_export"],
)
def test_return_protects_a_withdrawn_upsert_of_a_recomputed_attribute(
    store, start_cluster, commands
):
    for name, rank, item_rank in [("v1", 1, 1), ("v2", 2, 80), ("v3", 3, 70)]:
        build_ranked_export(store, name, rank, item_rank)
    for name, base, rank in [("u1", "v1", 90), ("u2", "v2", 70), ("u3", "u2", 60)]:
        build_rank_upsert(store, name, base, rank)
    cluster = start_cluster()
    for name in ["v1", "u1", "v2", "u2"]:
        cluster.run_command("rollout", name)
    for command in commands:
        cluster.run_command(*command.split())
    run_refused_command(cluster, "rollback")


@pytest.mark.parametrize("figure", CHANGES)
def test_return_protects_the_first_upsert_of_a_cluster_after_its_rollback(store, cluster, figure):
    store.build_version("v2", replace(CATALOG, vectors=-CATALOG.vectors, space="model-b"))
    cluster.run_command("rollout", "v2")
    rows, deleted_ids = CHANGES[figure]
    rows = replace(rows, vectors=-rows.vectors, space="model-b")
    roll_out_upsert(cluster, "u1", "v2", (rows, deleted_ids))
    cluster.run_command("rollback")
    cluster.run_command("rollback", "--past-upserts", "--from=v2")
    cluster.run_command("rollout", "u1", "--force")
    assert "1 upsert" in run_refused_command(cluster, "rollback")


def test_catch_up_that_replaces_the_value_of_the_rollback_target_is_protected(store, start_cluster):
    for base, name, rank, item_rank, new_rank in [("v1", "u1", 1, 1, 90), ("v2", "c1", 2, 90, 70)]:
        build_ranked_export(store, base, rank, item_rank)
        build_rank_upsert(store, name, base, new_rank)
    cluster = start_cluster_with_an_earlier_log(store, start_cluster)
    for name in ["v1", "u1"]:
        cluster.run_command("rollout", name)
    activate_catch_up(cluster, "v2", "c1")
    assert "1 upsert" in run_refused_command(cluster, "rollback")


def test_withdrawn_upsert_blocks_neither_exports_nor_the_rollback_of_a_catch_up(
    store, start_cluster
):
    for name, rank in [("v1", 1), ("v2", 2), ("v3", 1)]:
        build_ranked_export(store, name, rank, rank + 10 * int(name[1]))
    build_rank_upsert(store, "withdrawn", "v1", 99, item_id=6)
    build_rank_upsert(store, "u3", "v3", 90)
    cluster = start_cluster()
    for name in ["v1", "withdrawn"]:
        cluster.run_command("rollout", name)
    cluster.run_command("rollback")
    # Item 6 returns in v3 to the rank that the withdrawn upsert replaced.
    for name in ["v2", "v3", "u3"]:
        cluster.run_command("rollout", name)
    collect_garbage(cluster)
    assert not (store.path / "manifests/withdrawn.json").exists()
    build_ranked_export(store, "v4", 4, 44)
    build_rank_upsert(store, "c4", "v4", 70)
    activate_catch_up(cluster, "v4", "c4")
    cluster.run_command("rollback")
    assert get_active_version(cluster) == "u3"


@pytest.mark.parametrize("tag_fields", [[], ["stock", "*"]])
def test_old_value_of_one_tag_field_is_refused(store, start_cluster, tag_fields):
    def build_export(name, *first_tags):
        tags = [*first_tags, *CATALOG.tags[3:]]
        build_version(store, name, "a", CATALOG.vectors, tags=tags, tag_fields=["stock", "age"])

    old_tags = [["stock=yes"], [], ["listed", "red"]]
    new_tags = [["stock=no"], ["stock=no"], ["blue"]]
    build_export("v1", *([*tags, "age=1"] for tags in old_tags))
    upsert_tags = new_tags if tag_fields else [[*tags, "age=1"] for tags in new_tags]
    options = {"ids": [0, 1, 2], "tags": upsert_tags, "tag_fields": tag_fields}
    build_version(store, "u1", base="v1", upsert=True, **options)
    cluster = start_cluster()
    for name in ["v1", "u1"]:
        cluster.run_command("rollout", name)
    build_export("stale", *([*tags, "age=2", "popular"] for tags in old_tags))
    assert "3 of 3 replaced" in run_refused_command(cluster, "rollout", "stale")
    build_export("newer", ["stock=no", "age=2"], ["stock=low", "age=1"], ["green"])
    cluster.run_command("rollout", "newer")


def test_last_vector_of_a_space_is_no_old_value_after_another_space(store, cluster):
    rows = CATALOG.select_rows(np.arange(1, 3))
    roll_out_upsert(cluster, "u1", "v1", (replace(rows, vectors=-rows.vectors), [0]))
    roll_out_upsert(cluster, "u2", "u1", (CATALOG.select_rows(np.arange(2)), []))
    current = store.versions["u2"].catalog
    store.build_version("v2", replace(current, vectors=-current.vectors, space="model-b"))
    cluster.run_command("rollout", "v2")
    store.build_version("stale", CATALOG)
    assert "1 of 3 replaced" in run_refused_command(cluster, "rollout", "stale")
    store.build_version("current", current)
    cluster.run_command("rollout", "current", "--dry-run")


@pytest.mark.parametrize("deleted_id", COLLIDING_IDS)
def test_string_ids_with_one_hash_are_different_items(store, start_cluster, deleted_id):
    ids = [*COLLIDING_IDS, *(f"item-{row}" for row in range(2, ITEM_COUNT))]

    def build_export(name, omitted_id):
        rows = [row for row in range(ITEM_COUNT) if ids[row] != omitted_id]
        build_version(store, name, "a", CATALOG.vectors[rows], ids=[ids[row] for row in rows])

    build_export("v1", None)
    build_version(store, "u1", base="v1", upsert=True, delete_ids=[deleted_id])
    cluster = start_cluster()
    for name in ["v1", "u1"]:
        cluster.run_command("rollout", name)
    build_export("stale", *set(COLLIDING_IDS) - {deleted_id})
    assert "1 of 1 deleted" in run_refused_command(cluster, "rollout", "stale")
    build_export("current", deleted_id)
    cluster.run_command("rollout", "current")
