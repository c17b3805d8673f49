"""Writes a store and a server's data directory in the current formats, for test_stored_disk.py.

Usage, with PYTHONPATH=tests:python:
    /usr/bin/python3 tests/compatibility/disk_fixture.py tests/compatibility/disks/RELEASE.tar.xz

Add a fixture when a release changes a format. Never replace one.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, Store
from harness.item_model import SPACES, make_item_model, make_put

CLUSTER_FLAGS = {"servers": 1, "replicas": 1}
CHANGE = make_put(1000, 1000, SPACES)


def make_exported_model():
    return make_item_model(60)


def write_fixture(directory):
    """The version `second` is withdrawn, so it stays resident without a time limit."""
    store, model = Store(directory / "store"), make_exported_model()
    for name, space in zip(["first", "second"], SPACES, strict=True):
        model.build_export(store, name, space)
    with Cluster(directory / "cluster", store, **CLUSTER_FLAGS) as cluster:
        cluster.run_command("rollout", "first")
        cluster.run_command("rollout", "second")
        cluster.run_command("rollback", "--from", "second")
        model.write_changes(cluster, CHANGE)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as fixture:
        write_fixture(Path(fixture))
        Path(sys.argv[1]).parent.mkdir(exist_ok=True)
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            for member in ["store", "cluster/data/server-0"]:
                archive.add(Path(fixture, member), member)
