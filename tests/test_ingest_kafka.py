"""`lockstep ingest kafka` against librdkafka's mock cluster."""

import contextlib
import itertools
import signal
import threading
import time

import pytest
from harness import run_lockstep, wait_until
from harness.backups import ClusterBackup
from harness.binary import BINARY
from harness.item_model import (
    SPACES,
    make_delete,
    make_item_model,
    make_probes,
    make_put,
    make_update,
)
from harness.mock_kafka import TOPIC, MockKafka
from harness.recovery import restart_processes
from harness.servers import reserve_address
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

    def start_consumer(self, *properties, group=GROUP):
        name = f"consumer-{next(self._numbers)}"
        address = self.enter_context(reserve_address())
        argv = [str(BINARY), "ingest", "kafka", *self.cluster.list_client_flags()]
        argv += [f"--brokers={self.kafka.brokers}", f"--topic={TOPIC}"]
        argv += [f"--http-port={address.split(':')[1]}", *([f"--group={group}"] if group else [])]
        argv += [f"--kafka-property={text}" for text in [*FAST_SESSION, *properties]]
        return self.cluster.add_process(name, "ingest", argv, self.cluster.directory, "", address)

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


@pytest.fixture
def start_pipeline(start_cluster):
    with contextlib.ExitStack() as stack:

        def start_pipeline(**flags):
            return stack.enter_context(Pipeline(start_cluster(**{"servers": 3} | flags)))

        yield start_pipeline


@pytest.fixture
def pipeline(start_pipeline):
    pipeline = start_pipeline()
    pipeline.cluster.run_command("rollout", "v1")
    return pipeline


def wait_for_log(consumer, text, count=1):
    wait_until(lambda: consumer.read_log().count(text) >= count, f"{text!r} in {consumer.log_path}")


def test_invalid_messages_are_reported_and_skipped(pipeline):
    other_probes = [{"space": SPACES[0], "values": make_probes(SPACES[1]).ravel().tolist()}]
    put = make_put("REFUSED", 1)
    causes_and_values = [
        ("parse error", b'{"changes": ['),
        ("0 bytes", None),
        ("no probes", {"changes": [put]}),
        ("another encoder", {"changes": [put], "probes": other_probes}),
        ("only `changes` and `probes`", {"changes": [make_delete("SKU-1")], "sequence": "99"}),
        ("chnges", {"chnges": []}),
        ("nested", b"[" * 100_000),
    ]
    for _, value in causes_and_values:
        pipeline.produce_new_items(2, [0])
        pipeline.kafka.produce_messages(0, [value])
    pipeline.produce_new_items(1, [0])
    # It is sent in parts, of which the last has no vector.
    padding = [make_update("SKU-2", add_tags=["x" * 200] * 20)] * 400
    pipeline.kafka.produce_messages(1, [{"changes": [put, *padding]}])
    changes = [{"update": {"id": "SKU-3", "prize": 1}}, make_delete("SKU-4"), make_delete("")]
    pipeline.produce_new_items(1, [2])
    pipeline.kafka.produce_messages(2, [{"changes": changes}])
    pipeline.model.apply_changes([make_delete("SKU-4")])

    consumer = pipeline.start_consumer(group=None)
    group = "lockstep-" + pipeline.cluster.get_status()["cluster_id"]
    pipeline.check_catalog(group)
    message_count = sum(pipeline.kafka.end_offsets)
    wait_until(lambda: consumer.get_metric("lockstep_ingest_messages_total") == message_count)
    consumer.terminate()
    lines = [line for line in consumer.read_log().splitlines() if "skipped" in line]
    expected_reports = [
        *(
            (f"0 offset {3 * index + 2}: skipped the message", cause)
            for index, (cause, _) in enumerate(causes_and_values)
        ),
        ("1 offset 0: skipped the message", "no probes"),
        ("2 offset 1: skipped change 0", "prize"),
        ("2 offset 1: skipped change 2", "no id"),
    ]
    assert len(lines) == len(expected_reports), lines
    for location, cause in expected_reports:
        assert any(f"partition {location}" in line and cause in line for line in lines), lines
    for partition, end_offset in enumerate(pipeline.kafka.end_offsets):
        assert pipeline.kafka.read_committed_offset(group, partition) == end_offset


