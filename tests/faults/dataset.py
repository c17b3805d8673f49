"""The versions, writes and queries of a run, all determined by a DatasetOptions."""

import json
import shutil
from dataclasses import dataclass, replace

import lockstep
import numpy as np
from harness import Catalog
from harness.store import read_manifest

from faults.catalog_fields import FieldStore, list_catalog_requests
from faults.workload import (
    CATALOG_REQUESTS_FILE,
    CORRUPT_VERSION,
    DAMAGED_VERSIONS,
    MISLABELLED_VERSION,
    SPACES,
    STALE_VERSION,
)
from faults.write_plan import WritePlan

QUERY_COUNT = 1000
CALIBRATION_QUERY_COUNT = 2000
ITEMS_PER_CLUSTER = 200
REFRESHED_SHARDS = [0, 1, 2]
PROBE_COUNT = 8
BLOCKLIST_CANDIDATE_COUNT = 24


@dataclass(frozen=True)
class DatasetOptions:
    seed: int
    item_count: int = 12_000
    # The same in both spaces, so that only the scores reveal a search in the wrong one.
    dimension: int = 32
    shard_count: int = 12
    index: str = "exact"
    # The builder chooses the shards. Otherwise they are assigned.
    has_hashed_shards: bool = False
    # Adds tags and attributes, and a client that uses them.
    has_attributes: bool = False
    has_string_ids: bool = False
    # Selects SMALL_ROW_FRACTION of write_plan.py.
    has_small_writes: bool = False


