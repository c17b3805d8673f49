"""A check passes on an empty record, so a run must have the samples that the checks judge."""

from faults.history_checks import is_outage, list_cold_replicas
from faults.record import Violation, get_action


def check_coverage(record):
    if not record.statuses:
        yield Violation("P7", 0, "the record has no status")
    if not record.faults:
        yield Violation("P8", 0, "the record has no fault")
    for client in sorted(set(record.clients) - {request.client for request in record.requests}):
        yield Violation("P8", 0, f"client {client} logged no request")
    positions = [write.log_position for write in record.writes if write.waits_until_visible]
    for answer in {answer.router: answer for answer in record.list_answers()}.values():
        if not positions or answer.log_position < positions[0]:
            yield answer.make_violation("P14", "the router never answered after a visible write")
    send_times = [answer.send_time for answer in record.list_answers()]
    for fault in record.faults:
        start_time, end_time = fault["start_time"], fault["end_time"]
        if not is_outage(fault) and not any(start_time <= time <= end_time for time in send_times):
            yield Violation("P8", start_time, "no query was answered during the fault")
        if not any(
            write.start_time <= end_time and start_time <= write.end_time for write in record.writes
        ):
            yield Violation("P14", start_time, "no write was sent during the fault")
        if precedes_cold_staging(fault) and not list_cold_replicas(record, fault):
            yield Violation("P6", start_time, "no status during the fault lists a cold replica")


def precedes_cold_staging(fault):
    return (
        get_action(fault) == "cold"
        and (fault["phase"], fault["change"]) == ("staging", "new_space")
        and 0 < fault["command_delay_s"] < fault["duration_s"]
    )
