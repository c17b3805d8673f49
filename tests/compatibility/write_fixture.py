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
from compatibility.shop_fixture import (
    ADDED_BLOCKED_IDS,
    ADDED_ROWS,
    DELETED_ROWS,
    INITIAL_BLOCKED_IDS,
    REPLACED_ROWS,
    make_shop_versions,
)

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
    store.build_version("cells", versions["cells"].catalog, queries, index="ivf", sharding="cells")
    return store


def build_shop_versions(directory):
    store = Store(directory / "shop" / "store")
    versions = make_shop_versions(np.load(directory / "vectors.npy"))
    shop, rows = versions["base"]
    options = {"index": "ivf", "require_index": True, "queries": directory / "queries.npy"}
    shop.build_version(
        store, "base", rows, shard_count=SHARD_COUNT, vector_type="float16", **options
    )
    shop, _ = versions["upsert"]
    options = {
        "base": "base",
        "upsert": True,
        "delete_ids": [shop.ids[row] for row in DELETED_ROWS],
    }
    shop.build_version(store, "upsert", np.array([*REPLACED_ROWS, *ADDED_ROWS]), **options)
    return store


def save_cluster_state(directory, store, version_names, blocklist_changes):
    with tempfile.TemporaryDirectory() as cluster_directory:
        cluster = Cluster(cluster_directory, store, nodes=1, replicas=1, routers=1)
        run_cluster(directory, cluster, version_names, blocklist_changes)
        for process in cluster.nodes + cluster.routers:
            shutil.copytree(process.data_directory, directory / process.name)


def run_cluster(directory, cluster, version_names, blocklist_changes):
    with cluster:
        cluster.run_command("rollout", version_names[0])
        for blocked_ids in blocklist_changes:
            cluster.run_command("blocklist", "add", *blocked_ids)
        cluster.run_command("rollout", version_names[1], "--retain=1000h")
        run_etcdctl(cluster.etcd_members[0], "snapshot", "save", directory / "etcd.snapshot")


def write_fixture(directory):
    save_cluster_state(directory, build_versions(directory), ["exact", "ivf"], [BLOCKED_IDS])
    save_cluster_state(
        directory / "shop",
        build_shop_versions(directory),
        ["base", "upsert"],
        [INITIAL_BLOCKED_IDS, ADDED_BLOCKED_IDS],
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as fixture:
        write_fixture(Path(fixture))
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(fixture, ".")