@pytest.mark.slow
@pytest.mark.parametrize("strategy", ["range", "cooperative-sticky"])
def test_each_message_is_applied_once_through_crashes_and_rebalances(start_pipeline, strategy):
    pipeline = start_pipeline(controllers=2)
    pipeline.cluster.run_command("rollout", "v1")
    is_done = threading.Event()

    def produce_until_done():
        while not is_done.wait(0.05):
            pipeline.produce_new_items(1)

    def start_consumer():
        consumer = pipeline.start_consumer(f"partition.assignment.strategy={strategy}")
        wait_for_log(consumer, "assigned")
        wait_until(lambda: consumer.get_metric("lockstep_ingest_messages_total") > 0)
        return consumer

    producer = threading.Thread(target=produce_until_done)
    producer.start()
    try:
        first = start_consumer()
        second = start_consumer()
        first.kill()
        second.pause()
        pipeline.cluster.get_leader().kill()
        third = start_consumer()
        second.resume()
        time.sleep(0.5)
        third.terminate()
    finally:
        is_done.set()
        producer.join()
    pipeline.check_catalog()


def test_overlapping_batch_of_another_consumer_is_not_applied_again(pipeline):
    pipeline.produce_new_items(1)
    pipeline.start_consumer()
    pipeline.check_catalog()
    messages = [pipeline.make_message() for _ in range(4)]
    changes = messages[0]["changes"] + messages[1]["changes"]
    pipeline.write_as_partition(0, sequence=3, changes=changes, probes=PROBES)
    pipeline.produce_messages(0, messages)
    pipeline.check_catalog()


def test_consumer_waits_for_the_cluster_and_commits_only_acknowledged_offsets(start_pipeline):
    pipeline = start_pipeline()
    pipeline.kafka.produce_messages(0, [{"changes": [make_delete("SKU-1")]}])
    pipeline.kafka.commit_offset(GROUP, 0, 1)
    pipeline.produce_new_items(2)
    consumer = pipeline.start_consumer("auto.commit.interval.ms=50")
    wait_for_log(consumer, "no version is active")
    pipeline.cluster.run_command("rollout", "v1")
    pipeline.check_catalog()
    wait_until(lambda: pipeline.kafka.read_committed_offset(GROUP, 0) == 3)

    leader = pipeline.cluster.get_leader()
    leader.pause()
    pipeline.produce_new_items(50)
    time.sleep(1.5)
    assert pipeline.kafka.read_committed_offset(GROUP, 0) == 3
    pipeline.kafka.set_broker_up(False)
    leader.resume()
    pipeline.kafka.set_broker_up(True)
    pipeline.produce_new_items(2)
    pipeline.check_catalog()


@pytest.mark.slow
def test_consumer_repeats_the_messages_that_a_restore_lost(start_pipeline):
    pipeline = start_pipeline(etcd_members=1)
    cluster = pipeline.cluster
    cluster.run_command("rollout", "v1")
    pipeline.produce_new_items(2)
    consumer = pipeline.start_consumer()
    pipeline.check_catalog()
    backup = ClusterBackup(cluster)
    pipeline.produce_new_items(2)
    pipeline.check_catalog()
    backup.restore_both(spared_processes=[consumer])
    for server in cluster.servers:
        server.erase_data()
    restart_processes([*cluster.etcd_members, *cluster.controllers, *cluster.servers])
    wait_until(lambda: all(server.is_ready() for server in cluster.servers))
    pipeline.produce_new_items(1)
    pipeline.check_catalog()
    assert consumer.read_log().count("reading again from offset 2") == PARTITION_COUNT


def test_offset_that_the_topic_lacks_ends_the_consumer(pipeline):
    pipeline.produce_new_items(2)
    pipeline.write_as_partition(1, sequence=100)
    result = pipeline.cluster.run_command(
        "ingest", "kafka", f"--brokers={pipeline.kafka.brokers}", f"--topic={TOPIC}",
        f"--group={GROUP}", expected_status=1,
    )  # fmt: skip
    assert f"{TOPIC} partition 1: the next message is not in the topic" in result.stderr


def test_signal_ends_a_consumer_that_waits_for_the_cluster(start_pipeline):
    pipeline = start_pipeline()
    flags = [f"--brokers={pipeline.kafka.brokers}", f"--topic={TOPIC}"]
    consumer = pipeline.cluster.start_command("ingest", "kafka", *flags)
    assert "no version is active" in consumer.stderr.readline()
    consumer.send_signal(signal.SIGTERM)
    consumer.communicate(timeout=30)
    assert consumer.returncode == 0


@pytest.mark.parametrize(
    ("flag", "expected_status", "message"),
    [
        ("--kafka-property=secret", 2, "expected NAME=VALUE"),
        ("--kafka-property=auto.offset.reset=latest", 1, "cannot set auto.offset.reset"),
        ("--kafka-property=sesion.timeout.ms=1", 1, "sesion.timeout.ms"),
    ],
)
def test_bad_property_is_refused(flag, expected_status, message):
    with reserve_address() as address:
        flags = [f"--brokers={address}", f"--router-addresses={address}", f"--topic={TOPIC}", flag]
        result = run_lockstep("ingest", "kafka", *flags, expected_status=expected_status)
    assert message in result.stderr
    assert "secret" not in result.stderr
