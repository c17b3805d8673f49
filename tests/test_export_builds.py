"""What a build records about its export: the log position, the probes and the tag fields."""

import base64
from dataclasses import replace

import lockstep
import numpy as np
import pytest
from harness import make_catalog, make_queries, run_lockstep
from harness.binary import BINARY
from harness.item_model import SHARD_COUNT, make_delete, make_item_model, make_put, make_update
from harness.shop import COLLIDING_IDS
from harness.store import read_manifest

CATALOG = make_catalog(600)
PROBES = make_queries(10, seed=1)
OTHER_PROBES = make_queries(10, seed=2)
SMALL_CLUSTER = {"nodes": 1, "replicas": 1, "routers": 1}


@pytest.fixture
def save_probes(tmp_path):
    """Returns a function that writes each of its arrays to a file, and returns the paths."""

    def save_arrays(*arrays):
        paths = [tmp_path / f"probes-{index}.npy" for index in range(len(arrays))]
        for path, array in zip(paths, arrays, strict=True):
            np.save(path, array)
        return paths

    return save_arrays


def list_positions(store, name, field="log_position"):
    return [int(segment[field]) for segment in read_manifest(store, name)["segments"]]


def test_probes_of_several_workers_must_agree(store, save_probes):
    for arrays in [[PROBES], [PROBES, 1.005 * PROBES], [np.tile(PROBES, (40, 1))]]:
        store.build_version("v1", CATALOG, probes=save_probes(*arrays))
        assert base64.b64decode(read_manifest(store, "v1")["probes"]) == PROBES.tobytes()
    for arrays, message in [
        ([PROBES, OTHER_PROBES], "probes-1.npy does not match"),
        ([np.concatenate([PROBES, PROBES, OTHER_PROBES])], "probe 20 differs"),
        ([PROBES[:7]], "7 distinct vectors"),
        ([PROBES[:, :16]], "has dimension 16"),
    ]:
        result = store.run_build("v2", CATALOG, probes=save_probes(*arrays), expected_status=1)
        assert message in result.stderr
    assert not (store.path / "manifests/v2.json").exists()


def test_refresh_needs_the_probes_of_its_base(store, save_probes):
    store.build_version("v1", CATALOG, probes=save_probes(PROBES))
    rows = CATALOG.select_rows(np.flatnonzero(CATALOG.shards == 0))
    is_other = (np.arange(len(rows.ids)) % 5 == 0)[:, None]
    mixed = replace(rows, vectors=np.where(is_other, rows.vectors[:, ::-1], rows.vectors))
    flags = {"base": "v1", "refresh_shards": 0}
    for arrays, message in [
        ([], "--probes is required"),
        ([OTHER_PROBES], "another encoder"),
        ([PROBES, OTHER_PROBES], "another encoder"),
        ([np.concatenate([PROBES, OTHER_PROBES])], "another encoder"),
    ]:
        options = {"probes": save_probes(*arrays), "trust_space": True, "expected_status": 1}
        assert message in store.run_build("v2", mixed, **options, **flags).stderr
    # Probes verify the space where no id is common.
    store.run_build("v2", replace(rows, ids=rows.ids + 10**6), probes=save_probes(PROBES), **flags)
    assert read_manifest(store, "v2")["probes"] == read_manifest(store, "v1")["probes"]


def test_refresh_inherits_the_build_id_and_the_tag_fields(store):
    catalog = replace(CATALOG, tags=[["size=1", "topic=7", "sale"]] * 600)
    flags = {"tag_field": "brand", "derived_tag_field": "topic"}
    base = store.build_version("v1", catalog, **flags)
    store.build_version("copy", catalog, **flags)
    store.build_refresh("v2", base, replace(catalog, tags=[["color=red"]] * 600), [0])
    store.run_rebuild("rebuilt", "v2")
    first, copy, refresh, rebuilt = (
        read_manifest(store, name) for name in ("v1", "copy", "v2", "rebuilt")
    )
    assert first["build_id"] == refresh["build_id"] != copy["build_id"]
    assert first["tag_fields"] == ["brand", "size", "topic"]
    for manifest in (refresh, rebuilt):
        assert manifest["tag_fields"] == ["brand", "color", "size", "topic"]
        assert manifest["derived_tag_fields"] == ["topic"]
    result = store.run_build("v3", catalog, derived_tag_field="topic=7", expected_status=2)
    assert "expected the NAME" in result.stderr


def test_number_of_found_tag_fields_is_bounded(store):
    tags = [[f"https://shop/{row}?page=1", "zone=eu"] for row in range(600)]
    store.build_version("v1", replace(CATALOG, tags=tags), tag_field="zone")
    fields = read_manifest(store, "v1")["tag_fields"]
    assert (len(fields), fields[-1]) == (256, "zone")


def test_position_must_be_one_of_the_named_cluster(store, start_cluster):
    model = make_item_model(300)
    model.build_export(store, "v1")
    result = store.run_build("v2", CATALOG, log_position=1, expected_status=1)
    assert "ends at 0" in result.stderr
    first, second = (start_cluster(cluster_name=name, **SMALL_CLUSTER) for name in ("a", "b"))
    for cluster in (first, second):
        cluster.run_command("rollout", "v1")
    model.write_changes(first, make_delete(1))
    for item_id in range(model.log_position):
        model.copy().write_changes(second, make_delete(item_id))
    result = store.run_build("v2", CATALOG, log_position=10**6, cluster_name="a", expected_status=1)
    assert "`lockstep log-position`" in result.stderr

    model.build_export(store, "v2", cluster_name="a")
    assert (
        "--log-position of cluster" in second.run_command("rollout", "v2", expected_status=1).stderr
    )
    with pytest.raises(AssertionError, match="other shards have log positions of cluster"):
        model.build_export(store, "v3", base="v2", refresh_shards=[0], cluster_name="b")
    first.run_command("rollout", "v2")
    model.check_cluster(first, "v2")


