"""Runs `lockstep write` on arrays, and computes the catalog that a write must give."""

import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np

from harness.binary import format_flags


def run_write(cluster, expected_status=0, **flags):
    """Returns the finished command. An array, or a list of tag lists, is passed as a file."""
    with tempfile.TemporaryDirectory() as directory:
        for flag, value in flags.items():
            if isinstance(value, np.ndarray):
                flags[flag] = Path(directory, f"{flag}.npy")
                np.save(flags[flag], value)
            elif flag == "tags" and isinstance(value, list):
                flags[flag] = Path(directory, "tags.txt")
                flags[flag].write_text("".join(",".join(row) + "\n" for row in value))
        return cluster.run_command("write", *format_flags(flags), expected_status=expected_status)


def get_log_position(cluster):
    return int(cluster.run_command("log-position").stdout)


def apply_rows(catalog, rows, deleted_ids=()):
    """Returns catalog without deleted_ids, and with the Catalog rows added or replaced."""
    removed_ids = np.concatenate([rows.ids, np.asarray(deleted_ids, dtype=rows.ids.dtype)])
    kept = catalog.select_rows(np.flatnonzero(~np.isin(catalog.ids, removed_ids)))
    return replace(
        catalog,
        vectors=np.concatenate([kept.vectors, rows.vectors]),
        ids=np.concatenate([kept.ids, rows.ids]),
        shards=None
        if rows.shards is None or kept.shards is None
        else np.concatenate([kept.shards, rows.shards]),
        tags=None if kept.tags is None else kept.tags + rows.tags,
    )


def write_rows(cluster, version, rows, deleted_ids=(), omitted=(), **flags):
    """Writes the Catalog rows, and returns version with them. omitted names flags not to derive."""
    if len(rows.ids) > 0:
        fields = {"ids": rows.ids, "vectors": rows.vectors, "tags": rows.tags, "space": rows.space}
        flags |= {flag: value for flag, value in fields.items() if flag not in omitted}
    if len(deleted_ids) > 0:
        flags["delete_ids"] = np.asarray(deleted_ids, dtype=rows.ids.dtype)
    run_write(cluster, **flags)
    return replace(version, catalog=apply_rows(version.catalog, rows, deleted_ids))


def draw_rows(catalog, seed, replaced_count, added_count=0, deleted_count=0):
    """Returns the rows and the deleted ids of a random write, in the catalog's distribution."""
    random = np.random.default_rng(seed)
    chosen = random.choice(len(catalog.ids), replaced_count + deleted_count, replace=False)
    added_ids = random.integers(2**62, 2**63, added_count, dtype=catalog.ids.dtype)
    rows = catalog.select_rows(random.choice(len(catalog.ids), replaced_count + added_count))
    noise = random.standard_normal(rows.vectors.shape, dtype=np.float32)
    ids = np.concatenate([catalog.ids[chosen[:replaced_count]], added_ids])
    vectors = rows.vectors + np.float32(0.1 * catalog.vectors[:100].std()) * noise
    deleted_ids = catalog.ids[chosen[replaced_count:]]
    return replace(rows, ids=ids, vectors=vectors, shards=None), deleted_ids
