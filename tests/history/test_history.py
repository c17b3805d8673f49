"""One short history, and corruptions of its record that the checks must detect."""

import os
import pickle
import subprocess
import sys
from types import SimpleNamespace

import pytest
from faults.network import can_create_namespaces
from harness import REPOSITORY
from harness.binary import skip_outside_ci

from history.checks import check_record
from history.clients import list_ids


def list_events(record, kind):
    return [event for event in record.events if event.kind == kind]


def get_last_answer(record, query_kind="listing"):
    """Returns the last call of query_kind that has hits."""
    calls = [call for call in list_events(record, "Search") if call.query_kinds[0] == query_kind]
    return [call for call in calls if call.response and call.response.ids][-1]


def lose_write(record):
    """The cluster has acknowledged a deletion that it does not apply."""
    [key] = record.catalog.parse_ids(list_ids(get_last_answer(record).response)[:1])
    write = [w for w in list_events(record, "write") if w.producer == key % 3][-1]
    write.keys, write.before, write.after = [key], write.before[:1], write.after[:1]
    write.after["content"] = -1


def return_blocked_item(record):
    command = next(event for event in list_events(record, "command") if hasattr(event, "keys"))
    command.keys = record.catalog.parse_ids(list_ids(get_last_answer(record).response)[:1])


def mix_versions(record):
    record.exports[get_last_answer(record).response.version].scales[::12] *= 1.002


def omit_best_hit(record):
    response = get_last_answer(record, "plain").response
    del response.ids[0], response.scores[0]


def change_price(record):
    get_last_answer(record).response.attributes[0].floats[:] = [1] * len(
        get_last_answer(record).response.ids
    )


def lose_rollout(record):
    command = [event for event in list_events(record, "command") if hasattr(event, "activates")][-1]
    fields = {"activates": "lost", "exit_status": 0, "end_time": command.end_time}
    record.events.append(SimpleNamespace(**vars(command) | fields))
    record.exports["lost"] = record.exports[command.activates]


def name_earlier_position(record):
    get_last_answer(record).response.log_position = 1


def name_other_space(record):
    response = get_last_answer(record).response
    response.space = "model-a" if response.space == "model-c" else "model-c"


def lower_epoch(record):
    get_last_answer(record).response.epoch = 0


def fail_query(record):
    get_last_answer(record).response = None


def reset_status_position(record):
    [call for call in list_events(record, "GetStatus") if call.response][
        -1
    ].response.log_position = 0


CORRUPTIONS = {
    lose_write: "P1 hits are present",
    return_blocked_item: "P12 no blocked item",
    mix_versions: "P1 true scores",
    omit_best_hit: "P3 P4 no hit is omitted",
    change_price: "P1 attributes",
    lose_rollout: "P5 P9 active version",
    name_earlier_position: "P14 staleness_ms is true",
    name_other_space: "P2 space",
    lower_epoch: "P5 epochs never decrease",
    fail_query: "P8 answered without a fault",
    reset_status_position: "P9 position in status",
}


@pytest.mark.slow
def test_history_is_right_and_each_corruption_is_detected(tmp_path):
    if not can_create_namespaces():
        skip_outside_ci("cannot create network namespaces")
    flags = ["--faults=none", "--duration-s=6", "--item-count=10000", "--servers", "--node-count=3"]
    flags.append("--aliases=default")
    variables = {"PYTHONPATH": f"{REPOSITORY}/tests:{REPOSITORY}/python"}
    argv = [sys.executable, "-m", "history", tmp_path, *flags]
    subprocess.run(argv, env=os.environ | variables, check=True)
    content = (tmp_path / "record.pickle").read_bytes()
    for corrupt_record, promise in CORRUPTIONS.items():
        record = pickle.loads(content)
        corrupt_record(record)
        assert promise in check_record(record).violations, corrupt_record.__name__
