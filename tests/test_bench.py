"""The commands search, bench, bench-merge and demo, and the scenario runner."""

import base64
import json
import re
import signal
import subprocess
import sys
import time

import numpy as np
import psutil
import pytest
from harness import (
    REPOSITORY,
    find_tool,
    make_catalog,
    make_queries,
    run_lockstep,
    start_lockstep,
)
from harness.binary import BINARY, make_environment
from harness.servers import reserve_port_range

CATALOG = make_catalog(tags=[["even"] if row % 2 == 0 else [] for row in range(3000)])
QUERIES = make_queries(100)


@pytest.fixture
def cluster(store, start_cluster):
    store.build_version("v1", CATALOG)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    return cluster


@pytest.fixture
def query_flags(tmp_path):
    np.save(tmp_path / "queries.npy", QUERIES)
    return ["--space", CATALOG.space, "--queries", tmp_path / "queries.npy"]


def write_catalogs(directory, catalog):
    np.save(directory / "vectors.npy", catalog.vectors)
    np.save(directory / "shards.npy", catalog.shards)
    entry = {"version": "v1", "space": catalog.space, "shards": catalog.shard_count}
    entry |= {"vectors": "vectors.npy", "shard_assignment": "shards.npy"}
    (directory / "catalogs.json").write_text(json.dumps({"versions": [entry]}))
    return directory / "catalogs.json"


def search_ids(cluster, *flags):
    lines = cluster.run_command("search", "--json", *flags).stdout.splitlines()
    return [list(map(int, json.loads(line)["ids"])) for line in lines]


def test_search_prints_one_answer_per_row_in_order(cluster, query_flags):
    ranking = np.argsort(-(QUERIES.astype(np.float64) @ CATALOG.vectors.T), axis=1)
    assert search_ids(cluster, *query_flags, "--k=3") == ranking[:, :3].tolist()

    even_ids = ranking[0][ranking[0] % 2 == 0].tolist()
    flags = ["--k=3", "--limit=1", "--all-of=even", f"--exclude-ids={even_ids[0]}"]
    assert search_ids(cluster, *query_flags, *flags) == [even_ids[1:4]]

    neighbors = np.argsort(-(CATALOG.vectors @ CATALOG.vectors[7]))
    assert search_ids(cluster, "--item-id=7", "--k=3") == [neighbors[neighbors != 7][:3].tolist()]

    cluster.run_command("search", expected_status=2)
    refusal = cluster.run_command("search", "--space=other", *query_flags[2:], expected_status=1)
    assert CATALOG.space in refusal.stderr


def test_bench_checks_answers_and_logs_requests(cluster, query_flags, tmp_path):
    flags = [*query_flags, "--qps=100", "--duration=2s", "--window=1s", "--timeout=10s", "--json"]
    flags += ["--catalogs", write_catalogs(tmp_path, CATALOG)]
    log_path = tmp_path / "requests.jsonl"
    report = json.loads(cluster.run_command("bench", *flags, "--request-log", log_path).stdout)
    assert 140 < report["completed_count"] < 260
    assert (report["error_count"], len(report["windows"]), report["recall"]["mean"]) == (0, 2, 1)

    records = [json.loads(line) for line in log_path.read_text().splitlines()]
    assert len(records) == report["completed_count"]
    query = np.frombuffer(base64.b64decode(records[0]["vectors"][CATALOG.space]), "<f4")
    ids = np.frombuffer(base64.b64decode(records[0]["ids"]), "<u8")
    scores = np.frombuffer(base64.b64decode(records[0]["scores"]), "<f4")
    np.testing.assert_allclose(CATALOG.vectors[ids] @ query, scores, atol=1e-4)

    write_catalogs(tmp_path, CATALOG.perturb_shards([2]))
    result = cluster.run_command("bench", *flags, "--batch-size=4", expected_status=1)
    assert json.loads(result.stdout)["mixed_count"] > 0


