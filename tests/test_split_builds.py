"""The steps of a split build must agree on their attempt, their flags and their input."""

import json
import os
from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog, make_queries, run_lockstep
from harness.binary import format_flags
from harness.store import read_manifest
from harness.write_calls import send_write

CATALOG = make_catalog(6000, ids=np.arange(6000) + 10**6, tags=[["shoes"]] * 6000)
OTHER_MODEL = replace(CATALOG, vectors=make_catalog(6000, seed=1).vectors)
SAMPLE = CATALOG.select_rows(np.arange(0, 6000, 7))


def run_prepare(store, catalog=CATALOG, query_count=50, **flags):
    flags |= {"step": "prepare", "shards": 6, "total_items": 6000}
    return store.run_build("v1", catalog, make_queries(query_count), **flags)


def run_worker(store, catalog, shards, **flags):
    return store.run_build("v1", catalog, step="shards", only_shards=shards, **flags)


def run_publish(store, expected_status=0, **flags):
    flags |= {"store": store.uri, "version": "v1", "step": "publish"}
    return run_lockstep("build", *format_flags(flags), expected_status=expected_status)


def test_part_of_an_abandoned_attempt_is_not_published(store):
    run_prepare(store)
    run_worker(store, CATALOG.perturb_shards([0]), "0")
    part_path = store.path / "builds/v1/shard-0.json"
    late_part = part_path.read_bytes()
    run_prepare(store)
    run_worker(store, CATALOG, "0-5")
    part_path.write_bytes(late_part)
    assert "shards 0 of" in run_publish(store, 1).stderr
    run_worker(store, CATALOG, "0")
    run_publish(store)
    store.build_version("v1", CATALOG, make_queries(50))


@pytest.mark.parametrize(
    ("field", "flag"), [("ids", "--ids"), ("tags", "--tags"), ("shards", "--shard-assignment")]
)
def test_worker_needs_the_files_of_prepare(store, field, flag):
    run_prepare(store)
    result = run_worker(store, replace(CATALOG, **{field: None}), "0-5", expected_status=1)
    assert f"{flag} is required" in result.stderr


def test_worker_needs_the_space_of_prepare(store):
    run_prepare(store, SAMPLE)
    shard_rows = np.flatnonzero(CATALOG.shards == 2)
    result = run_worker(store, OTHER_MODEL.select_rows(shard_rows), "2", expected_status=1)
    assert "is in another space" in result.stderr
    run_worker(store, CATALOG.perturb_shards(range(6)), "0-5")
    run_publish(store)


@pytest.mark.parametrize("row_count", [4, 20])
def test_worker_with_a_small_shard_needs_the_space_of_prepare(store, row_count):
    rows = np.arange(6000)
    catalog = replace(CATALOG, shards=np.where(rows < row_count, 0, 1 + rows % 5))
    run_prepare(store, catalog)
    other_rows = replace(OTHER_MODEL, shards=catalog.shards).select_rows(rows[:row_count])
    assert "is in another space" in run_worker(store, other_rows, "0", expected_status=1).stderr
    run_worker(store, catalog.select_rows(rows[:row_count]), "0")


def test_each_shard_of_a_worker_needs_the_space_of_prepare(store):
    run_prepare(store)
    vectors = np.where((CATALOG.shards == 2)[:, None], OTHER_MODEL.vectors, CATALOG.vectors)
    result = run_worker(store, replace(CATALOG, vectors=vectors), "0-5", expected_status=1)
    assert "is in another space" in result.stderr


@pytest.mark.parametrize(
    ("catalog", "flags", "message"),
    [
        (replace(CATALOG, ids=None), {}, "with and without --ids"),
        (CATALOG, {"tag_field": "brand"}, "different values of --tag-field"),
        (OTHER_MODEL, {}, "shard 4 are in another space"),
    ],
)
def test_workers_must_agree_if_prepare_had_only_vectors(store, catalog, flags, message):
    run_prepare(store, replace(SAMPLE, ids=None, tags=None, shards=None))
    run_worker(store, CATALOG, "0-3")
    run_worker(store, catalog, "4-5", **flags)
    assert message in run_publish(store, 1).stderr
    run_worker(store, CATALOG, "4-5")
    run_publish(store)
    store.build_version("v1", CATALOG, make_queries(50))


