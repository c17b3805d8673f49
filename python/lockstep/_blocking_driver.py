"""Runs operations on the calling thread."""

import functools
import queue
from collections.abc import Callable
from typing import Any, Concatenate, ParamSpec, TypeVar, cast

import grpc

from lockstep._connection import Connection, convert_rpc_error
from lockstep._fork import FORK_MESSAGE, fork_monitor
from lockstep._operation import Call, Invoke, Operation, Reply, Result, copy_signature

Parameters = ParamSpec("Parameters")
Owner = TypeVar("Owner", bound=Connection)
Entered = TypeVar("Entered", bound="BlockingConnection")

# In a forked process, a call that outlasts its timeout by this much will never finish.
_MAX_OVERDUE_S = 2


class BlockingConnection(Connection):
    _grpc_api = grpc

    @functools.cached_property
    def _pending_probes(self) -> dict[str, Any]:
        return {}

    def _start_reconnection(self, address: str) -> None:
        """Keeps a call pending until the channel is connected.

        Other calls fail at once on a broken channel, and without a call grpcio 1.51 takes one step
        of a handshake every 5 s.
        """
        probe = self._pending_probes.get(address)
        if probe is None or probe.done():
            method = self._get_channel(address).unary_unary("/grpc.health.v1.Health/Check")
            self._pending_probes[address] = method.future(b"", wait_for_ready=True)

    def _end_reconnections(self) -> None:
        """Follows each operation, because a fork during a pending call can crash grpcio."""
        for probe in list(self._pending_probes.values()):
            probe.cancel()

    def close(self) -> None:
        for channel in self._release_channels():
            channel.close()

    def __enter__(self: Entered) -> Entered:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


def _make_reply(connection: BlockingConnection, call: Call, future: Any) -> Reply:
    if future.code() == grpc.StatusCode.OK:
        return Reply(call, future.result())
    if future.code() == grpc.StatusCode.UNAVAILABLE:
        connection._start_reconnection(call.address)
    return Reply(call, convert_rpc_error(call.address, future))


def _run_operation(connection: BlockingConnection, operation: Operation[Result]) -> Result:
    running_calls: dict[Any, Call] = {}
    finished_futures: queue.SimpleQueue[Any] = queue.SimpleQueue()
    step_result: object = None
    try:
        while True:
            try:
                step = operation.send(step_result)
            except StopIteration as stop:
                result: Result = stop.value
                return result
            if isinstance(step, Invoke):
                step_result = step.function()
                continue
            if call := step.new_call:
                future = connection._get_method(call.address, call.method).future(
                    call.request,
                    timeout=call.timeout_s,
                    metadata=connection._metadata + call.metadata,
                )
                running_calls[future] = call
                future.add_done_callback(finished_futures.put)
            timeout_s = step.timeout_s
            if timeout_s is None and fork_monitor.has_inherited_grpc:
                timeout_s = _MAX_OVERDUE_S + max(call.timeout_s for call in running_calls.values())
            try:
                future = finished_futures.get(timeout=timeout_s)
                step_result = _make_reply(connection, running_calls.pop(future), future)
            except queue.Empty:
                if step.timeout_s is None:
                    # Closing a channel would wait for the call too.
                    connection._release_channels()
                    raise RuntimeError(FORK_MESSAGE) from None
                step_result = None
    finally:
        for future in running_calls:
            future.cancel()
        operation.close()
        connection._end_reconnections()


def make_blocking(
    start_operation: Callable[Concatenate[Owner, Parameters], Operation[Result]],
) -> Callable[Concatenate[Owner, Parameters], Result]:
    """Returns a method that runs the operation, with the same parameters and docstring."""

    def run(owner: Owner, /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        return _run_operation(
            cast(BlockingConnection, owner), start_operation(owner, *args, **kwargs)
        )

    copy_signature(run, start_operation)
    return run
