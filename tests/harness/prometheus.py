"""A real Prometheus that scrapes a cluster and evaluates the shipped alert rules."""

import contextlib

import requests
import yaml

from harness.binary import REPOSITORY, find_tool
from harness.servers import reserve_address, run_server
from harness.waiting import wait_until

ALERTS_PATH = REPOSITORY / "deploy/prometheus/alerts.yml"
ALERTS = [
    rule for group in yaml.safe_load(ALERTS_PATH.read_text())["groups"] for rule in group["rules"]
]


class Prometheus:
    def __init__(self, address):
        self._url = f"http://{address}/api/v1/query"

    def evaluate_query(self, expression):
        body = requests.get(
            self._url, {"query": expression}, timeout=30, proxies={"http": ""}
        ).json()
        assert body["status"] == "success", body
        return body["data"]["result"]

    def list_alerts(self):
        """Returns the severity of each firing alert, by its name without the prefix."""
        labels = [sample["metric"] for sample in self.evaluate_query("ALERTS")]
        alerts = {row["alertname"].removeprefix("Lockstep"): row["severity"] for row in labels}
        # Latency depends on the machine's other load.
        alerts.pop("LatencyHigh", None)
        return alerts

    def wait_for_alerts(self, *names):
        wait_until(lambda: set(names) <= set(self.list_alerts()), names, interval_s=0.2)


@contextlib.contextmanager
def run_prometheus(cluster, directory):
    """Yields a Prometheus whose alerts fire without their `for` delays."""
    rules = [rule | {"for": "0s"} for rule in ALERTS]
    processes = cluster.controllers + cluster.routers + cluster.nodes
    targets = sorted({process.http_address for process in processes})
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "500ms"},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [{"job_name": "lockstep", "static_configs": [{"targets": targets}]}],
    }
    (directory / "alerts.yml").write_text(yaml.dump({"groups": [{"name": "all", "rules": rules}]}))
    (directory / "prometheus.yml").write_text(yaml.dump(config))
    with reserve_address() as address:
        argv = [find_tool("prometheus"), f"--web.listen-address={address}"]
        argv += [
            f"--config.file={directory}/prometheus.yml",
            f"--storage.tsdb.path={directory}/tsdb",
        ]
        with run_server(argv, f"http://{address}/-/ready", directory / "prometheus.log"):
            yield Prometheus(address)
