"""When the operator's commands guarantee that a request's space can be searched."""

import math


def list_resident_intervals(record, space):
    """Returns when the commands guarantee that a version in space is active or retained."""
    # By alias, which is None for the default one.
    intervals, active_spaces = [], {}
    for command in record.commands:
        is_open = bool(intervals) and intervals[-1][1] == math.inf
        if "activated_version" in command and command["exit_status"] == 0:
            active_spaces[command.get("alias")] = command["activated_version"][0]
            if space in active_spaces.values() and not is_open:
                intervals.append([command["end_time"], math.inf])
        elif command["arguments"] == ["retire"] and is_open and space not in active_spaces.values():
            intervals[-1][1] = command["start_time"]
    return intervals


def map_resident_intervals(record):
    spaces = {space for request in record.requests for space in request.vectors}
    return {space: list_resident_intervals(record, space) for space in spaces}


def has_resident_space(request, intervals_by_space):
    # A request by item id has no vector.
    return len(request.vectors) != 1 or any(
        start_time < request.send_time and request.end_time < end_time
        for space in request.vectors
        for start_time, end_time in intervals_by_space[space]
    )
