"""Faults. A fault is "ACTION TARGET": a key of ACTIONS and a key of TARGETS.

An action is a generator that injects the fault, yields, and heals it.
"""

import contextlib
import shutil
import signal
import subprocess
import sys
import time
from functools import partial

from harness import REPOSITORY, wait_until

from faults.deployment import DISK_SIZE
from faults.pressure import overload_cluster, overload_cluster_twice, reclaim_memory
from faults.workload import CommandError

CLOCK_STEP_S = 2 * 86400
CRASH_COUNT = 20
MAX_CRASH_INTERVAL_S = 0.4


def select_zone(deployment, random, status):
    zone = random.choice(deployment.nodes).zone
    return [server for server in deployment.servers if server.zone == zone]


TARGETS = {
    "node": lambda deployment, random, status: [random.choice(deployment.nodes)],
    "nodes": lambda deployment, random, status: deployment.nodes,
    "zone": select_zone,
    "router": lambda deployment, random, status: [random.choice(deployment.routers)],
    "routers": lambda deployment, random, status: deployment.routers,
    "leader": lambda deployment, random, status: [
        server for server in deployment.controllers if server.name == status["leader"]
    ],
    "controllers": lambda deployment, random, status: deployment.controllers,
    "etcd": lambda deployment, random, status: deployment.etcd_members,
    "etcd_leader": lambda deployment, random, status: [wait_until(deployment.find_etcd_leader)],
    "etcd_majority": lambda deployment, random, status: random.sample(deployment.etcd_members, 2),
    "control_plane": lambda deployment, random, status: (
        deployment.etcd_members + deployment.controllers
    ),
    "store": lambda deployment, random, status: deployment.stores,
    "everything": lambda deployment, random, status: deployment.servers,
}


def kill_servers(deployment, servers, random, change_disk=lambda server, random: None):
    for server in servers:
        server.send_signal(signal.SIGKILL)
    for server in servers:
        server.stop()
    yield
    for server in servers:
        change_disk(server, random)
        server.start()


def pause_servers(deployment, servers, random):
    for server in servers:
        server.send_signal(signal.SIGSTOP)
    yield
    for server in servers:
        server.send_signal(signal.SIGCONT)


def crash_repeatedly(deployment, servers, random):
    for _ in range(CRASH_COUNT):
        server = random.choice(servers)
        server.stop()
        server.start()
        time.sleep(random.uniform(0, MAX_CRASH_INTERVAL_S))
    yield


def restart_in_turn(deployment, servers, random, signal_number=signal.SIGTERM):
    """Follows the procedure for a restart in docs/operations/deployment.md."""
    for server in random.sample(servers, len(servers)):
        server.stop(signal_number)
        server.start()
        wait_until(partial(deployment.check_readiness, [server]), server.name, timeout_s=120)
    yield


def set_node_faults(deployment, servers, random, **settings):
    for node in servers:
        deployment.set_node_faults(node, **settings)
    yield
    for node in servers:
        deployment.set_node_faults(node)


def partition_network(
    deployment, servers, random, peer_roles=None, inbound=True, outbound=True, loss_percent=100
):
    """Drops packets between servers and those of peer_roles, by default every other host."""
    hosts = [server.host for server in servers]
    peers = deployment.network.hosts
    if peer_roles is not None:
        peers = [server.host for server in deployment.servers if server.roles & set(peer_roles)]
    peers = [peer for peer in peers if peer not in hosts]
    deployment.network.drop_packets(
        *[(peers, hosts)] * inbound, *[(hosts, peers)] * outbound, loss_percent=loss_percent
    )
    yield
    deployment.network.drop_packets()


def step_clocks(deployment, servers, random):
    """Steps each wall clock forwards or backwards, and later corrects it."""
    for server in servers:
        server.set_clock_offset(random.choice([-1, 1]) * random.randint(1, CLOCK_STEP_S))
    yield
    for server in servers:
        server.set_clock_offset(0)


