"""`lockstep up` and the contract of cluster.json."""

import shutil
import signal
import socket
import stat
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import (
    Store,
    check_answer,
    find_tool,
    is_process_running,
    make_catalog,
    make_queries,
    run_lockstep,
    start_lockstep,
    wait_until,
)

QUERY = make_queries(1)[0]
DEFAULT_SIZES = {"nodes": None, "routers": None, "controllers": None, "etcd_members": None}


def run_refused_up(cluster, *flags):
    return run_lockstep("up", "--directory", cluster.directory, *flags, expected_status=1).stderr


def list_addresses(cluster):
    return {name: process.grpc_address for name, process in cluster.processes.items()}


def test_default_cluster_is_ready_when_cluster_json_appears(start_cluster):
    cluster = start_cluster(**DEFAULT_SIZES)
    processes = cluster.processes.values()
    roles = Counter(process.role for process in processes)
    assert roles == {"etcd": 3, "controller": 2, "router": 2, "node": 6}
    assert Counter(node.zone for node in cluster.nodes) == {"zone-0": 2, "zone-1": 2, "zone-2": 2}
    for process in processes:
        assert process.is_ready()
        assert process.request_http("GET", "/metrics").ok
        assert process.data_directory.is_relative_to(cluster.directory)
    status = cluster.get_status()
    assert [status[key] for key in ["epoch", "active", "previous", "rollout"]] == [0, *[None] * 3]
    assert [node["live"] for node in status["nodes"]] == [True] * 6


