"""The capacity gate judges an upsert by a measurement of all its shards."""

import re
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import make_catalog, make_queries
from harness.upserts import build_upsert, draw_changes

SHARD_COUNT = 48


@pytest.mark.parametrize("index", ["exact", "ivf"])
def test_upsert_is_measured_whole_before_its_activation(store, start_cluster, index):
    catalog = make_catalog(item_count=20_000, shard_count=SHARD_COUNT)
    flags = {"index": "ivf", "queries": make_queries(1000)} if index == "ivf" else {}
    base = store.build_version("v1", catalog, **flags)
    build_upsert(store, "v2", base, *draw_changes(catalog, seed=1, replaced_count=1000))
    cluster = start_cluster(nodes=2, replicas=2)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    cluster.run_command("rollout", "v2")
    for node in cluster.nodes:
        pattern = r'version "v2" costs \d+ us on ([\d.]+) shards.*x the active version'
        shard_counts = {float(count) for count in re.findall(pattern, node.read_log())}
        assert shard_counts == {SHARD_COUNT}


def test_upsert_that_multiplies_the_cost_is_rejected(store, start_cluster):
    catalog = make_catalog(dimension=256)
    base = store.build_version("v1", catalog)
    changes = draw_changes(catalog, seed=1, replaced_count=0, added_count=100_000)
    build_upsert(store, "v2", base, *changes, max_merged_shards=0)
    cluster = start_cluster(enable_fault_injection=True)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    # A larger batch is a bulk call, which is no part of the peak.
    batches = np.split(make_queries(512, dimension=256), 32)

    def has_recorded_peak(status):
        with ThreadPoolExecutor(len(batches)) as pool:
            list(pool.map(lambda batch: cluster.search_batch(batch, space=catalog.space), batches))
        return status["query_qps"] > 1000

    cluster.wait_for_status(has_recorded_peak)
    for node in cluster.nodes:
        node.inject_faults(slowdown=50)
    assert "capacity gate" in cluster.run_command("rollout", "v2", expected_status=1).stderr
