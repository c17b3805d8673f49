"""The state and the operations that AdminClient and AsyncAdminClient share."""

import functools
import logging
import math
import re
import time
import uuid
from collections.abc import Callable, Iterable, Sequence
from typing import Literal, TypeVar, get_args

import numpy as np
from google.protobuf.message import Message
from numpy.typing import ArrayLike, NDArray

from lockstep._arrays import (
    Ids,
    check_column,
    convert_ids,
    convert_to_milliseconds,
    convert_uint64,
    parse_plain_id,
)
from lockstep._connection import Connection, FilePath
from lockstep._operation import Call, Invoke, Operation, Wait
from lockstep._removed_parameters import refuse_removed_parameters
from lockstep.errors import LockstepError, make_error
from lockstep.types import MissingVectors
from lockstep.v1 import admin_pb2
from lockstep.v1.admin_pb2 import ClusterStatus, CommandResponse, Rollout, RolloutPlan

SERVICE = "/lockstep.v1.AdminService/"
# A controller that stops during a call cancels it.
RETRY_CODES = frozenset({"UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED"})
# Short, because a paused controller accepts a connection and then stays silent.
READ_TIMEOUT_S = 3.0
COMMAND_TIMEOUT_S = 60.0
# A validation reads much of a version from the store. The first attempt still has the shorter
# timeout, after which the call leaves a controller that hangs and has been replaced.
VALIDATION_TIMEOUT_S = 3600.0
VALIDATING_METHOD_PREFIXES = ("StartRollout", "PlanRollout", "Activate", "Rollback", "Restore")
RETRY_INTERVAL_S = 0.05
ROLLOUT_ELECTION_TIMEOUT_S = 600.0
PROGRESS_INTERVAL_MS = 1000
# Restoring the replica count can take minutes, or wait for a node that is down.
RETIRE_WAIT_MS = 10_000
SUMMARY_REQUEST = admin_pb2.GetStatusRequest(omit_replicas=True)

Phase = Literal["staged", "active", "complete"]
PHASES = {
    name.removeprefix("ROLLOUT_PHASE_").lower(): number
    for name, number in admin_pb2.RolloutPhase.items()
}
FAILED_PHASES = {PHASES[name]: name for name in ("rejected", "aborted")}

AttributeType = Literal["string", "int64", "float16", "float32", "float64"]
ProgressCallback = Callable[[Rollout], object]
Response = TypeVar("Response", bound=Message)


