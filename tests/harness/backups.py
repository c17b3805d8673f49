"""Backups of a cluster's control state."""

import shutil

from harness.etcd import restore_etcd_member, run_etcdctl

# By a recovery from the store alone.
SKIPPED_EPOCH_COUNT = 1_000_000


class ControlStateBackup:
    """A backup of a cluster's only etcd member and of its store, saved in directory."""

    def __init__(self, cluster, directory):
        self._cluster = cluster
        self._snapshot_path = directory / "backup.db"
        self._store_path = directory / "store-backup"
        run_etcdctl(cluster.etcd_members[0], "snapshot", "save", self._snapshot_path)
        temporary_files = shutil.ignore_patterns("*write-probe*", ".*")
        shutil.copytree(cluster.store.path, self._store_path, ignore=temporary_files)

    def restore_state(self, spared_processes=()):
        """Kills every other process, and restores etcd and the store."""
        for process in self._cluster.processes.values():
            if process not in spared_processes:
                process.kill()
        (etcd,) = self._cluster.etcd_members
        etcd.erase_data()
        restore_etcd_member(etcd, self._snapshot_path)
        shutil.rmtree(self._cluster.store.path)
        shutil.copytree(self._store_path, self._cluster.store.path)
