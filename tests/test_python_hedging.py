"""The Python client's router policy, on a simulated clock."""

import heapq
import itertools
import json
from pathlib import Path

import pytest
from lockstep import LockstepError
from lockstep._hedging import MAX_TOKEN_COUNT, PENALTY_S, RouterPool
from lockstep._operation import Reply
from lockstep.errors import make_error

TIMEOUT_S = 1.0
RETRY_CASES = json.loads(Path(__file__).with_name("retry_cases.json").read_text())


class Simulation:
    """behaviors maps each router to its latency in seconds, or to the code of a prompt error.

    next_behaviors take precedence, one for each attempt on any router.
    """

    def __init__(self, hedging=True, router_names="ab"):
        self.now = 0.0
        self.behaviors = dict.fromkeys(router_names, 0.005)
        self.next_behaviors = []
        self.called_routers = []
        self.forwarding_routers = set()
        self.pool = RouterPool(list(self.behaviors), hedging, lambda: self.now)

    def run_call(self, request=b""):
        """Returns the latency of one call."""
        start_time = self.now
        operation = self.pool.call_routers("Search", request, TIMEOUT_S)
        pending_replies = []
        reply = None
        try:
            while True:
                step = operation.send(reply)
                if step.new_call:
                    pending_replies.append(self.start_attempt(step.new_call))
                    pending_replies.sort(key=lambda entry: entry[0])
                reply_time = pending_replies[0][0] if pending_replies else float("inf")
                if step.timeout_s is not None and self.now + step.timeout_s < reply_time:
                    self.now, reply = self.now + step.timeout_s, None
                else:
                    self.now, reply = pending_replies.pop(0)
        except StopIteration as stop:
            self.pool.record_answer(stop.value, stop.value.address in self.forwarding_routers)
            return self.now - start_time

    def start_attempt(self, call):
        self.called_routers.append(call.address)
        behavior = (
            self.next_behaviors.pop(0) if self.next_behaviors else self.behaviors[call.address]
        )
        if isinstance(behavior, str):
            return self.now, Reply(call, make_error(behavior, call.address))
        if behavior > call.timeout_s:
            return self.now + call.timeout_s, Reply(call, make_error("DEADLINE_EXCEEDED", ""))
        return self.now + behavior, Reply(call, b"")

    def run_calls(self, call_count):
        self.called_routers.clear()
        return [self.run_call() for _ in range(call_count)]


def test_spreads_calls_over_the_routers():
    simulation = Simulation()
    simulation.run_calls(10)
    assert sorted(simulation.called_routers) == ["a"] * 5 + ["b"] * 5


def test_avoids_a_forwarding_server_only_while_it_is_slower():
    simulation = Simulation(hedging=False, router_names="abc")

    def count_calls():
        simulation.run_calls(300)
        simulation.run_calls(300)
        return [simulation.called_routers.count(name) for name in "abc"]

    simulation.forwarding_routers = {"a"}
    simulation.behaviors["a"] = 0.006
    # One probe per 0.25 s, in 1.5 s.
    assert count_calls() == pytest.approx([6, 147, 147], abs=1)
    simulation.behaviors |= {"b": 0.007, "c": 0.007}
    assert count_calls() == [100, 100, 100]
    simulation.forwarding_routers.clear()
    simulation.behaviors["a"] = 0.008
    assert count_calls() == [100, 100, 100]


@pytest.mark.parametrize("code", ["UNAVAILABLE", "RESOURCE_EXHAUSTED", "CANCELLED"])
def test_fails_over_at_once_and_avoids_the_router_for_a_while(code):
    simulation = Simulation()
    simulation.behaviors["a"] = code
    assert max(simulation.run_calls(10)) == pytest.approx(0.005)
    assert simulation.called_routers.count("a") == 1
    simulation.now += PENALTY_S
    simulation.run_calls(2)
    assert "a" in simulation.called_routers


@pytest.mark.parametrize("case", RETRY_CASES, ids=lambda case: case["name"])
def test_follows_the_table_that_the_cpp_client_follows(case):
    simulation = Simulation(router_names="abc")
    simulation.behaviors = dict.fromkeys("abc", "RESOURCE_EXHAUSTED")
    for _ in range(case.get("shed_call_count", 0)):
        with pytest.raises(LockstepError, match="RESOURCE_EXHAUSTED"):
            simulation.run_call()
    simulation.called_routers.clear()
    simulation.next_behaviors = [0.005 if code == "OK" else code for code in case["results"]]
    code = "OK"
    try:
        simulation.run_call()
    except LockstepError as error:
        code = error.code
    assert code == case["code"]
    first_round = simulation.called_routers[:3]
    assert len(first_round) == len(set(first_round))
    assert len(simulation.called_routers) == len(case["results"])


@pytest.mark.parametrize("code", ["FAILED_PRECONDITION", "NOT_FOUND"])
def test_refusal_of_a_stale_router_counts_only_if_no_router_succeeds(code):
    simulation = Simulation()
    simulation.behaviors = {"a": code, "b": 0.5}
    assert simulation.run_calls(2) == pytest.approx([0.5, 0.5])
    for other_behavior in ["UNAVAILABLE", 100]:
        simulation.behaviors["b"] = other_behavior
        with pytest.raises(LockstepError, match=code):
            simulation.run_call()


