"""Applies every check to a record, and describes the result."""

import itertools
import json
from collections import defaultdict
from datetime import UTC, datetime

from faults.answer_checks import check_answers
from faults.catalog_checks import check_catalog_answers
from faults.coverage_checks import check_coverage
from faults.dataset import Dataset, DatasetOptions
from faults.history_checks import HISTORY_CHECKS
from faults.record import read_record
from faults.write_checks import WRITE_CHECKS

EXAMPLE_COUNT = 2


def find_violations(record, dataset):
    history_violations = (check(record) for check in [*HISTORY_CHECKS, *WRITE_CHECKS])
    answer_violations = (check(record, dataset) for check in (check_answers, check_catalog_answers))
    return list(itertools.chain(*answer_violations, *history_violations))


def check_directory(directory):
    """Returns the record in directory and its violations."""
    record = read_record(directory)
    options = DatasetOptions(**json.loads((directory / "dataset.json").read_text()))
    return record, [*find_violations(record, Dataset(options)), *check_coverage(record)]


def summarize_record(record):
    latencies = [
        answer.end_time - answer.send_time
        for answer in record.list_answers()
        if answer.client == "both"
    ]
    return (
        f"{len(record.requests)} requests, {len(record.list_answers())} answers, "
        f"{len(record.faults)} faults, {len(record.commands)} commands, "
        f"{len(record.writes)} writes, "
        f"{len(record.list_activations())} epochs, {len(record.statuses)} statuses, "
        f"slowest answer to the client of both spaces {max(latencies, default=0):.3f} s"
        + "".join(f", recall of {name} {recall:.3f}" for name, recall in record.recalls.items())
        + "".join(
            f", {name} {value:.4g}"
            for fault in record.faults
            for figures in fault.get("measurements", {}).values()
            for name, value in figures.items()
        )
    )


def format_time(time):
    return datetime.fromtimestamp(time, UTC).strftime("%H:%M:%S.%f")[:-3]


def describe_fault(fault):
    return (
        f"{fault['fault']} ({' '.join(fault['targets'])}) in {fault['phase']} of {fault['change']} "
        f"at {format_time(fault['start_time'])} for {fault['duration_s']} s"
    )


def format_violations(record, violations):
    """Groups violations by promise and by the latest fault before them."""
    groups = defaultdict(list)
    for violation in sorted(violations, key=lambda violation: violation.time):
        # A query that was sent just before a fault can be affected by it.
        faults = record.list_faults(0, violation.time + 0.1)
        cause = describe_fault(faults[-1]) if faults else "no fault"
        groups[violation.promise, cause].append(violation)
    lines = []
    for (promise, cause), group in groups.items():
        lines.append(f"{promise}: {len(group)} violations after {cause}")
        examples = group if len(group) <= EXAMPLE_COUNT else [group[0], group[-1]]
        lines += [f"    {format_time(example.time)} {example.message}" for example in examples]
    return "\n".join(lines)
