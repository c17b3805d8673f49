"""Limits on latency, freshness and goodput. Only the long form has idle cores for them."""

from faults.isolation_checks import OVERLOAD_CODES, check_latencies
from faults.record import Violation
from faults.write_checks import find_acknowledged_position

# By quantile, as in isolation_checks.py.
LATENCY_BUDGETS_S = {0.99: 0.03}
# The targets at twice the capacity, from docs/benchmarks.md.
MIN_GOODPUT_FRACTION = 0.9
MAX_OVERLOAD_P99_MS = 100
MAX_RECOVERY_TIME_S = 2
# From P14.
MAX_VISIBILITY_DELAY_S = 1
MAX_STALE_FRACTION = 0.01


def check_latency_budget(record):
    """P11: ordinary queries keep the budget of the product beside disruptive clients."""
    return check_latencies(record, LATENCY_BUDGETS_S)


def check_freshness(record):
    """P14: without a fault, 99% of the answers have the writes that are a second old."""
    answers = [
        answer
        for answer in record.list_answers()
        if not record.list_faults(answer.send_time, answer.end_time)
    ]
    stale_answers = [
        answer
        for answer in answers
        if answer.log_position
        < find_acknowledged_position(record, answer.send_time - MAX_VISIBILITY_DELAY_S)
    ]
    if len(stale_answers) > MAX_STALE_FRACTION * len(answers):
        message = f"{len(stale_answers)} of {len(answers)} answers lack a write that is older than"
        yield stale_answers[0].make_violation("P14", f"{message} {MAX_VISIBILITY_DELAY_S} s")


def check_goodput(record):
    """At twice the capacity, the excess is shed, and the rest is answered in time.

    The goodput is the share of the search threads' time that ends in answers, so it does not depend
    on the speed of the machine. The latency limit grows with those threads' wait for a core.
    """
    for fault in record.faults:
        if not (overload := fault.get("measurements", {}).get("overload_twice")):
            continue
        goodput_fraction = overload["busy_fraction"] * overload["useful_fraction"]
        limit_ms = MAX_OVERLOAD_P99_MS * overload["contention_factor"]
        messages = []
        if goodput_fraction < MIN_GOODPUT_FRACTION:
            messages.append(
                f"the goodput is {goodput_fraction:.1%}, limit {MIN_GOODPUT_FRACTION:.0%}"
            )
        if overload["p99_ms"] > limit_ms:
            messages.append(f"the p99 is {overload['p99_ms']:.0f} ms, limit {limit_ms:.0f} ms")
        if overload["timeout_count"] > 0:
            messages.append(f"{overload['timeout_count']} queries timed out")
        for message in messages:
            yield Violation("P8", fault["start_time"], f"at twice the capacity, {message}")
        recovery_time = fault["healing_time"] + MAX_RECOVERY_TIME_S
        for request in record.requests:
            if request.code in OVERLOAD_CODES and (
                recovery_time < request.send_time <= fault["end_time"]
            ):
                yield request.make_violation("P8", f"{request.code} after the overload")


PERFORMANCE_CHECKS = [check_latency_budget, check_freshness, check_goodput]
