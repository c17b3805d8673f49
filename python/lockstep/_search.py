"""The state and the operations that Client and AsyncClient share."""

import functools
import math
import threading
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any, TypeVar, cast

from numpy.typing import ArrayLike

from lockstep import _messages
from lockstep._arrays import (
    Ids,
    check_column,
    check_timeout,
    convert_id,
    convert_uint64,
    list_values,
)
from lockstep._connection import Connection, FilePath
from lockstep._hedging import SILENCE_FRACTION, ReplyFilter, RouterPool, get_outcome
from lockstep._messages import Vectors
from lockstep._operation import Call, Invoke, Operation, Reply, Wait
from lockstep.errors import LockstepError, make_error
from lockstep.types import AliasInfo, Answer, EpochInfo, GroupLimit, ItemsAnswer, TagFilter

SERVICE = "/lockstep.v1.SearchService/"
# A router refuses a vector with these codes if its space is retired, or staged again.
UNSERVED_SPACE_CODES = frozenset({"FAILED_PRECONDITION", "UNAVAILABLE"})

Query = TypeVar("Query")


class SearchSession(Connection):
    def __init__(
        self,
        router_addresses: str | Sequence[str],
        *,
        token: str | None = None,
        tls_ca: FilePath | None = None,
        timeout_s: float = 1.0,
        hedging: bool = True,
    ) -> None:
        """Connects at the first call.

        router_addresses holds host:port of each router's gRPC port. token is the search token.
        With tls_ca, the path of a PEM file, connections use TLS. timeout_s is the default timeout
        of a call. With hedging, a call that is slower than 98% of recent ones goes to a second
        router too.
        """
        super().__init__(router_addresses, token, tls_ca)
        self._timeout_s = check_timeout(timeout_s)
        self._routers = RouterPool(self._addresses, hedging)
        self._epoch_lock = threading.Lock()
        self._min_epoch = 0
        self._epoch_info: EpochInfo | None = None

    @property
    def min_epoch(self) -> int:
        """The highest epoch that this client has seen. No later call returns a lower one."""
        return self._min_epoch

    def observe_epoch(self, epoch: int) -> None:
        """Raises min_epoch to an epoch learned elsewhere, such as from a rollout."""
        epoch = convert_uint64(epoch, "epoch")
        with self._epoch_lock:
            self._min_epoch = max(self._min_epoch, epoch)

    def _observe_epoch_info(self, payload: bytes) -> EpochInfo:
        epoch_info = _messages.parse_epoch_info(payload)
        with self._epoch_lock:
            if epoch_info.epoch >= self._min_epoch:
                self._epoch_info, self._min_epoch = epoch_info, epoch_info.epoch
        return epoch_info

    def _fetch_epoch_info(
        self,
        timeout_s: float,
        encoders: Mapping[str, object] | None = None,
        alias: str | None = None,
    ) -> Operation[EpochInfo]:
        """Skips the routers that are behind min_epoch, or serve none of the encoders' spaces."""
        min_epoch = self._min_epoch

        def refuse_stale_reply(reply: Reply) -> bytes | LockstepError:
            if isinstance(reply.outcome, LockstepError):
                return reply.outcome
            epoch_info = self._observe_epoch_info(reply.outcome)
            if epoch_info.epoch < min_epoch:
                return make_error(
                    "UNAVAILABLE",
                    f"the router is at epoch {epoch_info.epoch}, behind min_epoch {min_epoch} "
                    f"(from {reply.call.address})",
                )
            spaces = list(_map_served_spaces(epoch_info, alias))
            if encoders is not None and not any(space in encoders for space in spaces):
                owner = f"alias {alias!r}" if alias else "the cluster"
                return make_error(
                    "FAILED_PRECONDITION",
                    f"encoders has the spaces {list(encoders)}, but {owner} serves {spaces}",
                )
            return reply.outcome

        response = yield from self._routers.call_routers(
            SERVICE + "GetEpoch", b"", timeout_s, refuse_stale_reply
        )
        return _messages.parse_epoch_info(response.payload)

    def _poll_router_epoch(self, address: str, timeout_s: float) -> Operation[None]:
        """Observes the EpochInfo of one router, if it answers."""
        call = Call(address, SERVICE + "GetEpoch", b"", timeout_s)
        reply = yield Wait(None, call)
        while reply.call is not call:
            reply = yield Wait(None)
        if not isinstance(reply.outcome, LockstepError):
            self._observe_epoch_info(reply.outcome)

    def _set_bounds(
        self,
        request: Any,
        min_log_position: int,
        max_staleness_ms: int | None,
        timeout_s: float | None,
    ) -> None:
        """request is a SearchRequest or a GetItemsRequest."""
        timeout_s = self._timeout_s if timeout_s is None else check_timeout(timeout_s)
        request.timeout_ms = math.ceil(1000 * timeout_s)
        request.min_epoch = self._min_epoch
        request.min_log_position = convert_uint64(min_log_position, "min_log_position")
        if max_staleness_ms is not None:
            # On the wire, 0 is no bound.
            request.max_staleness_ms = convert_uint64(max_staleness_ms, "max_staleness_ms", 1)

    def _make_request(
        self,
        k: int,
        filter: TagFilter | None,
        exclude_ids: Ids | None,
        group_limit: GroupLimit | None,
        return_attributes: Sequence[str],
        version: str | None,
        alias: str | None,
        allow_partial: bool,
        min_log_position: int,
        max_staleness_ms: int | None,
        timeout_s: float | None,
    ) -> Any:
        for name, value, expected_type in (
            ("filter", filter, TagFilter),
            ("group_limit", group_limit, GroupLimit),
        ):
            if value is not None and not isinstance(value, expected_type):
                raise TypeError(f"{name} is {value!r}; expected a {expected_type.__name__}")
        request = _messages.SearchRequest(
            k=k, allow_partial=allow_partial, version=version, alias=alias
        )
        self._set_bounds(request, min_log_position, max_staleness_ms, timeout_s)
        if exclude_ids is not None:
            _messages.set_exclusions(request, exclude_ids)
        if filter is not None:
            _messages.set_filter(request.filter, filter)
        if group_limit is not None:
            request.group_limit.attribute = group_limit.attribute
            request.group_limit.max_count = group_limit.max_count
        if isinstance(return_attributes, str):
            raise TypeError(f"expected a sequence of attributes, got {return_attributes!r}")
        if return_attributes is not None:
            request.return_attributes.extend(return_attributes)
        return request

    def _send_request(
        self, request: Any, filter_reply: ReplyFilter = get_outcome, is_retry: bool = False
    ) -> Operation[Answer]:
        response = yield from self._routers.call_routers(
            SERVICE + "Search",
            request.SerializeToString(),
            request.timeout_ms / 1000,
            filter_reply,
            is_retry,
        )
        message = _messages.SearchResponse.FromString(response.payload)
        self._routers.record_answer(response, message.was_forwarded)
        answer = _messages.convert_response(message)
        self.observe_epoch(answer.epoch)
        return answer


