"""Continues a cluster from the store that each release since 0.4.0 has written."""

import tarfile
from pathlib import Path

import pytest
from harness import wait_until
from harness.item_model import QUERY, make_delete

from compatibility.write_fixture import make_served_model

ARCHIVES = sorted(Path(__file__).parent.glob("logs/*.tar.xz"))


@pytest.mark.parametrize("archive_path", ARCHIVES, ids=lambda path: path.name)
def test_cluster_continues_from_the_stored_log(archive_path, store, start_cluster):
    with tarfile.open(archive_path) as archive:
        archive.extractall(store.path)
    model = make_served_model()
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    wait_until(lambda: cluster.try_search(QUERY), "an answer")
    model.check_cluster(cluster, "refresh")
    model.write_changes(cluster, make_delete("SKU-5"))
    cluster.run_command("rollback", "--from", "refresh")
    model.check_cluster(cluster, "full")