class AdminSession(Connection):
    def __init__(
        self,
        controller_addresses: str | Sequence[str],
        *,
        token: str | None = None,
        tls_ca: FilePath | None = None,
        election_timeout_s: float = 20.0,
    ) -> None:
        """Connects at the first call.

        controller_addresses holds host:port of each controller's gRPC port. token is the admin
        token. With tls_ca, the path of a PEM file, connections use TLS. A call looks for the
        elected controller for election_timeout_s.
        """
        super().__init__(controller_addresses, token, tls_ca)
        if math.isnan(election_timeout_s) or election_timeout_s < 0:
            raise ValueError(f"election_timeout_s is {election_timeout_s}; expected at least 0")
        self._election_timeout_s = election_timeout_s
        self._leader_index = 0

    def _call_leader(
        self,
        method: str,
        request: Message,
        response_type: type[Response],
        timeout_s: float = COMMAND_TIMEOUT_S,
        election_timeout_s: float = 0.0,
    ) -> Operation[Response]:
        """Repeats the same request until the elected controller answers it."""
        deadline = math.inf
        while True:
            first_index = self._leader_index
            for offset in range(len(self._addresses)):
                index = (first_index + offset) % len(self._addresses)
                address = self._addresses[index]
                has_answered = False
                try:
                    # A long timeout is spent only on a controller that has just answered.
                    if timeout_s > READ_TIMEOUT_S:
                        yield from _call_once(address, "GetStatus", SUMMARY_REQUEST, READ_TIMEOUT_S)
                    has_answered = True
                    payload = yield from _call_once(address, method, request, timeout_s)
                except LockstepError as error:
                    if error.code not in RETRY_CODES:
                        raise
                    last_error = error
                    if (
                        error.code == "DEADLINE_EXCEEDED"
                        and timeout_s < VALIDATION_TIMEOUT_S
                        and method.startswith(VALIDATING_METHOD_PREFIXES)
                        and has_answered
                    ):
                        timeout_s, deadline = VALIDATION_TIMEOUT_S, math.inf
                else:
                    self._leader_index = index
                    return response_type.FromString(payload)
            now = time.monotonic()
            deadline = min(deadline, now + max(election_timeout_s, self._election_timeout_s))
            if now >= deadline:
                raise make_error("UNAVAILABLE", f"no elected controller answered: {last_error}")
            yield Wait(RETRY_INTERVAL_S)

    def _make_header_at_current_epoch(self) -> Operation[admin_pb2.CommandHeader]:
        header = _make_header()
        if epoch := (yield from get_status(self, omit_replicas=True)).epoch:
            header.expected_epoch = epoch
        return header

    def _send_version_command(
        self,
        method: str,
        version: str,
        max_missing_vectors: int | None = None,
        drop_unfit_changes: bool = False,
    ) -> Operation[CommandResponse]:
        request = admin_pb2.VersionRequest(header=_make_header(), version=version)
        request.drop_unfit_changes = drop_unfit_changes
        if max_missing_vectors is not None:
            request.max_missing_vectors = convert_uint64(max_missing_vectors, "max_missing_vectors")
        return (yield from self._call_leader(method, request, CommandResponse))

    def _send_node_command(self, method: str, node: str) -> Operation[None]:
        request = admin_pb2.NodeRequest(header=_make_header(), node=node)
        yield from self._call_leader(method, request, CommandResponse)

    def _update_blocklist(self, ids: Ids, removes: bool) -> Operation[int]:
        values = convert_ids(ids, "ids")
        if isinstance(values, list):
            texts = [text.strip() for text in values]
            numbers = list(map(parse_plain_id, texts))
            integers = [number for number in numbers if number is not None]
            strings = [text for text, number in zip(texts, numbers, strict=True) if number is None]
            id_type = None if all(map(_is_integer_id, strings)) else "string"
        else:
            integers, strings = values.view(np.uint64).tolist(), []
            id_type = "signed" if values.dtype == np.int64 else None
        decimal_ids = [int(text) % 2**64 for text in strings if _is_integer_id(text)]
        if decimal_ids or (id_type and not removes):
            status = yield from get_status(self, omit_replicas=True)
            id_types = {
                entry.id_type
                for alias in status.aliases
                for entry in (alias.active, alias.previous, alias.next)
                if entry.version
            }
            if id_type and not removes and id_types and id_type not in id_types:
                raise ValueError(f"ids holds {id_type} ids, which no version of the cluster has")
            # As the command does, so that either can remove what the other has added.
            if id_types != {"string"}:
                integers += decimal_ids
            if id_types and "string" not in id_types:
                strings = [text for text in strings if not _is_integer_id(text)]
        request = admin_pb2.UpdateBlocklistRequest(header=_make_header())
        (request.removed_ids if removes else request.added_ids).extend(integers)
        (request.removed_string_ids if removes else request.added_string_ids).extend(strings)
        response_type = admin_pb2.UpdateBlocklistResponse
        response = yield from self._call_leader("UpdateBlocklist", request, response_type)
        return response.blocked_id_count


def _is_integer_id(text: str) -> bool:
    return re.fullmatch(r"-?[1-9][0-9]{0,19}", text) is not None and -(2**63) <= int(text) < 2**64


def _make_header() -> admin_pb2.CommandHeader:
    return admin_pb2.CommandHeader(request_id=uuid.uuid4().hex)


def _call_once(address: str, method: str, request: Message, timeout_s: float) -> Operation[bytes]:
    reply = yield Wait(
        None, Call(address, SERVICE + method, request.SerializeToString(), timeout_s)
    )
    outcome: bytes | LockstepError = reply.outcome
    if isinstance(outcome, LockstepError):
        raise outcome
    return outcome


def _check_phase(phase: str) -> None:
    if phase not in get_args(Phase):
        raise ValueError(f"the phase is {phase!r}; expected one of {list(get_args(Phase))}")


def get_status(session: AdminSession, *, omit_replicas: bool = False) -> Operation[ClusterStatus]:
    """Returns the versions, the latest rollout, the nodes, the routers and the epoch history."""
    request = admin_pb2.GetStatusRequest(omit_replicas=omit_replicas)
    return (yield from session._call_leader("GetStatus", request, ClusterStatus, READ_TIMEOUT_S))


@refuse_removed_parameters
def plan_rollout(
    session: AdminSession,
    version: str,
    *,
    alias: str = "default",
    force: bool = False,
    accept_content_change: bool = False,
) -> Operation[RolloutPlan]:
    """Returns the waves, peak memory and content checks, or raises the refusal. Changes nothing."""
    options = admin_pb2.RolloutOptions(force=force, accept_content_change=accept_content_change)
    request = admin_pb2.StartRolloutRequest(version=version, options=options, alias=alias)
    return (yield from session._call_leader("PlanRollout", request, RolloutPlan))


