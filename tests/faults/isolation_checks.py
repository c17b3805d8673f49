"""P11: disruptive clients do not affect the queries of other clients."""

import numpy as np

from faults.record import Violation, get_action
from faults.residency import has_resident_space, map_resident_intervals

# By quantile: the latency that always passes. The disruptive clients share the machine's cores.
LATENCY_BUDGETS_S = {0.5: 0.03, 0.99: 0.3}
# A slower machine passes with this multiple of its latency without them.
MAX_SLOWDOWN = 3
OVERLOAD_CODES = {"RESOURCE_EXHAUSTED", "DEADLINE_EXCEEDED"}


def list_latencies(requests, intervals_by_space):
    """Omits the requests for a space that is only staged, which wait for its activation."""
    return [
        request.end_time - request.send_time
        for request in requests
        if request.code == "OK" and has_resident_space(request, intervals_by_space)
    ]


def list_disruptions(record):
    return [fault for fault in record.faults if get_action(fault) == "disrupt"]


def list_requests(record, fault):
    start_time, end_time = fault["start_time"], fault["end_time"]
    return [entry for entry in record.requests if start_time <= entry.send_time <= end_time]


def check_isolation(record):
    """No query is shed or late, and no process exits. check_availability sees other errors."""
    faults = list_disruptions(record)
    for message in record.errors if faults else []:
        yield Violation("P11", faults[0]["start_time"], message)
    for fault in faults:
        for request in list_requests(record, fault):
            if request.code in OVERLOAD_CODES:
                yield request.make_violation("P11", f"{request.code}: {request.message}")
    yield from check_latencies(record, LATENCY_BUDGETS_S)


def check_latencies(record, budgets_s):
    if not (faults := list_disruptions(record)):
        return
    intervals = map_resident_intervals(record)
    baseline_requests = (
        request
        for request in record.requests
        if not record.list_faults(request.send_time, request.end_time)
    )
    baseline_s = list_latencies(baseline_requests, intervals)
    for fault in faults:
        latencies_s = list_latencies(list_requests(record, fault), intervals)
        for quantile, budget_s in budgets_s.items():
            limit_s = max(budget_s, MAX_SLOWDOWN * np.quantile(baseline_s or [0], quantile))
            latency_s = np.quantile(latencies_s or [np.inf], quantile, method="lower")
            if latency_s > limit_s:
                message = f"latency quantile {quantile} is {latency_s:.3f} s, limit {limit_s:.3f} s"
                yield Violation("P11", fault["start_time"], message)
