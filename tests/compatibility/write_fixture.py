"""Writes a fixture of the current stored formats, for test_compatibility.py.

Usage: PYTHONPATH=tests:python /usr/bin/python3 tests/compatibility/write_fixture.py OUTPUT.tar.xz

Add a fixture when a release changes a format. Never replace one.
"""

import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
from harness import Cluster, Store, run_lockstep
from harness.etcd import run_etcdctl

from compatibility.fixture import BLOCKED_IDS, SHARD_COUNT, load_versions

ITEM_COUNT = 4000


def build_versions(directory):
    data = directory / "generated"
    run_lockstep("generate", f"--output={data}", f"--items={ITEM_COUNT}", "--dimension=8")
    (data / "vectors.npy").rename(directory / "vectors.npy")
    np.save(directory / "queries.npy", np.load(data / "queries.npy")[:100])
    shutil.rmtree(data)

    store = Store(directory / "store")
    versions = load_versions(directory)
    store.build_version("exact", versions["exact"].catalog)
    queries = np.load(directory / "queries.npy")
    base = store.build_version("ivf", versions["ivf"].catalog, queries, index="ivf")
    store.build_refresh("refresh", base, versions["refresh"].catalog, [SHARD_COUNT - 1])
    return store


def save_cluster_state(directory, store, cluster_directory):
    with Cluster(cluster_directory, store, nodes=1, replicas=1, routers=1) as cluster:
        cluster.run_command("rollout", "exact")
        cluster.run_command("blocklist", "add", *BLOCKED_IDS)
        cluster.run_command("rollout", "ivf", "--retain=1000h")
        run_etcdctl(cluster.etcd_members[0], "snapshot", "save", directory / "etcd.snapshot")
    for process in cluster.nodes + cluster.routers:
        shutil.copytree(process.data_directory, directory / process.name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as fixture, tempfile.TemporaryDirectory() as scratch:
        save_cluster_state(Path(fixture), build_versions(Path(fixture)), scratch)
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(fixture, ".")
