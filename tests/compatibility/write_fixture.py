"""Writes a store in the current formats, with a change log, for test_stored_log.py.

Usage, with PYTHONPATH=tests:python:
    /usr/bin/python3 tests/compatibility/write_fixture.py tests/compatibility/logs/RELEASE.tar.xz

Add a fixture when a release changes a format. Never replace one.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, Store
from harness.item_model import SHARD_COUNT, make_delete, make_item_model, make_put, make_update

ITEM_COUNT = 120
BLOCKED_ID = "SKU-9"
# The first batch precedes the refresh. The second is repeated until the log has a checkpoint.
CHANGE_BATCHES = [
    [make_put("new", 1000), make_delete("SKU-0"), make_update("SKU-1", content=1001)],
    [make_update("SKU-2", price=7.5, add_tags=["stock=no"], remove_tags=["stock=yes"])],
    [make_put("SKU-3", 1002), make_delete("SKU-4")],
]


def make_served_model():
    model = make_item_model(ITEM_COUNT, has_string_ids=True)
    for changes in CHANGE_BATCHES:
        model.apply_changes(changes)
    del model.items[BLOCKED_ID]
    return model


def write_fixture(store):
    model = make_item_model(ITEM_COUNT, has_string_ids=True)
    assignment = {name: row % SHARD_COUNT for row, name in enumerate([*model.items, "new"])}
    model.build_export(store, "full", assignment=assignment)
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(directory, store, nodes=1, replicas=1, routers=1) as cluster,
    ):
        cluster.run_command("rollout", "full")
        cluster.run_command("blocklist", "add", BLOCKED_ID)
        model.write_changes(cluster, *CHANGE_BATCHES[0])
        model.build_export(store, "refresh", assignment=assignment, base="full", refresh_shards=[0])
        cluster.run_command("rollout", "refresh")
        while not list(store.path.glob("clusters/default/checkpoints/[0-9]*")):
            model.write_changes(cluster, *CHANGE_BATCHES[1], wait_until_visible=False)
        model.write_changes(cluster, *CHANGE_BATCHES[2])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as fixture:
        write_fixture(Store(fixture))
        Path(sys.argv[1]).parent.mkdir(exist_ok=True)
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(fixture, ".")
