"""Writes arrays and sequences as the input files of `lockstep build`.

A function that is given a path returns it unchanged.
"""

import numbers
import os
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from lockstep._arrays import Ids, convert_ids
from lockstep._connection import FilePath


def save_array(values: Any, path: Path) -> FilePath:
    if isinstance(values, str | os.PathLike):
        return values
    np.save(path, values, allow_pickle=False)
    return path


def _save_lines(lines: Sequence[str], path: Path) -> Path:
    text = "\n".join([*lines, ""])
    if text.count("\n") != len(lines):
        row = next(row for row, line in enumerate(lines) if "\n" in line)
        raise ValueError(f"{path.stem} row {row} is {lines[row]!r}, which has a line break")
    path.write_bytes(text.encode())
    return path


def save_ids(ids: Ids | FilePath, path: Path) -> FilePath:
    """Writes integers to path with the suffix .npy, and strings with the suffix .txt."""
    if isinstance(ids, str | os.PathLike):
        return ids
    values = convert_ids(ids, path.stem)
    if isinstance(values, list):
        return _save_lines(values, path.with_suffix(".txt"))
    return save_array(values, path.with_suffix(".npy"))


def save_string_ids(ids: Iterable[str] | FilePath, path: Path) -> FilePath:
    if isinstance(ids, str | os.PathLike):
        return ids
    values = convert_ids(ids, path.stem)
    return _save_lines(values if isinstance(values, list) else list(map(str, values)), path)


def _format_tag(tag: str, row: int) -> str:
    """Returns a quoted CSV field and its separator."""
    if not isinstance(tag, str):
        raise TypeError(f"tags row {row} has the tag {tag!r}; expected a string")
    if "\n" in tag:
        raise ValueError(f"tags row {row} has the tag {tag!r}; a tag cannot hold a line break")
    return '"' + tag.replace('"', '""') + '",'


def save_tags(tags: Iterable[Sequence[str]] | FilePath, path: Path) -> FilePath:
    if isinstance(tags, str | os.PathLike):
        return tags
    fields: dict[str, str] = {}
    with path.open("w", encoding="utf-8") as file:
        for row, row_tags in enumerate(tags):
            if isinstance(row_tags, str | bytes | Mapping):
                raise TypeError(f"tags row {row} is {row_tags!r}; expected a sequence of strings")
            for tag in row_tags:
                if tag not in fields:
                    fields[tag] = _format_tag(tag, row)
                file.write(fields[tag])
            file.write("\n")
    return path


def save_attribute(name: str, values: Any, path: Path) -> str:
    """Returns the argument of --attribute. None, NaN and masked elements are missing values."""
    if "=" in name:
        raise ValueError(f"the attribute name {name!r} has an equals sign")
    if isinstance(values, str | os.PathLike):
        return f"{name}={os.fspath(values)}"
    if hasattr(values, "__array__"):
        values = np.asanyarray(values)
        if values.dtype.kind == "f":
            return f"{name}={save_array(np.ma.filled(values, np.nan), path.with_suffix('.npy'))}"
        if values.dtype.kind in "iu" and not np.ma.is_masked(values):
            return f"{name}={save_array(np.asarray(values), path.with_suffix('.npy'))}"
        values = values.tolist()
    # NaN is the only value that differs from itself.
    values = [None if value != value else value for value in values]
    kinds = set(map(type, values)) - {type(None)}
    if all(issubclass(kind, str) for kind in kinds):
        type_name, lines = "string", [value or "" for value in values]
    elif all(issubclass(kind, numbers.Integral | np.bool_) for kind in kinds):
        type_name, lines = "int64", ["" if value is None else str(int(value)) for value in values]
    elif all(issubclass(kind, numbers.Number) for kind in kinds):
        type_name, lines = "float64", ["" if value is None else str(value) for value in values]
    else:
        names = sorted(kind.__name__ for kind in kinds)
        raise TypeError(f"attribute {name!r} holds {names}; expected strings or numbers")
    name = name if ":" in name else f"{name}:{type_name}"
    return f"{name}={_save_lines(lines, path.with_suffix('.txt'))}"
