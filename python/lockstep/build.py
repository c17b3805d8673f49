"""Builds versions by running `lockstep build`."""

import os
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from lockstep._arrays import Ids, convert_ids
from lockstep._connection import FilePath
from lockstep.errors import BuildError

Matrix = NDArray[np.floating[Any]]


def get_default_shards(ids: Ids, shard_count: int) -> NDArray[np.uint64]:
    """Returns the shard of each id in a version built without shard_assignment (SplitMix64)."""
    if shard_count < 1:
        raise ValueError(f"shard_count is {shard_count}; expected at least 1")
    hashes = convert_ids(ids, "ids") + np.uint64(0x9E3779B97F4A7C15)
    hashes = (hashes ^ (hashes >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    hashes = (hashes ^ (hashes >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return (hashes ^ (hashes >> np.uint64(31))) % np.uint64(shard_count)


def _save_array(values: Any, path: Path) -> FilePath:
    """Returns values if it is a path already."""
    if isinstance(values, str | os.PathLike):
        return values
    np.save(path, values, allow_pickle=False)
    return path


def _save_integers(values: Ids | FilePath, path: Path) -> FilePath:
    if isinstance(values, str | os.PathLike):
        return values
    return _save_array(convert_ids(values, path.stem), path)


def _format_tag(tag: str, row: int) -> str:
    """Returns a quoted CSV field and its separator."""
    if not isinstance(tag, str):
        raise TypeError(f"tags row {row} has the tag {tag!r}; expected a string")
    if "\n" in tag:
        raise ValueError(f"tags row {row} has the tag {tag!r}; a tag cannot hold a line break")
    return '"' + tag.replace('"', '""') + '",'


def _save_tags(tags: Iterable[Sequence[str]] | FilePath, path: Path) -> FilePath:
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


def _run_build(binary: FilePath, flags: Mapping[str, object], show_progress: bool) -> str:
    arguments = [f"--{name}={value}" for name, value in flags.items() if value is not None]
    with subprocess.Popen(
        [binary, "build", *arguments],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        errors="replace",
    ) as process:
        assert process.stdout is not None and process.stderr is not None
        messages = []
        for line in process.stderr:
            messages.append(line)
            if show_progress:
                sys.stderr.write(line)
        summary = process.stdout.read()
    if process.returncode != 0:
        cause = "".join(messages[-5:]).strip()
        raise BuildError("BUILD_FAILED", f"exit status {process.returncode}: {cause}")
    return summary.strip()


def build_version(
    store: FilePath,
    version: str,
    space: str | None = None,
    vectors: Matrix | FilePath | None = None,
    *,
    ids: Ids | FilePath | None = None,
    shard_assignment: Ids | FilePath | None = None,
    tags: Iterable[Sequence[str]] | FilePath | None = None,
    shard_count: int | None = None,
    metric: Literal["dot", "cosine", "l2"] | None = None,
    index: Literal["exact", "ivf"] | None = None,
    vector_type: Literal["float32", "float16"] | None = None,
    queries: Matrix | FilePath | None = None,
    recall: float | None = None,
    base: str | None = None,
    refresh_shards: Iterable[int] | None = None,
    upsert: bool = False,
    delete_ids: Ids | FilePath | None = None,
    max_merged_shards: int | None = None,
    trust_space: bool = False,
    binary: FilePath = "lockstep",
    show_progress: bool = False,
) -> str:
    """Publishes a version and returns the builder's summary, or raises BuildError.

    The parameters are the flags of `lockstep build`, and None keeps a flag's default. Each input is
    an array, which is copied to a file in TMPDIR, or the path of a file that the builder reads.
    Only an upsert may omit space and vectors. binary is the lockstep executable, by default the one
    on PATH.
    """
    flags: dict[str, object] = {
        "store": os.fspath(store),
        "version": version,
        "space": space,
        "shards": shard_count,
        "metric": metric,
        "index": index,
        "vector-type": vector_type,
        "recall": recall,
        "base": base,
        "refresh-shards": None if refresh_shards is None else ",".join(map(str, refresh_shards)),
        "upsert": "true" if upsert else None,
        "max-merged-shards": max_merged_shards,
        "trust-space": "true" if trust_space else None,
    }
    with tempfile.TemporaryDirectory(prefix="lockstep-build-") as directory:
        for name, integers in (
            ("ids", ids),
            ("delete-ids", delete_ids),
            ("shard-assignment", shard_assignment),
        ):
            if integers is not None:
                flags[name] = _save_integers(integers, Path(directory, f"{name}.npy"))
        if tags is not None:
            flags["tags"] = _save_tags(tags, Path(directory, "tags.txt"))
        for name, matrix in (("vectors", vectors), ("queries", queries)):
            if matrix is not None:
                flags[name] = _save_array(matrix, Path(directory, f"{name}.npy"))
        return _run_build(binary, flags, show_progress)
