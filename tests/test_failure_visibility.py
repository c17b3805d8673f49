"""What `status`, the page and the alerts say about each kind of failure."""

import json
import os
import re
import subprocess
from pathlib import Path

import requests
from harness import BackgroundLoad, find_tool, make_catalog, make_queries, wait_until
from harness.browser import list_texts, wait_for_text
from harness.examples import list_examples
from harness.mock_s3 import make_error
from harness.operator_view import watch_cluster
from selenium.webdriver.common.by import By

QUERIES = {"model-a": make_queries(10)}


def list_replica_states(status, node):
    entry = next(entry for entry in status["nodes"] if entry["name"] == node.name)
    return {replica["state"] for replica in entry["replicas"]}


def test_failures_of_queries_nodes_and_routers(store, start_cluster, browser, tmp_path):
    store.build_version("v1", make_catalog(shard_count=3))
    cluster = start_cluster()
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    with watch_cluster(cluster, browser, tmp_path) as view:
        with BackgroundLoad(cluster, QUERIES):
            view.expect_healthy()
            with BackgroundLoad(cluster, QUERIES, k=0):
                view.expect_problem("warning", r"a second are rejected", "RequestsRejected")
            with BackgroundLoad(cluster, {"retired": make_queries(1)}):
                view.expect_problem("critical", "that is not resident", "QueriesInWrongSpace")
            view.expect_healthy()

            cluster.nodes[0].kill()
            view.expect_problem("warning", "1 of 3 nodes are down: node-0", "NodeMissing")
            view.expect_problem("warning", "replicas=3 .* shards 0, 1, 2", "ReplicasMissing")
            assert list_replica_states(cluster.get_status(), cluster.nodes[0]) == {"down"}
            assert list_texts(browser, "#nodes .critical") == ["down"]
            cluster.nodes[1].kill()
            view.expect_problem(
                "critical", "min_replicas=2 .* shards 0, 1, 2", "ReplicasBelowFloor"
            )
            cluster.nodes[2].kill()
            view.expect_problem(
                "critical", "no serving replica for shards 0, 1, 2", "ShardUnavailable"
            )
            view.expect_problem(
                "critical", r"a second fail; on router-\d: .*shard", "QueriesFailing"
            )
            assert re.search(
                r"^load +0 answered, [1-9]\d* failed", view.read_status(), re.MULTILINE
            )
            for node in cluster.nodes:
                node.restart()
            view.expect_healthy()

        for router in cluster.routers:
            router.kill()
        view.expect_problem("critical", "no router holds a lease", "NoRouter")
        assert "unknown" in list_texts(browser, "#summary .critical")


def test_refused_tokens_and_malformed_bodies_are_counted(store, start_cluster, credentials):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(credentials=credentials)
    cluster.run_command("rollout", "v1")
    for token, status_code in [("wrong", 401), (credentials.search_token, 400)]:

        def is_reported(token=token, status_code=status_code):
            response = cluster.routers[0].request_http("POST", "/v1/search", token, data="{")
            assert response.status_code == status_code
            status = cluster.get_status()
            names = [problem["name"] for problem in status["problems"]]
            return status["rejected_qps"] > 0 and names == ["requests_rejected"]

        wait_until(is_reported, f"HTTP {status_code} in the status")
        cluster.wait_for_status(lambda status: status["rejected_qps"] == 0)