def run_disruptive_clients(deployment, servers, random):
    """Sends expensive, malformed and stalled requests to each server from the clients' host."""
    argv = [*deployment.client_host.command_prefix, "env"]
    argv += [f"PYTHONPATH={REPOSITORY / 'tests'}:{REPOSITORY / 'python'}"]
    argv += [sys.executable, "-m", "harness.disruptive_clients"]
    clients = [
        subprocess.Popen([*argv, server.grpc_address, server.http_address], stdin=subprocess.PIPE)
        for server in servers
    ]
    yield
    for client in clients:
        client.stdin.close()
    for client in clients:
        if client.wait() != 0:
            raise CommandError(f"{client.args} exited with status {client.returncode}")


def get_disk(server):
    return server.host.resolve_path(server.data_directory)


def erase_disk(server, random=None):
    server.host.run_command("find", server.data_directory, "-mindepth", "1", "-delete")


def corrupt_disk(server, random):
    """Truncates each file, or inverts one of its bytes."""
    for path in sorted(get_disk(server).rglob("*")):
        if path.is_file() and (content := bytearray(path.read_bytes())):
            offset = random.randrange(len(content))
            content[offset] ^= 0xFF
            path.write_bytes(content[:offset] if random.random() < 0.3 else content)


def get_backup_directory(server):
    return server.data_directory.with_suffix(".backup")


def back_up_disks(deployment):
    """Saves what restore_old_disk brings back. Copies from different moments would corrupt etcd."""
    with ACTIONS["pause"](deployment, deployment.servers, None):
        wait_until(lambda: all(server.is_paused() for server in deployment.servers), "the pause")
        for server in deployment.servers:
            shutil.copytree(get_disk(server), get_backup_directory(server))


def restore_old_disk(server, random):
    erase_disk(server)
    shutil.copytree(get_backup_directory(server), get_disk(server), dirs_exist_ok=True)


def fill_disks(deployment, servers, random):
    """Restarts each server on an empty disk to which nothing can be written."""
    for server in servers:
        server.stop()
        erase_disk(server)
        server.host.run_command("mount", "-oremount,size=4k", server.data_directory)
        (get_disk(server) / "filler").write_bytes(bytes(4096))
        server.start()
    yield
    for server in servers:
        server.host.run_command("mount", f"-oremount,size={DISK_SIZE}", server.data_directory)


SERVER_ROLES = ["etcd", "controller", "router", "node", "store"]
ACTIONS = {
    name: contextlib.contextmanager(action)
    for name, action in {
        "kill": kill_servers,
        "pause": pause_servers,
        "restart_in_turn": restart_in_turn,
        "kill_in_turn": partial(restart_in_turn, signal_number=signal.SIGKILL),
        "crash_loop": crash_repeatedly,
        "delay": partial(set_node_faults, delay_probability=1, delay_ms=300),
        "slow": partial(set_node_faults, slowdown=5, delay_probability=1, delay_ms=4000),
        "straggle": partial(set_node_faults, delay_probability=0.02, delay_ms=100),
        "cold": partial(set_node_faults, cold_slowdown=10),
        "lose_packets": partial(partition_network, loss_percent=30),
        "isolate": partition_network,
        "drop_inbound": partial(partition_network, outbound=False),
        "drop_outbound": partial(partition_network, inbound=False),
        # Clients still reach both sides.
        "split": partial(partition_network, peer_roles=SERVER_ROLES),
        "cut_from_etcd": partial(partition_network, peer_roles=["etcd"]),
        "cut_from_routers": partial(partition_network, peer_roles=["router"]),
        "cut_from_nodes": partial(partition_network, peer_roles=["node"]),
        "step_clock": step_clocks,
        "disrupt": run_disruptive_clients,
        "overload": overload_cluster,
        "overload_twice": overload_cluster_twice,
        "reclaim_memory": reclaim_memory,
        "empty_disk": partial(kill_servers, change_disk=erase_disk),
        "corrupt_disk": partial(kill_servers, change_disk=corrupt_disk),
        "old_disk": partial(kill_servers, change_disk=restore_old_disk),
        "full_disk": fill_disks,
    }.items()
}