def search(
    session: SearchSession,
    vector: Vectors,
    k: int,
    *,
    space: str | None = None,
    filter: TagFilter | None = None,
    exclude_ids: Ids | None = None,
    group_limit: GroupLimit | None = None,
    return_attributes: Sequence[str] = (),
    version: str | None = None,
    alias: str | None = None,
    allow_partial: bool = False,
    min_log_position: int = 0,
    max_staleness_ms: int | None = None,
    timeout_s: float | None = None,
) -> Operation[Answer]:
    """Returns the top k for a vector in space, or for a mapping from space to vector."""
    request = session._make_request(
        k,
        filter,
        exclude_ids,
        group_limit,
        return_attributes,
        version,
        alias,
        allow_partial,
        min_log_position,
        max_staleness_ms,
        timeout_s,
    )
    _messages.add_vectors(request, _messages.convert_vectors(vector, space, axis_count=1))
    return (yield from session._send_request(request))


def search_multi(
    session: SearchSession,
    vectors: Vectors,
    k: int,
    *,
    space: str | None = None,
    filter: TagFilter | None = None,
    exclude_ids: Ids | None = None,
    group_limit: GroupLimit | None = None,
    return_attributes: Sequence[str] = (),
    version: str | None = None,
    alias: str | None = None,
    allow_partial: bool = False,
    min_log_position: int = 0,
    max_staleness_ms: int | None = None,
    timeout_s: float | None = None,
) -> Operation[Answer]:
    """Returns one top k for up to 8 rows of a matrix, by each item's highest score."""
    request = session._make_request(
        k,
        filter,
        exclude_ids,
        group_limit,
        return_attributes,
        version,
        alias,
        allow_partial,
        min_log_position,
        max_staleness_ms,
        timeout_s,
    )
    for name, matrix in _messages.convert_vectors(vectors, space, axis_count=2).items():
        if len(matrix) == 0:
            raise ValueError(f"the array in space {name!r} has no row")
        for row in matrix:
            _messages.add_vectors(request, {name: row})
    return (yield from session._send_request(request))


