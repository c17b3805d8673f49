"""`lockstep generate` and `lockstep build`, checked through the files that they write."""

import hashlib
import json
import struct
from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog, make_queries, run_lockstep
from harness.binary import format_flags
from harness.store import read_manifest

VECTORS = np.random.default_rng(0).integers(0, 100, (50, 8)).astype(np.float32)


def list_segment_digests(store, name):
    return [segment["blob"]["digest"] for segment in read_manifest(store, name)["segments"]]


def read_shard_ids(store, name, shard):
    digest = read_manifest(store, name)["segments"][shard]["ids"]["digest"]
    return np.fromfile(store.path / "objects" / digest, dtype="<u8")


def list_files(store):
    return sorted(path for path in store.path.rglob("*") if path.is_file())


def run_build(store, version="v1", expected_status=0, **flags):
    flags = {"store": store.uri, "version": version, "space": "model-a", "shards": 3} | flags
    return run_lockstep("build", *format_flags(flags), expected_status=expected_status)


def run_generate(directory, **flags):
    flags = {"output": directory, "items": 2000, "query_count": 100} | flags
    run_lockstep("generate", *format_flags(flags))
    return {path.stem: np.load(path) for path in directory.glob("*.npy")}


def save_array(path, array, version=None):
    with open(path, "wb") as file:
        np.lib.format.write_array(file, array, version=version)
    return path


