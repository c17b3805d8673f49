"""Faults of processes, disks, the network and the store."""

import itertools
import re
import shutil
import signal
import threading
import time
from random import Random
from types import SimpleNamespace

from faults.injection import corrupt_disk
from harness import wait_until

from history.stores import SlowS3Store

# Until a healed partition is no longer a fault; see "Redundancy" in docs/concepts/guarantees.md.
RECONNECTION_S = 3
ACTIONS = ("kill", "terminate", "pause", "cut", "cut_etcd")
ACTIONS += ("empty_disk", "old_disk", "corrupt_disk", "full_disk")
# The hosts drop all packets until their replicas have been rebuilt, and return with empty disks.
LOSS_FAULTS, LOSS_DURATION_S = [("node", "loss"), ("zone", "loss")], 40


def get_disk(server):
    return server.host.resolve_path(server.data_directory)


def copy_disk(server, target):
    """Copies the data directory of a running server, as a crash would leave it."""
    shutil.rmtree(target, ignore_errors=True)
    server.send_signal(signal.SIGSTOP)
    wait_until(server.is_paused, interval_s=0.002)
    shutil.copytree(get_disk(server), target)
    server.send_signal(signal.SIGCONT)


def replace_disk(server, source=None):
    """Gives a stopped server a copy of the directory source, or an empty one."""
    server.host.run_command("find", server.data_directory, "-mindepth", "1", "-delete")
    if source and source.exists():
        shutil.copytree(source, get_disk(server), dirs_exist_ok=True)


def wait_until_ready(cluster, servers):
    wait_until(lambda: cluster.check_readiness(servers), f"{[s.name for s in servers]}", 90, 0.3)


def step_clocks(cluster, random):
    """Steps some wall clocks, and corrects them. That is no fault, so no check is suspended."""
    servers = [server for server in cluster.servers if server.role != "etcd"]
    servers = random.choice(servers, random.choice([1, 3, len(servers)]), replace=False)
    offsets_s = random.choice([1, 5, 90, 3600, 200_000], len(servers))
    offsets_s *= random.choice([-1, 1], len(servers))
    offsets_by_name = {
        server.name: int(offset) for server, offset in zip(servers, offsets_s, strict=True)
    }
    with cluster.record_event("clock_step", offsets_s=offsets_by_name):
        for server in servers:
            server.set_clock_offset(offsets_by_name[server.name])
        cluster.stop_event.wait(random.uniform(1, 12))
        for server in servers:
            server.set_clock_offset(0)


class FaultInjector:
    def __init__(self, cluster):
        self.cluster, self.lock = cluster, threading.Lock()
        self.busy_servers, self.partitions = set(), {}

    def draw_fault(self, random):
        """Returns a TARGET and an ACTION that match --fault-pattern, and the target's servers."""
        cluster, zone = self.cluster, f"zone-{random.integers(3)}"
        targets = {
            "node": [random.choice(cluster.nodes)],
            "router": [random.choice(cluster.routers)],
            "leader": [cluster.get_leader()],
            "zone": [server for server in cluster.servers if server.zone == zone],
            "etcd_member": [random.choice(cluster.etcd_members)],
            "control_plane": cluster.etcd_members + cluster.controllers,
        }
        faults = list(itertools.product([*targets, "node", "node", "leader"], ACTIONS))
        faults += LOSS_FAULTS
        if isinstance(cluster.store, SlowS3Store):
            faults += 4 * [("store", action) for action in SlowS3Store.FAULTS]
        pattern = cluster.settings.fault_pattern
        target, action = random.choice([f for f in faults if re.search(pattern, ":".join(f))])
        return str(target), str(action), targets.get(target, [])

    def set_partition(self, servers, others):
        hosts, other_hosts = ([server.host for server in group] for group in (servers, others))
        with self.lock:
            directions = [(hosts, other_hosts), (other_hosts, hosts)] if others else []
            self.partitions[servers[0].name] = directions
            self.cluster.network.drop_packets(*[d for ds in self.partitions.values() for d in ds])

    def apply_action(self, action, servers, duration_s):
        cluster = self.cluster
        if action == "pause":
            for signal_number, delay_s in ((signal.SIGSTOP, duration_s), (signal.SIGCONT, 0)):
                for server in servers:
                    server.send_signal(signal_number)
                time.sleep(delay_s)
        elif action.startswith("cut"):
            others = cluster.etcd_members if action == "cut_etcd" else cluster.servers
            self.set_partition(servers, [server for server in others if server not in servers])
            time.sleep(duration_s)
            self.set_partition(servers, [])
        elif action == "loss":
            others = [server for server in cluster.servers if server not in servers]
            self.set_partition(servers, [*others, SimpleNamespace(host=cluster.client_host)])
            for server in servers:
                cluster.stop_server(server)
            time.sleep(LOSS_DURATION_S)
            self.set_partition(servers, [])
            # TCP's backoff would keep the connections to the lost hosts open for many seconds.
            cluster.open_channels(servers)
            self.apply_action("empty_disk", servers, 0)
        elif action == "full_disk":
            # A tmpfs refuses every new file once it has no free inode.
            for delay_s in (duration_s, 0):
                for server in filter(lambda server: server.role != "etcd", servers):
                    inode_count = len(list(get_disk(server).rglob("*"))) + 4 if delay_s else 10**6
                    option = f"-oremount,nr_inodes={inode_count}"
                    server.host.run_command("mount", option, server.data_directory, check=False)
                time.sleep(delay_s)
        else:
            for server in servers:
                cluster.stop_server(
                    server, signal.SIGTERM if action == "terminate" else signal.SIGKILL
                )
            for server in servers:
                old_disk = cluster.scratch_directory / f"old-{server.name}"
                if action == "corrupt_disk" and server.role != "etcd":
                    corrupt_disk(server, Random(cluster.settings.seed))
                elif action.endswith("_disk") and server.role != "etcd":
                    replace_disk(server, old_disk if action == "old_disk" else None)
                elif server.role != "etcd" and not old_disk.exists():
                    shutil.copytree(get_disk(server), old_disk)
            time.sleep(duration_s)
            for server in servers:
                server.start()

    def inject_fault(self, random):
        cluster, duration_s = self.cluster, random.choice([0.3, 2, 6, 13], p=[0.2, 0.3, 0.35, 0.15])
        target, action, servers = self.draw_fault(random)
        names = {server.name for server in servers} or {"store"}
        with self.lock:
            if names & self.busy_servers:
                return
            self.busy_servers |= names
        with cluster.record_event("fault", target=target, action=action, names=sorted(names)):
            if not servers:
                cluster.store.fault = action
                time.sleep(duration_s)
                cluster.store.fault = None
            else:
                self.apply_action(action, servers, duration_s)
                wait_until_ready(cluster, servers)
            time.sleep(RECONNECTION_S)
        with self.lock:
            self.busy_servers -= names
