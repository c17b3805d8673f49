"""Parquet datasets in the forms that Spark, pandas and polars write."""

import datetime
import decimal
import enum
import json
import os
import signal
import subprocess
import sys

import lockstep
import numpy as np
import pytest
from harness.binary import BINARY, REPOSITORY
from harness.parquet_datasets import OPTIONS, VECTORS, run_parquet, write_parts
from harness.store import read_manifest

pa = pytest.importorskip("pyarrow")
pq = pytest.importorskip("pyarrow.parquet")
parquet = pytest.importorskip("lockstep.parquet")


def check_equal_versions(store, source, parquet_options, **array_inputs):
    """A name can be published again only with the same content."""
    array_inputs = {"ids": range(4)} | array_inputs
    expected = lockstep.build_version(store.uri, "v1", "a", VECTORS, **array_inputs, **OPTIONS)
    options = parquet_options | OPTIONS
    assert parquet.build_version_from_parquet(store.uri, "v1", "a", source, **options) == expected


@pytest.mark.parametrize(
    "convert",
    [
        pa.FixedShapeTensorArray.from_numpy_ndarray,
        lambda rows: pa.array(rows.astype(int).tolist(), pa.large_list(pa.int8())),
        lambda rows: pa.array(rows.astype(int).tolist(), pa.list_(pa.decimal128(23, 2))),
        lambda rows: [
            {"type": 1, "size": 3, "indices": [0], "values": row} for row in rows.tolist()
        ],
    ],
)
def test_vector_types(store, tmp_path, convert):
    source = write_parts(tmp_path / "parts", {"vector": convert(VECTORS[:2])}, {})
    check_equal_versions(store, source, {})


@pytest.mark.parametrize(
    ("first_ids", "second_ids", "expected_ids"),
    [
        (pa.array([-1, 2], pa.int32()), [3, -(2**63)], [-1, 2, 3, -(2**63)]),
        ([1, 2], pa.array([3, 2**64 - 1], pa.uint64()), [1, 2, 3, 2**64 - 1]),
        (pa.array([1, 2], pa.decimal128(38, 0)), [3, 4], [1, 2, 3, 4]),
        (pa.array([1, 2**64 - 1], pa.decimal128(20, 0)), [3, 4], [1, 2**64 - 1, 3, 4]),
        (pa.array([1, -2], pa.decimal128(20, 0)), [3, 4], [1, -2, 3, 4]),
        (['"a"', "b\ufe0f"], ["b", '""'], ['"a"', "b\ufe0f", "b", '""']),
        (pa.array(["a", "é"], pa.large_string()), pa.array(["c", "d"]).dictionary_encode(), "aécd"),
        ([1, 2], ["c", "d"], "12cd"),
    ],
)
def test_id_types(store, tmp_path, first_ids, second_ids, expected_ids):
    source = write_parts(tmp_path / "parts", {"id": first_ids}, {"id": second_ids})
    check_equal_versions(store, source, {}, ids=list(expected_ids))


@pytest.mark.parametrize("type_name", ["decimal32", "decimal64"])
@pytest.mark.parametrize("second_id", [7, -7])
def test_narrow_decimal_ids(store, tmp_path, type_name, second_id):
    ids = pa.array([19, second_id], getattr(pa, type_name)(9, 0))
    source = write_parts(tmp_path / "parts", {"id": ids}, {})
    ids = [19, second_id, 2, 3]
    check_equal_versions(store, source, {}, ids=ids)


@pytest.mark.parametrize(
    "values",
    [
        pa.nulls(2, pa.float64()),
        pa.nulls(2, pa.struct([("a", pa.int8())])),
        pa.array([[], [None]], pa.list_(pa.float64())),
    ],
)
def test_tag_part_without_values_may_have_any_type(store, tmp_path, values):
    source = write_parts(tmp_path / "parts", {"color": values}, {"color": ["red", None]})
    tags = [[], [], ["color=red"], []]
    options = {"prefixed_tag_columns": ["color"]}
    check_equal_versions(store, source, options, tags=tags, tag_fields=["color"])
    source = write_parts(tmp_path / "floats", {"color": values}, {"color": [None, 1.5]})
    with pytest.raises(TypeError, match=r"part-1\.parquet: column 'color' has type double"):
        parquet.build_version_from_parquet(store.uri, "v2", "a", source, **options, **OPTIONS)


