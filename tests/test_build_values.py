"""A refresh or an upsert neither takes an id for another item nor changes the type of a value."""

import lockstep
import numpy as np
import pytest
from harness import make_catalog
from harness.binary import BINARY
from harness.upserts import read_manifest, run_upsert

ITEM_COUNT = 400
VECTORS = make_catalog(ITEM_COUNT).vectors
# Their SHA-256 digests give one hash.
COLLIDING_IDS = ["sku-15e0ef53a1924c3", "sku-5ea7f6c6abc1f5b"]


def build_version(store, name, vectors=None, **options):
    space = None if vectors is None else "model-a"
    options = {"shard_count": 4, "binary": BINARY} | options
    return lockstep.build_version(store.uri, name, space, vectors, **options)


def write_lines(path, lines):
    path.write_text("".join(f"{line}\n" for line in lines))
    return path


def list_segments(store, name):
    return read_manifest(store, name)["segments"]


def test_unsigned_id_above_the_signed_range_is_refused(store):
    build_version(store, "base", VECTORS, ids=np.arange(ITEM_COUNT) - 10)
    ids = np.array([3, 2**64 - 7], dtype=np.uint64)
    for options in [
        {"upsert": True, "ids": ids, "vectors": VECTORS[:2]},
        {"upsert": True, "delete_ids": ids},
        {"refresh_shards": range(4), "ids": ids, "vectors": VECTORS[[13, 3]]},
    ]:
        with pytest.raises(lockstep.BuildError, match=f"row 1: id {2**64 - 7} is above"):
            build_version(store, "next", base="base", **options)
    build_version(store, "next", VECTORS[:1], base="base", upsert=True, ids=[2**63 - 1])


def test_refresh_tells_string_ids_with_one_hash_apart(store):
    ids = np.array([*COLLIDING_IDS, *(f"item-{row}" for row in range(2, ITEM_COUNT))])
    rows = np.arange(ITEM_COUNT)
    build_version(store, "base", VECTORS, ids=ids, shard_assignment=rows % 4)

    def build_refresh(name, base, shard, rows):
        options = {"base": base, "refresh_shards": [shard], "shard_assignment": [shard] * len(rows)}
        build_version(store, name, VECTORS[rows], ids=ids[rows], **options)

    build_refresh("unchanged", "base", 1, rows[1::4])
    assert list_segments(store, "unchanged") == list_segments(store, "base")
    build_refresh("without-first", "base", 0, rows[4::4])
    with pytest.raises(lockstep.BuildError, match=f'duplicate id "{COLLIDING_IDS[1]}"'):
        build_refresh("duplicate", "without-first", 3, [1, *rows[3::4]])


@pytest.mark.parametrize(
    ("base_type", "declared_type", "text", "message"),
    [
        ("int64", ":string", "007", '"007" is a string'),
        ("int64", "", "+49", r'"\+49" is a string'),
        ("float64", ":string", "12E4", '"12E4" is a string'),
        ("string", ":float64", "9.50", "9.5 is a number"),
        ("int64", ":int64", "007", None),
        ("int64", ":string", "7", None),
        ("float64", "", "12E4", None),
        ("string", "", "9.50", None),
    ],
)
def test_upsert_does_not_change_a_value(store, tmp_path, base_type, declared_type, text, message):
    path = write_lines(tmp_path / "base.txt", range(ITEM_COUNT))
    build_version(store, "base", VECTORS, attributes={f"code:{base_type}": path})
    attributes = {f"code{declared_type}": write_lines(tmp_path / "upsert.txt", ["5", text])}
    options = {"base": "base", "upsert": True, "ids": [1, 2], "attributes": attributes}
    if message is None:
        build_version(store, "upsert", **options)
    else:
        with pytest.raises(lockstep.BuildError, match=f"row 1: {message}"):
            build_version(store, "upsert", **options)


def test_numbers_do_not_become_strings_in_an_attribute_without_values(store):
    build_version(store, "base", VECTORS, attributes={"stock": [None] * ITEM_COUNT})
    upsert = {"base": "base", "upsert": True, "ids": [1, 2]}
    for values in [[3, 4], np.array([3, 4]), [3.0, None]]:
        with pytest.raises(lockstep.BuildError, match="declare a numeric type in a full build"):
            build_version(store, "numbers", attributes={"stock": values}, **upsert)
    refresh = {"base": "base", "refresh_shards": range(4), "ids": np.arange(ITEM_COUNT)}
    with pytest.raises(lockstep.BuildError, match="declare a numeric type in a full build"):
        build_version(store, "numbers", VECTORS, attributes={"stock": range(ITEM_COUNT)}, **refresh)
    build_version(store, "missing", attributes={"stock": np.full(2, np.nan)}, **upsert)
    build_version(store, "strings", attributes={"stock": ["3", "many"]}, **upsert)
    build_version(store, "digits", attributes={"stock": [3, 4]}, **upsert | {"base": "strings"})


def test_nan_line_is_a_missing_value_unless_the_type_string_is_declared(store, tmp_path):
    def build_brands(name, attribute, text):
        path = write_lines(tmp_path / "brands.txt", ["acme", text] * (ITEM_COUNT // 2))
        build_version(store, name, VECTORS, attributes={attribute: path})
        return list_segments(store, name)

    missing = build_brands("missing", "brand", "")
    assert build_brands("nan", "brand", "nan") == build_brands("NaN", "brand", "NaN") == missing
    assert build_brands("declared", "brand:string", "nan") != missing


@pytest.mark.parametrize(("base_type", "other_type"), [(None, "float16"), ("float16", "float32")])
def test_upsert_keeps_the_vector_type(store, base_type, other_type):
    build_version(store, "base", VECTORS, vector_type=base_type)
    flags = {"space": "model-a", "ids": np.arange(2), "vectors": VECTORS[:2]}
    result = run_upsert(store, "upsert", "base", 1, vector_type=other_type, **flags)
    assert f"--vector-type is {other_type}, but" in result.stderr
    run_upsert(store, "upsert", "base", vector_type=base_type or "float32", **flags)


def test_upsert_does_not_round_an_integer_to_float32(store):
    build_version(store, "base", VECTORS, attributes={"seller": np.ones(ITEM_COUNT, np.float32)})
    options = {"base": "base", "upsert": True, "ids": [1]}
    with pytest.raises(lockstep.BuildError, match="float32 would round the integer 20000001"):
        build_version(store, "rounded", attributes={"seller": [20_000_001]}, **options)
    build_version(store, "integer", attributes={"seller": [20_000_000]}, **options)
    build_version(store, "float", attributes={"seller": np.array([20_000_001.0])}, **options)


def test_job_may_be_retried_with_its_own_version_as_the_base(store):
    build_version(store, "base", VECTORS)
    summary = build_version(store, "next", base="base", upsert=True, delete_ids=[1])
    assert build_version(store, "next", base="next", upsert=True, delete_ids=[1]) == summary
    with pytest.raises(lockstep.BuildError, match="with different content"):
        build_version(store, "next", base="next", upsert=True, delete_ids=[2])
