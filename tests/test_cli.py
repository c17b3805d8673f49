"""Exit statuses, flag sources and the output of the admin commands."""

import json
import subprocess
import threading

import pytest
from harness import make_catalog, run_lockstep
from harness.servers import reserve_address
from harness.store import read_manifest


@pytest.fixture(scope="module")
def active_cluster(start_module_cluster):
    """Tests that use it change nothing."""
    cluster = start_module_cluster()
    cluster.store.build_version("v1", make_catalog())
    cluster.store.build_version("v2", make_catalog(seed=1, space="model-b"))
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    return cluster


@pytest.mark.parametrize(
    "command_line",
    [
        "",
        "unknown",
        "status",
        "status --cluster=c --unknown",
        "rollout --cluster=c",
        "rollout v1 --cluster=c --wait-for=never",
        "rollout v1 --cluster=c --retain=soon",
        "rollout v1 --cluster=c --max-missing-vectors=-1",
        "rollback",
        "up --store=s",
        "up --directory=d",
        "up --directory=d --store=s --nodes=0",
        "up --directory=d --store=s --nodes=-1",
        "up --directory=d --store=s --index-memory-limit=large",
    ],
)
def test_bad_usage_exits_with_2(command_line, tmp_path):
    assert run_lockstep(*command_line.split(), cwd=tmp_path, expected_status=2).stderr
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    "arguments", ["", "clear", "add", "add x", "add 1.5", f"add {2**64}", "list 1"]
)
def test_bad_blocklist_usage_exits_with_2(active_cluster, arguments):
    active_cluster.run_command("blocklist", *arguments.split(), expected_status=2)


@pytest.mark.parametrize(
    ("command_line", "expected_message"),
    [
        ("rollout absent", "absent"),
        ("activate v2", "rollout"),
        ("abort v2", "rollout"),
        ("rollback --from v1", "no other version"),
        ("drain-node absent", "absent"),
        ("remove-node node-0", "node-0"),
    ],
)
def test_refusal_exits_with_1(active_cluster, command_line, expected_message):
    result = active_cluster.run_command(*command_line.split(), expected_status=1)
    assert expected_message in result.stderr
    assert result.stdout == ""


def test_unreachable_controllers_exit_with_1():
    with reserve_address() as address:
        flags = ["--controller-addresses", address, "--controller-timeout=100ms"]
        assert address in run_lockstep("status", *flags, expected_status=1).stderr


def test_status_json_has_numbers_nulls_and_lowercase_states(active_cluster):
    status = active_cluster.get_status()
    assert (status["epoch"], status["previous"]) == (1, None)
    assert status["active"].items() >= {"version": "v1", "space": "model-a"}.items()
    expected_rollout = {"version": "v1", "phase": "complete", "waiting_for": ""}
    assert status["rollout"].items() >= expected_rollout.items()
    assert status["log_position"] > 0 and status["active"]["missing_vector_count"] == 0
    for node in status["nodes"]:
        assert node["log_disk_bytes"] > 0
        assert node["live"] is True
        assert 0 < node["index_bytes"] <= node["peak_index_bytes"]
        replicas = [(r["version"], r["shard"], r["state"]) for r in node["replicas"]]
        assert sorted(replicas) == [("v1", shard, "serving") for shard in range(6)]


def test_status_text_and_watch(active_cluster):
    assert "6 v1 serving" in active_cluster.run_command("status").stdout
    with active_cluster.start_command("status", "--watch", "--json") as watcher:
        epochs = [json.loads(watcher.stdout.readline())["epoch"] for _ in range(2)]
        watcher.terminate()
    assert epochs == [1, 1]


def test_dry_run_prints_waves_and_peaks_and_changes_nothing(active_cluster):
    output = active_cluster.run_command("rollout", "v2", "--dry-run").stdout
    assert all(text in output for text in ["WAVE", "PEAK", "node-0", "node-1", "node-2"])
    plan = json.loads(active_cluster.run_command("rollout", "v2", "--dry-run", "--json").stdout)
    assert all(node["peak_index_bytes"] > node["index_bytes"] for node in plan["nodes"])
    assert active_cluster.get_status()["rollout"]["version"] == "v1"


