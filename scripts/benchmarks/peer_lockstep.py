"""The whole Lockstep service: the CPU time of all servers, controllers and etcd members."""

import hashlib
import json
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from local_cluster import run_lockstep, start_cluster
from peer_dataset import SHARD_COUNT, Dataset, Measurement

P99_BUDGET_MS = 30
# The search for the rate leaves this margin, so that the longer runs usually meet the budget.
SEARCH_P99_MS = 24
FIRST_QPS = 100
SEARCH_SECONDS = 1.5
MAX_SEARCH_STEP_COUNT = 6
MAX_ATTEMPT_COUNT = 4
SAMPLE_COUNT = 1000


@dataclass
class ServiceOptions:
    binary: Path
    up_flags: list[str]
    build_flags: list[str] = field(default_factory=list)
    run_seconds: float = 5
    # None selects the highest rate at which the p99 is within the budget.
    qps: float | None = None


def describe_version(binary: Path) -> str:
    instruction_set = "AVX-512" if "avx512_vnni" in Path("/proc/cpuinfo").read_text() else "AVX2"
    return f"{run_lockstep('-V', binary=binary).strip()}, {instruction_set}"


def is_within_budget(report: dict[str, Any], p99_ms: float) -> bool:
    return bool(report["error_count"] == 0 and report["p99_ms"] <= p99_ms)


def build_store(dataset: Dataset, binary: Path, flags: list[str]) -> tuple[Path, str]:
    """Returns a store and the summary of its build, which the work directory caches."""
    key = hashlib.sha256(binary.read_bytes() + repr(flags).encode()).hexdigest()[:16]
    store = dataset.work_directory / f"store-{key}"
    summary_path = store.with_suffix(".txt")
    if not summary_path.exists():
        queries = dataset.directory / "calibration_queries.npy"
        summary_path.write_text(
            run_lockstep("build", "--store", store, "--queries", queries, *flags, binary=binary)
        )
    return store, summary_path.read_text()


class Service:
    """A cluster that serves the data set in 48 shards x 3 replicas, until `stack` closes."""

    def __init__(
        self,
        dataset: Dataset,
        options: ServiceOptions,
        index: str,
        stack: ExitStack,
        tag_file: Path | None = None,
    ) -> None:
        self.dataset, self.options = dataset, options
        self.directory = Path(stack.enter_context(TemporaryDirectory(dir=dataset.work_directory)))
        self.qps = options.qps
        self.catalog: dict[str, Any] = {
            "version": "v1",
            "space": "a",
            "vectors": str(dataset.directory / "vectors.npy"),
            "shards": SHARD_COUNT,
            "metric": dataset.metric,
            "index": index,
        } | ({"tags": str(tag_file)} if tag_file else {})
        build_flags = [f"--{name}={value}" for name, value in self.catalog.items()]
        store, self.build_summary = build_store(
            dataset, options.binary, [*build_flags, *options.build_flags]
        )
        if "--vector-type=float16" in options.build_flags:
            self.catalog["vector_type"] = "float16"
        self.write_catalogs()
        self.cluster = stack.enter_context(
            start_cluster(self.directory / "up", store, *options.up_flags, binary=options.binary)
        )
        self.cluster.run_command("rollout", "v1", "--wait-for", "complete")

    def write_catalogs(self, **fields: str) -> None:
        document = {"versions": [self.catalog]} | fields
        (self.directory / "catalogs.json").write_text(json.dumps(document))

    def apply_load(self, qps: float, seconds: float, *flags: object) -> dict[str, Any]:
        """Returns the report of `bench`, with the service's cpu_microseconds per answer added."""
        start_seconds = self.cluster.get_cpu_seconds()
        report = self.cluster.run_bench(
            *("--space", "a", "--queries", self.dataset.directory / "queries.npy"),
            *("--qps", qps, "--duration", f"{seconds * 1000:.0f}ms", "--clients", 2, *flags),
            *("--zipf-exponent", self.dataset.zipf_exponent),
        )
        if report["mixed_count"] or report["incomplete_count"] or report["wrong_count"]:
            raise RuntimeError(f"wrong answers: {report['messages']}")
        cpu_seconds = self.cluster.get_cpu_seconds() - start_seconds
        return report | {"cpu_microseconds": cpu_seconds / max(1, report["completed_count"]) * 1e6}

    def find_highest_qps(self, first_qps: float, *flags: object) -> float:
        """Brackets the highest rate within the budget by factors of 4, and then bisects."""
        low, high, qps = 0.0, float("inf"), first_qps
        for _ in range(MAX_SEARCH_STEP_COUNT):
            # One stall of the machine fails a short run, so a narrow miss gets a second one.
            report = self.apply_load(qps, SEARCH_SECONDS, *flags)
            if not is_within_budget(report, SEARCH_P99_MS) and report["p50_ms"] < SEARCH_P99_MS / 2:
                report = self.apply_load(qps, SEARCH_SECONDS, *flags)
            low, high = (qps, high) if is_within_budget(report, SEARCH_P99_MS) else (low, qps)
            if high < 1.25 * low or high <= FIRST_QPS:
                break
            qps = high / 4 if low == 0 else min(4 * low, (low * high) ** 0.5)
        return max(low, FIRST_QPS)

    def measure_load(self, qps: float, *flags: object) -> tuple[Measurement, float]:
        """Returns a run and its rate. A run that misses the budget is repeated at a lower rate."""
        checks = ("--catalogs", self.directory / "catalogs.json", "--samples", SAMPLE_COUNT)
        for attempt in range(MAX_ATTEMPT_COUNT):
            qps *= 0.7 if attempt else 1
            report = self.apply_load(qps, self.options.run_seconds, *checks, *flags)
            if is_within_budget(report, P99_BUDGET_MS) or self.options.qps:
                break
        recall = report["recall"] or {"mean": 0, "first_percentile": 0, "worst_shard": 0}
        settings = f"{qps:.0f} QPS, p99 {report['p99_ms']:.0f} ms"
        settings += f", {report['error_count']} failed" * (report["error_count"] > 0)
        settings += f", after {attempt} missed" * (attempt > 0)
        measurement = Measurement(
            report["cpu_microseconds"],
            recall["mean"],
            recall["first_percentile"],
            settings,
            recall["worst_shard"],
            is_within_budget(report, P99_BUDGET_MS),
        )
        return measurement, qps

    def measure_unfiltered(self) -> Measurement:
        measurement, self.qps = self.measure_load(self.qps or self.find_highest_qps(20 * FIRST_QPS))
        return measurement
