"""A takedown waits for each process of a node until there is proof that it has exited."""

import shutil
import signal
import socket
import time

import pytest
from faults.network import can_create_namespaces
from harness import wait_until
from harness.backups import copy_disk, replace_disk
from harness.binary import skip_outside_ci
from harness.known_issues import check_guarantee, mark_known_issue
from harness.recovery import (
    BUSY_EXIT_STATUS,
    CATALOG,
    is_item_returned,
    replace_flags,
    start_cluster_with_takedown,
    wait_for_answer,
    wait_for_live_nodes,
)
from harness.servers import reserve_address

pytestmark = pytest.mark.slow


@pytest.fixture
def cluster(store, start_cluster):
    return start_cluster_with_takedown(
        store, start_cluster, servers=3, router_flag=["--drain-delay=0s"]
    )


@pytest.fixture
def unused_address():
    with reserve_address() as address:
        yield address


def restart_with_flags(process, flags):
    """Returns once the HTTP port is open. Later restarts have the original flags."""
    argv, start_count = process.argv, process.read_log().count("serves HTTP")
    process.argv = replace_flags(argv, flags)
    process.restart(wait_until_ready=False)
    process.argv = argv
    wait_until(lambda: process.read_log().count("serves HTTP") > start_count, "the start")


def restart_with_long_drain(cluster, server):
    server.terminate()
    restart_with_flags(server, {"drain-delay": "10m"})
    wait_until(server.is_ready, "the restart")
    wait_for_live_nodes(cluster, 3)


def check_server_waits_for_rejoin(cluster, server):
    wait_until(lambda: "stopped in order" in server.request_http("GET", "/readyz").text, "the gate")
    # Several announcements and polls of the store.
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        assert cluster.try_search(CATALOG.vectors[2], 10, server, timeout_ms=500) is None
    assert "stopped in order" in server.request_http("GET", "/readyz").text


def check_takedown_waits_for(cluster, name):
    result = cluster.run_command("blocklist", "add", 2, expected_status=BUSY_EXIT_STATUS)
    assert name in result.stderr


def test_takedown_waits_for_a_server_whose_lease_ends_while_it_drains(cluster):
    server = cluster.servers[2]
    restart_with_long_drain(cluster, server)
    server.send_signal(signal.SIGTERM)
    wait_for_live_nodes(cluster, 2)
    # Neither etcd nor a probe reaches the server, as in a partition.
    server.kill()
    check_takedown_waits_for(cluster, server.name)


def test_draining_peer_does_not_admit_a_stopped_server(cluster, unused_address):
    other, peer, server = cluster.servers
    (controller,) = cluster.controllers
    restart_with_long_drain(cluster, peer)
    server.terminate()
    peer.send_signal(signal.SIGTERM)
    wait_for_live_nodes(cluster, 1)
    controller.kill()
    other.kill()
    restart_with_flags(server, {"etcd-endpoints": unused_address})
    check_server_waits_for_rejoin(cluster, server)
    other.restart(wait_until_ready=False)
    wait_for_answer(cluster, server)


@pytest.mark.parametrize("contact", ["store", "peer", "leader"])
def test_server_with_a_disk_from_before_its_stop_answers_once_takedowns_wait_for_it(
    cluster, tmp_path, unused_address, contact
):
    *others, server = cluster.servers
    (controller,) = cluster.controllers
    copy_disk(server, tmp_path / "old-disk")
    server.terminate()
    replace_disk(server, tmp_path / "old-disk")
    unreachable = {"store": [controller, *others], "peer": [controller], "leader": []}[contact]
    for process in unreachable:
        process.kill()
    restart_with_flags(server, {"etcd-endpoints": unused_address})
    if contact == "store":
        check_server_waits_for_rejoin(cluster, server)
        for process in others:
            process.restart(wait_until_ready=False)
    wait_for_answer(cluster, server)
    # A partition would drop the probe of the server's address.
    server.kill()
    if unreachable:
        controller.restart()
    check_takedown_waits_for(cluster, server.name)


def test_killed_servers_restart_with_only_the_store_after_an_earlier_stop(cluster):
    for server in cluster.servers:
        server.terminate()
        server.restart()
    for process in cluster.processes.values():
        process.kill()
    server = cluster.servers[2]
    server.restart(wait_until_ready=False)
    assert not is_item_returned(cluster, server, 1)


