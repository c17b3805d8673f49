"""A cluster with one host for each server and one for the clients."""

import contextlib
import json
import signal
import struct
import subprocess
from pathlib import Path

from harness import find_tool, wait_until
from harness.binary import BINARY, format_flags
from harness.process import SANITIZER_VARIABLES

from faults.network import Network

GRPC_PORT, HTTP_PORT, INTERNAL_PORT, QUERY_PORT = 7001, 7002, 7003, 7004
ZONE_COUNT = 3
ROUTER_COUNT = 2
CONTROLLER_COUNT = 2
DISK_SIZE = "4g"
# The credentials of a MinIO server that only the test hosts can reach.
ACCESS_KEY, SECRET_KEY = "lockstep", "lockstep-faults"
READINESS_PATHS = {"etcd": "/health", "store": "/minio/health/cluster"}


class Server:
    """Its data directory is a tmpfs that outlives the process."""

    def __init__(self, role, index, zone_index, host, directory):
        self.name = f"{role}-{index}"
        self.role = role
        self.roles = {"router", "node"} if role == "server" else {role}
        self.zone = None if zone_index is None else f"zone-{zone_index % ZONE_COUNT}"
        self.host = host
        self.data_directory = directory / "data" / self.name
        self.log_path = directory / "logs" / f"{self.name}.log"
        self.clock_offset_path = directory / "data" / f"{self.name}.clock"
        self.grpc_address = f"{host.address}:{GRPC_PORT}"
        self.http_address = f"{host.address}:{HTTP_PORT}"
        self.argv = []
        self.environment = {}
        self._process = None
        self.data_directory.mkdir(parents=True)
        self.clock_offset_path.write_bytes(bytes(8))
        host.run_command("mount", "-t", "tmpfs", f"-osize={DISK_SIZE}", "disk", self.data_directory)

    def start(self):
        """Call from the main thread: the process is killed when the calling thread exits."""
        variables = [f"{name}={value}" for name, value in self.environment.items()]
        prefix = [*self.host.command_prefix, "setpriv", "--pdeathsig=KILL", "env", "-i", *variables]
        with self.log_path.open("ab") as log:
            self._process = subprocess.Popen(
                [*prefix, *map(str, self.argv)], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def send_signal(self, signal_number):
        if self._process is not None:
            self._process.send_signal(signal_number)

    def stop(self, signal_number=signal.SIGKILL):
        if self._process is not None:
            self.send_signal(signal_number)
            self._process.wait(timeout=60)
            self._process = None

    def get_pid(self):
        return self._process.pid

    def is_paused(self):
        threads = Path(f"/proc/{self.get_pid()}/task").iterdir()
        # A thread can still exit before the signal takes effect.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return all("\nState:\tT" in (thread / "status").read_text() for thread in threads)
        return False

    def get_exit_status(self):
        """Returns None unless the process has exited without a call of stop."""
        return self._process and self._process.poll()

    def set_clock_offset(self, offset_s):
        with self.clock_offset_path.open("r+b") as file:
            file.write(struct.pack("q", offset_s))


class Deployment(contextlib.AbstractContextManager):
    """Zone 0 has a router, zone 1 a router and a controller, and zone 2 a controller.

    Each also has an etcd member and a third of the nodes. With uses_servers, `lockstep server`
    processes are both the nodes and the routers.
    """

    def __init__(self, directory, node_count, uses_s3, uses_servers=False):
        self.directory = directory
        (directory / "logs").mkdir(parents=True)
        self.network = Network()
        self.client_host = self.network.add_host()
        self.servers = []
        self.etcd_members = self._add_servers("etcd", range(ZONE_COUNT))
        self.controllers = self._add_servers("controller", range(1, 1 + CONTROLLER_COUNT))
        if uses_servers:
            self.routers = self.nodes = self._add_servers("server", range(node_count))
        else:
            self.routers = self._add_servers("router", range(ROUTER_COUNT))
            self.nodes = self._add_servers("node", range(node_count))
        self.stores = self._add_servers("store", [None] * uses_s3)

    def __exit__(self, *exception):
        for server in self.servers:
            server.stop()
        self.network.close()

    def start(self, store_directory, flags_by_role, adjustable_clocks, variables=None):
        """With S3, the servers get a copy of store_directory. variables are their environment."""
        environment = SANITIZER_VARIABLES | (variables or {})
        for member in self.etcd_members:
            self._start_etcd(member)
        for store in self.stores:
            environment |= self._start_minio(store, store_directory)
        if adjustable_clocks:
            environment["LD_PRELOAD"] = self._compile_clock_library()
        for server in dict.fromkeys([*self.controllers, *self.routers, *self.nodes]):
            flags = {
                "name": server.name,
                "data_directory": server.data_directory,
                "store": "s3://bucket/prefix" if self.stores else store_directory,
                "etcd_endpoints": ",".join(member.grpc_address for member in self.etcd_members),
                "listen_host": server.host.address,
                "grpc_port": GRPC_PORT,
                "http_port": HTTP_PORT,
                "insecure": True,
            }
            role_flags = {
                "router": {"peer_port": INTERNAL_PORT, "drain_delay": "500ms"},
                "node": {"query_port": QUERY_PORT, "zone": server.zone},
            }
            for role in sorted(server.roles):
                flags |= role_flags.get(role, {}) | flags_by_role[role]
            server.argv = [BINARY, server.role, *format_flags(flags)]
            server.environment = environment | {"CLOCK_OFFSET_FILE": server.clock_offset_path}
            server.start()
        wait_until(lambda: self.check_readiness(self.servers), "the servers", timeout_s=120)

    def run_curl(self, *arguments):
        options = ["--silent", "--fail", "--fail-early", "--noproxy", "*", "--max-time", "20"]
        return self.client_host.run_command(
            "curl", *options, *arguments, check=False, capture_output=True
        )

    def check_readiness(self, servers):
        urls = [
            f"http://{server.http_address}{READINESS_PATHS.get(server.role, '/readyz')}"
            for server in servers
        ]
        return self.run_curl(*urls).returncode == 0

    def save_metrics(self):
        for server in self.servers:
            path = server.log_path.with_suffix(".metrics")
            self.run_curl("--output", path, f"http://{server.http_address}/metrics")

    def set_node_faults(self, node, **settings):
        url = f"http://{node.http_address}/v1/faults"
        self.run_curl("--data", json.dumps(settings), url).check_returncode()

    def find_etcd_leader(self):
        for member in self.etcd_members:
            metrics = self.run_curl(f"http://{member.http_address}/metrics").stdout
            if "\netcd_server_is_leader 1" in metrics:
                return member
        return None

    def _add_servers(self, role, zone_indexes):
        servers = [
            Server(role, index, zone_index, self.network.add_host(), self.directory)
            for index, zone_index in enumerate(zone_indexes)
        ]
        self.servers += servers
        return servers

    def _start_etcd(self, member):
        peer_urls = {
            peer.name: f"http://{peer.host.address}:{INTERNAL_PORT}" for peer in self.etcd_members
        }
        flags = {
            "name": member.name,
            "data_dir": member.data_directory / "etcd",
            "listen_client_urls": f"http://{member.grpc_address}",
            "advertise_client_urls": f"http://{member.grpc_address}",
            "listen_metrics_urls": f"http://{member.http_address}",
            "listen_peer_urls": peer_urls[member.name],
            "initial_advertise_peer_urls": peer_urls[member.name],
            "initial_cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
            # Short, so that watchers that return from a fault find their revision compacted.
            "auto_compaction_mode": "periodic",
            "auto_compaction_retention": "2s",
            "pre_vote": True,
            "logger": "zap",
        }
        member.argv = [BINARY, "etcd", f"--etcd-binary={find_tool('etcd')}", "--"]
        member.argv += format_flags(flags)
        member.environment = {"GOMAXPROCS": "2"}
        member.start()

    def _start_minio(self, store, source_directory):
        store.host.resolve_path(store.data_directory / "bucket").mkdir()
        store.argv = [find_tool("minio"), "server", f"--address={store.http_address}", "--quiet"]
        store.argv += [f"--certs-dir={self.directory}/data/certificates", store.data_directory]
        store.environment = {
            "MINIO_ROOT_USER": ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": SECRET_KEY,
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
            "GOMAXPROCS": "2",
            "HOME": self.directory / "data",
        }
        store.start()
        wait_until(lambda: self.check_readiness([store]), "MinIO")
        endpoint = f"http://{store.http_address}"
        arguments = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}"]
        arguments += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--retry", "5"]
        for path in filter(Path.is_file, source_directory.rglob("*")):
            key = path.relative_to(source_directory)
            arguments += ["--upload-file", path, f"{endpoint}/bucket/prefix/{key}"]
        self.run_curl(*arguments).check_returncode()
        return {
            "AWS_ENDPOINT_URL": endpoint,
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        }

    def _compile_clock_library(self):
        library = self.directory / "data" / "clock_offset.so"
        source = Path(__file__).with_name("clock_offset.c")
        subprocess.run(["clang-19", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
        return library
