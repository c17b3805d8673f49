"""Writes Parquet columns as the input files of `lockstep build`, with Arrow's kernels."""

import contextlib
import datetime
import functools
import re
import uuid
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import IO, Any

import numpy as np
import pyarrow
import pyarrow.compute
from numpy.typing import NDArray
from pyarrow import types

from lockstep._arrays import RowError, convert_scalar, convert_timestamps
from lockstep._parquet_parts import Part

_BATCH_ROW_COUNT = 65_536
_BATCH_VECTOR_VALUE_COUNT = 1 << 19
_SPARK_VECTOR_FIELDS = ["type", "size", "indices", "values"]
# By byte: whether it is printable ASCII that means nothing in a CSV file.
_PLAIN_BYTES = np.array([0x20 < byte < 0x7F and byte not in b'",' for byte in range(256)])


def _get_storage_type(data_type: Any) -> Any:
    return getattr(data_type, "storage_type", data_type)


def _is_list(data_type: Any) -> bool:
    return types.is_nested(data_type) and hasattr(data_type, "value_type")


def _is_text(data_type: Any) -> bool:
    if types.is_dictionary(data_type):
        return _is_text(data_type.value_type)
    return _is_uuid(data_type) or str(data_type).removeprefix("large_").removesuffix("_view") in (
        "string",
        "binary",
    )


def _is_uuid(data_type: Any) -> bool:
    return getattr(data_type, "extension_name", "") == "arrow.uuid"


def _is_integer(data_type: Any) -> bool:
    return bool(
        types.is_integer(data_type) or (types.is_decimal(data_type) and data_type.scale == 0)
    )


def _refuse_rows(is_bad: Any, cause: str) -> None:
    if (index := pyarrow.compute.index(is_bad, True).as_py()) >= 0:
        raise RowError(index, cause)


def _refuse_nulls(values: Any) -> Any:
    if values.null_count > 0:
        _refuse_rows(values.is_null(), "is null")
    return values


def _cast_to_text(values: Any) -> Any:
    """A null becomes an empty string."""
    if _is_uuid(values.type):
        texts = [data and str(uuid.UUID(bytes=data)) for data in values.storage.to_pylist()]
        values = pyarrow.array(texts, pyarrow.string())
    return values.cast(pyarrow.string()).fill_null("")


def _quote_fields(texts: Any, prefix: str = "", separator: str = "") -> Any:
    """Returns CSV fields, which the builder reads byte for byte."""
    return pyarrow.compute.binary_join_element_wise(
        '"' + prefix.replace('"', '""'),
        pyarrow.compute.replace_substring(texts, '"', '""'),
        '"' + separator,
        "",
    )


def _quote_values(texts: Any) -> Any:
    """Leaves a batch of plain words unquoted, which is faster to write and to read."""
    data = np.frombuffer(texts.buffers()[2] or b"", np.uint8)
    return texts if _PLAIN_BYTES[data].all() else _quote_fields(texts)


def _write_lines(file: IO[bytes], columns: Sequence[Any]) -> None:
    lines = pyarrow.compute.binary_join_element_wise(*columns, "\n", "")
    size_bytes = pyarrow.compute.sum(pyarrow.compute.binary_length(lines)).as_py()
    file.write(lines.buffers()[2][:size_bytes])


def _write_text_file(
    parts: Sequence[Part], converters: Sequence[tuple[str, Callable[[Any], Any]]], path: Path
) -> None:
    """Each line is the concatenation of the row's converted columns."""

    def convert_to_line(convert: Callable[[Any], Any], values: Any) -> Any:
        text = convert(values)
        _refuse_rows(pyarrow.compute.match_substring(text, "\n"), "has a line break")
        return text

    with path.open("wb") as file:
        for part in parts:
            batches = [
                part.convert_column(
                    name, functools.partial(convert_to_line, convert), _BATCH_ROW_COUNT
                )
                for name, convert in converters
            ]
            for columns in zip(*batches, strict=True):
                _write_lines(file, columns)


def _write_header(file: IO[bytes], dtype: str, shape: tuple[int, ...]) -> None:
    header = {"descr": dtype, "fortran_order": False, "shape": shape}
    np.lib.format.write_array_header_1_0(file, header)


def _count_rows(parts: Sequence[Part]) -> int:
    return sum(sum(part.group_row_counts) for part in parts)


def _get_element_type(part: Part, column: str) -> Any:
    data_type = _get_storage_type(part.get_type(column))
    if types.is_struct(data_type) and [field.name for field in data_type] == _SPARK_VECTOR_FIELDS:
        data_type = data_type.field("values").type
    if _is_list(data_type) and (
        types.is_primitive(data_type.value_type) or types.is_decimal(data_type.value_type)
    ):
        return data_type.value_type
    raise part.make_type_error(column, "a list type of numbers")


