"""Writes the store and a server's data directory of a cluster with a long history.

It has two aliases, two checkpoints, producers, takedowns and a fork that `restore` has merged.

Usage, with PYTHONPATH=tests:python:
    /usr/bin/python3 tests/compatibility/restored_fixture.py tests/compatibility/restored/X.tar.xz

Add a fixture when a release changes a format. Never replace one.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, Store
from harness.backups import ClusterBackup
from harness.item_model import (
    SHARD_COUNT,
    SPACES,
    make_delete,
    make_item_model,
    make_put,
    make_update,
)
from harness.recovery import (
    BUSY_EXIT_STATUS,
    restart_processes,
    wait_for_live_nodes,
    wait_for_problem,
)
from harness.write_calls import send_write

CLUSTER_FLAGS = {"servers": 2, "replicas": 2, "min_replicas": 1}
ITEM_COUNT = 600
PRODUCER_ID = "prices"
# One write each, with the sequences from 1.
PRICE_CHANGES = [
    make_update(f"SKU-{100 + index % 450}", price=index + 0.25) for index in range(1100)
]
EARLY_CHANGES = [make_put("new", 1000, SPACES), make_delete("SKU-0")]
LOST_CHANGES = [make_put("lost", 1001, SPACES), make_update("SKU-1", price=2.5)]
LATER_CHANGES = [make_update("SKU-1", price=3.5), make_delete("SKU-2")]
FINAL_CHANGES = [make_update("SKU-3", add_tags=["stock=no"], remove_tags=["stock=yes"])]
EARLY_BLOCKED_ID, LOST_BLOCKED_ID, LATER_BLOCKED_ID = BLOCKED_IDS = ["SKU-10", "SKU-11", "SKU-12"]
UNBLOCKED_ID = "SKU-13"


def make_served_model():
    model = make_item_model(ITEM_COUNT, has_string_ids=True)
    for changes in [EARLY_CHANGES, PRICE_CHANGES, LOST_CHANGES, LATER_CHANGES, FINAL_CHANGES]:
        model.apply_changes(changes)
    for item_id in BLOCKED_IDS:
        del model.items[item_id]
    return model


def make_prefix_model(sequence):
    """Returns what the cluster served after the write of PRICE_CHANGES with sequence."""
    model = make_item_model(ITEM_COUNT, has_string_ids=True)
    model.apply_changes([*EARLY_CHANGES, *PRICE_CHANGES[:sequence]])
    for item_id in (EARLY_BLOCKED_ID, UNBLOCKED_ID):
        del model.items[item_id]
    return model


def write_history(cluster, model):
    cluster.run_command("blocklist", "add", EARLY_BLOCKED_ID, UNBLOCKED_ID)
    model.write_changes(cluster, *EARLY_CHANGES)
    for sequence, change in enumerate(PRICE_CHANGES, 1):
        body = {"changes": [change], "producer_id": PRODUCER_ID, "sequence": sequence}
        send_write(cluster.routers[0], body)
    cluster.run_command("blocklist", "remove", UNBLOCKED_ID)

    erased, holder = cluster.servers
    backup = ClusterBackup(cluster)
    model.write_changes(cluster, *LOST_CHANGES, router=holder)
    cluster.run_command("blocklist", "add", LOST_BLOCKED_ID)
    backup.restore_both()
    erased.erase_data()
    restart_processes([*cluster.etcd_members, *cluster.controllers, erased])
    wait_for_live_nodes(cluster, 1)
    model.write_changes(cluster, *LATER_CHANGES, wait_until_visible=False)
    cluster.run_command("blocklist", "add", LATER_BLOCKED_ID, expected_status=BUSY_EXIT_STATUS)
    restart_processes([holder])
    wait_for_problem(cluster, "restore_needed")
    wait_for_live_nodes(cluster, 2)
    cluster.run_command("restore")
    model.write_changes(cluster, *FINAL_CHANGES)


def write_fixture(directory):
    store, model = Store(directory / "store"), make_item_model(ITEM_COUNT, has_string_ids=True)
    assignment = {name: row % SHARD_COUNT for row, name in enumerate(model.items)}
    model.build_export(store, "assigned", SPACES[0], assignment=assignment)
    model.build_export(store, "hashed", SPACES[1])
    with Cluster(directory / "cluster", store, **CLUSTER_FLAGS) as cluster:
        cluster.run_command("rollout", "assigned", "--wait-for=complete")
        cluster.run_command("rollout", "hashed", "--alias=trial", "--wait-for=complete")
        write_history(cluster, model)
        make_served_model().check_cluster(cluster, "assigned")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as fixture:
        write_fixture(Path(fixture))
        Path(sys.argv[1]).parent.mkdir(exist_ok=True)
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            for member in ["store", "cluster/data/server-1"]:
                archive.add(Path(fixture, member), member)
