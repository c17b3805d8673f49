"""The protocol between a client's logic and its I/O.

An operation is a generator that does no I/O: it yields steps and is sent their results. The
blocking and the asyncio driver run the same operations. A driver cancels the calls that are still
running when the operation ends.
"""

from collections.abc import Callable, Generator
from dataclasses import dataclass
from typing import Any, TypeVar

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
