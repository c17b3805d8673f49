"""Faiss in process: batched, on one thread, with its settings tuned on the measured queries."""

import json
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import faiss
import numpy as np
from peer_dataset import SHARD_COUNT, SHARD_K, Array, Dataset, K, Measurement, select_top
from threadpoolctl import threadpool_limits

UNSHARDED_LAYOUTS = ["IVF16384,PQ128x4fs,Refine(SQfp16)", "IVF8192,PQ64x4fs,Refine(SQfp16)"]
SHARDED_LAYOUT = "IVF1024,PQ64x4fs,Refine(SQ8)"
REFINE_FACTORS = [1.3, 2, 3, 4]
MAX_NPROBE = 512

Search = Callable[[Array], Array]


def describe_version() -> str:
    return f"Faiss {faiss.__version__}, {faiss.get_compile_options().strip()}"


def load_or_build_index(path: Path, layout: str, vectors: Array) -> Any:
    if not path.exists():
        index = faiss.index_factory(vectors.shape[1], layout, faiss.METRIC_INNER_PRODUCT)
        index.train(vectors[: 40 * faiss.extract_index_ivf(index).nlist])
        index.add(vectors)
        faiss.write_index(index, str(path))
    return faiss.read_index(str(path))


def measure_cpu_microseconds(search: Search, queries: Array) -> float:
    # The limit covers OpenMP and the BLAS library, which has threads of its own.
    with threadpool_limits(1):
        start = time.thread_time()
        search(queries)
        return (time.thread_time() - start) / len(queries) * 1e6


def search_indexes(indexes: list[Any], nprobe: int, refine_factor: float, queries: Array) -> Array:
    """Row r of indexes[s] holds item r * len(indexes) + s."""
    all_scores, all_ids = [], []
    for shard, index in enumerate(indexes):
        index.k_factor = refine_factor
        faiss.extract_index_ivf(index).nprobe = nprobe
        scores, rows = index.search(queries, K if len(indexes) == 1 else SHARD_K)
        all_scores.append(scores)
        all_ids.append(rows * len(indexes) + shard)
    if len(indexes) == 1:
        return np.asarray(all_ids[0])
    return select_top(np.hstack(all_scores), np.hstack(all_ids))[1]


def find_lowest_nprobe(dataset: Dataset, indexes: list[Any], refine_factor: float) -> int | None:
    """Returns, to within 3%, the lowest nprobe that is at recall."""
    low, high = 8, MAX_NPROBE
    while high - low > max(1, low // 32):
        nprobe = round((low * high) ** 0.5)
        ids = search_indexes(indexes, nprobe, refine_factor, dataset.recall_queries)
        if Measurement(0, *dataset.measure_recall(ids), "").is_at_recall():
            high = nprobe
        else:
            low = nprobe
    return high if high < MAX_NPROBE else None


def tune_indexes(
    dataset: Dataset, layouts: dict[str, list[Any]], settings_path: Path
) -> Callable[[], Measurement]:
    """Returns a measurement of the cheapest layout, nprobe and k_factor that is at recall."""
    stream = dataset.draw_query_stream(4000)

    def make_search(layout: str, nprobe: int, refine_factor: float) -> Search:
        return partial(search_indexes, layouts[layout], nprobe, refine_factor)

    if not settings_path.exists():
        candidates = [
            (layout, nprobe, refine_factor)
            for layout, indexes in layouts.items()
            for refine_factor in REFINE_FACTORS
            if (nprobe := find_lowest_nprobe(dataset, indexes, refine_factor))
        ]
        costs = [measure_cpu_microseconds(make_search(*tuned), stream) for tuned in candidates]
        settings_path.write_text(json.dumps(candidates[np.argmin(costs)]))
    settings = json.loads(settings_path.read_text())
    search = make_search(*settings)
    recall = dataset.measure_recall(search(dataset.recall_queries))
    description = "{}, nprobe {}, k_factor {}".format(*settings)
    return lambda: Measurement(measure_cpu_microseconds(search, stream), *recall, description)


def prepare_unsharded(dataset: Dataset, directory: Path) -> Callable[[], Measurement]:
    layouts = {
        layout: [load_or_build_index(directory / f"{layout}.faiss", layout, dataset.vectors)]
        for layout in UNSHARDED_LAYOUTS
    }
    return tune_indexes(dataset, layouts, directory / "unsharded.json")


def prepare_sharded(dataset: Dataset, directory: Path) -> Callable[[], Measurement]:
    indexes = [
        load_or_build_index(
            directory / f"shard-{shard}.faiss", SHARDED_LAYOUT, dataset.vectors[shard::SHARD_COUNT]
        )
        for shard in range(SHARD_COUNT)
    ]
    return tune_indexes(dataset, {SHARDED_LAYOUT: indexes}, directory / "sharded.json")


def prepare_flat(dataset: Dataset) -> Callable[[], Measurement]:
    index = faiss.IndexFlatIP(dataset.vectors.shape[1])
    index.add(dataset.vectors)
    stream = dataset.draw_query_stream(1024)
    # OpenMP's spinning threads would starve those of the BLAS library.
    with threadpool_limits(1, "openmp"):
        recall = dataset.measure_recall(index.search(dataset.recall_queries, K)[1])

    def measure_flat() -> Measurement:
        cost = measure_cpu_microseconds(lambda queries: index.search(queries, K)[1], stream)
        return Measurement(cost, *recall, f"IndexFlatIP, batches of {len(stream)}")

    return measure_flat
