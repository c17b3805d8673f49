"""The choice of routers, failover and hedging, as in docs/reference/clients.md. No I/O."""

import collections
import math
import random
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from lockstep._operation import Call, Operation, Reply, Wait
from lockstep.errors import LockstepError

# Errors that another router may not have. gRPC reports a connection that breaks during a call with
# any of the first four.
FAILOVER_CODES = frozenset(
    {"UNAVAILABLE", "CANCELLED", "INTERNAL", "UNKNOWN", "RESOURCE_EXHAUSTED"}
)
SHED_CODE = "RESOURCE_EXHAUSTED"
# Errors of a router that may have missed an activation. They are final once no router succeeds.
STALE_TABLE_CODES = frozenset({"FAILED_PRECONDITION", "NOT_FOUND"})
# Keeps the routers from counting a failed call once per attempt.
RETRY_METADATA = (("lockstep-retry", "1"),)

LATENCY_WINDOW_SIZE = 200
MIN_LATENCY_COUNT = 20
HEDGE_QUANTILE = 0.98
MIN_HEDGE_DELAY_S = 0.002
# A hedge and a retry of a shed call take one token. Each call adds TOKENS_PER_CALL.
TOKENS_PER_CALL = 0.05
MAX_TOKEN_COUNT = 100.0
# After this fraction of the timeout, an attempt is repeated on the next router. That takes no token
# if the attempt's router has answered no call for that long, and the next one is neither as silent
# nor overloaded.
SILENCE_FRACTION = 1 / 3
# A zone has at most this fraction of the routers.
MAX_ZONE_FRACTION = 1 / 3
# The fraction by which a timer may expire early.
TIMER_TOLERANCE = 0.01
# How long a router that failed or lost a hedge is tried last.
PENALTY_S = 1.0
# A server that forwards is tried after the others while it is slower than those that do not. After
# this interval, one call shows whether that is still so.
FORWARDING_PROBE_INTERVAL_S = 0.25
# The lengths of the moving averages. A forwarding server has few samples.
FORWARDED_SAMPLE_COUNT = 8
DIRECT_SAMPLE_COUNT = 32
# A router needs a moment to reconnect to its nodes when a partition has healed.
FIRST_ROUND_DELAY_S = 0.05
MAX_ROUND_DELAY_S = 0.4
ROUND_PERIOD_S = 2.5


# A method and the logarithm of the request's size. Large batches would always be hedged if they
# shared their latencies with small ones.
RequestClass = tuple[str, int]


def _classify_request(method: str, request: bytes) -> RequestClass:
    return method, len(request).bit_length()


def _get_error_rank(error: LockstepError) -> tuple[bool, bool]:
    """Of the errors of a call's attempts, the first of the highest rank is raised."""
    return error.code == SHED_CODE, error.code in STALE_TABLE_CODES


class Response(NamedTuple):
    payload: bytes
    address: str
    latency_s: float


# Returns the outcome that stands for a reply, or raises to end the call.
ReplyFilter = Callable[[Reply], bytes | LockstepError]


def get_outcome(reply: Reply) -> bytes | LockstepError:
    return reply.outcome


class LatencyWindow:
    """The hedge delay for the recent latencies of one RequestClass. Not thread-safe."""

    def __init__(self) -> None:
        self.hedge_delay_s = float("inf")
        self._latencies_s: collections.deque[float] = collections.deque(maxlen=LATENCY_WINDOW_SIZE)
        self._latency_count = 0

    def add_latency(self, latency_s: float) -> None:
        self._latencies_s.append(latency_s)
        self._latency_count += 1
        if self._latency_count % MIN_LATENCY_COUNT == 0:
            quantile_s = sorted(self._latencies_s)[int(HEDGE_QUANTILE * len(self._latencies_s))]
            self.hedge_delay_s = max(MIN_HEDGE_DELAY_S, quantile_s)


