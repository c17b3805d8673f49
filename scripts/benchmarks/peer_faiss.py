"""Faiss in process: batched, on one thread, with its settings tuned on the measured queries."""

import os
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import faiss
import numpy as np
from peer_dataset import SHARD_COUNT, SHARD_K, Array, Dataset, K, Measurement, select_top

UNSHARDED_LAYOUTS = ["IVF16384,PQ128x4fs,Refine(SQfp16)", "IVF8192,PQ64x4fs,Refine(SQfp16)"]
SHARDED_LAYOUT = "IVF1024,PQ64x4fs,Refine(SQ8)"
REFINE_FACTORS = [1.3, 2, 3, 4]
CORE_COUNT = len(os.sched_getaffinity(0))

Search = Callable[[Array], Array]


def describe_version() -> str:
    return f"Faiss {faiss.__version__}, {faiss.get_compile_options().strip()}"


def load_or_build_index(path: Path, layout: str, vectors: Array) -> Any:
    if not path.exists():
        faiss.omp_set_num_threads(CORE_COUNT)
        index = faiss.index_factory(vectors.shape[1], layout, faiss.METRIC_INNER_PRODUCT)
        index.train(vectors[: 40 * faiss.extract_index_ivf(index).nlist])
        index.add(vectors)
        faiss.write_index(index, str(path))
    return faiss.read_index(str(path))


def measure_cpu_microseconds(search: Search, queries: Array) -> float:
    faiss.omp_set_num_threads(1)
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


def tune_indexes(dataset: Dataset, layouts: dict[str, list[Any]]) -> Callable[[], Measurement]:
    """Returns a measurement of the cheapest layout, nprobe and k_factor that is at recall."""
    stream = dataset.draw_query_stream(4000)

    def measure_again(search: Search, tuned: Measurement) -> Measurement:
        cost = measure_cpu_microseconds(search, stream)
        return Measurement(cost, tuned.mean_recall, tuned.first_percentile_recall, tuned.settings)

    candidates = []
    for layout, indexes in layouts.items():
        for factor in REFINE_FACTORS:
            faiss.omp_set_num_threads(CORE_COUNT)
            passing = None
            low, high = 8, 512
            while high - low > max(1, low // 32):
                nprobe = int((low * high) ** 0.5 + 0.5)
                search = partial(search_indexes, indexes, nprobe, factor)
                recall = dataset.measure_recall(search(dataset.recall_queries))
                result = Measurement(0, *recall, f"{layout}, nprobe {nprobe}, k_factor {factor}")
                if result.is_at_recall():
                    high, passing = nprobe, partial(measure_again, search, result)
                else:
                    low = nprobe
            if passing:
                candidates.append(passing)
    return min(candidates, key=lambda measure: measure().cpu_microseconds_per_query)


def prepare_unsharded(dataset: Dataset, directory: Path) -> Callable[[], Measurement]:
    layouts = {
        layout: [load_or_build_index(directory / f"{layout}.faiss", layout, dataset.vectors)]
        for layout in UNSHARDED_LAYOUTS
    }
    return tune_indexes(dataset, layouts)


def prepare_sharded(dataset: Dataset, directory: Path) -> Callable[[], Measurement]:
    indexes = [
        load_or_build_index(
            directory / f"shard-{shard}.faiss", SHARDED_LAYOUT, dataset.vectors[shard::SHARD_COUNT]
        )
        for shard in range(SHARD_COUNT)
    ]
    return tune_indexes(dataset, {SHARDED_LAYOUT: indexes})


def prepare_flat(dataset: Dataset) -> Callable[[], Measurement]:
    index = faiss.IndexFlatIP(dataset.vectors.shape[1])
    index.add(dataset.vectors)
    stream = dataset.draw_query_stream(1024)
    faiss.omp_set_num_threads(CORE_COUNT)
    recall = dataset.measure_recall(index.search(dataset.recall_queries, K)[1])

    def measure_flat() -> Measurement:
        cost = measure_cpu_microseconds(lambda queries: index.search(queries, K)[1], stream)
        return Measurement(cost, *recall, f"IndexFlatIP, batches of {len(stream)}")

    return measure_flat
