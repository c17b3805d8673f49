"""Rollouts after a restore of the store from a backup that lacks the active version."""

import re
from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog, make_queries, wait_until
from harness.upserts import build_upsert, read_manifest, run_upsert


@pytest.mark.parametrize("keeps_first_version", [True, False])
def test_a_new_version_can_become_active(store, start_cluster, keeps_first_version):
    catalog = make_catalog()
    store.build_version("v1", catalog)
    backup_paths = set(store.path.glob("*/*")) if keeps_first_version else set()
    store.build_version("v2", catalog.perturb_shards([0]))
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "v2", "--retain=0s", "--wait-for=complete")
    for path in {*store.path.glob("objects/*"), *store.path.glob("manifests/*")} - backup_paths:
        path.unlink(missing_ok=True)

    store.build_version("v3", catalog.perturb_shards([1]))
    refusal = cluster.run_command("rollout", "v3", expected_status=1).stderr
    assert "cannot be compared" in refusal and "--accept-content-change" in refusal
    refusal = cluster.run_command("rollout", "v3", "--dry-run", expected_status=1).stderr
    assert "cannot be compared" in refusal
    if keeps_first_version:
        store.build_version("mislabelled", make_catalog(seed=1))
        arguments = ["rollout", "mislabelled", "--accept-content-change"]
        assert 'than version "v1"' in cluster.run_command(*arguments, expected_status=1).stderr
    cluster.run_command("rollout", "v3", "--accept-content-change")


@pytest.mark.parametrize("other_shards", [range(6), [4]], ids=["all_shards", "one_shard"])
def test_a_lost_fingerprint_leaves_the_other_shards_compared(store, start_cluster, other_shards):
    catalog = make_catalog()
    store.build_version("v1", catalog)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    digest = read_manifest(store, "v1")["segments"][0]["fingerprint"]["digest"]
    (store.path / "objects" / digest).unlink()

    catalog = catalog.perturb_shards(range(6))
    is_other = np.isin(catalog.shards, other_shards)[:, None]
    vectors = np.where(is_other, make_catalog(seed=1).vectors, catalog.vectors)
    store.build_version("mislabelled", replace(catalog, vectors=vectors))
    arguments = ["rollout", "mislabelled", "--accept-content-change"]
    assert "another space" in cluster.run_command(*arguments, expected_status=1).stderr
    store.build_version("v2", catalog)
    assert "cannot be compared" in cluster.run_command("rollout", "v2", expected_status=1).stderr
    cluster.run_command("rollout", "v2", "--accept-content-change")


def test_a_lost_upsert_log_is_discarded_once(store, start_cluster):
    catalog = make_catalog()
    for number in (1, 2, 3, 4):
        store.build_version(f"v{number}", catalog.perturb_shards([number]))
    backup_paths = set(store.path.glob("*/*"))
    run_upsert(store, "lost", "v1", delete_ids=np.array(catalog.ids[:1]))
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "lost", "--retain=0s", "--wait-for=complete")
    for path in {*store.path.glob("objects/*"), *store.path.glob("manifests/*")} - backup_paths:
        path.unlink(missing_ok=True)

    arguments = ["rollout", "v2", "--accept-content-change"]
    cluster.run_command(*arguments, "--discard-upserts", "--hold")
    cluster.run_command("abort")
    assert "cannot be compared" in cluster.run_command(*arguments, expected_status=1).stderr
    cluster.run_command(*arguments, "--discard-upserts")
    cluster.run_command("rollout", "v3")
    run_upsert(store, "later", "v3", delete_ids=np.array(catalog.ids[1:2]))
    cluster.run_command("rollout", "later")
    assert "would return" in cluster.run_command("rollout", "v4", expected_status=1).stderr


def test_aborted_rollout_does_not_discard_a_lost_earlier_log(store, start_cluster):
    catalog = make_catalog()
    base = store.build_version("v1", catalog)
    upsert = build_upsert(store, "u1", base, catalog.select_rows([]), catalog.ids[:1])
    for number in (2, 3, 4):
        store.build_version(f"v{number}", upsert.catalog.perturb_shards([number]))
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    for name in ["v1", "u1", "v2"]:
        cluster.run_command("rollout", name)
    digest = read_manifest(store, "u1")["upsert_history"]["sample"]["digest"]
    (store.path / "objects" / digest).unlink()
    cluster.run_command("rollout", "v3", "--hold", "--discard-upserts")
    cluster.run_command("abort")
    assert "cannot be compared" in cluster.run_command("rollout", "v1", expected_status=1).stderr
    cluster.run_command("rollout", "v3", "--hold")
    cluster.run_command("activate", "v3", "--discard-upserts")
    cluster.run_command("rollout", "v4")


def test_rollback_from_an_upsert_that_no_node_can_load(store, start_cluster):
    store.build_version("v1", make_catalog())
    backup_paths = set(store.path.glob("objects/*"))
    run_upsert(store, "lost", "v1", delete_ids=np.array(make_catalog().ids[:1]))
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "lost", "--retain=1h")
    for server in cluster.servers:
        server.erase_data()
    for path in set(store.path.glob("objects/*")) - backup_paths:
        path.unlink(missing_ok=True)
    cluster.wait_for_status(lambda status: not any(node["live"] for node in status["nodes"]))
    for server in cluster.servers:
        server.restart(wait_until_ready=False)
    cluster.wait_for_status(lambda status: all(node["live"] for node in status["nodes"]))
    cluster.run_command("rollback", "--from=lost")
    answer = wait_until(lambda: cluster.try_search(make_queries(1)[0]), "an answer")
    assert answer.version == "v1"


def test_gc_ignores_a_lost_part_of_a_withdrawn_log(store, start_cluster):
    catalog = make_catalog(40_000, dimension=4)
    store.build_version("v1", catalog)
    store.build_version("v2", catalog.perturb_shards([0]))
    run_upsert(
        store,
        "large",
        "v1",
        delete_ids=catalog.ids[:1],
        ids=catalog.ids[1:9000],
        tags=[["sold"]] * 8999,
    )
    head_digest = read_manifest(store, "large")["upsert_history"]["sample"]["digest"]
    part_digest = re.search(rb"[0-9a-f]{64}", (store.path / "objects" / head_digest).read_bytes())[
        0
    ]
    cluster = start_cluster()
    for command in ["rollout v1", "rollout large", "rollback", "rollout v2"]:
        cluster.run_command(*command.split())
    (store.path / "objects" / part_digest.decode()).unlink()
    store.build_version("v3", catalog.perturb_shards([1]))
    cluster.run_command("rollout", "v3", "--discard-upserts")
    output = cluster.run_command("gc", "--store", store.uri, "--min-age=0s").stdout
    assert 'deleted version "large"' in output
    assert (store.path / "objects" / head_digest).exists()