@pytest.mark.parametrize("has_string_ids", [False, True], ids=["integers", "strings"])
def test_refreshes_and_rebuilds_of_assigned_shards_keep_each_written_item_once(
    store, start_cluster, has_string_ids
):
    model = make_item_model(600, has_string_ids)
    assignment = {item_id: row % SHARD_COUNT for row, item_id in enumerate(model.items)}
    model.build_export(store, "v0", assignment=assignment)
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run_command("rollout", "v0")
    new_ids = [f"new-{row}" if has_string_ids else str(10**6 + row) for row in range(36)]
    assignment |= {item_id: row % SHARD_COUNT for row, item_id in enumerate(new_ids)}
    model.write_changes(cluster, *(make_put(name, 10**6 + row) for row, name in enumerate(new_ids)))

    positions = [0] * SHARD_COUNT
    for shard in range(3):
        positions[shard] = model.log_position
        name = f"v{shard + 1}"
        model.build_export(
            store, name, assignment=assignment, base=f"v{shard}", refresh_shards=[shard]
        )
        model.write_changes(cluster, make_delete(new_ids[shard]))
        model.write_changes(cluster, *(make_update(name, price=shard + 0.5) for name in new_ids))
        cluster.run_command("rollout", name)
        model.check_cluster(cluster, name)
    assert list_positions(store, "v3") == positions

    # A refresh removes an item of its base's segment, whose put is still in the log.
    del model.items[new_ids[SHARD_COUNT]]
    model.build_export(store, "v4", assignment=assignment, base="v3", refresh_shards=[0])
    store.run_rebuild("rebuilt", "v4")
    for field in ("log_position", "absent_log_position"):
        assert list_positions(store, "rebuilt", field) == list_positions(store, "v4", field)
    for name in ("v4", "rebuilt"):
        cluster.run_command("rollout", name)
        model.check_cluster(cluster, name)
    model.write_changes(cluster, make_put(new_ids[SHARD_COUNT], 7))
    model.check_cluster(cluster, "rebuilt")


@pytest.mark.parametrize("has_string_ids", [False, True], ids=["integers", "strings"])
def test_refresh_of_assigned_shards_changes_no_item_of_other_shards(
    store, start_cluster, has_string_ids
):
    model = make_item_model(600, has_string_ids)
    assignment = {item_id: row % SHARD_COUNT for row, item_id in enumerate(model.items)}
    model.build_export(store, "v0", assignment=assignment)
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run_command("rollout", "v0")
    # A full build repairs some faulty puts.
    new_ids = [f"new-{row}" if has_string_ids else str(10**6 + row) for row in range(36)]
    model.write_changes(cluster, *(make_put(name, 10**6 + row) for row, name in enumerate(new_ids)))
    for item_id in new_ids:
        del model.items[item_id]
    model.build_export(store, "v1", assignment=assignment)
    cluster.run_command("rollout", "v1")

    # Two items of shard 0 are listed again, and now belong to shard 1.
    relisted_id, replaced_id, *deleted_ids = list(assignment)[::SHARD_COUNT][:20]
    model.write_changes(cluster, *map(make_delete, [relisted_id, *deleted_ids]))
    model.write_changes(cluster, make_put(relisted_id, 7), make_put(replaced_id, 8))
    assignment |= {relisted_id: 1, replaced_id: 1}
    flags = {"assignment": assignment, "base": "v1", "refresh_shards": [0]}
    model.build_export(store, "current", **flags)
    model.build_export(store, "low-position", log_position=0, **flags)
    store.run_rebuild("rebuilt", "low-position")
    model.build_export(store, "moved", assignment=assignment, base="current", refresh_shards=[1])
    for name in ("current", "moved", "low-position", "rebuilt"):
        cluster.run_command("rollout", name, "--force")
        model.check_cluster(cluster, name)


def test_strings_with_one_hash_must_be_assigned_to_one_shard(store):
    def build_version(shards):
        options = {"ids": COLLIDING_IDS, "shard_assignment": shards, "shard_count": 2}
        lockstep.build_version(store.uri, "v1", "a", PROBES[:2], binary=BINARY, **options)

    with pytest.raises(lockstep.BuildError, match=f"{COLLIDING_IDS[0]}.* in shard 0.*same hash"):
        build_version([0, 1])
    build_version([1, 1])


@pytest.mark.parametrize(
    ("flag", "replacement"),
    [
        ("--upsert", "`lockstep write`"),
        ("--delete-ids=ids.npy", "`lockstep write`"),
        ("--max-merged-shards=1", "`lockstep write`"),
        ("--sharding=cells", "hashed shards"),
    ],
)
def test_removed_flag_names_its_replacement(store, flag, replacement):
    arguments = [f"--store={store.uri}", "--version=v2", "--base=v1", flag]
    error = run_lockstep("build", *arguments, expected_status=2).stderr
    assert error.startswith(flag.split("=")[0]) and replacement in error
