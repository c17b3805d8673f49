"""The filters and the blocklist whose cost is compared with that of an unfiltered query."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
from peer_dataset import Array, Dataset, Measurement
from peer_lockstep import FIRST_QPS, SEARCH_SECONDS, Service

TAG_KINDS = ["random", "correlated", "unusual"]
PERCENTAGES = [50, 10, 1, 0.1]
BLOCKED_FRACTION = 0.2
MAX_BLOCKED_ID_COUNT = 1_000_000
CATEGORY_COUNT = 1000
RANKING_QUERY_COUNT = 300


def order_by_category(dataset: Dataset, generator: np.random.Generator) -> Array:
    """Returns a key per row that is equal for the rows nearest in angle to one random row."""
    mean = dataset.vectors[:100_000].mean(axis=0)
    centers = dataset.vectors[generator.choice(len(dataset.vectors), CATEGORY_COUNT)] - mean
    centers /= np.maximum(np.linalg.norm(centers, axis=1, keepdims=True), 1e-20)
    blocks = np.array_split(dataset.vectors, len(dataset.vectors) // 20_000 + 1)
    return np.concatenate([((block - mean) @ centers.T).argmax(axis=1) for block in blocks])


def order_by_best_score(dataset: Dataset) -> Array:
    """Returns each row's best standard score over sample queries: low for rows that never hit."""
    queries = np.load(dataset.directory / "calibration_queries.npy")[:RANKING_QUERY_COUNT]
    sample = next(dataset.score_blocks(queries))
    mean, deviation = sample.mean(axis=1, keepdims=True), sample.std(axis=1, keepdims=True)
    return np.concatenate(
        [((scores - mean) / deviation).max(axis=0) for scores in dataset.score_blocks(queries)]
    )


def write_tag_file(dataset: Dataset) -> Path:
    """Tags the first P% of the rows, in the order of each kind, with KIND-P."""
    path = dataset.work_directory / "tags.txt"
    if path.exists():
        return path
    generator = np.random.default_rng(1)
    row_count = len(dataset.vectors)
    keys = [
        generator.random(row_count),
        order_by_category(dataset, generator),
        order_by_best_score(dataset),
    ]
    lines = np.full(row_count, "", object)
    for kind, key in zip(TAG_KINDS, keys, strict=True):
        order = np.argsort(key, kind="stable")
        for percentage in PERCENTAGES:
            lines[order[: int(row_count * percentage / 100)]] += f",{kind}-{percentage}"
    path.write_text("".join(line[1:] + "\n" for line in lines))
    return path


class FilterCases:
    """Measures each case at the rate that keeps the service as busy as the unfiltered run."""

    def __init__(self, service: Service) -> None:
        self.service = service
        self.busy_microseconds_per_second = 0.0
        self.qps_by_case: dict[str, float] = {}

    def list_cases(self) -> dict[str, Callable[[], Measurement]]:
        tags = [f"{kind}-{percentage}" for kind in TAG_KINDS for percentage in PERCENTAGES]
        return (
            {"unfiltered": self.measure_unfiltered}
            | {tag: partial(self.measure_case, tag, "--all-of", tag) for tag in tags}
            | {"blocklist-20": self.measure_blocklist}
        )

    def measure_unfiltered(self) -> Measurement:
        measurement = self.service.measure_unfiltered()
        assert self.service.qps is not None
        self.busy_microseconds_per_second = (
            measurement.cpu_microseconds_per_query * self.service.qps
        )
        return measurement

    def measure_case(self, name: str, *flags: object) -> Measurement:
        assert self.service.qps is not None
        qps = self.service.options.qps or self.qps_by_case.get(name)
        if qps is None:
            trial = self.service.apply_load(self.service.qps / 3, SEARCH_SECONDS / 2, *flags)
            qps = max(FIRST_QPS, self.busy_microseconds_per_second / trial["cpu_microseconds"])
        measurement, self.qps_by_case[name] = self.service.measure_load(qps, *flags)
        return measurement

    def measure_blocklist(self) -> Measurement:
        row_count = len(self.service.dataset.vectors)
        id_count = min(MAX_BLOCKED_ID_COUNT, int(BLOCKED_FRACTION * row_count))
        ids = np.random.default_rng(2).choice(row_count, id_count, replace=False)
        path = self.service.directory / "blocked_ids.txt"
        np.savetxt(path, ids, fmt="%d")
        np.save(path.with_suffix(".npy"), ids)
        self.service.cluster.run_command("blocklist", "add", "--file", path)
        self.service.write_catalogs(blocked_ids=str(path.with_suffix(".npy")))
        measurement = self.measure_case("blocklist")
        self.service.cluster.run_command("blocklist", "remove", "--file", path)
        self.service.write_catalogs()
        return measurement
