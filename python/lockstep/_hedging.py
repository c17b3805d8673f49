"""The choice of routers, failover and hedging. No I/O."""

import collections
import random
import threading
import time
from collections.abc import Callable, Sequence

from lockstep._operation import Call, Operation, Reply, Wait
from lockstep.errors import LockstepError

# Errors that another router may not have. A router that stops during a call cancels it.
FAILOVER_CODES = frozenset({"UNAVAILABLE", "RESOURCE_EXHAUSTED", "CANCELLED"})
# Errors of a router that may have missed an activation. They are final once no router succeeds.
STALE_TABLE_CODES = frozenset({"FAILED_PRECONDITION", "NOT_FOUND"})

LATENCY_WINDOW_SIZE = 200
MIN_LATENCY_COUNT = 20
HEDGE_QUANTILE = 0.95
MIN_HEDGE_DELAY_S = 0.002
# Each call earns this fraction of a hedge, up to MAX_HEDGE_TOKENS.
HEDGE_BUDGET = 0.1
MAX_HEDGE_TOKENS = 10.0
# After this fraction of the timeout, a silent router counts as failed, whatever the budget.
SILENCE_FRACTION = 1 / 3
# How long a router that failed or lost a hedge is tried last.
PENALTY_S = 1.0


# A method and the logarithm of the request's size. Large batches would always be hedged if they
# shared their latencies with small ones.
RequestClass = tuple[str, int]


def _classify_request(method: str, request: bytes) -> RequestClass:
    return method, len(request).bit_length()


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
        self._hedge_tokens = MAX_HEDGE_TOKENS

    def call_routers(self, method: str, request: bytes, timeout_s: float) -> Operation[bytes]:
        """Returns the first response. Each router gets at most one attempt."""
        now = self._get_time()
        deadline = now + timeout_s
        untried_addresses, hedge_delay_s = self._plan_attempts(
            _classify_request(method, request), now
        )
        silence_s = SILENCE_FRACTION * timeout_s
        start_times: dict[Call, float] = {}
        refusal: LockstepError | None = None
        starts_attempt = True
        while True:
            call = None
            if starts_attempt:
                call = Call(untried_addresses.pop(0), method, request, deadline - now)
                start_times[call] = now
                silence_time = now + silence_s
                next_attempt_time = min(now + hedge_delay_s, silence_time)
            wait_s = max(0.0, next_attempt_time - now) if untried_addresses else None
            reply: Reply | None = yield Wait(wait_s, call)
            now = self._get_time()

            if reply is None:
                starts_attempt = next_attempt_time == silence_time or self._take_hedge_token()
                next_attempt_time = silence_time
            elif reply.call not in start_times:
                # The redundant attempt of an earlier hedge in the same operation.
                starts_attempt = False
            elif isinstance(reply.outcome, LockstepError):
                del start_times[reply.call]
                if reply.outcome.code in STALE_TABLE_CODES:
                    refusal = reply.outcome
                elif reply.outcome.code in FAILOVER_CODES:
                    self._penalize_router(reply.call.address, now)
                else:
                    raise refusal or reply.outcome
                starts_attempt = bool(untried_addresses)
                if not starts_attempt and not start_times:
                    raise refusal or reply.outcome
            else:
                self._record_success(reply.call, start_times, now)
                return reply.outcome

    def _plan_attempts(self, request_class: RequestClass, now: float) -> tuple[list[str], float]:
        with self._lock:
            self._rotation.rotate()
            self._hedge_tokens = min(MAX_HEDGE_TOKENS, self._hedge_tokens + HEDGE_BUDGET)
            order = sorted(self._rotation, key=lambda address: self._penalty_ends[address] > now)
            return order, self._latencies[request_class].hedge_delay_s if self._hedging else float(
                "inf"
            )

    def _take_hedge_token(self) -> bool:
        with self._lock:
            if self._hedge_tokens < 1:
                return False
            self._hedge_tokens -= 1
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
