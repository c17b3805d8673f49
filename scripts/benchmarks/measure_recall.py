#!/usr/bin/python3
"""Measures the recall gates of an ivf version with default flags, through the HTTP API.

The data set is a directory with vectors.npy, calibration_queries.npy, queries.npy and metric.txt.
The work directory keeps the store, and the true hits in the files that ivf_benchmark reads. With
one server, the node plans each query; with more, each has a part of the shards and the router
plans. Exits with status 1 if a gate is missed. Needs PYTHONPATH=python, and an optimized BLAS.
"""

import argparse
import json
import os
import resource
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from local_cluster import LocalCluster, request_http, run_lockstep, start_cluster
from lockstep import get_default_shards
from peer_dataset import SHARD_COUNT, Array, Dataset, Measurement

TRUE_HIT_COUNT = 1300
BLOCK_ROW_COUNT = 20_000
THREAD_COUNT = 8


def find_true_rows(dataset: Dataset, queries: Array) -> tuple[Array, Array]:
    """Returns the best TRUE_HIT_COUNT rows of each query, best first, and their scores."""
    rows = np.zeros((len(queries), TRUE_HIT_COUNT), np.uint32)
    scores = np.full(rows.shape, -np.inf, np.float32)

    def find_candidates(first_row: int) -> tuple[Array, Array, Array]:
        block = dataset.vectors[first_row : first_row + BLOCK_ROW_COUNT].astype(np.float32)
        products = queries @ block.T
        if dataset.metric == "l2":
            products -= np.square(block).sum(axis=1) / 2
        indexes = np.flatnonzero(products > scores[:, -1:])
        return indexes // len(block), first_row + indexes % len(block), products.flat[indexes]

    # Each step doubles the scored rows, so it has about TRUE_HIT_COUNT candidates per query.
    first_row, end_row = 0, BLOCK_ROW_COUNT
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        while first_row < len(dataset.vectors):
            first_rows = range(first_row, min(end_row, len(dataset.vectors)), BLOCK_ROW_COUNT)
            blocks = [
                (np.searchsorted(query_indexes, np.arange(len(queries) + 1)), *candidates)
                for query_indexes, *candidates in executor.map(find_candidates, first_rows)
            ]
            for i in range(len(queries)):
                new_rows = np.concatenate([rows[i], *(r[o[i] : o[i + 1]] for o, r, _ in blocks)])
                new_scores = np.concatenate(
                    [scores[i], *(s[o[i] : o[i + 1]] for o, _, s in blocks)]
                )
                order = np.argsort(-new_scores, kind="stable")[:TRUE_HIT_COUNT]
                rows[i], scores[i] = new_rows[order], new_scores[order]
            first_row, end_row = end_row, 2 * end_row
    return rows, scores


def load_true_rows(dataset: Dataset, query_count: int) -> Array:
    path = dataset.work_directory / "truth_rows.npy"
    if not path.exists() or len(np.load(path, mmap_mode="r")) < query_count:
        rows, scores = find_true_rows(dataset, dataset.queries[:query_count])
        np.save(path, rows)
        np.save(path.with_name("truth_scores.npy"), scores)
    return np.asarray(np.load(path)[:query_count])


def build_version(dataset: Dataset, store: Path) -> None:
    start_time = time.monotonic()
    summary = run_lockstep(
        *("build", "--store", store, "--version=v1", "--space=a", "--index=ivf"),
        *("--vectors", dataset.directory / "vectors.npy", "--metric", dataset.metric),
        *("--queries", dataset.directory / "calibration_queries.npy", "--require-index"),
    )
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    print(
        f"{summary}build: {time.monotonic() - start_time:.0f} s on "
        f"{len(os.sched_getaffinity(0))} cores, {usage.ru_utime + usage.ru_stime:.0f} s of CPU "
        f"time, peak memory {usage.ru_maxrss / 2**20:.1f} GiB"
    )