def test_tag_columns_and_partition_directories(store, tmp_path):
    write_parts(
        tmp_path / "parts" / "region=a%2Fb",
        {"tags": [[], None], "brand": ["", None], "sale": [True, None]},
        {"tags": [["a,b", None, ""], ['"c"']], "brand": ["x", "y"], "sale": [False, True]},
    )
    options = {"tag_column": ["tags", "brand"], "prefixed_tag_columns": ["sale", "region"]}
    tags = [["sale=true"], [], ["a,b", "x", "sale=false"], ['"c"', "y", "sale=true"]]
    tags = [[*row, "region=a/b"] for row in tags]
    check_equal_versions(
        store,
        tmp_path / "parts",
        options,
        tags=tags,
        tag_fields=["*tags", "*brand", "sale", "region"],
    )


@pytest.mark.parametrize(
    ("first_values", "second_values", "expected_values"),
    [
        (pa.array([19.99, None], "float32"),) * 2 + (np.float32([19.99, np.nan] * 2),),
        (pa.array([19.99, 1], "float32"), [19.99, np.nan], [19.99, 1, 19.99, None]),
        ([None, None], [2**62 + 1, None], [None, None, 2**62 + 1, None]),
        ([decimal.Decimal("19.99"), None], [1, 2], [19.99, None, 1, 2]),
        (pa.nulls(2, "float64"), [2**62 + 1, None], pa.array([None, None, 2**62 + 1, None])),
        ([7, None], [8, 7], pa.chunked_array([pa.array([7, None, 8, 7]).dictionary_encode()])),
        ([2**62 + 1, 1], [2, 3], pa.array([2**62 + 1, 1, 2, 3], pa.decimal128(38, 0))),
        ([1, 2], pa.nulls(2, "string"), [1, 2, None, None]),
        ([1, None], pa.array([2**64 - 1, 2], "uint64"), ["1", None, str(2**64 - 1), "2"]),
        ([" a", '""'], ["e\u0301", "é"], [" a", '""', "e\u0301", "é"]),
        (
            [datetime.datetime(1970, 1, 1, 0, 0, 1), None],
            [datetime.datetime(1969, 12, 31, 23, 59, 59, 999_999), None],
            np.array([10**9, "NaT", -1, "NaT"], "datetime64[ns]"),
        ),
        ([True, False], [None, True], [1, 0, None, 1]),
        (["7", "8"], pa.array(["9", None]).dictionary_encode(), ["7", "8", "9", None]),
        (
            [datetime.date(1970, 1, 2), None],
            pa.array([1, 2], pa.timestamp("ms", "Europe/Paris")),
            [86_400_000_000, None, 1000, 2000],
        ),
    ],
)
def test_attribute_types(store, tmp_path, first_values, second_values, expected_values):
    parts = {"value": first_values}, {"value": second_values}
    source = write_parts(tmp_path / "parts", *parts, use_deprecated_int96_timestamps=True)
    options = {"attribute_columns": ["value"]}
    check_equal_versions(store, source, options, attributes={"value": expected_values})


@pytest.mark.parametrize(
    ("texts", "expected_values"),
    [
        (["1970-01-02", "__HIVE_DEFAULT_PARTITION__"], [86_400_000_000, None]),
        (["1970-01-01 00%3A00%3A01.5", "1970-01-01T01%3A00%3A00+01%3A00"], [1_500_000, 0]),
        (["true", "False"], [1, 0]),
        (["1970-01-02", "unknown"], ["1970-01-02", "unknown"]),
    ],
)
def test_partition_directory_gives_the_attribute_of_its_column(
    store, tmp_path, texts, expected_values
):
    paths = []
    for index, text in enumerate(texts):
        rows = slice(2 * index, 2 * index + 2)
        columns = {"id": range(4)[rows], "vector": VECTORS[rows].tolist()}
        paths.append(write_parts(tmp_path / f"value={text}", columns) / "part-0.parquet")
    attributes = {"value": [value for value in expected_values for _ in range(2)]}
    check_equal_versions(store, paths, {"attribute_columns": ["value"]}, attributes=attributes)