class Dataset:
    """Each space s has the version s1 and its refresh s2. The versions s1 hold the same ids."""

    def __init__(self, options):
        self.options = options
        self._random = np.random.default_rng(options.seed)
        self._centres = self._draw_gaussian(options.item_count // ITEMS_PER_CLUSTER)
        items = self._draw_points(options.item_count)
        queries = self._draw_points(QUERY_COUNT + CALIBRATION_QUERY_COUNT)
        # Most ids do not fit in a double, and half do not fit in an int64.
        ids = np.arange(1, len(items) + 1, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
        self.catalogs, self.queries, self._calibration_queries = {}, {}, {}
        self._rotations, self.probes = {}, {}
        for space in SPACES:
            rotation = self._rotations[space] = np.linalg.qr(
                self._draw_gaussian(options.dimension)
            )[0]
            vectors = rotate_rows(items + 0.1 * self._draw_gaussian(len(items)), rotation)
            self.queries[space], self._calibration_queries[space] = np.split(
                rotate_rows(queries, rotation), [QUERY_COUNT]
            )
            self.probes[space] = self.queries[space][:PROBE_COUNT]
            shards = (
                self.hash_ids(ids) if options.has_hashed_shards else self._assign_shards(vectors)
            )
            base = Catalog(vectors, ids, space, shard_count=options.shard_count, shards=shards)
            self.catalogs |= {f"{space}1": base, f"{space}2": self._refresh_catalog(base)}
        best_rows = np.einsum("ij,kj->ik", queries[:BLOCKLIST_CANDIDATE_COUNT], items).argmax(
            axis=1
        )
        # Ids that many answers hold unless they are blocked.
        self.blocklist_candidates = sorted(set(ids[best_rows].tolist()))
        catalogs = list(self.catalogs.values())
        self.write_plan = WritePlan(options, catalogs, self._random, self._draw_item_vectors)

    def hash_ids(self, ids):
        """Returns the hash shard of each id."""
        keys = list(map(str, ids.tolist())) if self.options.has_string_ids else ids.tolist()
        return np.array(lockstep.get_default_shards(keys, self.options.shard_count), int)

    def write_files(self, directory, changes):
        """Writes the clients' inputs and store/, and returns the largest segment's index bytes.

        changes names the operator's changes. Some versions are built only if one uses them.
        """
        store = FieldStore(directory / "store", self.options, self.probes)
        self.write_plan.write_files(directory, self.probes)
        for space in SPACES:
            np.save(directory / f"queries-{space}.npy", self.queries[space])
            np.save(directory / f"probes-{space}.npy", self.probes[space])
            base = self._build_version(store, f"{space}1", self.catalogs[f"{space}1"])
            store.build_refresh(f"{space}2", base, self.catalogs[f"{space}2"], REFRESHED_SHARDS)
        if "bad_versions" in changes:
            other_store = FieldStore(directory / "other-store", self.options, self.probes)
            self._build_bad_versions(store, other_store)
        if self.options.has_attributes:
            (directory / CATALOG_REQUESTS_FILE).write_text(json.dumps(list_catalog_requests(self)))
        manifests = [read_manifest(store, name) for name in self.catalogs]
        assert {manifest["index_type"] for manifest in manifests} == {self.options.index}
        return max(
            int(segment["blob"]["size_bytes"]) + int(segment.get("merged_size_bytes", 0))
            for manifest in manifests
            for segment in manifest["segments"]
        )

    def _build_version(self, store, name, catalog):
        queries = self._calibration_queries[catalog.space]
        return store.build_version(name, catalog, queries, index=self.options.index)

    def _build_bad_versions(self, store, other_store):
        first, second = (self.catalogs[f"{space}1"] for space in SPACES)
        changed = first.perturb_shards(range(first.shard_count), scale=0.01)
        base = self._build_version(store, "never-active", changed)
        store.build_refresh(STALE_VERSION, base, first, REFRESHED_SHARDS)

        self._build_version(
            store, CORRUPT_VERSION, replace(changed, vectors=changed.vectors * 1.01)
        )
        digest = read_manifest(store, CORRUPT_VERSION)["segments"][-1]["blob"]["digest"]
        content = bytearray((store.path / "objects" / digest).read_bytes())
        content[len(content) // 2] ^= 1
        (store.path / "objects" / digest).write_bytes(content)

        for space in SPACES:
            for damage in DAMAGED_VERSIONS:
                # The index type is no part of the content, and exact builds fastest.
                catalog = damage_catalog(self.catalogs[f"{space}1"], damage)
                store.build_version(f"{damage}-{space}", catalog)

        # In another store the builder has no version to compare them with. Their probes are copied.
        for space, source in zip(SPACES, [second, first], strict=True):
            shutil.rmtree(other_store.path, ignore_errors=True)
            catalog = replace(source, space=space)
            queries = self._calibration_queries[source.space]
            name = f"{MISLABELLED_VERSION}-{space}"
            other_store.build_version(name, catalog, queries, index=self.options.index)
            shutil.copytree(other_store.path, store.path, dirs_exist_ok=True)
        shutil.rmtree(other_store.path)

    def _draw_gaussian(self, row_count):
        return self._random.standard_normal((row_count, self.options.dimension), dtype=np.float32)

    def _draw_points(self, row_count):
        centres = self._centres[self._random.integers(len(self._centres), size=row_count)]
        return centres + 0.5 * self._draw_gaussian(row_count)

    def _assign_shards(self, vectors):
        """Shards have equal sizes. For exact they are skewed, so that routers have to ask again."""
        keys = vectors[:, 0] if self.options.index == "exact" else self._random.random(len(vectors))
        return np.argsort(np.argsort(keys)) * self.options.shard_count // len(vectors)

    def _draw_item_vectors(self, row_count):
        points = self._draw_points(row_count)
        return {
            space: rotate_rows(points + 0.1 * self._draw_gaussian(row_count), rotation)
            for space, rotation in self._rotations.items()
        }

    def _refresh_catalog(self, base):
        """Changes the vectors of REFRESHED_SHARDS, moves items among them, and replaces ids."""
        rows = np.flatnonzero(np.isin(base.shards, REFRESHED_SHARDS))
        shards, ids = base.shards.copy(), base.ids.copy()
        shards[rows] = self._random.permutation(shards[rows])
        ids[rows[::10]] += np.uint64(1)
        if self.options.has_hashed_shards:
            ids = np.where(np.isin(self.hash_ids(ids), REFRESHED_SHARDS), ids, base.ids)
            shards = self.hash_ids(ids)
        return replace(base.perturb_shards(REFRESHED_SHARDS), shards=shards, ids=ids)


def damage_catalog(catalog, damage):
    """Damages 40% of the rows, or 2% for outliers. No shard looks mislabelled."""
    rows = np.arange(len(catalog.ids))
    is_damaged = rows % 5 < 2
    if damage == "truncated":
        return catalog.select_rows(rows[~is_damaged])
    if damage == "renumbered":
        return replace(catalog, ids=np.where(is_damaged, rows.astype(np.uint64), catalog.ids))
    vectors = catalog.vectors.copy()
    if damage == "zeroed":
        vectors[is_damaged] = 0
    elif damage == "shuffled":
        vectors[is_damaged] = np.roll(vectors[is_damaged], 1, axis=0)
    else:
        vectors[::50] *= 1000
    return replace(catalog, vectors=vectors)


def rotate_rows(rows, rotation):
    # Unlike BLAS, einsum gives the same bits on every machine and thread count.
    return np.einsum("ij,jk->ik", rows, rotation).astype(np.float32)
