"""The state that Client and AsyncClient share: routers, defaults and the highest epoch seen."""

import math
import threading
from collections.abc import Mapping, Sequence
from typing import Any

from lockstep import _messages
from lockstep._arrays import (
    Ids,
    check_timeout,
    convert_uint64,
)
from lockstep._connection import Connection, FilePath
from lockstep._hedging import ReplyFilter, RouterPool, get_outcome
from lockstep._operation import Call, Operation, Reply, Wait
from lockstep.errors import LockstepError, make_error
from lockstep.types import AliasInfo, Answer, EpochInfo, GroupLimit, TagFilter

SERVICE = "/lockstep.v1.SearchService/"
# A call outlasts the request's timeout_ms by this fraction, up to the maximum, so that the router's
# error, which names the late shards, can arrive.
REPLY_MARGIN_FRACTION = 0.1
MAX_REPLY_MARGIN_S = 0.05


def get_call_timeout_s(request: Any) -> float:
    """request is a SearchRequest or a GetItemsRequest."""
    timeout_s: float = request.timeout_ms / 1000
    return timeout_s + min(REPLY_MARGIN_FRACTION * timeout_s, MAX_REPLY_MARGIN_S)


def map_served_spaces(epoch_info: EpochInfo, alias: str | None) -> dict[str, str]:
    """Returns the alias of each space of alias, or of all, in the order of a router's choice."""
    aliases: dict[str, EpochInfo | AliasInfo] = {"default": epoch_info, **epoch_info.aliases}
    return {
        entry.space: name
        for name, versions in aliases.items()
        for entry in (versions.active, versions.previous)
        if entry and (not alias or alias == name)
    }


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
            spaces = list(map_served_spaces(epoch_info, alias))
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
            get_call_timeout_s(request),
            filter_reply,
            is_retry,
        )
        message = _messages.SearchResponse.FromString(response.payload)
        self._routers.record_answer(response, message.was_forwarded)
        answer = _messages.convert_response(message)
        self.observe_epoch(answer.epoch)
        return answer
