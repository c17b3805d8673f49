"""A refresh or a write neither takes an id for another item nor changes the type of a value."""

import lockstep
import numpy as np
import pytest
from harness import make_catalog
from harness.binary import BINARY
from harness.files import write_lines
from harness.store import read_segments
from harness.writes import run_write

ITEM_COUNT = 400
VECTORS = make_catalog(ITEM_COUNT).vectors
# Their SHA-256 digests give one hash.
COLLIDING_IDS = ["sku-15e0ef53a1924c3", "sku-5ea7f6c6abc1f5b"]


def build_version(store, name, vectors=None, **options):
    space = None if vectors is None else "model-a"
    options = {"shard_count": 4, "binary": BINARY} | options
    return lockstep.build_version(store.uri, name, space, vectors, **options)


def activate_base(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "base")
    return cluster


def test_unsigned_id_above_the_signed_range_is_refused(store, start_cluster):
    build_version(store, "base", VECTORS, ids=np.arange(ITEM_COUNT) - 10)
    ids = np.array([3, 2**64 - 7], dtype=np.uint64)
    message = f"row 1: id {2**64 - 7} is above"
    with pytest.raises(lockstep.BuildError, match=message):
        build_version(
            store, "next", VECTORS[[13, 3]], base="base", refresh_shards=range(4), ids=ids
        )
    cluster = activate_base(start_cluster)
    cluster.run_command("space", "create", "model-a", "--dimension=32", "--unverified")
    assert message in run_write(cluster, 1, space="model-a", ids=ids, vectors=VECTORS[:2]).stderr
    assert message in run_write(cluster, 1, delete_ids=ids).stderr
    run_write(cluster, space="model-a", ids=np.array([2**63 - 1], np.uint64), vectors=VECTORS[:1])


