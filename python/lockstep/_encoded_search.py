"""A search that encodes its query for the space that the cluster serves at that moment."""

import functools
import math
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import TypeVar, cast

from numpy.typing import ArrayLike

from lockstep import _messages
from lockstep._arrays import (
    Ids,
)
from lockstep._hedging import SILENCE_FRACTION
from lockstep._operation import Invoke, Operation, Reply
from lockstep._search_session import SearchSession, map_served_spaces
from lockstep.errors import LockstepError, make_error
from lockstep.types import Answer, EpochInfo, GroupLimit, TagFilter

# A router refuses a vector with these codes if its space is retired, or staged again.
UNSERVED_SPACE_CODES = frozenset({"FAILED_PRECONDITION", "UNAVAILABLE"})


Query = TypeVar("Query")


def _choose_space(
    epoch_info: EpochInfo, encoders: Mapping[str, object], alias: str | None
) -> str | None:
    served_spaces = map_served_spaces(epoch_info, alias)
    aliases = {name for space, name in served_spaces.items() if space in encoders}
    if len(aliases) > 1 and "default" not in aliases:
        message = f"encoders has spaces of the aliases {sorted(aliases)}; set alias"
        raise make_error("INVALID_ARGUMENT", message)
    return next((space for space in served_spaces if space in encoders), None)


class _RefusedSearchError(Exception):
    """Interrupts a search so that the epoch of the router that refused it can be read."""

    def __init__(self, address: str, error: LockstepError) -> None:
        super().__init__(address, error)
        self.address = address
        self.error = error


def encode_and_search(
    session: SearchSession,
    query: Query,
    k: int,
    *,
    encoders: Mapping[str, Callable[[Query], ArrayLike | Awaitable[ArrayLike]]],
    filter: TagFilter | None = None,
    exclude_ids: Ids | None = None,
    group_limit: GroupLimit | None = None,
    return_attributes: Sequence[str] = (),
    alias: str | None = None,
    allow_partial: bool = False,
    min_log_position: int = 0,
    max_staleness_ms: int | None = None,
    timeout_s: float | None = None,
) -> Operation[Answer]:
    """Encodes query with the encoder of the active space, else of the previous one, and searches.

    encoders maps each space to a function from a query to a vector; AsyncClient also accepts
    coroutine functions. The client follows an activation as soon as one answer has shown it,
    or an encoder has failed. alias decides if encoders has the spaces of several aliases.
    timeout_s covers all calls to routers, and not the time in the encoder.
    """
    if not isinstance(encoders, Mapping):
        raise TypeError(f"encoders is {encoders!r}; expected a mapping from space to function")
    request = session._make_request(
        k,
        filter,
        exclude_ids,
        group_limit,
        return_attributes,
        None,
        alias,
        allow_partial,
        min_log_position,
        max_staleness_ms,
        timeout_s,
    )
    deadline: float = time.monotonic() + request.timeout_ms / 1000
    polled_addresses: set[str] = set()
    encoded_space = None

    def get_remaining_s() -> float:
        return max(0.001, deadline - time.monotonic())

    def interrupt_at_refusal(reply: Reply) -> bytes | LockstepError:
        outcome, address = reply.outcome, reply.call.address
        is_refusal = isinstance(outcome, LockstepError) and outcome.code in UNSERVED_SPACE_CODES
        if is_refusal and address not in polled_addresses:
            raise _RefusedSearchError(address, cast(LockstepError, outcome))
        return outcome

    while True:
        min_epoch, epoch_info = session.min_epoch, session._epoch_info
        space = None
        if epoch_info is not None and epoch_info.epoch >= min_epoch:
            space = _choose_space(epoch_info, encoders, alias)
        if space is None:
            epoch_info = yield from session._fetch_epoch_info(get_remaining_s(), encoders, alias)
            space = cast(str, _choose_space(epoch_info, encoders, alias))
        if space != encoded_space:
            start_time = time.monotonic()
            try:
                vector = yield Invoke(functools.partial(encoders[space], query))
                vectors = _messages.convert_vectors(vector, space, axis_count=1)
            except BaseException:
                # A failing encoder gets no answer that could show the rollback of its space.
                session._epoch_info = None
                raise
            deadline += time.monotonic() - start_time
            del request.vectors[:]
            _messages.add_vectors(request, vectors)
            encoded_space = space
        request.min_epoch = session.min_epoch
        request.timeout_ms = math.ceil(1000 * get_remaining_s())
        try:
            is_retry = bool(polled_addresses)
            return (yield from session._send_request(request, interrupt_at_refusal, is_retry))
        except _RefusedSearchError as refusal:
            address = refusal.address
            polled_addresses.add(address)
            yield from session._poll_router_epoch(address, SILENCE_FRACTION * get_remaining_s())
            if time.monotonic() >= deadline:
                raise refusal.error from None
        except BaseException:
            # Only an answer has an epoch that could show the rollback of a failing version.
            session._epoch_info = None
            raise
