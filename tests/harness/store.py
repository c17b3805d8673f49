"""Builds versions into a store."""

import json
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from harness.binary import format_flags, run_lockstep
from harness.catalog import Catalog


@dataclass(frozen=True)
class Version:
    name: str
    # The whole content, also for a refresh.
    catalog: Catalog
    index: str = "exact"


class Store:
    """A directory, or an s3:// URI with the variables in environment that give access to it."""

    def __init__(self, uri, environment=None):
        self.uri = str(uri)
        self.environment = environment or {}
        self.versions = {}

    @property
    def path(self):
        return Path(self.uri)

    def build_version(self, name, catalog, queries=None, **flags):
        """Publishes catalog. flags are those of `lockstep build`, such as index="ivf"."""
        flags |= {"shards": catalog.shard_count, "metric": catalog.metric}
        self.run_build(name, catalog, queries, **flags)
        self.versions[name] = Version(name, catalog, flags.get("index", "exact"))
        return self.versions[name]

    def build_refresh(self, name, base, catalog, shards, queries=None, **flags):
        """Publishes a refresh of the Version base from the rows of catalog that are in shards."""
        refreshed_rows = catalog.select_rows(np.flatnonzero(np.isin(catalog.shards, shards)))
        flags |= {"base": base.name, "refresh_shards": ",".join(map(str, shards))}
        self.run_build(name, refreshed_rows, queries, **flags)
        self.versions[name] = Version(name, catalog, base.index)
        return self.versions[name]

    def run_rebuild(self, name, source_name, expected_status=0, environment=None, **flags):
        flags |= {"store": self.uri, "from": source_name, "version": name}
        return run_lockstep(
            "rebuild",
            *format_flags(flags),
            expected_status=expected_status,
            environment=self.environment | (environment or {}),
        )

    def run_build(self, name, catalog, queries=None, expected_status=0, **flags):
        """Runs `lockstep build` on the rows of catalog and returns the finished command."""
        flags |= {"store": self.uri, "version": name, "space": catalog.space}
        arrays = {
            "vectors": catalog.vectors,
            "ids": catalog.ids,
            "shard_assignment": catalog.shards,
            "queries": queries,
        }
        arrays |= {flag: value for flag, value in flags.items() if isinstance(value, np.ndarray)}
        with tempfile.TemporaryDirectory() as directory:
            for flag, array in arrays.items():
                if array is not None:
                    flags[flag] = Path(directory, f"{flag}.npy")
                    np.save(flags[flag], array)
            if catalog.tags is not None:
                flags["tags"] = Path(directory, "tags.txt")
                flags["tags"].write_text("".join(",".join(row) + "\n" for row in catalog.tags))
            return run_lockstep(
                "build",
                *format_flags(flags),
                expected_status=expected_status,
                environment=self.environment,
            )


def read_manifest(store, name):
    return json.loads((store.path / "manifests" / f"{name}.json").read_text())


def read_segments(store, name):
    """Segments are content-addressed, so equal entries mean equal ids, vectors and tags."""
    return read_manifest(store, name)["segments"]


def count_segment_bytes(store, name):
    return sum(int(segment["blob"]["size_bytes"]) for segment in read_segments(store, name))


def get_segment_path(store, name, shard, part="blob"):
    return store.path / "objects" / read_segments(store, name)[shard][part]["digest"]
