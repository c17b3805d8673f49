"""Prints which content checks refuse ordinary and damaged successors of real embeddings.

Usage: PYTHONPATH=tests measure_checks.py VECTORS.npy...
Each file is the active version in turn. The others stand for retrained models, so with several
files, row r must be the same item in each.
"""

import json
import shutil
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np
from harness import Catalog, Cluster, Store

ROW_COUNT = 200_000
ROWS = np.arange(ROW_COUNT)
RANDOM = np.random.default_rng(0)


def sample_vectors(path: Path) -> np.ndarray:
    vectors = np.load(path, mmap_mode="r")
    rows = np.random.default_rng(1).choice(len(vectors), ROW_COUNT, replace=False)
    return vectors[rows].astype(np.float32)


def make_successors(active: Catalog, other_paths: list[Path]) -> Iterator[tuple[str, Catalog]]:
    def replace_rows(share: float, values: np.ndarray) -> Catalog:
        return replace(active, vectors=np.where(ROWS[:, None] % 1000 < 1000 * share, values, old))

    old = active.vectors
    noise = RANDOM.standard_normal(old.shape, dtype=np.float32) * old.std(axis=1, keepdims=True)
    yield "20% noise", replace(active, vectors=old + np.float32(0.2) * noise)
    yield "20% deleted", active.select_rows(ROWS[ROWS % 5 > 0])
    yield "20% embedded anew", replace_rows(0.2, old[::-1])
    for path in other_paths:
        yield path.parent.name, replace(active, vectors=sample_vectors(path), space="other")
    yield (
        "20% noise, new space",
        replace(active, vectors=(old + 0.2 * noise)[:, ::-1].copy(), space="other"),
    )
    yield "BAD shuffled, new space", replace(active, vectors=old[::-1].copy(), space="other")
    yield "BAD 30% shuffled", replace_rows(0.3, old[::-1])
    yield "BAD 15% zero", replace_rows(0.15, 0 * old)
    for factor in [10, 100]:
        yield f"BAD 2% x{factor}", replace_rows(0.02, factor * old)
    yield "BAD 2% x1000, new space", replace(replace_rows(0.02, 1000 * old), space="other")


def measure_dataset(path: Path, other_paths: list[Path], directory: Path) -> None:
    store = Store(directory / "store")
    active = Catalog(sample_vectors(path), ROWS.astype(np.uint64), shard_count=48)
    store.build_version("active", active)
    with Cluster(directory / "cluster", store, nodes=1, replicas=1, routers=1) as cluster:
        cluster.run_command("rollout", "active")
        for index, (label, catalog) in enumerate(make_successors(active, other_paths)):
            kept_blobs = set(store.path.glob("blobs/*"))
            store.run_build(f"v{index}", catalog, shards=48)
            flags = ["--dry-run", "--json", "--accept-content-change"]
            plan = json.loads(cluster.run_command("rollout", f"v{index}", *flags).stdout)
            figures = [
                f"{check['name']} {check['value']:.3%}{' EXCEEDED' * check['exceeded']}"
                for check in plan["content_checks"]
                if check["value"] > 0
            ]
            print(f"{path.parent.name} -> {label}: {', '.join(figures)}", flush=True)
            for blob in set(store.path.glob("blobs/*")) - kept_blobs:
                blob.unlink()
    shutil.rmtree(store.path)


if __name__ == "__main__":
    paths = [Path(argument) for argument in sys.argv[1:]]
    for active_path in paths:
        with tempfile.TemporaryDirectory() as name:
            measure_dataset(active_path, [p for p in paths if p != active_path], Path(name))
