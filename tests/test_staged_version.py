"""Requests that name a version, and `lockstep compare`."""

import json
from dataclasses import replace

import lockstep
import numpy as np
import pytest
from harness import (
    BackgroundLoad,
    SearchError,
    check_answer,
    make_catalog,
    make_queries,
    search_by_brute_force,
    wait_until,
)

QUERIES = make_queries(20)


def run_compare(cluster, *arguments, **options):
    return json.loads(cluster.run_command("compare", "--json", *arguments, **options).stdout)


def test_only_a_request_that_names_it_reaches_a_staged_version(store, start_cluster):
    old = store.build_version("old", make_catalog(space="model-b"))
    active = store.build_version("active", make_catalog())
    held = store.build_version("held", active.catalog.perturb_shards(range(6)))
    cluster = start_cluster()
    query = QUERIES[0]
    cluster.run_command("rollout", "old")
    cluster.run_command("rollout", "active")
    check_answer(cluster.search(query, space="model-b", version="old"), old, query, 10)
    cluster.run_command("retire")
    cluster.run_command("rollout", "held", "--hold")
    cluster.run_command("blocklist", "add", search_by_brute_force(held.catalog, query, 1)[0][0])
    blocked = {"exclude_ids": search_by_brute_force(held.catalog, query, 1)[0]}

    for transport in ("grpc", "http"):
        answer = cluster.search(query, version="held", transport=transport)
        check_answer(answer, held, query, 10, **blocked)
        assert (answer.epoch, answer.version_epoch) == (2, 0)
    for name in ("", "active"):
        check_answer(cluster.search(query, version=name), active, query, 10, **blocked)
    similar = cluster.search(item_id=5, version="held")
    check_answer(
        similar, held, held.catalog.vectors[5], 10, exclude_ids=[5, *blocked["exclude_ids"]]
    )
    with lockstep.Client(cluster.routers[0].grpc_address, timeout_s=10) as client:
        answers = [
            client.search(query, 3, space="model-a", version="held"),
            client.search_similar(5, 3, version="held"),
            *client.search_batch(QUERIES[:2], 3, space="model-a", version="held"),
        ]
    assert {answer.version for answer in answers} == {"held"}
    assert (
        "version held" in cluster.run_command("search", "--item-id=5", "--pin-version=held").stdout
    )
    for fields, message in [
        ({"version": "old", "space": "model-b"}, 'version "old" is not resident'),
        ({"version": "held", "space": "model-b"}, 'version "held" is in space "model-a"'),
    ]:
        with pytest.raises(SearchError, match=f"FAILED_PRECONDITION: .*{message}"):
            cluster.search(query, **fields)

    # The command returns once it is recorded, which may be before the router has the table.
    cluster.run_command("abort", "held")
    wait_until(lambda: cluster.get_epoch()["next"] is None, "the router to drop the version")
    with pytest.raises(SearchError, match="not resident"):
        cluster.search(query, version="held")


def test_compare_reports_the_true_overlap_and_scores(store, start_cluster, tmp_path):
    active = store.build_version("active", make_catalog())
    held = store.build_version("held", active.catalog.perturb_shards(range(6), scale=0.1), QUERIES)
    cluster = start_cluster()
    cluster.run_command("rollout", "active")
    assert "no version is staged" in cluster.run_command("compare", expected_status=1).stderr
    cluster.run_command("rollout", "held", "--hold")
    assert "omit --live" in cluster.run_command("compare", "--live", expected_status=1).stderr

    hits = {
        version.name: [search_by_brute_force(version.catalog, query, 50) for query in QUERIES]
        for version in (active, held)
    }
    pairs = zip(hits["active"], hits["held"], strict=True)
    overlaps = [len(set(left[0]) & set(right[0])) / 50 for left, right in pairs]
    np.save(tmp_path / "queries.npy", QUERIES)
    for source in ([], [f"--queries={tmp_path}/queries.npy"]):
        result = run_compare(cluster, "--k=50", *source)
        assert result["overlap"]["query_count"] == len(QUERIES)
        assert result["overlap"]["mean"] == pytest.approx(np.mean(overlaps))
        for role, name in [("active", "active"), ("candidate", "held")]:
            best_score = np.mean([scores[0] for _, scores in hits[name]])
            assert result[role]["mean_first_score"] == pytest.approx(best_score, rel=1e-5)
            assert result[role]["version"] == name and result[role]["median_latency_ms"] > 0
    failed = cluster.run_command("compare", "--min-overlap=0.999", expected_status=1)
    assert "mean first score" in failed.stdout and "--min-overlap is 0.999" in failed.stderr

    with BackgroundLoad(cluster, {"model-a": QUERIES[:1]}, k=50) as load:
        load.wait_for_queries(40)
    live = run_compare(cluster, "--live", "--min-overlap=0.5")
    assert live["overlap"]["mean"] == pytest.approx(overlaps[0])
    cluster.wait_for_status(lambda status: status["next"]["cpu_seconds_per_query"] > 0)
    assert run_compare(cluster)["candidate"]["node_cpu_ms_per_query"] > 0


def test_compare_pairs_the_queries_of_two_spaces(store, start_cluster, tmp_path):
    catalog = make_catalog()
    store.build_version("active", catalog)
    # Reversing the components keeps every score, in another space.
    store.build_version("held", replace(catalog, vectors=catalog.vectors[:, ::-1], space="model-b"))
    cluster = start_cluster()
    cluster.run_command("rollout", "active")
    cluster.run_command("rollout", "held", "--hold")
    unpaired = run_compare(cluster, "--limit=10", "--min-overlap=0", expected_status=1)
    assert unpaired["overlap"] == {"query_count": 0, "mean": None, "fifth_percentile": None}
    assert unpaired["active"]["query_count"] == unpaired["candidate"]["query_count"] == 10
    np.save(tmp_path / "a.npy", QUERIES)
    np.save(tmp_path / "b.npy", QUERIES[:, ::-1])
    files = [f"--queries={tmp_path}/b.npy", f"--active-queries={tmp_path}/a.npy"]
    assert run_compare(cluster, *files)["overlap"]["mean"] > 0.999
