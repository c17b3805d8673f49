"""Reads the work of single searches from the metrics of the servers."""

import numpy as np

REPETITION_COUNT = 3


def measure_search_costs(cluster, queries, k):
    """Returns the cost of each query in scanned rows, summed over the servers.

    A hedged search counts twice, so each cost is the lowest of several repetitions.
    """
    servers = cluster.list_processes("server")

    def read_total():
        return sum(server.get_metric("lockstep_node_search_cost_total") for server in servers)

    totals = [read_total()]
    for query in np.tile(queries, (REPETITION_COUNT, 1)):
        cluster.search(query, k)
        totals.append(read_total())
    costs = np.diff(totals).reshape(REPETITION_COUNT, -1)
    assert costs.min() > 0
    return costs.min(axis=0)
