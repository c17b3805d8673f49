"""The alert rules and the dashboard, on a real Prometheus that scrapes a real cluster.

tests/test_failure_visibility.py raises the other alerts.
"""

import json
import re
import subprocess
import tomllib
from functools import partial

import pytest
import yaml
from harness import REPOSITORY, BackgroundLoad, find_tool, make_catalog, make_queries, wait_until
from harness.prometheus import ALERTS, ALERTS_PATH, run_prometheus
from harness.write_calls import write_changes

DASHBOARD = json.loads((REPOSITORY / "deploy/grafana/lockstep.json").read_text())
METRIC_NAME = re.compile(r"\blockstep_\w+")


def run_promtool(*arguments, **options):
    argv = [find_tool("promtool"), *arguments]
    result = subprocess.run(argv, capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr


def check_firing_minutes(directory, series, alert, minutes, firing_minutes):
    checks = [
        {
            "expr": f'count(ALERTS{{alertname="{alert}", alertstate="firing"}})',
            "eval_time": f"{minute}m",
            "exp_samples": [{"labels": "{}", "value": 1}] if minute in firing_minutes else [],
        }
        for minute in minutes
    ]
    test = {"interval": "10s", "input_series": series, "promql_expr_test": checks}
    path = directory / "rule_test.yml"
    path.write_text(yaml.dump({"rule_files": [str(ALERTS_PATH)], "tests": [test]}))
    run_promtool("test", "rules", path)


def test_files_pass_promtool():
    run_promtool("check", "rules", ALERTS_PATH)
    run_promtool("check", "config", "--syntax-only", ALERTS_PATH.with_name("prometheus.yml"))


@pytest.mark.parametrize(("slow_percentage", "firing_minutes"), [(0.5, []), (2, [7, 20])])
def test_latency_alert_fires_after_its_delay(tmp_path, slow_percentage, firing_minutes):
    """Uses given samples, because the other tests ignore this alert and every `for` delay."""
    counts = {"0.025": 1000 - 10 * slow_percentage, "0.05": 1000 - 10 * slow_percentage}
    series = [
        {
            "series": f'lockstep_router_query_seconds_bucket{{le="{bound}"}}',
            "values": f"0+{count}x120",
        }
        for bound, count in (counts | {"0.1": 1000, "+Inf": 1000}).items()
    ]
    check_firing_minutes(tmp_path, series, "LockstepLatencyHigh", (4, 7, 20), firing_minutes)


@pytest.mark.parametrize(
    ("problem", "alert"),
    [
        ("store_error", "LockstepStoreUnwritable"),
        ("routers_down", "LockstepProcessDown"),
        ("log_lagging", "LockstepNodeLagging"),
    ],
)
def test_problem_raises_its_alert_while_every_process_is_scraped(tmp_path, problem, alert):
    series = [
        {"series": f'lockstep_controller_problems{{name="{problem}"}}', "values": "1x120"},
        {"series": 'up{job="lockstep"}', "values": "1x120"},
    ]
    check_firing_minutes(tmp_path, series, alert, (1, 3), [3])


@pytest.mark.parametrize(
    ("problem", "alert", "firing_minutes"),
    [
        ("restore_needed", "LockstepRestoreNeeded", [1, 11]),
        ("log_diverged", "LockstepRestoreNeeded", [1, 11]),
        ("memory_full", "LockstepMemoryFull", [1, 11]),
        ("version_lost", "LockstepVersionLost", [1, 11]),
        ("vectors_missing", "LockstepVectorsMissing", [11]),
    ],
)
def test_problem_of_the_log_raises_its_alert(tmp_path, problem, alert, firing_minutes):
    series = [{"series": f'lockstep_controller_problems{{name="{problem}"}}', "values": "1x120"}]
    check_firing_minutes(tmp_path, series, alert, (1, 11), firing_minutes)


@pytest.mark.parametrize(("failure_count", "firing_minutes"), [(0, []), (2, [5])])
def test_failing_writes_raise_an_alert(tmp_path, failure_count, firing_minutes):
    series = [
        {"series": f'lockstep_router_writes_total{{code="{code}"}}', "values": f"0+{count}x60"}
        for code, count in [("OK", 100), ("FAILED_PRECONDITION", failure_count)]
    ]
    check_firing_minutes(tmp_path, series, "LockstepWritesFailing", (1, 5), firing_minutes)


def test_rollouts_of_one_alias_hide_no_stale_version_of_another(tmp_path):
    series = [
        {"series": f'lockstep_controller_activation_epoch{{alias="{alias}"}}', "values": values}
        for alias, values in [("default", "2+1x1200"), ("trial", "1x1200")]
    ]
    check_firing_minutes(tmp_path, series, "LockstepVersionStale", (170, 190), [190])


def test_prometheus_scrapes_every_process_of_the_example_configuration():
    config = tomllib.loads((REPOSITORY / "deploy/lockstep.toml").read_text())
    expected_targets = {
        f"{address.split(':')[0]}:{config[role]['http-port']}"
        for role, key in [("server", "router-addresses"), ("controller", "controller-addresses")]
        for address in config[key]
    }
    (job,) = yaml.safe_load(ALERTS_PATH.with_name("prometheus.yml").read_text())["scrape_configs"]
    targets = {target for group in job["static_configs"] for target in group["targets"]}
    assert targets == expected_targets


def test_documentation_lists_every_alert():
    page = (REPOSITORY / "docs/operations/monitoring.md").read_text()
    assert set(re.findall(r"`(Lockstep\w+)`", page)) == {rule["alert"] for rule in ALERTS}


def test_dashboard_has_data_and_alerts_follow_failures(store, start_cluster, tmp_path):
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog(seed=1, space="model-b"), log_position=0)
    cluster = start_cluster(controllers=2)
    cluster.run_command("rollout", "v1")
    cluster.run_command("space", "create", "model-a", "--dimension=32", "--unverified")
    with (
        run_prometheus(cluster, tmp_path) as prometheus,
        BackgroundLoad(cluster, {"model-a": make_queries(10)}),
    ):
        expressions = [
            target["expr"].replace("$__rate_interval", "1m")
            for panel in DASHBOARD["panels"]
            for target in panel["targets"]
        ]
        documents = [
            ALERTS_PATH.read_text(),
            (REPOSITORY / "docs/operations/monitoring.md").read_text(),
            (REPOSITORY / "docs/reference/metrics.md").read_text(),
        ]
        for name in METRIC_NAME.findall(" ".join(documents)):
            expressions.append(f'{{__name__=~"{name}(_count)?"}}')

        def has_data(query):
            # A rate needs a write between two scrapes.
            if "write" in query or "changes" in query:
                write_changes(cluster, {"delete": {"id": "123456789"}})
            return prometheus.evaluate_query(query)

        # An exact version has no live recall; tests/test_live_recall.py covers that metric.
        for query in expressions:
            if "live_recall" not in query:
                wait_until(partial(has_data, query), query, interval_s=0.5)
        wait_until(lambda: not prometheus.list_alerts(), "no alert in a healthy cluster")

        cluster.run_command("rollout", "v2")
        prometheus.wait_for_alerts("PreviousVersionInUse")
        for node in cluster.nodes[:2]:
            node.kill()
        prometheus.wait_for_alerts("ProcessDown", "ReplicasBelowFloor")
        assert "ShardUnavailable" not in prometheus.list_alerts()


def test_write_hides_no_rejection_of_a_rollout(store, start_cluster, tmp_path):
    catalog = make_catalog()
    for name, rows in [("v1", 3000), ("truncated", 300), ("v2", 3000)]:
        store.build_version(name, catalog.select_rows(range(rows)), log_position=0)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    with run_prometheus(cluster, tmp_path) as prometheus:
        cluster.run_command("rollout", "truncated", expected_status=1)
        write_changes(cluster, {"delete": {"id": "7"}})
        query = f"lockstep_controller_log_position >= {cluster.get_status()['log_position']}"
        wait_until(partial(prometheus.evaluate_query, query), query)
        prometheus.wait_for_alerts("RolloutRejected")
        cluster.run_command("rollout", "v2")
        wait_until(lambda: "RolloutRejected" not in prometheus.list_alerts(), "the alert to end")
