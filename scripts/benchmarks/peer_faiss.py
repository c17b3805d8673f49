"""Faiss in process: batched, on one thread, with its settings tuned on the measured queries."""

import json
import time
from collections.abc import Callable
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path
from typing import Any

import faiss
import numpy as np
from peer_dataset import SHARD_COUNT, SHARD_K, Array, Dataset, K, Measurement, select_top
from threadpoolctl import threadpool_info, threadpool_limits

# A data set's own faiss_layouts.txt, with one layout per line, replaces these.
DEFAULT_LAYOUTS = [
    "IVF512,PQ128x4fsr,Refine(SQ8)",
    "IVF2048,PQ128x4fsr,Refine(SQ8)",
    "PCA48,IVF8192,PQ48x4fsr,Refine(SQfp16)",
]
SHARDED_LAYOUT = "IVF1024,PQ64x4fs,Refine(SQ8)"
REFINE_FACTORS = [1.3, 1.6, 2, 2.5, 3.2, 4.5, 6, 9, 14]
BATCH_SIZE = 4000
TRAINING_ROWS_PER_LIST = 40
MIN_TRAINING_ROW_COUNT = 100_000
# Faiss converts each call's float16 rows to float32.
ADDED_ROW_COUNT = 2_000_000

Search = Callable[[Array], Array]


@dataclass(order=True)
class Settings:
    cpu_microseconds_per_query: float
    layout: str
    nprobe: int
    refine_factor: float


def describe_version() -> str:
    kernels = [pool["architecture"] for pool in threadpool_info() if "architecture" in pool]
    return f"Faiss {faiss.__version__}, {faiss.get_compile_options().strip()}, BLAS for {kernels}"


def build_indexes(dataset: Dataset, layout: str, shard_count: int) -> list[Any]:
    """Row r of index s holds item r * shard_count + s. The work directory caches the indexes."""
    metric = faiss.METRIC_L2 if dataset.metric == "l2" else faiss.METRIC_INNER_PRODUCT
    indexes = []
    for shard in range(shard_count):
        path = dataset.work_directory / f"{layout}-{shard}-of-{shard_count}.faiss"
        if path.exists():
            indexes.append(faiss.read_index(str(path)))
            continue
        vectors = dataset.vectors[shard::shard_count]
        index = faiss.index_factory(vectors.shape[1], layout, metric)
        list_count = faiss.extract_index_ivf(index.base_index).nlist
        index.train(vectors[: max(MIN_TRAINING_ROW_COUNT, TRAINING_ROWS_PER_LIST * list_count)])
        for first_row in range(0, len(vectors), ADDED_ROW_COUNT):
            index.add(vectors[first_row : first_row + ADDED_ROW_COUNT])
        faiss.write_index(index, f"{path}.partial")
        Path(f"{path}.partial").rename(path)
        indexes.append(index)
    return indexes


def measure_cpu_microseconds(search: Search, queries: Array) -> float:
    # The limit covers OpenMP and the BLAS library, which has threads of its own.
    with threadpool_limits(1):
        start = time.thread_time()
        search(queries)
        return (time.thread_time() - start) / len(queries) * 1e6


def search_indexes(indexes: list[Any], nprobe: int, refine_factor: float, queries: Array) -> Array:
    all_scores, all_ids = [], []
    for shard, index in enumerate(indexes):
        index.k_factor = refine_factor
        faiss.extract_index_ivf(index.base_index).nprobe = nprobe
        scores, rows = index.search(queries, K if len(indexes) == 1 else SHARD_K)
        if len(indexes) == 1:
            return np.asarray(rows)
        all_scores.append(-scores if index.metric_type == faiss.METRIC_L2 else scores)
        all_ids.append(rows * len(indexes) + shard)
    return select_top(np.hstack(all_scores), np.hstack(all_ids))[1]


