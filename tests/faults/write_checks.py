"""P1, P9 and P14: the log positions of writes, answers and statuses. Checks yield Violations."""

import bisect
import itertools
import math
from collections import defaultdict

from faults.history_checks import find_regressions
from faults.record import Violation, find_barrier_time
from faults.workload import MEMORY_FULL_MESSAGE


def find_acknowledged_position(record, time):
    """Returns the position of the last write that was acknowledged before time, or 0."""
    count = bisect.bisect_left(record.writes, time, key=lambda write: write.end_time)
    return record.writes[count - 1].log_position if count else 0


def check_write_durability(record):
    """P9: each write gets a new position, and the log never ends before an acknowledged one."""
    for earlier, later in itertools.pairwise(record.writes):
        if later.log_position <= earlier.log_position:
            message = f"{later.name} has position {later.log_position} after {earlier.log_position}"
            yield Violation("P9", later.start_time, message)
    may_be_unknown = record.faults and any(status["log_position"] for status in record.statuses)
    for status in record.statuses:
        position = find_acknowledged_position(record, status["start_time"])
        # A new leader that has not read the log has no spaces, and reports position 0.
        is_unknown = status["log_position"] == 0 and not status.get("spaces")
        is_unknown = is_unknown and record.list_faults(0, status["end_time"])
        if status["log_position"] < position and not (is_unknown and may_be_unknown):
            message = f"the log ends at {status['log_position']} after {position} was acknowledged"
            yield Violation("P9", status["start_time"], message)


def check_write_errors(record):
    """P14: without a fault, only full memory delays a write."""
    for write in record.writes:
        errors = [error for error in write.errors if MEMORY_FULL_MESSAGE not in error]
        if errors and not record.list_faults(write.start_time, write.end_time):
            yield Violation("P14", write.start_time, f"{write.name} failed with {errors[0]}")


def check_answer_positions(record):
    """P1: no position includes a write that was sent later. P14: a router's never decreases."""
    observations = defaultdict(list)
    for answer in record.list_answers():
        count = record.count_writes(answer)
        if count and record.writes[count - 1].start_time > answer.end_time:
            yield answer.make_violation("P1", "its position includes a write that was sent later")
        observations[answer.router, answer.version].append(
            (answer.send_time, answer.end_time, answer.log_position, answer)
        )
    for entries in observations.values():
        for answer, position in find_regressions(entries):
            yield answer.make_violation("P14", f"the router had answered at position {position}")


def check_staleness(record):
    """P14: an answer has every write that was acknowledged over staleness_ms before it began."""
    for answer in record.list_answers():
        position = find_acknowledged_position(record, answer.send_time - answer.staleness_ms / 1000)
        if answer.log_position < position:
            message = f"staleness_ms is {answer.staleness_ms}, but the older write at {position}"
            yield answer.make_violation("P14", f"{message} is missing")


def check_visibility_barrier(record):
    """P14: once a write has been reported visible, a router with a lease answers with it."""
    writes = [write for write in record.writes if write.waits_until_visible]
    positions = [write.log_position for write in writes]
    for router in {request.router for request in record.requests}:
        barrier_times = [find_barrier_time(record, vars(write), router) for write in writes]
        for answer in record.list_answers():
            later_times = barrier_times[bisect.bisect(positions, answer.log_position) :]
            if answer.router == router and min(later_times, default=math.inf) < answer.send_time:
                yield answer.make_violation("P14", "a later write had been reported visible")


WRITE_CHECKS = [
    check_write_durability,
    check_write_errors,
    check_answer_positions,
    check_staleness,
    check_visibility_barrier,
]
