"""The streaming gRPC health check of a router, and a controller's /v1/leader."""

import signal

import grpc
import pytest
import requests
from harness import make_catalog, wait_until
from harness.etcd import run_etcdctl

# Serialized HealthCheckResponse messages.
SERVING, NOT_SERVING, SERVICE_UNKNOWN = b"\x08\x01", b"\x08\x02", b"\x08\x03"


def watch_health(router, service=b""):
    watch = router.get_channel().unary_stream("/grpc.health.v1.Health/Watch")
    return watch(b"\x0a" + bytes([len(service)]) + service, timeout=120, wait_for_ready=True)


def test_health_watch_follows_the_router_until_it_stops(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(routers=1)
    cluster.run_command("rollout", "v1")
    (router,) = cluster.routers
    watches = [watch_health(router, name) for name in (b"", b"lockstep.v1.SearchService")]
    unknown_watch = watch_health(router, b"other")
    assert [next(watch) for watch in watches] == [SERVING] * 2
    assert next(unknown_watch) == SERVICE_UNKNOWN

    router.send_signal(signal.SIGTERM)
    assert [next(watch) for watch in watches] == [NOT_SERVING] * 2
    for watch in [*watches, unknown_watch]:
        with pytest.raises(grpc.RpcError, match="UNAVAILABLE"):
            next(watch)


def test_leader_endpoint_names_the_leader_or_fails(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(controllers=2)
    cluster.run_command("rollout", "v1")

    def get_leader(controller):
        return controller.request_http("GET", "/v1/leader").json()

    def is_leader_named():
        leader = cluster.get_leader()
        expected = {"name": leader.name, "url": f"http://{leader.http_address}/"}
        return all(get_leader(controller) == expected for controller in cluster.controllers)

    wait_until(is_leader_named, "both controllers to name the leader")
    # The NOSPACE alarm lets etcd answer reads and delete keys, but elect no controller.
    (etcd,) = cluster.etcd_members
    url = f"http://{etcd.grpc_address}/v3/maintenance/alarm"
    body = {"action": "ACTIVATE", "memberID": 1, "alarm": "NOSPACE"}
    requests.post(url, json=body, timeout=30, proxies={"http": ""}).raise_for_status()
    assert run_etcdctl(etcd, "get", "--keys-only", "/lockstep/leader-table").stdout.strip()
    run_etcdctl(etcd, "del", "/lockstep/leader")
    for controller in cluster.controllers:
        wait_until(
            lambda controller=controller: (
                get_leader(controller).get("message") == "no controller is elected"
            ),
            f"{controller} to report that there is no leader",
        )
        assert controller.request_http("GET", "/v1/leader").status_code == 503
