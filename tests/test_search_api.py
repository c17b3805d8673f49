"""The search API and its error table, through gRPC and HTTP."""

import json
import math
import subprocess

import grpc
import pytest
from harness import SearchError, check_answer, find_tool, make_catalog, make_queries
from harness.catalog import DEFAULT_DIMENSION, DEFAULT_SPACE
from harness.search import call_search_service, convert_response, make_request
from lockstep.v1 import search_pb2

QUERY = make_queries(1)[0]
TRANSPORTS = ["grpc", "http"]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(routers=1, router_flag=["--threads=2"])
    cluster.store.build_version("v1", make_catalog(12_000))
    cluster.run_command("rollout", "v1")
    return cluster


@pytest.fixture
def version(cluster):
    return cluster.store.versions["v1"]


def run_grpcurl(router, *arguments, flags=()):
    command = [find_tool("grpcurl"), "-plaintext", *flags, router.grpc_address, *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=True, timeout=60).stdout


def watch_epoch(router):
    return router.get_channel().unary_stream(
        "/lockstep.v1.SearchService/WatchEpoch",
        response_deserializer=search_pb2.EpochInfo.FromString,
    )(b"", timeout=120)


@pytest.mark.parametrize("transport", TRANSPORTS)
@pytest.mark.parametrize("k", [1, 300, 10_000])
def test_answer_is_the_top_k(cluster, version, transport, k):
    answer = cluster.search({"unknown": [1.0], DEFAULT_SPACE: QUERY}, k, transport=transport)
    check_answer(answer, version, QUERY, k)
    assert (answer.epoch, answer.version_epoch) == (1, 1)


def test_json_form(cluster):
    request = {"vectors": [{"space": DEFAULT_SPACE, "values": QUERY.tolist()}], "k": 1}
    request |= {"min_epoch": "1", "timeout_ms": 10_000, "allow_partial": False}
    body = cluster.routers[0].request_http("POST", "/v1/search", json=request).json()
    expected = cluster.search(QUERY, 1)
    assert isinstance(body.pop("staleness_ms"), int)
    assert body == {
        "ids": [str(expected.ids[0])],
        "scores": [pytest.approx(expected.scores[0], rel=1e-7)],
        "epoch": "1",
        "version": "v1",
        "version_epoch": "1",
        "space": DEFAULT_SPACE,
        "missing_shards": [],
        "log_position": str(expected.log_position),
    }
    batch = {"requests": [request, request]}
    response = cluster.routers[0].request_http("POST", "/v1/batch_search", json=batch).json()
    assert all(isinstance(item.pop("staleness_ms"), int) for item in response["responses"])
    assert response == {"responses": [body, body]}
    active = {"version": "v1", "space": DEFAULT_SPACE, "dimension": DEFAULT_DIMENSION}
    assert cluster.get_epoch() == {"epoch": "1", "active": active, "next": None, "previous": None}


@pytest.mark.parametrize("transport", TRANSPORTS)
@pytest.mark.parametrize(
    ("fields", "code", "http_status", "text"),
    [
        ({"space": ""}, "INVALID_ARGUMENT", 400, "space is missing"),
        ({"query": None}, "INVALID_ARGUMENT", 400, "vectors"),
        ({"query": QUERY[1:]}, "INVALID_ARGUMENT", 400, "dimension"),
        ({"query": [math.nan, *QUERY[1:]]}, "INVALID_ARGUMENT", 400, "vectors[0]"),
        ({"query": [math.inf, *QUERY[1:]]}, "INVALID_ARGUMENT", 400, "vectors[0]"),
        ({"k": 0}, "INVALID_ARGUMENT", 400, "k is 0"),
        ({"k": -1}, "INVALID_ARGUMENT", 400, "k is -1"),
        ({"k": 10_001}, "INVALID_ARGUMENT", 400, "k is 10001"),
        ({"item_id": 1}, "INVALID_ARGUMENT", 400, "item_id"),
        ({"exclude_ids": range(100_001)}, "INVALID_ARGUMENT", 400, "exclude_ids"),
        ({"space": "größe 100%"}, "FAILED_PRECONDITION", 409, '"größe 100%"'),
        ({"space": "unknown"}, "FAILED_PRECONDITION", 409, DEFAULT_SPACE),
        ({"min_epoch": 2}, "UNAVAILABLE", 503, "min_epoch 2"),
    ],
)
def test_error_table(cluster, transport, fields, code, http_status, text):
    with pytest.raises(SearchError) as raised:
        cluster.search(**({"query": QUERY} | fields), transport=transport)
    assert raised.value.code == code
    assert text in raised.value.message
    assert raised.value.http_status == (http_status if transport == "http" else None)