def test_argv_restarts_each_process_after_a_start_with_relative_paths(
    start_cluster, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    store = Store("relative store", {"LOCKSTEP_INDEX_MEMORY_LIMIT": "64MiB"})
    version = store.build_version("v1", make_catalog())
    cluster = start_cluster(store)
    for process in cluster.processes.values():
        process.restart()
    status = cluster.wait_for_status(lambda status: sum(n["live"] for n in status["nodes"]) == 3)
    assert {node["index_memory_limit_bytes"] for node in status["nodes"]} == {64 << 20}
    cluster.run_command("rollout", "v1")
    check_answer(cluster.search(QUERY), version, QUERY, 10)


def test_s3_credentials_reach_restarted_processes_and_no_readable_file(start_cluster, s3_store):
    version = s3_store.build_version("v1", make_catalog())
    cluster = start_cluster(s3_store)
    for process in cluster.nodes + cluster.routers + cluster.controllers:
        process.restart()
    cluster.wait_for_status(lambda status: sum(node["live"] for node in status["nodes"]) == 3)
    cluster.run_command("rollout", "v1")
    check_answer(cluster.search(QUERY), version, QUERY, 10)

    secret = s3_store.environment["AWS_SECRET_ACCESS_KEY"][2:].encode()
    files = [*cluster.directory.glob("*.json"), *cluster.directory.glob("[ls]*/*")]
    [secret_file] = [path for path in files if secret in path.read_bytes()]
    assert stat.S_IMODE(secret_file.parent.stat().st_mode) == 0o700


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_signal_stops_every_child_even_a_paused_one(start_cluster, signal_number):
    cluster = start_cluster()
    cluster.nodes[0].pause()
    cluster.etcd_members[0].pause()
    assert cluster.stop(signal_number) == 0
    assert [process for process in cluster.processes.values() if process.is_running()] == []
    assert not cluster.cluster_file.exists()


def test_sigkill_leaves_no_orphans_and_a_resumable_directory(start_cluster):
    cluster = start_cluster()
    pids = [process.pid for process in cluster.processes.values()]
    cluster.stop(signal.SIGKILL)
    wait_until(lambda: not any(map(is_process_running, pids)), "the children to exit")
    cluster.start()


def test_signal_during_the_start_leaves_no_children(tmp_path):
    with start_lockstep("up", "--directory=cluster", "--store=store", cwd=tmp_path) as launcher:
        children_file = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children")
        wait_until((tmp_path / "cluster/logs/etcd-2.log").exists, interval_s=0.005)
        pids = children_file.read_text().split()
        launcher.terminate()
        assert launcher.wait(timeout=60) == 0
    assert pids and not any(map(is_process_running, pids))
    shutil.rmtree(tmp_path / "cluster")


def test_killed_child_is_reaped_and_not_restarted(start_cluster):
    cluster = start_cluster()
    node = cluster.nodes[0]
    proc_directory = Path(f"/proc/{node.pid}")
    node.kill()
    wait_until(lambda: not proc_directory.exists(), "the node to be reaped")
    cluster.wait_for_status(lambda status: sum(node["live"] for node in status["nodes"]) == 2)
    assert cluster.launcher.poll() is None
    assert not node.is_ready()


def test_resumes_with_the_same_settings_addresses_and_epoch(store, start_cluster):
    version = store.build_version("v1", make_catalog())
    cluster = start_cluster(nodes=4, etcd_members=3)
    cluster.run_command("rollout", "v1")
    addresses = list_addresses(cluster)
    cluster.stop()
    cluster.flags = {}
    cluster.start()
    assert list_addresses(cluster) == addresses
    for router in cluster.routers:
        answer = cluster.search(QUERY, router=router)
        check_answer(answer, version, QUERY, 10)
        assert answer.epoch == 1


def test_resumes_with_the_same_etcd_executable(start_cluster, tmp_path):
    etcd_path = tmp_path / "other-etcd"
    etcd_path.symlink_to(find_tool("etcd"))
    cluster = start_cluster(servers=1, replicas=1, etcd_binary=etcd_path)
    cluster.stop()
    cluster.flags = {}
    cluster.start()
    assert f"--etcd-binary={etcd_path}" in cluster.etcd_members[0].argv


def test_resumes_with_more_nodes_and_around_a_taken_port(store, start_cluster):
    version = store.build_version("v1", make_catalog())
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    cluster.stop()
    taken_address = cluster.nodes[0].grpc_address
    cluster.flags["nodes"] = 6
    with socket.create_server(("127.0.0.1", int(taken_address.split(":")[1]))):
        cluster.start()
    assert len(cluster.nodes) == 6
    assert cluster.nodes[0].grpc_address != taken_address
    check_answer(cluster.search(QUERY), version, QUERY, 10)


def test_resume_keeps_the_saved_aws_variables_that_it_is_not_given(start_cluster, s3_store):
    version = s3_store.build_version("v1", make_catalog())
    cluster = start_cluster(s3_store, servers=1, replicas=1)
    cluster.stop()
    environment = {"AWS_ENDPOINT_URL": s3_store.environment["AWS_ENDPOINT_URL"]}
    cluster.store = Store(s3_store.uri, environment | {"AWS_PAGER": ""})
    cluster.start()
    cluster.run_command("rollout", "v1")
    check_answer(cluster.search(QUERY), version, QUERY, 10)


def test_failed_resume_saves_no_flag_and_no_credential(start_cluster, credentials, tmp_path):
    cluster = start_cluster(servers=1, replicas=1, credentials=credentials)
    cluster.stop()
    (tmp_path / "other-token").write_text("0123456789abcdef" * 2)
    flags = ["--server-flag=--bogus", f"--search-token-file={tmp_path / 'other-token'}"]
    assert "--bogus" in run_refused_up(cluster, *flags)
    assert (cluster.directory / "secrets/search-token").read_text() == credentials.search_token
    cluster.flags = {}
    cluster.start()


def test_failed_first_start_saves_no_flag_of_a_role(start_cluster):
    cluster = start_cluster(servers=1, replicas=1)
    cluster.stop()
    shutil.rmtree(cluster.directory)
    flags = [f"--store={cluster.store.uri}", "--servers=1", "--replicas=1", "--etcd-members=1"]
    assert "--bogus" in run_refused_up(cluster, *flags, "--server-flag=--bogus")
    cluster.flags = {}
    cluster.start()


def test_smaller_resume_removes_the_other_processes(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(nodes=4, routers=2)
    cluster.run_command("rollout", "v1")
    cluster.stop()
    cluster.flags = {"nodes": 3, "routers": 1}
    cluster.start()
    assert len(cluster.get_status()["nodes"]) == 3
    cluster.run_command("blocklist", "add", "7")


def test_smaller_resume_after_sigkill_removes_the_other_server(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(servers=4)
    cluster.run_command("rollout", "v1")
    # etcd is killed first, so that no process revokes its lease.
    cluster.etcd_members[0].kill()
    for server in cluster.servers:
        server.kill()
    cluster.stop()
    cluster.flags = {"servers": 3}
    cluster.start()
    assert len(cluster.get_status()["nodes"]) == 3
    cluster.run_command("blocklist", "add", "7")


def test_resumes_without_the_blobs_of_the_previous_version(store, start_cluster):
    store.build_version("v1", make_catalog())
    paths = list((store.path / "objects").iterdir())
    store.build_version("v2", make_catalog(3000, seed=1, space="model-b"))
    # The two versions assign their ids to the same shards, and so share those blobs.
    manifest = (store.path / "manifests/v2.json").read_text()
    paths = [path for path in paths if path.name not in manifest]
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    cluster.run_command("rollout", "v2", "--retain=1h", "--accept-content-change")
    cluster.stop()
    for path in paths:
        for copy in [path, *cluster.directory.rglob(path.name)]:
            copy.unlink()
    cluster.start()
    assert cluster.search(QUERY, space="model-b").version == "v2"


def test_refuses_a_directory_in_use(start_cluster):
    cluster = start_cluster()
    assert "is in use" in run_refused_up(cluster)
    assert cluster.get_status()["epoch"] == 0

    cluster.nodes[0].restart()
    cluster.launcher.terminate()
    cluster.launcher.wait()
    assert "node-0 is in use" in run_refused_up(cluster)


def test_refuses_to_resume_an_inconsistent_etcd(start_cluster):
    cluster = start_cluster(etcd_members=3)
    cluster.stop()
    assert "--etcd-members 1 differs" in run_refused_up(cluster, "--etcd-members=1")
    for member in cluster.etcd_members[1:]:
        shutil.rmtree(member.data_directory)
    assert "only 1 of 3 etcd members" in run_refused_up(cluster)


@pytest.mark.parametrize("uses_tls", [False, True])
def test_resume_replaces_an_etcd_member_that_lost_its_data(start_cluster, credentials, uses_tls):
    cluster = start_cluster(etcd_members=3, credentials=credentials if uses_tls else None)
    cluster.run_command("blocklist", "add", 1)
    cluster.stop()
    shutil.rmtree(cluster.etcd_members[0].data_directory)
    cluster.start()
    assert "etcd-0 has lost its data" in (cluster.directory / "up.log").read_text()
    cluster.etcd_members[0].restart()
    cluster.etcd_members[1].kill()
    cluster.run_command("blocklist", "add", 2)
    assert cluster.run_command("blocklist", "list").stdout == "1\n2\n"


def test_reports_the_log_of_a_child_that_fails_to_start(tmp_path):
    flags = ["--directory=cluster", "--store=store", "--etcd-members=1", "--node-flag=--bogus"]
    result = run_lockstep("up", *flags, cwd=tmp_path, expected_status=1)
    assert "exited with status 2 while starting" in result.stderr
    assert "--bogus" in result.stderr
    assert not (tmp_path / "cluster/cluster.json").exists()
    shutil.rmtree(tmp_path / "cluster")


def test_simultaneous_clusters_get_disjoint_ports(start_cluster, tmp_path):
    with ThreadPoolExecutor(3) as executor:
        clusters = list(executor.map(start_cluster, [Store(tmp_path / name) for name in "abc"]))
    addresses = [address for cluster in clusters for address in list_addresses(cluster).values()]
    assert len(set(addresses)) == len(addresses)
    assert len({cluster.get_status()["cluster_id"] for cluster in clusters}) == 3
