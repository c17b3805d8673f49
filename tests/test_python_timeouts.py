"""What the Python client reports when a search times out."""

import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import lockstep
import pytest
from harness import wait_until
from lockstep import _search
from lockstep.v1 import search_pb2

NETWORK_DELAY_S = 0.02


def answer_after_timeout(payload, context):
    """Answers like a router whose node is silent, behind a network with NETWORK_DELAY_S."""
    time.sleep(search_pb2.SearchRequest.FromString(payload).timeout_ms / 1000 + NETWORK_DELAY_S)
    context.abort(grpc.StatusCode.DEADLINE_EXCEEDED, "no answer from shard 0")


@pytest.fixture
def router_address():
    handlers = {"Search": grpc.unary_unary_rpc_method_handler(answer_after_timeout)}
    service = search_pb2.DESCRIPTOR.services_by_name["SearchService"].full_name
    with ThreadPoolExecutor(4) as executor:
        server = grpc.server(executor, [grpc.method_handlers_generic_handler(service, handlers)])
        port = server.add_insecure_port("127.0.0.1:0")
        server.start()
        yield f"127.0.0.1:{port}"
        server.stop(grace=None).wait()


def test_timeout_names_the_shard(router_address):
    def names_shard():
        with pytest.raises(lockstep.DeadlineExceededError) as error:
            client.search_similar(0, 3)
        return "shard 0" in error.value.message

    # A busy machine can delay a single error beyond the margin.
    with lockstep.Client([router_address], timeout_s=0.5) as client:
        wait_until(names_shard, "the router's error")


@pytest.mark.parametrize(("timeout_s", "call_timeout_s"), [(0.03, 0.033), (0.5, 0.55), (9, 9.05)])
@pytest.mark.parametrize(
    ("start_operation", "arguments"),
    [
        (_search.search_similar, (0, 3)),
        (_search.search_batch, ({"a": [[1.0]]}, 3)),
        (_search.get_items, ([0],)),
    ],
)
def test_call_outlasts_the_timeout_of_the_router_by_a_bounded_margin(
    router_address, start_operation, arguments, timeout_s, call_timeout_s
):
    with lockstep.Client([router_address], timeout_s=timeout_s) as client:
        client._routers._get_time = lambda: 0.0
        call = next(start_operation(client, *arguments)).new_call
    assert call.timeout_s == pytest.approx(call_timeout_s)
