"""Sends the writes of WRITES_FILE one at a time, so that their order in the log is known.

It needs only the standard library and curl.
"""

import itertools
import json
import math
import subprocess
import threading
import time

from faults.recorder import COMMAND_TIMEOUT_S, QUERY_TIMEOUT_S
from faults.workload import MEMORY_FULL_MESSAGE, STREAM_WRITES, WRITES_FILE, CommandError

STREAM_INTERVAL_S = 0.1
RETRY_DELAY_S = 0.1
RETRIED_CODES = {"UNAVAILABLE", "DEADLINE_EXCEEDED", "RESOURCE_EXHAUSTED"}


class Writer:
    """Records a "write" event for each write, with the fields of record.Write. Thread-safe."""

    def __init__(self, recorder, input_directory, command_prefix, http_addresses):
        self._recorder = recorder
        self._inputs = json.loads((input_directory / WRITES_FILE).read_text())
        self._command_prefix = command_prefix
        self._addresses = itertools.cycle(http_addresses)
        self._lock = threading.Lock()
        self._sequence = 0
        self._is_memory_full = False
        self._stopped = threading.Event()
        self._stream = threading.Thread(target=self._send_stream)

    def start_stream(self):
        self._stream.start()

    def stop_stream(self):
        self._stopped.set()
        self._stream.join()

    def run_write_command(self, name):
        """Returns True when the write is visible, or False if the nodes' memory is full.

        `lockstep write` retries other errors by itself.
        """
        while not self._lock.acquire(timeout=RETRY_DELAY_S):
            if self._is_memory_full:
                return False
        try:
            start_time = time.time()
            event = self._recorder.run_write_command(*self._inputs[name])
            if MEMORY_FULL_MESSAGE in event["stderr"]:
                return False
            position = int(event["stdout"].split()[-1]) if event["exit_status"] == 0 else None
            self._record_write(name, start_time, position, True, [])
        finally:
            self._lock.release()
        if position is None:
            raise CommandError(f"write {name} failed: {event['stderr']}")
        return True

    def send_stream_write(self, waits_until_visible):
        """Retries the next write of the stream on each router in turn, under one sequence."""
        with self._lock:
            name = STREAM_WRITES[self._sequence % len(STREAM_WRITES)]
            self._sequence += 1
            body = self._inputs[name] | {"producer_id": "stream", "sequence": self._sequence}
            body |= {"all_or_nothing": True, "wait_until_visible": waits_until_visible}
            start_time, errors = time.time(), []
            while "code" in (reply := self._post_write(body)):
                errors.append(f"{reply['code']}: {reply['message']}")
                self._is_memory_full |= MEMORY_FULL_MESSAGE in reply["message"]
                is_late = time.time() > start_time + COMMAND_TIMEOUT_S
                if is_late or reply["code"] not in RETRIED_CODES:
                    break
                time.sleep(RETRY_DELAY_S)
            self._is_memory_full = False
            position = None if "code" in reply else int(reply["log_position"])
            self._record_write(name, start_time, position, waits_until_visible, errors)
        if position is None:
            raise CommandError(f"write {name} failed: {errors[-1]}")

    def _send_stream(self):
        try:
            while not self._stopped.wait(STREAM_INTERVAL_S):
                self.send_stream_write(waits_until_visible=False)
        except Exception as error:
            self._recorder.record_event("error", message=f"the stream of writes ended: {error!r}")

    def _post_write(self, body):
        """Returns the response or the error body, which has a code."""
        argv = [*self._command_prefix, "curl", "--silent", "--show-error", "--noproxy", "*"]
        argv += ["--max-time", str(QUERY_TIMEOUT_S), "--header", "Expect:", "--json", "@-"]
        argv.append(f"http://{next(self._addresses)}/v1/write")
        result = subprocess.run(argv, input=json.dumps(body), capture_output=True, text=True)
        if result.returncode != 0:
            return {"code": "UNAVAILABLE", "message": result.stderr.strip()}
        return json.loads(result.stdout)

    def _record_write(self, name, start_time, position, is_visible, errors):
        self._recorder.record_event(
            "write",
            name=name,
            start_time=start_time,
            end_time=math.inf if position is None else time.time(),
            log_position=math.inf if position is None else position,
            waits_until_visible=is_visible,
            errors=errors,
        )
