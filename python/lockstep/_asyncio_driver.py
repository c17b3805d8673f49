"""Runs operations on the current event loop."""

import asyncio
import inspect
from collections.abc import Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, TypeVar

import grpc

from lockstep._connection import Connection, convert_rpc_error
from lockstep._operation import Call, Invoke, Operation, Reply, Result, copy_signature

Parameters = ParamSpec("Parameters")
Owner = TypeVar("Owner", bound=Connection)
Entered = TypeVar("Entered", bound="AsyncConnection")


class AsyncConnection(Connection):
    _grpc_api = grpc.aio

    async def close(self) -> None:
        for channel in self._release_channels():
            await channel.close()

    async def __aenter__(self: Entered) -> Entered:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()


async def _make_reply(call: Call, rpc: Any) -> Reply:
    try:
        return Reply(call, await rpc)
    except grpc.RpcError as error:
        return Reply(call, convert_rpc_error(call.address, error))


async def _run_operation(connection: Connection, operation: Operation[Result]) -> Result:
    running_calls: dict[Any, Call] = {}
    finished_rpcs: asyncio.Queue[Any] = asyncio.Queue()
    step_result: object = None
    try:
        while True:
            try:
                step = operation.send(step_result)
            except StopIteration as stop:
                result: Result = stop.value
                return result
            if isinstance(step, Invoke):
                value = step.function()
                step_result = await value if inspect.isawaitable(value) else value
                continue
            if call := step.new_call:
                rpc = connection._get_method(call.address, call.method)(
                    call.request,
                    timeout=call.timeout_s,
                    metadata=connection._metadata + call.metadata,
                )
                running_calls[rpc] = call
                rpc.add_done_callback(finished_rpcs.put_nowait)
            try:
                async with asyncio.timeout(step.timeout_s):
                    rpc = await finished_rpcs.get()
                step_result = await _make_reply(running_calls.pop(rpc), rpc)
            except TimeoutError:
                step_result = None
    finally:
        for rpc in running_calls:
            rpc.cancel()
        operation.close()


def make_async(
    start_operation: Callable[Concatenate[Owner, Parameters], Operation[Result]],
) -> Callable[Concatenate[Owner, Parameters], Coroutine[Any, Any, Result]]:
    """Returns a method that runs the operation, with the same parameters and docstring."""

    async def run(owner: Owner, /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        return await _run_operation(owner, start_operation(owner, *args, **kwargs))

    copy_signature(run, start_operation)
    return run
