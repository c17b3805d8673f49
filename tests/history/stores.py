"""The two kinds of store, with backups."""

import random
import shutil
import time

from harness.backups import copy_directory
from harness.mock_s3 import MockS3, make_error

# What `lockstep build` writes. Copying it back equals repeating the builds.
VERSION_PREFIXES = ("objects", "manifests")


class DirectoryStore:
    def __init__(self, directory):
        self._directory, self._copy_count = directory, 0
        self.uri, self.environment = directory / "store", {}

    def _make_path(self):
        self._copy_count += 1
        return self._directory / f"store-{self._copy_count}"

    def read_object(self, key):
        return (self.uri / key).read_bytes()

    def replace_object(self, key, content):
        (self.uri / key).write_bytes(content)

    def save_backup(self):
        """Follows docs/operations/recovery.md, so the copy can have a gap."""
        backup = self._make_path()
        for name in ("clusters", "manifests", "objects"):
            copy_directory(self.uri / name, backup / name)
        return backup

    def restore_backup(self, backup):
        """Returns the content that it replaces."""
        restored, lost = self._make_path(), self._make_path()
        shutil.copytree(backup, restored)
        self.uri.rename(lost)
        restored.rename(self.uri)
        return lost

    def restore_versions(self, lost):
        for name in VERSION_PREFIXES:
            for path in (lost / name).iterdir():
                if not (self.uri / name / path.name).exists():
                    path.rename(self.uri / name / path.name)
        shutil.rmtree(lost)


class SlowS3Store(MockS3):
    """Delays each request before and after it is applied, so that faults meet puts in flight."""

    FAULTS = ("slow", "silent", "errors", "lost_responses", "full")

    def __init__(self, host, latency_s):
        super().__init__(host)
        self.fault, self._latency_s = None, latency_s
        self.uri, self.environment = "s3://bucket", self.make_store().environment

    def _handle_request(self, request):
        while self.fault == "silent":
            time.sleep(0.1)
        latency_s = 1 if self.fault == "slow" else self._latency_s
        time.sleep(random.uniform(0, latency_s))
        if self.fault == "errors" and random.random() < 0.7:
            return make_error(503, "SlowDown")
        if self.fault == "full" and request.method == "PUT":
            return make_error(507, "XMinioStorageFull")
        response = super()._handle_request(request)
        time.sleep(random.uniform(0, latency_s))
        if self.fault == "lost_responses" and request.method != "GET" and random.random() < 0.5:
            return make_error(500, "InternalError")
        return response

    def read_object(self, key):
        return self.objects[key][0]

    def replace_object(self, key, content):
        with self._lock:
            self.objects[key] = (content, *self.objects[key][1:])

    def save_backup(self):
        with self._lock:
            return {key: value for key, value in self.objects.items() if "locks/" not in key}

    def restore_backup(self, backup):
        with self._lock:
            lost, self.objects = self.objects, dict(backup)
        return lost

    def restore_versions(self, lost):
        with self._lock:
            self.objects |= {key: lost[key] for key in lost if key.startswith(VERSION_PREFIXES)}