def _get_lists(values: Any) -> Any:
    values = _refuse_nulls(getattr(values, "storage", values))
    if types.is_struct(values.type):
        _refuse_rows(pyarrow.compute.equal(values.field("type"), 0), "is a sparse vector")
        return _refuse_nulls(values.field("values"))
    return values


def prepare_vectors(parts: Sequence[Part], column: str, path: Path) -> list[Callable[[], None]]:
    """Creates a .npy file, and returns a thread-safe function per row group that fills its rows."""
    is_half = all([types.is_float16(_get_element_type(part, column)) for part in parts])
    dtype = "<f2" if is_half else "<f4"
    dimension = len(next(parts[0].convert_column(column, _get_lists, batch_size=1))[0])
    with path.open("wb") as file:
        _write_header(file, dtype, (_count_rows(parts), dimension))
        data_offset = file.tell()

    def convert_vectors(values: Any) -> NDArray[Any]:
        lists = _get_lists(values)
        lengths = pyarrow.compute.list_value_length(lists).to_numpy()
        if (rows := np.flatnonzero(lengths != dimension)).size > 0:
            raise RowError(
                rows[0], f"starts with dimension {dimension}, but has {lengths[rows[0]]} values"
            )
        elements = lists.flatten()
        if types.is_decimal(elements.type):
            elements = elements.cast(pyarrow.float64())
        # A null element becomes NaN, and a large one infinite. The builder refuses both.
        with np.errstate(over="ignore"):
            return np.ascontiguousarray(elements.to_numpy(zero_copy_only=False), dtype)

    def write_group(part: Part, group: int) -> None:
        first_row = part.first_row + sum(part.group_row_counts[:group])
        batch_size = max(1, _BATCH_VECTOR_VALUE_COUNT // max(1, dimension))
        with path.open("r+b") as file:
            file.seek(data_offset + first_row * dimension * np.dtype(dtype).itemsize)
            file.writelines(part.convert_column(column, convert_vectors, batch_size, group))

    return [
        functools.partial(write_group, part, group)
        for part in parts
        for group in range(len(part.group_row_counts))
    ]


def _has_row(part: Part, column: str, select_rows: Callable[[Any], Any]) -> bool:
    masks = part.convert_column(column, select_rows, _BATCH_ROW_COUNT)
    return any(pyarrow.compute.any(mask).as_py() for mask in masks)


def write_integers(parts: Sequence[Part], column: str, path: Path) -> None:
    """Writes int64 if a value is negative, or else uint64."""

    def select_negative(values: Any) -> Any:
        return pyarrow.compute.less(values.cast(pyarrow.float64(), safe=False), 0)

    for part in parts:
        if not _is_integer(part.get_type(column)) and column in part.schema.names:
            raise part.make_type_error(column, "integers")
    is_signed = any(_has_row(part, column, select_negative) for part in parts)
    data_type = pyarrow.int64() if is_signed else pyarrow.uint64()

    def convert_integers(values: Any) -> Any:
        if types.is_decimal(values.type) and values.type.bit_width < 128:
            # Arrow's cast of a narrower decimal to uint64 reports a false overflow.
            values = values.cast(pyarrow.decimal128(38, 0))
        return _refuse_nulls(values).cast(data_type)

    with path.open("wb") as file:
        _write_header(file, "<i8" if is_signed else "<u8", (_count_rows(parts),))
        for part in parts:
            for values in part.convert_column(column, convert_integers, _BATCH_ROW_COUNT):
                file.write(values.to_numpy())


def has_text(parts: Sequence[Part], column: str) -> bool:
    return any(_is_text(part.get_type(column)) for part in parts)


def write_string_ids(parts: Sequence[Part], column: str, path: Path) -> None:
    for part in parts:
        if not _is_text(part.get_type(column)) and not _is_integer(part.get_type(column)):
            raise part.make_type_error(column, "strings, as in other parts")
    _write_text_file(
        parts, [(column, lambda values: _quote_values(_cast_to_text(_refuse_nulls(values))))], path
    )


def _format_tags(prefix: str, values: Any) -> Any:
    """Returns for each row its tags as quoted CSV fields, each followed by a comma."""
    is_list = _is_list(values.type)
    tags = values.flatten() if is_list else values
    tags = _cast_to_text(pyarrow.nulls(len(tags)) if tags.null_count == len(tags) else tags)
    quoted = _quote_fields(tags, prefix, ",")
    fields = pyarrow.compute.if_else(pyarrow.compute.equal(tags, ""), "", quoted)
    if not is_list:
        return fields
    lengths = pyarrow.compute.list_value_length(values).fill_null(0).to_numpy()
    offsets = np.concatenate([[0], np.cumsum(lengths)]).astype(np.int32)
    return pyarrow.compute.binary_join(pyarrow.ListArray.from_arrays(offsets, fields), "")


def write_tags(parts: Sequence[Part], prefixes: Sequence[tuple[str, str]], path: Path) -> None:
    """prefixes holds each column with the text that goes before its values."""

    def select_present(values: Any) -> Any:
        return (values.flatten() if _is_list(values.type) else values).is_valid()

    for column, _ in prefixes:
        for part in parts:
            data_type = part.get_type(column)
            data_type = data_type.value_type if _is_list(data_type) else data_type
            is_scalar = types.is_boolean(data_type) or types.is_null(data_type)
            if is_scalar or _is_text(data_type) or _is_integer(data_type):
                continue
            # Writers guess the type of a part that holds only nulls.
            if _has_row(part, column, select_present):
                raise part.make_type_error(column, "strings, integers, booleans or lists of them")
    converters = [(column, functools.partial(_format_tags, prefix)) for column, prefix in prefixes]
    _write_text_file(parts, converters, path)


def write_row_tag_fields(
    parts: Sequence[Part], fields: Sequence[tuple[str, str]], path: Path
) -> None:
    """Lists for each row the fields whose columns are not null. fields holds (column, field)."""

    def format_field(field: str, values: Any) -> Any:
        quoted_field = _quote_fields(pyarrow.array([field]), separator=",")[0]
        return pyarrow.compute.if_else(values.is_null(nan_is_null=True), "", quoted_field)

    converters = [(column, functools.partial(format_field, field)) for column, field in fields]
    _write_text_file(parts, converters, path)


def _get_part_attribute_type(part: Part, column: str) -> str | None:
    """Returns None where the values decide."""
    data_type = part.get_type(column)
    if types.is_null(data_type) or column not in part.schema.names:
        return None
    if _is_text(data_type):
        return "string"
    if types.is_floating(data_type):
        return f"float{data_type.bit_width}"
    is_time = types.is_timestamp(data_type) or types.is_date(data_type)
    if is_time or _is_integer(data_type) or types.is_boolean(data_type):
        return "int64"
    if types.is_decimal(data_type):
        return "float64"
    raise part.make_type_error(column, "numbers, booleans, dates, timestamps or strings")


def get_attribute_type(parts: Sequence[Part], column: str) -> str | None:
    """Returns None if the builder chooses the type from the values."""

    def select_present(values: Any) -> Any:
        return pyarrow.compute.invert(values.is_null(nan_is_null=True))

    # Writers guess the type of a part that holds only nulls.
    filled_parts = [part for part in parts if _has_row(part, column, select_present)]
    names = {_get_part_attribute_type(part, column) for part in filled_parts or parts} - {None}
    if len(names) > 1:
        return "string" if "string" in names else "float64"
    # Integers are int64, or strings if one is too large. Without a value, string is only a default.
    return None if names <= {"int64" if filled_parts else "string"} else names.pop()


def _format_attribute(values: Any) -> Any:
    if types.is_timestamp(values.type) or types.is_date(values.type):
        microseconds = convert_timestamps(values.to_numpy(zero_copy_only=False))
        is_valid = values.is_valid()
        values = pyarrow.array(microseconds)
        # NumPy reads the lowest int64 as NaT.
        _refuse_rows(pyarrow.compute.and_(is_valid, values.is_null()), "has a timestamp of -2^63")
    if types.is_boolean(values.type):
        values = values.cast(pyarrow.int64())
    if types.is_float16(values.type):
        values = pyarrow.array(values.to_numpy(zero_copy_only=False).astype(np.float32))
    # A float gets the shortest text that reads back as the same value.
    texts = _cast_to_text(values)
    return _quote_values(texts) if _is_text(values.type) else texts


def _parse_partition_value(text: str) -> str:
    """Returns the integer of a boolean, a date or a timestamp, or raises ValueError."""
    if re.match(r"\d{4}-\d\d-\d\d", text):
        return str(convert_scalar(datetime.datetime.fromisoformat(text)))
    return str(["false", "true"].index(text.lower()))


def convert_partition_values(parts: Sequence[Part], column: str) -> Sequence[Part] | None:
    """Returns parts with integers for the booleans and times in directory names, or None."""
    if all(column in part.schema.names for part in parts):
        return None
    # A directory name has no type, so the values of all parts decide.
    with contextlib.suppress(ValueError):
        return [
            replace(part, partition_values={column: _parse_partition_value(text)})
            if column not in part.schema.names and (text := part.partition_values[column])
            else part
            for part in parts
        ]
    return None


def write_attribute(parts: Sequence[Part], column: str, path: Path) -> None:
    write_unconverted_attribute(convert_partition_values(parts, column) or parts, column, path)


def write_unconverted_attribute(parts: Sequence[Part], column: str, path: Path) -> None:
    _write_text_file(parts, [(column, _format_attribute)], path)
