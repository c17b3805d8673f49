"""Writes columns of changes by running `lockstep write`."""

import re
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path

from lockstep import _input_files
from lockstep._arrays import Ids
from lockstep._commands import format_flags, run_lockstep
from lockstep._connection import FilePath
from lockstep._input_files import Attributes, Matrix, ProbeFiles


def write_columns(
    space: str | None = None,
    vectors: Matrix | FilePath | None = None,
    *,
    probes: ProbeFiles | None = None,
    ids: Ids | FilePath | None = None,
    string_ids: Iterable[str] | FilePath | None = None,
    tags: Iterable[Sequence[str]] | FilePath | None = None,
    tag_separator: str | None = None,
    tag_fields: Iterable[str] = (),
    row_tag_fields: Iterable[Sequence[str]] | FilePath | None = None,
    attributes: Attributes | None = None,
    delete_ids: Ids | FilePath | None = None,
    clear_missing: bool = False,
    add_vectors: bool = False,
    if_unchanged_since: int | None = None,
    cluster: FilePath | None = None,
    router_addresses: str | Sequence[str] | None = None,
    write_token_file: FilePath | None = None,
    tls_ca: FilePath | None = None,
    timeout: str | None = None,
    binary: FilePath = "lockstep",
) -> int:
    """Writes all rows as one entry, and returns its log position once searches include it.

    The parameters are the flags of `lockstep write`, and the inputs are those of build_version.
    cluster is the path of a cluster.json, and timeout is like "5m". Raises WriteError.
    """
    if router_addresses is not None and not isinstance(router_addresses, str):
        router_addresses = ",".join(router_addresses)
    flags: dict[str, object] = {
        "space": space,
        "clear-missing": bool(clear_missing),
        "add-vectors": bool(add_vectors),
        "if-unchanged-since": if_unchanged_since,
        "cluster": cluster,
        "router-addresses": router_addresses,
        "write-token-file": write_token_file,
        "tls-ca": tls_ca,
        "timeout": timeout,
    }
    with tempfile.TemporaryDirectory(prefix="lockstep-write-") as directory:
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
        if row_tag_fields is not None:
            path = Path(directory, "row-tag-fields.txt")
            flags["row-tag-fields"] = _input_files.save_tags(row_tag_fields, path)
        if delete_ids is not None:
            path = Path(directory, "delete-ids")
            flags["delete-ids"] = _input_files.save_ids(delete_ids, path, is_ordered=False)
        summary = run_lockstep(binary, "write", format_flags(flags), None)
    return int(re.findall(r"log position (\d+)", summary)[0])
