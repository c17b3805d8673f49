"""Restores etcd, the store or both, twice from one backup (docs/operations/recovery.md)."""

import contextlib
import itertools
import re
import signal
import time
from types import SimpleNamespace

from harness import find_tool, wait_until
from harness.etcd import get_flag, run_etcdctl

from history.injection import RECONNECTION_S, copy_disk, replace_disk, wait_until_ready

# A scenario is TARGET:CONDITION. With `only_ROLE`, one paused process alone holds the lost entries.
CONDITIONS = ("running", "paused_node", "paused_router", "paused_leader", "restarted")
SCENARIOS = [
    *map(":".join, itertools.product(("etcd", "store", "both"), CONDITIONS)),
    *map(":".join, itertools.product(("store", "both"), ("old_disks", "only_node", "only_router"))),
]


class Restorer:
    def __init__(self, cluster):
        self.cluster, self.pending_scenarios = cluster, []
        self.holders = list(dict.fromkeys([*cluster.nodes, *cluster.routers]))

    def save_backup(self):
        cluster, directory = self.cluster, self.cluster.scratch_directory
        with cluster.store_lock:
            backup = SimpleNamespace(time=time.monotonic(), etcd_path=directory / "etcd.db")
            run_etcdctl(cluster.etcd_members[0], "snapshot", "save", backup.etcd_path)
            for server in self.holders:
                copy_disk(server, directory / f"old-{server.name}")
            backup.store = cluster.store.save_backup()
        return backup

    def restore_etcd(self, backup):
        members = self.cluster.etcd_members
        for member in members:
            self.cluster.stop_server(member)
        for member in members:
            replace_disk(member)
            names = ["name", "data-dir", "initial-cluster", "initial-advertise-peer-urls"]
            flags = [get_flag(SimpleNamespace(argv=map(str, member.argv)), name) for name in names]
            argv = [find_tool("etcdutl"), "snapshot", "restore", backup.etcd_path, *flags]
            member.host.run_command(*argv, capture_output=True)
        for member in members:
            member.start()

    def restore_disk(self, random, server):
        """Gives server its disk from the time of the backup, or an empty one."""
        old_disk = self.cluster.scratch_directory / f"old-{server.name}"
        replace_disk(server, old_disk if random.random() < 0.5 else None)

    def has_problem(self, *names):
        return any(problem.name in names for problem in self.cluster.status.problems)

    def run_restore(self, *flags):
        """Returns the position at which the log ends afterwards."""

        def try_restore():
            event = self.cluster.run_command("restore", *flags)
            return event.exit_status == 0 and re.search(r"position (\d+)", event.stdout)

        return int(wait_until(try_restore, "`restore`", 90, 0.5)[1])

    def wait_for_writes(self, *restore_flags):
        """Waits for 15 further writes, and runs `restore` whenever `status` asks for it."""
        expected_count = sum(self.cluster.sequences) + 15

        def are_writes_accepted():
            if self.has_problem("restore_needed", "log_diverged"):
                self.run_restore(*restore_flags)
            return sum(self.cluster.sequences) >= expected_count

        wait_until(are_writes_accepted, "writes after a restore", 120, 0.5)

    def restore_beside_holders(self, random, backup, target, condition):
        """Running processes or their disks hold every entry, so no promise is suspended."""
        cluster, lost = self.cluster, None
        groups = {
            "node": cluster.nodes,
            "router": cluster.routers,
            "leader": [cluster.get_leader()],
        }
        paused = [random.choice(group) for role, group in groups.items() if role in condition]
        restarted = [cluster.controllers, self.holders] if condition == "restarted" else []
        if condition == "old_disks":
            restarted = [[server for server in self.holders if server.zone == "zone-0"]]
        names = [server.name for server in [*paused, *itertools.chain(*restarted)]]
        fields = {"target": "store", "action": f"restore {target}:{condition}", "names": names}
        with cluster.record_event("fault", **fields):
            with cluster.store_lock:
                for server in paused:
                    server.send_signal(signal.SIGSTOP)
                for group in restarted:
                    for server in group:
                        cluster.stop_server(server)
                        if condition == "old_disks":
                            self.restore_disk(random, server)
                    # Lets the holders save the last entries that the leader has sent.
                    time.sleep(1)
                if target != "etcd":
                    lost = cluster.store.restore_backup(backup.store)
                if target != "store":
                    self.restore_etcd(backup)
                for group in reversed(restarted):
                    time.sleep(1)
                    for server in group:
                        server.start()
                time.sleep(random.uniform(0, 7))
                if paused and random.random() < 0.6:
                    is_holder = paused[0] in self.holders
                    flags = [f"--without={paused[0].name}"] if is_holder else []
                    if lost:
                        self.run_restore(*flags)
                    time.sleep(random.uniform(0, 5))
                for server in paused:
                    server.send_signal(signal.SIGCONT)
                self.wait_for_writes()
                if lost:
                    cluster.store.restore_versions(lost)
            wait_until_ready(cluster, cluster.servers)
            time.sleep(RECONNECTION_S)

    def fork_log(self, random, backup, target, condition):
        """The cluster continues from the backup, until the only holder of later entries returns."""
        cluster = self.cluster
        holder = random.choice(cluster.nodes if condition == "only_node" else cluster.routers)
        others = [server for server in self.holders if server is not holder]
        fields = {"target": "store", "action": f"restore {target}:{condition}"}
        fields |= {"backup_time": backup.time}
        fields |= {"names": [server.name for server in cluster.servers], "log_position": 0}
        with contextlib.ExitStack() as stack:
            for lock in cluster.operator_locks.values():
                stack.enter_context(lock)
            with cluster.takedown_lock, cluster.suspend_writes():
                time.sleep(2)
                fault = stack.enter_context(cluster.record_event("fault", **fields))
                cluster.is_forked, cluster.fork_count = True, cluster.fork_count + 1
                holder.send_signal(signal.SIGSTOP)
                for server in [*cluster.controllers, *others]:
                    cluster.stop_server(server)
                for server in others:
                    self.restore_disk(random, server)
                lost = cluster.store.restore_backup(backup.store)
                if target == "both":
                    self.restore_etcd(backup)
                for server in [*others, *cluster.controllers]:
                    server.start()
            self.wait_for_writes(f"--without={holder.name}")
            time.sleep(random.uniform(0, 5))
            cluster.store.restore_versions(lost)
            if random.random() < 0.5:
                cluster.stop_server(holder)
                holder.start()
            holder.send_signal(signal.SIGCONT)
            wait_until(lambda: self.has_problem("restore_needed"), "the problem restore_needed")
            fault.log_position = self.run_restore()
            self.wait_for_writes()
            wait_until_ready(cluster, cluster.servers)
            time.sleep(RECONNECTION_S)
            cluster.is_forked = False

    def run_next_scenario(self, random):
        if not self.pending_scenarios:
            pattern = self.cluster.settings.fault_pattern
            selected = [name for name in SCENARIOS if re.search(pattern, name)]
            self.pending_scenarios = random.permutation(selected).tolist()
        target, condition = self.pending_scenarios.pop().split(":")
        backup = self.save_backup()
        self.cluster.backup_time = backup.time
        restore = self.fork_log if condition.startswith("only") else self.restore_beside_holders
        for _ in range(2):
            time.sleep(random.uniform(2, 8))
            restore(random, backup, target, condition)
