"""Prints the content checks of ordinary and damaged successors of real embeddings.

Usage: PYTHONPATH=tests measure_checks.py DATA_DIRECTORY...
Each data set is the active version in turn. The others stand for retrained models, so row r must
be the same item in each, as it is in those of train_models.py.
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

RANDOM = np.random.default_rng(0)
Successor = tuple[str, Catalog, Path]


def load_catalog(path: Path) -> Catalog:
    vectors = np.load(path / "vectors.npy").astype(np.float32)
    metric = (path / "metric.txt").read_text().strip()
    return Catalog(vectors, np.arange(len(vectors), dtype=np.uint64), path.name, metric, 48)


def replace_rows(catalog: Catalog, share: float, values: np.ndarray) -> Catalog:
    is_replaced = RANDOM.random((len(values), 1)) < share
    return replace(catalog, vectors=np.where(is_replaced, values, catalog.vectors))


def make_successors(path: Path, other_paths: list[Path]) -> Iterator[Successor]:
    """Yields a label, the catalog and the directory of its queries."""
    active = load_catalog(path)
    old = active.vectors
    noise = RANDOM.standard_normal(old.shape, dtype=np.float32) * old.std(axis=1, keepdims=True)
    yield "20% noise", replace(active, vectors=old + np.float32(0.2) * noise), path
    yield "all x1.2", replace(active, vectors=np.float32(1.2) * old), path
    yield "20% deleted", active.select_rows(np.flatnonzero(active.ids % 5)), path
    yield (
        "20% embedded anew",
        replace_rows(active, 0.2, (old + np.float32(0.2) * noise)[::-1]),
        path,
    )
    yield "BAD 30% shuffled", replace_rows(active, 0.3, old[::-1]), path
    yield "BAD 15% zero", replace_rows(active, 0.15, 0 * old), path
    if active.metric == "dot":
        for share, factor in [(0.0009, 30), (0.0009, 3), (0.05, 1.5), (0.02, 10)]:
            yield f"BAD {share:.2%} x{factor}", replace_rows(active, share, factor * old), path
    for other_path in other_paths:
        other = load_catalog(other_path)
        yield other.space, other, other_path
        shuffled = replace_rows(other, 0.5, other.vectors[::-1])
        yield f"BAD {other.space}, 50% shuffled", shuffled, other_path
        if other.metric == "dot" and other_path.name.endswith("1"):
            scaled = replace_rows(other, 0.0009, 30 * other.vectors)
            yield f"BAD {other.space}, 0.09% x30", scaled, other_path


def measure_dataset(path: Path, other_paths: list[Path], directory: Path) -> None:
    store = Store(directory / "store")
    store.build_version("active", load_catalog(path), np.load(path / "queries.npy")[:100])
    with Cluster(directory / "cluster", store, nodes=1, replicas=1, routers=1) as cluster:
        cluster.run_command("rollout", "active")
        for index, (label, catalog, source) in enumerate(make_successors(path, other_paths)):
            kept_blobs = set(store.path.glob("objects/*"))
            queries = np.load(source / "queries.npy")[100:200]
            store.run_build(f"v{index}", catalog, queries, shards=48, metric=catalog.metric)
            flags = ["--dry-run", "--json", "--accept-content-change"]
            plan = json.loads(cluster.run_command("rollout", f"v{index}", *flags).stdout)
            figures = [
                f"{check['name']} {check['value']:.1%}{' EXCEEDED' * check['exceeded']}"
                for check in plan["content_checks"]
                if check["value"] > 0
            ]
            print(f"{path.name} -> {label}: {', '.join(figures)}", flush=True)
            for blob in set(store.path.glob("objects/*")) - kept_blobs:
                blob.unlink()
    shutil.rmtree(store.path)


if __name__ == "__main__":
    paths = [Path(argument) for argument in sys.argv[1:]]
    for active_path in paths:
        with tempfile.TemporaryDirectory() as name:
            measure_dataset(active_path, [p for p in paths if p != active_path], Path(name))
