"""Reads the work of single searches from the metrics of the servers."""

import numpy as np

from harness.waiting import wait_until


def measure_search_costs(cluster, queries, k):
    """Returns the cost of each query in scanned rows. Every server must take part in each."""
    servers = cluster.list_processes("server")

    def read_totals():
        return np.array(
            [server.get_metric("lockstep_node_search_cost_total") for server in servers]
        )

    def measure_cost(query):
        totals = read_totals()
        cluster.search(query, k)
        # A node counts a search after it has replied.
        wait_until(lambda: (read_totals() > totals).all(), "the cost of the search")
        return (read_totals() - totals).sum()

    return np.array([measure_cost(query) for query in queries])
