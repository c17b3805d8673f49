"""Repeating a command, or running it after another operator's, activates no unintended version."""

import pytest
from harness import make_catalog, wait_until
from harness.commands import run_refused_command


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


def test_second_rollback_changes_nothing(cluster):
    assert "v1: active, epoch 3" in cluster.run_command("rollback", "--from", "v2").stdout
    assert "the active version is v1" in cluster.run_command("rollback", "--from", "v2").stdout
    run_refused_command(cluster, "rollback", "--from", "")
    assert get_activation(cluster) == ("v1", 3)
    cluster.run_command("rollback", "--from", "v1")
    assert get_activation(cluster) == ("v2", 4)


@pytest.mark.parametrize("version", ["truncated", "never-built"])
def test_rollback_after_a_failed_rollout_keeps_the_active_version(cluster, store, version):
    store.build_version("truncated", make_catalog(100))
    run_refused_command(cluster, "rollout", version)
    cluster.controllers[0].restart()
    assert "nothing changed" in cluster.run_command("rollback", "--from", version).stdout
    assert get_activation(cluster) == ("v2", 2)
    cluster.run_command("rollout", "v3")
    cluster.run_command("rollback", "--from", "v3")
    assert get_activation(cluster) == ("v2", 4)


def test_activate_releases_only_the_intended_version(cluster):
    cluster.run_command("rollout", "v3", "--hold")
    cluster.run_command("abort", "v3")
    cluster.run_command("rollout", "v4", "--hold")
    assert "activate v4" in cluster.run_command("activate", expected_status=2).stderr
    assert "the held version is v4" in run_refused_command(cluster, "activate", "v3")
    assert get_activation(cluster) == ("v2", 2)
    cluster.run_command("activate", "v4")
    # A retried job succeeds, and activates nothing.
    cluster.run_command("activate", "v4")
    run_refused_command(cluster, "activate", "v3")
    assert get_activation(cluster) == ("v4", 3)


def restart_with_flags(process, **flags):
    process.terminate()
    for flag, value in flags.items():
        process.argv = [item for item in process.argv if not item.startswith(f"--{flag}=")]
        process.argv.append(f"--{flag}={value}")
    process.restart(wait_until_ready=False)


def test_activation_waits_for_each_of_two_routers_with_one_name(cluster):
    first, second = cluster.routers
    restart_with_flags(second, name=first.name)
    cluster.wait_for_status(lambda status: len(status["routers"]) == 2)
    for router, version in [(first, "v2"), (second, "v1")]:
        router.pause()
        cluster.run_command("rollback", "--from", version)
        # Only the expiry of the paused router's lease lets the command return.
        assert len(cluster.get_status()["routers"]) == 1
        router.resume()
        cluster.wait_for_status(lambda status: len(status["routers"]) == 2)


def test_second_node_with_one_name_waits_for_the_first_to_stop(cluster):
    first, second = cluster.nodes[:2]
    restart_with_flags(second, name=first.name, zone="other")
    wait_until(lambda: "another node has the name" in second.read_log(), "the error")
    assert "other" not in {node["zone"] for node in cluster.get_status()["nodes"]}
    first.kill()
    cluster.wait_for_status(lambda status: "other" in {node["zone"] for node in status["nodes"]})
