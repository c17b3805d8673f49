"""Detects a process that was forked after its parent had used a client.

grpcio does not support that: depending on its version and state, the child's calls work, never
finish, or crash the parent.
"""

import os
import weakref

FORK_MESSAGE = (
    "gRPC does not work in this process, because it was forked after its parent had used a client; "
    'start it with the multiprocessing method "spawn" or "forkserver"'
)


class ForkMonitor:
    def __init__(self) -> None:
        self.has_opened_channel = False
        # The clients whose calls are pending even while they are idle.
        self.streaming_clients: weakref.WeakSet[object] = weakref.WeakSet()
        self.has_inherited_grpc = False
        self._has_inherited_calls = False

    def record_fork(self) -> None:
        self.has_inherited_grpc = self.has_opened_channel
        # With this setting, grpcio 1.51 ends the inherited calls, and the child's own succeed.
        if os.environ.get("GRPC_ENABLE_FORK_SUPPORT", "").lower() not in ("1", "true"):
            self._has_inherited_calls |= bool(self.streaming_clients)

    def check_process(self) -> None:
        """Raises RuntimeError if any call would fail, and could crash the parent."""
        if self._has_inherited_calls:
            raise RuntimeError(FORK_MESSAGE)


fork_monitor = ForkMonitor()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=fork_monitor.record_fork)
