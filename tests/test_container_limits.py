"""Defaults under a container's limits, from mock cgroup files in a private mount namespace."""

import contextlib
import re
import shlex
import shutil
import subprocess
import time

import numpy as np
import psutil
import pytest
from faults.network import can_create_namespaces
from harness import make_catalog
from harness.binary import BINARY, make_environment, skip_outside_ci

GIB = 1 << 30


def start_with_cgroup_files(files, *arguments):
    if not can_create_namespaces():
        skip_outside_ci("cannot create a mount namespace")
    commands = [
        "mount -t tmpfs mock /sys/fs/cgroup",
        "mkdir /sys/fs/cgroup/cpu /sys/fs/cgroup/memory",
    ]
    commands += [f"echo {text} >/sys/fs/cgroup/{name}" for name, text in files.items()]
    commands.append("exec " + shlex.join(map(str, [BINARY, *arguments])))
    return subprocess.Popen(
        ["unshare", "--mount", "--propagation=private", "sh", "-ec", "\n".join(commands)],
        env=make_environment(),
        stdout=subprocess.PIPE,
        text=True,
    )


@pytest.mark.parametrize("name", ["memory.max", "memory.high", "memory/memory.limit_in_bytes"])
def test_index_memory_limit_follows_the_memory_limit(name):
    help_text, _ = start_with_cgroup_files({name: 5 * GIB}, "node", "--help").communicate()
    assert re.search(r"--index-memory-limit SIZE=(\S+ \S+)", help_text)[1] == "4.0 GiB"


def count_busy_build_threads(files, vectors_path, store_path):
    """Returns the number of threads that take at least a tenth of the busiest one's CPU time."""
    flags = [f"--store={store_path}", "--version=v1", "--space=a", f"--vectors={vectors_path}"]
    seconds_by_thread = {}
    with start_with_cgroup_files(files, "build", *flags, "--shards=16") as build:
        process = psutil.Process(build.pid)
        while build.poll() is None:
            with contextlib.suppress(psutil.NoSuchProcess):
                for thread in process.threads():
                    seconds_by_thread[thread.id] = thread.user_time + thread.system_time
            time.sleep(0.005)
    assert build.returncode == 0
    busiest_seconds = max(seconds_by_thread.values())
    return sum(seconds >= busiest_seconds / 10 for seconds in seconds_by_thread.values())


@pytest.mark.parametrize(
    "files",
    [
        {"cpu.max": "100000 100000"},
        {"cpu/cpu.cfs_quota_us": 50000, "cpu/cpu.cfs_period_us": 100000},
    ],
    ids=["v2", "v1"],
)
def test_build_computes_on_one_thread_under_a_quota_of_one_core(files, tmp_path):
    np.save(tmp_path / "vectors.npy", make_catalog(200_000, 128).vectors)
    assert count_busy_build_threads(files, tmp_path / "vectors.npy", tmp_path / "store") == 1
    shutil.rmtree(tmp_path)
