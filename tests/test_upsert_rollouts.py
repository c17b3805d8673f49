"""Upserts on a running cluster: memory, rollbacks, other rollouts, failures and gc."""

from dataclasses import replace

import pytest
from harness import BackgroundLoad, check_answer, make_catalog, make_queries, wait_until
from harness.replicas import has_replica_count
from harness.upserts import build_upsert, draw_changes, list_deltas, read_manifest

QUERIES = {"model-a": make_queries(20), "model-b": make_queries(20, seed=1001)}


@pytest.fixture
def base(store):
    return store.build_version("v1", make_catalog(12_000))


def build_changes(store, name, base, replaced_count=200, **flags):
    changes = draw_changes(base.catalog, len(store.versions), replaced_count, 20, 20)
    return build_upsert(store, name, base, *changes, **flags)


def roll_out_changes(cluster, name, base, replaced_count=200, flags=()):
    version = build_changes(cluster.store, name, base, replaced_count)
    cluster.run_command("rollout", name, *flags)
    check_served(cluster, version)
    return version


def check_served(cluster, version):
    space = version.catalog.space
    query = QUERIES[space][0]
    check_answer(cluster.search(query, 300, space=space), version, query, 300)


def count_fetches(cluster):
    return sum(node["fetched_segment_count"] for node in cluster.get_status()["nodes"])


def test_upsert_shares_memory_and_is_rolled_back_without_a_fetch(base, start_cluster):
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    steady_bytes = cluster.get_status()["active"]["index_bytes"]
    with BackgroundLoad(cluster, QUERIES, k=300) as load:
        first = roll_out_changes(cluster, "u1", base)
        roll_out_changes(cluster, "u2", first)
        status = cluster.get_status()
        assert status["previous"]["version"] == "u1"
        assert 0 < status["active"]["delta_bytes"] < 0.1 * steady_bytes
        assert (
            max(node["peak_index_bytes"] for node in status["nodes"])
            == status["active"]["index_bytes"]
        )
        query = QUERIES["model-a"][0]
        check_answer(cluster.search(query, 300, version="u1"), first, query, 300)
        fetch_count = count_fetches(cluster)
        cluster.run_command("rollback")
        check_served(cluster, first)
        cluster.run_command("retire")
        assert count_fetches(cluster) == fetch_count
        cluster.run_command("rollback", "--from=u1")
        load.wait_for_queries()
    assert load.check_answers() == {"v1", "u1", "u2"}
    assert count_fetches(cluster) == fetch_count


def test_upserts_go_on_while_a_full_version_is_held(store, base, start_cluster):
    nightly = store.build_version("v2", make_catalog(12_000, seed=1, space="model-b"))
    cluster = start_cluster(nodes=6)
    cluster.run_command("rollout", "v1")
    with BackgroundLoad(cluster, QUERIES, k=300) as load:
        cluster.run_command("rollout", "v2", "--hold")
        version = base
        for step in range(4):
            version = roll_out_changes(cluster, f"u{step}", version, 800)
        assert read_manifest(store, version.name)["upsert"]["merged_shards"]
        status = cluster.get_status()
        assert (status["next"]["version"], status["rollout"]["phase"]) == ("v2", "staged")

        caught_up = build_changes(store, "v2-u1", nightly)
        assert "use --hold" in cluster.run_command("rollout", "v2-u1", expected_status=1).stderr
        cluster.run_command("rollout", "v2-u1", "--hold")
        cluster.run_command("activate", "v2-u1", "--discard-upserts")
        check_served(cluster, caught_up)
        check_served(cluster, version)
        build_changes(store, "stale", version)
        assert (
            "not the active version"
            in cluster.run_command("rollout", "stale", expected_status=1).stderr
        )
        load.wait_for_queries()
    assert load.check_answers() >= {"v1", "u3", "v2-u1"}


