"""The three places where an operator looks: `lockstep status`, the page and the alerts."""

import contextlib
import re

from harness.browser import list_texts
from harness.prometheus import run_prometheus
from harness.waiting import wait_until


class OperatorView:
    def __init__(self, cluster, browser, prometheus):
        self.cluster = cluster
        self.browser = browser
        self.prometheus = prometheus

    def read_status(self):
        return self.cluster.run_command("status").stdout

    def expect_healthy(self):
        wait_until(lambda: not self.cluster.get_status()["problems"], "no problem in the status")
        wait_until(lambda: list_texts(self.browser, "#health") == ["healthy"], "a healthy page")

    def expect_problem(self, severity, pattern, alert):
        """Waits until all three report a problem of severity. pattern matches its message."""
        line = re.compile(rf"^{severity} +.*{pattern}", re.MULTILINE)
        wait_until(lambda: line.search(self.read_status()), f"{line.pattern} in the status")
        wait_until(
            lambda: re.search(pattern, "\n".join(list_texts(self.browser, f"main p.{severity}"))),
            f"{pattern} on the page",
        )
        alert_severity = wait_until(
            lambda: self.prometheus.list_alerts().get(alert), alert, interval_s=0.2
        )
        assert alert_severity == severity


@contextlib.contextmanager
def watch_cluster(cluster, browser, directory):
    browser.get(f"http://{cluster.get_leader().http_address}/")
    with run_prometheus(cluster, directory) as prometheus:
        yield OperatorView(cluster, browser, prometheus)