@refuse_removed_parameters
def roll_out(
    session: AdminSession,
    version: str,
    *,
    alias: str = "default",
    wait_for: Phase = "active",
    hold: bool = False,
    force: bool = False,
    accept_content_change: bool = False,
    max_missing_vectors: int = 0,
    retain_s: float | None = None,
    max_retain_s: float | None = None,
    on_progress: ProgressCallback | None = None,
) -> Operation[Rollout]:
    """Acts like `lockstep rollout`. With hold it returns at staged."""
    phase: Phase = "staged" if hold else wait_for
    _check_phase(phase)
    options = admin_pb2.RolloutOptions(
        hold=hold,
        force=force,
        accept_content_change=accept_content_change,
        max_missing_vectors=convert_uint64(max_missing_vectors, "max_missing_vectors"),
        retain_ms=None if retain_s is None else convert_to_milliseconds(retain_s, "retain_s"),
        max_retain_ms=(
            None if max_retain_s is None else convert_to_milliseconds(max_retain_s, "max_retain_s")
        ),
    )
    header = yield from session._make_header_at_current_epoch()
    request = admin_pb2.StartRolloutRequest(
        header=header, version=version, options=options, alias=alias
    )
    response = yield from session._call_leader("StartRollout", request, CommandResponse)
    return (yield from wait_for_rollout(session, response.rollout_id, phase, on_progress))


def wait_for_rollout(
    session: AdminSession,
    rollout_id: int,
    phase: Phase = "active",
    on_progress: ProgressCallback | None = None,
) -> Operation[Rollout]:
    """Returns the rollout in phase. Raises FailedPreconditionError if it is rejected or aborted."""
    _check_phase(phase)
    request = admin_pb2.WaitForRolloutRequest(
        rollout_id=rollout_id, phase=PHASES[phase], timeout_ms=PROGRESS_INTERVAL_MS
    )
    response_type = admin_pb2.WaitForRolloutResponse
    while True:
        response = yield from session._call_leader(
            "WaitForRollout", request, response_type, READ_TIMEOUT_S, ROLLOUT_ELECTION_TIMEOUT_S
        )
        rollout = response.rollout
        if response.reached:
            return rollout
        if failure := FAILED_PHASES.get(rollout.phase):
            raise make_error(
                "FAILED_PRECONDITION",
                f"the rollout of version {rollout.version!r} was {failure}: {rollout.reason}",
            )
        if on_progress is not None:
            yield Invoke(functools.partial(on_progress, rollout))


@refuse_removed_parameters
def activate_rollout(
    session: AdminSession, version: str, *, max_missing_vectors: int | None = None
) -> Operation[Rollout]:
    """Acts like `lockstep activate`. max_missing_vectors replaces that of roll_out."""
    response = yield from session._send_version_command(
        "ActivateVersion", version, max_missing_vectors
    )
    return (yield from wait_for_rollout(session, response.rollout_id))


def abort_rollout(session: AdminSession, version: str) -> Operation[None]:
    """Ends the rollout of version, which is not yet active."""
    yield from session._send_version_command("AbortVersion", version)


@refuse_removed_parameters
def roll_back(
    session: AdminSession,
    *,
    from_version: str | None = None,
    to_version: str | None = None,
    drop_unfit_changes: bool = False,
) -> Operation[Rollout | None]:
    """Acts like `lockstep rollback`, and returns the rollout of the version that it activated.

    If from_version was only staged, or is withdrawn already, it returns None, and tells the logger
    "lockstep" what happened.
    """
    if from_version is not None and to_version is None:
        method, version = "RollbackFromVersion", from_version
    elif to_version is not None and from_version is None:
        method, version = "RollbackToVersion", to_version
    else:
        raise TypeError("roll_back takes either from_version or to_version")
    response = yield from session._send_version_command(
        method, version, drop_unfit_changes=drop_unfit_changes
    )
    if response.message:
        logging.getLogger("lockstep").warning("%s", response.message)
    if response.rollout_id == 0:
        return None
    return (yield from wait_for_rollout(session, response.rollout_id))


def retire_previous_version(session: AdminSession, *, alias: str = "default") -> Operation[None]:
    """Frees the alias's previous version now, and waits up to 10 s for complete."""
    header = yield from session._make_header_at_current_epoch()
    command = admin_pb2.AliasRequest(header=header, alias=alias)
    response = yield from session._call_leader("RetirePreviousVersion", command, CommandResponse)
    if rollout_id := response.rollout_id:
        request = admin_pb2.WaitForRolloutRequest(
            rollout_id=rollout_id, phase=PHASES["complete"], timeout_ms=RETIRE_WAIT_MS
        )
        yield from session._call_leader("WaitForRollout", request, admin_pb2.WaitForRolloutResponse)


def list_aliases(session: AdminSession) -> Operation[list[admin_pb2.AliasStatus]]:
    """Returns each alias with its versions and its latest rollout. "default" comes first."""
    return list((yield from get_status(session, omit_replicas=True)).aliases)


