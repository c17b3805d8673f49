"""Repeating a command, or running it after another operator's, activates no unintended version."""

import pytest
from harness import make_catalog


@pytest.fixture
def cluster(store, start_cluster):
    for seed, name in enumerate(["v1", "v2", "v3", "v4"]):
        store.build_version(name, make_catalog().perturb_shards([0], seed))
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "v2")
    return cluster


def get_activation(cluster):
    status = cluster.get_status()
    return status["active"]["version"], status["epoch"]


def run_refused(cluster, *arguments):
    return cluster.run_command(*arguments, expected_status=1).stderr


def test_second_rollback_changes_nothing(cluster):
    for _ in range(2):
        assert "v1: active, epoch 3" in cluster.run_command("rollback").stdout
    assert "the active version is v1" in run_refused(cluster, "rollback", "--from", "v2")
    assert "the active version is v1" in run_refused(cluster, "rollback", "--from", "")
    assert get_activation(cluster) == ("v1", 3)
    cluster.run_command("rollback", "--from", "v1")
    assert get_activation(cluster) == ("v2", 4)


@pytest.mark.parametrize("version", ["truncated", "never-built"])
def test_rollback_after_a_failed_rollout_keeps_the_active_version(cluster, store, version):
    store.build_version("truncated", make_catalog(100))
    run_refused(cluster, "rollout", version)
    cluster.controllers[0].restart()
    assert "rollback --from v2" in run_refused(cluster, "rollback")
    assert get_activation(cluster) == ("v2", 2)
    cluster.run_command("rollout", "v3")
    cluster.run_command("rollback")
    assert get_activation(cluster) == ("v2", 4)


def test_activate_releases_only_the_intended_version(cluster):
    cluster.run_command("rollout", "v3", "--hold")
    cluster.run_command("abort")
    cluster.run_command("rollout", "v4", "--hold")
    assert "activate v4" in run_refused(cluster, "activate")
    assert "the held version is v4" in run_refused(cluster, "activate", "v3")
    assert get_activation(cluster) == ("v2", 2)
    cluster.run_command("activate", "v4")
    run_refused(cluster, "activate", "v4")
    assert get_activation(cluster) == ("v4", 3)
