"""The catalog on which filters, the blocklist and TLS are measured."""

from pathlib import Path

import numpy as np
from local_cluster import run_lockstep
from numpy.typing import NDArray

SPACE = "model"
ID_STRIDE = 1000
BLOCKED_ID_COUNT = 1_000_000


def build_catalog(directory: Path, item_count: int) -> NDArray[np.int64]:
    """Publishes the ivf versions "plain" and "tagged" to directory/store; returns ids to block.

    Each item has one of 1,000 tags "category:N", and every second one the tag "half". The ids to
    block are 1% of the items, followed by ids between the items' that have left the catalog.
    """
    run_lockstep("generate", "--output", directory, "--items", item_count)
    ids = ID_STRIDE * np.arange(item_count)
    np.save(directory / "ids.npy", ids)
    tags = (f"category:{row % 1000}{',half' * (row % 2)}\n" for row in range(item_count))
    (directory / "tags.txt").write_text("".join(tags))
    for version, flags in {"plain": [], "tagged": ["--tags", directory / "tags.txt"]}.items():
        run_lockstep(
            *("build", "--store", directory / "store", "--version", version, "--space", SPACE),
            *("--vectors", directory / "vectors.npy", "--index", "ivf", *flags),
            *("--ids", directory / "ids.npy"),
            *("--queries", directory / "calibration_queries.npy"),
        )
    random = np.random.default_rng(0)
    item_ids = random.choice(ids, item_count // 100, replace=False)
    even_ids = 2 * random.choice(ids[-1] // 2, BLOCKED_ID_COUNT - len(item_ids), replace=False)
    return np.concatenate([item_ids, even_ids + 1])