def test_refresh_tells_string_ids_with_one_hash_apart(store):
    ids = np.array([*COLLIDING_IDS, *(f"item-{row}" for row in range(2, ITEM_COUNT))])
    rows = np.arange(ITEM_COUNT)
    with pytest.raises(lockstep.BuildError, match="must give them one shard"):
        build_version(store, "base", VECTORS, ids=ids, shard_assignment=rows % 4)
    build_version(store, "base", VECTORS, ids=ids, shard_assignment=rows // 100)

    def build_refresh(name, base, shard, rows):
        options = {"base": base, "refresh_shards": [shard], "shard_assignment": [shard] * len(rows)}
        build_version(store, name, VECTORS[rows], ids=ids[rows], **options)

    build_refresh("unchanged", "base", 0, rows[:100])
    assert read_segments(store, "unchanged") == read_segments(store, "base")
    build_refresh("without-first", "base", 0, rows[1:100])
    with pytest.raises(lockstep.BuildError, match=f'duplicate id "{COLLIDING_IDS[1]}"'):
        build_refresh("duplicate", "without-first", 3, [1, *rows[300:]])


def test_write_does_not_change_a_value(store, start_cluster, tmp_path):
    path = write_lines(tmp_path / "base.txt", range(ITEM_COUNT))
    attributes = {f"{name}:{name}": path for name in ["int64", "float32", "float64", "string"]}
    build_version(store, "base", VECTORS, attributes=attributes)
    cluster = activate_base(start_cluster)
    for attribute, text, message in [
        ("int64:string", "007", '"007" is a string'),
        ("int64", "+49", '"+49" is a string'),
        ("float64:string", "12E4", '"12E4" is a string'),
        ("float64", "n/a", '"n/a" is not a number'),
        ("float64", "1,250.0", '"1,250.0" is not a number'),
        ("string:float64", "9.50", "9.5 is a number"),
        ("float32:float64", "20000001", "type float32 would round the integer 20000001"),
        ("int64:int64", "007", None),
        ("int64:string", "7", None),
        ("float64", "12E4", None),
        ("string", "9.50", None),
        ("float32", "20000000", None),
        ("float32", "20000001.0", None),
    ]:
        path = write_lines(tmp_path / "values.txt", ["5", text])
        flags = {"ids": np.array([1, 2]), "attribute": f"{attribute}={path}"}
        error = run_write(cluster, 1 if message else 0, **flags).stderr
        assert message is None or f"row 1: {message}" in error
    path = write_lines(tmp_path / "values.txt", ["5", "20000001"])
    error = run_write(cluster, 1, ids=np.array([1, 2]), attribute=f"float32={path}").stderr
    assert 'change 1: attribute "float32" has type float32, which cannot hold 20000001' in error


@pytest.mark.parametrize(("value_type", "value"), [("float16", 2049), ("float32", 2**24 + 1)])
def test_declared_float_type_does_not_round_an_integer(store, tmp_path, value_type, value):
    lines = write_lines(tmp_path / "values.txt", [0.5] + [value] * (ITEM_COUNT - 1))
    for values in [lines, np.full(ITEM_COUNT, value)]:
        with pytest.raises(lockstep.BuildError, match=f"would round the integer {value}"):
            build_version(store, "v1", VECTORS, attributes={f"seller:{value_type}": values})


def test_refresh_does_not_store_numbers_as_strings_in_an_attribute_without_values(store):
    build_version(store, "base", VECTORS, attributes={"stock": [None] * ITEM_COUNT})

    def build_refresh(name, values, base="base"):
        options = {"base": base, "refresh_shards": range(4), "ids": np.arange(ITEM_COUNT)}
        build_version(store, name, VECTORS, attributes={"stock": values}, **options)

    for values in [[3, 4] * 200, np.arange(ITEM_COUNT), [3.0, None] * 200]:
        with pytest.raises(lockstep.BuildError, match="declare a numeric type in a full build"):
            build_refresh("numbers", values)
    build_refresh("missing", np.full(ITEM_COUNT, np.nan))
    build_refresh("strings", ["3", "many"] * 200)
    build_refresh("digits", [3, 4] * 200, base="strings")


def test_write_does_not_store_numbers_as_strings_in_an_attribute_without_values(
    store, start_cluster, tmp_path
):
    no_values = [None] * ITEM_COUNT
    empty_path = write_lines(tmp_path / "empty.txt", [""] * ITEM_COUNT)
    attributes = {"stock": no_values, "code:string": empty_path}
    build_version(store, "base", VECTORS, attributes=attributes)
    path = write_lines(tmp_path / "stock.txt", [3, 4])
    cluster = activate_base(start_cluster)
    ids = np.array([1, 2])
    error = run_write(cluster, 1, ids=ids, attribute=f"stock={path}").stderr
    assert "declare a numeric type in a full build" in error
    run_write(cluster, ids=ids, attribute=f"stock:string={path}")
    run_write(cluster, ids=ids, attribute=f"code={path}")


def test_nan_line_is_a_missing_value_unless_the_type_string_is_declared(store, tmp_path):
    def build_brands(name, attribute, text):
        path = write_lines(tmp_path / "brands.txt", ["acme", text] * (ITEM_COUNT // 2))
        build_version(store, name, VECTORS, attributes={attribute: path})
        return read_segments(store, name)

    missing = build_brands("missing", "brand", "")
    assert build_brands("nan", "brand", "nan") == build_brands("NaN", "brand", "NaN") == missing
    assert build_brands("declared", "brand:string", "nan") != missing


def test_job_may_be_retried_with_its_own_version_as_the_base(store):
    def build_refresh(base, row_count):
        options = {"base": base, "refresh_shards": range(4), "ids": np.arange(row_count)}
        return build_version(store, "next", VECTORS[:row_count], **options)

    build_version(store, "base", VECTORS)
    assert build_refresh("base", 399) == build_refresh("next", 399)
    with pytest.raises(lockstep.BuildError, match="with different content"):
        build_refresh("next", 398)
