"""librdkafka's mock cluster on loopback, with a producer, in the test's process."""

import contextlib
import ctypes
import json
import socket
import struct
from ctypes import POINTER, Structure, c_char_p, c_int, c_int32, c_int64, c_size_t, c_void_p

TOPIC = "changes"
TIMEOUT_MS = 30_000
PRODUCER, CONSUMER = 0, 1
COPY_PAYLOAD = 2
RETAINED_BYTES = 5 << 20
# Attributes of a record batch.
TRANSACTIONAL, CONTROL = 0x10, 0x20
# API keys and error codes of Kafka's protocol.
LIST_OFFSETS, SYNC_GROUP = 2, 14
UNKNOWN_SERVER_ERROR, UNKNOWN_TOPIC_OR_PARTITION, REBALANCE_IN_PROGRESS = -1, 3, 27


class Partition(Structure):
    """The start of rd_kafka_topic_partition_t."""

    _fields_ = (
        ("topic", c_char_p),
        ("partition", c_int32),
        ("offset", c_int64),
        ("metadata", c_void_p),
        ("metadata_size", c_size_t),
    )


def compute_crc32c(data):
    remainder = 0xFFFFFFFF
    for byte in data:
        remainder ^= byte
        for _ in range(8):
            remainder = remainder >> 1 ^ (0x82F63B78 if remainder & 1 else 0)
    return remainder ^ 0xFFFFFFFF


def encode_batch(value, key=b"", attributes=0):
    """Returns a record batch of format 2 with one record of under 8 KiB."""

    def add_length(data):
        high_bits, low_bits = divmod(2 * len(data), 128)
        return bytes([low_bits | 128, high_bits] if high_bits else [low_bits]) + data

    record = add_length(bytes(3) + add_length(key) + add_length(value) + bytes(1))
    checked = struct.pack(">hiqqqhii", attributes, 0, 1, 1, -1, -1, -1, 1) + record
    return struct.pack(">qiibI", 0, len(checked) + 9, 0, 2, compute_crc32c(checked)) + checked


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
        properties = {"test.mock.num.brokers": "1", "message.max.bytes": "20000000"}
        self._producer = self.enter_context(open_client(PRODUCER, properties))
        self._cluster = create_handle("handle_mock_cluster", self._producer)
        assert call_library("mock_topic_create", self._cluster, TOPIC, partition_count, 1) == 0
        self._topic = create_handle("topic_new", self._producer, TOPIC, None)
        self.callback(call_library, "topic_destroy", self._topic)
        self.brokers = call_library(
            "mock_cluster_bootstraps", self._cluster, result_type=c_char_p
        ).decode()
        self.end_offsets = [0] * partition_count

    def produce_messages(self, partition, values, key=None):
        """A value is bytes, None for a tombstone, or an object to encode as JSON."""
        for value in values:
            data = value if isinstance(value, bytes | None) else json.dumps(value).encode()
            payload = data, c_size_t(len(data or b""))
            key_data = key, c_size_t(len(key or b""))
            error = call_library(
                "produce", self._topic, partition, COPY_PAYLOAD, *payload, *key_data, None
            )
            assert error == 0
        assert call_library("flush", self._producer, TIMEOUT_MS) == 0
        self.end_offsets[partition] += len(values)

    def produce_to_all_partitions(self, value):
        for partition in range(len(self.end_offsets)):
            self.produce_messages(partition, [value])

    def append_batch(self, partition, batch):
        """Sends the bytes of a batch with one record in a Produce request of version 3."""
        header = struct.pack(">hhih", 0, 3, 0, -1)
        body = struct.pack(">hhiih", -1, 1, TIMEOUT_MS, 1, len(TOPIC)) + TOPIC.encode()
        body += struct.pack(">iii", 1, partition, len(batch)) + batch
        host, port = self.brokers.split(":")
        with socket.create_connection((host, port)) as connection:
            connection.sendall(struct.pack(">i", len(header + body)) + header + body)
            response = connection.recv(32 + len(TOPIC), socket.MSG_WAITALL)
        error_code, offset = struct.unpack(">hq", response[-10:])
        assert (error_code, offset) == (0, self.end_offsets[partition])
        self.end_offsets[partition] += 1

    def append_commit_marker(self, partition):
        key = struct.pack(">hh", 0, 1)
        self.append_batch(partition, encode_batch(bytes(6), key, TRANSACTIONAL | CONTROL))

    def expire_messages(self, partition):
        """Appends two empty writes, which fill the retention and so expire all earlier batches."""
        batch_overhead_bytes = 76
        for _ in range(2):
            key = bytes(RETAINED_BYTES // 2 - batch_overhead_bytes - 10)
            self.produce_messages(partition, [b"{}"], key)

    def fail_requests(self, api_key, error_codes):
        """Answers the next requests of api_key with error_codes, one each."""
        codes = (c_int * len(error_codes))(*error_codes)
        count = c_size_t(len(codes))
        call_library("mock_push_request_errors_array", self._cluster, api_key, count, codes)

    def set_broker_up(self, is_up):
        call_library("mock_broker_set_up" if is_up else "mock_broker_set_down", self._cluster, 1)

    def read_committed_offset(self, group, partition):
        """Returns 0 if there is none."""
        with self._open_offset(group, partition) as (consumer, partitions, entry):
            assert call_library("committed", consumer, partitions, TIMEOUT_MS) == 0
            return max(entry.offset, 0)

    def read_commit_metadata(self, group, partition):
        with self._open_offset(group, partition) as (consumer, partitions, entry):
            assert call_library("committed", consumer, partitions, TIMEOUT_MS) == 0
            return ctypes.string_at(entry.metadata, entry.metadata_size).decode()

    def commit_offset(self, group, partition, offset, metadata=""):
        with self._open_offset(group, partition) as (consumer, partitions, entry):
            entry.offset = offset
            buffer = ctypes.create_string_buffer(metadata.encode())
            entry.metadata, entry.metadata_size = ctypes.addressof(buffer), len(metadata)
            error = call_library("commit", consumer, partitions, 0)
            # The list would free it.
            entry.metadata = None
            assert error == 0

    @contextlib.contextmanager
    def join_group(self, group, properties):
        """Yields a function that discards a further member's messages, whose offsets it commits."""
        properties = dict(text.split("=") for text in properties)
        properties |= {"bootstrap.servers": self.brokers, "group.id": group}
        with open_client(CONSUMER, properties | {"auto.commit.interval.ms": "100"}) as client:
            topics = create_handle("topic_partition_list_new", 1)
            create_handle("topic_partition_list_add", topics, TOPIC, -1)
            assert call_library("subscribe", client, topics) == 0
            call_library("topic_partition_list_destroy", topics)

            def consume_messages():
                while message := call_library("consumer_poll", client, 300, result_type=c_void_p):
                    call_library("message_destroy", c_void_p(message))

            yield consume_messages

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
