"""The directory entries that builds and `gc` sync, as strace shows them."""

import re
import subprocess

import numpy as np
from harness import find_tool, make_catalog
from harness.binary import BINARY, make_environment


def trace_command(trace_path, arguments, *strace_flags):
    """Returns the exit status, and each successful fsync and unlink as (call, path)."""
    flags = ["--follow-forks", "--decode-fds=path", "--successful-only", f"--output={trace_path}"]
    argv = [find_tool("strace"), *flags, "--trace=fsync,unlink", *strace_flags, BINARY, *arguments]
    result = subprocess.run(argv, env=make_environment(), capture_output=True, timeout=180)
    return result.returncode, re.findall(r'(\w+)\((?:\d+<|")([^>"]*)', trace_path.read_text())


def test_repeated_build_syncs_the_entries_of_a_failed_attempt(store, tmp_path):
    store.build_version("v0", make_catalog())
    np.save(tmp_path / "vectors.npy", make_catalog().vectors)
    arguments = ["build", f"--store={store.uri}", "--version=v1", "--space=a", "--shards=2"]
    arguments.append(f"--vectors={tmp_path}/vectors.npy")
    versions = str(store.path / "manifests")
    fault_flags = [f"--trace-path={versions}", "--inject=fsync:error=EIO"]
    assert trace_command(tmp_path / "trace", arguments, *fault_flags) == (1, [])
    assert (store.path / "manifests/v1.json").exists()

    exit_status, calls = trace_command(tmp_path / "trace", arguments)
    assert exit_status == 0
    assert {("fsync", versions), ("fsync", str(store.path))} <= set(calls)


def test_gc_syncs_a_deleted_name_before_it_deletes_blobs(store, start_cluster, tmp_path):
    for seed, name in enumerate(["unused", "v1"]):
        store.build_version(name, make_catalog(seed=seed))
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    arguments = ["gc", f"--store={store.uri}", "--min-age=0s", *cluster.list_client_flags()]
    exit_status, calls = trace_command(tmp_path / "trace", arguments)
    assert exit_status == 0
    name_index = calls.index(("unlink", str(store.path / "manifests/unused.json")))
    blob_index = next(
        index
        for index, (call, path) in enumerate(calls)
        if call == "unlink" and "/objects/" in path
    )
    assert ("fsync", str(store.path / "manifests")) in calls[name_index:blob_index]
