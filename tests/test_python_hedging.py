"""The Python client's router policy, on a simulated clock."""

import pytest
from lockstep import LockstepError
from lockstep._hedging import MAX_HEDGE_TOKENS, PENALTY_S, RouterPool
from lockstep._operation import Reply
from lockstep.errors import make_error

TIMEOUT_S = 1.0


class Simulation:
    """behaviors maps each router to its latency in seconds, or to the code of a prompt error."""

    def __init__(self, hedging=True):
        self.now = 0.0
        self.behaviors = {"a": 0.005, "b": 0.005}
        self.called_routers = []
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
                if step.timeout_s is not None and self.now + step.timeout_s < pending_replies[0][0]:
                    self.now, reply = self.now + step.timeout_s, None
                else:
                    self.now, reply = pending_replies.pop(0)
        except StopIteration:
            return self.now - start_time

    def start_attempt(self, call):
        self.called_routers.append(call.address)
        behavior = self.behaviors[call.address]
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


@pytest.mark.parametrize("code", ["UNAVAILABLE", "RESOURCE_EXHAUSTED", "CANCELLED"])
def test_fails_over_at_once_and_avoids_the_router_for_a_while(code):
    simulation = Simulation()
    simulation.behaviors["a"] = code
    assert max(simulation.run_calls(10)) == pytest.approx(0.005)
    assert simulation.called_routers.count("a") == 1
    simulation.now += PENALTY_S
    simulation.run_calls(2)
    assert "a" in simulation.called_routers


@pytest.mark.parametrize(
    ("code", "attempt_count"), [("INVALID_ARGUMENT", 1), ("UNAVAILABLE", 2), ("NOT_FOUND", 2)]
)
def test_raises_when_no_other_router_can_help(code, attempt_count):
    simulation = Simulation()
    simulation.behaviors = {"a": code, "b": code}
    with pytest.raises(LockstepError, match=code):
        simulation.run_call()
    assert len(simulation.called_routers) == attempt_count


@pytest.mark.parametrize("code", ["FAILED_PRECONDITION", "NOT_FOUND"])
def test_refusal_of_a_stale_router_counts_only_if_no_router_succeeds(code):
    simulation = Simulation()
    simulation.behaviors = {"a": code, "b": 0.5}
    assert simulation.run_calls(2) == pytest.approx([0.5, 0.5])
    for other_behavior in ["UNAVAILABLE", 100]:
        simulation.behaviors["b"] = other_behavior
        with pytest.raises(LockstepError, match=code):
            simulation.run_call()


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


def test_budget_limits_hedges_when_every_router_slows_down():
    simulation = Simulation()
    simulation.run_calls(40)
    for call_number in range(200):
        simulation.behaviors = dict.fromkeys("ab", 0.01 + 0.001 * call_number)
        simulation.run_call()
    hedge_count = len(simulation.called_routers) - 240
    assert 0 < hedge_count <= MAX_HEDGE_TOKENS + 24


def test_ends_at_the_deadline_when_every_router_is_silent():
    simulation = Simulation()
    simulation.behaviors = {"a": 100, "b": 100}
    with pytest.raises(LockstepError, match="DEADLINE_EXCEEDED"):
        simulation.run_call()
    assert simulation.now == pytest.approx(TIMEOUT_S)
