"""The search clients. Their methods are documented in _search.py and _encoded_search.py."""

import asyncio
import functools
import itertools
import queue
import threading
import time
from collections.abc import AsyncIterator, Iterator
from typing import Any

import grpc

from lockstep import _encoded_search, _search
from lockstep._asyncio_driver import AsyncConnection, make_async
from lockstep._blocking_driver import BlockingConnection, make_blocking
from lockstep._connection import convert_rpc_error
from lockstep._fork import fork_monitor
from lockstep._hedging import FAILOVER_CODES
from lockstep._operation import Operation
from lockstep._search_session import SERVICE, SearchSession
from lockstep.errors import LockstepError
from lockstep.types import EpochInfo

_RECONNECT_DELAY_S = 0.1
# The stream of a router that is cut off stays open, so an idle watch polls the routers.
_POLL_INTERVAL_S = 1.0


def _open_epoch_stream(session: SearchSession, address: str) -> Any:
    watch_epoch = session._get_channel(address).unary_stream(SERVICE + "WatchEpoch")
    return watch_epoch(b"", metadata=session._metadata)


class _EpochWatch:
    """Joins the WatchEpoch streams of successive routers into one sequence of changes."""

    def __init__(self, session: SearchSession) -> None:
        self._session = session
        self._addresses = itertools.cycle(session._addresses)
        self.address = ""
        self._channel: Any = None
        self._stream_epoch = -1
        self._latest: EpochInfo | None = None

    def open_next_stream(self) -> Any:
        self.address = next(self._addresses)
        self._channel = self._session._get_channel(self.address)
        self._stream_epoch = -1
        return _open_epoch_stream(self._session, self.address)

    def parse_change(self, payload: bytes) -> EpochInfo | None:
        """Returns None for a repetition, and for an epoch below the client's min_epoch."""
        epoch_info = self._session._observe_epoch_info(payload)
        self._stream_epoch = epoch_info.epoch
        if epoch_info == self._latest or epoch_info.epoch < self._session.min_epoch:
            return None
        self._latest = epoch_info
        return epoch_info

    def poll_routers(self) -> Operation[EpochInfo | None]:
        """Returns the state of any router whose epoch is above that of the last change."""
        try:
            epoch_info = yield from self._session._fetch_epoch_info(_POLL_INTERVAL_S)
        except LockstepError:
            # The stream reports an error that is permanent.
            return None
        if epoch_info.epoch < self._session.min_epoch or (
            self._latest and epoch_info.epoch <= self._latest.epoch
        ):
            return None
        self._latest = epoch_info
        return epoch_info

    def is_stream_behind(self) -> bool:
        return self._stream_epoch < self._session.min_epoch

    def raise_if_permanent(self, rpc_error: Any) -> None:
        error = convert_rpc_error(self.address, rpc_error)
        is_closed = self._session._channels.get(self.address) is not self._channel
        if error.code not in FAILOVER_CODES or is_closed:
            raise error from None


def _poll_routers(_session: SearchSession, watch: _EpochWatch) -> Operation[EpochInfo | None]:
    return watch.poll_routers()


def _read_stream(stream: Any, events: queue.SimpleQueue[Any]) -> None:
    """Puts each payload into events, and then the error or None."""
    try:
        for payload in stream:
            events.put(payload)
        events.put(None)
    except grpc.RpcError as error:
        events.put(error)


class Client(SearchSession, BlockingConnection):
    """Searches through a set of routers, with failover, hedging and monotonic epochs.

    Thread-safe. Share one instance, and close it or use it in a `with` block.
    """

    search = make_blocking(_search.search)
    search_batch = make_blocking(_search.search_batch)
    search_multi = make_blocking(_search.search_multi)
    search_similar = make_blocking(_search.search_similar)
    encode_and_search = make_blocking(_encoded_search.encode_and_search)
    get_items = make_blocking(_search.get_items)
    get_epoch = make_blocking(_search.get_epoch)

    def watch_epoch(self) -> Iterator[EpochInfo]:
        """Yields the current state and then each change, across router failures."""
        watch = _EpochWatch(self)
        while True:
            stream = watch.open_next_stream()
            try:
                yield from filter(None, self._follow_stream(watch, stream))
            finally:
                stream.cancel()
            time.sleep(_RECONNECT_DELAY_S)

    def _follow_stream(self, watch: _EpochWatch, stream: Any) -> Iterator[EpochInfo | None]:
        events: queue.SimpleQueue[Any] = queue.SimpleQueue()
        threading.Thread(target=_read_stream, args=(stream, events), daemon=True).start()
        while True:
            try:
                event = events.get(timeout=_POLL_INTERVAL_S)
            except queue.Empty:
                yield make_blocking(_poll_routers)(self, watch)
                if watch.is_stream_behind() and events.empty():
                    return
                continue
            if not isinstance(event, bytes):
                break
            yield watch.parse_change(event)
        if event is not None:
            watch.raise_if_permanent(event)
            self._start_reconnection(watch.address)

    @functools.cached_property
    def _idle_streams(self) -> dict[str, Any]:
        return {}

    def _end_reconnections(self) -> None:
        """Keeps the probes, because a search can end before a handshake does."""

    def _get_method(self, address: str, method: str) -> Any:
        # grpcio starts a polling thread for a non-blocking call unless another call is open on the
        # channel. An idle stream keeps that thread alive (journal/python-client.md).
        stream = self._idle_streams.get(address)
        if stream is None or stream.done():
            self._idle_streams[address] = _open_epoch_stream(self, address)
            fork_monitor.streaming_clients.add(self)
        return super()._get_method(address, method)


class AsyncClient(SearchSession, AsyncConnection):
    """Client for asyncio. An instance belongs to the event loop of its first call."""

    search = make_async(_search.search)
    search_batch = make_async(_search.search_batch)
    search_multi = make_async(_search.search_multi)
    search_similar = make_async(_search.search_similar)
    encode_and_search = make_async(_encoded_search.encode_and_search)
    get_items = make_async(_search.get_items)
    get_epoch = make_async(_search.get_epoch)

    async def watch_epoch(self) -> AsyncIterator[EpochInfo]:
        """Yields the current state and then each change, across router failures."""
        watch = _EpochWatch(self)
        while True:
            stream = watch.open_next_stream()
            read_task = asyncio.ensure_future(stream.read())
            try:
                while True:
                    if not (await asyncio.wait([read_task], timeout=_POLL_INTERVAL_S))[0]:
                        if change := await make_async(_poll_routers)(self, watch):
                            yield change
                        if watch.is_stream_behind() and not read_task.done():
                            break
                        continue
                    if not isinstance(payload := read_task.result(), bytes):
                        break
                    if change := watch.parse_change(payload):
                        yield change
                    read_task = asyncio.ensure_future(stream.read())
            except grpc.RpcError as error:
                watch.raise_if_permanent(error)
            finally:
                read_task.cancel()
                stream.cancel()
            await asyncio.sleep(_RECONNECT_DELAY_S)
