"""A mock Kafka topic, the cluster that consumes it, and the consumers."""

import contextlib
import itertools

from harness.binary import BINARY
from harness.item_model import SPACES, make_item_model, make_probes, make_update
from harness.mock_kafka import TOPIC, MockKafka
from harness.servers import reserve_address
from harness.waiting import wait_until
from harness.write_calls import send_write
from harness.writes import get_log_position

GROUP = "shop"
PARTITION_COUNT = 3
PROBES = [{"space": SPACES[0], "values": make_probes(SPACES[0]).ravel().tolist()}]
# The mock's rebalances last about one session.
FAST_SESSION = ["session.timeout.ms=3000", "heartbeat.interval.ms=300"]


class Pipeline(contextlib.ExitStack):
    """A topic, a cluster, and a model of the catalog after all produced messages."""

    def __init__(self, cluster):
        super().__init__()
        self.cluster = cluster
        self.kafka = self.enter_context(MockKafka(PARTITION_COUNT))
        self.model = make_item_model(300, has_string_ids=True)
        self.model.build_export(cluster.store, "v1")
        self._numbers = itertools.count(1000)

    def start_consumer(self, *properties, group=GROUP, flags=()):
        name = f"consumer-{next(self._numbers)}"
        address = self.enter_context(reserve_address())
        argv = [str(BINARY), "ingest", "kafka", *self.cluster.list_client_flags()]
        argv += [f"--brokers={self.kafka.brokers}", f"--topic={TOPIC}", *flags]
        argv += [f"--http-port={address.split(':')[1]}", *([f"--group={group}"] if group else [])]
        argv += [f"--kafka-property={text}" for text in [*FAST_SESSION, *properties]]
        return self.cluster.add_process(name, "ingest", argv, self.cluster.directory, "", address)

    def run_failing_consumer(self):
        """Returns the log of a consumer that exits with 1."""
        flags = [f"--brokers={self.kafka.brokers}", f"--topic={TOPIC}", f"--group={GROUP}"]
        flags += [f"--kafka-property={text}" for text in FAST_SESSION]
        return self.cluster.run_command("ingest", "kafka", *flags, expected_status=1).stderr

    def make_message(self):
        """Creates an item without a price. A second application would set one."""
        number = next(self._numbers)
        changes = [
            make_update(f"NEW-{number}", price=2.0),
            make_update(f"NEW-{number}", number, create_if_absent=True),
        ]
        return {"changes": changes, "probes": PROBES}

    def produce_messages(self, partition, messages):
        self.kafka.produce_messages(partition, messages)
        for message in messages:
            self.model.apply_changes(message["changes"])

    def produce_new_items(self, message_count, partitions=range(PARTITION_COUNT)):
        for partition in partitions:
            self.produce_messages(partition, [self.make_message() for _ in range(message_count)])

    def write_as_partition(self, partition, group=GROUP, **body):
        body["producer_id"] = f"kafka/{group}/{TOPIC}/{partition}"
        return send_write(self.cluster.routers[0], body)

    def check_catalog(self, group=GROUP):
        def read_sequences():
            partitions = range(PARTITION_COUNT)
            return [self.write_as_partition(index, group).last_sequence for index in partitions]

        wait_until(lambda: read_sequences() == self.kafka.end_offsets, "all messages")
        self.model.log_position = get_log_position(self.cluster)
        self.model.check_cluster(self.cluster, "v1")


def wait_for_log(consumer, text, count=1):
    wait_until(lambda: consumer.read_log().count(text) >= count, f"{text!r} in {consumer.log_path}")
