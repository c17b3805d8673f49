"""librdkafka's mock cluster on loopback, with a producer, in the test's process."""

import contextlib
import ctypes
import json
from ctypes import POINTER, Structure, c_char_p, c_int, c_int32, c_int64, c_size_t, c_void_p

TOPIC = "changes"
TIMEOUT_MS = 30_000
PRODUCER, CONSUMER = 0, 1
COPY_PAYLOAD = 2


class Partition(Structure):
    """The start of rd_kafka_topic_partition_t."""

    _fields_ = (("topic", c_char_p), ("partition", c_int32), ("offset", c_int64))


def call_library(name, *arguments, result_type=c_int):
    function = getattr(ctypes.CDLL("librdkafka.so.1"), f"rd_kafka_{name}")
    function.restype = result_type
    return function(*(value.encode() if isinstance(value, str) else value for value in arguments))


def create_handle(name, *arguments):
    handle = c_void_p(call_library(name, *arguments, result_type=c_void_p))
    assert handle, f"rd_kafka_{name} failed"
    return handle


@contextlib.contextmanager
def open_client(kind, properties):
    configuration = create_handle("conf_new")
    for name, value in (properties | {"log_level": "2"}).items():
        assert call_library("conf_set", configuration, name, value, None, c_size_t(0)) == 0
    client = create_handle("new", kind, configuration, None, c_size_t(0))
    try:
        yield client
    finally:
        call_library("destroy", client)


class MockKafka(contextlib.ExitStack):
    """One broker with the topic TOPIC. It keeps the last 5 MB of each partition."""

    def __init__(self, partition_count):
        super().__init__()
        properties = {"test.mock.num.brokers": "1", "message.max.bytes": "4000000"}
        self._producer = self.enter_context(open_client(PRODUCER, properties))
        self._cluster = create_handle("handle_mock_cluster", self._producer)
        assert call_library("mock_topic_create", self._cluster, TOPIC, partition_count, 1) == 0
        self._topic = create_handle("topic_new", self._producer, TOPIC, None)
        self.callback(call_library, "topic_destroy", self._topic)
        self.brokers = call_library(
            "mock_cluster_bootstraps", self._cluster, result_type=c_char_p
        ).decode()
        self.end_offsets = [0] * partition_count

    def produce_messages(self, partition, values):
        """A value is bytes, None for a tombstone, or an object to encode as JSON."""
        for value in values:
            data = value if isinstance(value, bytes | None) else json.dumps(value).encode()
            payload = data, c_size_t(len(data or b""))
            key = None, c_size_t(0)
            error = call_library(
                "produce", self._topic, partition, COPY_PAYLOAD, *payload, *key, None
            )
            assert error == 0
        assert call_library("flush", self._producer, TIMEOUT_MS) == 0
        self.end_offsets[partition] += len(values)

    def set_broker_up(self, is_up):
        call_library("mock_broker_set_up" if is_up else "mock_broker_set_down", self._cluster, 1)

    def read_committed_offset(self, group, partition):
        """Returns 0 if there is none."""
        with self._open_offset(group, partition) as (consumer, partitions, entry):
            assert call_library("committed", consumer, partitions, TIMEOUT_MS) == 0
            return max(entry.offset, 0)

    def commit_offset(self, group, partition, offset):
        with self._open_offset(group, partition) as (consumer, partitions, entry):
            entry.offset = offset
            assert call_library("commit", consumer, partitions, 0) == 0

    @contextlib.contextmanager
    def _open_offset(self, group, partition):
        partitions = create_handle("topic_partition_list_new", 1)
        entry = call_library(
            "topic_partition_list_add", partitions, TOPIC, partition, result_type=POINTER(Partition)
        )
        with open_client(
            CONSUMER, {"bootstrap.servers": self.brokers, "group.id": group}
        ) as client:
            yield client, partitions, entry.contents
        call_library("topic_partition_list_destroy", partitions)
