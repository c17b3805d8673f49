"""What the Python client reports when a search times out."""

import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import lockstep
import pytest
from harness.known_issues import check_guarantee, mark_known_issue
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


@mark_known_issue("Q14: the client's deadline passes before the router's error arrives")
def test_timeout_names_the_shard(router_address):
    with lockstep.Client([router_address], timeout_s=0.5) as client:
        for _ in range(20):
            with pytest.raises(lockstep.DeadlineExceededError) as error:
                client.search_similar(0, 3)
            check_guarantee("shard 0" in error.value.message, error.value.message)
