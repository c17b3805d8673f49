"""Every process stays within its documented memory and disk through a long stream of writes.

Each round sends a fixed number of writes beside each of its events, so the volume does not depend
on the machine's speed. SOAK_FORM=long selects the long form.
"""

import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import lockstep
import numpy as np
import pytest
from harness import BackgroundLoad, Catalog, Cluster, wait_until
from harness.binary import run_lockstep
from harness.replicas import has_replica_count
from harness.search import call_search_service
from harness.servers import run_minio
from harness.store_proxy import start_store_proxy
from harness.writes import get_log_position, run_write
from lockstep.v1 import search_pb2

from faults.test_peak_memory import read_memory_bytes

MIB = 1 << 20
SPACE = "model-a"
DIMENSION = 128
SHARD_COUNT = 12
KEYWORD_COUNT = 5000
STORE_LATENCY_S = 0.03
TIMEOUT_S = 300
# From docs/operations/sizing.md.
SERVER_OVERHEAD_BYTES = 400 * MIB + 100_000_000
CONTROLLER_BYTES = 1024 * MIB
WRITE_COPY_COUNT = 4
SEGMENT_DISK_FACTOR = 3
CHECKPOINT_ENTRY_COUNT = 500
CHECKPOINT_BYTES = 64 * MIB


@dataclass(frozen=True)
class Form:
    item_count: int
    round_count: int
    # Beside each event.
    write_count: int
    # Of each of the four kinds, in each write.
    change_count: int


FORMS = {"short": Form(36_000, 2, 70, 25), "long": Form(300_000, 8, 150, 250)}


class Inventory:
    """The items from first_id to end_id. A write adds new ones, and deletes the oldest."""

    def __init__(self, form, vectors):
        self.form = form
        self.vectors = vectors
        self.first_id, self.end_id = 0, form.item_count
        self.random = np.random.default_rng(0)
        # By id modulo the item count.
        self.vector_rows = np.arange(form.item_count)
        self.keywords = self.random.integers(KEYWORD_COUNT, size=form.item_count)
        self.prices = np.ones(form.item_count, np.float32)

    def list_ids(self):
        return np.arange(self.first_id, self.end_id, dtype=np.uint64)

    def describe_item(self, item_id):
        index = item_id % self.form.item_count
        tags = [f"keyword={self.keywords[index]}", f"lot={item_id // 100}"]
        return self.vectors[self.vector_rows[index]], tags, float(self.prices[index])

    def draw_changes(self):
        count, item_count = self.form.change_count, self.form.item_count
        changes = [lockstep.Delete(self.first_id + offset) for offset in range(count)]
        for item_id in range(self.end_id, self.end_id + count):
            self.replace_vectors(item_id)
            vector, tags, price = self.describe_item(item_id)
            fields = {"tags": tags, "attributes": {"price": price}}
            changes.append(lockstep.Put(item_id, vectors={SPACE: vector}, **fields))
        self.first_id += count
        self.end_id += count
        for item_id in self.random.integers(self.first_id, self.end_id, count).tolist():
            price = self.prices[item_id % item_count] = float(self.random.integers(1000))
            changes.append(lockstep.Update(item_id, attributes={"price": price}))
        for item_id in self.random.integers(self.first_id, self.end_id, count).tolist():
            self.keywords[item_id % item_count] = self.random.integers(KEYWORD_COUNT)
            tags = self.describe_item(item_id)[1][:1]
            changes.append(lockstep.Update(item_id, clear_tag_fields=["keyword"], add_tags=tags))
        return changes

    def replace_vectors(self, ids):
        """Each item alternates between two rows of `vectors` that no other item has."""
        indexes = ids % self.form.item_count
        self.vector_rows[indexes] = (self.vector_rows[indexes] + self.form.item_count) % len(
            self.vectors
        )
        return self.vectors[self.vector_rows[indexes]]

    def make_export(self, shards):
        """Returns the Catalog and the prices of the items in shards."""
        ids = self.list_ids()
        ids = ids[np.isin(lockstep.get_default_shards(ids, SHARD_COUNT), shards)]
        vectors, tags, prices = zip(*map(self.describe_item, ids.tolist()), strict=True)
        fields = {"shard_count": SHARD_COUNT, "space": SPACE, "tags": list(tags)}
        return Catalog(np.array(vectors), ids, **fields), np.array(prices, np.float32)

    def check_items(self, router, position):
        ids = self.random.integers(max(self.first_id - 5000, 0), self.end_id, 500).tolist()
        request = search_pb2.GetItemsRequest(
            ids=map(str, ids), space=SPACE, min_log_position=position, timeout_ms=60_000
        )
        items = call_search_service(router, "GetItems", request).items
        for item_id, item in zip(ids, items, strict=True):
            if item_id < self.first_id:
                assert item.state == search_pb2.ITEM_STATE_ABSENT, item_id
                continue
            vector, tags, price = self.describe_item(item_id)
            assert (list(item.tags), item.attributes["price"].float_value) == (tags, price), item_id
            np.testing.assert_array_equal(item.vector, vector)


