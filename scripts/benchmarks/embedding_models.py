"""Three ways to train item and user embeddings on interactions. Needs numba and scipy.

Each trainer updates the vectors in place and yields after every epoch. Training uses lock-free
threads, so runs differ.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from numba import njit, prange
from numpy.typing import NDArray

USERS_PER_BATCH = 64
NEGATIVES_PER_BATCH = 768
NEGATIVES_PER_POSITIVE = 5
LEARNING_RATE = 0.08
WEIGHT_DECAY = 0.02
ALS_CONFIDENCE = 300
ALS_REGULARIZATION = 30
SESSION_ITEM_COUNT = 4

Array = NDArray[Any]


@dataclass
class Interactions:
    """User u interacted with items[offsets[u]:offsets[u + 1]], in that order."""

    offsets: Array
    items: Array


def group_values(keys: Array, values: Array, key_count: int) -> Interactions:
    offsets = np.concatenate([[0], np.cumsum(np.bincount(keys, minlength=key_count))])
    return Interactions(offsets, values[np.argsort(keys)])


@njit(fastmath=True)  # type: ignore[untyped-decorator]
def train_example(
    user: Array, item_vectors: Array, item_accumulators: Array, examples: Array, gradient: Array
) -> None:
    """Updates the items examples[0], which is positive, and the rest; sets the user's gradient."""
    decay = np.float32(WEIGHT_DECAY)
    mean_square = np.float32(0)
    for axis in range(len(user)):
        gradient[axis] = -decay * user[axis]
        mean_square += user[axis] * user[axis]
    mean_square /= np.float32(len(user))
    for index, item in enumerate(examples):
        vector = item_vectors[item]
        score = np.float32(0)
        for axis in range(len(user)):
            score += user[axis] * vector[axis]
        probability = np.float32(1) / (np.float32(1) + np.exp(min(-score, np.float32(30))))
        error = np.float32(index == 0) - probability
        item_accumulators[item] += error * error * mean_square
        step = np.float32(LEARNING_RATE) / np.sqrt(item_accumulators[item])
        for axis in range(len(user)):
            gradient[axis] += error * vector[axis]
            vector[axis] += step * (error * user[axis] - decay * vector[axis])
        decay = np.float32(0)


