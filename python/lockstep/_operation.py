"""The protocol between a client's logic and its I/O.

An operation is a generator that does no I/O: it yields steps and is sent their results. The
blocking and the asyncio driver run the same operations. A driver cancels the calls that are still
running when the operation ends.
"""

import functools
import inspect
from collections.abc import Callable, Generator
from dataclasses import dataclass
from typing import Any, TypeVar, get_args

from lockstep.errors import LockstepError


@dataclass(eq=False, slots=True)
class Call:
    address: str
    # The full name, such as "/lockstep.v1.SearchService/Search".
    method: str
    request: bytes
    timeout_s: float
    metadata: tuple[tuple[str, str], ...] = ()


@dataclass(slots=True)
class Reply:
    call: Call
    outcome: bytes | LockstepError


@dataclass(slots=True)
class Wait:
    """Starts new_call, if any. The result is the next Reply, or None after timeout_s."""

    timeout_s: float | None
    new_call: Call | None = None


@dataclass(slots=True)
class Invoke:
    """Runs a caller's function. The result is its value, which the asyncio driver awaits."""

    function: Callable[[], object]


Result = TypeVar("Result")
Operation = Generator[Wait | Invoke, Any, Result]


def copy_signature(method: Any, start_operation: Callable[..., Operation[Any]]) -> None:
    """Gives method the name, docstring and parameters of start_operation, and its final result."""
    functools.update_wrapper(method, start_operation)
    signature = inspect.signature(start_operation)
    session, *parameters = signature.parameters.values()
    result_type = get_args(signature.return_annotation)[-1]
    method.__signature__ = inspect.Signature(
        [inspect.Parameter("self", session.kind), *parameters], return_annotation=result_type
    )
    method.__annotations__ = {**start_operation.__annotations__, "return": result_type}
    del method.__annotations__[session.name]