class RouterPool:
    """Sends a request to the routers in turn until one answers. Thread-safe."""

    def __init__(
        self,
        addresses: Sequence[str],
        hedging: bool,
        get_time: Callable[[], float] = time.monotonic,
    ) -> None:
        self._hedging = hedging
        self._get_time = get_time
        self._lock = threading.Lock()
        self._rotation = collections.deque(random.sample(addresses, len(addresses)))
        self._penalty_ends = dict.fromkeys(addresses, float("-inf"))
        self._latencies: dict[RequestClass, LatencyWindow] = collections.defaultdict(LatencyWindow)
        self._token_count = MAX_TOKEN_COUNT
        self._direct_latency_s = 0.0
        # Only of the routers whose last answer was forwarded.
        self._forwarded_latencies_s: dict[str, float] = {}
        self._first_attempt_times = dict.fromkeys(addresses, float("-inf"))
        self._running_counts = dict.fromkeys(addresses, 0)
        # Since when each router has had running attempts without answering or shedding one.
        self._silence_start_times = dict.fromkeys(addresses, float("inf"))
        # When each router last shed a call.
        self._shed_times = dict.fromkeys(addresses, float("-inf"))

    def record_answer(self, response: Response, was_forwarded: bool) -> None:
        """was_forwarded is the field of the response's SearchResponse."""
        _, address, latency_s = response
        with self._lock:
            mean_s = self._forwarded_latencies_s.pop(address, latency_s)
            if was_forwarded:
                mean_s += (latency_s - mean_s) / FORWARDED_SAMPLE_COUNT
                self._forwarded_latencies_s[address] = mean_s
            else:
                self._direct_latency_s += (latency_s - self._direct_latency_s) / DIRECT_SAMPLE_COUNT

    def call_routers(
        self,
        method: str,
        request: bytes,
        timeout_s: float,
        filter_reply: ReplyFilter = get_outcome,
        is_retry: bool = False,
    ) -> Operation[Response]:
        """Returns the first response. Repeats the attempts while the routers are unavailable."""
        start_time = self._get_time()
        deadline = start_time + timeout_s
        with self._lock:
            self._token_count = min(MAX_TOKEN_COUNT, self._token_count + TOKENS_PER_CALL)
        errors: list[LockstepError] = []
        delay_s = FIRST_ROUND_DELAY_S
        while True:
            round_errors: list[LockstepError] = []
            start_times: dict[Call, float] = {}
            try:
                response = yield from self._call_each_router(
                    Call("", method, request, 0, RETRY_METADATA if is_retry or errors else ()),
                    deadline,
                    filter_reply,
                    start_times,
                    round_errors,
                )
            finally:
                for call in start_times:
                    self._record_attempt_end(call.address)
            if response is not None:
                return response
            errors += round_errors
            codes = {error.code for error in round_errors}
            round_time = self._get_time() + delay_s
            if (
                "UNAVAILABLE" not in codes
                or not codes <= FAILOVER_CODES - {SHED_CODE}
                or round_time >= min(deadline, start_time + ROUND_PERIOD_S)
            ):
                raise max(errors, key=_get_error_rank)
            yield Wait(delay_s)
            delay_s = min(2 * delay_s, MAX_ROUND_DELAY_S)

    def _call_each_router(
        self,
        template: Call,
        deadline: float,
        filter_reply: ReplyFilter,
        start_times: dict[Call, float],
        errors: list[LockstepError],
    ) -> Operation[Response | None]:
        """Gives each router at most one attempt. Returns None if they all fail, with `errors`.

        start_times holds the running attempts.
        """
        method, request = template.method, template.request
        now = self._get_time()
        untried_addresses, hedge_delay_s = self._plan_attempts(
            _classify_request(method, request), now
        )
        silence_s = SILENCE_FRACTION * (deadline - now)
        zone_size = math.ceil(MAX_ZONE_FRACTION * len(untried_addresses))
        starts_attempt = True
        while True:
            call = None
            if starts_attempt:
                metadata = RETRY_METADATA if errors else template.metadata
                call = Call(untried_addresses.pop(0), method, request, deadline - now, metadata)
                start_times[call] = now
                self._record_attempt_start(call.address, now)
                silence_time = now + silence_s
                next_attempt_time = min(now + hedge_delay_s, silence_time)
                # No further period of silence fits, and all attempts may be in one silent zone.
                if 1 / SILENCE_FRACTION <= len(start_times) <= zone_size:
                    next_attempt_time = min(next_attempt_time, now + silence_s / (2 * zone_size))
            may_add_attempt = untried_addresses and now < deadline
            wait_s = max(0.0, next_attempt_time - now) if may_add_attempt else None
            reply: Reply | None = yield Wait(wait_s, call)
            now = self._get_time()

            if reply is None:
                starts_attempt = False
                if next_attempt_time == silence_time:
                    silence_time = now + silence_s / 2
                    starts_attempt = self._plan_failover(start_times, untried_addresses, silence_s)
                was_shed = any(error.code == SHED_CODE for error in errors)
                starts_attempt = starts_attempt or (not was_shed and self._take_token())
                next_attempt_time = silence_time
            elif reply.call not in start_times:
                # The redundant attempt of an earlier hedge in the same operation.
                starts_attempt = False
            else:
                self._record_reply(reply, now)
                outcome = reply.outcome
                # A filter may end the call, although another attempt can still succeed.
                is_failover = isinstance(outcome, LockstepError) and outcome.code in FAILOVER_CODES
                if not is_failover or len(start_times) == 1:
                    outcome = filter_reply(reply)
                if not isinstance(outcome, LockstepError):
                    self._record_success(reply.call, start_times, now)
                    return Response(outcome, reply.call.address, now - start_times[reply.call])
                del start_times[reply.call]
                self._record_attempt_end(reply.call.address)
                errors.append(outcome)
                starts_attempt = self._decide_retry(outcome, bool(untried_addresses))
                if not starts_attempt and not start_times:
                    return None

    def _plan_failover(
        self, running_calls: Iterable[Call], untried_addresses: list[str], silence_s: float
    ) -> bool:
        """Returns whether only silent routers have the call, and an untried one can take it.

        It then moves that one to the front.
        """
        now = self._get_time()

        def is_silent(address: str) -> bool:
            return now - self._silence_start_times[address] >= silence_s * (1 - TIMER_TOLERANCE)

        def is_unusable(address: str) -> bool:
            return is_silent(address) or now - self._shed_times[address] < PENALTY_S + silence_s

        with self._lock:
            if not all(is_silent(call.address) for call in running_calls):
                return False
            untried_addresses.sort(key=is_unusable)
            return not is_unusable(untried_addresses[0])

    def _record_attempt_start(self, address: str, now: float) -> None:
        with self._lock:
            self._running_counts[address] += 1
            self._silence_start_times[address] = min(self._silence_start_times[address], now)

    def _record_attempt_end(self, address: str) -> None:
        with self._lock:
            self._running_counts[address] -= 1
            if self._running_counts[address] == 0:
                self._silence_start_times[address] = float("inf")

    def _record_reply(self, reply: Reply, now: float) -> None:
        code = reply.outcome.code if isinstance(reply.outcome, LockstepError) else "OK"
        if code in FAILOVER_CODES:
            self._penalize_router(reply.call.address, now)
        if code in ("OK", SHED_CODE):
            with self._lock:
                self._silence_start_times[reply.call.address] = now
                if code == SHED_CODE:
                    self._shed_times[reply.call.address] = now

    def _decide_retry(self, error: LockstepError, has_untried_router: bool) -> bool:
        """Returns whether the next router gets an attempt. Raises an error that is final."""
        if error.code == "DEADLINE_EXCEEDED":
            return False
        if error.code not in FAILOVER_CODES | STALE_TABLE_CODES:
            raise error
        return has_untried_router and (error.code != SHED_CODE or self._take_token())

    def _plan_attempts(self, request_class: RequestClass, now: float) -> tuple[list[str], float]:
        def rank_router(address: str) -> tuple[bool, bool]:
            is_slower = self._forwarded_latencies_s.get(address, 0.0) > self._direct_latency_s
            is_recent = now - self._first_attempt_times[address] < FORWARDING_PROBE_INTERVAL_S
            return self._penalty_ends[address] > now, is_slower and is_recent

        with self._lock:
            order = sorted(self._rotation, key=rank_router)
            self._first_attempt_times[order[0]] = now
            # Continuing after the first router keeps the one after an avoided router from taking
            # its turns.
            self._rotation.rotate(-1 - self._rotation.index(order[0]))
            hedge_delay_s = self._latencies[request_class].hedge_delay_s
        return order, hedge_delay_s if self._hedging else float("inf")

    def _take_token(self) -> bool:
        with self._lock:
            if self._token_count < 1:
                return False
            self._token_count -= 1
            return True

    def _penalize_router(self, address: str, now: float) -> None:
        with self._lock:
            self._penalty_ends[address] = now + PENALTY_S

    def _record_success(
        self, answered_call: Call, start_times: dict[Call, float], now: float
    ) -> None:
        for call, start_time in start_times.items():
            if start_time < start_times[answered_call]:
                self._penalize_router(call.address, now)
        with self._lock:
            request_class = _classify_request(answered_call.method, answered_call.request)
            self._latencies[request_class].add_latency(now - start_times[answered_call])