def test_server_killed_right_after_a_restart_answers_with_only_the_store(cluster):
    server = cluster.servers[2]
    server.terminate()
    wait_for_live_nodes(cluster, 2)
    table_path = server.data_directory / "routing-table"
    table_bytes = table_path.read_bytes()
    server.restart()
    for process in cluster.processes.values():
        process.kill()
    # The file as a kill leaves it before the background save of the next table.
    table_path.write_bytes(table_bytes)
    server.restart(wait_until_ready=False)
    deadline, result = time.monotonic() + 10, None
    while result is None and time.monotonic() < deadline:
        result = cluster.try_search(CATALOG.vectors[2], 10, server, timeout_ms=500)
        # A router that is not ready closes the connection, and a grpcio channel without a pending
        # call can take over 10 s to connect again.
        server.close_channel()
        time.sleep(0.1)
    assert result is not None, f"{server} has not answered within 10 s"


def test_takedown_waits_for_a_server_whose_address_has_moved_to_another_host(
    cluster, tmp_path, unused_address
):
    if not can_create_namespaces():
        skip_outside_ci("cannot create a mount namespace")
    server = cluster.servers[2]
    server.terminate()
    argv = replace_flags(server.argv, {"peer-port": unused_address.split(":")[1]})

    def restart_on_host(boot_id):
        (tmp_path / boot_id).write_text(boot_id)
        script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        prefix = [shutil.which("unshare"), "--mount", "--propagation=private", "/bin/sh", "-c"]
        server.argv = [*prefix, script, tmp_path / boot_id, *argv]
        server.restart()
        wait_for_live_nodes(cluster, 3)

    restart_on_host("first")
    # The lock of the data directory proves the exit after a reboot.
    restart_on_host("rebooted")
    cluster.run_command("blocklist", "add", 3)

    server.erase_data()
    restart_on_host("other")
    status = cluster.wait_for_status(lambda status: len(status["nodes"]) == 4)
    (name,) = [node["name"] for node in status["nodes"] if "@" in node["name"]]
    # The address now refuses connections, which says nothing about the first host.
    server.terminate()
    check_takedown_waits_for(cluster, name)
    restart_on_host("other")
    cluster.run_command("remove-node", name)
    cluster.run_command("blocklist", "add", 2)
    assert not is_item_returned(cluster, server, 2)


@mark_known_issue("the leader knows of no process that has reached only the store")
def test_takedown_waits_for_an_unregistered_process_between_two_on_one_host(
    store, start_cluster, tmp_path, unused_address
):
    cluster = start_cluster_with_takedown(store, start_cluster, servers=1, replicas=1)
    (server,), (controller,) = cluster.servers, cluster.controllers
    controller.kill()
    server.kill()
    shutil.move(server.data_directory, tmp_path / "moved")
    flags = {"data-directory": tmp_path / "moved", "etcd-endpoints": unused_address}
    flags |= {"listen-host": "127.0.0.2", "advertise-host": "127.0.0.1"}
    addresses = (
        address.replace("127.0.0.1", "127.0.0.2")
        for address in (server.grpc_address, server.http_address)
    )
    moved = cluster.add_process(
        "moved", "server", replace_flags(server.argv, flags), tmp_path, *addresses
    )
    wait_for_answer(cluster, moved)
    moved.pause()

    controller.restart()
    server.restart()
    result = cluster.run_command("blocklist", "add", 2, expected_status=None)
    assert result.returncode in (0, BUSY_EXIT_STATUS)
    # As behind a partition, the process resumes without a source of the log.
    controller.kill()
    server.kill()
    store.path.rename(store.path.with_name("unmounted"))
    moved.resume()
    check_guarantee(
        result.returncode != 0 or not is_item_returned(cluster, moved, 2), "item 2 is returned"
    )


@mark_known_issue("a disk's id does not prove an exit, because a block-level copy has the same one")
def test_takedown_succeeds_after_a_whole_cluster_moves_to_new_addresses(
    store, start_cluster, unused_address
):
    cluster = start_cluster_with_takedown(store, start_cluster, servers=1, replicas=1)
    (server,), (controller,) = cluster.servers, cluster.controllers
    host, port = unused_address.split(":")
    server.terminate()
    restart_with_flags(server, {"peer-port": port})
    wait_until(server.is_ready, "the restart")
    wait_for_live_nodes(cluster, 1)
    controller.terminate()
    server.terminate()
    # Like an unassigned IP address, this socket neither refuses a connection nor responds.
    with socket.create_server((host, int(port))):
        controller.restart()
        server.restart()
        wait_for_live_nodes(cluster, 1)
        result = cluster.run_command("blocklist", "add", 2, expected_status=None)
    assert result.returncode == 0 or f"@{unused_address}" in result.stderr
    check_guarantee(result.returncode == 0, result.stderr)


def test_server_stops_before_the_exit_timeout_without_a_controller(cluster):
    for controller in cluster.controllers:
        controller.terminate()
    # A failed read of etcd also ends the wait, so one short stop shows nothing.
    for server in cluster.servers:
        start_time = time.monotonic()
        server.terminate()
        duration_s = time.monotonic() - start_time
        assert duration_s < 5, f"the stop of {server} took {duration_s:.1f} s"
