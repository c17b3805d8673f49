"""The catalog on which filters, the blocklist and TLS are measured."""

from pathlib import Path

import numpy as np
from local_cluster import run_lockstep
from numpy.typing import NDArray

SPACE = "model"
BLOCKED_ID_COUNT = 1_000_000


def build_catalog(directory: Path, item_count: int) -> NDArray[np.int64]:
    """Publishes the ivf versions "plain" and "tagged" to directory/store; returns ids to block.

    Each item has one of 1,000 tags "category:N", and every second one the tag "half". The ids to
    block are 1% of the items, followed by ids that have left the catalog.
    """
    run_lockstep("generate", "--output", directory, "--items", item_count)
    tags = (f"category:{row % 1000}{',half' * (row % 2)}\n" for row in range(item_count))
    (directory / "tags.txt").write_text("".join(tags))
    for version, flags in {"plain": [], "tagged": ["--tags", directory / "tags.txt"]}.items():
        run_lockstep(
            *("build", "--store", directory / "store", "--version", version, "--space", SPACE),
            *("--vectors", directory / "vectors.npy", "--index", "ivf", *flags),
            *("--queries", directory / "calibration_queries.npy"),
        )
    item_ids = np.arange(0, item_count, 100)
    return np.concatenate([item_ids, item_count + np.arange(BLOCKED_ID_COUNT - len(item_ids))])