def find_lowest_nprobe(
    dataset: Dataset, indexes: list[Any], refine_factor: float, max_nprobe: int
) -> int | None:
    """Returns, to within 3%, the lowest nprobe up to max_nprobe that is at recall."""

    def is_at_recall(nprobe: int) -> bool:
        ids = search_indexes(indexes, nprobe, refine_factor, dataset.recall_queries)
        return Measurement(0, *dataset.measure_recall(ids), "").is_at_recall()

    if not is_at_recall(max_nprobe):
        return None
    low, high = max(1, max_nprobe // 128), max_nprobe
    while high - low > max(1, low // 32):
        nprobe = max(low + 1, int((low * high) ** 0.5))
        low, high = (low, nprobe) if is_at_recall(nprobe) else (nprobe, high)
    return high


def tune_layout(dataset: Dataset, layout: str, indexes: list[Any]) -> Settings | None:
    """Raises k_factor until nprobe stops falling or the cost rises, and returns the cheapest."""
    candidates: list[Settings] = []
    max_nprobe = min(1024, faiss.extract_index_ivf(indexes[0].base_index).nlist)
    stream = dataset.draw_query_stream(BATCH_SIZE)
    for refine_factor in REFINE_FACTORS:
        nprobe = find_lowest_nprobe(dataset, indexes, refine_factor, max_nprobe)
        if nprobe is None:
            continue
        cost = measure_cpu_microseconds(
            partial(search_indexes, indexes, nprobe, refine_factor), stream
        )
        candidates.append(Settings(cost, layout, nprobe, refine_factor))
        has_stopped_falling = len(candidates) > 1 and nprobe > 0.95 * max_nprobe
        if has_stopped_falling or cost > 1.1 * min(candidates).cpu_microseconds_per_query:
            break
        max_nprobe = nprobe
    return min(candidates, default=None)


def prepare_layouts(
    dataset: Dataset, layouts: list[str], shard_count: int
) -> Callable[[], Measurement]:
    """Returns a measurement of the cheapest layout, nprobe and k_factor that is at recall."""
    path = dataset.work_directory / f"faiss-{shard_count}-shards.json"
    # Training is seeded, so saved settings hold for an index that is built again.
    tuned: dict[str, Any] = json.loads(path.read_text()) if path.exists() else {}
    built_layout, indexes = None, []
    for layout in layouts:
        if layout not in tuned:
            built_layout, indexes = layout, build_indexes(dataset, layout, shard_count)
            settings = tune_layout(dataset, layout, indexes)
            tuned[layout] = settings and asdict(settings)
            path.write_text(json.dumps(tuned, indent=1))
    candidates = [Settings(**tuned[layout]) for layout in layouts if tuned[layout]]
    if not candidates:
        raise RuntimeError(f"none of the layouts {layouts} reaches the recall gates")
    best = min(candidates)
    if best.layout != built_layout:
        indexes = build_indexes(dataset, best.layout, shard_count)
    search = partial(search_indexes, indexes, best.nprobe, best.refine_factor)
    recall = dataset.measure_recall(search(dataset.recall_queries))
    stream = dataset.draw_query_stream(BATCH_SIZE)
    description = f"{best.layout}, nprobe {best.nprobe}, k_factor {best.refine_factor}"
    return lambda: Measurement(measure_cpu_microseconds(search, stream), *recall, description)


def prepare_unsharded(dataset: Dataset) -> Callable[[], Measurement]:
    path = dataset.directory / "faiss_layouts.txt"
    return prepare_layouts(
        dataset, path.read_text().split() if path.exists() else DEFAULT_LAYOUTS, 1
    )


def prepare_sharded(dataset: Dataset) -> Callable[[], Measurement]:
    return prepare_layouts(dataset, [SHARDED_LAYOUT], SHARD_COUNT)


def prepare_flat(dataset: Dataset) -> Callable[[], Measurement]:
    index_type = faiss.IndexFlatL2 if dataset.metric == "l2" else faiss.IndexFlatIP
    index = index_type(dataset.vectors.shape[1])
    index.add(dataset.vectors)
    stream = dataset.draw_query_stream(1024)
    recall = dataset.measure_recall(index.search(dataset.recall_queries, K)[1])

    def measure_flat() -> Measurement:
        cost = measure_cpu_microseconds(lambda queries: index.search(queries, K)[1], stream)
        return Measurement(cost, *recall, f"{index_type.__name__}, batches of {len(stream)}")

    return measure_flat
