"""One process of a cluster, as listed in cluster.json."""

import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

import grpc
import requests

from harness.waiting import wait_until

# Without these variables, a restarted process of a sanitizer build would use other settings.
SANITIZER_VARIABLES = {key: value for key, value in os.environ.items() if "SAN_OPTIONS" in key}
CRASH_SIGNALS = {signal.SIGABRT, signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGSEGV}


def is_process_running(pid):
    """Returns False once every thread has exited, also before the parent has reaped the process."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return "\nState:\tZ" not in status or "\nThreads:\t1\n" not in status


def read_thread_states(pid):
    """Returns the state letters of the process's threads."""
    states = set()
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            states.add(path.read_text().rpartition(")")[2].split()[0])
    return states


def list_threads(pid, name=None):
    """Returns the ids of the process's threads, or of those with the given name."""
    thread_ids = set()
    for path in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if name in (None, (path / "comm").read_text().strip()):
                thread_ids.add(int(path.name))
    return thread_ids


class Process:
    def __init__(self, entry, credentials=None):
        self.name = entry["name"]
        self.role = entry["role"]
        self.zone = entry["zone"]
        self.argv = entry["argv"]
        self.data_directory = Path(entry["data_directory"])
        self.log_path = Path(entry["log_path"])
        self.grpc_address = entry["grpc_address"]
        self.http_address = entry["http_address"]
        # None after kill or terminate, because the kernel may reuse the pid.
        self.pid = entry["pid"]
        self._credentials = credentials
        self._restarted_child = None
        self._channel = None

    def __repr__(self):
        return self.name

    def is_running(self):
        return self.pid is not None and is_process_running(self.pid)

    def send_signal(self, signal_number):
        if self.pid is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal_number)

    def pause(self):
        """Sends SIGSTOP and waits until it has reached every thread."""
        self.send_signal(signal.SIGSTOP)
        wait_until(lambda: read_thread_states(self.pid) <= {"T", "Z", "X"})

    def resume(self):
        self.send_signal(signal.SIGCONT)

    def kill(self):
        """Sends SIGKILL and waits for the exit."""
        self.send_signal(signal.SIGKILL)
        self._wait_for_exit()

    def terminate(self):
        """Sends SIGTERM and waits for the exit."""
        self.send_signal(signal.SIGTERM)
        self._wait_for_exit()

    def erase_data(self):
        """Kills the process and deletes its data directory, as if it had lost its disk."""
        self.kill()
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def restart(self, *extra_arguments, wait_until_ready=True):
        """Kills the process if it runs, and runs argv from / without an environment."""
        self.kill()
        self.close_channel()
        with self.log_path.open("ab") as log:
            self._restarted_child = subprocess.Popen(
                [*self.argv, *extra_arguments],
                env=SANITIZER_VARIABLES,
                cwd="/",
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        self.pid = self._restarted_child.pid
        if wait_until_ready:
            wait_until(lambda: self.is_ready() or not self.is_running(), f"{self} to be ready")
            assert self.is_running(), f"{self} exited:\n{self.read_log()[-2000:]}"

    def was_restarted(self):
        return self._restarted_child is not None

    def is_ready(self):
        with contextlib.suppress(requests.ConnectionError, requests.Timeout):
            return self.request_http("GET", "/health" if self.role == "etcd" else "/readyz").ok
        return False

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def request_http(self, method, path, token=None, **options):
        """Returns the requests.Response, whatever its status."""
        uses_tls = self._credentials is not None and self.role != "etcd"
        with requests.Session() as session:
            session.trust_env = False
            if uses_tls:
                session.verify = str(self._credentials.authority)
            if token:
                session.headers["Authorization"] = f"Bearer {token}"
            url = f"{'https' if uses_tls else 'http'}://{self.http_address}{path}"
            return session.request(method, url, **({"timeout": 30} | options))

    def get_metric(self, name, **labels):
        """Returns the sum of the samples of the metric name that have the given labels."""
        return sum(
            float(line.rsplit(" ", 1)[1])
            for line in self.request_http("GET", "/metrics").text.splitlines()
            if line.startswith((f"{name} ", f"{name}{{"))
            and all(f'{label}="{value}"' in line for label, value in labels.items())
        )

    def inject_faults(self, **faults):
        """Replaces a node's faults, such as delay_probability=1, delay_ms=100; none clears them."""
        token = self._credentials and self._credentials.admin_token
        response = self.request_http("POST", "/v1/faults", token=token, json=faults)
        assert response.ok, response.text

    def get_channel(self):
        if self._channel is None:
            options = {
                "grpc.enable_http_proxy": 0,
                "grpc.use_local_subchannel_pool": 1,
                "grpc.max_receive_message_length": -1,
                "grpc.initial_reconnect_backoff_ms": 100,
                "grpc.max_reconnect_backoff_ms": 100,
            }.items()
            if self._credentials is None:
                self._channel = grpc.insecure_channel(self.grpc_address, list(options))
            else:
                tls = grpc.ssl_channel_credentials(self._credentials.authority.read_bytes())
                self._channel = grpc.secure_channel(self.grpc_address, tls, list(options))
        return self._channel

    def close_channel(self):
        """Drops the channel, which closes once the calls of other threads have released it."""
        self._channel = None

    def _wait_for_exit(self):
        wait_until(lambda: not self.is_running(), f"{self} to exit", interval_s=0.005)
        self.pid = None
        if self._restarted_child is not None:
            signal_number = -self._restarted_child.wait()
            assert signal_number not in CRASH_SIGNALS, (
                f"{self} died of signal {signal_number}:\n{self.read_log()[-6000:]}"
            )
