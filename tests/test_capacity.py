"""The command capacity."""

import json

import numpy as np
import pytest
from harness import run_lockstep


@pytest.fixture(params=["exact", "ivf"])
def capacity_flags(request, tmp_path):
    run_lockstep("generate", "--output", tmp_path, "--items=60000", "--tags")
    np.save(tmp_path / "prices.npy", np.arange(60000) % 100)
    version_flags = ["--store", tmp_path / "store", "--version=v1"]
    run_lockstep(
        *("build", *version_flags, "--space=a", "--shards=24", "--index", request.param),
        *("--vectors", tmp_path / "vectors.npy", "--tags", tmp_path / "tags.txt"),
        *("--queries", tmp_path / "calibration_queries.npy"),
        *(f"--attribute=price={tmp_path}/prices.npy", "--require-index"),
    )
    return ["capacity", *version_flags, "--duration=20ms", "--host-cores=2", "--qps=10"]


def test_capacity_sizes_a_cluster_from_the_measured_cost(capacity_flags, tmp_path):
    flags = [*capacity_flags, "--queries", tmp_path / "queries.npy", "--all-of=random-10"]
    assert "cost" in run_lockstep(*flags, "--range=cost=1:2", expected_status=1).stderr
    flags += ["--range=price=20:50", "--group-limit=price=3"]
    report = json.loads(run_lockstep(*flags, "--overhead=1ms", "--json").stdout)
    assert report["search_microseconds"] > 0
    assert report["busy_core_count"] == pytest.approx(0.01 + report["search_microseconds"] / 1e5)
    assert (report["host_count"], report["core_count"]) == (3, 6)
    assert report["version_size_bytes"] > 60000 * 128 * 4
    assert report["index_memory_limit_bytes"] == 2 * report["version_size_bytes"]
    assert "3 of 2 cores" in run_lockstep(*flags).stdout
    assert report["sharding"] == "hash"

    run_lockstep("generate", "--output", tmp_path / "other", "--items=1", "--dimension=8")
    flags = [*capacity_flags, "--queries", tmp_path / "other/queries.npy"]
    result = run_lockstep(*flags, expected_status=None)
    assert result.returncode != 0
    assert "dimension 8" in result.stderr