def build_export(store, name, export, queries, position, **flags):
    catalog, prices = export
    with tempfile.TemporaryDirectory() as directory:
        np.save(path := Path(directory, "prices.npy"), prices)
        flags |= {"attribute": f"price={path}", "log_position": position}
        store.run_build(name, catalog, queries, **flags)


def count_file_bytes(paths):
    """Returns None if a file is deleted meanwhile."""
    try:
        return sum(path.stat().st_size for path in paths if path.is_file())
    except FileNotFoundError:
        return None


class Soak:
    """The events of a round, and the checks between them."""

    def __init__(self, cluster, direct_store, inventory, queries, writer):
        self.cluster = cluster
        self.direct_store = direct_store
        self.inventory = inventory
        self.queries = queries
        self.writer = writer
        self.refresh_count = 0
        self.peak_bytes = {}
        self.steady_bytes = cluster.get_status()["nodes"][0]["index_bytes"]
        self.bulk_bytes = inventory.form.item_count * DIMENSION * 4

    def send_writes(self):
        for _ in range(self.inventory.form.write_count):
            result = self.writer.write(self.inventory.draw_changes())
        return result.log_position

    def run_beside_writes(self, event):
        with ThreadPoolExecutor() as executor:
            writes = executor.submit(self.send_writes)
            event()
            position = writes.result()
        self.cluster.wait_for_status(has_replica_count, timeout_s=TIMEOUT_S)
        for router in self.cluster.routers:
            self.inventory.check_items(router, position)

    def rewrite_vectors(self, ids, vectors):
        run_write(self.cluster, ids=ids, vectors=vectors, space=SPACE)

    def run_bulk_write(self):
        ids = self.inventory.list_ids()
        self.rewrite_vectors(ids, self.inventory.replace_vectors(ids))

    def run_refresh(self):
        shards = list(range(self.refresh_count % 2, SHARD_COUNT, 2))
        export, position = self.inventory.make_export(shards), get_log_position(self.cluster)
        flags = {"base": f"v{self.refresh_count}", "refresh_shards": ",".join(map(str, shards))}
        self.refresh_count += 1
        name = f"v{self.refresh_count}"

        def roll_out():
            build_export(self.direct_store, name, export, self.queries, position, **flags)
            options = ["--retain=0s", "--wait-for=complete"]
            self.cluster.run_command("rollout", name, *options, timeout_s=TIMEOUT_S)

        self.run_beside_writes(roll_out)

    def record_peak(self, process):
        peak_bytes = read_memory_bytes(process, "VmHWM")
        self.peak_bytes[process] = max(self.peak_bytes.get(process, 0), peak_bytes)

    def restart_process(self, process):
        self.record_peak(process)
        process.restart(wait_until_ready=False)
        wait_until(process.is_ready, f"{process} to be ready", timeout_s=TIMEOUT_S)

    def collect_garbage(self):
        flags = [f"--store={self.cluster.store.uri}", "--min-age=1s"]
        environment = self.cluster.store.environment
        self.cluster.run_command("gc", *flags, environment=environment, timeout_s=TIMEOUT_S)

    def run_round(self, round_index):
        cluster = self.cluster
        self.run_bulk_write()
        server = cluster.servers[round_index % len(cluster.servers)]
        self.run_beside_writes(lambda: self.restart_process(server))
        self.run_refresh()
        self.run_beside_writes(lambda: self.restart_process(cluster.get_leader()))
        self.run_refresh()
        self.run_beside_writes(self.collect_garbage)

    def check_memory(self, limit_bytes):
        for process in self.cluster.servers + self.cluster.controllers:
            self.record_peak(process)
            is_server = process.role == "server"
            max_bytes = limit_bytes + SERVER_OVERHEAD_BYTES if is_server else CONTROLLER_BYTES
            assert self.peak_bytes[process] <= max_bytes + WRITE_COPY_COUNT * self.bulk_bytes
        for server in self.cluster.servers:
            assert server.get_metric("lockstep_node_peak_index_bytes") <= limit_bytes
        print("peak MiB", {key.name: value // MIB for key, value in self.peak_bytes.items()})

    def check_disk(self, server, max_log_bytes):
        """The copy of the log is trimmed some seconds after a checkpoint."""
        directory = Path(server.data_directory)
        sizes = {}

        def is_within_limits():
            sizes["entries"] = len(list(directory.glob("**/log/0*")))
            sizes["log"] = count_file_bytes(directory.glob("**/clusters/**/*"))
            sizes["all"] = count_file_bytes(directory.glob("**/*"))
            return (
                None not in sizes.values()
                and 0 < sizes["entries"] <= 2 * CHECKPOINT_ENTRY_COUNT
                and sizes["log"] <= max_log_bytes
                and sizes["all"] - sizes["log"] <= SEGMENT_DISK_FACTOR * self.steady_bytes
            )

        try:
            wait_until(is_within_limits, f"the disk of {server} to be within its limits")
        finally:
            print(server.name, sizes, "steady", self.steady_bytes, "log limit", max_log_bytes)


@pytest.mark.slow
def test_memory_and_disk_stay_within_the_documented_sizes(tmp_path):
    form = FORMS[os.environ.get("SOAK_FORM", "short")]
    flags = [f"--items={2 * form.item_count}", "--distribution=trained", "--query-count=200"]
    run_lockstep("generate", f"--output={tmp_path}", *flags)
    inventory = Inventory(form, np.load(tmp_path / "vectors.npy"))
    queries = np.load(tmp_path / "calibration_queries.npy")[:500]
    with (
        run_minio(tmp_path / "minio") as direct_store,
        start_store_proxy(direct_store, latency_s=STORE_LATENCY_S) as store,
    ):
        export = inventory.make_export(range(SHARD_COUNT))
        build_export(direct_store, "v0", export, queries, 0, index="ivf", shards=SHARD_COUNT)
        # Each server holds every shard of two versions, and the changes of two rounds.
        put_count = 5 * form.write_count * form.change_count
        round_bytes = (form.item_count + put_count) * (DIMENSION * 4 + 200)
        limit_bytes = 2 * int(1.3 * form.item_count * DIMENSION * 4) + 6 * round_bytes
        cluster_flags = {"servers": 3, "controllers": 2, "index_memory_limit": limit_bytes}
        with Cluster(tmp_path / "cluster", store, **cluster_flags) as cluster:
            cluster.run_command("rollout", "v0", "--wait-for=complete")
            cluster.run_command(
                "space", "create", SPACE, f"--dimension={DIMENSION}", "--unverified"
            )
            routers = lockstep.read_router_addresses(cluster.cluster_file)
            load_options = {"interval_s": 0.1, "failover": True, "timeout_ms": 60_000}
            with (
                lockstep.WriteClient(routers, timeout_s=TIMEOUT_S) as writer,
                BackgroundLoad(cluster, {SPACE: queries}, **load_options) as load,
            ):
                soak = Soak(cluster, direct_store, inventory, queries, writer)
                for round_index in range(form.round_count):
                    soak.run_round(round_index)
                    soak.check_memory(limit_bytes)
                    for server in cluster.servers:
                        soak.check_disk(server, 2 * CHECKPOINT_BYTES + 4 * round_bytes)
            assert not load.list_errors()