def test_addresses_replace_the_cluster_file(active_cluster):
    with reserve_address() as unreachable_address:
        addresses = f"{unreachable_address},{active_cluster.controllers[0].grpc_address}"
        assert run_lockstep("blocklist", "--controller-addresses", addresses, "list").stdout == ""


def test_flags_come_from_variables(active_cluster):
    variables = {"LOCKSTEP_CLUSTER": str(active_cluster.cluster_file), "LOCKSTEP_JSON": "true"}
    assert json.loads(run_lockstep("status", environment=variables).stdout)["epoch"] == 1


@pytest.mark.parametrize("newline", ["\n", "\r\n"])
def test_flags_come_from_a_config_file(active_cluster, tmp_path, newline):
    lines = [f'cluster = "{active_cluster.cluster_file}"', "nodes = 3", "[status]", "json = true"]
    config = tmp_path / "lockstep.toml"
    config.write_bytes(newline.join([*lines, ""]).encode())
    assert json.loads(run_lockstep("status", "--config", config).stdout)["epoch"] == 1
    assert run_lockstep("--config", config, "history").stdout.startswith("EPOCH")


def test_flag_precedes_variable_which_precedes_config_file(tmp_path):
    (tmp_path / "config").write_text("cluster = from-config\n")
    variables = {"LOCKSTEP_CLUSTER": "from-variable"}

    def get_error(*flags, environment=None):
        options = {"environment": environment, "cwd": tmp_path, "expected_status": 1}
        return run_lockstep("status", "--config=config", *flags, **options).stderr

    assert "from-config" in get_error()
    assert "from-variable" in get_error(environment=variables)
    assert "from-flag" in get_error("--cluster=from-flag", environment=variables)


@pytest.mark.parametrize(
    "text",
    [
        'cluster = "a #1"',
        "\ufeffcluster = 'a #1' # the first\n",
        '# it\'s old\r[status]\rcluster = "a #1"\r',
        '[ status ] # only this command\n; it\'s INI\ncluster = "a #1"\n',
        'cluster = [ # one\n  # "b",\n  "a #1", # [two]\n]\n',
    ],
)
def test_config_file_may_have_comments_and_any_line_ends(tmp_path, text):
    (tmp_path / "config").write_bytes(text.encode())
    (tmp_path / "a #1").write_text("not JSON")
    error = run_lockstep("status", "--config=config", cwd=tmp_path, expected_status=1).stderr
    assert "a #1" in error and "No such file" not in error


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ('cluster = \u00a0"a"', "non-ASCII"),
        ("cluster = \u201ca\u201d", "non-ASCII"),
        ('cluster = "a', "string"),
        ('cluster = "C:\\data"', "escape"),
        ('cluster = ["a" "b"]', "array"),
    ],
)
def test_malformed_config_line_is_named(tmp_path, line, cause):
    (tmp_path / "config").write_bytes(f"# comment\n{line}\n".encode())
    error = run_lockstep("status", "--config=config", cwd=tmp_path, expected_status=2).stderr
    assert "line 2" in error and cause in error


def test_unknown_config_key_exits_with_2(tmp_path):
    (tmp_path / "config").write_text("clutser = cluster.json\n")
    result = run_lockstep("status", "--config=config", cwd=tmp_path, expected_status=2)
    assert "clutser" in result.stderr


