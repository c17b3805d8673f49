"""Builds and writes from Parquet files, also as the command lockstep-parquet. Requires pyarrow."""

import argparse
import contextlib
import functools
import os
import re
import signal
import sys
import tempfile
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

from lockstep import _parquet_columns as writers
from lockstep._arrays import convert_enum_member
from lockstep._commands import Command, format_flags, run_lockstep
from lockstep._connection import FilePath
from lockstep._parquet_parts import Part, list_parts, locate_row
from lockstep._removed_parameters import refuse_removed_parameters
from lockstep.build import build_version
from lockstep.column_writes import write_columns
from lockstep.errors import BuildError, WriteError

# Each thread holds one batch, so this bounds the memory.
_MAX_THREAD_COUNT = 8


@dataclass
class _Conversion:
    """The input files that stand for the columns, and the functions that write them."""

    parts: list[Part]
    directory: Path
    # By the parameter of build_version, and by attribute.
    paths: dict[str, Path] = field(default_factory=dict)
    attribute_paths: dict[str, Path] = field(default_factory=dict)
    tag_fields: list[str] = field(default_factory=list)
    columns_by_file_name: dict[str, str] = field(default_factory=dict)
    tasks: list[Callable[[], None]] = field(default_factory=list)

    def add_path(self, suffix: str, columns: Sequence[str]) -> Path:
        name = f"column-{len(self.columns_by_file_name)}{suffix}"
        self.columns_by_file_name[name] = " or ".join(map(repr, columns))
        return self.directory / name

    def add_column(self, write: Callable[..., None], column: str, suffix: str) -> Path:
        path = self.add_path(suffix, [column])
        self.tasks.append(functools.partial(write, self.parts, column, path))
        return path

    def list_inputs(self) -> dict[str, Any]:
        """Returns the keyword arguments of build_version or write_columns."""
        return self.paths | {
            "attributes": self.attribute_paths,
            "tag_fields": self.tag_fields,
            "tag_separator": "," if "tags" in self.paths else None,
        }

    def write_files(self) -> None:
        executor = ThreadPoolExecutor(min(_MAX_THREAD_COUNT, len(os.sched_getaffinity(0))))
        try:
            for future in list(map(executor.submit, self.tasks)):
                future.result()
        finally:
            executor.shutdown(cancel_futures=True)

    def translate_message(self, message: str) -> str:
        """Replaces the builder's files and rows by the parts, columns and rows of the source."""

        def describe_file(match: re.Match[str]) -> str:
            column = f"column {self.columns_by_file_name[match[1]]}"
            if match[2] is None:
                return column
            part, row = locate_row(self.parts, int(match[2]))
            return f"{part.path}: {column}: row {row}"

        def describe_other_row(match: re.Match[str]) -> str:
            part, row = locate_row(self.parts, int(match[1]))
            return f"also in row {row} of {part.path}"

        file = (
            re.escape(f"{self.directory}/") + r"(column-\d+\.\w+)(?:: row (\d+)(?: \(line \d+\))?)?"
        )
        message, count = re.subn(file, describe_file, message)
        return re.sub(r"also in row (\d+)", describe_other_row, message) if count else message


def _list_names(columns: str | Sequence[str] | None) -> list[str]:
    return list(map(convert_enum_member, [columns] if isinstance(columns, str) else columns or []))


@contextlib.contextmanager
def _convert_columns(
    source: FilePath | Sequence[FilePath],
    vector_column: str | None,
    id_column: str,
    shard_column: str | None,
    tag_columns: list[str],
    prefixed_tag_columns: list[str],
    attribute_columns: list[str],
    *,
    is_write: bool,
) -> Iterator[_Conversion]:
    parts = list_parts(source)
    if not parts and not is_write:
        raise ValueError("the Parquet input has no rows")
    with tempfile.TemporaryDirectory(prefix="lockstep-parquet-") as directory:
        conversion = _Conversion(parts, Path(directory))
        paths = conversion.paths
        if not parts:
            # These inputs change nothing, and satisfy the flags that need them.
            paths["ids"] = conversion.add_column(writers.write_integers, id_column, ".npy")
            paths["tags"] = conversion.add_path(".txt", [])
            paths["tags"].touch()
            if vector_column:
                paths["vectors"] = conversion.add_path(".npy", [vector_column])
                np.save(paths["vectors"], np.empty((0, 1), np.float32))
            conversion.write_files()
            yield conversion
            return
        if writers.has_text(parts, id_column):
            paths["string_ids"] = conversion.add_column(writers.write_string_ids, id_column, ".csv")
        else:
            paths["ids"] = conversion.add_column(writers.write_integers, id_column, ".npy")
        if shard_column:
            paths["shard_assignment"] = conversion.add_column(
                writers.write_integers, shard_column, ".npy"
            )
        prefixes = [(column, "") for column in tag_columns]
        prefixes += [(column, f"{column}=") for column in prefixed_tag_columns]
        if prefixes:
            conversion.tag_fields = [*prefixed_tag_columns, *(f"*{name}" for name in tag_columns)]
            paths["tags"] = conversion.add_path(".txt", tag_columns + prefixed_tag_columns)
            conversion.tasks.append(lambda: writers.write_tags(parts, prefixes, paths["tags"]))
        if prefixes and is_write:
            columns = prefixed_tag_columns + tag_columns
            fields = list(zip(columns, conversion.tag_fields, strict=True))
            path = paths["row_tag_fields"] = conversion.add_path(".txt", columns)
            conversion.tasks.append(lambda: writers.write_row_tag_fields(parts, fields, path))
        for column in attribute_columns:
            type_name = writers.get_attribute_type(parts, column)
            name = f"{column}:{type_name}" if type_name else column
            conversion.attribute_paths[name] = conversion.add_column(
                writers.write_attribute, column, ".csv"
            )
            # The catalog has strings if its export had other directory names too.
            if writers.convert_partition_values(parts, column):
                conversion.attribute_paths[f"{column}:if-string"] = conversion.add_column(
                    writers.write_unconverted_attribute, column, ".csv"
                )
        if vector_column:
            paths["vectors"] = conversion.add_path(".npy", [vector_column])
            conversion.tasks += writers.prepare_vectors(parts, vector_column, paths["vectors"])
        conversion.write_files()
        try:
            yield conversion
        except (BuildError, WriteError) as error:
            raise type(error)(error.code, conversion.translate_message(error.message)) from None


