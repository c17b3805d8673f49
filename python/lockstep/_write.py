"""The state and the operations that WriteClient and AsyncWriteClient share."""

import functools
import logging
import os
import random
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, ClassVar

from numpy.typing import ArrayLike

from lockstep._arrays import check_column, check_timeout, convert_uint64
from lockstep._connection import Connection, FilePath
from lockstep._messages import VectorsBySpace, convert_vectors
from lockstep._operation import Call, Invoke, Operation, Wait
from lockstep._write_messages import WriteRequest, convert_change
from lockstep.changes import Change, Encoder, WriteResult
from lockstep.errors import BusyError, LockstepError, make_error
from lockstep.v1.write_pb2 import WriteResponse

METHOD = "/lockstep.v1.WriteService/Write"
# After these, the write may or may not have been applied. Its sequence makes a retry safe.
RETRY_CODES = frozenset({"UNAVAILABLE", "CANCELLED", "INTERNAL", "UNKNOWN", "DEADLINE_EXCEEDED"})
FIRST_RETRY_DELAY_S = 0.01
MAX_RETRY_DELAY_S = 0.5
# Ends a call to a router that is cut off from the leader.
LEADER_TIMEOUT_MS = 1000
PART_SIZE_BYTES = 1 << 20
# Each change of leader loses the parts that were sent, and one upload may outlast the timeout.
MIN_UPLOAD_COUNT = 3
LOGGER = logging.getLogger("lockstep")


@dataclass
class WriteState:
    # An attempt has ended without a known outcome.
    may_be_applied: bool = False


class WriteSession(Connection):
    # threading.Lock or asyncio.Lock.
    _create_lock: ClassVar[Callable[[], Any]]

    def __init__(
        self,
        router_addresses: str | Sequence[str],
        *,
        token: str | None = None,
        tls_ca: FilePath | None = None,
        producer_id: str | None = None,
        timeout_s: float = 30.0,
    ) -> None:
        """Connects at the first call.

        router_addresses holds host:port of each router's gRPC port. token is the write token. With
        tls_ca, the path of a PEM file, connections use TLS. With producer_id, each write takes a
        sequence. Without it, the client is a new producer that numbers its own writes. A request
        is retried for timeout_s.
        """
        super().__init__(router_addresses, token, tls_ca)
        if producer_id == "":
            raise ValueError("producer_id is empty; expected a name or None")
        self._producer_id = producer_id
        self._timeout_s = check_timeout(timeout_s)
        self._router_index = random.randrange(len(self._addresses))
        self._lock = type(self)._create_lock()
        # Held during a write whose sequence the caller has chosen.
        self._sequence_lock = threading.Lock()
        self._random_id = ""
        self._random_id_pid = 0
        self._sequence = 0

    def _get_producer_id(self) -> str:
        # Forked processes with one producer id would discard each other's writes as retries.
        if self._random_id_pid != os.getpid():
            self._random_id, self._random_id_pid = secrets.token_hex(16), os.getpid()
        return self._producer_id or self._random_id

    def _send_request(self, request: Any, state: WriteState) -> Operation[WriteResponse]:
        if len(self._addresses) > 1:
            request.leader_timeout_ms = LEADER_TIMEOUT_MS
        payload = request.SerializeToString()
        deadline = time.monotonic() + self._timeout_s
        delay_s = FIRST_RETRY_DELAY_S
        while True:
            address = self._addresses[self._router_index]
            reply = yield Wait(None, Call(address, METHOD, payload, deadline - time.monotonic()))
            if not isinstance(error := reply.outcome, LockstepError):
                return WriteResponse.FromString(reply.outcome)
            # gRPC reports one kind of stream reset with the code of a router's refusal.
            is_unanswered = error.code in RETRY_CODES or (
                error.code == "RESOURCE_EXHAUSTED" and "RST_STREAM" in error.message
            )
            # Only a request with a sequence applies changes.
            state.may_be_applied |= request.sequence > 0 and is_unanswered
            # A refusal for overload does not tell the outcome of an earlier attempt.
            is_undecided = state.may_be_applied and error.code == "RESOURCE_EXHAUSTED"
            if not is_unanswered and not is_undecided:
                raise error
            self._router_index = (self._router_index + 1) % len(self._addresses)
            if time.monotonic() + delay_s >= deadline:
                raise make_error("UNAVAILABLE", error.message)
            yield Wait(delay_s)
            delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)

    def _send_parts(
        self, template: Any, parts: list[list[Any]], state: WriteState
    ) -> Operation[WriteResponse]:
        """template has all fields but the changes."""
        write_id = secrets.randbits(64)
        for index, changes in enumerate(parts):
            is_last = index == len(parts) - 1
            request = WriteRequest(changes=changes, producer_id=template.producer_id)
            if len(parts) > 1:
                request.part.write_id, request.part.index = write_id, index
                request.part.is_last = is_last
            if is_last:
                request.MergeFrom(template)
            response = yield from self._send_request(request, state)
        return response

    def _upload_changes(self, template: Any, changes: list[Any]) -> Operation[WriteResponse]:
        parts = _split_changes(changes)
        state = WriteState()
        deadline = time.monotonic() + self._timeout_s
        upload_count = 0
        while True:
            upload_count += 1
            try:
                return (yield from self._send_parts(template, parts, state))
            except LockstepError as error:
                is_busy = isinstance(error, BusyError)
                if not is_busy or (
                    upload_count >= MIN_UPLOAD_COUNT and time.monotonic() >= deadline
                ):
                    if not state.may_be_applied:
                        raise
                    message = (
                        "the write was not acknowledged, and may have been applied; "
                        f"last attempt: {error.message}"
                    )
                    raise make_error("UNAVAILABLE" if is_busy else error.code, message) from None
            yield Wait(min(upload_count * FIRST_RETRY_DELAY_S, MAX_RETRY_DELAY_S))


