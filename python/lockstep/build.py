"""Builds versions by running `lockstep build`."""

import hashlib
import os
import sys
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from lockstep import _input_files
from lockstep._arrays import (
    Ids,
    check_column,
    convert_id,
    convert_ids,
    convert_uint64,
    parse_plain_id,
)
from lockstep._commands import format_flags, run_lockstep
from lockstep._connection import FilePath
from lockstep._input_files import Attributes, Matrix, ProbeFiles
from lockstep._removed_parameters import refuse_removed_parameters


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


def _format_shards(shards: Iterable[int] | None, parameter_name: str) -> str | None:
    if shards is None:
        return None
    check_column(shards, parameter_name, is_ordered=False)
    return ",".join(str(convert_id(shard, parameter_name)) for shard in shards)


@refuse_removed_parameters
def build_version(
    store: FilePath,
    version: str,
    space: str | None = None,
    vectors: Matrix | FilePath | None = None,
    *,
    log_position: int | None = None,
    cluster_name: str | None = None,
    probes: ProbeFiles | None = None,
    ids: Ids | FilePath | None = None,
    string_ids: Iterable[str] | FilePath | None = None,
    shard_assignment: Ids | FilePath | None = None,
    tags: Iterable[Sequence[str]] | FilePath | None = None,
    tag_separator: str | None = None,
    tag_fields: Iterable[str] = (),
    derived_tag_fields: Iterable[str] = (),
    attributes: Attributes | None = None,
    shard_count: int | None = None,
    metric: Literal["dot", "cosine", "l2"] | None = None,
    index: Literal["exact", "ivf"] | None = None,
    vector_type: Literal["float32", "float16"] | None = None,
    queries: Matrix | FilePath | None = None,
    recall: float | None = None,
    base: str | None = None,
    refresh_shards: Iterable[int] | None = None,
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
    ids may hold strings too, but a path in it names a .npy file. log_position was read before the
    export began. probes may be a list, with the probes of each worker. Only the step "publish" may
    omit vectors, and then space. memory_limit is in bytes or like "4GiB", and retry_period like
    "5m". binary is the lockstep executable, by default the one on PATH.
    """
    flags: dict[str, object] = {
        "store": os.fspath(store),
        "version": version,
        "space": space,
        "shards": shard_count,
        "log-position": log_position,
        "cluster-name": cluster_name,
        "derived-tag-field": _input_files.list_field_names(
            derived_tag_fields, "derived_tag_fields"
        ),
        "metric": metric,
        "index": index,
        "vector-type": vector_type,
        "recall": recall,
        "base": base,
        "refresh-shards": _format_shards(refresh_shards, "refresh_shards"),
        "trust-space": bool(trust_space),
        "require-index": bool(require_index),
        "step": step,
        "total-items": total_items,
        "only-shards": _format_shards(only_shards, "only_shards"),
        "memory-limit": memory_limit,
        "retry-period": retry_period,
    }
    with tempfile.TemporaryDirectory(prefix="lockstep-build-") as directory:
        flags |= _input_files.save_rows(
            Path(directory),
            vectors=vectors,
            probes=probes,
            ids=ids,
            string_ids=string_ids,
            tags=tags,
            tag_separator=tag_separator,
            tag_fields=tag_fields,
            attributes=attributes,
        )
        if shard_assignment is not None:
            path = Path(directory, "shard-assignment")
            flags["shard-assignment"] = _input_files.save_ids(shard_assignment, path)
        if queries is not None:
            flags["queries"] = _input_files.save_array(queries, Path(directory, "queries.npy"))
        show_message = sys.stderr.write if show_progress else None
        return run_lockstep(binary, "build", format_flags(flags), show_message)