def compute_default_shards(ids, shard_count):
    """The default shard hash of docs/reference/input-files.md."""
    value = ids.astype(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return (value ^ (value >> np.uint64(31))) % np.uint64(shard_count)


def rotate_vectors(catalog):
    dimension = catalog.vectors.shape[1]
    basis = np.linalg.qr(np.random.default_rng(7).standard_normal((dimension, dimension)))[0]
    return replace(catalog, vectors=(catalog.vectors @ basis).astype(np.float32))


def test_generate_writes_any_row_range_and_any_shards(tmp_path):
    whole = run_generate(tmp_path / "whole")
    assert whole["vectors"].shape == (2000, 128)
    assert whole["ids"].dtype == np.uint64
    assert not np.array_equal(whole["queries"], whole["calibration_queries"][:100])

    tail = run_generate(tmp_path / "tail", first_row=1500, items=500)
    assert np.array_equal(tail["vectors"], whole["vectors"][1500:])
    assert np.array_equal(tail["ids"], whole["ids"][1500:])

    part = run_generate(tmp_path / "part", shards=8, only_shards="1-2,7")
    rows = np.isin(compute_default_shards(whole["ids"], 8), [1, 2, 7])
    assert np.array_equal(part["ids"], whole["ids"][rows])
    assert np.array_equal(part["vectors"], whole["vectors"][rows])


@pytest.mark.parametrize("distribution", ["easy", "two-tower", "gaussian"])
def test_space_seed_keeps_the_scores_and_changes_the_vectors(tmp_path, distribution):
    first = run_generate(tmp_path / "first", distribution=distribution)
    second = run_generate(tmp_path / "second", distribution=distribution, space_seed=9)

    def correlate_scores(queries, vectors):
        scores = [first["queries"] @ first["vectors"].T, queries @ vectors.T]
        return np.corrcoef(scores[0].ravel(), scores[1].ravel())[0, 1]

    assert correlate_scores(second["queries"], second["vectors"]) > 0.9
    assert abs(correlate_scores(first["queries"], second["vectors"])) < 0.2


def test_every_input_format_gives_the_same_segments(store, tmp_path):
    paths = [
        save_array(tmp_path / f"{index}.npy", np.array(VECTORS, dtype, order=order), version)
        for index, (dtype, order, version) in enumerate(
            [
                ("<f4", "C", (1, 0)),
                ("<f4", "F", (2, 0)),
                (">f4", "C", (3, 0)),
                ("<f2", "C", None),
                (">f8", "F", None),
                ("u1", "C", None),
                ("i1", "F", None),
                (">i2", "C", None),
                ("<i8", "C", None),
            ]
        )
    ]
    paths += [tmp_path / "vectors.fbin", tmp_path / "vectors.fvecs"]
    paths[-2].write_bytes(struct.pack("<II", *VECTORS.shape) + VECTORS.tobytes())
    paths[-1].write_bytes(b"".join(struct.pack("<i", 8) + row.tobytes() for row in VECTORS))
    # A build under an existing name succeeds only with identical content.
    for path in paths:
        run_build(store, vectors=path)
    for ids in [np.arange(50, dtype=">i4"), np.arange(50, dtype="u1").reshape(50, 1)]:
        run_build(store, vectors=paths[0], ids=save_array(tmp_path / "ids.npy", ids))
    run_build(
        store,
        vectors=save_array(tmp_path / "reversed.npy", VECTORS[::-1]),
        ids=save_array(tmp_path / "ids.npy", np.arange(50)[::-1]),
        memory_limit="1kB",
    )


def test_default_shards_follow_the_documented_hash(store):
    ids = np.uint64(2**64 - 1) - np.arange(3000, dtype=np.uint64) * np.uint64(48)
    store.build_version("v1", make_catalog(ids=ids, shards=None))
    for shard in range(6):
        expected_ids = np.sort(ids[compute_default_shards(ids, 6) == shard])
        assert 400 < len(expected_ids) < 600
        assert np.array_equal(read_shard_ids(store, "v1", shard), expected_ids)


def replace_element(array, index, value):
    result = np.array(array, dtype=np.result_type(array, type(value)))
    result[index] = value
    return result


@pytest.mark.parametrize(
    ("flag", "array", "message"),
    [
        ("vectors", replace_element(VECTORS, (17, 3), np.nan), "row 17: column 3 is NaN"),
        ("vectors", replace_element(VECTORS, (49, 0), 1e300), "row 49: column 0 is infinite"),
        ("vectors", replace_element(VECTORS, (5, 0), 1e30), "row 5: "),
        ("vectors", VECTORS[:0], "has no rows"),
        ("vectors", np.zeros((2, 4097)), "dimension 4097, expected 1 to 4096"),
        ("vectors", np.zeros((2, 3, 4)), "shape (2, 3, 4)"),
        ("vectors", VECTORS.astype(np.complex64), 'dtype "<c8" is not supported'),
        ("ids", replace_element(np.arange(50), 40, 7), "row 40: duplicate id 7, also in row 7"),
        ("shard_assignment", replace_element(np.zeros(50, int), 9, -1), "row 9: shard -1 is out"),
        ("ids", np.arange(49), "has 49 rows, but"),
        ("ids", np.arange(50.0), "dtype float64, expected an integer"),
        ("shard_assignment", np.arange(50), "row 3: shard 3 is out of range"),
        ("shard_assignment", np.zeros(51, int), "has 51 rows, but"),
        ("queries", np.zeros((5, 9)), "has dimension 9, but"),
        ("queries", replace_element(VECTORS, (2, 2), np.nan), "row 2: column 2 is NaN"),
    ],
)
def test_bad_input_names_the_file_and_publishes_nothing(store, tmp_path, flag, array, message):
    flags = {"vectors": save_array(tmp_path / "vectors.npy", VECTORS)}
    flags[flag] = save_array(tmp_path / "bad.npy", array)
    error = run_build(store, expected_status=1, **flags).stderr
    assert "bad.npy" in error
    assert message in error
    assert list_files(store) == []


def test_truncated_file_names_the_row(store, tmp_path):
    path = save_array(tmp_path / "vectors.npy", VECTORS)
    path.write_bytes(path.read_bytes()[:-40])
    assert "vectors.npy is truncated at row 48" in run_build(store, "v1", 1, vectors=path).stderr


@pytest.mark.parametrize(
    "flags",
    [
        {"index": "ivf"},
        {"base": "v0", "refresh_shards": "0"},
        {"refresh_shards": "0"},
        {"shards": 0},
        {"shards": 4097},
        {"metric": "hamming"},
        {"space": None},
        {"step": "shards"},
        {"only_shards": "0"},
    ],
)
def test_bad_flag_combination_is_a_usage_error(store, flags):
    run_build(store, expected_status=2, vectors="vectors.npy", **flags)


def test_tag_file_ignores_line_ends_spaces_and_byte_order_mark(store, tmp_path):
    vectors = save_array(tmp_path / "vectors.npy", VECTORS[:3])
    tags = tmp_path / "tags.txt"
    for text in ["shoes,in stock\n\ncafé\n", "\ufeffin stock , shoes,\r\n\r\ncafé"]:
        tags.write_bytes(text.encode())
        run_build(store, vectors=vectors, tags=tags)
    for content, message in [
        (b"tag\na\nb\nc\n", "tags.txt has 4 rows, but"),
        (b'a\n"b,c"\nd\n', "row 1 (line 2): the quoted field could be one tag or several"),
        (b'a\n"b,c\nd\n', "row 1 (line 2): the double quote"),
        ("a\nb\ncafé\n".encode("latin-1"), "row 2 (line 3): the tag name"),
    ]:
        tags.write_bytes(content)
        assert message in run_build(store, "v2", 1, vectors=vectors, tags=tags).stderr


@pytest.mark.parametrize("name", ["../../escaped", "..", "/etc/x", "a b%2F<é>", "é" * 40])
def test_version_name_stays_inside_the_store(store, tmp_path, name):
    store.build_version(name, make_catalog(10))
    [path] = (store.path / "manifests").iterdir()
    assert json.loads(path.read_text())["name"] == name
    assert list(tmp_path.iterdir()) == [store.path]


def test_published_version_is_never_replaced(store):
    store.build_version("v1", make_catalog())
    manifest = read_manifest(store, "v1")
    error = store.run_build("v1", make_catalog(seed=1), expected_status=1, shards=6).stderr
    assert "already exists" in error
    assert read_manifest(store, "v1") == manifest


def test_rebuild_repairs_a_corrupt_blob(store):
    store.build_version("v1", make_catalog())
    path = store.path / "objects" / list_segment_digests(store, "v1")[0]
    path.write_bytes(bytes(path.stat().st_size))
    store.build_version("v1", make_catalog())
    assert hashlib.sha256(path.read_bytes()).hexdigest() == path.name


def test_refresh_equals_a_full_build_and_reads_no_segment_of_its_base(store):
    base = store.build_version("v1", make_catalog())
    for digest in list_segment_digests(store, "v1"):
        path = store.path / "objects" / digest
        path.write_bytes(bytes(path.stat().st_size))
    catalog = base.catalog.perturb_shards([1, 2, 4])
    # The items of shard 4 move to shard 1, which leaves shard 4 empty.
    catalog = replace(catalog, shards=np.where(catalog.shards == 4, 1, catalog.shards))
    store.build_refresh("v2", base, catalog, [1, 2, 4])
    store.build_version("full", catalog)
    assert list_segment_digests(store, "v2") == list_segment_digests(store, "full")
    assert read_manifest(store, "v2")["base_name"] == "v1"
    assert len(read_shard_ids(store, "v2", 4)) == 0


def test_refresh_without_rows_empties_its_shards(store):
    base = store.build_version("v1", make_catalog())
    store.build_refresh("v2", base, base.catalog.select_rows(np.arange(0)), [3])
    assert [len(read_shard_ids(store, "v2", shard)) for shard in (2, 3)] == [500, 0]


def test_refresh_refusals_write_nothing(store):
    catalog = make_catalog(tags=[["shoes"]] * 3000)
    store.build_version("v1", catalog)
    files = list_files(store)
    rows = catalog.select_rows(np.flatnonzero(catalog.shards < 2))
    in_shard_1 = (rows.shards == 1)[:, np.newaxis]
    half_rotated = np.where(in_shard_1, rotate_vectors(rows).vectors, rows.vectors)
    for refresh, flags, message in [
        (replace(rows, space="model-b"), {}, "a new space needs a full build"),
        (rotate_vectors(rows), {}, "is in another space"),
        (rotate_vectors(rows), {"trust_space": True}, "is in another space"),
        (replace(rows, vectors=half_rotated), {}, "in shard 1, the vectors of"),
        (replace(rows, ids=replace_element(rows.ids.astype(int), 3, 5)), {}, "row 3: duplicate id"),
        (replace(rows, ids=rows.ids + np.uint64(10**6)), {}, "pass --trust-space"),
        (replace(rows, vectors=rows.vectors[:, :8]), {}, "has dimension 8"),
        (replace(rows, tags=None), {}, "--tags is required"),
        (rows, {"refresh_shards": "0"}, "row 1: id 1 belongs to shard 1"),
        (rows, {"refresh_shards": "0,1,6"}, "shard 6 is out of range"),
        (rows, {"metric": "l2"}, "--metric is l2"),
        (rows, {"base": "v0"}, 'version "v0" does not exist'),
    ]:
        flags = {"base": "v1", "refresh_shards": "0,1"} | flags
        assert message in store.run_build("v2", refresh, expected_status=1, **flags).stderr
        assert list_files(store) == files


def test_trust_space_accepts_a_refresh_without_common_ids(store):
    base = store.build_version("v1", make_catalog())
    catalog = make_catalog(seed=1, ids=np.arange(5000, 8000))
    store.build_refresh("v2", base, catalog, [0], trust_space=True)


def test_refresh_with_few_common_ids_is_still_verified(store):
    base = store.build_version("v1", make_catalog(60_000, shard_count=2))
    ids = np.where(np.arange(60_000) < 40, base.catalog.ids, base.catalog.ids + np.uint64(10**6))
    catalog = replace(base.catalog, ids=ids)
    store.build_refresh("v2", base, catalog, [0])
    with pytest.raises(AssertionError, match="the vectors of 20 common ids"):
        store.build_refresh("v3", base, rotate_vectors(catalog), [0])


def test_split_build_equals_a_single_build(store, tmp_path):
    catalog = make_catalog(shards=None)
    shards = compute_default_shards(catalog.ids, 6)
    first, second = (catalog.select_rows(np.flatnonzero((shards < 4) == low)) for low in (1, 0))
    sample = catalog.select_rows(np.arange(100))
    store.run_build("v1", sample, make_queries(50), step="prepare", shards=6, total_items=3000)
    with pytest.raises(AssertionError, match="prepared for space"):
        store.run_build("v1", replace(first, space="model-b"), step="shards", only_shards="0-3")
    store.run_build("v1", first, step="shards", only_shards="0-3")
    assert "shards 4,5 of" in run_build(store, "v1", 1, step="publish", shards=6).stderr

    store.run_build("v1", first, step="shards", only_shards="4,5")
    assert "prepared for 3000" in run_build(store, "v1", 1, step="publish", shards=6).stderr

    misplaced_ids = replace_element(second.ids.astype(int), 0, int(first.ids[0]))
    misplaced = replace(second, ids=misplaced_ids, shards=shards[shards >= 4])
    store.run_build("v1", misplaced, step="shards", only_shards="4,5")
    assert (
        f"duplicate id {first.ids[0]} is in"
        in run_build(store, "v1", 1, step="publish", shards=6).stderr
    )

    store.run_build("v1", second, step="shards", only_shards="4,5")
    run_build(store, step="publish", shards=6)
    run_build(store, step="publish", shards=6)
    assert not list((store.path / "builds").rglob("*.json"))
    store.build_version("v1", catalog, make_queries(50))


def generate_easy_catalog(directory, item_count=200_000, dimension=64):
    arrays = run_generate(directory, items=item_count, dimension=dimension)
    catalog = make_catalog(item_count, 1)
    return replace(catalog, vectors=arrays["vectors"]), arrays["calibration_queries"][:1000]


def test_ivf_records_its_recall_and_a_refresh_measures_it_again(store, tmp_path):
    catalog, queries = generate_easy_catalog(tmp_path / "data")
    base = store.build_version("v1", catalog, queries, index="ivf")
    store.build_refresh("v2", base, catalog.perturb_shards([0], scale=0.01), [0])
    first, second = read_manifest(store, "v1"), read_manifest(store, "v2")
    assert first["index_type"] == second["index_type"] == "ivf"
    assert first["quantizer"] == second["quantizer"]
    assert first["segments"][1:] == second["segments"][1:]
    assert first["recall"] != second["recall"]
    assert min(first["recall"]["mean"], second["recall"]["mean"]) >= 0.95

    # The same name succeeds only with the same manifest.
    store.run_build("v1", catalog, queries, step="prepare", index="ivf", shards=6)
    for shards in ("0-2", "3-5"):
        store.run_build("v1", catalog, step="shards", only_shards=shards)
    run_build(store, step="publish", shards=6)


@pytest.mark.parametrize("item_count", [1, 100, 20_000])
def test_ivf_that_cannot_beat_exact_builds_exact(store, item_count):
    catalog = make_catalog(item_count, dimension=128)
    result = store.run_build("v1", catalog, make_queries(1000, 128), index="ivf", shards=6)
    assert "building an exact index" in result.stderr
    assert read_manifest(store, "v1")["index_type"] == "exact"


def test_ivf_with_too_few_queries_builds_exact(store):
    result = store.run_build("v1", make_catalog(), make_queries(99), index="ivf")
    assert "has 99 rows, but verifying the recall of ivf needs 100" in result.stderr
    assert read_manifest(store, "v1")["index_type"] == "exact"


def test_refresh_that_outgrows_the_quantizer_is_refused(store, tmp_path):
    catalog, queries = generate_easy_catalog(tmp_path / "data", 100_000, 128)
    store.build_version("v1", catalog, queries[:300], index="ivf")
    # As many items again, in directions that no cell of the base's quantizer describes.
    directions = np.linalg.svd(catalog.vectors[:2000], full_matrices=False)[2][-32:]
    new_items = make_catalog(
        100_000, 32, ids=np.arange(100_000) + 10**6, shards=np.zeros(100_000, int)
    )
    new_items = replace(new_items, vectors=1000 * new_items.vectors @ directions)
    result = store.run_build(
        "v2", new_items, expected_status=1, base="v1", refresh_shards=0, trust_space=True
    )
    assert "the refresh cannot reach recall 0.95; build a full version" in result.stderr
    assert not (store.path / "manifests" / "v2.json").exists()
