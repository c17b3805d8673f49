"""What one host knows about the scenario, and how it runs programs."""

import json
import os
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from scenario.config import MAIN_PORT, Host, Settings

BUCKET = "scenario"


def wait_until(condition: Callable[[], object], description: str, timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds:.0f} s for {description}")
        time.sleep(0.2)


@dataclass(frozen=True)
class Context:
    settings: Settings
    hosts: list[Host]
    host: Host
    lockstep_binary: Path
    minio_binary: Path
    probe_binary: Path
    data_directory: Path
    output_directory: Path

    def list_hosts(self, *roles: str) -> list[Host]:
        return [host for host in self.hosts if host.find_role(*roles)]

    def get_rank(self, *roles: str) -> int | None:
        """Returns this host's position among the hosts with one of roles."""
        return self.list_hosts(*roles).index(self.host) if self.host.find_role(*roles) else None

    def list_addresses(self, *roles: str, offset: int = MAIN_PORT) -> list[str]:
        return [host.get_address(role, offset) for role in roles for host in self.list_hosts(role)]

    def join_addresses(self, *roles: str) -> str:
        return ",".join(self.list_addresses(*roles))

    def get_store_uri(self) -> str:
        return f"s3://{BUCKET}/{self.settings['catalog']['store_prefix']}"

    def get_store_url(self) -> str:
        """Spreads the hosts over the store's servers. Without any, uses an existing store."""
        servers = self.list_hosts("store")
        if not servers:
            return os.environ["AWS_ENDPOINT_URL"]
        return f"http://{servers[self.host.index % len(servers)].get_address('store')}"

    def get_environment(self) -> dict[str, str]:
        return {**os.environ, "AWS_ENDPOINT_URL": self.get_store_url(), "no_proxy": "*"}

    def request_store(
        self, method: str, path: str, *flags: str
    ) -> subprocess.CompletedProcess[bytes]:
        credentials = f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
        command = ["curl", "--silent", "--show-error", "--fail", "--config", "-", *flags]
        command += ["--request", method, "--aws-sigv4", "aws:amz:us-east-1:s3"]
        command += ["--header", "content-length: 0"]
        command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        return subprocess.run(
            [*command, f"{self.get_store_url()}/{BUCKET}{path}"],
            input=f"user = {json.dumps(credentials)}".encode(),
            env=self.get_environment(),
            capture_output=True,
        )

    def read_object(self, key: str, offset: int = 0, size_bytes: int | None = None) -> bytes:
        prefix = self.settings["catalog"]["store_prefix"]
        flags = ["--range", f"{offset}-{offset + size_bytes - 1}"] if size_bytes else []
        reply = self.request_store("GET", f"/{prefix}/{key}", *flags)
        if reply.returncode != 0:
            raise RuntimeError(f"cannot read {key}: {reply.stderr.decode()}")
        return reply.stdout

    def read_manifest(self, name: str) -> dict[str, Any]:
        return dict(json.loads(self.read_object(f"manifests/{name}.json")))

    def run_lockstep(self, *arguments: object) -> str:
        """Returns the command's standard output."""
        command = [str(self.lockstep_binary), *map(str, arguments)]
        return subprocess.check_output(command, env=self.get_environment(), text=True)

    def run_admin_command(self, *arguments: object) -> str:
        addresses = self.join_addresses("controller")
        return self.run_lockstep(*arguments, f"--controller-addresses={addresses}")

    def get_status(self) -> dict[str, Any]:
        return dict(json.loads(self.run_admin_command("status", "--json")))

    def get_output_path(self, name: str) -> Path:
        return self.output_directory / f"host-{self.host.index}-{name}"
