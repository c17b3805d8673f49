"""Runs etcdctl against the members of a cluster."""

import subprocess

from harness.binary import find_tool


def run_etcdctl(member, *arguments, check=True):
    argv = [find_tool("etcdctl"), f"--endpoints={member.grpc_address}", *map(str, arguments)]
    return subprocess.run(argv, capture_output=True, text=True, check=check, timeout=60)


def get_flag(process, name):
    return next(argument for argument in process.argv if argument.startswith(f"--{name}="))


def restore_etcd_member(member, snapshot_path):
    """Writes the data directory, which must be absent, of a stopped member."""
    names = ["name", "data-dir", "initial-cluster", "initial-advertise-peer-urls"]
    flags = [get_flag(member, name) for name in names]
    argv = [find_tool("etcdutl"), "snapshot", "restore", snapshot_path, *flags]
    subprocess.run(argv, capture_output=True, check=True, timeout=60)
