"""The search clients. Their methods are documented in _search.py."""

import asyncio
import functools
import itertools
import time
from collections.abc import AsyncIterator, Iterator
from typing import Any

import grpc

from lockstep import _search
from lockstep._asyncio_driver import AsyncConnection, make_async
from lockstep._blocking_driver import BlockingConnection, make_blocking
from lockstep._connection import convert_rpc_error
from lockstep._hedging import FAILOVER_CODES
from lockstep.types import EpochInfo

_RECONNECT_DELAY_S = 0.1


def _open_epoch_stream(session: _search.SearchSession, address: str) -> Any:
    watch_epoch = session._get_channel(address).unary_stream(_search.SERVICE + "WatchEpoch")
    return watch_epoch(b"", metadata=session._metadata)


class _EpochWatch:
    """Joins the WatchEpoch streams of successive routers into one sequence of changes."""

    def __init__(self, session: _search.SearchSession) -> None:
        self._session = session
        self._addresses = itertools.cycle(session._addresses)
        self._address = ""
        self._latest: EpochInfo | None = None

    def open_next_stream(self) -> Any:
        self._address = next(self._addresses)
        return _open_epoch_stream(self._session, self._address)

    def parse_change(self, payload: bytes) -> EpochInfo | None:
        """Returns None for a repetition, and for the state of a router that is behind."""
        epoch_info = self._session._observe_epoch_info(payload)
        if self._latest and (epoch_info == self._latest or epoch_info.epoch < self._latest.epoch):
            return None
        self._latest = epoch_info
        return epoch_info

    def raise_if_permanent(self, rpc_error: Any) -> None:
        error = convert_rpc_error(self._address, rpc_error)
        if error.code not in FAILOVER_CODES or not self._session._channels:
            raise error from None


class Client(_search.SearchSession, BlockingConnection):
    """Searches through a set of routers, with failover, hedging and monotonic epochs.

    Thread-safe. Share one instance, and close it or use it in a `with` block.
    """

    search = make_blocking(_search.search)
    search_batch = make_blocking(_search.search_batch)
    search_similar = make_blocking(_search.search_similar)
    encode_and_search = make_blocking(_search.encode_and_search)
    get_epoch = make_blocking(_search.get_epoch)

    def watch_epoch(self) -> Iterator[EpochInfo]:
        """Yields the current state and then each change, across router failures."""
        watch = _EpochWatch(self)
        while True:
            stream = watch.open_next_stream()
            try:
                yield from filter(None, map(watch.parse_change, stream))
            except grpc.RpcError as error:
                watch.raise_if_permanent(error)
            finally:
                stream.cancel()
            time.sleep(_RECONNECT_DELAY_S)

    @functools.cached_property
    def _idle_streams(self) -> dict[str, Any]:
        return {}

    def _get_method(self, address: str, method: str) -> Any:
        # grpcio starts a polling thread for a non-blocking call unless another call is open on the
        # channel. An idle stream keeps that thread alive (journal/python-client.md).
        stream = self._idle_streams.get(address)
        if stream is None or stream.done():
            self._idle_streams[address] = _open_epoch_stream(self, address)
        return super()._get_method(address, method)


class AsyncClient(_search.SearchSession, AsyncConnection):
    """Client for asyncio. An instance belongs to the event loop of its first call."""

    search = make_async(_search.search)
    search_batch = make_async(_search.search_batch)
    search_similar = make_async(_search.search_similar)
    encode_and_search = make_async(_search.encode_and_search)
    get_epoch = make_async(_search.get_epoch)

    async def watch_epoch(self) -> AsyncIterator[EpochInfo]:
        """Yields the current state and then each change, across router failures."""
        watch = _EpochWatch(self)
        while True:
            stream = watch.open_next_stream()
            try:
                async for payload in stream:
                    if change := watch.parse_change(payload):
                        yield change
            except grpc.RpcError as error:
                watch.raise_if_permanent(error)
            finally:
                stream.cancel()
            await asyncio.sleep(_RECONNECT_DELAY_S)
