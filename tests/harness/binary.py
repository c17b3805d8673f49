"""Runs the lockstep executable, which LOCKSTEP_BINARY selects, and finds the test tools."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("LOCKSTEP_BINARY", REPOSITORY / "build/release/lockstep")).resolve()


def skip_outside_ci(reason):
    """Skips the test, or fails it if the variable CI is "true"."""
    (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)(reason)


def find_tool(name):
    """Returns the path of an executable in .tools/bin or on PATH, or calls skip_outside_ci."""
    path = shutil.which(name, path=f"{REPOSITORY / '.tools/bin'}:{os.environ['PATH']}")
    if path is None:
        skip_outside_ci(f"{name} is missing; scripts/test.sh installs it if micromamba is on PATH")
    return path


def format_flags(flags):
    """Converts {"min_replicas": 1, "hold": True, "zone": None} to --min-replicas=1 --hold.

    A list repeats its flag.
    """
    arguments = []
    for name, values in flags.items():
        flag = "--" + name.replace("_", "-")
        for value in values if isinstance(values, list) else [values]:
            if value is not None and value is not False:
                arguments.append(flag if value is True else f"{flag}={value}")
    return arguments


def make_environment(variables=None):
    """Returns the environment without the caller's LOCKSTEP_* and AWS settings, plus variables."""
    inherited = {
        key: value for key, value in os.environ.items() if not key.startswith(("LOCKSTEP_", "AWS_"))
    }
    shared_files = {"AWS_CONFIG_FILE": os.devnull, "AWS_SHARED_CREDENTIALS_FILE": os.devnull}
    return inherited | shared_files | (variables or {})


def start_lockstep(*arguments, environment=None, **popen_options):
    """Returns the running command, by default with its output in text pipes."""
    return subprocess.Popen(
        [BINARY, *map(str, arguments)],
        env=make_environment(environment),
        **{"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True, **popen_options},
    )


def run_lockstep(*arguments, expected_status=0, environment=None, timeout_s=180, **run_options):
    """Returns the finished command. An expected_status of None accepts any exit status."""
    result = subprocess.run(
        [BINARY, *map(str, arguments)],
        env=make_environment(environment),
        capture_output=True,
        text=True,
        timeout=timeout_s,
        **run_options,
    )
    if expected_status not in (None, result.returncode):
        raise AssertionError(
            f"lockstep {' '.join(map(str, arguments))} exited with status {result.returncode}, "
            f"expected {expected_status}:\n{result.stdout}{result.stderr}"
        )
    return result
