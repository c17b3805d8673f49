"""Runs `lockstep migrate`, and the previous release whose stores it converts."""

import contextlib
import os
from pathlib import Path

import pytest

import harness.binary
from harness.binary import REPOSITORY, format_flags, run_lockstep, skip_outside_ci

PREVIOUS_BINARY = Path(
    os.environ.get(
        "LOCKSTEP_PREVIOUS_BINARY", REPOSITORY / "build/previous_release/build/release/lockstep"
    )
)


@contextlib.contextmanager
def use_previous_binary():
    """Makes the harness run the previous release."""
    if not PREVIOUS_BINARY.exists():
        skip_outside_ci(f"{PREVIOUS_BINARY} is missing; run scripts/build-previous-release.sh")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(harness.binary, "BINARY", PREVIOUS_BINARY)
        yield


def run_migrate(store, expected_status=0, **flags):
    arguments = format_flags(flags | {"store": store.uri})
    return run_lockstep(
        "migrate", *arguments, expected_status=expected_status, environment=store.environment
    )


def read_files(directory):
    """Returns the content of each file below directory, by relative path."""
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}
