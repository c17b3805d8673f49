"""The record of a run, as recorder.py wrote it."""

import base64
import bisect
import json
import math
from dataclasses import dataclass, field

import numpy as np

REPLICA_PRESERVING_ACTIONS = {
    "disrupt",
    "step_clock",
    "straggle",
    "delay",
    "slow",
    "cut_from_routers",
    "overload",
    "reclaim_memory",
}
LEASE_PRESERVING_ACTIONS = REPLICA_PRESERVING_ACTIONS | {"cold", "cut_from_nodes"}


@dataclass(frozen=True)
class Violation:
    # A promise of docs/concepts/guarantees.md, such as "P1".
    promise: str
    # Unix time.
    time: float
    message: str


@dataclass
class Request:
    """A query and its reply. router is the one that gave the reply."""

    client: str
    router: str
    send_time: float
    end_time: float
    vectors: dict
    k: int
    min_epoch: int = 0
    # Above 1 if every router that the client knows failed the request at first.
    round_count: int = 1
    code: str = "OK"
    message: str = ""
    epoch: int = 0
    version: str = ""
    version_epoch: int = 0
    space: str = ""
    log_position: int = 0
    staleness_ms: int = 0
    missing_shards: list = field(default_factory=list)
    ids: np.ndarray = None
    scores: np.ndarray = None
    # With string ids, the hashes by which ties are ordered. ids then holds the strings' values.
    hashes: np.ndarray = None
    # Set by catalog_client.py.
    kind: str = ""
    conditions: dict = None
    attributes: list = None
    items: list = None

    def make_violation(self, promise, message):
        origin = f"client {self.client}, {self.router}"
        if self.code == "OK":
            origin += f", version {self.version}, epoch {self.epoch}, position {self.log_position}"
        return Violation(promise, self.send_time, f"{message} ({origin})")


@dataclass
class Write:
    """end_time and log_position are infinite if it was never acknowledged."""

    # A key of WritePlan.writes.
    name: str
    start_time: float
    end_time: float
    log_position: int
    waits_until_visible: bool = False
    # Those of the failed attempts.
    errors: list = field(default_factory=list)


@dataclass
class Record:
    """Every list is ordered by start or send time.

    A fault's end_time is when the cluster had recovered from it.
    """

    requests: list
    statuses: list
    commands: list
    faults: list = field(default_factory=list)
    # No two of them overlap in time.
    writes: list = field(default_factory=list)
    errors: list = field(default_factory=list)
    # The names of the clients that were started.
    clients: list = field(default_factory=list)
    # The checks of answers add the mean recall of each kind of request.
    recalls: dict = field(default_factory=dict)

    def list_answers(self):
        return [request for request in self.requests if request.code == "OK"]

    def count_writes(self, answer):
        """Returns how many writes the answer must include."""
        return bisect.bisect(self.writes, answer.log_position, key=lambda write: write.log_position)

    def list_activations(self):
        """Returns the acknowledged activations. The one at index i must create epoch i + 1."""
        return [
            command
            for command in self.commands
            if "activated_version" in command and command["exit_status"] == 0
        ]

    def list_faults(self, start_time, end_time):
        """Returns the faults that overlap the interval."""
        return [
            fault
            for fault in self.faults
            if fault["start_time"] <= end_time and start_time <= fault["end_time"]
        ]


def list_versions(status, *roles):
    """Returns the versions of all aliases that have one of roles, such as "active"."""
    aliases = status.get("aliases", [status])
    return [alias[role] for alias in aliases for role in roles if alias[role]]


def get_action(fault):
    """An overload beside another fault does not count; see is_overload."""
    text = fault["fault"].removeprefix("overload routers + ")
    return "compound" if "+" in text else "succession" if ">" in text else text.split()[0]


def is_overload(fault):
    return fault["fault"].startswith("overload")


def list_targets(fault, role):
    prefixes = (f"{role}-", "server-") if role in ("router", "node") else f"{role}-"
    return [name for name in fault["targets"] if name.startswith(prefixes)]


def list_lease_faults(record, command, router):
    """Returns the faults that may have cost the router its lease during the command."""
    faults = record.list_faults(command["start_time"], command["end_time"])
    return [
        fault
        for fault in faults
        if (router in fault["targets"] or list_targets(fault, "etcd"))
        and get_action(fault) not in LEASE_PRESERVING_ACTIONS
    ]


def find_barrier_time(record, command, router):
    """A router that a fault may have cost its lease is bound from when a status lists it."""
    if not list_lease_faults(record, command, router):
        return command["end_time"]
    return min(
        (
            status["end_time"]
            for status in record.statuses
            if status["start_time"] > command["end_time"]
            and any(entry["name"] == router for entry in status["routers"])
        ),
        default=math.inf,
    )


def read_lines(path):
    with path.open() as file:
        yield from map(json.loads, file)


def decode_array(text, dtype):
    return np.frombuffer(base64.b64decode(text), dtype)


def parse_request(client, router_names, line):
    fields = {name: value for name, value in line.items() if name in Request.__annotations__}
    fields |= {
        "client": client,
        "router": router_names.get(line["router"], line["router"]),
        "vectors": {space: decode_array(text, "<f4") for space, text in line["vectors"].items()},
        "ids": decode_array(line.get("ids", ""), "<u8"),
        "scores": decode_array(line.get("scores", ""), "<f4"),
    }
    if line.get("string_ids"):
        fields["hashes"] = fields["ids"]
        fields["ids"] = np.array(list(map(int, line["string_ids"])), np.uint64)
    return Request(**fields)


def read_record(directory):
    events = {kind: [] for kind in ["command", "write", "fault", "error", "client", "routers"]}
    for event in read_lines(directory / "events.jsonl"):
        events[event["kind"]].append(event)
    router_names = {address: name for name, address in events["routers"][0]["addresses"].items()}
    requests = [
        parse_request(client["name"], router_names, line)
        for client in events["client"]
        for line in read_lines(directory / f"requests-{client['name']}.jsonl")
    ]

    def sort_events(entries):
        return sorted(entries, key=lambda entry: entry["start_time"])

    return Record(
        requests=sorted(requests, key=lambda request: request.send_time),
        statuses=sort_events(read_lines(directory / "statuses.jsonl")),
        commands=sort_events(events["command"]),
        faults=sort_events(events["fault"]),
        writes=[
            Write(**{name: event[name] for name in Write.__annotations__})
            for event in sort_events(events["write"])
        ],
        errors=[event["message"] for event in events["error"]],
        clients=[client["name"] for client in events["client"]],
    )
