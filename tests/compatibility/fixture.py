"""The content of a compatibility fixture, derived from its vectors.npy."""

from dataclasses import replace

import numpy as np
from harness import Catalog, Version

SHARD_COUNT = 2
FIRST_ID = 2**60
BLOCKED_IDS = [FIRST_ID + 3, FIRST_ID + 4]


def load_versions(directory):
    vectors = np.load(directory / "vectors.npy")
    rows = np.arange(len(vectors))
    catalog = Catalog(
        vectors=vectors,
        ids=rows.astype(np.uint64) + np.uint64(FIRST_ID),
        space="model-b",
        shard_count=SHARD_COUNT,
        shards=rows % SHARD_COUNT,
        tags=[[f"category:{row % 7}"] for row in rows],
    )
    scales = np.where(catalog.shards == SHARD_COUNT - 1, 1.01, 1).astype(np.float32)
    return {
        "exact": Version("exact", replace(catalog, space="model-a", metric="l2", vectors=-vectors)),
        "ivf": Version("ivf", catalog, "ivf"),
        # From release 0.2.0 on.
        "cells": Version("cells", replace(catalog, shards=None), "ivf"),
        "refresh": Version("refresh", replace(catalog, vectors=vectors * scales[:, None]), "ivf"),
    }
