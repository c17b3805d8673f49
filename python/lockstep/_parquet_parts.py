"""The files of a Parquet dataset, read in batches of bounded size."""

import bisect
import logging
import os
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import unquote

import pyarrow
import pyarrow.fs
import pyarrow.parquet

from lockstep._arrays import RowError
from lockstep._connection import FilePath

_READ_BUFFER_BYTES = 1 << 20
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
# Holds the uncommitted output of a Spark or Hadoop job.
_TEMPORARY_DIRECTORY = "_temporary"
# In the format of Parquet, but without the rows that they describe.
_SUMMARY_FILES = ("_metadata", "_common_metadata")
_PARQUET_MAGIC = b"PAR1"


@dataclass(frozen=True)
class Part:
    """One file. Parts may differ in their types, because some writers infer them from the rows."""

    filesystem: Any
    path: str
    schema: Any
    # The NAME=VALUE directories above the file.
    partition_values: dict[str, str | None]
    # Among the rows of all parts.
    first_row: int
    group_row_counts: list[int]

    def get_type(self, column: str) -> Any:
        """Returns the column's type without dictionary encoding."""
        if column in self.schema.names:
            data_type = self.schema.field(column).type
            return data_type.value_type if pyarrow.types.is_dictionary(data_type) else data_type
        if column in self.partition_values:
            return pyarrow.string()
        names = [*self.schema.names, *self.partition_values]
        raise ValueError(f"{self.path}: there is no column {column!r}; the columns are {names}")

    def make_type_error(self, column: str, expected: str) -> TypeError:
        return TypeError(
            f"{self.path}: column {column!r} has type {self.get_type(column)}; expected {expected}"
        )

    def convert_column(
        self, column: str, convert: Callable[[Any], Any], batch_size: int, group: int | None = None
    ) -> Iterator[Any]:
        """Yields convert(array) for the batches of all row groups, or of one.

        The batches of different columns have the same sizes. An error names the row.
        """
        first_row = 0 if group is None else sum(self.group_row_counts[:group])
        for values in self._read_batches(column, batch_size, group):
            try:
                yield _convert_batch(convert, values)
            except RowError as error:
                raise ValueError(
                    f"{self.path}: column {column!r} {error} in row {first_row + error.index}"
                ) from None
            first_row += len(values)

    def _read_batches(self, column: str, batch_size: int, group: int | None) -> Iterator[Any]:
        groups = range(len(self.group_row_counts)) if group is None else [group]
        data_type = self.get_type(column)
        if column not in self.schema.names:
            value = pyarrow.scalar(self.partition_values[column], data_type)
            for row_count in (self.group_row_counts[index] for index in groups):
                for first in range(0, row_count, batch_size):
                    yield pyarrow.repeat(value, min(batch_size, row_count - first))
            return
        try:
            with _open_file(self.filesystem, self.path) as file:
                for index in groups:
                    for batch in file.iter_batches(
                        batch_size, [index], [column], use_threads=False
                    ):
                        yield batch.column(0)
        except (pyarrow.ArrowException, OSError) as error:
            raise ValueError(f"{self.path}: cannot read column {column!r}: {error}") from None


def _convert_batch(convert: Callable[[Any], Any], values: Any) -> Any:
    if pyarrow.types.is_dictionary(values.type):
        values = values.dictionary_decode()
    try:
        return convert(values)
    except pyarrow.ArrowInvalid as error:
        # Arrow does not tell which element a cast has refused.
        def fails(count: int) -> bool:
            try:
                convert(values[:count])
            except pyarrow.ArrowInvalid:
                return True
            return False

        index = bisect.bisect_left(range(1, len(values) + 1), True, key=fails)
        raise RowError(index, f"has a bad value ({error})") from None


def _open_file(filesystem: Any, path: str) -> Any:
    return pyarrow.parquet.ParquetFile(
        path,
        filesystem=filesystem,
        buffer_size=_READ_BUFFER_BYTES,
        pre_buffer=False,
        coerce_int96_timestamp_unit="us",
        page_checksum_verification=True,
    )


def _is_hidden(name: str) -> bool:
    return name.startswith(("_", "."))


