"""Trains each kind of model twice on the same items, with other traffic and other initial values.

Usage: PYTHONPATH=scripts/benchmarks train_models.py OUTPUT_DIRECTORY
Row r is the same item in every MODEL-RUN/vectors.npy, as measure_checks.py requires.
"""

import sys
from pathlib import Path

from train_marketplace import simulate_traffic  # isort: skip (it limits the BLAS threads)

import numpy as np
from embedding_models import MODELS

ITEM_COUNT = 200_000
EPOCH_COUNT = 8

if __name__ == "__main__":
    for run in range(2):
        # The seed fixes the items. The random walks of the users differ in each call.
        traffic = simulate_traffic(np.random.default_rng(1), ITEM_COUNT)
        generator = np.random.default_rng(run + 2)
        for name, model in MODELS.items():
            users, items = 0.01 * generator.standard_normal((2, ITEM_COUNT, 128), np.float32)
            list(
                zip(range(EPOCH_COUNT), model.train(generator, traffic, users, items), strict=False)
            )
            directory = Path(sys.argv[1], f"{name}-{run}")
            directory.mkdir(parents=True)
            np.save(directory / "vectors.npy", items)
            np.save(directory / "queries.npy", users[:1000])
            (directory / "metric.txt").write_text(model.metric)