def measure_gates(
    cluster: LocalCluster, queries: Array, true_rows: Array, k: int, excluded_count: int
) -> bool:
    """Excludes each query's best excluded_count items. Returns whether the gates hold."""
    routers = cluster.list_processes("router")
    expected_rows = true_rows[:, excluded_count : excluded_count + k]

    def find_expected_rows(i: int) -> Array:
        request = {
            "vectors": [{"space": "a", "values": queries[i].tolist()}],
            "k": k,
            "exclude_ids": true_rows[i, :excluded_count].tolist(),
        }
        response = json.loads(request_http(routers[i % len(routers)], "/v1/search", request))
        return np.isin(expected_rows[i], np.array(response["ids"], np.uint32))

    def count_plans() -> Array:
        # Routers publish their metrics periodically.
        time.sleep(1.2)
        names = ("lockstep_router_plans_total", "lockstep_router_failed_plans_total")
        return np.array([cluster.sum_metric("router", name) for name in names])

    first_counts = count_plans()
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        is_found = np.array(list(executor.map(find_expected_rows, range(len(queries)))))
    plan_share, failed_share = (count_plans() - first_counts) / len(queries)
    shards = get_default_shards(expected_rows.ravel(), SHARD_COUNT).astype(np.int64)
    shard_recalls = np.bincount(shards, is_found.ravel()) / np.bincount(shards)
    recalls = is_found.mean(axis=1)
    gates = Measurement(0, recalls.mean(), np.percentile(recalls, 1), "", shard_recalls.min())
    print(
        f"  k={k}, best {excluded_count} excluded: mean {gates.mean_recall:.4f} "
        f"+- {recalls.std() / np.sqrt(len(recalls)):.4f}, first percentile "
        f"{gates.first_percentile_recall:.3f}, lowest shard {gates.worst_shard_recall:.3f}; "
        f"planned {plan_share:.3f}, failed {failed_share:.3f}"
        f"{'' if gates.is_at_recall() else '; MISSED'}",
        flush=True,
    )
    return gates.is_at_recall()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("dataset", type=Path)
    parser.add_argument("--work-directory", type=Path, required=True)
    parser.add_argument("--servers", type=int, nargs="+", default=[1, 8])
    parser.add_argument("--k", type=int, nargs="+", default=[10, 100, 300, 1000])
    parser.add_argument("--excluded-counts", type=int, nargs="+", default=[0])
    parser.add_argument("--query-count", type=int, default=2000)
    arguments = parser.parse_args()
    if max(arguments.k) + max(arguments.excluded_counts) > TRUE_HIT_COUNT:
        parser.error(f"the sum of --k and --excluded-counts exceeds {TRUE_HIT_COUNT}")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    dataset = Dataset(arguments.dataset, arguments.work_directory)
    store = dataset.work_directory / "store"
    store.mkdir(parents=True, exist_ok=True)
    if not (store / "manifests/v1.json").exists():
        build_version(dataset, store)
    true_rows = load_true_rows(dataset, arguments.query_count)
    queries = dataset.queries[: arguments.query_count]
    meets_gates = True
    for server_count in arguments.servers:
        # A new cluster would inherit the state of an earlier one.
        shutil.rmtree(store / "control", ignore_errors=True)
        flags = (f"--servers={server_count}", "--replicas=1", "--etcd-members=1")
        with (
            TemporaryDirectory() as directory,
            start_cluster(Path(directory), store, *flags) as cluster,
        ):
            cluster.run_command("rollout", "v1", "--wait-for", "complete")
            index_bytes = cluster.sum_metric("node", "lockstep_node_index_bytes")
            print(
                f"{server_count} servers: {index_bytes / len(dataset.vectors):.1f} bytes per item"
            )
            for k in arguments.k:
                for count in arguments.excluded_counts:
                    meets_gates &= measure_gates(cluster, queries, true_rows, k, count)
    sys.exit(0 if meets_gates else 1)


if __name__ == "__main__":
    main()