def search_similar(
    session: SearchSession,
    item_id: int | str,
    k: int,
    *,
    filter: TagFilter | None = None,
    exclude_ids: Ids | None = None,
    group_limit: GroupLimit | None = None,
    return_attributes: Sequence[str] = (),
    version: str | None = None,
    alias: str | None = None,
    allow_partial: bool = False,
    min_log_position: int = 0,
    max_staleness_ms: int | None = None,
    timeout_s: float | None = None,
) -> Operation[Answer]:
    """Returns the top k for the vector of an item in the active version, without that item."""
    request = session._make_request(
        k,
        filter,
        exclude_ids,
        group_limit,
        return_attributes,
        version,
        alias,
        allow_partial,
        min_log_position,
        max_staleness_ms,
        timeout_s,
    )
    if isinstance(item_id, str):
        request.string_item_id = item_id
    elif (number := convert_id(item_id, "item_id")) < 0:
        request.string_item_id = str(number)
    else:
        request.item_id = number
    return (yield from session._send_request(request))


def search_batch(
    session: SearchSession,
    vectors: Vectors,
    k: int,
    *,
    space: str | None = None,
    filter: TagFilter | None = None,
    exclude_ids: Ids | None = None,
    group_limit: GroupLimit | None = None,
    return_attributes: Sequence[str] = (),
    version: str | None = None,
    alias: str | None = None,
    allow_partial: bool = False,
    min_log_position: int = 0,
    max_staleness_ms: int | None = None,
    timeout_s: float | None = None,
) -> Operation[list[Answer]]:
    """Returns an answer for each row of a matrix, all under one epoch."""
    template = session._make_request(
        k,
        filter,
        exclude_ids,
        group_limit,
        return_attributes,
        version,
        alias,
        allow_partial,
        min_log_position,
        max_staleness_ms,
        timeout_s,
    )
    matrices = _messages.convert_vectors(vectors, space, axis_count=2)
    response = yield from session._routers.call_routers(
        SERVICE + "BatchSearch",
        _messages.serialize_batch(template, matrices),
        template.timeout_ms / 1000,
    )
    messages = _messages.BatchSearchResponse.FromString(response.payload).responses
    session._routers.record_answer(response, any(message.was_forwarded for message in messages))
    answers = list(map(_messages.convert_response, messages))
    session.observe_epoch(answers[0].epoch if answers else 0)
    return answers


def get_items(
    session: SearchSession,
    ids: Ids,
    *,
    space: str | None = None,
    omit_vectors: bool = False,
    version: str | None = None,
    alias: str | None = None,
    min_log_position: int = 0,
    max_staleness_ms: int | None = None,
    timeout_s: float | None = None,
) -> Operation[ItemsAnswer]:
    """Returns what the version of space, or the active one, stores for up to 1,000 ids."""
    check_column(ids, "ids", is_ordered=False)
    id_list = [
        value if isinstance(value, str) else convert_id(value, "ids") for value in list_values(ids)
    ]
    request = _messages.GetItemsRequest(
        ids=[value if isinstance(value, str) else str(value) for value in id_list],
        space=space,
        omit_vectors=omit_vectors,
        version=version,
        alias=alias,
    )
    session._set_bounds(request, min_log_position, max_staleness_ms, timeout_s)
    response = yield from session._routers.call_routers(
        SERVICE + "GetItems", request.SerializeToString(), request.timeout_ms / 1000
    )
    answer = _messages.parse_items(id_list, response.payload)
    session.observe_epoch(answer.epoch)
    return answer


def get_epoch(session: SearchSession) -> Operation[EpochInfo]:
    """Returns the epoch, which is at least min_epoch, and the active, next and previous version."""
    return (yield from session._fetch_epoch_info(session._timeout_s))


def _map_served_spaces(epoch_info: EpochInfo, alias: str | None) -> dict[str, str]:
    """Returns the alias of each space of alias, or of all, in the order of a router's choice."""
    aliases: dict[str, EpochInfo | AliasInfo] = {"default": epoch_info, **epoch_info.aliases}
    return {
        entry.space: name
        for name, versions in aliases.items()
        for entry in (versions.active, versions.previous)
        if entry and (not alias or alias == name)
    }


def _choose_space(
    epoch_info: EpochInfo, encoders: Mapping[str, object], alias: str | None
) -> str | None:
    served_spaces = _map_served_spaces(epoch_info, alias)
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
