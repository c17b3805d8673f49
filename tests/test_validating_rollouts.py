"""Commands that meet a rollout before its admission."""

import signal

import pytest
from harness import make_catalog, wait_until
from harness.blocked_reads import BlockedFile, get_manifest_blob_path
from harness.known_issues import check_guarantee, mark_known_issue
from harness.upserts import build_upsert
from test_rollouts import get_segment_path


def start_cluster_with_two_spaces(store, start_cluster):
    """v2 is active, and a rollout of v3 validates until v1 is idle."""
    for number in (1, 2, 3):
        store.build_version(f"v{number}", make_catalog(seed=number, space=f"model-{number}"))
    flags = ["--idle-period=1h"]
    cluster = start_cluster(nodes=1, replicas=1, routers=1, controller_flag=flags)
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "v2", "--retain=1h")
    return cluster


def start_validation(cluster):
    rollout = cluster.start_command("rollout", "v3")
    cluster.wait_for_phase("validating")
    return rollout


def assert_rollback_is_refused(cluster):
    error = cluster.run_command("rollback", expected_status=1).stderr
    assert "the rollout of version v3 failed" in error
    assert cluster.get_status()["active"]["version"] == "v2"


def test_rollback_is_refused_after_an_interrupted_validation(store, start_cluster):
    cluster = start_cluster_with_two_spaces(store, start_cluster)
    with BlockedFile(get_segment_path(store, "v3", 0, "ids")):
        rollout = start_validation(cluster)
        rollout.send_signal(signal.SIGTERM)
        rollout.communicate()
        assert_rollback_is_refused(cluster)
    wait_until(lambda: cluster.get_status()["rollout"]["phase"] != "validating", "the refusal")
    cluster.run_command("retire")
    cluster.run_command("rollout", "v3")
    cluster.run_command("rollback")

    cluster.run_command("retire")
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "v2", "--retain=1h")
    rollout = start_validation(cluster)
    rollout.send_signal(signal.SIGTERM)
    rollout.communicate()
    wait_until(lambda: cluster.get_status()["rollout"]["phase"] != "validating", "the cancellation")
    assert_rollback_is_refused(cluster)


def test_abort_ends_a_validation(store, start_cluster):
    cluster = start_cluster_with_two_spaces(store, start_cluster)
    for arguments in (["abort"], ["abort", "v3"]):
        rollout = start_validation(cluster)
        cluster.run_command(*arguments)
        assert cluster.get_status()["rollout"]["phase"] == "aborted"
        assert "aborted" in rollout.communicate(timeout=120)[1]
        assert rollout.returncode == 1
        assert_rollback_is_refused(cluster)
    cluster.run_command("retire")
    cluster.run_command("rollout", "v3")


def test_aborted_validation_of_an_upsert_is_no_full_rollout(store, start_cluster):
    base = store.build_version("v1", make_catalog(seed=1))
    for number in (1, 2):
        build_upsert(
            store, f"u{number}", base, base.catalog.select_rows([]), [base.catalog.ids[number]]
        )
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    with BlockedFile(get_manifest_blob_path(store, "v1")):
        rollout = cluster.start_command("rollout", "u1")
        wait_until(lambda: cluster.get_status()["rollout"].get("upsert"), "the manifest of u1")
        cluster.run_command("abort", "u1")
    rollout.communicate(timeout=120)
    assert cluster.get_status()["full_rollout"]["version"] == "v1"
    cluster.run_command("rollout", "u2")
    cluster.run_command("rollback")
    assert cluster.get_status()["active"]["version"] == "v1"


@pytest.mark.slow
@mark_known_issue("staging any other version frees the previous one")
def test_upsert_of_the_previous_version_is_admitted_while_that_is_in_use(store, start_cluster):
    cluster = start_cluster_with_two_spaces(store, start_cluster)
    base = store.versions["v1"]
    build_upsert(store, "u1", base, base.catalog.select_rows([]), [7])
    arguments = ["rollout", "u1", "--force", "--accept-content-change"]
    commands = [cluster.start_command(*arguments, *flags) for flags in (["--dry-run"], [])]
    errors = [command.communicate(timeout=180)[1] for command in commands]
    plan, rollout = commands
    assert plan.returncode == rollout.returncode
    assert rollout.returncode == 0 or all("rollback --past-upserts" in error for error in errors)
    check_guarantee(rollout.returncode == 0, "the rollout of u1 is busy")