@refuse_removed_parameters
def build_version_from_parquet(
    store: FilePath,
    version: str,
    space: str | None,
    source: FilePath | Sequence[FilePath],
    *,
    vector_column: str = "vector",
    id_column: str = "id",
    shard_column: str | None = None,
    tag_column: str | Sequence[str] | None = None,
    prefixed_tag_columns: Sequence[str] = (),
    attribute_columns: Sequence[str] = (),
    **build_options: Any,
) -> str:
    """Publishes a version from a Parquet file, a directory of files, or a list of those.

    The values of tag_column are tags, and those of prefixed_tag_columns give the tags COLUMN=VALUE.
    The columns stream through files in TMPDIR. build_options are the keyword arguments of
    build_version.
    """
    name_lists = map(_list_names, (tag_column, prefixed_tag_columns, attribute_columns))
    with _convert_columns(
        source, vector_column, id_column, shard_column, *name_lists, is_write=False
    ) as files:
        return build_version(store, version, space, **files.list_inputs(), **build_options)


def write_from_parquet(
    space: str | None,
    source: FilePath | Sequence[FilePath],
    *,
    vector_column: str | None = "vector",
    id_column: str = "id",
    tag_column: str | Sequence[str] | None = None,
    prefixed_tag_columns: Sequence[str] = (),
    attribute_columns: Sequence[str] = (),
    **write_options: Any,
) -> int:
    """Writes the rows of source as one entry, and returns its log position.

    The columns are those of build_version_from_parquet. An item keeps the values of the other
    columns, and of a null. An empty list removes its column's tags. space is None without
    vector_column. write_options are the keyword arguments of write_columns.
    """
    name_lists = map(_list_names, (tag_column, prefixed_tag_columns, attribute_columns))
    with _convert_columns(
        source, vector_column, id_column, None, *name_lists, is_write=True
    ) as files:
        return write_columns(space, **files.list_inputs(), **write_options)


def _create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        "lockstep-parquet",
        description="Build a version, or write changes, from Parquet files.",
        epilog="All other flags, such as --store, --version and --space, go to `lockstep build`, "
        "or with --write to `lockstep write`.",
        allow_abbrev=False,
    )
    parser.add_argument(
        "--source",
        required=True,
        nargs="+",
        action="extend",
        help="Parquet files, or directories of parts; repeatable",
    )
    parser.add_argument(
        "--write", action="store_true", help="Apply the rows to the running cluster as changes"
    )
    parser.add_argument(
        "--vector-column", default="vector", help="Default: vector. Empty for no vectors"
    )
    parser.add_argument("--id-column", default="id", help="Default: id")
    parser.add_argument("--shard-column")
    for flag, description in [
        ("--tag-column", "A column whose values are tags"),
        ("--prefixed-tag-column", "A column that gives the tags COLUMN=VALUE"),
        ("--attribute-column", "A column that becomes the attribute of its name"),
    ]:
        parser.add_argument(flag, action="append", default=[], help=f"{description}; repeatable")
    parser.add_argument("--binary", default="lockstep", help="The lockstep executable")
    return parser


def _raise_system_exit(signal_number: int, _frame: object) -> None:
    """Unwinds the stack, which ends the builder and removes the converted files."""
    # A repeated signal must not interrupt that.
    signal.signal(signal_number, signal.SIG_IGN)
    sys.exit(128 + signal_number)


def run_command() -> None:
    signal.signal(signal.SIGTERM, _raise_system_exit)
    parser = _create_parser()
    flags, arguments = parser.parse_known_args()
    if any(argument.partition("=")[0] == "--upsert" for argument in arguments):
        parser.error("--upsert was removed; change and delete items with --write")
    if flags.write and flags.shard_column:
        parser.error("--write takes no --shard-column; an item stays in its shard")
    try:
        with _convert_columns(
            flags.source[0] if len(flags.source) == 1 else flags.source,
            flags.vector_column,
            flags.id_column,
            flags.shard_column,
            flags.tag_column,
            flags.prefixed_tag_column,
            flags.attribute_column,
            is_write=flags.write,
        ) as files:
            file_flags: dict[str, object] = {
                "tag-field": files.tag_fields,
                "tag-separator": files.list_inputs()["tag_separator"],
                "attribute": [f"{name}={path}" for name, path in files.attribute_paths.items()],
            }
            file_flags |= {name.replace("_", "-"): path for name, path in files.paths.items()}
            arguments += format_flags(file_flags)

            def show_message(line: str) -> None:
                sys.stderr.write(files.translate_message(line))

            command: Command = "write" if flags.write else "build"
            print(run_lockstep(flags.binary, command, arguments, show_message))
    except (BuildError, WriteError):
        sys.exit(1)
    except (ValueError, TypeError, OSError) as error:
        sys.exit(f"lockstep-parquet: {error}")


if __name__ == "__main__":
    run_command()