@pytest.mark.parametrize(
    "body", ["", "[]", "{", '{"k": 1.5}', '{"unknown": 1}', "[" * 100_000, '{"vectors": 1}']
)
def test_malformed_json_is_refused(cluster, body):
    response = cluster.routers[0].request_http("POST", "/v1/search", data=body)
    assert (response.status_code, response.json()["code"]) == (400, "INVALID_ARGUMENT")


def test_batch_of_1000_keeps_its_order(cluster, version):
    queries = make_queries(1000)
    answers = cluster.search_batch(queries, 300, timeout_ms=25_000)
    assert len(answers) == len(queries)
    for index in range(0, 1000, 97):
        check_answer(answers[index], version, queries[index], 300)
    assert cluster.search_batch([]) == []


def test_batch_error_names_the_request(cluster):
    with pytest.raises(SearchError, match=r"INVALID_ARGUMENT: requests\[1\].*dimension"):
        cluster.search_batch([QUERY, QUERY[1:]])


@pytest.mark.parametrize("compression", [grpc.Compression.Gzip, grpc.Compression.Deflate])
def test_compressed_request(cluster, version, compression):
    request = make_request(QUERY, exclude_ids=[0] * 10_000)
    call = cluster.routers[0].get_channel().unary_unary("/lockstep.v1.SearchService/Search")
    response = call(request.SerializeToString(), compression=compression, timeout=30)
    answer = convert_response(search_pb2.SearchResponse.FromString(response))
    check_answer(answer, version, QUERY, 10, exclude_ids=[0])


def test_grpcurl_uses_reflection_and_health(cluster):
    router = cluster.routers[0]
    assert "lockstep.v1.SearchService" in run_grpcurl(router, "list")
    assert "lockstep.v1.WriteService" in run_grpcurl(router, "list")
    assert "rpc WatchEpoch" in run_grpcurl(router, "describe", "lockstep.v1.SearchService")
    assert json.loads(run_grpcurl(router, "grpc.health.v1.Health/Check")) == {"status": "SERVING"}
    request = json.dumps({"item_id": 5, "k": 3, "timeout_ms": 10_000})
    output = run_grpcurl(router, "lockstep.v1.SearchService/Search", flags=["-d", request])
    assert len(json.loads(output)["ids"]) == 3
    status = run_grpcurl(cluster.controllers[0], "lockstep.v1.AdminService/GetStatus")
    assert json.loads(status)["active"]["version"] == cluster.get_status()["active"]["version"]


def test_spaces_through_a_rollout(store, start_cluster):
    old = store.build_version("old", make_catalog(space="a"))
    new = store.build_version("new", make_catalog(seed=1, space="b"))
    cluster = start_cluster(routers=1)
    router = cluster.routers[0]
    updates = watch_epoch(router)
    assert next(updates) == search_pb2.EpochInfo()
    with pytest.raises(SearchError, match="FAILED_PRECONDITION: no version is active"):
        cluster.search(QUERY, space="a")

    cluster.run_command("rollout", "old", "--wait-for=complete")
    cluster.run_command("rollout", "new", "--hold")
    assert next(info for info in updates if info.next.space == "b").active.space == "a"
    with pytest.raises(SearchError, match=r"UNAVAILABLE.*not active yet"):
        cluster.search(QUERY, space="b")

    cluster.run_command("activate", "new")
    info = next(info for info in updates if info.epoch == 2)
    assert info == call_search_service(router, "GetEpoch", search_pb2.GetEpochRequest())
    check_answer(cluster.search({"a": -QUERY, "b": QUERY}), new, QUERY, 10)
    fallback = cluster.search(QUERY, space="a", min_epoch=2)
    check_answer(fallback, old, QUERY, 10)
    assert (fallback.epoch, fallback.version_epoch) == (2, 1)

    cluster.run_command("retire")
    next(info for info in updates if not info.HasField("previous"))
    with pytest.raises(SearchError, match=r'FAILED_PRECONDITION.*serves space "b"'):
        cluster.search(QUERY, space="a")

    router.terminate()
    with pytest.raises(grpc.RpcError, match="the server is stopping"):
        list(updates)
