"""The log of admin commands, the slow-query log, and metrics by version."""

import re
from functools import partial

import pytest
from harness import SearchError, make_catalog, make_queries, wait_until
from harness.search import make_request
from lockstep.v1 import search_pb2

TRACEPARENTS = [f"00-{digit * 32}-{digit * 16}-01" for digit in "ab"]


def test_each_command_and_takedown_is_logged(store, start_cluster, credentials, tmp_path):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(credentials=credentials)
    cluster.run_command("rollout", "v1")
    cluster.run_command("blocklist", "add", 7, 8)
    cluster.run_command("drain-node", "absent", expected_status=1)
    cluster.get_status()
    (controller,) = cluster.controllers
    lines = re.findall(r" (\w+) command (\w+) from \S*127.0.0.1\S*: (.*)", controller.read_log())
    assert [line[:2] for line in lines] == [
        ("info", "StartRollout"),
        ("info", "UpdateBlocklist"),
        ("warning", "DrainNode"),
    ]
    assert 'version="v1"' in lines[0][2]
    assert lines[1][2].endswith("added_ids=7,8: OK")
    assert 'node="absent": NOT_FOUND' in lines[2][2]
    assert credentials.admin_token not in controller.read_log()
    assert controller.get_metric("lockstep_controller_commands_total", code="OK") == 2


def test_slow_queries_are_logged_with_stages_and_traceparent(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(
        nodes=1,
        replicas=1,
        node_flag=["--enable-fault-injection"],
        router_flag=["--slow-query-threshold=200ms"],
    )
    cluster.run_command("rollout", "v1")
    cluster.nodes[0].inject_faults(delay_probability=1, delay_ms=300)
    router, query = cluster.routers[0], make_queries(1)[0]
    search = router.get_channel().unary_unary(
        "/lockstep.v1.SearchService/Search", search_pb2.SearchRequest.SerializeToString
    )
    search(make_request(query, k=7), metadata=[("traceparent", TRACEPARENTS[0])])
    body = {"vectors": [{"space": "model-a", "values": query.tolist()}], "k": 7, "timeout_ms": 9000}
    response = router.request_http(
        "POST", "/v1/search", json=body, headers={"traceparent": TRACEPARENTS[1]}
    )
    assert response.ok
    for traceparent in TRACEPARENTS:
        pattern = re.compile(f'slow query: (.*) traceparent="{traceparent}"')
        line = wait_until(lambda pattern=pattern: pattern.search(router.read_log()), traceparent)[1]
        times = {name: float(value) for name, value in re.findall(r"(\w+)_ms=([\d.]+)", line)}
        total = times.pop("total")
        assert total >= 300 and abs(sum(times.values()) - total) < 0.1
        assert set(times) == {"wait", "plan", "retry", "network", "node_queue", "search"}
        assert 'code=OK version="v1" k=7' in line and 'slowest_node="node-0"' in line


def test_metrics_count_queries_by_alias_and_space(store, start_cluster):
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog(space="model-b"))
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    for name in ("v1", "v2"):
        cluster.run_command("rollout", name)
    for space in ["model-a"] * 2 + ["model-b"] * 3:
        cluster.search(make_queries(1)[0], space=space)
    cluster.nodes[0].kill()
    with pytest.raises(SearchError):
        cluster.search(make_queries(1)[0], space="model-b", timeout_ms=200)

    def read_counts():
        return [
            cluster.routers[0].get_metric(
                f"lockstep_router_version_{name}", alias="default", space=space
            )
            for space in ["model-a", "model-b"]
            for name in ["query_seconds_count", "failures_total"]
        ]

    wait_until(lambda: read_counts() == [2, 0, 3, 1], "the counts by space")
    (controller,) = cluster.controllers
    for labels in [{"role": "active", "version": "v2"}, {"role": "previous", "version": "v1"}]:
        get_items = partial(controller.get_metric, "lockstep_controller_version_items", **labels)
        assert wait_until(get_items, labels) == 3000
    cluster.run_command("retire", expected_status=None)
    wait_until(lambda: 'version="v1"' not in controller.request_http("GET", "/metrics").text)
