"""The peak that the capacity checks of a rollout use."""

from harness import make_catalog, make_queries


def test_bulk_calls_do_not_count_towards_the_peak(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster()
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    queries = make_queries(2000)

    def has_reported_a_batch(status):
        cluster.search_batch(queries)
        return status["query_qps"] > 100

    assert cluster.wait_for_status(has_reported_a_batch)["peak_qps"] == 0
    assert cluster.get_status()["peak_qps"] == 0
