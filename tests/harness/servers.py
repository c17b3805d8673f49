"""Third-party servers on loopback."""

import contextlib
import secrets
import socket
import subprocess
from pathlib import Path

import requests

from harness.binary import find_tool, make_environment
from harness.store import Store
from harness.waiting import wait_until

PORT_RANGE_SIZE = 200


@contextlib.contextmanager
def reserve_address():
    """Yields host:port, which only a listener with SO_REUSEADDR can take during the block."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{reservation.getsockname()[1]}"


@contextlib.contextmanager
def reserve_port_range():
    """Yields the first of PORT_RANGE_SIZE free ports, below the ports that `up` takes."""
    for first_port in range(8200, 10_000, PORT_RANGE_SIZE):
        with socket.socket(socket.AF_UNIX) as lock:
            try:
                lock.bind(f"\0lockstep-test-ports-{first_port}")
                for port in range(first_port, first_port + PORT_RANGE_SIZE):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield first_port
            return
    raise AssertionError(f"no {PORT_RANGE_SIZE} consecutive ports are free from 8200 to 9999")


@contextlib.contextmanager
def run_server(argv, readiness_url, log_path, environment=None):
    """Yields the subprocess.Popen of argv once GET readiness_url succeeds, and then kills it."""

    def is_ready():
        assert server.poll() is None, Path(log_path).read_text()
        with contextlib.suppress(requests.ConnectionError, requests.Timeout):
            return requests.get(readiness_url, timeout=5, proxies={"http": ""}).ok
        return False

    with open(log_path, "a") as log:
        server = subprocess.Popen(argv, env=make_environment(environment), stdout=log, stderr=log)
    try:
        wait_until(is_ready, readiness_url)
        yield server
    finally:
        server.kill()
        server.wait()


@contextlib.contextmanager
def run_minio(directory):
    """Yields a Store in a new bucket. Its attribute server is MinIO's subprocess.Popen."""
    Path(directory, "data", "bucket").mkdir(parents=True)
    # The quote and the dollar sign test the quoting of whatever passes the key on.
    access_key, secret_key = "lockstep", f"'${secrets.token_hex(12)}"
    settings = {
        "MINIO_ROOT_USER": access_key,
        "MINIO_ROOT_PASSWORD": secret_key,
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
    }
    with reserve_address() as address:
        argv = [find_tool("minio"), "server", f"--address={address}", f"{directory}/data"]
        argv += ["--quiet", f"--certs-dir={directory}/certificates"]
        readiness_url = f"http://{address}/minio/health/cluster"
        with run_server(argv, readiness_url, f"{directory}/minio.log", settings) as server:
            store = Store(
                "s3://bucket/prefix",
                {
                    "AWS_ENDPOINT_URL": f"http://{address}",
                    "AWS_ACCESS_KEY_ID": access_key,
                    "AWS_SECRET_ACCESS_KEY": secret_key,
                },
            )
            store.server = server
            yield store
