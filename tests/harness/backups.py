"""Backups of a cluster's etcd and store."""

import contextlib
import shutil
import tempfile
from pathlib import Path

from harness.etcd import restore_etcd_member, run_etcdctl
from harness.store_copies import (
    copy_paths,
    delete_objects,
    download_objects,
    list_keys,
    list_s3_keys,
    upload_objects,
)


@contextlib.contextmanager
def unmount_store(store):
    moved_path = store.path.rename(store.path.with_name("unmounted"))
    yield
    moved_path.rename(store.path)


def copy_directory(source, target):
    shutil.copytree(source, target, ignore=shutil.ignore_patterns("*write-probe*", ".*"))


def copy_disk(process, target):
    """Copies the data directory of a running process."""
    process.pause()
    shutil.copytree(process.data_directory, target)
    process.resume()


def replace_disk(process, source):
    """Kills process, and gives it a copy of the directory source."""
    process.erase_data()
    shutil.copytree(source, process.data_directory)


class ClusterBackup:
    """A backup of a cluster's only etcd member and of its store."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._directory = Path(tempfile.mkdtemp(prefix="backup-", dir=cluster.directory))
        run_etcdctl(cluster.etcd_members[0], "snapshot", "save", self._directory / "etcd.db")
        self._copy_store(self._directory / "store")

    def _copy_store(self, target):
        copy_directory(self._cluster.store.path, target)

    def add_store_file(self, path):
        """Copies path, a file of the store, into the backup."""
        shutil.copy(path, self._directory / "store" / path.relative_to(self._cluster.store.path))

    def restore_etcd(self):
        """Leaves the member stopped."""
        (etcd,) = self._cluster.etcd_members
        etcd.erase_data()
        restore_etcd_member(etcd, self._directory / "etcd.db")

    def restore_store(self):
        """Replaces the store's directory, also under running processes."""
        work_directory = Path(tempfile.mkdtemp(dir=self._directory))
        copy_directory(self._directory / "store", work_directory / "restored")
        self._cluster.store.path.rename(work_directory / "lost")
        (work_directory / "restored").rename(self._cluster.store.path)

    def restore_both(self, spared_processes=()):
        """Kills every other process first."""
        for process in self._cluster.processes.values():
            if process not in spared_processes:
                process.kill()
        self.restore_etcd()
        self.restore_store()


class CommandBackup(ClusterBackup):
    """Copies the store with one of COPY_COMMANDS, and restores it only for stopped processes."""

    def __init__(self, cluster, command_name):
        self._command_name = command_name
        super().__init__(cluster)

    def _copy_store(self, target, source=None):
        paths = ["clusters", "manifests", "objects"]
        copy_paths(self._command_name, source or self._cluster.store.path, target, paths)

    def restore_store(self):
        shutil.rmtree(self._cluster.store.path)
        self._copy_store(self._cluster.store.path, self._directory / "store")


class BucketBackup(ClusterBackup):
    """Copies a store on S3, and restores it only for stopped processes."""

    def _copy_store(self, target):
        download_objects(self._cluster.store, list_s3_keys(self._cluster.store), target)

    def restore_store(self):
        store, directory = self._cluster.store, self._directory / "store"
        delete_objects(store, list_s3_keys(store))
        upload_objects(directory, list_keys(directory), store)
