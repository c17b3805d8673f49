"""A version with the maximum shard count."""

import numpy as np
import pytest
from harness import check_answer, make_catalog, make_queries
from harness.replicas import has_replica_count
from harness.writes import run_write

MAX_SHARD_COUNT = 4096


@pytest.mark.slow
def test_first_rollout_of_the_maximum_shard_count_ends_and_takes_writes(store, start_cluster):
    catalog = make_catalog(20_000, shard_count=MAX_SHARD_COUNT)
    version = store.build_version("v1", catalog)
    cluster = start_cluster(servers=3, replicas=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete", timeout_s=900)
    assert has_replica_count(cluster.get_status(), 3)
    query = make_queries(1)[0]
    answer = cluster.search(query, timeout_ms=10_000)
    check_answer(answer, version, query, k=10)

    deleted_ids = list(answer.ids[:3])
    run_write(cluster, delete_ids=np.array(deleted_ids, np.uint64))
    for server in cluster.servers:
        answer = cluster.search(query, router=server, timeout_ms=10_000)
        check_answer(answer, version, query, k=10, exclude_ids=deleted_ids)
