"""Writes arrays and sequences as the input files of `lockstep build` and `lockstep write`.

A function that is given a path returns it unchanged.
"""

import numbers
import os
import re
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from lockstep._arrays import (
    Ids,
    RowError,
    check_column,
    convert_enum_member,
    convert_ids,
    convert_scalar,
    convert_timestamps,
    list_values,
)
from lockstep._connection import FilePath

Matrix = NDArray[np.floating[Any]]
Attributes = Mapping[str, ArrayLike | Iterable[Any] | FilePath]
# A list has the probes of each worker.
ProbeFiles = Matrix | FilePath | Sequence[Matrix | FilePath]


def save_array(values: Any, path: Path) -> FilePath:
    if isinstance(values, str | os.PathLike):
        return values
    np.save(path, values, allow_pickle=False)
    return path


def _quote_field(text: str) -> str:
    return '"' + text.replace('"', '""') + '"'


def _save_lines(values: Sequence[str], path: Path) -> Path:
    """Writes quoted fields to path with the suffix .csv, which the builder reads byte for byte."""
    text = "\n".join([*map(_quote_field, values), ""])
    if text.count("\n") != len(values):
        row = next(row for row, value in enumerate(values) if "\n" in value)
        raise ValueError(f"{path.stem} row {row} is {values[row]!r}, which has a line break")
    path = path.with_suffix(".csv")
    path.write_bytes(text.encode())
    return path


def save_ids(ids: Ids | FilePath, path: Path, *, is_ordered: bool = True) -> FilePath:
    """Writes integers to path with the suffix .npy, and strings with the suffix .csv."""
    if isinstance(ids, str | os.PathLike):
        return ids
    check_column(ids, path.stem, is_ordered=is_ordered)
    values = convert_ids(ids, path.stem)
    if isinstance(values, list):
        return _save_lines(values, path)
    return save_array(values, path.with_suffix(".npy"))


def save_string_ids(ids: Iterable[str] | FilePath, path: Path) -> FilePath:
    if isinstance(ids, str | os.PathLike):
        return ids
    check_column(ids, path.stem, is_ordered=True)
    values = convert_ids(ids, path.stem)
    return _save_lines(values if isinstance(values, list) else list(map(str, values)), path)


def _format_tag(tag: str, row: int) -> str:
    """Returns a quoted CSV field and its separator."""
    if not isinstance(tag, str):
        raise TypeError(f"tags row {row} has the tag {tag!r}; expected a string")
    if "\n" in tag:
        raise ValueError(f"tags row {row} has the tag {tag!r}; a tag cannot hold a line break")
    return _quote_field(tag) + ","


def save_tags(tags: Iterable[Sequence[str]] | FilePath, path: Path) -> FilePath:
    if isinstance(tags, str | os.PathLike):
        return tags
    check_column(tags, "tags", is_ordered=True)
    fields: dict[str, str] = {}
    with path.open("w", encoding="utf-8") as file:
        for row, row_tags in enumerate(list_values(tags) if hasattr(tags, "to_pylist") else tags):
            if isinstance(row_tags, str | bytes | Mapping):
                raise TypeError(f"tags row {row} is {row_tags!r}; expected a sequence of strings")
            for tag in () if row_tags is None else row_tags:
                if tag not in fields:
                    fields[tag] = _format_tag(tag, row)
                file.write(fields[tag])
            file.write("\n")
    return path


def _convert_attribute(values: Any) -> Any:
    """Returns a numeric array without masked elements, or a list with None for missing values."""
    if not hasattr(values, "__array__"):
        return list(map(convert_scalar, values))
    if hasattr(getattr(values, "type", None), "index_type"):
        # A chunked Arrow dictionary would give NumPy one of its values in place of a null.
        values = values.cast(values.type.value_type)
    if hasattr(values, "dropna") and not isinstance(values.dtype, np.dtype):
        # An extension array of pandas may give NumPy wider floats than its elements.
        present = getattr(values, "array", values).dropna()
        if len(present) > 0 and isinstance(present[0], np.float16 | np.float32):
            return values.to_numpy(dtype=type(present[0]), na_value=np.nan)
    array = np.asanyarray(values)
    if array.dtype.kind == "f":
        # pandas, polars and Arrow turn integers into floats if one is missing.
        may_have_integers = array is not values and np.isnan(array).any()
        if not may_have_integers or not any(
            isinstance(value, int) for value in list_values(values)
        ):
            return np.ma.filled(array, np.nan)
        return list(map(convert_scalar, list_values(values)))
    if array.dtype.kind == "M":
        array = convert_timestamps(
            np.ma.filled(array, array.dtype.type("NaT", np.datetime_data(array.dtype)))
        )
    if array.dtype.kind in "iu":
        return array.tolist() if np.ma.is_masked(array) else np.asarray(array)
    return list(map(convert_scalar, array if array.dtype.kind == "m" else array.tolist()))


