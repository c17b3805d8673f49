#!/usr/bin/python3
"""Measures string ids, attributes, group limits, several vectors and get_items, in 48 ivf shards.

Prints the service's CPU time per query with the recall, and then the time per call through each
interface. The dataset directory holds vectors.npy, calibration_queries.npy and queries.npy, for
the dot product. Run it with PYTHONPATH=python.
"""

import argparse
import asyncio
import os
import shutil
import statistics
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import lockstep
import numpy as np
from local_cluster import BINARY, LocalCluster, start_cluster
from lockstep import GroupLimit, Range, Values
from numpy.typing import NDArray
from tagged_catalog import SPACE
from time_interfaces import Case, Interfaces, make_blocklist_calls, print_row, print_table

K = 300
BATCH_SIZE = 16
MEASURED_QUERY_COUNT = 1600
RECALL_QUERY_COUNT = 96
ROUND_COUNT = 3
PARTS = ["costs", "latencies"]
SELLER_LIMIT = GroupLimit("seller", 3)
PLAIN_CASE = Case("integer ids, no attributes")


def format_sku(row: int) -> str:
    return f"SKU-{row:09}"


COST_CASES = [
    Case("string ids"),
    Case("and 3 attributes returned", return_attributes=["price", "seller", "brand"]),
    Case("range, 50% pass", ranges=[Range("price", 25, 74.99)]),
    Case("range, 10% pass", ranges=[Range("price", 25, 34.99)]),
    Case("range, 1% pass", ranges=[Range("price", 25, 25.99)]),
    Case("range, 0.1% pass", ranges=[Range("price", 25, 25.09)]),
    Case("range that follows the vectors, 10% pass", ranges=[Range("percentile", 90, 100)]),
    Case("2 OR groups, 16% pass", any_of_groups=[["a0", "a1"], ["b0", "b1"]]),
    Case("3 per seller (Zipf)", group_limit=SELLER_LIMIT),
    Case("3 per brand (follows the vectors)", group_limit=GroupLimit("brand", 3)),
    Case(
        "a tag, a range and 3 per seller, 10% pass",
        any_of=["a0"],
        ranges=[Range("price", 25, 74.99)],
        group_limit=SELLER_LIMIT,
    ),
    Case("1 seller, 6% pass", values=[Values("seller", [1])]),
    Case("1 seller, 0.01% pass", values=[Values("seller", [1000])]),
    Case("100 sellers, 17% pass", values=[Values("seller", range(2, 300, 3))]),
    Case("100 sellers, 0.3% pass", values=[Values("seller", range(3000, 3300, 3))]),
    Case("all but 100 sellers, 83% pass", values=[Values("seller", none_of=range(2, 300, 3))]),
    Case("200 brands (follow the vectors)", values=[Values("brand", range(0, 2000, 10))]),
    Case("a batch of 4 queries", query_count=4),
    Case("4 vectors", vector_count=4),
    Case("8 vectors", vector_count=8),
]
LATENCY_CASES = [
    Case("string ids, k=10", k=10),
    Case("string ids"),
    Case("string ids, k=10,000", k=10_000),
    Case("string ids, batch of 1,000", query_count=1000),
    Case("3 attributes returned", return_attributes=["price", "seller", "brand"]),
    Case("3 attributes, k=10,000", k=10_000, return_attributes=["price", "seller", "brand"]),
    Case("item by string id", item_id=format_sku(7)),
    Case("10 string exclusions", exclude_ids=list(map(format_sku, range(10)))),
    Case("100,000 string exclusions", exclude_ids=list(map(format_sku, range(100_000)))),
    Case("1 range", ranges=[Range("price", 25, 74.99)]),
    Case("16 ranges", ranges=[Range("price", 10 + index, 74.99) for index in range(16)]),
    Case("2 OR groups", any_of_groups=[["a0", "a1"], ["b0", "b1"]]),
    Case("100 OR groups", any_of_groups=[["a0", "a1", f"b{index}"] for index in range(100)]),
    Case("3 per seller", group_limit=SELLER_LIMIT),
    Case("3 per seller, k=10,000", k=10_000, group_limit=SELLER_LIMIT),
    Case("1 value", values=[Values("seller", [1])]),
    Case("10,000 values", values=[Values("seller", range(1, 20_001, 2))]),
    Case("2 vectors, k=10", k=10, vector_count=2),
    Case("4 vectors", vector_count=4),
    Case("8 vectors, k=10,000", k=10_000, vector_count=8),
]