ROTATION = np.linalg.qr(np.random.default_rng(0).standard_normal((32, 32)))[0].astype(np.float32)


def select_shards(catalog, shards):
    return catalog.select_rows(np.flatnonzero(np.isin(catalog.shards, shards)))


@pytest.mark.parametrize("metric", ["dot", "cosine", "l2"])
@pytest.mark.parametrize("sample", [SAMPLE, CATALOG], ids=["sample", "whole"])
@pytest.mark.parametrize("other_shards", [[3, 4, 5], [4]], ids=["all_shards", "one_shard"])
def test_split_build_with_disjoint_rows_of_two_models_is_not_activated(
    store, metric, sample, other_shards
):
    run_prepare(store, replace(sample, ids=None, shards=None), metric=metric)
    run_worker(store, select_shards(CATALOG, [0, 1, 2]), "0-2")
    is_other = np.isin(CATALOG.shards, other_shards)[:, None]
    vectors = np.where(is_other, CATALOG.vectors @ ROTATION, CATALOG.vectors)
    rows = select_shards(replace(CATALOG, vectors=vectors), [3, 4, 5])
    assert "another space" in run_worker(store, rows, "3-5", expected_status=1).stderr
    assert "shards 3,4,5 of" in run_publish(store, 1).stderr
    run_worker(store, select_shards(CATALOG, [3, 4, 5]), "3-5")
    run_publish(store)


@pytest.mark.parametrize("placeholder", [0, 1])
def test_placeholder_vectors_do_not_link_two_models(store, placeholder):
    def add_placeholders(catalog):
        is_missing = (catalog.ids % 5 == 0)[:, None]
        return replace(catalog, vectors=np.where(is_missing, placeholder, catalog.vectors))

    run_prepare(store, replace(add_placeholders(SAMPLE), ids=None, shards=None))
    rows = select_shards(add_placeholders(OTHER_MODEL), [0])
    assert "another space" in run_worker(store, rows, "0", expected_status=1).stderr
    run_worker(store, select_shards(add_placeholders(CATALOG), [0]), "0")


@pytest.mark.parametrize("has_ids", [False, True])
def test_sample_from_an_older_run_of_the_model_needs_ids_or_trust_space(store, has_ids):
    noise = make_catalog(len(SAMPLE.ids), seed=2).vectors
    vectors = (SAMPLE.vectors + 0.02 * noise).astype(np.float16)
    vectors[::5] = noise[::5]
    ids = SAMPLE.ids if has_ids else None
    run_prepare(store, replace(SAMPLE, vectors=vectors.astype(np.float32), ids=ids, shards=None))
    flags = {} if has_ids else {"trust_space": True}
    if not has_ids:
        result = run_worker(store, select_shards(CATALOG, [0]), 0, expected_status=1)
        assert "--trust-space" in result.stderr
    for shard in range(6):
        run_worker(store, select_shards(CATALOG, [shard]), shard, **flags)
    run_publish(store)


@pytest.mark.parametrize("has_ids", [False, True])
def test_worker_without_items_of_the_sample_needs_trust_space(store, has_ids):
    sample = select_shards(SAMPLE, [0, 1, 2])
    run_prepare(store, replace(sample, ids=sample.ids if has_ids else None, shards=None))
    run_worker(store, CATALOG, "0-4")
    rows = select_shards(CATALOG, [5])
    assert "--trust-space" in run_worker(store, rows, "5", expected_status=1).stderr
    run_worker(store, rows, "5", trust_space=True)
    run_publish(store)


@pytest.mark.parametrize("has_ids", [False, True])
@pytest.mark.parametrize("layout", ["assigned", "hashed"])
def test_whole_file_with_some_rows_of_another_model_is_refused(store, layout, has_ids):
    catalog = CATALOG if layout == "assigned" else replace(CATALOG, shards=None)
    other_vectors = OTHER_MODEL.vectors if layout == "assigned" else CATALOG.vectors @ ROTATION
    vectors = np.where((CATALOG.shards == 5)[:, None], other_vectors, CATALOG.vectors)
    run_prepare(store, replace(SAMPLE, ids=SAMPLE.ids if has_ids else None, shards=None))
    run_worker(store, catalog, "0-2")
    result = run_worker(
        store, replace(catalog, vectors=vectors), "3-5", expected_status=int(has_ids)
    )
    assert "in another space" in (result if has_ids else run_publish(store, 1)).stderr


