"""The short form of the fault suite. LOCKSTEP_FAULT_SEED selects other phases and targets."""

import os
import re

import pytest
from harness.binary import skip_outside_ci

from faults.network import can_create_namespaces
from faults.report import check_directory, format_violations, summarize_record
from faults.runner import run_scenario
from faults.scenario import read_scenarios

SEED = int(os.environ.get("LOCKSTEP_FAULT_SEED", 1))
SCENARIOS = {name: entry for name, entry in read_scenarios().items() if not entry.long_form_only}


def count_forwarded_queries(directory):
    text = "".join(path.read_text() for path in directory.glob("logs/server-*.metrics"))
    return sum(map(float, re.findall(r"^\w+_forwarded_queries_total (\S+)", text, re.MULTILINE)))


@pytest.mark.slow
@pytest.mark.parametrize("name", SCENARIOS)
def test_promises_hold(name, tmp_path):
    if not can_create_namespaces():
        skip_outside_ci("cannot create network namespaces")
    print(f"seed {SEED}; the record and the logs are in {tmp_path}")
    run_scenario(SCENARIOS[name], SEED, tmp_path)
    record, violations = check_directory(tmp_path)
    print(summarize_record(record))
    assert not violations, format_violations(record, violations)
    assert len(record.faults) == len(SCENARIOS[name].faults)
    role = "server" if SCENARIOS[name].uses_servers else "router"
    assert {answer.client for answer in record.list_answers()} >= {"both", f"{role}-0", f"{role}-1"}
    if SCENARIOS[name].replicas == SCENARIOS[name].node_count > 3:
        assert count_forwarded_queries(tmp_path) > 0
