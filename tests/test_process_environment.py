"""Variables that a container platform sets, and users' text in logs and in `status`."""

from harness import run_lockstep, wait_until

FORGED_LINE = "\n2027-01-01T00:00:00.000Z error forged"


def test_kubernetes_service_variables_are_not_flags(tmp_path):
    arguments = ["router", f"--data-directory={tmp_path}", f"--store={tmp_path}"]
    for value, is_ignored in [("tcp://127.0.0.1:7100", True), ("no port", False)]:
        result = run_lockstep(
            *arguments,
            "--etcd-endpoints=malformed",
            environment={"LOCKSTEP_GRPC_PORT": value},
            expected_status=None,
        )
        assert ("--etcd-endpoints" if is_ignored else "--grpc-port") in result.stderr


def test_names_cannot_forge_lines_or_drive_the_terminal(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1)
    node = cluster.nodes[0]
    argv = [flag for flag in node.argv if not flag.startswith(("--name", "--zone"))]
    for flag, status in [("--name", 1), ("--zone", 2)]:
        result = run_lockstep(*argv[1:], f"{flag}=a{FORGED_LINE}", expected_status=status)
        assert "without control characters" in result.stderr

    node.argv = [*argv, "--name=node\u009b2J", "--zone=zone\u202e"]
    node.erase_data()
    node.restart()
    wait_until(lambda: r"node\u{9b}2J  zone\u{202e}" in cluster.run_command("status").stdout)
    cluster.run_command("rollout", f"v1{FORGED_LINE}", expected_status=1)
    for process in (node, *cluster.controllers):
        assert FORGED_LINE not in process.read_log()
        assert "\u009b" not in process.read_log()