@njit(parallel=True, fastmath=True)  # type: ignore[untyped-decorator]
def train_epoch(
    users: tuple[Array, Array],
    items: tuple[Array, Array],
    interactions: tuple[Array, Array],
    user_order: Array,
    negative_table: Array,
) -> None:
    """Runs one epoch of logistic loss with sampled negatives and row-wise Adagrad."""
    user_vectors, user_accumulators = users
    item_vectors, item_accumulators = items
    offsets, positives = interactions
    for batch in prange(len(user_order) // USERS_PER_BATCH):
        negatives = negative_table[np.random.randint(0, len(negative_table), NEGATIVES_PER_BATCH)]
        gradient = np.empty(user_vectors.shape[1], np.float32)
        examples = np.empty(NEGATIVES_PER_POSITIVE + 1, np.int32)
        for user in user_order[batch * USERS_PER_BATCH : (batch + 1) * USERS_PER_BATCH]:
            vector = user_vectors[user]
            for position in range(offsets[user], offsets[user + 1]):
                first = np.random.randint(0, NEGATIVES_PER_BATCH - NEGATIVES_PER_POSITIVE)
                examples[0] = positives[position]
                for index in range(NEGATIVES_PER_POSITIVE):
                    examples[index + 1] = negatives[first + index]
                train_example(vector, item_vectors, item_accumulators, examples, gradient)
                squared_norm = np.float32(0)
                for axis in range(len(vector)):
                    squared_norm += gradient[axis] * gradient[axis]
                user_accumulators[user] += squared_norm / len(vector)
                step = np.float32(LEARNING_RATE) / np.sqrt(user_accumulators[user])
                for axis in range(len(vector)):
                    vector[axis] += step * gradient[axis]


def train_two_tower(
    generator: np.random.Generator, data: Interactions, user_vectors: Array, item_vectors: Array
) -> Iterator[None]:
    counts = np.bincount(data.items, minlength=len(item_vectors))
    repeat_counts = np.ceil(counts**0.6).astype(int)
    negative_table = np.repeat(np.arange(len(counts), dtype=np.int32), repeat_counts)
    users, items = (
        (vectors, np.full(len(vectors), 1e-4, np.float32))
        for vectors in (user_vectors, item_vectors)
    )
    while True:
        user_order = generator.permutation(len(user_vectors))
        train_epoch(users, items, (data.offsets, data.items), user_order, negative_table)
        yield


def train_item2vec(
    generator: np.random.Generator, data: Interactions, user_vectors: Array, item_vectors: Array
) -> Iterator[None]:
    """Skip-gram on consecutive items. A user is the sum of their most recent items."""
    pairs = group_values(data.items[1:], data.items[:-1], len(item_vectors))
    context_vectors = generator.permutation(item_vectors)
    for _ in train_two_tower(generator, pairs, context_vectors, item_vectors):
        user_vectors[:] = 0
        for age in range(1, SESSION_ITEM_COUNT + 1):
            user_vectors += item_vectors[data.items[data.offsets[1:] - age]]
        yield


@njit(fastmath=True)  # type: ignore[untyped-decorator]
def multiply_normal_matrix(gramian: Array, rows: Array, vector: Array) -> Any:
    return gramian @ vector + np.float32(ALS_CONFIDENCE) * ((rows @ vector) @ rows)


@njit(parallel=True, fastmath=True)  # type: ignore[untyped-decorator]
def solve_least_squares(
    vectors: Array, other_vectors: Array, gramian: Array, offsets: Array, indexes: Array
) -> None:
    """Runs 3 conjugate-gradient steps on each row's implicit-feedback normal equations."""
    for row in prange(len(vectors)):
        if offsets[row] == offsets[row + 1]:
            continue
        rows, vector = other_vectors[indexes[offsets[row] : offsets[row + 1]]], vectors[row]
        target = np.full(len(rows), ALS_CONFIDENCE + 1, np.float32) @ rows
        residual = target - multiply_normal_matrix(gramian, rows, vector)
        direction, squared_norm = residual.copy(), residual @ residual
        for _ in range(3):
            if squared_norm < 1e-12:
                break
            product = multiply_normal_matrix(gramian, rows, direction)
            step = squared_norm / (direction @ product)
            for axis in range(len(vector)):
                vector[axis] += step * direction[axis]
                residual[axis] -= step * product[axis]
            previous_squared_norm, squared_norm = squared_norm, residual @ residual
            direction = residual + squared_norm / previous_squared_norm * direction


def train_implicit_als(
    _: np.random.Generator, data: Interactions, user_vectors: Array, item_vectors: Array
) -> Iterator[None]:
    """Alternating least squares for implicit feedback (Hu, Koren and Volinsky, 2008)."""
    users = np.repeat(np.arange(len(user_vectors), dtype=np.int32), np.diff(data.offsets))
    by_item = group_values(data.items, users, len(item_vectors))
    regularizer = ALS_REGULARIZATION * np.eye(item_vectors.shape[1], dtype=np.float32)
    while True:
        for vectors, others, groups in (
            (item_vectors, user_vectors, by_item),
            (user_vectors, item_vectors, data),
        ):
            gramian = others.T @ others + regularizer
            solve_least_squares(vectors, others, gramian, groups.offsets, groups.items)
        yield


@dataclass
class Model:
    train: Callable[[np.random.Generator, Interactions, Array, Array], Iterator[None]]
    metric: str


MODELS = {
    "two_tower": Model(train_two_tower, "dot"),
    "als": Model(train_implicit_als, "dot"),
    "item2vec": Model(train_item2vec, "cosine"),
}
