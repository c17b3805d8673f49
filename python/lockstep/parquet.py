"""Builds versions from Parquet files. Requires pyarrow."""

import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.dataset
from numpy.typing import NDArray

from lockstep._connection import FilePath
from lockstep.build import build_version

BATCH_ROW_COUNT = 16_384


def _read_column(dataset: Any, column: str) -> Iterator[tuple[int, Any]]:
    """Yields the first row number and the values of each non-empty batch, in row order."""
    if column not in dataset.schema.names:
        raise ValueError(f"there is no column {column!r}; the columns are {dataset.schema.names}")
    first_row = 0
    for batch in dataset.to_batches(columns=[column], batch_size=BATCH_ROW_COUNT):
        if batch.num_rows > 0:
            yield first_row, batch.column(0)
        first_row += batch.num_rows


def _refuse_nulls(values: Any, column: str, first_row: int) -> None:
    if values.null_count > 0:
        row = first_row + values.is_null().index(True).as_py()
        raise ValueError(f"column {column!r} is null in row {row}")


def _write_vectors(dataset: Any, column: str, path: Path) -> None:
    dimension = None
    with path.open("wb") as file:
        for first_row, values in _read_column(dataset, column):
            if not hasattr(values, "value_lengths"):
                raise TypeError(f"column {column!r} has type {values.type}; expected a list type")
            _refuse_nulls(values, column, first_row)
            lengths = values.value_lengths().to_numpy()
            if dimension is None:
                dimension = int(lengths[0])
                shape = (dataset.count_rows(), dimension)
                header = {"descr": "<f4", "fortran_order": False, "shape": shape}
                np.lib.format.write_array_header_1_0(file, header)
            if (wrong_rows := np.flatnonzero(lengths != dimension)).size > 0:
                raise ValueError(
                    f"column {column!r} has {lengths[wrong_rows[0]]} values in row "
                    f"{first_row + wrong_rows[0]}, and {dimension} in row 0"
                )
            # A null element becomes NaN, which the builder refuses with its row.
            file.write(values.flatten().to_numpy(zero_copy_only=False).astype("<f4", copy=False))
    if dimension is None:
        raise ValueError("the Parquet input has no rows")


def _read_integers(dataset: Any, column: str) -> NDArray[Any]:
    chunks = []
    for first_row, values in _read_column(dataset, column):
        _refuse_nulls(values, column, first_row)
        chunks.append(values.to_numpy(zero_copy_only=False))
    return np.concatenate(chunks)


def _read_tags(dataset: Any, column: str) -> Iterator[Sequence[str]]:
    for _, values in _read_column(dataset, column):
        if pyarrow.types.is_struct(values.type) or pyarrow.types.is_map(values.type):
            raise TypeError(f"column {column!r} has type {values.type}; expected strings")
        for tags in values.to_pylist():
            yield [tags] if isinstance(tags, str) else tags or []


def build_version_from_parquet(
    store: FilePath,
    version: str,
    space: str,
    source: FilePath | Sequence[FilePath],
    *,
    vector_column: str = "vector",
    id_column: str = "id",
    shard_column: str | None = None,
    tag_column: str | None = None,
    **build_options: Any,
) -> str:
    """Publishes a version from a Parquet file, a list of files or a directory of files.

    vector_column holds lists of floats, and tag_column a string or a list of strings. The vectors
    stream through a file in TMPDIR. build_options are the keyword arguments of build_version.
    """
    dataset = pyarrow.dataset.dataset(source, format="parquet", partitioning="hive")
    with tempfile.TemporaryDirectory(prefix="lockstep-parquet-") as directory:
        vectors_path = Path(directory, "vectors.npy")
        _write_vectors(dataset, vector_column, vectors_path)
        return build_version(
            store,
            version,
            space,
            vectors_path,
            ids=_read_integers(dataset, id_column),
            shard_assignment=_read_integers(dataset, shard_column) if shard_column else None,
            tags=_read_tags(dataset, tag_column) if tag_column else None,
            **build_options,
        )
