"""A cluster whose calls, commands and faults are recorded as events."""

import contextlib
import ctypes
import json
import signal
import subprocess
import threading
import time
from types import SimpleNamespace

import grpc
from faults.deployment import Deployment
from harness import run_lockstep
from lockstep.v1 import admin_pb2, search_pb2, write_pb2

from history.model import PRODUCER_COUNT, Catalog
from history.stores import DirectoryStore, SlowS3Store

CLONE_NEWNET = 0x40000000
REPLICA_COUNT = 3
AMPLE_MEMORY_FACTOR = 100
METHODS = {
    method.name: (f"/{service.full_name}/{method.name}", getattr(module, method.output_type.name))
    for module in (search_pb2, write_pb2, admin_pb2)
    for service in module.DESCRIPTOR.services_by_name.values()
    for method in service.methods
    if hasattr(module, method.output_type.name)
}
CHANNEL_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.max_receive_message_length", -1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
]


def get_alias_status(status, alias):
    return next(
        (entry for entry in status.aliases if entry.alias == alias), admin_pb2.AliasStatus()
    )


class RecordedCluster(Deployment):
    """Moves the calling thread, and the threads that it starts later, to the clients' host."""

    def __init__(self, settings):
        super().__init__(settings.directory, settings.node_count, False, settings.servers)
        with open(f"/proc/{self.client_host.pid}/ns/net") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
        self.settings, self.events, self.exports = settings, [], {}
        self.scratch_directory = self.directory / "data"
        self.store = DirectoryStore(self.scratch_directory)
        if settings.s3_latency_ms is not None:
            self.store = SlowS3Store(self.client_host.address, settings.s3_latency_ms / 1000)
        self.catalog = Catalog(settings, self.scratch_directory / "generated")
        # The state after every write that has been sent, and each producer's last sequence.
        self.rows, self.sequences = self.catalog.initial_rows.copy(), [0] * PRODUCER_COUNT
        self.status = admin_pb2.ClusterStatus()
        # Held for one write with its retries, for one takedown, and for one step of the operator.
        self.producer_locks = [threading.Lock() for _ in range(PRODUCER_COUNT)]
        self.takedown_lock = threading.Lock()
        self.operator_locks = {alias: threading.Lock() for alias in settings.aliases}
        # Keeps builds and `gc` apart from backups and restores.
        self.store_lock = threading.Lock()
        self.is_forked, self.fork_count, self.backup_time = False, 0, 0
        self.stop_event = threading.Event()
        self._channels = {}
        self.open_channels([*self.routers, *self.controllers])

    def open_channels(self, servers):
        for server in servers:
            self._channels[server.name] = grpc.insecure_channel(
                server.grpc_address, CHANNEL_OPTIONS
            )

    def start_servers(self, version_names):
        version_bytes = sum(
            int(segment["blob"]["size_bytes"]) + int(segment.get("merged_size_bytes", 0))
            for name in version_names
            for segment in json.loads(self.store.read_object(f"manifests/{name}.json"))["segments"]
        )
        memory_factor = self.settings.memory_factor or AMPLE_MEMORY_FACTOR
        limit = int(memory_factor * REPLICA_COUNT * version_bytes / len(self.nodes))
        flags = {
            "controller": {"idle_period": "2s", "repair_grace_period": "8s"},
            "router": {"threads": 2},
            "node": {"threads": 2, "index_memory_limit": limit},
        }
        self.start(self.store.uri, flags, self.settings.clock_steps, self.store.environment)

    @contextlib.contextmanager
    def record_event(self, kind, **fields):
        """Yields the event. Its end_time is infinite until the block ends."""
        event = SimpleNamespace(kind=kind, start_time=time.monotonic(), end_time=float("inf"))
        vars(event).update(fields)
        self.events.append(event)
        yield event
        event.end_time = time.monotonic()

    def call_method(self, server, method, request, timeout_s=5, **labels):
        """Returns the event of one call without retries. Its response is None after an error."""
        path, response_type = METHODS[method]
        call = self._channels[server.name].unary_unary(
            path, type(request).SerializeToString, response_type.FromString
        )
        labels |= {"server": server.name, "request": request, "response": None}
        with self.record_event(method, code="OK", message="", **labels) as event:
            try:
                event.response = call(request, timeout=timeout_s)
            except grpc.RpcError as error:
                event.code, event.message = error.code().name, error.details()
        return event

    def run_command(self, *arguments, timeout_s=90, **labels):
        """Returns the event of a command. Its exit_status is None after a timeout."""
        arguments, flags = list(map(str, arguments)), []
        if arguments[0] in ("build", "gc"):
            flags.append(f"--store={self.store.uri}")
        if arguments[0] != "build":
            addresses = ",".join(server.grpc_address for server in self.controllers)
            flags.append(f"--controller-addresses={addresses}")
        options = {"environment": self.store.environment, "timeout_s": timeout_s}
        with self.record_event(
            "command", arguments=arguments, exit_status=None, stdout="", stderr="", **labels
        ) as event:
            try:
                argv = [arguments[0], *flags, *arguments[1:]]
                result = run_lockstep(*argv, expected_status=None, **options)
                event.exit_status = result.returncode
                event.stdout, event.stderr = result.stdout, result.stderr
            except subprocess.TimeoutExpired as error:
                event.stderr = (error.stderr or b"").decode()
        return event

    def repeat_command(self, *arguments, **labels):
        """Returns the event of the first attempt that succeeds, or None at the end of the run."""
        while (event := self.run_command(*arguments, **labels)).exit_status != 0:
            if self.stop_event.wait(0.5):
                return None
        return event

    @contextlib.contextmanager
    def suspend_writes(self):
        """Waits until every write that has been sent is acknowledged."""
        with contextlib.ExitStack() as stack:
            for lock in self.producer_locks:
                stack.enter_context(lock)
            yield

    def stop_server(self, server, signal_number=signal.SIGKILL):
        with self.record_event("stop", server=server.name, exit_status=server.get_exit_status()):
            server.stop(signal_number)

    def get_leader(self):
        leaders = [server for server in self.controllers if server.name == self.status.leader]
        return (leaders or self.controllers)[0]