def test_repeats_attempts_with_a_backoff_until_the_deadline_is_near():
    simulation = Simulation()
    simulation.behaviors = dict.fromkeys("ab", "UNAVAILABLE")
    with pytest.raises(LockstepError, match="UNAVAILABLE"):
        simulation.run_call()
    assert simulation.now == pytest.approx(0.05 + 0.1 + 0.2 + 0.4)
    assert len(simulation.called_routers) == 10


def test_hedges_a_stalled_router_after_the_usual_latency():
    simulation = Simulation()
    simulation.run_calls(40)
    simulation.behaviors["a"] = 100
    assert max(simulation.run_calls(20)) == pytest.approx(0.010)


def test_large_request_is_not_hedged_after_the_latency_of_small_ones():
    simulation = Simulation()
    simulation.run_calls(40)
    simulation.behaviors = {"a": 0.1, "b": 0.1}
    simulation.run_call(bytes(100_000))
    assert len(simulation.called_routers) == 41


def test_survives_a_silent_router_without_hedging():
    simulation = Simulation(hedging=False)
    simulation.run_calls(40)
    simulation.behaviors["a"] = 100
    assert max(simulation.run_calls(20)) == pytest.approx(TIMEOUT_S / 3 + 0.005)


@pytest.mark.parametrize("router_count", [3, 6, 9, 12, 48])
@pytest.mark.parametrize("hedging", [False, True])
def test_new_client_survives_a_silent_third_of_the_routers(router_count, hedging):
    simulation = Simulation(hedging, map(str, range(router_count)))
    simulation.next_behaviors = [100] * (router_count // 3)
    assert simulation.run_call() < TIMEOUT_S
    assert len(simulation.called_routers) == router_count // 3 + 1


def test_budget_limits_attempts_when_many_routers_are_silent():
    simulation = Simulation(router_names=map(str, range(48)))
    simulation.behaviors = dict.fromkeys(simulation.behaviors, 100)
    for _ in range(100):
        with pytest.raises(LockstepError, match="DEADLINE_EXCEEDED"):
            simulation.run_call()
    # A fourth attempt without a token can start as the timeout expires.
    assert len(simulation.called_routers) <= 4 * 100 + MAX_TOKEN_COUNT + 5


def test_budget_limits_hedges_when_every_router_slows_down():
    simulation = Simulation()
    simulation.run_calls(40)
    for call_number in range(1000):
        simulation.behaviors = dict.fromkeys("ab", 0.01 + 0.0002 * call_number)
        simulation.run_call()
    hedge_count = len(simulation.called_routers) - 1040
    assert 0 < hedge_count <= MAX_TOKEN_COUNT + 52


def test_ends_at_the_deadline_when_every_router_is_silent():
    simulation = Simulation()
    simulation.behaviors = {"a": 100, "b": 100}
    with pytest.raises(LockstepError, match="DEADLINE_EXCEEDED"):
        simulation.run_call()
    assert simulation.now == pytest.approx(TIMEOUT_S)


def run_concurrent_calls(get_latency_s, call_count=3000, interval_s=0.005):
    """Returns the counts of attempts and of answers, for calls that start at a fixed rate."""
    now = 0.0
    pool = RouterPool(["a", "b"], True, lambda: now)
    sequence_numbers = itertools.count()
    events, timer_numbers = [], {}
    attempt_count = answer_count = 0

    def schedule_event(time, operation, reply):
        number = next(sequence_numbers)
        heapq.heappush(events, (time, number, operation, reply))
        return number

    for index in range(call_count):
        operation = pool.call_routers("Search", b"", TIMEOUT_S)
        timer_numbers[operation] = schedule_event(index * interval_s, operation, None)
    while events:
        now, number, operation, reply = heapq.heappop(events)
        if operation not in timer_numbers or (reply is None and timer_numbers[operation] != number):
            continue
        try:
            step = operation.send(reply)
        except (StopIteration, LockstepError) as end:
            answer_count += isinstance(end, StopIteration)
            del timer_numbers[operation]
            continue
        timer_numbers[operation] = None
        if step.timeout_s is not None:
            timer_numbers[operation] = schedule_event(now + step.timeout_s, operation, None)
        if call := step.new_call:
            attempt_count += 1
            latency_s = get_latency_s(call.address, now)
            outcome = b"" if latency_s < call.timeout_s else make_error("DEADLINE_EXCEEDED", "")
            schedule_event(now + min(latency_s, call.timeout_s), operation, Reply(call, outcome))
    return attempt_count, answer_count


@pytest.mark.parametrize("latency_s", [0.45, 0.9, 100])
def test_budget_limits_attempts_when_overloaded_routers_answer_late(latency_s):
    attempt_count, _ = run_concurrent_calls(lambda _, now: latency_s if now > 0.2 else 0.001)
    assert attempt_count <= 1.05 * 3000 + MAX_TOKEN_COUNT


def test_failover_from_a_paused_router_needs_no_token():
    _, answer_count = run_concurrent_calls(
        lambda address, now: 100 if address == "a" and now > 1 else 0.005, interval_s=0.0005
    )
    assert answer_count == 3000
