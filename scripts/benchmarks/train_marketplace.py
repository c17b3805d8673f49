#!/usr/bin/env python3
"""Trains item and user embeddings on simulated shop traffic, as a benchmark data set.

Writes vectors.npy, queries.npy, calibration_queries.npy and metric.txt. Needs numba and scipy.
1.5M items take about 10 core-minutes. NUMBA_NUM_THREADS limits the threads.
"""

import os

# numba runs one BLAS call per thread. OpenBLAS reads this when it loads.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

import argparse
from pathlib import Path

import numpy as np
from embedding_models import MODELS, Array, Interactions
from numba import njit, prange

CALIBRATION_QUERY_COUNT = 3_000
MIN_QUERY_USER_INTERACTIONS = 8


def sample_zipf(
    generator: np.random.Generator, value_count: int, exponent: float, sample_count: int
) -> Array:
    weights = np.arange(1, value_count + 1) ** -exponent
    return generator.choice(value_count, sample_count, p=weights / weights.sum())


@njit(parallel=True)  # type: ignore[untyped-decorator]
def simulate_random_walks(
    offsets: Array, slot_items: Array, first_slots: Array, slot_counts: Array
) -> Array:
    """Returns each user's items: a random walk that restarts at 1 to 4 anchor items.

    slot_items[o] lists the items in sort order o, each repeated by its popularity. A step moves a
    log-uniform distance of 20 to 200,000 slots in one order.
    """
    items = np.empty(offsets[-1], np.int32)
    order_count, total_slot_count = slot_items.shape
    for user in prange(len(offsets) - 1):
        anchors = slot_items[0][np.random.randint(0, total_slot_count, np.random.randint(1, 5))]
        item = anchors[0]
        for position in range(offsets[user], offsets[user + 1]):
            if np.random.random() < 0.5:
                item = anchors[int(len(anchors) * np.random.random() ** 2)]
            order = int(order_count * np.random.random() ** 1.5)
            distance = int(20 * 10_000 ** np.random.random()) * (2 * np.random.randint(0, 2) - 1)
            if np.random.random() < 0.03:
                distance = np.random.randint(0, total_slot_count)
            slot = first_slots[order, item] + np.random.randint(0, slot_counts[item]) + distance
            item = slot_items[order, slot % total_slot_count]
            items[position] = item
    return items


def simulate_traffic(generator: np.random.Generator, item_count: int) -> Interactions:
    """Simulates as many users as items, who browse by category, by brand and by theme."""
    department = sample_zipf(generator, 30, 0.7, item_count)
    category = sample_zipf(generator, 20, 0.8, item_count)
    subcategory = sample_zipf(generator, 12, 0.8, item_count)
    brand = sample_zipf(generator, 1_500, 1.0, item_count)
    theme = (sample_zipf(generator, 300, 0.9, item_count) + 7 * brand) % 300
    price = generator.normal(0, 1, 1_500)[brand] + generator.normal(0, 0.5, item_count)
    sort_keys = [
        (price, subcategory, category, department),
        (subcategory, category, brand, department),
        (price, department, theme),
    ]
    popularity = np.minimum(generator.lognormal(1.3, 1.4, item_count), 20_000)
    slot_counts = np.ceil(popularity).astype(np.int64)
    slot_items = np.empty((len(sort_keys), slot_counts.sum()), np.int32)
    first_slots = np.empty((len(sort_keys), item_count), np.int64)
    for index, keys in enumerate(sort_keys):
        order = np.lexsort(keys)
        slot_items[index] = np.repeat(order, slot_counts[order])
        first_slots[index, order] = np.cumsum(slot_counts[order]) - slot_counts[order]
    interaction_counts = np.clip(generator.lognormal(3.6, 0.7, item_count), 5, 500).astype(np.int64)
    offsets = np.concatenate([[0], np.cumsum(interaction_counts)])
    items = simulate_random_walks(offsets, slot_items, first_slots, slot_counts)
    return Interactions(offsets, items)


def train_embeddings(arguments: argparse.Namespace) -> tuple[Array, Array]:
    """Returns the item vectors and the queries.

    The last interaction of each query user is removed from training and measures the model's AUC.
    """
    generator = np.random.default_rng(arguments.seed)
    data = simulate_traffic(generator, arguments.items)
    candidates = np.flatnonzero(np.diff(data.offsets) >= MIN_QUERY_USER_INTERACTIONS)
    query_count = CALIBRATION_QUERY_COUNT + arguments.query_count
    query_users = generator.choice(candidates, query_count, replace=False)
    test_positions = data.offsets[query_users + 1] - 1
    test_items = data.items[test_positions]
    data.items[test_positions] = data.items[data.offsets[query_users]]
    user_vectors, item_vectors = (
        0.01 * generator.standard_normal((arguments.items, arguments.dimension), np.float32)
        for _ in range(2)
    )
    epochs = MODELS[arguments.model].train(generator, data, user_vectors, item_vectors)
    for epoch, _ in zip(range(arguments.epochs), epochs, strict=False):
        positive_scores, negative_scores = (
            np.einsum("ij,ij->i", user_vectors[query_users], item_vectors[rows])
            for rows in (test_items, generator.permutation(test_items))
        )
        auc = (positive_scores > negative_scores).mean()
        print(f"epoch {epoch}: held-out AUC {auc:.4f}", flush=True)
    return generator.permutation(item_vectors), user_vectors[query_users]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="the output directory")
    parser.add_argument("--model", choices=list(MODELS), default="two_tower")
    parser.add_argument("--items", type=int, default=1_500_000)
    parser.add_argument("--dimension", type=int, default=128)
    parser.add_argument("--query-count", type=int, default=100_000)
    parser.add_argument("--epochs", type=int, default=8)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    vectors, queries = train_embeddings(arguments)
    arguments.output.mkdir(parents=True, exist_ok=True)
    np.save(arguments.output / "vectors.npy", vectors)
    np.save(arguments.output / "calibration_queries.npy", queries[:CALIBRATION_QUERY_COUNT])
    np.save(arguments.output / "queries.npy", queries[CALIBRATION_QUERY_COUNT:])
    (arguments.output / "metric.txt").write_text(MODELS[arguments.model].metric + "\n")


if __name__ == "__main__":
    main()
