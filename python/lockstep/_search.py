"""The state and the operations that Client and AsyncClient share."""

import functools
import math
import operator
import threading
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any, TypeVar

from numpy.typing import ArrayLike

from lockstep import _messages
from lockstep._arrays import Ids
from lockstep._connection import Connection, FilePath
from lockstep._hedging import RouterPool
from lockstep._messages import Vectors
from lockstep._operation import Invoke, Operation
from lockstep.errors import FailedPreconditionError, make_error
from lockstep.types import Answer, EpochInfo, GroupLimit, TagFilter

SERVICE = "/lockstep.v1.SearchService/"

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
        self._timeout_s = timeout_s
        self._routers = RouterPool(self._addresses, hedging)
        self._epoch_lock = threading.Lock()
        self._min_epoch = 0
        self._epoch_info: EpochInfo | None = None

    @property
    def min_epoch(self) -> int:
        """The highest epoch that this client has seen. No later search is routed by a lower one."""
        return self._min_epoch

    def observe_epoch(self, epoch: int) -> None:
        """Raises min_epoch to an epoch learned elsewhere, such as from a rollout."""
        with self._epoch_lock:
            self._min_epoch = max(self._min_epoch, epoch)

    def _observe_epoch_info(self, payload: bytes) -> EpochInfo:
        self._epoch_info = epoch_info = _messages.parse_epoch_info(payload)
        self.observe_epoch(epoch_info.epoch)
        return epoch_info

    def _make_request(
        self,
        k: int,
        filter: TagFilter | None,
        exclude_ids: Ids | None,
        group_limit: GroupLimit | None,
        return_attributes: Sequence[str],
        version: str | None,
        allow_partial: bool,
        timeout_s: float | None,
    ) -> Any:
        timeout_s = self._timeout_s if timeout_s is None else timeout_s
        if timeout_s <= 0:
            raise ValueError(f"timeout_s is {timeout_s}; expected a positive number")
        request = _messages.SearchRequest(
            k=k,
            min_epoch=self._min_epoch,
            timeout_ms=math.ceil(1000 * timeout_s),
            allow_partial=allow_partial,
            version=version,
        )
        if exclude_ids is not None:
            _messages.set_exclusions(request, exclude_ids)
        if filter is not None:
            _messages.set_filter(request.filter, filter)
        if group_limit is not None:
            request.group_limit.attribute = group_limit.attribute
            request.group_limit.max_count = group_limit.max_count
        if isinstance(return_attributes, str):
            raise TypeError(f"expected a sequence of attributes, got {return_attributes!r}")
        if return_attributes:
            request.return_attributes.extend(return_attributes)
        return request

    def _send_request(self, request: Any) -> Operation[Answer]:
        response = yield from self._routers.call_routers(
            SERVICE + "Search", request.SerializeToString(), request.timeout_ms / 1000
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
    allow_partial: bool = False,
    timeout_s: float | None = None,
) -> Operation[Answer]:
    """Returns the top k for a vector in space, or for a mapping from space to vector."""
    request = session._make_request(
        k, filter, exclude_ids, group_limit, return_attributes, version, allow_partial, timeout_s
    )
    _messages.add_vectors(request, _messages.convert_vectors(vector, space, axis_count=1))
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
    allow_partial: bool = False,
    timeout_s: float | None = None,
) -> Operation[Answer]:
    """Returns the top k for the vector of an item in the active version, without that item."""
    request = session._make_request(
        k, filter, exclude_ids, group_limit, return_attributes, version, allow_partial, timeout_s
    )
    if isinstance(item_id, str) or operator.index(item_id) < 0:
        request.string_item_id = str(item_id)
    else:
        request.item_id = operator.index(item_id)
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
    allow_partial: bool = False,
    timeout_s: float | None = None,
) -> Operation[list[Answer]]:
    """Returns an answer for each row of a matrix, all under one epoch."""
    template = session._make_request(
        k, filter, exclude_ids, group_limit, return_attributes, version, allow_partial, timeout_s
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


def get_epoch(session: SearchSession) -> Operation[EpochInfo]:
    """Returns the epoch and the active, next and previous versions."""
    response = yield from session._routers.call_routers(
        SERVICE + "GetEpoch", b"", session._timeout_s
    )
    return session._observe_epoch_info(response.payload)


def _choose_space(epoch_info: EpochInfo, encoders: Mapping[str, object]) -> str:
    served_spaces = [entry.space for entry in (epoch_info.active, epoch_info.previous) if entry]
    for space in served_spaces:
        if space in encoders:
            return space
    raise make_error(
        "FAILED_PRECONDITION",
        f"encoders has the spaces {list(encoders)}, but the cluster serves {served_spaces}",
    )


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
    allow_partial: bool = False,
    timeout_s: float | None = None,
) -> Operation[Answer]:
    """Encodes query with the encoder of the active space, else of the previous one, and searches.

    encoders maps each space to a function from a query to a vector; AsyncClient also accepts
    coroutine functions. The client follows an activation as soon as one answer has shown it.
    """
    request = session._make_request(
        k, filter, exclude_ids, group_limit, return_attributes, None, allow_partial, timeout_s
    )

    def search_in_epoch(epoch_info: EpochInfo) -> Operation[Answer]:
        space = _choose_space(epoch_info, encoders)
        vector = yield Invoke(functools.partial(encoders[space], query))
        del request.vectors[:]
        _messages.add_vectors(request, _messages.convert_vectors(vector, space, axis_count=1))
        request.min_epoch = session.min_epoch
        return (yield from session._send_request(request))

    epoch_info = session._epoch_info
    if epoch_info is None or epoch_info.epoch < session.min_epoch:
        epoch_info = yield from get_epoch(session)
    try:
        return (yield from search_in_epoch(epoch_info))
    except FailedPreconditionError:
        # The space may have been retired since epoch_info was read.
        return (yield from search_in_epoch((yield from get_epoch(session))))
