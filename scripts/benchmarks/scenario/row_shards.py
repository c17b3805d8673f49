"""Reads which shard of cells holds each row, which the check of a refresh's answers needs."""

import struct
from array import array
from pathlib import Path

from scenario.config import INITIAL, NEW_SPACE, Version
from scenario.context import Context

# docs/formats.md describes the header and the section table of a segment.
SEGMENT_HEADER = struct.Struct("<20xI40x")
SECTION_ENTRY = struct.Struct("<I4xQQ8x")
IDS_SECTION_KIND = 1


def get_assignment_path(context: Context, version: Version) -> Path:
    return context.data_directory / f"{version.name}-shards.npy"


def read_segment_ids(context: Context, digest: str) -> "array[int]":
    key = f"objects/{digest}"
    (section_count,) = SEGMENT_HEADER.unpack(context.read_object(key, 0, SEGMENT_HEADER.size))
    table = context.read_object(key, SEGMENT_HEADER.size, section_count * SECTION_ENTRY.size)
    ranges = {kind: (offset, size) for kind, offset, size in SECTION_ENTRY.iter_unpack(table)}
    return array("Q", context.read_object(key, *ranges[IDS_SECTION_KIND]))


def write_npy_file(path: Path, values: "array[int]") -> None:
    """The hosts need not have NumPy."""
    header = f"{{'descr': '<u4', 'fortran_order': False, 'shape': ({len(values)},)}}\n".encode()
    path.write_bytes(b"\x93NUMPY\1\0" + struct.pack("<H", len(header)) + header + values.tobytes())


def write_assignments(context: Context) -> None:
    catalog = context.settings["catalog"]
    for version in (INITIAL, NEW_SPACE):
        if "load" not in context.host.roles or version.name not in catalog["cell_sharded_versions"]:
            continue
        # The id of a generated item is its row.
        shards = array("I", [0]) * catalog["items"]
        for shard, segment in enumerate(context.read_manifest(version.name)["segments"]):
            for row in read_segment_ids(context, segment["blob"]["digest"]):
                shards[row] = shard
        write_npy_file(get_assignment_path(context, version), shards)