def _split_changes(changes: list[Any]) -> list[list[Any]]:
    parts: list[list[Any]] = [[]]
    size_bytes = 0
    for change in changes:
        if size_bytes >= PART_SIZE_BYTES:
            parts.append([])
            size_bytes = 0
        parts[-1].append(change)
        size_bytes += change.ByteSize()
    return parts


def _encode_contents(
    changes: list[Change], encoders: Iterable[Encoder], probes: VectorsBySpace
) -> Operation[dict[int, VectorsBySpace]]:
    """Returns the vectors of each change with content, by index, and adds the probes."""
    contents = {
        index: content
        for index, change in enumerate(changes)
        if (content := getattr(change, "content", None)) is not None
    }
    vectors: dict[int, VectorsBySpace] = {index: {} for index in contents}
    for encoder in encoders if contents else ():
        if encoder.space in probes:
            raise ValueError(f"space {encoder.space!r} occurs twice in encoders and probes")
        inputs = encoder._list_inputs(contents.values())
        output = yield Invoke(functools.partial(encoder.encode, inputs))
        rows, probes[encoder.space] = encoder._split_output(output, len(inputs))
        for index, row in zip(contents, rows, strict=True):
            vectors[index][encoder.space] = row
    return vectors


def write(
    session: WriteSession,
    changes: Iterable[Change],
    *,
    encoders: Iterable[Encoder] = (),
    probes: Mapping[str, ArrayLike] | None = None,
    sequence: int | None = None,
    wait_until_visible: bool = False,
    all_or_nothing: bool = True,
) -> Operation[WriteResult]:
    """Applies changes in order and atomically, and returns when they are durable.

    Each of encoders computes the vectors of the changes that have content, and its probes, in one
    call. For vectors that were computed elsewhere, probes has that encoder's probes by space.
    An invalid change raises InvalidArgumentError; without all_or_nothing, it fails alone in
    WriteResult.errors.

    A write whose sequence is not above the producer's last one changes nothing. A repetition gets
    the first result, and other changes under that sequence raise FailedPreconditionError. If the
    cluster has no record of the sequence, the result has skipped.
    """
    if (sequence is None) != (session._producer_id is None):
        raise ValueError("a write takes a sequence if and only if the client has a producer_id")
    if isinstance(changes, Change):
        raise TypeError(f"changes is one {type(changes).__name__}; expected a sequence of changes")
    check_column(changes, "changes", is_ordered=True)
    check_column(encoders, "encoders", is_ordered=False)
    template = WriteRequest(wait_until_visible=wait_until_visible, all_or_nothing=all_or_nothing)
    if sequence is not None:
        template.sequence = convert_uint64(sequence, "sequence", minimum=1)
        if not session._sequence_lock.acquire(blocking=False):
            # If the higher sequence were sent first, the other write would be discarded.
            raise RuntimeError(f"producer {session._producer_id!r} has a write in flight")
    else:
        yield Invoke(session._lock.acquire)
    try:
        changes = list(changes)
        probe_arrays = convert_vectors({} if probes is None else probes, None, axis_count=2)
        encoded_vectors = yield from _encode_contents(changes, encoders, probe_arrays)
        messages = []
        for index, change in enumerate(changes):
            try:
                messages.append(convert_change(change, encoded_vectors.get(index, {})))
            except (TypeError, ValueError) as error:
                error_type = TypeError if isinstance(error, TypeError) else ValueError
                raise error_type(f"change {index}: {error}") from None
        for space, matrix in probe_arrays.items():
            template.probes.add(space=space, values=matrix.tobytes())
        template.producer_id = session._get_producer_id()
        if sequence is None:
            # A failed write may have used its sequence.
            session._sequence += 1
            template.sequence = session._sequence
        response = yield from session._upload_changes(template, messages)
    finally:
        (session._lock if sequence is None else session._sequence_lock).release()
    errors = {error.index: error.message for error in response.errors}
    if response.skipped:
        # A router may have resent the write, and the log may lack the digest of the first attempt.
        message = (
            f"the write of producer {template.producer_id!r} with sequence {template.sequence} "
            f"was skipped, because get_last_sequence() is {response.last_sequence}; "
            "it may have been applied by an earlier attempt"
        )
        if sequence is None and response.last_sequence == template.sequence:
            raise make_error("UNAVAILABLE", message)
        if sequence is None:
            raise make_error("FAILED_PRECONDITION", f"{message}; is the client a copy of another?")
        LOGGER.warning(message)
    return WriteResult(response.log_position, response.last_sequence, errors, response.skipped)


def get_last_sequence(session: WriteSession) -> Operation[int]:
    """Returns the producer's highest durable sequence, or 0. A restarted job continues after it.

    Waits for the outcome of a write of the producer that the leader is still storing.
    """
    if session._producer_id is None:
        raise ValueError("get_last_sequence needs a client with a producer_id")
    request = WriteRequest(producer_id=session._producer_id)
    return (yield from session._send_request(request, WriteState())).last_sequence
