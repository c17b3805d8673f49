"""Building versions from arrays and Parquet files."""

import datetime
import enum
import json
from dataclasses import replace

import lockstep
import numpy as np
import pytest
from harness import make_catalog
from harness.binary import BINARY
from harness.store import read_segments

ROW_COUNT = 40_000
CATALOG = make_catalog(
    ROW_COUNT,
    dimension=4,
    ids=np.uint64(2**63 - 5) + np.arange(ROW_COUNT, dtype=np.uint64),
    tags=[["größe:48", "in stock"][: row % 3] for row in range(ROW_COUNT)],
)
OPTIONS = {"shard_count": CATALOG.shard_count, "binary": BINARY}


@pytest.fixture
def build_from_parquet(store, tmp_path):
    pyarrow = pytest.importorskip("pyarrow")
    from lockstep.parquet import build_version_from_parquet
    from pyarrow import parquet

    def build(columns, **options):
        table = pyarrow.table(columns)
        directory = tmp_path / "parquet"
        directory.mkdir()
        for part, rows in enumerate([table[:20_001], table[20_001:]]):
            parquet.write_table(rows, directory / f"part-{part}.parquet", row_group_size=7000)
        build_version_from_parquet(store.uri, "v2", "model-a", directory, **OPTIONS, **options)

    return build


def test_arrays_give_the_same_segments_as_the_command(store):
    store.build_version("v1", CATALOG)
    inputs = {"ids": CATALOG.ids.tolist(), "shard_assignment": CATALOG.shards, "tags": CATALOG.tags}
    vectors = np.asfortranarray(CATALOG.vectors, dtype=np.float64)
    assert "v2" in lockstep.build_version(store.uri, "v2", "model-a", vectors, **inputs, **OPTIONS)
    assert read_segments(store, "v2") == read_segments(store, "v1")


def test_split_build_gives_the_same_segments_as_one_build(store):
    options = {"memory_limit": "1GiB", "retry_period": "5s", **OPTIONS}
    inputs = {"space": "a", "vectors": CATALOG.vectors}
    lockstep.build_version(store.uri, "v1", **inputs, **OPTIONS)
    lockstep.build_version(
        store.uri, "v2", **inputs, **options, step="prepare", total_items=ROW_COUNT
    )
    for shards in ([0], range(1, CATALOG.shard_count)):
        lockstep.build_version(
            store.uri, "v2", **inputs, **options, step="shards", only_shards=shards
        )
    lockstep.build_version(store.uri, "v2", step="publish", binary=BINARY)
    assert read_segments(store, "v2") == read_segments(store, "v1")


@pytest.mark.parametrize("keyword", ["log_position", "memory_limit", "retry_period"])
def test_keyword_reaches_the_flag_of_its_name(store, keyword):
    with pytest.raises(lockstep.BuildError, match="--" + keyword.replace("_", "-")):
        lockstep.build_version(store.uri, "v1", "a", [[1.0]], **{keyword: "invalid"}, **OPTIONS)


def test_default_shards_match_the_builder(store):
    shards = lockstep.get_default_shards(CATALOG.ids, CATALOG.shard_count)
    store.build_version("v1", replace(CATALOG, shards=None))
    store.build_version("v2", replace(CATALOG, shards=shards))
    assert read_segments(store, "v2") == read_segments(store, "v1")


def test_refresh_changes_only_its_shards(store):
    store.build_version("v1", CATALOG)
    rows = CATALOG.perturb_shards([2]).select_rows(np.flatnonzero(CATALOG.shards == 2))
    inputs = {"ids": rows.ids, "shard_assignment": rows.shards, "base": "v1", "refresh_shards": [2]}
    inputs["tags"] = rows.tags
    lockstep.build_version(store.uri, "v2", "model-a", rows.vectors, **inputs, binary=BINARY)
    segments = zip(read_segments(store, "v1"), read_segments(store, "v2"), strict=True)
    assert [shard for shard, (old, new) in enumerate(segments) if old != new] == [2]