def test_failures_of_rollouts_and_the_store(mock_s3, start_cluster, browser, tmp_path):
    store = mock_s3.make_store()
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog(seed=1, space="model-b"))
    cluster = start_cluster(store=store, controller_flag=["--store-check-interval=200ms"])
    cluster.run_command("rollout", "v1")
    with watch_cluster(cluster, browser, tmp_path) as view:
        cluster.run_command("rollout", "misspelt", expected_status=1)
        cluster.run_command("rollback", "--from", "misspelt")
        refusal_pattern = r"refused +misspelt at 20.* \(rollout, alias default\): .*misspelt"
        assert re.search(refusal_pattern, view.read_status())
        wait_for_text(browser, "#refusals", "misspelt was refused at 20")
        view.prometheus.wait_for_alerts("RolloutRefused")

        for code, methods in [("ExpiredToken", ["GET", "PUT"]), ("AccessDenied", ["PUT"])]:
            mock_s3.intercept_request = lambda request, code=code, methods=methods: (
                request.method in methods and make_error(403, code)
            )
            view.expect_problem(
                "critical", f"takedowns and commands fail: .*{code}", "StoreUnwritable"
            )

        for path in ["/bucket/objects/", "/bucket/clusters/default/"]:
            mock_s3.intercept_request = lambda request, path=path: (
                request.method == "PUT" and request.path.startswith(path) and make_error(403, path)
            )
            view.expect_problem(
                "critical", f"takedowns and commands fail: .*{path}", "StoreUnwritable"
            )

        # A full store still accepts an empty object.
        mock_s3.intercept_request = lambda request: request.body and make_error(403, "Full")
        view.expect_problem("critical", "takedowns and commands fail: .*Full", "StoreUnwritable")

        manifest = json.loads(mock_s3.objects["manifests/v2.json"][0])
        segment_path = "/bucket/objects/" + manifest["segments"][-1]["blob"]["digest"]
        mock_s3.intercept_request = lambda request: (
            request.path == segment_path and make_error(403, "AccessDenied")
        )
        rollout = cluster.start_command("rollout", "v2")
        view.expect_problem("warning", "cannot load a replica: .*AccessDenied", "ReplicaErrors")
        # The other replicas wait for the rest of their wave.
        cluster.wait_for_status(lambda status: status["rollout"]["warm_replica_count"] == 15)
        assert "v2 warm\n" in view.read_status() and "warming" not in view.read_status()
        wait_until(lambda: list_texts(browser, "#grid .next.warm"), "warm replicas on the page")
        mock_s3.intercept_request = lambda request: None
        assert rollout.wait(timeout=120) == 0, rollout.communicate()
        view.expect_healthy()
        assert cluster.get_status()["refused_rollouts"] == []


def test_failures_of_etcd(store, start_cluster, browser, tmp_path):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(controllers=2, etcd_members=3)
    cluster.run_command("rollout", "v1")
    leader = cluster.get_leader()
    (standby,) = set(cluster.controllers) - {leader}
    browser.get(f"http://{standby.http_address}/")
    wait_for_text(browser, "#error a", f"Open the page of {leader.name}")
    browser.find_element(By.CSS_SELECTOR, "#error a").click()
    wait_for_text(browser, "#leader", leader.name)

    with watch_cluster(cluster, browser, tmp_path) as view:
        cluster.etcd_members[0].terminate()
        view.expect_problem("warning", "1 of 3 etcd members are unavailable", "EtcdMemberDown")
        leader.kill()
        cluster.etcd_members[1].kill()
        view.prometheus.wait_for_alerts("NoLeader")
        wait_for_text(browser, "#age", "s old")
        assert list_texts(browser, "#health") == ["unknown"]
        browser.get(f"http://{standby.http_address}/")
        wait_for_text(browser, "#error", "3 of 3 etcd members are unavailable")
        wait_for_text(browser, "#error", "knows no leader")
        wait_until(lambda: not list_texts(browser, "#error a"), "no link to the dead leader")
        error = cluster.run_command("status", "--controller-timeout=1s", expected_status=1).stderr
        assert "no quorum" in error and "the leader is" not in error


def test_full_etcd_and_its_recovery(store, start_cluster, browser, tmp_path):
    store.build_version("v1", make_catalog())
    cluster = start_cluster()
    (member,) = cluster.etcd_members
    member.restart("--quota-backend-bytes=3000000")
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    with watch_cluster(cluster, browser, tmp_path) as view:

        def is_write_refused():
            url = f"http://{member.grpc_address}/v3/kv/put"
            body = {"key": "AAAA", "value": "A" * 1_000_000}
            return not requests.post(url, json=body, timeout=30, proxies={"http": ""}).ok

        wait_until(is_write_refused, "etcd to be full")
        view.expect_problem("critical", "NOSPACE", "EtcdOutOfSpace")
        # The takedown is in the log, but the nodes cannot report it.
        error = cluster.run_command("blocklist", "add", 7, expected_status=75).stderr
        assert "the change is saved" in error
        arguments = ["retire", "--controller-timeout=1s"]
        assert "space exceeded" in cluster.run_command(*arguments, expected_status=1).stderr
        cluster.routers[0].restart(wait_until_ready=False)
        wait_until(lambda: "space exceeded" in cluster.routers[0].read_log(), "the router's log")

        (commands,) = [
            code for _, code in list_examples("docs/operations/recovery.md") if "defrag" in code
        ]
        environment = {
            "PATH": f"{Path(find_tool('etcdctl')).parent}:{os.environ['PATH']}",
            "ETCDCTL_ENDPOINTS": member.grpc_address,
        }
        subprocess.run(["bash", "-ec", commands], env=environment, check=True, timeout=60)
        cluster.run_command("blocklist", "add", 7)
        view.expect_healthy()