def save_attribute(name: str, values: Any, path: Path) -> str:
    """Returns the argument of --attribute. None, NaN and masked elements are missing values."""
    if "=" in name:
        raise ValueError(f"the attribute name {name!r} has an equals sign")
    if isinstance(values, str | os.PathLike):
        return f"{name}={os.fspath(values)}"
    check_column(values, f"attribute {name!r}", is_ordered=True)
    try:
        converted = _convert_attribute(values)
    except RowError as error:
        row = f" in row {error.index}" if hasattr(values, "__array__") else ""
        raise ValueError(f"attribute {name!r} {error}{row}") from None
    except TypeError as error:
        raise TypeError(f"attribute {name!r}: {error}") from None
    kinds = set(map(type, converted)) - {type(None)} if isinstance(converted, list) else set()
    if kinds in ({np.float16}, {np.float32}):
        # None becomes NaN.
        converted = np.array(converted, kinds.pop())
    if isinstance(converted, np.ndarray):
        return f"{name}={save_array(converted, path.with_suffix('.npy'))}"
    if all(issubclass(kind, int) for kind in kinds):
        # The builder chooses int64, or string if a value is too large or if there is none.
        type_suffix = ""
    elif all(issubclass(kind, str) for kind in kinds):
        type_suffix = ":string"
    elif all(issubclass(kind, numbers.Number) for kind in kinds):
        type_suffix = ":float64"
    else:
        names = sorted(kind.__name__ for kind in kinds)
        raise TypeError(
            f"attribute {name!r} holds {names}; expected strings, numbers or timestamps"
        )
    texts = [
        "" if value is None else str(int(value) if isinstance(value, bool) else value)
        for value in converted
    ]
    return f"{name}{'' if ':' in name else type_suffix}={_save_lines(texts, path)}"


def list_field_names(names: Iterable[str], parameter: str) -> list[str]:
    check_column(names, parameter, is_ordered=False)
    return list(names)


def _save_probes(probes: ProbeFiles, directory: Path) -> list[FilePath]:
    is_list_of_matrices = isinstance(probes, list | tuple) and any(
        np.ndim(element) != 1 for element in probes
    )
    matrices: Any = probes if is_list_of_matrices else [probes]
    return [
        save_array(matrix, directory / f"probes-{index}.npy")
        for index, matrix in enumerate(matrices)
    ]


def save_rows(
    directory: Path,
    *,
    vectors: Matrix | FilePath | None,
    probes: ProbeFiles | None,
    ids: Ids | FilePath | None,
    string_ids: Iterable[str] | FilePath | None,
    tags: Iterable[Sequence[str]] | FilePath | None,
    tag_separator: str | None,
    tag_fields: Iterable[str],
    attributes: Attributes | None,
) -> dict[str, object]:
    """Returns the flags that both commands take for these inputs."""
    flags: dict[str, object] = {"tag-field": list_field_names(tag_fields, "tag_fields")}
    if attributes is not None and not hasattr(attributes, "items"):
        raise TypeError(f"attributes is a {type(attributes).__name__}; expected columns by name")
    if ids is not None and string_ids is not None:
        raise ValueError("ids and string_ids exclude each other")
    if ids is not None:
        path = save_ids(ids, directory / "ids")
        flags["string-ids" if path == directory / "ids.csv" else "ids"] = path
    if string_ids is not None:
        flags["string-ids"] = save_string_ids(string_ids, directory / "string-ids.csv")
    if tags is not None:
        flags["tags"] = save_tags(tags, directory / "tags.txt")
        flags["tag-separator"] = tag_separator if flags["tags"] is tags else ","
    if vectors is not None:
        flags["vectors"] = save_array(vectors, directory / "vectors.npy")
    if probes is not None:
        flags["probes"] = _save_probes(probes, directory)
    flags["attribute"] = [
        save_attribute(
            convert_enum_member(name),
            column,
            directory / ("attribute-" + re.sub(r"\W", "_", name) + f"-{index}"),
        )
        for index, (name, column) in enumerate(() if attributes is None else attributes.items())
    ]
    return flags
