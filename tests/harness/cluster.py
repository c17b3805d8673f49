"""A cluster under `lockstep up`."""

import json
import re
import signal
import subprocess
from pathlib import Path

from lockstep.v1 import search_pb2

from harness.binary import format_flags, run_lockstep, start_lockstep
from harness.process import CRASH_SIGNALS, Process
from harness.search import (
    SearchError,
    call_search_service,
    convert_response,
    make_request,
    search_over_grpc,
    search_over_http,
)
from harness.waiting import wait_until

# Smaller than the defaults of `up`, so that several clusters fit on two cores.
DEFAULT_FLAGS = {"nodes": 3, "routers": 2, "controllers": 1, "etcd_members": 1}
# A role's flags in the constructor are added to these, and replace those of the same name.
DEFAULT_ROLE_FLAGS = {
    "node_flag": ["--threads=1"],
    "router_flag": ["--threads=1"],
    "controller_flag": ["--idle-period=1s"],
}
CRASH_PATTERN = re.compile(
    r"ERROR: \w+Sanitizer|WARNING: ThreadSanitizer|runtime error:|check failed:"
)


class Cluster:
    """flags are those of `up`, such as nodes=6 or controller_flag=["--repair-grace-period=1s"].

    A flag whose value is None keeps the default of `up`. With servers=N, each server is in
    both nodes and routers, and gets the flags of both roles. Use as a context manager.
    """

    def __init__(self, directory, store, credentials=None, **flags):
        self.directory = Path(directory)
        self.cluster_file = self.directory / "cluster.json"
        self.store = store
        self.credentials = credentials
        self.search_token = credentials and credentials.search_token
        self.flags = DEFAULT_FLAGS | flags
        if self.flags.get("servers"):
            self.flags |= {"nodes": None, "routers": None}
        for name, defaults in DEFAULT_ROLE_FLAGS.items():
            role_flags = [*defaults, *self.flags.get(name, [])]
            self.flags[name] = list({flag.split("=")[0]: flag for flag in role_flags}.values())
        self.launcher = None
        self.processes = {}

    def __enter__(self):
        return self.start()

    def __exit__(self, *exception):
        self.stop()
        for process in self.processes.values():
            log = process.read_log()
            crash = process.role != "etcd" and CRASH_PATTERN.search(log)
            assert not crash, f"{process} crashed:\n{log[crash.start() :][:6000]}"
        killed = re.findall(r"(\S+) was killed by signal (\d+)", self.read_launcher_log())
        for name, signal_number in killed:
            assert int(signal_number) not in CRASH_SIGNALS, (
                f"{name} died of signal {signal_number}:\n{self.processes[name].read_log()[-6000:]}"
            )

    def read_launcher_log(self):
        return (self.directory / "up.log").read_text(errors="replace")

    def start(self):
        """Runs `up`, which resumes the cluster after stop, and waits for cluster.json."""
        self.directory.mkdir(parents=True, exist_ok=True)
        self.cluster_file.unlink(missing_ok=True)
        flags = {"directory": self.directory, "store": self.store.uri} | self.flags
        security_flags = self.credentials.list_server_flags() if self.credentials else []
        log_path = self.directory / "up.log"
        with log_path.open("a") as log:
            self.launcher = start_lockstep(
                "up",
                *format_flags(flags),
                *security_flags,
                environment=self.store.environment,
                stdout=log,
                stderr=subprocess.STDOUT,
            )
        try:
            wait_until(
                lambda: self.cluster_file.exists() or self.launcher.poll() is not None,
                "cluster.json",
                timeout_s=200,
            )
            assert self.launcher.poll() is None, log_path.read_text()
        except BaseException:
            self.stop()
            raise
        entries = json.loads(self.cluster_file.read_text())["processes"]
        self.processes = {entry["name"]: Process(entry, self.credentials) for entry in entries}
        return self

    def stop(self, signal_number=signal.SIGTERM):
        """Stops `up` and the restarted processes, and returns the exit status of `up`."""
        for process in self.processes.values():
            process.close_channel()
            if process.was_restarted():
                process.send_signal(signal.SIGKILL)
        self.launcher.send_signal(signal_number)
        exit_status = self.launcher.wait(timeout=60)
        for process in self.processes.values():
            if process.was_restarted():
                process.kill()
        return exit_status

    def add_process(self, name, role, argv, directory, grpc_address, http_address):
        """Starts argv, whose data is in directory/name, and stops it with the cluster."""
        entry = {"name": name, "role": role, "zone": None, "pid": None, "argv": argv}
        entry |= {"data_directory": directory / name, "log_path": directory / f"{name}.log"}
        entry |= {"grpc_address": grpc_address, "http_address": http_address}
        process = self.processes[name] = Process(entry)
        process.restart(wait_until_ready=False)
        return process

    def list_processes(self, role):
        return [process for process in self.processes.values() if process.role == role]

    servers = property(lambda self: self.list_processes("server"))
    nodes = property(lambda self: self.list_processes("node") + self.servers)
    routers = property(lambda self: self.list_processes("router") + self.servers)
    controllers = property(lambda self: self.list_processes("controller"))
    etcd_members = property(lambda self: self.list_processes("etcd"))

    def list_client_flags(self):
        security_flags = self.credentials.list_client_flags() if self.credentials else []
        return [f"--cluster={self.cluster_file}", *security_flags]

    def run_command(self, *arguments, **options):
        """Runs a lockstep command against this cluster. options are those of run_lockstep."""
        return run_lockstep(*arguments, *self.list_client_flags(), **options)

    def start_command(self, *arguments, **options):
        return start_lockstep(*arguments, *self.list_client_flags(), **options)

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def get_leader(self):
        return self.processes[self.get_status()["leader"]]

    def wait_for_status(self, condition, description="the status", timeout_s=60):
        """Returns the first status for which condition(status) is truthy."""
        statuses = []

        def check_status():
            statuses[:] = [self.get_status()]
            return condition(statuses[0])

        try:
            wait_until(check_status, description, timeout_s)
        except TimeoutError as error:
            error.add_note(f"last status: {statuses}")
            raise
        return statuses[0]

    def wait_for_phase(self, phase, timeout_s=60):
        return self.wait_for_status(
            lambda status: (status["rollout"] or {}).get("phase") == phase, phase, timeout_s
        )

    def search(self, query=None, k=10, router=None, transport="grpc", **fields):
        """Returns the Answer of one router, by default the first, or raises SearchError.

        fields are space and those of SearchRequest; see make_request.
        """
        send_request = {"grpc": search_over_grpc, "http": search_over_http}[transport]
        request = make_request(query, k, **fields)
        return send_request(router or self.routers[0], request, self.search_token)

    def try_search(self, *arguments, **options):
        """Like search, but returns None in place of an error."""
        try:
            return self.search(*arguments, **options)
        except SearchError:
            return None

    def search_batch(self, queries, k=10, router=None, **fields):
        requests = [make_request(query, k, **fields) for query in queries]
        batch = call_search_service(
            router or self.routers[0],
            "BatchSearch",
            search_pb2.BatchSearchRequest(requests=requests),
            self.search_token,
        )
        return [convert_response(response) for response in batch.responses]

    def get_epoch(self, router=None):
        """Returns the body of GET /v1/epoch."""
        router = router or self.routers[0]
        return router.request_http("GET", "/v1/epoch", token=self.search_token).json()

    def format_log_tails(self, line_count=30):
        return "\n".join(
            f"--- {path}\n" + "\n".join(path.read_text(errors="replace").splitlines()[-line_count:])
            for path in [self.directory / "up.log", *sorted(self.directory.glob("logs/*.log"))[:20]]
            if not path.name.startswith("etcd")
        )