@pytest.mark.parametrize(
    ("inputs", "error_type", "expected_message"),
    [
        ({"vectors": np.array([[1.0], [np.nan]])}, lockstep.BuildError, "row 1"),
        ({"ids": [7, 7]}, lockstep.BuildError, "7"),
        ({"ids": [2**63, -1]}, ValueError, "ids"),
        ({"tags": [["a"], ["b\nc"]]}, ValueError, "row 1"),
        ({"tags": ["ab", "cd"]}, TypeError, "row 0"),
        ({"ids": ["a", "b"], "string_ids": ["c", "d"]}, ValueError, "exclude each other"),
    ],
)
def test_bad_input_publishes_nothing(store, inputs, error_type, expected_message):
    inputs = {"vectors": np.ones((2, 1))} | inputs
    with pytest.raises(error_type, match=expected_message):
        lockstep.build_version(store.uri, "v1", "model-a", **inputs, **OPTIONS)
    assert list(store.path.glob("manifests/*")) == []


@pytest.mark.parametrize("list_kind", ["list", "large_list", "fixed_size_list"])
def test_parquet_gives_the_same_segments_as_the_command(store, build_from_parquet, list_kind):
    import pyarrow

    vector_type = {
        "list": pyarrow.list_(pyarrow.float64()),
        "large_list": pyarrow.large_list(pyarrow.float32()),
        "fixed_size_list": pyarrow.list_(pyarrow.float32(), 4),
    }[list_kind]
    store.build_version("v1", CATALOG)
    columns = {
        "id": CATALOG.ids,
        "vector": pyarrow.array(CATALOG.vectors.tolist(), vector_type),
        "shard": CATALOG.shards,
        "tags": [tags or None for tags in CATALOG.tags],
    }
    build_from_parquet(columns, shard_column="shard", tag_column="tags")
    assert read_segments(store, "v2") == read_segments(store, "v1")


@pytest.mark.parametrize(
    ("columns", "expected_message"),
    [
        ({"id": [1, 2], "vector": [[1.0, 2.0], [3.0]]}, "1 values in row 1"),
        ({"id": [1, 2], "vector": [[1.0], None]}, "'vector' is null in row 1"),
        ({"id": [1, 2], "vector": [[1.0], [None]]}, "row 1"),
        ({"id": [1, None], "vector": [[1.0], [2.0]]}, "'id' is null in row 1"),
        ({"id": [1.0, 2.0], "vector": [[1.0], [2.0]]}, "type double; expected integers"),
        ({"id": [1, 2], "vector": [1.0, 2.0]}, "expected a list type"),
        ({"id": [1, 2], "embedding": [[1.0], [2.0]]}, "no column 'vector'"),
    ],
)
def test_bad_parquet_names_the_cause(build_from_parquet, columns, expected_message):
    with pytest.raises((ValueError, TypeError, lockstep.BuildError), match=expected_message):
        build_from_parquet(columns)


@pytest.mark.parametrize("values", [["new", "used"], [1, 5], [0.5, 2.5]])
def test_enum_members_give_the_segments_of_their_values(store, values):
    members = list(enum.Enum("Condition", zip("AB", values, strict=True), type=type(values[0])))
    for name, column in {"values": values, "members": members}.items():
        lockstep.build_version(
            store.uri, name, "model-a", CATALOG.vectors[:2], attributes={"a": column}, **OPTIONS
        )
    assert read_segments(store, "members") == read_segments(store, "values")


class NullableFloatColumn(list):
    """Converts to objects, as a nullable or sparse column of pandas 1.5 does."""

    dtype = "Float32"

    def dropna(self):
        return [np.float32(value) for value in self if value is not None]

    def __array__(self, dtype=None, copy=None):
        return np.array([value and float(np.float32(value)) for value in self], object)

    def to_numpy(self, dtype, na_value):
        return np.array([na_value if value is None else value for value in self], dtype)


