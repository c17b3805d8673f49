"""The commands of an operator. `activates` labels each one that may activate a version."""

import contextlib
import itertools
import json
import shutil
import time

import numpy as np
from harness.binary import format_flags

from history.cluster import get_alias_status
from history.model import PRODUCER_COUNT, SPACES, SPACES_BY_ALIAS, Export, encode_vectors

# Writes remove vectors from some items in this time.
BACKFILL_DELAY_S = 10


class Operator:
    def __init__(self, cluster, clients):
        self.cluster, self.clients = cluster, clients
        self.catalog, self.settings = cluster.catalog, cluster.settings
        self.version_numbers, self.keys = itertools.count(1), np.arange(self.catalog.key_count)
        # The time and the key of each takedown that is in force, oldest first.
        self.takedowns, self.used_keys = [], set()
        self.must_delay_backfill = self.settings.overdue_vectors

    def build_version(self, space, base=None, refresh_shards=()):
        """Returns the name of a new version with the current rows, or None."""
        cluster, number = self.cluster, next(self.version_numbers)
        with cluster.suspend_writes():
            rows, sequences = cluster.rows.copy(), np.array(cluster.sequences)
            position = 0
            if sequences.any():
                if not (event := cluster.repeat_command("log-position")):
                    return None
                position = int(event.stdout)
        # Each version has slightly different scores, so an answer that mixes two is detected.
        name, scale = f"v{number}", 1 + 0.002 * (1 + number % 16)
        is_built = np.isin(self.catalog.shards, refresh_shards) if base else self.keys >= 0
        earlier = cluster.exports[base] if base else Export(space, 0, 0)
        cluster.exports[name] = Export(
            space,
            np.where(is_built, scale, earlier.scales),
            np.where(is_built, sequences[self.keys % PRODUCER_COUNT], earlier.sequences),
        )
        keys = self.keys[is_built & (rows["content"] >= 0)]
        directory = cluster.scratch_directory / name
        directory.mkdir()
        flags = self.catalog.save_export(directory, rows, keys, space, scale)
        flags |= {"version": name, "log_position": position}
        if base:
            flags |= {"base": base, "refresh_shards": ",".join(map(str, refresh_shards))}
        else:
            flags |= {"shards": self.settings.shard_count, "metric": self.settings.metric}
            flags |= {"index": self.settings.index, "require_index": True}
        if self.settings.assigned_shards:
            flags["shard_assignment"] = directory / "shards.npy"
            np.save(flags["shard_assignment"], self.catalog.shards[keys])
        with cluster.store_lock:
            event = cluster.run_command("build", *format_flags(flags), timeout_s=600)
        shutil.rmtree(directory)
        return name if event.exit_status == 0 else None

    def create_spaces(self):
        for space in SPACES:
            path = self.cluster.scratch_directory / "probes.npy"
            np.save(path, encode_vectors(self.catalog.probes, space))
            flags = format_flags({"dimension": self.settings.dimension, "probes": path})
            self.cluster.repeat_command("space", "create", space, *flags)

    def activate_with_overdue_vectors(self, name, flags):
        """Runs `activate` before and after a late backfill. Returns False if the hold fails."""
        cluster = self.cluster
        if cluster.run_command("rollout", name, "--hold", *flags).exit_status != 0:
            return False
        self.clients.skipped_backfill_space = cluster.exports[name].space
        cluster.stop_event.wait(BACKFILL_DELAY_S)
        cluster.run_command("activate", name, alias="default", activates=name)
        self.clients.skipped_backfill_space = None
        with self.require_space(cluster.exports[name].space):
            cluster.repeat_command("activate", name, alias="default", activates=name)
        return True

    def roll_out(self, random, alias, name):
        cluster, flags = self.cluster, ["--retain=3s", f"--alias={alias}"]
        replaced = get_alias_status(cluster.status, alias).active.version
        space = cluster.exports[name].space
        if replaced and cluster.exports[replaced].space == space:
            self.run_rollout_commands(random, alias, name, replaced, flags)
        elif self.must_delay_backfill and alias == "default" and replaced:
            self.must_delay_backfill = not self.activate_with_overdue_vectors(name, flags)
        else:
            with self.require_space(space):
                self.run_rollout_commands(random, alias, name, replaced, flags)

    @contextlib.contextmanager
    def require_space(self, space):
        """An activation waits until no vector is missing, so writers must stop omitting space."""
        self.catalog.required_spaces |= {space}
        try:
            yield
        finally:
            self.catalog.required_spaces -= {space}

    def run_rollout_commands(self, random, alias, name, replaced, flags):
        cluster = self.cluster
        ending = random.choice(["direct", "direct", "activate", "abort", "rollback"])
        if ending in ("activate", "abort") and replaced:
            if cluster.run_command("rollout", name, "--hold", *flags).exit_status == 0:
                time.sleep(random.uniform(0, 3))
                labels = {"alias": alias, "activates": name} if ending == "activate" else {}
                cluster.run_command(ending, name, **labels)
            return
        event = cluster.run_command("rollout", name, *flags, alias=alias, activates=name)
        if ending == "rollback" and event.exit_status == 0 and replaced:
            time.sleep(random.uniform(0, 8))
            cluster.run_command("rollback", "--from", name, alias=alias, activates=replaced)

    def roll_out_corrupt_refresh(self, random, base):
        cluster, shard = self.cluster, random.integers(self.settings.shard_count)
        # A restore of the store could repair the segment.
        if self.settings.faults == "restores":
            return
        if name := self.build_version(base.space, base.version, [shard]):
            manifest = json.loads(cluster.store.read_object(f"manifests/{name}.json"))
            key = f"objects/{manifest['segments'][shard]['blob']['digest']}"
            content = bytearray(cluster.store.read_object(key))
            content[random.integers(len(content))] ^= 1
            cluster.store.replace_object(key, bytes(content))
            cluster.run_command("rollout", name, is_corrupt=True)

    def change_versions(self, random, alias):
        cluster = self.cluster
        with cluster.operator_locks[alias]:
            # Until `status` shows the last step.
            time.sleep(1)
            status = get_alias_status(cluster.status, alias)
            other_steps = ["gc", "drain", "corrupt"] if alias == "default" else ["delete"]
            step = random.choice(["full", "refresh"] * 2 + other_steps)
            if status.next.version:
                cluster.run_command("abort", status.next.version)
            elif self.must_delay_backfill and alias == "default" and status.active.version:
                space = next(name for name in SPACES_BY_ALIAS[alias] if name != status.active.space)
                if name := self.build_version(space):
                    self.roll_out(random, alias, name)
            elif step == "full" or not status.active.version:
                if name := self.build_version(random.choice(SPACES_BY_ALIAS[alias])):
                    self.roll_out(random, alias, name)
            elif step == "refresh":
                shards = sorted(random.choice(self.settings.shard_count, 3, replace=False))
                if name := self.build_version(status.active.space, status.active.version, shards):
                    self.roll_out(random, alias, name)
            elif step == "corrupt":
                self.roll_out_corrupt_refresh(random, status.active)
            elif step == "gc":
                # --min-age would not protect a version that another alias is about to roll out.
                with contextlib.ExitStack() as stack:
                    for other in cluster.operator_locks.keys() - {alias}:
                        stack.enter_context(cluster.operator_locks[other])
                    with cluster.store_lock:
                        cluster.run_command("gc", "--min-age=2s", "--retry-period=2s")
            elif step == "drain":
                self.toggle_drain(random)
            else:
                cluster.run_command("alias", "delete", alias, alias=alias, activates="")

    def toggle_drain(self, random):
        """Does nothing if faults of nodes or a memory limit need all nodes."""
        if self.settings.faults in ("none", "restores") and not self.settings.memory_factor:
            drained = [node.name for node in self.cluster.status.nodes if node.draining]
            name = drained[0] if drained else random.choice(self.cluster.nodes).name
            arguments = ["undrain-node", name] if drained else ["drain-node", name, "--no-wait"]
            self.cluster.run_command(*arguments, node=name)

    def change_blocklist(self, random):
        """Blocks a key at most once, so that it has one period of being blocked."""
        with self.cluster.takedown_lock:
            # The merge of a fork repeats the takedowns since its backup, also after a removal.
            may_remove = len(self.takedowns) > 20 and (
                not self.cluster.is_forked or self.takedowns[1][0] < self.cluster.backup_time
            )
            if may_remove and random.random() < 0.3:
                action, keys = "remove", [self.takedowns.pop(0)[1] for _ in range(2)]
            else:
                best_keys = self.catalog.parse_ids(self.clients.popular_ids)[
                    : random.choice([2, 2, 60])
                ]
                candidates = {*best_keys.tolist(), *random.choice(self.catalog.hot_keys, 2)}
                action, keys = "add", sorted(candidates - self.used_keys)
                self.used_keys |= candidates
            if keys:
                ids = map(self.catalog.format_id, keys)
                self.cluster.repeat_command("blocklist", action, "--", *ids, keys=keys)
            if action == "add":
                self.takedowns += [(time.monotonic(), key) for key in keys]
