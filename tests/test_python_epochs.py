"""The Python clients against routers that differ in their epoch or do not answer."""

import asyncio
import contextlib
import itertools
import queue
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import lockstep
import pytest
from harness import wait_until
from harness.python_clients import BlockingAdapter
from lockstep.v1 import search_pb2

TIMEOUT_S = 60
ENCODERS = {"a": lambda _: [1.0], "b": lambda _: [2.0]}


class FakeRouter:
    """Serves SearchService on loopback. Each version has the name of its space."""

    def __init__(self):
        self.watchers = []
        self.before_search = lambda _context: None
        self.remaining_times_s = []
        self.set_epoch(1, active="a")
        self._server = grpc.server(
            ThreadPoolExecutor(16), options=[("grpc.http2.max_ping_strikes", 0)]
        )
        handlers = {
            "GetEpoch": grpc.unary_unary_rpc_method_handler(self.get_epoch),
            "Search": grpc.unary_unary_rpc_method_handler(self.answer_search),
            "WatchEpoch": grpc.unary_stream_rpc_method_handler(self.watch_epoch),
        }
        self._server.add_generic_rpc_handlers(
            [grpc.method_handlers_generic_handler("lockstep.v1.SearchService", handlers)]
        )
        self.address = f"127.0.0.1:{self._server.add_insecure_port('127.0.0.1:0')}"
        self._server.start()

    def close(self):
        self._server.stop(None).wait()

    def set_epoch(self, epoch, **spaces):
        versions = {slot: {"version": space, "space": space} for slot, space in spaces.items()}
        self.info = search_pb2.EpochInfo(epoch=epoch, **versions)
        for watcher in self.watchers:
            watcher.put(self.info.SerializeToString())

    def get_epoch(self, _, context):
        self.remaining_times_s.append(context.time_remaining())
        return self.info.SerializeToString()

    def watch_epoch(self, _, context):
        changes = queue.SimpleQueue()
        self.watchers.append(changes)
        if context.add_callback(lambda: changes.put(None)):
            yield self.info.SerializeToString()
            yield from iter(changes.get, None)

    def answer_search(self, payload, context):
        self.before_search(context)
        request = search_pb2.SearchRequest.FromString(payload)
        space, info = request.vectors[0].space, self.info
        if request.min_epoch > info.epoch or space == info.next.space:
            context.abort(grpc.StatusCode.UNAVAILABLE, "not active yet")
        if space not in (info.active.space, info.previous.space):
            context.abort(grpc.StatusCode.FAILED_PRECONDITION, "not resident")
        if len(request.vectors[0].values) > 1:
            context.abort(grpc.StatusCode.INVALID_ARGUMENT, "wrong dimension")
        return search_pb2.SearchResponse(epoch=info.epoch, space=space).SerializeToString()


@pytest.fixture
def routers():
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(contextlib.closing(FakeRouter())) for _ in range(3)]


@pytest.fixture(params=["blocking", "asyncio"])
def client(request, routers):
    addresses = [router.address for router in routers]
    with asyncio.Runner() as runner:
        if request.param == "blocking":
            client = lockstep.Client(addresses, timeout_s=TIMEOUT_S)
        else:
            client = BlockingAdapter(lockstep.AsyncClient(addresses, timeout_s=TIMEOUT_S), runner)
        with contextlib.closing(client):
            yield client


def test_get_epoch_skips_routers_behind_min_epoch(routers, client):
    routers[1].set_epoch(2, active="b", previous="a")
    client.observe_epoch(2)
    assert [client.get_epoch().epoch for _ in range(6)] == [2] * 6


def test_encoder_does_not_return_to_the_space_of_a_stale_router(routers, client):
    assert client.encode_and_search("", 1, encoders=ENCODERS).space == "a"
    for epoch, (active, previous) in enumerate(["ba", "ab", "ba", "ab"], start=2):
        routers[0].set_epoch(epoch, active=active, previous=previous)
        client.observe_epoch(epoch)
        for _ in range(4):
            assert client.encode_and_search("", 1, encoders=ENCODERS).space == active
            client.get_epoch()
        routers[1].set_epoch(epoch, active=active, previous=previous)


