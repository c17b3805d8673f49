"""Rollouts after a restore of the store from a backup that lacks the active version."""

import json
from dataclasses import replace

import numpy as np
import pytest
from harness import make_catalog
from harness.recovery import delete_item, list_problems, wait_for_problem
from harness.store import get_segment_path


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


def test_lost_version_is_reported_and_stops_gc_only_while_it_is_resident(store, start_cluster):
    catalog = make_catalog()
    store.build_version("v1", catalog)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    for path in {*store.path.glob("objects/*"), *store.path.glob("manifests/*")}:
        path.unlink(missing_ok=True)
    assert "the store lacks version v1" in wait_for_problem(cluster, "version_lost")
    assert "v1" in cluster.run_command("gc", f"--store={store.uri}", expected_status=1).stderr

    store.build_version("v2", catalog.perturb_shards(range(6)))
    flags = ["--accept-content-change", "--retain=0s", "--wait-for=complete"]
    cluster.run_command("rollout", "v2", *flags)
    cluster.run_command("gc", f"--store={store.uri}")
    cluster.wait_for_status(
        lambda status: "version_lost" not in [problem["name"] for problem in status["problems"]]
    )


def test_version_that_lacks_a_segment_is_reported_until_it_is_built_again(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    path = get_segment_path(store, "v1", 2)
    path.unlink()
    assert f'lacks version "v1": objects/{path.name}' in cluster.run_command("restore").stderr
    assert "the store lacks version v1" in wait_for_problem(cluster, "version_lost")
    store.build_version("v1", make_catalog())
    cluster.wait_for_status(lambda status: "version_lost" not in list_problems(status))


@pytest.mark.parametrize("other_shards", [range(6), [4]], ids=["all_shards", "one_shard"])
def test_a_lost_fingerprint_leaves_the_other_shards_compared(store, start_cluster, other_shards):
    catalog = make_catalog()
    store.build_version("v1", catalog)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    manifest = json.loads((store.path / "manifests/v1.json").read_text())
    digest = manifest["segments"][0]["fingerprint"]["digest"]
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


def test_writes_outlast_the_loss_of_the_version_on_which_they_were_made(store, start_cluster):
    catalog = make_catalog()
    store.build_version("v2", catalog.perturb_shards([2]), log_position=0)
    backup_paths = {*store.path.glob("objects/*"), *store.path.glob("manifests/*")}
    store.build_version("v1", catalog.perturb_shards(range(6), seed=2))
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    delete_item(cluster.routers[0], 0)
    for path in {*store.path.glob("objects/*"), *store.path.glob("manifests/*")} - backup_paths:
        path.unlink(missing_ok=True)
    cluster.run_command("rollout", "v2", "--accept-content-change")
    answer = cluster.search(catalog.vectors[0])
    assert answer.version == "v2" and 0 not in answer.ids