def delete_alias(session: AdminSession, alias: str) -> Operation[None]:
    """Acts like `lockstep alias delete`."""
    request = admin_pb2.AliasRequest(header=_make_header(), alias=alias)
    yield from session._call_leader("DeleteAlias", request, CommandResponse)


def block_ids(session: AdminSession, ids: Ids) -> Operation[int]:
    """Adds ids to the blocklist, and returns its size once no router can return them."""
    return (yield from session._update_blocklist(ids, removes=False))


def unblock_ids(session: AdminSession, ids: Ids) -> Operation[int]:
    """Removes ids from the blocklist, and returns like block_ids."""
    return (yield from session._update_blocklist(ids, removes=True))


def _list_blocklist(session: AdminSession) -> Operation[admin_pb2.ListBlocklistResponse]:
    request = admin_pb2.ListBlocklistRequest()
    return (
        yield from session._call_leader("ListBlocklist", request, admin_pb2.ListBlocklistResponse)
    )


def list_blocked_ids(session: AdminSession) -> Operation[NDArray[np.uint64]]:
    """Returns the blocked integers in ascending order. view(np.int64) gives signed ids."""
    response = yield from _list_blocklist(session)
    decimal_ids = [int(text) % 2**64 for text in response.string_ids if _is_integer_id(text)]
    return np.unique(np.array([*response.ids, *decimal_ids], dtype=np.uint64))


def list_blocked_string_ids(session: AdminSession) -> Operation[list[str]]:
    """Returns the whole blocklist as strings, because the integer 7 also blocks the id "7"."""
    response = yield from _list_blocklist(session)
    return [*map(str, response.ids), *response.string_ids]


def drain_node(session: AdminSession, node: str) -> Operation[None]:
    """Starts moving the node's replicas away. The drain ends when its status lists none."""
    yield from session._send_node_command("DrainNode", node)


def undrain_node(session: AdminSession, node: str) -> Operation[None]:
    """Lets a drained node take replicas again."""
    yield from session._send_node_command("UndrainNode", node)


def remove_node(session: AdminSession, node: str) -> Operation[None]:
    """Removes a node that is not live, and rebuilds its replicas without a grace period."""
    yield from session._send_node_command("RemoveNode", node)


def get_log_position(session: AdminSession) -> Operation[int]:
    """Returns the durable end of the log. Read it before an export begins."""
    request, response_type = admin_pb2.GetLogPositionRequest(), admin_pb2.GetLogPositionResponse
    return (yield from session._call_leader("GetLogPosition", request, response_type)).log_position


def create_space(
    session: AdminSession,
    name: str,
    *,
    probes: ArrayLike | None = None,
    dimension: int | None = None,
    unverified: bool = False,
) -> Operation[None]:
    """Records a space with the matrix of its probes, or with dimension and unverified."""
    if (probes is None) != bool(unverified) or (probes is None and dimension is None):
        raise TypeError("create_space takes either probes, or dimension and unverified")
    request = admin_pb2.CreateSpaceRequest(
        header=_make_header(), name=name, dimension=dimension or 0, unverified=unverified
    )
    if probes is not None:
        matrix = np.asarray(probes, dtype=np.float32)
        if matrix.ndim != 2 or dimension not in (None, matrix.shape[1]):
            expected = f"(probe count, {dimension or 'dimension'})"
            raise ValueError(f"probes has shape {matrix.shape}; expected {expected}")
        request.dimension = matrix.shape[1]
        request.probe_values.extend(matrix.ravel().tolist())
    yield from session._call_leader("CreateSpace", request, CommandResponse)


def create_attribute(session: AdminSession, name: str, type: AttributeType) -> Operation[None]:
    """Lets writes set an attribute that no active or staged version has."""
    request = admin_pb2.CreateAttributeRequest(header=_make_header(), name=name, type=type)
    yield from session._call_leader("CreateAttribute", request, CommandResponse)


def list_missing_vectors(session: AdminSession, space: str) -> Operation[MissingVectors]:
    """Returns the items that a resident version of space omits because they have no vector."""
    request = admin_pb2.ListMissingVectorsRequest(space=space)
    response_type = admin_pb2.ListMissingVectorsResponse
    response = yield from session._call_leader("ListMissingVectors", request, response_type)
    return MissingVectors(response.ids[:], response.log_position)


def restore_log(
    session: AdminSession, *, without: Iterable[str] = ()
) -> Operation[admin_pb2.RestoreResponse]:
    """Acts like `lockstep restore`. without names the processes that cannot be reached."""
    check_column(without, "without", is_ordered=False)
    request = admin_pb2.RestoreRequest(header=_make_header(), without=without)
    return (yield from session._call_leader("Restore", request, admin_pb2.RestoreResponse))