def _list_directory(filesystem: Any, directory: str) -> Iterator[str]:
    """Yields the paths of the files below directory, without those that writers hide."""
    if isinstance(filesystem, pyarrow.fs.LocalFileSystem):
        # Arrow omits the links whose target is missing.
        entries = [(entry.name, entry.is_dir()) for entry in os.scandir(directory)]
    else:
        infos = filesystem.get_file_info(pyarrow.fs.FileSelector(directory))
        entries = [(info.base_name, not info.is_file) for info in infos]
    for name, is_directory in entries:
        path = os.path.join(directory, name)
        is_partition = name.startswith("_") and "=" in name
        if _is_hidden(name) and not is_partition:
            if is_directory and name != _TEMPORARY_DIRECTORY:
                logging.getLogger("lockstep").warning("skipping the hidden directory %s", path)
        elif is_directory:
            yield from _list_directory(filesystem, path)
        else:
            yield path


def _is_marker_file(filesystem: Any, path: str) -> bool:
    """Returns whether a file is one like _SUCCESS, which a shell pattern matches too."""
    name = os.path.basename(path)
    if not _is_hidden(name) or name.endswith(".parquet"):
        return False
    with filesystem.open_input_file(path) as file:
        return name in _SUMMARY_FILES or file.read(len(_PARQUET_MAGIC)) != _PARQUET_MAGIC


def _list_files(source: FilePath | Sequence[FilePath]) -> list[tuple[Any, str]]:
    """Returns the file system and the path of each part."""
    sources = [source] if isinstance(source, str | os.PathLike) else list(source)
    files: list[tuple[Any, str]] = []
    has_success_marker = False
    for location in (os.fspath(entry) for entry in sources):
        if "://" in location:
            filesystem, path = pyarrow.fs.FileSystem.from_uri(location)
        else:
            filesystem, path = pyarrow.fs.LocalFileSystem(), os.path.expanduser(location)
        file_type = filesystem.get_file_info(path).type
        name = os.path.basename(path.rstrip("/"))
        if file_type == pyarrow.fs.FileType.NotFound:
            raise FileNotFoundError(f"{location} does not exist")
        if file_type != pyarrow.fs.FileType.Directory:
            has_success_marker |= name == "_SUCCESS"
            files += [] if _is_marker_file(filesystem, path) else [(filesystem, path)]
        elif name != _TEMPORARY_DIRECTORY:
            paths = sorted(_list_directory(filesystem, path))
            # For a partitioned table without rows, Spark writes only this marker.
            if filesystem.get_file_info(os.path.join(path, "_SUCCESS")).is_file:
                has_success_marker = True
            elif not paths:
                raise ValueError(f"{location} has no Parquet files")
            files += [(filesystem, file_path) for file_path in paths]
    if not files and not has_success_marker:
        raise ValueError(f"{source} has no Parquet files")
    return files


def list_parts(source: FilePath | Sequence[FilePath]) -> list[Part]:
    """Returns the files that have rows, or raises if one cannot be read."""
    parts: list[Part] = []
    row_count = 0
    for filesystem, path in _list_files(source):
        try:
            with _open_file(filesystem, path) as file:
                schema, metadata = file.schema_arrow, file.metadata
        except (pyarrow.ArrowException, OSError) as error:
            raise ValueError(f"{path}: {error}") from None
        directories = (name.partition("=") for name in os.path.dirname(path).split("/"))
        partition_values = {
            unquote(name): None if value == _NULL_PARTITION else unquote(value)
            for name, separator, value in directories
            if separator
        }
        counts = [metadata.row_group(index).num_rows for index in range(metadata.num_row_groups)]
        if metadata.num_rows > 0:
            parts.append(Part(filesystem, path, schema, partition_values, row_count, counts))
        row_count += metadata.num_rows
    return parts


def locate_row(parts: Sequence[Part], row: int) -> tuple[Part, int]:
    """Returns the part that has a row of the whole input, and the row's number in that part."""
    part = parts[bisect.bisect_right(parts, row, key=lambda part: part.first_row) - 1]
    return part, row - part.first_row
