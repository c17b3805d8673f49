"""Builds upserts, and computes the catalog that each must serve."""

import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np

from harness.binary import format_flags, run_lockstep
from harness.store import Version, read_manifest  # noqa: F401


def apply_upsert(catalog, rows, deleted_ids=()):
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


def run_upsert(store, name, base_name, expected_status=0, **flags):
    """Runs `lockstep build --upsert`. An array, or a list of tag lists, is passed as a file."""
    flags |= {"store": store.uri, "version": name, "base": base_name, "upsert": True}
    with tempfile.TemporaryDirectory() as directory:
        for flag, value in flags.items():
            if isinstance(value, np.ndarray):
                flags[flag] = Path(directory, f"{flag}.npy")
                np.save(flags[flag], value)
            elif flag == "tags" and isinstance(value, list):
                flags[flag] = Path(directory, "tags.txt")
                flags[flag].write_text("".join(",".join(row) + "\n" for row in value))
        return run_lockstep(
            "build",
            *format_flags(flags),
            expected_status=expected_status,
            environment=store.environment,
        )


def build_upsert(store, name, base, rows, deleted_ids=(), omitted=(), **flags):
    """Publishes an upsert of the Version base. omitted names the flags not to derive."""
    if len(rows.ids) > 0:
        fields = {"ids": rows.ids, "vectors": rows.vectors, "tags": rows.tags}
        fields["space"] = base.catalog.space
        flags |= {flag: value for flag, value in fields.items() if flag not in omitted}
    if len(deleted_ids) > 0 and "delete_ids" not in omitted:
        flags["delete_ids"] = np.asarray(deleted_ids, dtype=rows.ids.dtype)
    run_upsert(store, name, base.name, **flags)
    store.versions[name] = Version(name, apply_upsert(base.catalog, rows, deleted_ids), base.index)
    return store.versions[name]


def draw_changes(catalog, seed, replaced_count, added_count=0, deleted_count=0):
    """Returns the rows and the deleted ids of a random upsert, in the catalog's distribution."""
    random = np.random.default_rng(seed)
    chosen = random.choice(len(catalog.ids), replaced_count + deleted_count, replace=False)
    added_ids = random.integers(2**62, 2**63, added_count, dtype=catalog.ids.dtype)
    rows = catalog.select_rows(random.choice(len(catalog.ids), replaced_count + added_count))
    noise = random.standard_normal(rows.vectors.shape, dtype=np.float32)
    ids = np.concatenate([catalog.ids[chosen[:replaced_count]], added_ids])
    vectors = rows.vectors + np.float32(0.1 * catalog.vectors[:100].std()) * noise
    return replace(rows, ids=ids, vectors=vectors, shards=None), catalog.ids[
        chosen[replaced_count:]
    ]


def list_deltas(manifest):
    """Returns the list of deltas of each shard."""
    return [segment.get("changes", {}).get("deltas", []) for segment in manifest["segments"]]
