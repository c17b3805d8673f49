"""Hosts in namespaces of their own, joined by a gateway that can drop packets. Needs root."""

import subprocess
from pathlib import Path

from harness import wait_until

SUBNET = "10.200.0"
GATEWAY_ADDRESS = f"{SUBNET}.254"


def can_create_namespaces():
    """False for other users than root, and for root in an unprivileged container."""
    return subprocess.run(["unshare", "--net", "--mount", "true"]).returncode == 0


class Host:
    """A network and a mount namespace, which exist until close or the exit of this process."""

    def __init__(self, address):
        self.address = address
        self._holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "cat"], stdin=subprocess.PIPE, cwd="/"
        )
        self.pid = self._holder.pid
        wait_until(
            lambda: Path(f"/proc/{self.pid}/comm").read_text() == "cat\n",
            "the namespaces",
            interval_s=0.002,
        )
        # Prepended to an argv, runs it on this host without changing its pid. Without --root,
        # entering the mount namespace would leave a chroot.
        self.command_prefix = [
            "nsenter",
            f"--target={self.pid}",
            "--net",
            "--mount",
            "--root",
            "--wd",
        ]

    def run_command(self, *argv, **options):
        options = {"check": True, "text": True} | options
        return subprocess.run([*self.command_prefix, *map(str, argv)], **options)

    def run_ip_commands(self, *commands):
        self.run_command("ip", "-batch", "-", input="\n".join(commands) + "\n")

    def resolve_path(self, path):
        """Returns the path by which this process reaches the host's absolute path."""
        return Path(f"/proc/{self.pid}/root{path}")

    def close(self):
        self._holder.stdin.close()
        self._holder.wait()


class Network:
    """No link leads out of it."""

    def __init__(self):
        self._gateway = Host(GATEWAY_ADDRESS)
        self._gateway.run_command("sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")
        self.hosts = []

    def add_host(self):
        host = Host(f"{SUBNET}.{len(self.hosts) + 1}")
        self.hosts.append(host)
        link = f"link{len(self.hosts)}"
        self._gateway.run_ip_commands(
            f"link add name {link} type veth peer name uplink netns {host.pid}",
            f"address add {GATEWAY_ADDRESS} peer {host.address} dev {link}",
            f"link set {link} up",
        )
        host.run_ip_commands(
            "link set lo up",
            f"address add {host.address} peer {GATEWAY_ADDRESS} dev uplink",
            "link set uplink up",
            f"route add {SUBNET}.0/24 via {GATEWAY_ADDRESS}",
        )
        return host

    def drop_packets(self, *directions, loss_percent=100):
        """Atomically replaces the partition. A direction is (source hosts, destination hosts)."""

        def format_set(hosts):
            return "{" + ",".join(host.address for host in hosts) + "}"

        rules = "".join(
            f"ip saddr {format_set(sources)} ip daddr {format_set(destinations)} "
            f"numgen random mod 101 <= {loss_percent} drop\n"
            for sources, destinations in directions
        )
        chain = f"chain forward {{\ntype filter hook forward priority 0\n{rules}}}"
        ruleset = f"flush ruleset\ntable ip faults {{\n{chain}\n}}\n"
        self._gateway.run_command("nft", "-f", "-", input=ruleset)

    def close(self):
        for host in [*self.hosts, self._gateway]:
            host.close()