@pytest.mark.parametrize("has_ids", [False, True], ids=["sample_without_ids", "sample_with_ids"])
@pytest.mark.parametrize("layout", ["assigned", "hashed"])
@pytest.mark.parametrize(
    "is_other",
    [CATALOG.shards == 5, (CATALOG.shards == 5) & (np.arange(6000) < 4000), np.arange(6000) == 7],
    ids=["one_shard", "part_of_a_shard", "one_row"],
)
def test_file_with_some_rows_of_another_model_is_refused_by_its_probes(
    store, tmp_path, is_other, layout, has_ids
):
    probes = make_queries(8)
    paths = [tmp_path / "probes.npy", tmp_path / "other-probes.npy"]
    np.save(paths[0], probes)
    np.save(paths[1], probes @ ROTATION)
    catalog = CATALOG if layout == "assigned" else replace(CATALOG, shards=None)
    vectors = np.where(is_other[:, None], CATALOG.vectors @ ROTATION, CATALOG.vectors)
    mixed = replace(catalog, vectors=vectors)
    sample = replace(SAMPLE, ids=SAMPLE.ids if has_ids else None, shards=None)
    run_prepare(store, sample, probes=paths[0])
    run_worker(store, catalog, "0-2", probes=paths[0])
    for flags, message in [({"probes": paths}, "another encoder"), ({}, "--probes is required")]:
        result = run_worker(store, mixed, "3-5", expected_status=1, trust_space=True, **flags)
        assert message in result.stderr
    assert "shards 3,4,5 of" in run_publish(store, 1).stderr
    run_worker(store, catalog, "3-5", probes=paths[0])
    run_publish(store)
    store.build_version("v1", catalog, make_queries(50), probes=paths[0])


def test_probes_verify_a_worker_without_items_of_the_sample(store, tmp_path):
    path = tmp_path / "probes.npy"
    np.save(path, make_queries(8))
    sample, rows = select_shards(SAMPLE, [0, 1, 2]), select_shards(CATALOG, [5])
    run_prepare(store, sample)
    assert "had none" in run_worker(store, rows, "5", probes=path, expected_status=1).stderr
    run_prepare(store, sample, probes=path)
    run_worker(store, rows, "5", probes=path)


def test_each_shard_has_the_log_position_of_its_step(store, start_cluster):
    store.build_version("v0", CATALOG)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v0")
    first, second = (
        send_write(cluster.routers[0], {"changes": [{"delete": {"id": str(item_id)}}]}).log_position
        for item_id in CATALOG.ids[:2]
    )
    run_prepare(store, log_position=first)
    run_worker(store, CATALOG, "0-2")
    assert "ends at" in run_worker(store, CATALOG, "3", log_position=999, expected_status=1).stderr
    run_worker(store, CATALOG, "3-5", log_position=second)
    assert f"shard 3 was built with {second}" in run_publish(store, 1, log_position=first).stderr
    run_publish(store)
    segments = read_manifest(store, "v1")["segments"]
    assert [int(segment["log_position"]) for segment in segments] == [first] * 3 + [second] * 3
    assert {int(segment["absent_log_position"]) for segment in segments} == {first}
    # The export has the first item after its deletion, and the second one before it.
    cluster.run_command("rollout", "v1")
    assert set(CATALOG.ids.tolist()) - set(cluster.search(make_queries(1)[0], 6000).ids) == {
        CATALOG.ids[1]
    }


@pytest.mark.parametrize("last_position", [None, 0])
def test_version_has_a_log_position_only_if_every_shard_has_one(store, last_position):
    run_prepare(store)
    run_worker(store, CATALOG, "0-2", log_position=0)
    run_worker(store, CATALOG, "3-5", log_position=last_position)
    run_publish(store)
    assert read_manifest(store, "v1")["has_log_position"] == (last_position == 0)


@pytest.mark.parametrize("has_ids", [False, True])
def test_workers_may_read_exports_in_which_some_items_changed(store, has_ids):
    vectors = np.where((CATALOG.ids % 5 == 0)[:, None], OTHER_MODEL.vectors, CATALOG.vectors)
    run_prepare(store, replace(SAMPLE, ids=SAMPLE.ids if has_ids else None, shards=None))
    run_worker(store, CATALOG, "0-2")
    run_worker(store, replace(CATALOG, vectors=vectors), "3-5")
    run_publish(store)


