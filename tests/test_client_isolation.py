"""No request and no slow client takes a process down or makes other clients' queries fail."""

import contextlib
import json
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest
from harness import BackgroundLoad, make_catalog, make_queries, wait_until
from harness import disruptive_clients as clients

ITEM_COUNT = 20_000
QUERIES = make_queries(20)
BUFFER_METRIC = "lockstep_client_buffer_bytes"
MEMORY_BUDGET_BYTES = 512 << 20
HEALTH_PATH = "/grpc.health.v1.Health/Check"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(routers=1)
    cluster.store.build_version("v1", make_catalog(item_count=ITEM_COUNT))
    cluster.run_command("rollout", "v1")
    return cluster


@pytest.fixture
def router(cluster):
    """Checks the queries of another client during the test, and the memory afterwards."""
    router = cluster.routers[0]
    with BackgroundLoad(cluster, {make_catalog().space: QUERIES}, timeout_ms=20_000) as load:
        yield router
        load.wait_for_queries(4)
    assert [record.error for record in load.records if record.error] == []
    wait_until(lambda: router.get_metric(BUFFER_METRIC) == 0, "the buffers to be freed")


@pytest.fixture
def stack(router):
    with contextlib.ExitStack() as stack:
        yield stack


@contextlib.contextmanager
def limit_memory_growth(process, max_bytes):
    def get_peak_bytes():
        status = Path(f"/proc/{process.pid}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10

    initial_bytes = get_peak_bytes()
    yield
    assert get_peak_bytes() - initial_bytes < max_bytes


def count_refusals(process, reason):
    return process.get_metric("lockstep_refused_requests_total", reason=reason)


@pytest.mark.parametrize(
    ("behavior", "expected_status", "reason"),
    [
        (clients.send_compressed_health_check, "RESOURCE_EXHAUSTED", "too_large"),
        (clients.send_compressed_unknown_fields, "RESOURCE_EXHAUSTED", "too_large"),
        (clients.send_millions_of_grpc_requests, "RESOURCE_EXHAUSTED", "too_large"),
        (clients.send_millions_of_json_requests, 429, "too_large"),
        (clients.send_nested_json, 400, "malformed"),
    ],
)
def test_request_is_refused_before_it_is_parsed(router, stack, behavior, expected_status, reason):
    refusal_count = count_refusals(router, reason)
    with limit_memory_growth(router, 300 << 20):
        assert behavior(router.grpc_address, router.http_address, stack) == expected_status
    assert count_refusals(router, reason) == refusal_count + 1


@pytest.mark.parametrize("compression", [grpc.Compression.NoCompression, grpc.Compression.Gzip])
@pytest.mark.parametrize(
    ("role", "path"),
    [
        ("controllers", HEALTH_PATH),
        ("controllers", "/lockstep.v1.AdminService/UpdateBlocklist"),
        ("nodes", HEALTH_PATH),
        ("nodes", "/lockstep.internal.PeerService/GetTable"),
    ],
)
def test_other_ports_refuse_oversized_requests(cluster, role, path, compression):
    process = getattr(cluster, role)[0]
    message = clients.UNKNOWN_FIELDS[: 20 << 20]
    with limit_memory_growth(process, 200 << 20):
        code = clients.call_grpc(process.grpc_address, path, message, compression=compression)
    assert code in ("RESOURCE_EXHAUSTED", "UNIMPLEMENTED")
    assert clients.call_grpc(process.grpc_address, HEALTH_PATH, b"") == "OK"


def test_stalled_uploads_share_one_budget(router, stack):
    connections = [
        clients.send_http(router.http_address, "/v1/search", b" ", stack, announced_bytes=32 << 20)
        for _ in range(40)
    ]
    assert connections[-1].getresponse().status == 429
    assert 0 < router.get_metric(BUFFER_METRIC) <= MEMORY_BUDGET_BYTES
    # The largest holders are refused first.
    body = clients.make_batch_body(router.http_address, 100, 100, stack)
    assert router.request_http("POST", "/v1/batch_search", data=body).status_code == 200


def test_batches_reserve_their_responses_and_stop_when_the_clients_leave(router, stack):
    body = clients.make_batch_body(router.http_address, 10_000, 400, stack)
    refusal_count = count_refusals(router, "memory_limit")
    cancelled_count = router.get_metric("lockstep_router_queries_total", code="CANCELLED")
    for _ in range(4):
        clients.send_http(router.http_address, "/v1/batch_search", body, stack)
    wait_until(lambda: count_refusals(router, "memory_limit") > refusal_count, "a refusal")
    assert router.get_metric(BUFFER_METRIC) <= MEMORY_BUDGET_BYTES
    stack.close()
    wait_until(
        lambda: (
            router.get_metric("lockstep_router_queries_total", code="CANCELLED")
            >= cancelled_count + 10_000
        ),
        "the cancellation",
    )


def test_large_batches_of_other_clients_fail_no_query(router):
    def send_batch(_):
        with contextlib.ExitStack() as stack:
            return clients.send_large_batch(router.grpc_address, router.http_address, stack)

    with ThreadPoolExecutor() as executor:
        assert list(executor.map(send_batch, range(3))) == [200] * 3


def test_long_exclusion_lists_do_not_overflow_a_node_connection(router):
    request = {
        "vectors": [{"space": make_catalog().space, "values": QUERIES[0].tolist()}],
        "k": 10,
        "exclude_ids": list(range(100_000, 0, -1)),
    }
    body = '{"requests":[' + ",".join([json.dumps(request, separators=",:")] * 40) + "]}"
    response = router.request_http("POST", "/v1/batch_search", data=body, timeout=120)
    assert len(response.json()["responses"]) == 40
    assert router.get_metric("lockstep_router_node_disconnects_total") == 0


def test_ports_serve_during_the_drain_delay_while_health_checks_fail(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(routers=1)
    cluster.run_command("rollout", "v1")
    router = cluster.routers[0]
    router.restart("--drain-delay=10m")
    check_health = router.get_channel().unary_unary(HEALTH_PATH)
    serving = check_health(b"", timeout=30, wait_for_ready=True)
    router.send_signal(signal.SIGTERM)
    wait_until(lambda: not router.is_ready(), "/readyz to fail")
    wait_until(lambda: check_health(b"", timeout=30) != serving, "the gRPC health check to fail")
    router.close_channel()
    assert len(cluster.search(QUERIES[0]).ids) == 10
    assert router.request_http("GET", "/v1/epoch").ok
    router.kill()


def test_token_is_checked_before_the_body_and_refusals_are_counted(start_cluster, credentials):
    cluster = start_cluster(nodes=1, replicas=1, routers=1, credentials=credentials)
    (controller,), (router,) = cluster.controllers, cluster.routers
    for process, path in [
        (controller, "/lockstep.v1.AdminService/UpdateBlocklist"),
        (router, clients.SERVICE + "BatchSearch"),
    ]:
        with pytest.raises(grpc.RpcError, match="UNAUTHENTICATED"):
            process.get_channel().unary_unary(path)(clients.UNKNOWN_FIELDS, timeout=60)
        assert count_refusals(process, "unauthenticated") == 1
    assert router.request_http("POST", "/v1/search", token="wrong").status_code == 401
    assert count_refusals(router, "unauthenticated") == 2
    token = credentials.search_token
    assert router.request_http("POST", "/v1/search", token=token, data="{").status_code == 400
    assert count_refusals(router, "malformed") == 1
