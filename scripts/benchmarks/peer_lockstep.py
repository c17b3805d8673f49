"""The whole Lockstep service: the CPU time of all nodes, routers, controllers and etcd members."""

import json
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

from local_cluster import run_lockstep, start_cluster
from peer_dataset import SHARD_COUNT, Dataset, Measurement


def describe_version() -> str:
    instruction_set = "AVX-512" if "avx512_vnni" in Path("/proc/cpuinfo").read_text() else "AVX2"
    return f"{run_lockstep('-V').strip()}, {instruction_set}"


def prepare_lockstep(
    dataset: Dataset, directory: Path, index: str, qps: int, up_flags: list[str], stack: ExitStack
) -> Callable[[], Measurement]:
    store = directory / f"store-{index}"
    vectors = dataset.directory / "vectors.npy"
    if not store.exists():
        run_lockstep(
            *("build", "--store", store, "--version", index, "--space", "a", "--vectors", vectors),
            *("--index", index, "--queries", dataset.directory / "calibration_queries.npy"),
        )
    cluster_directory = Path(stack.enter_context(TemporaryDirectory(dir=directory)))
    catalog = {"version": index, "space": "a", "vectors": str(vectors), "shards": SHARD_COUNT}
    catalogs = cluster_directory / "catalogs.json"
    catalogs.write_text(json.dumps({"versions": [catalog | {"metric": "dot", "index": index}]}))
    cluster = stack.enter_context(start_cluster(cluster_directory / "cluster", store, *up_flags))
    cluster.run_command("rollout", index, "--wait-for", "complete")

    def measure_service() -> Measurement:
        roles = ["node", "router", "controller", "etcd"]
        start_seconds = {role: cluster.get_cpu_seconds(role) for role in roles}
        report = cluster.run_bench(
            *("--space", "a", "--queries", dataset.directory / "queries.npy", "--qps", qps),
            *("--duration", "15s", "--catalogs", catalogs, "--samples", 1000),
        )
        if report["mixed_count"] or report["incomplete_count"] or report["wrong_count"]:
            raise RuntimeError(f"wrong answers: {report['messages']}")
        costs = {
            role: (cluster.get_cpu_seconds(role) - start) / report["completed_count"] * 1e6
            for role, start in start_seconds.items()
        }
        recall = report["recall"]
        settings = (
            f"{qps} QPS, errors {report['errors_by_code']}, p99 {report['p99_ms']:.1f} ms, "
            f"worst shard {recall['worst_shard']:.3f}, "
            f"nodes {costs['node']:.0f} us, routers {costs['router']:.0f} us"
        )
        return Measurement(
            sum(costs.values()), recall["mean"], recall["first_percentile"], settings
        )

    return measure_service
