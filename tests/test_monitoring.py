"""The alert rules and the dashboard, on a real Prometheus that scrapes a real cluster."""

import contextlib
import json
import re
import subprocess

import requests
import yaml
from harness import REPOSITORY, BackgroundLoad, find_tool, make_catalog, make_queries, wait_until
from harness.servers import reserve_address, run_server

ALERTS_PATH = REPOSITORY / "deploy/prometheus/alerts.yml"
ALERTS = [
    rule for group in yaml.safe_load(ALERTS_PATH.read_text())["groups"] for rule in group["rules"]
]
DASHBOARD = json.loads((REPOSITORY / "deploy/grafana/lockstep.json").read_text())
METRIC_NAME = re.compile(r"\blockstep_\w+")


def run_promtool(*arguments, **options):
    argv = [find_tool("promtool"), *arguments]
    result = subprocess.run(argv, capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr


@contextlib.contextmanager
def run_prometheus(cluster, directory):
    """Yields a function that evaluates PromQL. The alerts fire without their `for` delays."""
    rules = [rule | {"for": "0s"} for rule in ALERTS]
    processes = cluster.controllers + cluster.routers + cluster.nodes
    targets = [process.http_address for process in processes]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [{"job_name": "lockstep", "static_configs": [{"targets": targets}]}],
    }
    (directory / "alerts.yml").write_text(yaml.dump({"groups": [{"name": "all", "rules": rules}]}))
    (directory / "prometheus.yml").write_text(yaml.dump(config))

    def evaluate_query(expression):
        url = f"http://{address}/api/v1/query"
        body = requests.get(url, {"query": expression}, timeout=30, proxies={"http": ""}).json()
        assert body["status"] == "success", body
        return body["data"]["result"]

    with reserve_address() as address:
        argv = [find_tool("prometheus"), f"--web.listen-address={address}"]
        argv += [
            f"--config.file={directory}/prometheus.yml",
            f"--storage.tsdb.path={directory}/tsdb",
        ]
        with run_server(argv, f"http://{address}/-/ready", directory / "prometheus.log"):
            yield evaluate_query


def test_files_pass_promtool():
    run_promtool("check", "rules", ALERTS_PATH)
    run_promtool("check", "config", "--syntax-only", ALERTS_PATH.with_name("prometheus.yml"))


def test_documentation_lists_every_alert():
    page = (REPOSITORY / "docs/monitoring.md").read_text()
    assert set(re.findall(r"`(Lockstep\w+)`", page)) == {rule["alert"] for rule in ALERTS}


def test_dashboard_has_data_and_alerts_follow_failures(store, start_cluster, tmp_path):
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog(seed=1, space="model-b"))
    cluster = start_cluster(controllers=2)
    cluster.run_command("rollout", "v1")
    with (
        run_prometheus(cluster, tmp_path) as evaluate_query,
        BackgroundLoad(cluster, {"model-a": make_queries(10)}),
    ):

        def list_firing_alerts():
            names = {sample["metric"]["alertname"] for sample in evaluate_query("ALERTS")}
            # Latency depends on the machine's other load.
            return {name.removeprefix("Lockstep") for name in names} - {"LatencyHigh"}

        def wait_for_alerts(*names):
            wait_until(lambda: set(names) <= list_firing_alerts(), names, interval_s=0.5)

        expressions = [
            target["expr"].replace("$__rate_interval", "1m")
            for panel in DASHBOARD["panels"]
            for target in panel["targets"]
        ]
        documents = [ALERTS_PATH.read_text(), (REPOSITORY / "docs/monitoring.md").read_text()]
        for name in METRIC_NAME.findall(" ".join(documents)):
            expressions.append(f'{{__name__=~"{name}(_count)?"}}')
        for expression in expressions:
            wait_until(lambda query=expression: evaluate_query(query), expression, interval_s=0.5)
        wait_until(lambda: not list_firing_alerts(), "no alert in a healthy cluster")

        cluster.run_command("rollout", "v2")
        wait_for_alerts("PreviousVersionInUse")
        cluster.run_command("retire")
        wait_for_alerts("QueriesInWrongSpace")
        cluster.run_command("rollback")
        for node in cluster.nodes[:2]:
            node.kill()
        wait_for_alerts("ProcessDown", "NodeMissing", "ReplicasBelowFloor")
        assert "ShardUnavailable" not in list_firing_alerts()
        cluster.nodes[2].kill()
        wait_for_alerts("ShardUnavailable", "QueriesFailing")
        for controller in cluster.controllers:
            controller.kill()
        wait_for_alerts("NoLeader")