def test_trust_space_does_not_accept_workers_whose_common_ids_disagree(store):
    run_prepare(store, replace(SAMPLE, ids=None, shards=None))
    run_worker(store, CATALOG, "0-2")
    run_worker(store, OTHER_MODEL, "3-5", trust_space=True)
    assert "in another space" in run_publish(store, 1, trust_space=True).stderr


@pytest.mark.parametrize("has_ids", [False, True])
def test_workers_of_small_shards_are_compared_with_a_sample_without_shards(store, has_ids):
    rows = np.arange(6000)
    catalog = replace(CATALOG, shards=np.minimum(rows // 2, 5))
    run_prepare(store, replace(catalog, ids=catalog.ids if has_ids else None, shards=None))
    for shard in range(6):
        other_rows = select_shards(replace(catalog, vectors=OTHER_MODEL.vectors), [shard])
        assert "another space" in run_worker(store, other_rows, shard, expected_status=1).stderr
        run_worker(store, select_shards(catalog, [shard]), shard)
    run_publish(store)


def test_trust_space_of_publish_accepts_what_that_of_a_worker_does(store):
    is_other = (CATALOG.ids % 5 == 0)[:, None]
    mixed = replace(
        CATALOG, vectors=np.where(is_other, CATALOG.vectors @ ROTATION, CATALOG.vectors)
    )
    run_prepare(store, replace(SAMPLE, ids=None, shards=None))
    run_worker(store, CATALOG, "0-2")
    run_worker(store, OTHER_MODEL, "3-5")
    assert "--trust-space" not in run_publish(store, 1, trust_space=True).stderr
    run_worker(store, mixed, "3-5")
    assert "--trust-space" in run_publish(store, 1).stderr
    run_publish(store, trust_space=True)


def test_common_ids_of_one_shard_do_not_verify_another_shard(store):
    run_prepare(store, select_shards(SAMPLE, [0, 1, 2]))
    vectors = np.where((CATALOG.shards == 3)[:, None], OTHER_MODEL.vectors, CATALOG.vectors)
    rows = select_shards(replace(CATALOG, vectors=vectors), [2, 3])
    assert "--trust-space" in run_worker(store, rows, "2-3", expected_status=1).stderr
    run_worker(store, select_shards(CATALOG, [2, 3]), "2-3", trust_space=True)


@pytest.mark.parametrize("metric", ["dot", "cosine"])
@pytest.mark.parametrize("worker_shards", [range(6), [5]], ids=["whole", "part"])
def test_only_file_of_a_shard_with_some_rows_of_another_model_is_refused(
    store, worker_shards, metric
):
    is_other = (CATALOG.shards == 5) & (np.arange(6000) < 4000)
    vectors = np.where(is_other[:, None], CATALOG.vectors @ ROTATION, CATALOG.vectors)
    run_prepare(store, replace(SAMPLE, ids=None, shards=None), metric=metric)
    run_worker(store, select_shards(CATALOG, range(5)), "0-4")
    rows = select_shards(replace(CATALOG, vectors=vectors), worker_shards)
    run_worker(store, rows, ",".join(map(str, worker_shards)))
    assert f"{is_other[::7].sum()} of its 858 sampled vectors" in run_publish(store, 1).stderr
    run_worker(store, select_shards(CATALOG, worker_shards), ",".join(map(str, worker_shards)))
    run_publish(store)


@pytest.mark.parametrize("has_ids", [False, True])
def test_one_sampled_row_of_another_model_is_refused(store, has_ids):
    catalog = replace(CATALOG, ids=CATALOG.ids if has_ids else None, shards=None)
    vectors = CATALOG.vectors.copy()
    vectors[7] = OTHER_MODEL.vectors[7]
    run_prepare(store, replace(CATALOG.select_rows(np.arange(1000)), ids=None, shards=None))
    run_worker(store, replace(catalog, vectors=vectors), "0-5")
    error = run_publish(store, 1).stderr
    assert "1 of its" in error and "such as row 7;" in error
    run_worker(store, catalog, "0-5")
    run_publish(store)


def test_right_file_of_one_worker_does_not_verify_the_shards_of_another(store):
    # Only the sample of prepare has these rows of the mixed file.
    is_other = np.isin(CATALOG.ids, SAMPLE.ids[:40])
    vectors = np.where(is_other[:, None], CATALOG.vectors @ ROTATION, CATALOG.vectors)
    run_prepare(store, replace(SAMPLE, ids=None, shards=None))
    run_worker(store, CATALOG, "0")
    run_worker(store, replace(CATALOG, vectors=vectors), "1-5")
    assert "in another space" in run_publish(store, 1).stderr
    run_worker(store, CATALOG, "1-5")
    run_publish(store)


def test_whole_catalog_without_any_ids_is_compared_with_its_sample(store):
    catalog = replace(CATALOG, ids=None, shards=None)
    vectors = CATALOG.vectors.copy()
    vectors[-3:] = OTHER_MODEL.vectors[-3:]
    run_prepare(store, catalog)
    run_worker(store, replace(catalog, vectors=vectors), "0-5")
    assert "3 of its 6000 sampled vectors" in run_publish(store, 1).stderr
    run_worker(store, catalog, "0-5")
    run_publish(store)


def test_repeated_publish_renews_the_age_of_the_version(store):
    run_prepare(store)
    run_worker(store, CATALOG, "0-5")
    run_publish(store)
    path = store.path / "manifests/v1.json"
    content = path.read_bytes()
    os.utime(path, (1, 1))
    run_publish(store)
    assert path.stat().st_mtime > 1
    assert path.read_bytes() == content


def test_flag_that_contradicts_prepare_is_refused(store):
    run_prepare(store, metric="l2")
    run_worker(store, CATALOG, "0-5", metric="l2", index="exact", vector_type="float32")
    for flag, value in [
        ("metric", "dot"),
        ("index", "ivf"),
        ("vector_type", "float16"),
    ]:
        for result in [
            run_worker(store, CATALOG, "0-5", expected_status=1, **{flag: value}),
            run_publish(store, 1, **{flag: value}),
        ]:
            assert f"is {value}, but the build was prepared with" in result.stderr
    assert "--shards is 7" in run_publish(store, 1, shards=7).stderr
    assert "prepared for space" in run_publish(store, 1, space="model-b").stderr
    arguments = ["--store", store.uri, "--version", "v1", "--step", "publish", "--space", ""]
    assert "the name is empty" in run_lockstep("build", *arguments, expected_status=2).stderr
    run_publish(store, shards=6, space=CATALOG.space)


def test_attribute_without_values_in_the_sample_needs_a_type(store, tmp_path):
    path = tmp_path / "prices.txt"
    path.write_text("\n" * len(SAMPLE.ids))
    result = run_prepare(store, SAMPLE, attribute=f"price={path}", expected_status=1)
    assert "--attribute price:TYPE=FILE" in result.stderr
    run_prepare(store, SAMPLE, attribute=f"price:float32={path}")


@pytest.mark.parametrize(
    ("item_count", "shard_count"), [(384_000_000, 48), (384_000_001, 96), (10**9, 192)]
)
def test_default_shard_count_grows_with_the_catalog(store, item_count, shard_count):
    store.run_build("v1", SAMPLE, step="prepare", total_items=item_count)

    plan = json.loads((store.path / "builds/v1/plan.json").read_text())
    assert len(plan["manifest"]["segments"]) == shard_count


def test_plan_of_an_earlier_format_is_refused_before_any_shard(store):
    run_prepare(store)
    path = store.path / "builds/v1/plan.json"
    plan = json.loads(path.read_text())
    plan["manifest"] |= {"format_version": 3, "refreshes_by_hash": False}
    path.write_text(json.dumps(plan))
    result = run_worker(store, CATALOG, "0", expected_status=1)
    assert "repeat it from --step prepare" in result.stderr


def test_worker_may_be_repeated_after_the_publication(store):
    run_prepare(store)
    run_worker(store, CATALOG, "0-5")
    run_publish(store)
    run_worker(store, CATALOG, "0-5")
    result = run_worker(store, CATALOG.perturb_shards([3]), "0-5", expected_status=1)
    assert "different content in shard 3" in result.stderr
