"""The write clients. Their methods are documented in _write.py."""

import asyncio
import threading

from lockstep import _write
from lockstep._asyncio_driver import AsyncConnection, make_async
from lockstep._blocking_driver import BlockingConnection, make_blocking


class WriteClient(_write.WriteSession, BlockingConnection):
    """One producer, which writes through a set of routers. A retried write applies once.

    Thread-safe, with one write in flight. For parallel writes, create several clients.
    """

    _create_lock = threading.Lock

    write = make_blocking(_write.write)
    get_last_sequence = make_blocking(_write.get_last_sequence)


class AsyncWriteClient(_write.WriteSession, AsyncConnection):
    """WriteClient for asyncio. An instance belongs to the event loop of its first call."""

    _create_lock = asyncio.Lock

    write = make_async(_write.write)
    get_last_sequence = make_async(_write.get_last_sequence)