@pytest.mark.parametrize(
    ("columns", "expected_message"),
    [
        ({"id": [5, 1]}, r"column 'id': row 1: duplicate id 1, also in row 1 of \S+part-0"),
        ({"id": pa.array([5, 2**70], pa.decimal128(38, 0))}, "column 'id' has a bad value.* row 1"),
        ({"id": ["a", "b\nc"]}, "column 'id' has a line break in row 1"),
        ({"vector": [[1.0] * 3, [np.nan] * 3]}, "column 'vector': row 1: column 0 is NaN"),
        ({"vector": [[1.0] * 3, [1.0]]}, "column 'vector' .* has 1 values in row 1"),
        ({"tags": [["a"], ["x" * 300]]}, "column 'tags': row 1: the tag name has 300 bytes"),
        ({"tags": [{"a": "b"}] * 2}, "column 'tags' has type struct"),
        ({"id": ["a", "b "]}, "column 'id': row 1: the string id .* ends with whitespace"),
        ({"price": [1, 2**53 + 1]}, "column 'price': row 1: type float64 would round"),
        (
            {"price": pa.array([1, 2**63 - 1], pa.timestamp("ms"))},
            "column 'price' has a timestamp .* row 1",
        ),
        (
            {"price": pa.array([1, -(2**63)], pa.timestamp("ms"))},
            "column 'price' has a timestamp .* row 1",
        ),
        ({"price": [1.0, np.inf]}, "column 'price': row 1: inf is not a finite value"),
    ],
)
def test_error_names_the_part_the_column_and_the_row(store, tmp_path, columns, expected_message):
    valid = {"tags": [["a"], []], "price": [1.0, 2.0]}
    source = write_parts(tmp_path / "parts", valid, valid | columns)
    options = {"tag_column": "tags", "attribute_columns": ["price"], **OPTIONS}
    errors = (ValueError, TypeError, lockstep.BuildError)
    with pytest.raises(errors, match=f"part-1.parquet: {expected_message}"):
        parquet.build_version_from_parquet(store.uri, "v1", "a", source, **options)
    assert list(store.path.glob("manifests/*")) == []


def test_command_passes_other_flags_to_the_builder(store, tmp_path):
    source = write_parts(tmp_path / "parts", {"sku": ["a", "b"], "price": [1.5, 2.5]})
    command = [sys.executable, "-m", "lockstep.parquet", "--binary", BINARY, "--source", source]
    command += ["--store", store.uri, "--version", "v1", "--space", "a", "--shards", "3"]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "python")}
    result = subprocess.run([*command, "--id-column=isbn"], env=environment, capture_output=True)
    assert result.returncode == 1 and b"part-0.parquet: there is no column 'isbn'" in result.stderr
    subprocess.run(
        [*command, "--id-column=sku", "--attribute-column=price"], env=environment, check=True
    )
    manifest = json.loads((store.path / "manifests/v1.json").read_text())
    assert len(manifest["segments"]) == 3
    assert manifest["columns"] == {
        "id_type": "ID_TYPE_STRING",
        "attributes": [{"name": "price", "type": "float64", "has_default_type": False}],
    }


def test_sigterm_ends_the_builder_and_removes_the_converted_files(tmp_path):
    binary = tmp_path / "lockstep"
    binary.write_text('#!/bin/sh\n[ "$1" = build ] || exit 0\necho $$ >&2\nexec sleep 120\n')
    binary.chmod(0o755)
    temporary_directory = tmp_path / "temporary"
    temporary_directory.mkdir()
    source = write_parts(tmp_path / "parts", {})
    command = [sys.executable, "-m", "lockstep.parquet", "--binary", binary, "--source", source]
    environment = os.environ | {
        "PYTHONPATH": str(REPOSITORY / "python"),
        "TMPDIR": str(temporary_directory),
    }
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE) as process:
        builder_pid = int(process.stderr.readline())
        assert list(temporary_directory.iterdir())
        process.terminate()
        exit_status = process.wait(timeout=60)
    with pytest.raises(ProcessLookupError):
        os.kill(builder_pid, signal.SIGKILL)
    assert not list(temporary_directory.iterdir())
    assert exit_status == 128 + signal.SIGTERM


