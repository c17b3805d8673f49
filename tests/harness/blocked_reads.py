"""Makes a read of a directory store hang."""

import contextlib
import os

from harness.waiting import wait_until


def get_manifest_blob_path(store, version):
    manifest = (store.path / "manifests" / f"{version}.json").read_bytes()
    [path] = [path for path in store.path.glob("objects/*") if path.read_bytes() == manifest]
    return path


class BlockedFile:
    """Replaces the file at `path` with a FIFO, whose readers block until a writer opens it."""

    def __init__(self, path):
        self.path = path
        self.saved_path = path.with_suffix(".saved")

    def __enter__(self):
        self.path.rename(self.saved_path)
        os.mkfifo(self.path)
        return self

    def __exit__(self, *_):
        descriptor = os.open(self.path, os.O_RDWR)
        self.saved_path.replace(self.path)
        os.close(descriptor)

    def wait_for_reader_or_exit(self, process):
        """Returns whether the file had a reader, which then continues."""
        descriptors = []

        def is_blocked_or_finished():
            with contextlib.suppress(OSError):
                descriptors.append(os.open(self.path, os.O_WRONLY | os.O_NONBLOCK))
            return descriptors or process.poll() is not None

        wait_until(is_blocked_or_finished, f"a read of {self.path} or the end of the command")
        for descriptor in descriptors:
            os.close(descriptor)
        return bool(descriptors)
