"""The commands of an operator. `activates` labels each one that may activate a version."""

import contextlib
import itertools
import shutil
import time

import lockstep
import numpy as np
from harness.binary import format_flags

from history.cluster import get_alias_status
from history.model import PRODUCER_COUNT, SPACES, SPACES_BY_ALIAS, Export, encode_vectors


class Operator:
    def __init__(self, cluster, clients):
        self.cluster, self.clients = cluster, clients
        self.catalog, self.settings = cluster.catalog, cluster.settings
        self.version_numbers, self.keys = itertools.count(1), np.arange(self.catalog.key_count)
        self.blocked_keys, self.used_keys = [], set()
        ids = list(map(self.catalog.format_id, self.keys))
        ids = ids if self.settings.id_type == "string" else list(map(int, ids))
        self.shards = np.array(lockstep.get_default_shards(ids, self.settings.shard_count))
        if self.settings.assigned_shards:
            # By the first vector's direction, so that a query's hits are in few shards.
            centers = self.catalog.queries[-self.settings.shard_count :]
            centers = centers - centers.mean(axis=0)
            centers /= np.linalg.norm(centers, axis=1, keepdims=True)
            self.shards = (self.catalog.contents[self.keys] @ centers.T).argmax(axis=1)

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
        is_built = np.isin(self.shards, refresh_shards) if base else self.keys >= 0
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
            np.save(flags["shard_assignment"], self.shards[keys])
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

    def roll_out(self, random, alias, name):
        cluster, flags = self.cluster, ["--retain=3s", f"--alias={alias}"]
        replaced = get_alias_status(cluster.status, alias).active.version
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

    def change_versions(self, random, alias):
        cluster = self.cluster
        with cluster.operator_locks[alias]:
            # Until `status` shows the last step.
            time.sleep(1)
            status = get_alias_status(cluster.status, alias)
            other_steps = ["gc", "drain"] if alias == "default" else ["delete"]
            step = random.choice(["full", "refresh"] * 2 + other_steps)
            if status.next.version:
                cluster.run_command("abort", status.next.version)
            elif step == "full" or not status.active.version:
                if name := self.build_version(random.choice(SPACES_BY_ALIAS[alias])):
                    self.roll_out(random, alias, name)
            elif step == "refresh":
                shards = sorted(random.choice(self.settings.shard_count, 3, replace=False))
                if name := self.build_version(status.active.space, status.active.version, shards):
                    self.roll_out(random, alias, name)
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
        """With restores, or with no fault: a drain would leave too few nodes for the others."""
        if self.settings.faults in ("none", "restores"):
            drained = [node.name for node in self.cluster.status.nodes if node.draining]
            name = drained[0] if drained else random.choice(self.cluster.nodes).name
            arguments = ["undrain-node", name] if drained else ["drain-node", name, "--no-wait"]
            self.cluster.run_command(*arguments, node=name)

    def change_blocklist(self, random):
        """Blocks a key at most once, so that it has one period of being blocked."""
        with self.cluster.takedown_lock:
            if len(self.blocked_keys) > 20 and not self.cluster.is_forked and random.random() < 0.2:
                action, keys = "remove", [self.blocked_keys.pop(0) for _ in range(2)]
            else:
                best_keys = self.catalog.parse_ids(self.clients.popular_ids)[
                    : random.choice([2, 2, 60])
                ]
                candidates = {*best_keys.tolist(), *random.choice(self.catalog.hot_keys, 2)}
                action, keys = "add", sorted(candidates - self.used_keys)
                self.used_keys |= candidates
                self.blocked_keys += keys
            if keys:
                ids = map(self.catalog.format_id, keys)
                self.cluster.repeat_command("blocklist", action, "--", *ids, keys=keys)
