"""Runs the clients and the admin commands, and writes what they send and receive to a directory.

    events.jsonl            commands, writes, faults and errors, each with start_time and end_time
    statuses.jsonl          samples of `lockstep status --json`
    requests-CLIENT.jsonl   the --request-log of each `lockstep bench`

All times are Unix times of the clients' host. This module, writer.py and workload.py need only the
standard library, so that they also run on a client of a cluster of separate machines.
"""

import json
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from faults.workload import CATALOG_REQUESTS_FILE, SPACES

# Below the lease of 4 s, so that a query that waits for a lease to expire fails.
QUERY_TIMEOUT_S = 3
BATCH_SIZE = 8
COMMAND_TIMEOUT_S = 240
STATUS_INTERVAL_S = 0.2
# Bounds the load even if this process is killed.
MAX_LOAD_DURATION = "60m"


class Recorder:
    """lockstep_argv ends in the executable. routers maps names to addresses. Thread-safe."""

    def __init__(self, directory, lockstep_argv, controller_addresses, routers):
        self._directory = directory
        self._lockstep_argv = lockstep_argv
        self._controller_flag = f"--controller-addresses={','.join(controller_addresses)}"
        self._routers = routers
        self._lock = threading.Lock()
        self._clients = []
        self._stopped = threading.Event()
        self._sampler = threading.Thread(target=self._sample_statuses)

    def record_event(self, kind, **fields):
        self._append_line("events.jsonl", {"kind": kind, **fields})

    def run_command(self, *arguments, **fields):
        """Returns the command's event. Its exit_status is None after COMMAND_TIMEOUT_S."""
        timeout_flag = f"--controller-timeout={COMMAND_TIMEOUT_S}s"
        event = self._run_lockstep(*arguments, timeout_flag, self._controller_flag)
        self.record_event("command", arguments=arguments, **event, **fields)
        return event

    def run_write_command(self, *flags):
        """Returns the event without recording it."""
        return self._run_lockstep(
            "write", *flags, f"--router-addresses={','.join(self._routers.values())}"
        )

    def sample_status(self):
        """Returns None if no controller leads."""
        event = self._run_lockstep(
            "status", "--json", "--controller-timeout=1ms", self._controller_flag
        )
        if event["exit_status"] != 0:
            return None
        status = json.loads(event["stdout"])
        times = {name: event[name] for name in ("start_time", "end_time")}
        self._append_line("statuses.jsonl", status | times)
        return status

    def start_clients(self, query_directory, qps, k, seed):
        """Starts the clients, each at qps, and the sampling of the status.

        Those that know every router send both spaces or one. Without min_epoch, each query is like
        the first of a new client. Each router also gets a client of its own, from which no
        failover hides a failure or an old epoch.
        """
        addresses = list(self._routers.values())
        clients = {"both": (SPACES, addresses, [])}
        clients["batch"] = (SPACES, addresses, [f"--batch-size={BATCH_SIZE}"])
        clients |= {space: ([space], addresses, ["--disable-min-epoch"]) for space in SPACES}
        for name, address in self._routers.items():
            clients[name] = (SPACES, [address], ["--disable-min-epoch"])
        for index, (name, (spaces, routers, flags)) in enumerate(clients.items()):
            for space in spaces:
                flags += [f"--space={space}", f"--queries={query_directory}/queries-{space}.npy"]
            flags += [f"--router-addresses={','.join(routers)}", f"--seed={seed * 100 + index}"]
            flags += [f"--qps={qps}", f"--k={k}", f"--timeout={QUERY_TIMEOUT_S}s"]
            flags += ["--zipf-exponent=0", "--perturbed-fraction=0"]
            argv = [*self._lockstep_argv, "bench", f"--duration={MAX_LOAD_DURATION}", *flags]
            self._start_client(name, argv)
        self.record_event("routers", addresses=self._routers)
        self._sampler.start()

    def start_catalog_client(self, query_directory, http_addresses, qps, k, seed):
        """http_addresses maps the names of routers to their HTTP ports."""
        script_path = Path(__file__).with_name("catalog_client.py")
        argv = [*self._lockstep_argv[:-1], sys.executable, str(script_path)]
        argv += [f"--requests={query_directory}/{CATALOG_REQUESTS_FILE}", f"--seed={seed}"]
        argv += [f"--qps={qps}", f"--k={k}", f"--timeout-s={QUERY_TIMEOUT_S}"]
        for name, address in http_addresses.items():
            argv += ["--router", name, address]
        self._start_client("catalog", argv)

    def stop_clients(self):
        self._stopped.set()
        for client in self._clients:
            if client.poll() is not None:
                self.record_event("error", message=f"a client exited early: {client.args}")
            client.send_signal(signal.SIGINT)
        for client in self._clients:
            client.wait()
        self._sampler.join()

    def _start_client(self, name, argv):
        argv = [*argv, f"--request-log={self._directory}/requests-{name}.jsonl"]
        with (self._directory / f"client-{name}.log").open("w") as log:
            self._clients.append(subprocess.Popen(argv, stdout=log, stderr=log))
        self.record_event("client", name=name)

    def _sample_statuses(self):
        while not self._stopped.wait(STATUS_INTERVAL_S):
            self.sample_status()

    def _run_lockstep(self, *arguments):
        argv = [*self._lockstep_argv, *arguments]
        event = {"start_time": time.time()}
        try:
            result = subprocess.run(argv, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
            event |= {"exit_status": result.returncode, "stdout": result.stdout}
            event["stderr"] = result.stderr[-2000:]
        except subprocess.TimeoutExpired as error:
            event |= {"exit_status": None, "stdout": "", "stderr": str(error.stderr)[-2000:]}
        return event | {"end_time": time.time()}

    def _append_line(self, file_name, fields):
        with self._lock, (self._directory / file_name).open("a") as file:
            file.write(json.dumps(fields) + "\n")
