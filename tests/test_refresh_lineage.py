"""Rollouts and rollbacks that name a base of the active version, or a name that gc has freed."""

import pytest
from harness.commands import run_commands, run_refused_command
from harness.item_model import SHARD_COUNT, make_item_model


@pytest.fixture
def model():
    return make_item_model(300, has_string_ids=True)


@pytest.fixture
def cluster(store, start_cluster, model):
    for name in ["sunday", "monday"]:
        model.build_export(store, name)
    cluster = start_cluster(servers=1, replicas=1)
    run_commands(cluster, "rollout sunday", "rollout monday")
    return cluster


def build_refreshes(store, model, base, *names):
    for shard, name in enumerate(names):
        model.build_export(store, name, base=base, refresh_shards=[shard])
        base = name


def get_active_name(cluster):
    return cluster.get_status()["active"]["version"]


def test_repeated_rollout_succeeds_and_keeps_later_refreshes(cluster, store, model):
    build_refreshes(store, model, "monday", "r1", "r2", "r3")
    run_commands(cluster, "rollout r1", "rollout r2", "rollout r3 --hold")
    epoch = cluster.get_status()["epoch"]
    for command in ["r2", "r1", "monday", "monday --force", "monday --wait-for=complete"]:
        assert "nothing changed" in cluster.run_command("rollout", *command.split()).stdout
    status = cluster.get_status()
    assert (status["epoch"], status["rollout"]["version"]) == (epoch, "r3")
    run_commands(cluster, "activate r3", "rollout r1")
    assert get_active_name(cluster) == "r3"
    cluster.run_command("rollback", "--to", "monday")
    assert get_active_name(cluster) == "monday"


def test_repeated_rollout_succeeds_for_a_version_that_the_store_has_lost(cluster, store, model):
    build_refreshes(store, model, "monday", "r1")
    cluster.run_command("rollout", "r1")
    for name in ["monday", "r1"]:
        (store.path / f"manifests/{name}.json").unlink()
        cluster.run_command("rollout", name)
    assert get_active_name(cluster) == "r1"


@pytest.mark.parametrize("skipped_name", ["r1", "r2"])
def test_rollback_withdraws_a_refresh_that_was_skipped(cluster, store, model, skipped_name):
    build_refreshes(store, model, "monday", "r1", "r2", "r3")
    cluster.run_command("rollout", "r3", "--force")
    assert "recently active" in run_refused_command(cluster, "rollback", "--to", skipped_name)
    cluster.run_command("rollback", "--from", skipped_name)
    assert get_active_name(cluster) == "monday"


def test_rollback_does_not_activate_a_rejected_base(cluster, store, model):
    make_item_model(30, has_string_ids=True).build_export(store, "truncated")
    assert "content" in run_refused_command(cluster, "rollout", "truncated")
    model.build_export(store, "repaired", base="truncated", refresh_shards=range(SHARD_COUNT))
    cluster.run_command("rollout", "repaired", "--force")
    assert "recently active" in run_refused_command(cluster, "rollback", "--to", "truncated")
    cluster.run_command("rollback", "--from", "truncated")
    assert get_active_name(cluster) == "monday"


def test_rollback_identifies_an_old_version_by_its_digest(cluster, store, model):
    for day in range(11):
        model.build_export(store, f"day-{day}")
        cluster.run_command("rollout", f"day-{day}")
    cluster.run_command("gc", f"--store={store.uri}", "--min-age=0s", "--keep=monday")
    make_item_model(30, has_string_ids=True).build_export(store, "sunday")
    assert "not the one that was active" in run_refused_command(
        cluster, "rollback", "--to", "sunday"
    )
    cluster.run_command("rollback", "--to", "monday")
    model.check_cluster(cluster, "monday")
