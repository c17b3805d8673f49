"""Continues a cluster from what each release left after a long history with a merged fork."""

import shutil
import tarfile
from pathlib import Path

import pytest
from harness import Cluster, Store, wait_until
from harness.item_model import QUERY, SPACES, make_update
from harness.write_calls import send_write

from compatibility.restored_fixture import (
    BLOCKED_IDS,
    CLUSTER_FLAGS,
    PRICE_CHANGES,
    PRODUCER_ID,
    make_served_model,
)

ARCHIVES = sorted(Path(__file__).parent.glob("restored/*.tar.xz"))


def check_aliases(cluster, model):
    for name, space in zip(["assigned", "hashed"], SPACES, strict=True):
        for router in cluster.routers:
            wait_until(
                lambda space=space, router=router: cluster.try_search(
                    QUERY, router=router, space=space
                ),
                "an answer",
            )
        model.check_cluster(cluster, name, space)
    assert sorted(cluster.run_command("blocklist", "list").stdout.split()) == BLOCKED_IDS


def check_continued_cluster(directory):
    model = make_served_model()
    with Cluster(directory / "cluster", Store(directory / "store"), **CLUSTER_FLAGS) as cluster:
        check_aliases(cluster, model)

        body = {"producer_id": PRODUCER_ID, "sequence": 1, "changes": PRICE_CHANGES[:1]}
        assert send_write(cluster.routers[0], body).last_sequence == len(PRICE_CHANGES)
        cluster.run_command("restore")
        cluster.run_command("gc", f"--store={cluster.store.uri}", "--min-age=0s")
        model.write_changes(cluster, make_update("lost", price=4.5))
        cluster.servers[1].erase_data()
        cluster.servers[1].restart()
        check_aliases(cluster, model)


@pytest.mark.parametrize("archive_path", ARCHIVES, ids=lambda path: path.name)
def test_cluster_continues_with_every_write_and_takedown(archive_path, tmp_path):
    """The copies run one at a time: a leader would find the other's server at its stored port."""
    for name, deleted_paths in {"whole": [], "store-only": ["cluster/data"]}.items():
        with tarfile.open(archive_path) as archive:
            archive.extractall(tmp_path / name)
        for path in deleted_paths:
            shutil.rmtree(tmp_path / name / path)
        check_continued_cluster(tmp_path / name)
