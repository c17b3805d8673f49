"""Builds versions by running `lockstep build`."""

import functools
import hashlib
import logging
import os
import re
import subprocess
import sys
import tempfile
import warnings
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, cast

import numpy as np
from numpy.typing import ArrayLike, NDArray

from lockstep import _input_files
from lockstep._arrays import (
    Ids,
    check_column,
    convert_enum_member,
    convert_id,
    convert_ids,
    convert_uint64,
    parse_plain_id,
)
from lockstep._connection import FilePath
from lockstep.errors import BuildError, IndexFallbackWarning

Matrix = NDArray[np.floating[Any]]


def _hash_string_id(string_id: str) -> int:
    if (number := parse_plain_id(string_id)) is not None:
        return number
    return int.from_bytes(hashlib.sha256(string_id.encode()).digest()[:8], "little") & ~7 | 2**63


def get_default_shards(ids: Ids, shard_count: int) -> NDArray[np.uint64]:
    """Returns the shard of each id in a version built without shard_assignment (SplitMix64)."""
    shard_count = convert_uint64(shard_count, "shard_count", minimum=1)
    values = convert_ids(ids, "ids")
    if isinstance(values, list):
        values = np.fromiter(map(_hash_string_id, values), np.uint64)
    hashes = values.view(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
    hashes = (hashes ^ (hashes >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    hashes = (hashes ^ (hashes >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return (hashes ^ (hashes >> np.uint64(31))) % np.uint64(shard_count)


def _check_release(binary: FilePath) -> None:
    output = subprocess.run(
        [binary, "--version"], capture_output=True, text=True, check=False
    ).stdout
    release = re.match(r"lockstep (\d+)\.(\d+)\.\d+", output)
    # Earlier releases take the quotes of a CSV file for part of each id and value.
    if release and (int(release[1]), int(release[2])) < (0, 3):
        message = f"{binary} is release {output.split()[1]}; this package needs 0.3.0 or later"
        raise BuildError("BUILD_FAILED", message)


def run_build(
    binary: FilePath, arguments: Sequence[str], show_message: Callable[[str], object] | None
) -> str:
    """Runs `lockstep build` and returns its summary.

    show_message gets each line of its log. Without it, the warnings go to the logger "lockstep".
    """
    _check_release(binary)
    with subprocess.Popen(
        [binary, "build", *arguments],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        errors="replace",
    ) as process:
        assert process.stdout is not None and process.stderr is not None
        messages = []
        try:
            for line in process.stderr:
                messages.append(line)
                if show_message:
                    show_message(line)
                elif warning := re.match(r"\S+ warning (.*)", line):
                    logging.getLogger("lockstep").warning("%s", warning[1])
            summary = process.stdout.read()
        except BaseException:
            # Otherwise the builder would publish a version after its caller has failed.
            process.terminate()
            raise
    if process.returncode != 0:
        cause = "".join(messages[-5:]).strip()
        raise BuildError("BUILD_FAILED", f"exit status {process.returncode}: {cause}")
    for line in summary.splitlines():
        if line.startswith("exact in place of ivf: "):
            warnings.warn(line, IndexFallbackWarning, stacklevel=3)
    return summary.strip()


def _format_shards(shards: Iterable[int] | None, parameter_name: str) -> str | None:
    if shards is None:
        return None
    check_column(shards, parameter_name, is_ordered=False)
    return ",".join(str(convert_id(shard, parameter_name)) for shard in shards)


def build_version(
    store: FilePath,
    version: str,
    space: str | None = None,
    vectors: Matrix | FilePath | None = None,
    *,
    ids: Ids | FilePath | None = None,
    string_ids: Iterable[str] | FilePath | None = None,
    shard_assignment: Ids | FilePath | None = None,
    tags: Iterable[Sequence[str]] | FilePath | None = None,
    tag_fields: Iterable[str] = (),
    attributes: Mapping[str, ArrayLike | Iterable[Any] | FilePath] | None = None,
    shard_count: int | None = None,
    sharding: Literal["hash", "cells"] | None = None,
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
    require_index: bool = False,
    step: Literal["prepare", "shards", "publish"] | None = None,
    total_items: int | None = None,
    only_shards: Iterable[int] | None = None,
    memory_limit: int | str | None = None,
    retry_period: str | None = None,
    binary: FilePath = "lockstep",
    show_progress: bool = False,
) -> str:
    """Publishes a version and returns the builder's summary, or raises BuildError.

    The parameters are the flags of `lockstep build`, and None keeps a flag's default. Each input is
    an array, which is copied to a file in TMPDIR, or the path of a file that the builder reads.
    ids may hold strings too, but a path in it names a .npy file. Only an upsert and the step
    "publish" may omit vectors, and then space. memory_limit is in bytes or like "4GiB", and
    retry_period like "5m". binary is the lockstep executable, by default the one on PATH.
    """
    check_column(tag_fields, "tag_fields", is_ordered=False)
    if attributes is not None and not hasattr(attributes, "items"):
        raise TypeError(f"attributes is a {type(attributes).__name__}; expected columns by name")
    save_id_set = functools.partial(_input_files.save_ids, is_ordered=False)
    flags: dict[str, object] = {
        "store": os.fspath(store),
        "version": version,
        "space": space,
        "shards": shard_count,
        "sharding": sharding,
        "metric": metric,
        "index": index,
        "vector-type": vector_type,
        "recall": recall,
        "base": base,
        "refresh-shards": _format_shards(refresh_shards, "refresh_shards"),
        "upsert": "true" if upsert else None,
        "max-merged-shards": max_merged_shards,
        "trust-space": "true" if trust_space else None,
        "require-index": "true" if require_index else None,
        "step": step,
        "total-items": total_items,
        "only-shards": _format_shards(only_shards, "only_shards"),
        "memory-limit": memory_limit,
        "retry-period": retry_period,
    }
    if ids is not None and string_ids is not None:
        raise ValueError("ids and string_ids exclude each other")
    with tempfile.TemporaryDirectory(prefix="lockstep-build-") as directory:
        if ids is not None:
            path = _input_files.save_ids(ids, Path(directory, "ids"))
            flags["string-ids" if path == Path(directory, "ids.csv") else "ids"] = path
        for name, values, save, suffix in (
            ("string-ids", string_ids, _input_files.save_string_ids, ".csv"),
            ("shard-assignment", shard_assignment, _input_files.save_ids, ".npy"),
            ("delete-ids", delete_ids, save_id_set, ".npy"),
            ("tags", tags, _input_files.save_tags, ".txt"),
            ("vectors", vectors, _input_files.save_array, ".npy"),
            ("queries", queries, _input_files.save_array, ".npy"),
        ):
            if values is not None:
                flags[name] = save(cast(Any, values), Path(directory, name + suffix))
        arguments = [
            f"--{name}={convert_enum_member(value)}"
            for name, value in flags.items()
            if value is not None
        ]
        arguments += [f"--tag-field={convert_enum_member(field)}" for field in tag_fields]
        for name, column in (attributes or {}).items():
            path = Path(directory, "attribute-" + re.sub(r"\W", "_", name) + f"-{len(arguments)}")
            arguments.append(
                "--attribute="
                + _input_files.save_attribute(convert_enum_member(name), column, path)
            )
        return run_build(binary, arguments, sys.stderr.write if show_progress else None)