def test_commands_of_a_version_life_cycle(store, start_cluster):
    for seed, name in enumerate(["v1", "v2", "v3"]):
        store.build_version(name, make_catalog(seed=seed, space=f"model-{name}"))
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    cluster.run_command("retire")
    assert "v3: staged" in cluster.run_command("rollout", "v3", "--hold").stdout
    assert "v3" in cluster.run_command("rollout", "v2", expected_status=75).stderr
    cluster.run_command("abort", "v3")
    cluster.run_command("rollout", "v2", "--hold")
    assert "v2: active, epoch 2" in cluster.run_command("activate", "v2").stdout
    assert "v1: active, epoch 3" in cluster.run_command("rollback", "--from", "v2").stdout
    assert cluster.get_status()["previous"]["version"] == "v2"
    cluster.run_command("retire")
    assert cluster.get_status()["previous"] is None
    history = json.loads(cluster.run_command("history", "--json").stdout)
    assert [(entry["epoch"], entry["version"], entry["rollback"]) for entry in history] == [
        (1, "v1", False),
        (2, "v2", False),
        (3, "v1", True),
    ]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_waiting_rollout_survives_a_controller_change(store, start_cluster, fault):
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog(seed=1, space="model-b"))
    cluster = start_cluster(controllers=2)
    cluster.run_command("rollout", "v1")
    with cluster.start_command("rollout", "v2", "--retain=1h", "--wait-for=complete") as rollout:
        assert any("v2: active" in line for line in rollout.stderr)
        getattr(cluster.get_leader(), fault)()
        cluster.run_command("retire")
        output, progress = rollout.communicate(timeout=60)
    assert rollout.returncode == 0, progress
    assert output.startswith("v2: complete")


def test_waiting_rollout_exits_with_1_when_it_is_aborted(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(enable_fault_injection=True)
    for node in cluster.nodes:
        node.inject_faults(cold_slowdown=1000, cold_duration_ms=3_600_000)
    with cluster.start_command("rollout", "v1") as rollout:
        assert any("v1: staging" in line for line in rollout.stderr)
        cluster.run_command("abort", "v1")
        assert "was aborted" in rollout.stderr.read()
    assert rollout.returncode == 1


def test_retire_returns_while_a_node_is_down(store, start_cluster):
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog(seed=1, space="model-b"))
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "v2")
    cluster.nodes[0].kill()
    cluster.run_command("retire")
    assert cluster.get_status()["previous"] is None


def test_drain_names_the_retained_version_that_uses_the_memory(store, start_cluster):
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog(seed=1, space="model-b"))
    segments = read_manifest(store, "v1")["segments"]
    size_bytes = sum(int(segment["blob"]["size_bytes"]) for segment in segments)
    cluster = start_cluster(index_memory_limit=int(1.45 * size_bytes))
    for name in ["v1", "v2"]:
        cluster.run_command("rollout", name, "--retain=1h")
    with cluster.start_command("drain-node", "node-0", stderr=subprocess.PIPE, text=True) as drain:
        timer = threading.Timer(60, drain.kill)
        timer.start()
        try:
            assert any("retire the previous version v1" in line for line in drain.stderr)
            cluster.run_command("retire")
            assert drain.wait() == 0
        finally:
            timer.cancel()
            drain.kill()


def test_drain_undrain_and_remove_a_node(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(nodes=6)
    cluster.run_command("rollout", "v1", "--wait-for=complete")

    def get_nodes():
        return {node["name"]: node for node in cluster.get_status()["nodes"]}

    cluster.run_command("drain-node", "node-0")
    assert get_nodes()["node-0"]["replicas"] == []
    assert len(get_nodes()["node-3"]["replicas"]) == 6
    cluster.run_command("undrain-node", "node-0")
    assert not get_nodes()["node-0"]["draining"]
    cluster.nodes[0].terminate()
    cluster.wait_for_status(lambda status: sum(node["live"] for node in status["nodes"]) == 5)
    cluster.run_command("remove-node", "node-0")
    assert "node-0" not in get_nodes()


def test_id_that_starts_like_the_help_flag_is_refused(active_cluster):
    result = active_cluster.run_command("blocklist", "add", "1", "-hXy3", expected_status=2)
    assert "-hXy3" in result.stderr and "put -- before" in result.stderr
    assert "Usage" in active_cluster.run_command("blocklist", "add", "-h").stdout


@pytest.mark.parametrize(
    ("command_line", "flag"),
    [
        ("write", "--delete-ids"),
        ("blocklist add 1", "--file"),
        ("search --item-id=1", "--pin-version"),
    ],
)
def test_empty_value_is_not_read_as_an_absent_flag(active_cluster, command_line, flag):
    result = active_cluster.run_command(*command_line.split(), flag, "", expected_status=2)
    assert f"{flag}: the value is empty" in result.stderr