def test_only_encoder_is_that_of_a_space_which_stale_routers_lack(routers, client):
    routers[2].set_epoch(2, active="b")
    assert client.encode_and_search("", 1, encoders={"b": ENCODERS["b"]}).space == "b"


@pytest.mark.parametrize("next_version", [{}, {"next": "a"}], ids=["retired", "staged_again"])
def test_encoder_leaves_a_space_that_is_no_longer_served(routers, client, next_version):
    assert client.encode_and_search("", 1, encoders=ENCODERS).space == "a"
    for router in routers:
        router.set_epoch(2, active="b", **next_version)
    assert client.encode_and_search("", 1, encoders=ENCODERS).space == "b"


def raise_connection_error(_query):
    raise ConnectionError


@pytest.mark.parametrize(
    ("encoder", "error_type"),
    [
        (raise_connection_error, ConnectionError),
        (lambda _: "text", (TypeError, ValueError)),
        (lambda _: [1.0, 2.0], lockstep.InvalidArgumentError),
    ],
    ids=["exception", "no_vector", "wrong_dimension"],
)
def test_client_with_a_failing_encoder_follows_the_rollback(routers, client, encoder, error_type):
    encoders = ENCODERS | {"a": encoder}
    with pytest.raises(error_type) as failure:
        client.encode_and_search("", 1, encoders=encoders)
    for router in routers:
        router.set_epoch(2, active="b", previous="a")
    assert client.encode_and_search("", 1, encoders=encoders).space == "b", failure


@pytest.mark.parametrize(
    "code", [grpc.StatusCode.DEADLINE_EXCEEDED, grpc.StatusCode.RESOURCE_EXHAUSTED]
)
def test_client_whose_searches_fail_follows_the_rollback(routers, client, code):
    for router in routers:
        router.before_search = lambda context: context.abort(code, "the version is too slow")
    with pytest.raises(lockstep.LockstepError, match="too slow"):
        client.encode_and_search("", 1, encoders=ENCODERS)
    for router in routers:
        router.before_search = lambda _context: None
        router.set_epoch(2, active="b", previous="a")
    assert client.encode_and_search("", 1, encoders=ENCODERS).space == "b"


def test_address_list_with_spaces_fails_over(routers):
    addresses = f" {routers[0].address}, {routers[1].address}\n"
    routers[0].close()
    with contextlib.closing(lockstep.Client(addresses, timeout_s=5)) as client:
        assert client.get_epoch().epoch == 1


def test_failed_hedge_does_not_end_the_running_attempt(routers):
    search_numbers = itertools.count()

    def answer_only_the_first_search(context):
        if next(search_numbers) == 0:
            has_hedged.wait(TIMEOUT_S)
            time.sleep(0.2)
        else:
            has_hedged.set()
            context.abort(grpc.StatusCode.UNAVAILABLE, "the router is down")

    has_hedged = threading.Event()
    for router in routers:
        router.before_search = answer_only_the_first_search
    with lockstep.Client([router.address for router in routers[:2]], timeout_s=15) as client:
        assert client.encode_and_search("", 1, encoders=ENCODERS).space == "a"


def test_timeout_of_encode_and_search_applies_to_get_epoch(routers, client):
    client.encode_and_search("", 1, encoders=ENCODERS, timeout_s=TIMEOUT_S / 3)
    assert max(time for router in routers for time in router.remaining_times_s) < TIMEOUT_S / 2


def test_watch_epoch_leaves_a_stale_router(routers, client):
    changes = client.watch_epoch()
    assert next(changes).epoch == 1
    received = []

    def receive_two_changes():
        received.extend(next(changes) for _ in range(2))

    thread = threading.Thread(target=receive_two_changes, daemon=True)
    thread.start()
    routers[2].set_epoch(2, active="b", previous="a")
    wait_until(lambda: client.min_epoch == 2, "the watch to poll the current router")
    routers[2].set_epoch(2, active="b")
    thread.join(TIMEOUT_S)
    assert [(change.epoch, change.active.space) for change in received] == [(2, "b")] * 2


def test_response_above_64_mib_is_received(routers):
    """A blocklist of string ids can be that large, and the admin client has the same channels."""
    routers[0].set_epoch(1, active="a" * (33 << 20))
    with lockstep.Client([routers[0].address], timeout_s=TIMEOUT_S) as client:
        assert len(client.get_epoch().active.version) == 33 << 20
