"""Commands that meet a rollout before its admission."""

import signal

import pytest
from harness import make_catalog, wait_until
from harness.admin import call_admin_service
from harness.blocked_reads import BlockedFile
from harness.store import get_segment_path
from harness.write_calls import write_changes
from lockstep.v1.admin_pb2 import StartRolloutRequest


def start_cluster_with_two_spaces(store, start_cluster):
    """v2 is active, and a rollout of v3 validates until v1 is idle."""
    for number in (1, 2, 3):
        store.build_version(
            f"v{number}", make_catalog(seed=number, space=f"model-{number}"), log_position=0
        )
    flags = ["--idle-period=1h"]
    cluster = start_cluster(nodes=1, replicas=1, routers=1, controller_flag=flags)
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "v2", "--retain=1h")
    return cluster


def start_validation(cluster):
    rollout = cluster.start_command("rollout", "v3")
    cluster.wait_for_phase("validating")
    return rollout


def assert_rollback_keeps_the_active_version(cluster):
    assert "the active version is v2" in cluster.run_command("rollback", "--from", "v3").stdout
    assert cluster.get_status()["active"]["version"] == "v2"


def test_rollback_keeps_the_active_version_after_an_interrupted_validation(store, start_cluster):
    cluster = start_cluster_with_two_spaces(store, start_cluster)
    with BlockedFile(get_segment_path(store, "v3", 0, "ids")):
        rollout = start_validation(cluster)
        rollout.send_signal(signal.SIGTERM)
        rollout.communicate()
        assert_rollback_keeps_the_active_version(cluster)
    wait_until(lambda: cluster.get_status()["rollout"]["phase"] != "validating", "the refusal")
    cluster.run_command("retire")
    cluster.run_command("rollout", "v3")
    cluster.run_command("rollback", "--from", "v3")

    cluster.run_command("retire")
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "v2", "--retain=1h")
    rollout = start_validation(cluster)
    rollout.send_signal(signal.SIGTERM)
    rollout.communicate()
    wait_until(lambda: cluster.get_status()["rollout"]["phase"] != "validating", "the cancellation")
    assert_rollback_keeps_the_active_version(cluster)


def test_abort_and_rollback_end_a_validation(store, start_cluster):
    cluster = start_cluster_with_two_spaces(store, start_cluster)
    for arguments in (["abort", "v3"], ["rollback", "--from", "v3"]):
        rollout = start_validation(cluster)
        cluster.run_command(*arguments)
        assert cluster.get_status()["rollout"]["phase"] == "aborted"
        assert "aborted" in rollout.communicate(timeout=120)[1]
        assert rollout.returncode == 1
        assert_rollback_keeps_the_active_version(cluster)
    cluster.run_command("retire")
    cluster.run_command("rollout", "v3")


def test_write_during_a_validation_reaches_the_previous_version_too(store, start_cluster):
    cluster = start_cluster_with_two_spaces(store, start_cluster)
    with start_validation(cluster) as rollout:
        write_changes(cluster, {"delete": {"id": "7"}})
        cluster.run_command("abort", "v3")
        assert rollout.wait(timeout=120) == 1
    for number in (1, 2):
        query = store.versions[f"v{number}"].catalog.vectors[7]
        answer = cluster.search(query, k=1000, space=f"model-{number}")
        assert answer.version == f"v{number}" and 7 not in answer.ids


@pytest.mark.parametrize("command", ["rollback --from v3", "alias delete trial"])
def test_command_ends_a_validation_that_the_last_leader_began(store, start_cluster, command):
    """The client repeats its request with the new leader only after the command."""
    for number in (1, 2, 3):
        store.build_version(f"v{number}", make_catalog(seed=number, space=f"model-{number}"))
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "v2", "--alias=trial")
    request = StartRolloutRequest(version="v3", alias="trial", header={"request_id": "first"})
    channel = cluster.controllers[0].get_channel()
    start_rollout = channel.unary_unary("/lockstep.v1.AdminService/StartRollout")
    with BlockedFile(get_segment_path(store, "v3", 0, "ids")):
        first_call = start_rollout.future(request.SerializeToString())
        cluster.wait_for_status(
            lambda status: status["aliases"][1]["rollout"]["phase"] == "validating"
        )
        cluster.controllers[0].kill()
        assert first_call.exception()
    cluster.controllers[0].restart()
    cluster.run_command(*command.split())
    call_admin_service(cluster, "StartRollout", request)
    assert [entry["version"] for entry in cluster.get_status()["history"]] == ["v1", "v2"]
    assert not any(alias["next"] for alias in cluster.get_status()["aliases"])
    cluster.run_command("rollout", "v3", "--alias=trial")