def test_enum_members_name_columns_by_their_values(store, tmp_path):
    source = write_parts(tmp_path / "all", {"color": ["red", "blue"], "price": [1.5, 2.5]})
    names = enum.Enum("Column", {"COLOR": "color", "PRICE": "price"}, type=str)
    options = {"prefixed_tag_columns": [names.COLOR], "attribute_columns": names.PRICE}
    parquet.build_version_from_parquet(store.uri, "v1", "a", source, binary=BINARY, **options)
    manifest = (store.path / "manifests/v1.json").read_text()
    assert "Column." not in manifest and '"price"' in manifest


def run_parquet_command(store, *arguments):
    return run_parquet(f"--store={store.uri}", "--version=v1", "--space=a", *arguments)


def test_upsert_flag_names_its_replacement(tmp_path, store):
    result = run_parquet_command(store, "--source", write_parts(tmp_path / "parts", {}), "--upsert")
    assert result.returncode == 2 and "with --write" in result.stderr


def test_repeated_source_flag_reads_each_source(tmp_path, store):
    source = write_parts(tmp_path / "first", {}, {})
    second_part = (source / "part-1.parquet").rename(tmp_path / "second.parquet")
    result = run_parquet_command(store, "--source", source, "--source", second_part)
    assert "4 items" in result.stdout, result.stderr


def test_list_from_a_shell_pattern_skips_only_markers(tmp_path, store):
    source = write_parts(tmp_path / "parts", {}, {})
    write_parts(source / "_temporary", {})
    pq.write_metadata(pa.schema([("id", pa.int64())]), source / "_common_metadata")
    (source / "part-1.parquet").rename(source / "_second")
    check_equal_versions(store, sorted(source.iterdir()), {})


def test_partition_directory_may_start_with_an_underscore(tmp_path, store, caplog):
    source = write_parts(tmp_path / "parts", {}, {})
    (source / "_day=2").mkdir()
    (source / "part-1.parquet").rename(source / "_day=2" / "part-1.parquet")
    write_parts(source / "_temporary", {})
    write_parts(source / "_backup", {})
    check_equal_versions(store, source, {})
    assert caplog.messages == [f"skipping the hidden directory {source}/_backup"]


@pytest.mark.parametrize("name", ["part-9.parquet", "day=9"])
def test_link_without_a_target_is_an_error(tmp_path, store, name):
    source = write_parts(tmp_path / "parts", {}, {})
    (source / name).symlink_to(tmp_path / "missing")
    with pytest.raises(ValueError, match=name):
        parquet.build_version_from_parquet(store.uri, "v1", "a", source, **OPTIONS)


def test_wrong_page_checksum_is_an_error(tmp_path, store):
    options = {"write_page_checksum": True, "compression": "none", "write_statistics": False}
    source = write_parts(tmp_path / "parts", {"id": ["sku-a", "sku-b"]}, **options)
    part = source / "part-0.parquet"
    part.write_bytes(part.read_bytes().replace(b"sku-b", b"sku-c"))
    with pytest.raises(ValueError, match=r"part-0.parquet.*checksum"):
        parquet.build_version_from_parquet(store.uri, "v1", "a", source, **OPTIONS)


@pytest.mark.parametrize(
    ("value", "other_value"),
    [("2027-01-08", "unknown"), ("true", "pending"), ("2027-01-08", "2027-01-09")],
)
def test_partition_value_takes_the_type_of_the_base(store, tmp_path, value, other_value):
    changes = write_parts(tmp_path / "all" / f"state={value}", {"shard": [0, 0]})
    write_parts(tmp_path / "all" / f"state={other_value}", {"id": [2, 3], "shard": [1, 1]})
    options = {"attribute_columns": ["state"], "shard_column": "shard", **OPTIONS}
    parquet.build_version_from_parquet(store.uri, "v1", "a", tmp_path / "all", **options)
    options |= {"base": "v1", "refresh_shards": [0]}
    parquet.build_version_from_parquet(store.uri, "v2", "a", changes, **options)
    assert read_manifest(store, "v2")["segments"] == read_manifest(store, "v1")["segments"]