@pytest.mark.parametrize("container", ["numpy_scalars", "arrow_scalars", "pandas"])
def test_float32_attribute_keeps_its_type_in_any_container(store, container):
    column = (
        NullableFloatColumn([19.99, None]) if container == "pandas" else [np.float32(19.99), None]
    )
    if container == "arrow_scalars":
        column = list(pytest.importorskip("pyarrow").array(column, "float32"))
    for name, values in {"array": np.float32([19.99, np.nan]), "column": column}.items():
        lockstep.build_version(
            store.uri, name, "model-a", CATALOG.vectors[:2], attributes={"a": values}, **OPTIONS
        )
    assert read_segments(store, "column") == read_segments(store, "array")


def test_date_names_a_version_by_its_text(store):
    lockstep.build_version(store.uri, datetime.date(2027, 1, 9), "a", CATALOG.vectors, **OPTIONS)
    assert [path.name for path in store.path.glob("manifests/*")] == ["2027-01-09.json"]


def test_arrow_tags_give_the_segments_of_lists(store):
    pyarrow = pytest.importorskip("pyarrow")
    columns = {"lists": [["a", "b"], []], "arrow": pyarrow.chunked_array([[["a", "b"], None]])}
    for name, tags in columns.items():
        lockstep.build_version(
            store.uri, name, "model-a", CATALOG.vectors[:2], tags=tags, **OPTIONS
        )
    assert read_segments(store, "arrow") == read_segments(store, "lists")


def test_binary_of_an_earlier_release_is_refused(store, tmp_path):
    binary = tmp_path / "lockstep"
    binary.write_text("#!/bin/sh\necho lockstep 0.3.0\n")
    binary.chmod(0o755)
    with pytest.raises(lockstep.BuildError, match=r"is release 0\.3\.0; .* needs 0\.4\.0"):
        lockstep.build_version(store.uri, "v1", "a", [[1.0]], ids=["SKU-0"], binary=binary)


def test_enum_members_name_the_version_space_attributes_and_tag_fields(store):
    names = enum.Enum("Name", {"V1": "v1", "A": "a", "PRICE": "price", "STOCK": "stock"}, type=str)
    row = {"attributes": {names.PRICE: [3]}, "tags": [["stock=yes"]], "tag_fields": [names.STOCK]}
    lockstep.build_version(store.uri, names.V1, names.A, [[1.0]], **row, **OPTIONS)
    manifest = (store.path / "manifests/v1.json").read_text()
    assert "Name." not in manifest and '"price"' in manifest
    assert json.loads(manifest)["tag_fields"] == ["stock"]


@pytest.mark.parametrize(
    ("keyword", "replacement"),
    [
        ("upsert", "WriteClient"),
        ("delete_ids", "write_columns"),
        ("max_merged_shards", "WriteClient"),
        ("sharding", "shard_assignment"),
    ],
)
def test_removed_keyword_names_its_replacement(store, keyword, replacement):
    with pytest.raises(TypeError, match=f"{keyword} was removed; .*{replacement}"):
        lockstep.build_version(store.uri, "v1", "a", [[1.0]], **{keyword: True}, **OPTIONS)


def test_probes_of_each_worker_must_agree(store):
    probes = CATALOG.vectors[:8]
    inputs = {"space": "a", "vectors": CATALOG.vectors[:100], "log_position": 0, **OPTIONS}
    with pytest.raises(lockstep.BuildError, match="another encoder"):
        lockstep.build_version(store.uri, "v1", probes=[probes, probes[:, ::-1]], **inputs)
    summaries = {
        lockstep.build_version(store.uri, "v1", probes=given, **inputs)
        for given in (probes, probes.tolist(), [probes, probes])
    }
    assert len(summaries) == 1


def test_tag_that_looks_like_a_list_is_one_tag(store):
    tags = [[f"shoes;country={row}"] for row in range(100)]
    inputs = {"tags": tags, "derived_tag_fields": ["topic"], **OPTIONS}
    lockstep.build_version(store.uri, "v1", "a", CATALOG.vectors[:100], **inputs)
    manifest = json.loads((store.path / "manifests/v1.json").read_text())
    assert manifest["tag_fields"] == ["shoes;country", "topic"]
    assert manifest["derived_tag_fields"] == ["topic"]