def test_bench_checks_answers_at_their_log_position(store, start_cluster, query_flags, tmp_path):
    np.save(tmp_path / "prices.npy", np.ones(len(CATALOG.ids), np.float32))
    np.save(tmp_path / "probes.npy", QUERIES[:8])
    probe_flag = f"--probes={tmp_path}/probes.npy"
    store.build_version(
        "v1", CATALOG, attribute=f"price={tmp_path}/prices.npy", probes=tmp_path / "probes.npy"
    )
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    flags = [*query_flags, "--qps=100", "--duration=2s", "--timeout=10s", "--json", probe_flag]
    flags += ["--catalogs", write_catalogs(tmp_path, CATALOG), "--changes-per-second=2000"]
    report = json.loads(cluster.run_command("bench", *flags, "--producers=4").stdout)
    assert (report["acknowledged_change_count"], report["failed_change_count"]) == (4000, 0)
    assert report["recall"]["written_item_count"] > 100
    assert (report["recall"]["mean"], report["recall"]["written_items"]) == (1, 1)

    # The catalogs lack the changes of the first run.
    result = cluster.run_command("bench", *flags, "--seed=2", expected_status=1)
    assert json.loads(result.stdout)["mixed_count"] > 0


def test_progress_lines_count_the_queries_that_time_out(cluster, query_flags):
    for router in cluster.routers:
        router.pause()
    flags = [*query_flags, "--qps=100", "--duration=3s", "--timeout=1500ms"]
    progress = cluster.run_command("bench", *flags, expected_status=1).stderr
    for router in cluster.routers:
        router.resume()
    failed_counts = list(map(int, re.findall(r"failed (\d+)", progress)))
    assert len(failed_counts) == 3 and sum(failed_counts) > 50, progress


def test_two_load_generators_survive_router_failures_and_merge(cluster, query_flags, tmp_path):
    start_time = time.time() + 4
    flags = [*query_flags, "--qps=100", "--duration=5s", f"--start-time={start_time}"]
    paths = [tmp_path / f"result-{seed}.json" for seed in range(2)]
    generators = [
        cluster.start_command("bench", *flags, f"--seed={seed}", f"--result-file={path}")
        for seed, path in enumerate(paths)
    ]
    time.sleep(start_time + 1 - time.time())
    cluster.routers[0].pause()
    time.sleep(2)
    cluster.routers[0].resume()
    cluster.routers[1].kill()
    for generator in generators:
        _, errors = generator.communicate(timeout=60)
        assert generator.returncode == 0, errors
    report = json.loads(run_lockstep("bench-merge", "--json", *paths).stdout)
    assert (report["offered_qps"], report["error_count"]) == (200, 0)
    assert 850 < report["completed_count"] < 1150


def test_interrupted_demo_cleans_up(tmp_path):
    demo = start_lockstep("demo", environment={"TMPDIR": str(tmp_path)})
    assert any("QPS" in line for line in demo.stdout)
    children = psutil.Process(demo.pid).children()
    demo.send_signal(signal.SIGINT)
    demo.communicate(timeout=60)
    assert children
    assert not any(child.is_running() for child in children)
    assert not list(tmp_path.iterdir())


@pytest.mark.slow
def test_demo_has_no_failed_or_wrong_answer(tmp_path):
    output = run_lockstep("demo", environment={"TMPDIR": str(tmp_path)}, timeout_s=600).stdout
    assert "v2: " in output
    assert re.findall(r"== (v\d) has item", output) == ["v2", "v1"]
    for counter in ("failed", "mixed", "incomplete", "wrong"):
        assert f"\n{counter:12}0\n" in output
    assert not list(tmp_path.iterdir())


