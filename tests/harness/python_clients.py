"""Runs a test with the blocking and with the asyncio clients of the Python package."""

import asyncio
import contextlib
import inspect

import pytest


class BlockingAdapter:
    """Presents an asyncio client as a blocking one, so that each test covers both."""

    def __init__(self, client, runner):
        self._client = client
        self._runner = runner

    def __getattr__(self, name):
        attribute = getattr(self._client, name)
        if inspect.iscoroutinefunction(attribute):
            return lambda *args, **kwargs: self._runner.run(attribute(*args, **kwargs))
        if inspect.isasyncgenfunction(attribute):
            return lambda: self._iterate_stream(attribute())
        return attribute

    def _iterate_stream(self, stream):
        while True:
            yield self._runner.get_loop().run_until_complete(anext(stream))


@pytest.fixture(params=["blocking", "asyncio"])
def create_client(request):
    """create_client(blocking_type, async_type, addresses, **options) returns a blocking client."""
    with contextlib.ExitStack() as stack:
        runner = stack.enter_context(asyncio.Runner())

        def create(blocking_type, async_type, addresses, **options):
            if request.param == "blocking":
                return stack.enter_context(blocking_type(addresses, **options))
            client = BlockingAdapter(async_type(addresses, **options), runner)
            return stack.enter_context(contextlib.closing(client))

        yield create