@pytest.mark.parametrize("retain", ["0s", "1h"])
def test_upserts_keep_the_rollback_of_the_last_full_rollout(store, base, start_cluster, retain):
    version = store.build_version("v2", make_catalog(12_000, seed=1, space="model-b"))
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    yesterday = roll_out_changes(cluster, "v1-u1", base)
    wait_for = "complete" if retain == "0s" else "active"
    cluster.run_command(
        "rollout", "v2", f"--retain={retain}", f"--wait-for={wait_for}", "--discard-upserts"
    )
    for step in range(4):
        version = roll_out_changes(cluster, f"v2-u{step}", version, 800)
    if retain == "1h":
        check_served(cluster, yesterday)

    cluster.run_command("gc", f"--store={store.uri}", "--min-age=0s")
    assert sorted(path.stem for path in store.path.glob("manifests/*")) == [
        "v1-u1",
        "v2-u2",
        "v2-u3",
    ]
    fetch_count = count_fetches(cluster)
    cluster.run_command("rollback", "--past-upserts", "--discard-upserts")
    check_served(cluster, yesterday)
    assert cluster.get_status()["active"]["version"] == "v1-u1"
    assert count_fetches(cluster) == fetch_count
    roll_out_changes(cluster, "v1-u2", yesterday, 3000, ["--accept-content-change"])


def test_full_rollout_fits_beside_the_deltas_of_many_upserts(store, start_cluster):
    """Small deltas have a large overhead, so the catalog cannot be much smaller."""
    catalog = make_catalog(96_000, 128, shard_count=48, shards=None)
    version = store.build_version("v1", catalog)
    store.build_version("v2", replace(catalog, space="model-b"))
    segments = read_manifest(store, "v1")["segments"]
    limit_bytes = int(1.4 * sum(int(segment["blob"]["size_bytes"]) for segment in segments))
    for step in range(12):
        version = build_changes(store, f"u{step}", version, 1880)
    cluster = start_cluster(index_memory_limit=limit_bytes)
    cluster.run_command("rollout", version.name, "--force", "--wait-for=complete")
    cluster.run_command("rollout", "v2", "--discard-upserts")


def test_upsert_that_cannot_fit_is_refused_with_the_shortfall(store, base, start_cluster):
    segments = read_manifest(store, "v1")["segments"]
    limit_bytes = int(1.06 * sum(int(segment["blob"]["size_bytes"]) for segment in segments))
    cluster = start_cluster(index_memory_limit=limit_bytes)
    cluster.run_command("rollout", "v1")
    version = roll_out_changes(cluster, "small", base, 100)
    build_changes(store, "large", version, 1000, max_merged_shards=0)
    assert "shortfall is" in cluster.run_command("rollout", "large", expected_status=1).stderr
    check_served(cluster, version)
    assert has_replica_count(cluster.get_status())


@pytest.mark.parametrize("part", ["blob", "ids", "fingerprint"])
def test_corrupt_delta_is_rejected(store, base, start_cluster, part):
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    build_changes(store, "u1", base)
    path = store.path / "objects" / list_deltas(read_manifest(store, "u1"))[2][0][part]["digest"]
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    refusal = cluster.run_command("rollout", "u1", expected_status=1).stderr
    assert "shard 2" in refusal and "checksum" in refusal
    check_served(cluster, base)
    roll_out_changes(cluster, "u2", base)


def test_upsert_that_loses_much_of_the_catalog_is_rejected(store, base, start_cluster):
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    build_upsert(store, "lost", base, *draw_changes(base.catalog, 0, 0, deleted_count=5000))
    build_upsert(store, "garbled", base, *draw_changes(base.catalog, 0, 5000), max_merged_shards=0)
    for name, check in [("lost", "lost_items"), ("garbled", "changed_vectors")]:
        assert check in cluster.run_command("rollout", name, expected_status=1).stderr
    check_served(cluster, base)


def test_node_that_missed_upserts_returns_empty_and_serves_them(base, start_cluster):
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    with BackgroundLoad(cluster, QUERIES, k=300) as load:
        version = roll_out_changes(cluster, "u0", base)
        cluster.nodes[0].erase_data()
        for step in range(1, 4):
            version = roll_out_changes(cluster, f"u{step}", version, 800)
        cluster.nodes[0].restart()
        cluster.run_command("retire")
        cluster.wait_for_status(has_replica_count)
    load.check_answers()
    for node in cluster.nodes[1:]:
        node.kill()
    wait_until(lambda: cluster.try_search(QUERIES["model-a"][0]), "an answer from one node")
    check_served(cluster, version)