@dataclass
class Catalog:
    vectors: NDArray[np.float32]
    attributes: dict[str, NDArray[Any]]

    def search_rows(self, case: Case, scores: NDArray[np.float32]) -> set[int]:
        """Returns the true answer."""
        rows = np.arange(len(scores))
        passes = np.ones(len(scores), bool)
        for bounds in case.ranges:
            values = self.attributes[bounds.attribute]
            passes &= (values >= np.float32(bounds.min)) & (values <= np.float32(bounds.max))
        for condition in case.values:
            values = self.attributes[condition.attribute]
            passes &= ~np.isin(values, list(condition.none_of))
            if condition.any_of is not None:
                passes &= np.isin(values, list(condition.any_of))
        if case.any_of:
            passes &= rows % 5 == 0
        if case.any_of_groups:
            passes &= (rows % 5 < 2) & (rows // 5 % 5 < 2)
        rows = rows[passes]
        if not case.group_limit:
            return set(rows[np.argpartition(-scores[rows], min(K, len(rows) - 1))[:K]].tolist())
        groups = self.attributes[case.group_limit.attribute]
        counts: Counter[int] = Counter()
        selected: set[int] = set()
        for row in rows[np.argsort(-scores[rows])]:
            counts[groups[row]] += 1
            if counts[groups[row]] <= case.group_limit.max_count:
                selected.add(int(row))
            if len(selected) == K:
                break
        return selected


def build_catalog(dataset: Path, store: Path, attributes_file: Path) -> None:
    """A brand is the nearest of 2,000 random items, so few brands fill the top of an answer."""
    vectors = np.load(dataset / "vectors.npy", mmap_mode="r")
    row_count, dimension = vectors.shape
    random = np.random.default_rng(0)
    centers = vectors[np.sort(random.choice(row_count, 2000, replace=False))]
    centers = centers / np.linalg.norm(centers, axis=1, keepdims=True)
    chunks = np.array_split(vectors, row_count // 20_000 + 1)
    projection = vectors @ random.standard_normal(dimension, dtype=np.float32)
    attributes: dict[str, Any] = {
        "price": (random.integers(10_000, size=row_count) / 100).astype(np.float32),
        "seller": np.exp(random.uniform(0, np.log(100_000), row_count)).astype(np.int64),
        "brand": np.concatenate([np.argmax(chunk @ centers.T, axis=1) for chunk in chunks]),
        "percentile": 100 * np.argsort(np.argsort(projection)) // row_count,
    }
    options: dict[str, Any] = {
        "index": "ivf",
        "queries": dataset / "calibration_queries.npy",
        "binary": BINARY,
    }
    print(lockstep.build_version(store, "plain", SPACE, dataset / "vectors.npy", **options))
    options["ids"] = list(map(format_sku, range(row_count)))
    options["tags"] = ([f"a{row % 5}", f"b{row // 5 % 5}"] for row in range(row_count))
    print(
        lockstep.build_version(
            store, "shop", SPACE, dataset / "vectors.npy", attributes=attributes, **options
        )
    )
    np.savez(attributes_file, **attributes)


def search_queries(
    cluster: LocalCluster, case: Case, queries: NDArray[np.float32]
) -> list[lockstep.Answer]:
    options = case.make_options()
    with lockstep.Client(
        lockstep.read_router_addresses(cluster.cluster_file), timeout_s=30, hedging=False
    ) as client:
        if (row_count := case.vector_count * case.query_count) > 1:

            def search_rows(rows: NDArray[np.float32]) -> list[lockstep.Answer]:
                if case.query_count > 1:
                    return client.search_batch(rows, K, space=SPACE, **options)
                return [client.search_multi(rows, K, space=SPACE, **options)]

            with ThreadPoolExecutor(BATCH_SIZE // row_count) as executor:
                calls = executor.map(search_rows, np.split(queries, len(queries) // row_count))
                return [answer for answers in calls for answer in answers]
        batches = np.split(queries, len(queries) // BATCH_SIZE)
        return [
            answer
            for batch in batches
            for answer in client.search_batch(batch, K, space=SPACE, **options)
        ]


def measure_cpu_microseconds(
    cluster: LocalCluster, case: Case, queries: NDArray[np.float32]
) -> float:
    start_seconds = cluster.get_cpu_seconds("server")
    call_count = len(search_queries(cluster, case, queries)) / case.query_count
    return 1e6 * (cluster.get_cpu_seconds("server") - start_seconds) / call_count


def print_costs(
    plain: LocalCluster, shop: LocalCluster, catalog: Catalog, queries: NDArray[np.float32]
) -> None:
    runs = [(plain, PLAIN_CASE), *((shop, case) for case in COST_CASES)]
    rounds = [[measure_cpu_microseconds(*run, queries) for run in runs] for _ in range(ROUND_COUNT)]
    all_scores = queries[:RECALL_QUERY_COUNT] @ catalog.vectors.T
    print(
        "| Query | CPU µs, median (range) | Ratio | Mean recall | Lowest |\n|---|---|---|---|---|"
    )
    plain_cost = statistics.median(costs[0] for costs in rounds)
    for (cluster, case), costs in zip(runs, zip(*rounds, strict=True), strict=True):
        recalls = []
        answers = search_queries(cluster, case, queries[:RECALL_QUERY_COUNT])
        max_scores = all_scores.reshape(len(answers), case.vector_count, -1).max(axis=1)
        for answer, scores in zip(answers, max_scores, strict=True):
            rows = [int(sku[4:]) for sku in answer.string_ids] or answer.ids.tolist()
            true_rows = catalog.search_rows(case, scores)
            recalls.append(len(true_rows.intersection(rows)) / len(true_rows))
        cost = statistics.median(costs)
        cells = [f"{cost:.0f} ({min(costs):.0f} to {max(costs):.0f})", f"{cost / plain_cost:.2f}"]
        print_row([case.name, *cells, f"{np.mean(recalls):.3f}", f"{min(recalls):.2f}"])
    print()


def print_latencies(cluster: LocalCluster, dataset: Path, directory: Path) -> None:
    with asyncio.Runner() as runner:
        interfaces = Interfaces(cluster, dataset / "queries.npy", runner)
        print_table("Search", {case.name: interfaces.make_calls(case) for case in LATENCY_CASES})
        skus = list(map(format_sku, range(0, 50_000_000, 50)))
        reads = {
            f"{count:,}": interfaces.make_get_calls(skus[:count], directory)
            for count in (1, 100, 1000)
        }
        print_table("Items read", reads)
        updates = {
            f"{count:,}": make_blocklist_calls(cluster, skus[:count], directory)
            for count in (1, len(skus))
        }
        print_table("String ids blocked, then unblocked", updates)
        cluster.run_command("blocklist", "add", "--file", directory / "blocklist-1000000.txt")
        print_table("1,000,000 blocked string ids", {"plain": interfaces.make_calls(PLAIN_CASE)})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path)
    parser.add_argument("--directory", type=Path, required=True, help="Keeps the built versions")
    parser.add_argument("--parts", nargs="*", choices=PARTS, default=PARTS)
    parser.add_argument("--servers", type=int, default=2)
    arguments = parser.parse_args()
    dataset = arguments.dataset
    store, attributes_file = arguments.directory / "store", arguments.directory / "attributes.npz"
    if not attributes_file.exists():
        build_catalog(dataset, store, attributes_file)
    catalog = Catalog(
        np.load(dataset / "vectors.npy", mmap_mode="r"), dict(np.load(attributes_file))
    )
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory_name:
        directory = Path(directory_name)
        flags = [f"--servers={arguments.servers}", "--replicas=1", "--server-flag=--threads=2"]
        # Each cluster keeps its change log in a store of its own.
        for name in ("plain", "shop"):
            shutil.copytree(store, directory / f"{name}-store", copy_function=os.link)
        with (
            start_cluster(directory / "plain", directory / "plain-store", *flags) as plain,
            start_cluster(directory / "shop", directory / "shop-store", *flags) as shop,
        ):
            plain.run_command("rollout", "plain", "--wait-for=complete")
            shop.run_command("rollout", "shop", "--wait-for=complete")
            if "costs" in arguments.parts:
                queries = np.load(dataset / "queries.npy")[:MEASURED_QUERY_COUNT]
                print_costs(plain, shop, catalog, queries)
            if "latencies" in arguments.parts:
                print_latencies(shop, dataset, directory)


if __name__ == "__main__":
    main()
