"""`lockstep ingest kafka` against librdkafka's mock cluster."""

import contextlib
import json
import signal
import threading
import time

import pytest
from harness import mock_kafka, run_lockstep, wait_until
from harness.backups import ClusterBackup
from harness.item_model import (
    SPACES,
    make_delete,
    make_probes,
    make_put,
    make_update,
)
from harness.kafka_pipeline import (
    FAST_SESSION,
    GROUP,
    PARTITION_COUNT,
    PROBES,
    Pipeline,
    wait_for_log,
)
from harness.known_issues import check_guarantee, mark_known_issue
from harness.mock_kafka import TOPIC, MockKafka, encode_batch
from harness.recovery import restart_processes
from harness.servers import reserve_address

# kCommitInterval of tools/ingest/partition_worker.cc.
COMMIT_INTERVAL_S = 1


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


def test_invalid_messages_are_reported_and_skipped(pipeline):
    other_probes = [{"space": SPACES[0], "values": make_probes(SPACES[1]).ravel().tolist()}]
    put = make_put("REFUSED", 1)
    causes_and_values = [
        ("parse error", b'{"changes": ['),
        ("0 bytes", b""),
        ("tombstone has no key", None),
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
    consumer = pipeline.start_consumer()
    wait_for_log(consumer, "no version is active")
    pipeline.cluster.run_command("rollout", "v1")
    pipeline.check_catalog()
    wait_until(lambda: pipeline.kafka.read_committed_offset(GROUP, 0) == 3)

    leader = pipeline.cluster.get_leader()
    # The next commit is then due as soon as the worker has read the new messages.
    time.sleep(COMMIT_INTERVAL_S)
    leader.pause()
    pipeline.produce_new_items(50)
    time.sleep(2 * COMMIT_INTERVAL_S)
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


@pytest.mark.parametrize("is_expired", [False, True])
def test_recreated_topic_ends_the_consumer(pipeline, is_expired):
    pipeline.produce_new_items(2, [0])
    consumer = pipeline.start_consumer()
    pipeline.check_catalog()
    consumer.terminate()
    pipeline.kafka = pipeline.enter_context(MockKafka(PARTITION_COUNT))
    pipeline.kafka.produce_messages(0, [{"changes": [make_delete("SKU-1")]}] * 2)
    if is_expired:
        pipeline.kafka.expire_messages(0)
    else:
        pipeline.kafka.produce_messages(0, [{"changes": [make_delete("SKU-2")]}])
    cause = "another Kafka cluster" if is_expired else "the topic was recreated"
    assert cause in pipeline.run_failing_consumer()
    assert pipeline.write_as_partition(0).last_sequence == 2


def test_consumer_verifies_the_topic_again_after_a_connection_failure(pipeline):
    pipeline.produce_new_items(2, [0])
    consumer = pipeline.start_consumer()
    pipeline.check_catalog()
    # The mock cannot recreate a topic, so the cluster gets the identity of another record.
    kafka_cluster, offset, digest = pipeline.write_as_partition(0).producer_state.split()
    state = f"{kafka_cluster} {offset} {int(digest) ^ 1}"
    pipeline.write_as_partition(0, sequence=3, producer_state=state)
    pipeline.kafka.set_broker_up(False)
    wait_for_log(consumer, "Kafka: ")
    pipeline.kafka.set_broker_up(True)
    pipeline.produce_new_items(2, [0])
    wait_for_log(consumer, "the topic was recreated")
    assert pipeline.write_as_partition(0).last_sequence == 3


@pytest.mark.parametrize("has_committed_offset", [True, False])
def test_compacted_record_is_accepted_only_with_a_committed_offset(pipeline, has_committed_offset):
    # The mock cannot compact. A marker also leaves an offset without a record.
    pipeline.kafka.append_commit_marker(0)
    consumer = pipeline.start_consumer(group="other")
    pipeline.check_catalog("other")
    consumer.terminate()
    kafka_cluster = pipeline.write_as_partition(0, "other").producer_state.split()[0]
    pipeline.write_as_partition(0, sequence=1, producer_state=f"{kafka_cluster} 0 1")
    pipeline.produce_new_items(1, [0])
    if has_committed_offset:
        pipeline.kafka.commit_offset(GROUP, 0, 1)
        pipeline.start_consumer()
        pipeline.check_catalog()
    else:
        assert "the topic was recreated" in pipeline.run_failing_consumer()


def test_offsets_without_an_identity_stay_valid(pipeline):
    pipeline.kafka.produce_messages(0, [{"changes": [make_delete("SKU-1")]}] * 2)
    pipeline.write_as_partition(0, sequence=2)
    pipeline.produce_new_items(1)
    pipeline.start_consumer()
    pipeline.check_catalog()


def test_group_of_another_cluster_is_refused(pipeline):
    pipeline.kafka.commit_offset(GROUP, 2, 0, "lockstep production 0")
    assert 'belongs to cluster "production"' in pipeline.run_failing_consumer()
    # As by `kafka-consumer-groups.sh --reset-offsets`.
    pipeline.kafka.commit_offset(GROUP, 2, 0)
    pipeline.produce_new_items(1)
    pipeline.start_consumer()
    pipeline.check_catalog()
    cluster_id = pipeline.cluster.get_status()["cluster_id"]
    assert pipeline.kafka.read_commit_metadata(GROUP, 2) == f"lockstep {cluster_id} 0"


@pytest.mark.slow
def test_consumer_of_another_cluster_that_commits_no_owner_is_detected(pipeline):
    consumer = pipeline.start_consumer()
    wait_for_log(consumer, "assigned")
    with pipeline.kafka.join_group(GROUP, FAST_SESSION) as consume_messages:

        def is_detected():
            pipeline.kafka.produce_to_all_partitions({"changes": []})
            consume_messages()
            return "another cluster consumes in group" in consumer.read_log()

        wait_until(is_detected, "the consumer's error", timeout_s=120)


@pytest.mark.slow
def test_restore_from_before_the_first_message_repeats_the_partition(start_pipeline):
    pipeline = start_pipeline(etcd_members=1)
    cluster = pipeline.cluster
    cluster.run_command("rollout", "v1")
    pipeline.kafka.produce_messages(0, [{"changes": [make_delete("SKU-1")]}])
    pipeline.kafka.commit_offset(GROUP, 0, 1)
    backup = ClusterBackup(cluster)
    consumer = pipeline.start_consumer()
    pipeline.produce_new_items(2)
    pipeline.check_catalog()
    wait_until(lambda: pipeline.kafka.read_committed_offset(GROUP, 0) == 3)
    backup.restore_both(spared_processes=[consumer])
    for server in cluster.servers:
        server.erase_data()
    restart_processes([*cluster.etcd_members, *cluster.controllers, *cluster.servers])
    wait_until(lambda: all(server.is_ready() for server in cluster.servers))
    # No further message arrives.
    pipeline.check_catalog()


def test_corrupt_record_is_neither_applied_nor_passed(pipeline):
    pipeline.produce_new_items(1, [0])
    value = json.dumps({"changes": [make_delete("SKU-10")] * 20}).encode()
    pipeline.kafka.append_batch(0, encode_batch(value).replace(b"SKU-10", b"SKU-11"))
    pipeline.produce_new_items(1, [0])
    consumer = pipeline.start_consumer()
    wait_for_log(consumer, "partition 0 offset 1: cannot read the message", count=2)
    assert consumer.get_metric("lockstep_ingest_fetch_errors_total") >= 2
    assert pipeline.write_as_partition(0).last_sequence == 1
    consumer.terminate()
    pipeline.start_consumer(flags=["--skip-offset=0:1"])
    pipeline.check_catalog()


@mark_known_issue("librdkafka 2.0 resumes at a wrong byte after a failed checksum, and may abort")
def test_consumer_outlasts_a_batch_that_is_overwritten_with_zeros(pipeline):
    pipeline.produce_new_items(1, [0])
    pipeline.kafka.append_batch(0, encode_batch(b" " * 1000).replace(b" " * 1000, bytes(1000)))
    flags = [f"--brokers={pipeline.kafka.brokers}", f"--topic={TOPIC}", f"--group={GROUP}"]
    with pipeline.cluster.start_command("ingest", "kafka", *flags) as consumer:
        outcomes = ("cannot read the message", "Assertion")
        line = next(line for line in consumer.stderr if any(text in line for text in outcomes))
        consumer.kill()
    assert pipeline.write_as_partition(0).last_sequence <= 1
    check_guarantee("Assertion" not in line, line)


def test_expiry_of_a_transaction_marker_loses_no_message(pipeline):
    pipeline.produce_new_items(1, [0])
    pipeline.kafka.append_commit_marker(0)
    consumer = pipeline.start_consumer()
    pipeline.check_catalog()
    consumer.terminate()
    pipeline.kafka.expire_messages(0)
    pipeline.start_consumer()
    pipeline.check_catalog()


def test_consumer_waits_at_a_message_that_a_command_makes_valid(pipeline):
    cluster = pipeline.cluster

    def make_message(deleted_id, attribute):
        update = {"update": {"id": "SKU-1", "attributes": {attribute: 1}}}
        return {"changes": [make_delete(deleted_id), update]}

    vector = {"space": "new", "values": [1.0, 2.0]}
    pipeline.produce_new_items(1)
    pipeline.kafka.produce_messages(0, [make_message("SKU-2", "weight")])
    pipeline.kafka.produce_messages(1, [make_message("SKU-3", "misspelt")])
    addition = {"add_vector": {"id": "SKU-1", "vector": vector}}
    pipeline.kafka.produce_messages(2, [{"changes": [addition]}])
    pipeline.produce_new_items(1)
    consumer = pipeline.start_consumer()
    wait_for_log(consumer, "0 offset 1: waiting, because change 1: there is no attribute")
    wait_until(lambda: consumer.get_metric("lockstep_ingest_waiting_partitions") == 3)
    assert [pipeline.write_as_partition(index).last_sequence for index in range(3)] == [1, 1, 1]
    cluster.run_command("attribute", "create", "weight:int64")
    cluster.run_command("space", "create", "new", "--dimension=2", "--unverified")
    wait_until(lambda: consumer.get_metric("lockstep_ingest_messages_total") == 7)
    assert consumer.get_metric("lockstep_ingest_waiting_partitions") == 1
    assert "skipped" not in consumer.read_log()
    consumer.terminate()
    consumer = pipeline.start_consumer(flags=["--skip-offset=1:1"])
    pipeline.model.apply_changes([make_delete("SKU-2"), make_delete("SKU-3")])
    pipeline.check_catalog()
    wait_for_log(consumer, "1 offset 1: skipped change 1: there is no attribute")


@pytest.mark.parametrize("has_wrong_probes", [False, True])
def test_messages_behind_a_waiting_one_are_validated_with_the_new_schema(
    pipeline, has_wrong_probes, tmp_path
):
    cluster = pipeline.cluster
    waiting_changes = [
        make_update("SKU-1", attributes={"weight": 1}),
        make_update("SKU-2", attributes={"price": "low"}),
    ]
    messages = [{"changes": waiting_changes}]
    messages += [{"changes": [make_update("SKU-3", attributes={"price": "high"})]}]
    # It fails the joined request as a whole.
    messages += [{"changes": [make_put("NEW", 1)]}] * has_wrong_probes
    pipeline.kafka.produce_messages(0, messages)
    consumer = pipeline.start_consumer()
    wait_for_log(consumer, "0 offset 0: waiting, because")
    (tmp_path / "prices.txt").write_text("low\n" * len(pipeline.model.items))
    pipeline.model.build_export(cluster.store, "v2", attribute=f"price={tmp_path / 'prices.txt'}")
    cluster.run_command("rollout", "v2", "--accept-content-change", "--retain=0s")
    cluster.run_command("attribute", "create", "weight:int64")
    wait_until(lambda: pipeline.kafka.read_committed_offset(GROUP, 0) == len(messages))
    assert consumer.get_metric("lockstep_ingest_invalid_changes_total") == 0
    assert consumer.get_metric("lockstep_ingest_invalid_messages_total") == has_wrong_probes


def test_joined_messages_may_replace_a_tag_of_a_full_item(pipeline):
    tags = [f"tag-{index}" for index in range(10_000)]
    changes = [make_update("SKU-1", clear_tags=True, add_tags=tags)]
    changes += [make_update("SKU-1", remove_tags=tags[:1]), make_update("SKU-1", add_tags=["new"])]
    pipeline.kafka.produce_messages(0, [{"changes": [change]} for change in changes])
    consumer = pipeline.start_consumer()
    wait_until(lambda: pipeline.kafka.read_committed_offset(GROUP, 0) == len(changes))
    assert "skipped" not in consumer.read_log()


@pytest.mark.parametrize(
    "error_code", [mock_kafka.UNKNOWN_SERVER_ERROR, mock_kafka.UNKNOWN_TOPIC_OR_PARTITION]
)
def test_consumer_outlasts_failed_queries_of_offsets(pipeline, error_code):
    pipeline.produce_new_items(1)
    pipeline.kafka.fail_requests(mock_kafka.LIST_OFFSETS, [error_code] * 6)
    consumer = pipeline.start_consumer()
    pipeline.check_catalog()
    assert consumer.is_running()


def test_cooperative_consumer_stops_before_its_first_assignment(pipeline):
    pipeline.kafka.fail_requests(mock_kafka.SYNC_GROUP, [mock_kafka.REBALANCE_IN_PROGRESS] * 1000)
    properties = [*FAST_SESSION, "partition.assignment.strategy=cooperative-sticky", "debug=cgrp"]
    flags = [f"--brokers={pipeline.kafka.brokers}", f"--topic={TOPIC}"]
    flags += [f"--kafka-property={text}" for text in properties]
    with pipeline.cluster.start_command("ingest", "kafka", *flags) as consumer:
        assert any("synchronization failed" in line for line in consumer.stderr)
        consumer.send_signal(signal.SIGTERM)
        _, log = consumer.communicate(timeout=60)
    assert consumer.returncode == 0, log


def test_ordinary_values_are_applied_and_an_invalid_change_skips_its_id(pipeline):
    kafka, model = pipeline.kafka, pipeline.model
    put = make_put("NEW", 1)
    model.apply_changes([put, make_update("SKU-1", price=1.0)])
    put["put"]["attributes"] |= {"brand": None}
    changes = [put, {"update": {"id": "SKU-1", "attributes": {"price": True}}}]
    changes += [{"update": {"id": "SKU-2", "attributes": {"price": None}}}]
    # One put is unreadable, and the leader refuses the other.
    changes += [make_delete("SKU-3"), {"put": {"vectors": 5, "id": "SKU-3"}}]
    changes += [make_delete("SKU-4"), {"put": {"id": "SKU-4"}}]
    kafka.produce_messages(0, [{"changes": changes, "probes": PROBES}])
    kafka.produce_messages(1, [None], key=b"SKU-5")
    kafka.produce_messages(1, [None], key=b"\xff\0")
    large_message = {"changes": [make_delete("SKU-6")] * 450_000}
    kafka.produce_messages(2, [json.dumps(large_message).encode()])
    model.apply_changes([make_delete("SKU-5"), make_delete("SKU-6")])
    consumer = pipeline.start_consumer()
    pipeline.check_catalog()
    wait_until(lambda: consumer.get_metric("lockstep_ingest_invalid_changes_total") == 4)


def test_unreadable_change_outside_a_flat_array_is_skipped(pipeline):
    unreadable = make_update("SKU-1", attributes={"price": [38, 39]})
    nested_changes = [[make_delete("SKU-1"), make_delete("SKU-2")], [[unreadable]]]
    pipeline.kafka.produce_messages(0, [{"changes": unreadable}, {"changes": nested_changes}])
    pipeline.model.apply_changes([make_delete("SKU-2")])
    consumer = pipeline.start_consumer()
    pipeline.check_catalog()
    wait_until(lambda: consumer.get_metric("lockstep_ingest_invalid_changes_total") == 3)


def test_message_may_clear_a_tag_field_that_no_item_has(pipeline):
    update = make_update("SKU-1", price=7.0, clear_tag_fields=["promo"])
    pipeline.produce_messages(0, [{"changes": [update]}])
    # The put has no vector, so the consumer also validates this message without writing it.
    update = make_update("SKU-2", price=8.0, clear_tag_fields=["promo"])
    pipeline.kafka.produce_messages(1, [{"changes": [update, {"put": {"id": "SKU-3"}}]}])
    pipeline.model.apply_changes([update])
    consumer = pipeline.start_consumer()
    pipeline.check_catalog()
    wait_until(lambda: consumer.get_metric("lockstep_ingest_invalid_changes_total") == 1)
    assert "waiting, because" not in consumer.read_log()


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
        ("--skip-offset=7", 2, "expected PARTITION:OFFSET"),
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
