"""Support for tests that run the lockstep executable and real clusters on loopback.

def test_rollout(store, start_cluster):
    version = store.build_version("v1", make_catalog())
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    query = make_queries(1)[0]
    check_answer(cluster.search(query, k=10), version, query, k=10)
"""

import pytest

pytest.register_assert_rewrite("harness.cluster", "harness.load", "harness.reference")

from harness.binary import REPOSITORY, find_tool, run_lockstep, start_lockstep  # noqa: E402
from harness.catalog import Catalog, make_catalog, make_queries  # noqa: E402
from harness.cluster import Cluster  # noqa: E402
from harness.load import BackgroundLoad  # noqa: E402
from harness.process import Process, is_process_running  # noqa: E402
from harness.reference import check_answer, measure_recall, search_by_brute_force  # noqa: E402
from harness.search import Answer, SearchError  # noqa: E402
from harness.store import Store, Version  # noqa: E402
from harness.waiting import wait_until  # noqa: E402

__all__ = [
    "REPOSITORY",
    "Answer",
    "BackgroundLoad",
    "Catalog",
    "Cluster",
    "Process",
    "SearchError",
    "Store",
    "Version",
    "check_answer",
    "find_tool",
    "is_process_running",
    "make_catalog",
    "make_queries",
    "measure_recall",
    "run_lockstep",
    "search_by_brute_force",
    "start_lockstep",
    "wait_until",
]