@pytest.mark.slow
def test_peak_hour_scenario_on_one_machine(tmp_path):
    command = [sys.executable, REPOSITORY / "scripts/benchmarks/run_scenario.py", "local"]
    command += [REPOSITORY / "deploy/scenarios/peak-hour.toml"]
    command += [REPOSITORY / "deploy/scenarios/one-machine.toml"]
    command += [f"--data-directory={tmp_path}/data", f"--output-directory={tmp_path}"]
    command += [f"--lockstep={BINARY}", f"--minio={find_tool('minio')}"]
    command += [f"--probe={BINARY.parent}/round_trip_probe"]
    command += [f"--chart={tmp_path}/chart.png"]
    with reserve_port_range() as first_port:
        result = subprocess.run(
            [*command, f"--first-port={first_port}"], env=make_environment(), timeout=900
        )

    report = json.loads((tmp_path / "report.json").read_text())
    # Latency depends on the machine, and the initial version gets too few samples for a mean.
    failures = {name for name, passed in report["criteria"].items() if not passed}
    assert failures <= {"window_p99", "p999", "recall"}
    assert result.returncode == (1 if failures else 0)
    assert report["load"]["recall"]["at_recall"]
    assert report["load"]["acknowledged_change_count"] == 9000
    assert (tmp_path / "chart.png").exists()


def test_bench_checks_filtered_answers(cluster, query_flags, tmp_path):
    catalogs = write_catalogs(tmp_path, CATALOG)
    flags = [*query_flags, "--qps=200", "--duration=1s", "--catalogs", catalogs, "--json"]
    flags += ["--none-of=even", "--filtered-fraction=0.5"]

    def run_with_tags(lines):
        (tmp_path / "tags.txt").write_text(lines * 1500)
        document = json.loads(catalogs.read_text())
        document["versions"][0]["tags"] = "tags.txt"
        catalogs.write_text(json.dumps(document))
        return json.loads(cluster.run_command("bench", *flags, expected_status=None).stdout)

    report = run_with_tags("even\n\n")
    assert report["mixed_count"] == report["incomplete_count"] == 0
    assert report["filtered_recall"]["mean"] == 1
    assert 0 < report["filtered_recall"]["sample_count"] < report["recall"]["sample_count"]

    report = run_with_tags("\neven\n")
    assert report["mixed_count"] == report["filtered_recall"]["sample_count"]


@pytest.mark.parametrize("index", ["exact", "ivf"])
def test_bench_checks_ranges_and_group_limits(store, start_cluster, tmp_path, index):
    run_lockstep("generate", f"--output={tmp_path}", "--items=60000")
    np.save(tmp_path / "price.npy", np.arange(60000, dtype=np.float32) % 100 / 10)
    np.save(tmp_path / "seller.npy", np.arange(60000) % 37)
    attributes = [f"{name}={tmp_path}/{name}.npy" for name in ("price", "seller")]
    run_lockstep(
        *("build", f"--store={store.uri}", "--version=v1", "--space=a", "--shards=4"),
        *(f"--vectors={tmp_path}/vectors.npy", f"--queries={tmp_path}/calibration_queries.npy"),
        *(f"--index={index}", "--require-index", *(f"--attribute={text}" for text in attributes)),
    )
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    entry = {"version": "v1", "space": "a", "shards": 4, "index": index, "vectors": "vectors.npy"}
    flags = ["--space=a", f"--queries={tmp_path}/queries.npy", "--qps=50", "--duration=1s"]
    flags += ["--k=50", "--range=price=2.1:5.3", "--group-limit=seller=2", "--timeout=10s"]

    def run_bench(expected_status, **fields):
        (tmp_path / "catalogs.json").write_text(json.dumps({"versions": [entry | fields]}))
        catalog_flags = ("--json", f"--catalogs={tmp_path}/catalogs.json")
        return cluster.run_command("bench", *flags, *catalog_flags, expected_status=expected_status)

    assert json.loads(run_bench(0, attributes=attributes).stdout)["filtered_recall"]["mean"] > 0.9
    assert '"price"' in run_bench(1).stderr
