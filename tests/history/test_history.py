"""One short history, and corruptions of its record that the checks must detect."""

import copy
import os
import pickle
import subprocess
import sys
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from faults.network import can_create_namespaces
from harness import REPOSITORY
from harness.binary import skip_outside_ci

from history.checks import check_record
from history.clients import list_ids
from history.model import SPACES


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
    write.keys, write.before, write.after = np.array([key]), write.before[:1], write.after[:1]
    write.after["content"] = -1


def return_blocked_item(record):
    command = next(event for event in list_events(record, "command") if hasattr(event, "keys"))
    command.keys = record.catalog.parse_ids(list_ids(get_last_answer(record).response)[:1])


def mix_versions(record):
    record.exports[get_last_answer(record).response.version].scales[::12] *= 1.002


def omit_best_hit(record):
    call = get_last_answer(record, "plain")
    del call.response.ids[0], call.response.scores[0]
    del call.request.return_attributes[:], call.response.attributes[:]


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


def add_fault(record, call, names):
    fields = {"start_time": call.start_time - 0.01, "end_time": np.inf, "names": names}
    record.events.append(SimpleNamespace(kind="fault", target="router", action="kill", **fields))


def reset_status_position_in_a_fault(record):
    reset_status_position(record)
    add_fault(record, list_events(record, "GetStatus")[0], [])


def lose_rollout_on_a_restarted_router(record):
    lose_rollout(record)
    call = get_last_answer(record)
    add_fault(record, call, [call.server])


def repeat_with_another_position(record):
    call = copy.deepcopy(next(call for call in list_events(record, "Write") if call.response))
    call.response.log_position += 1
    call.is_duplicate = True
    record.events.append(call)


def omit_shard_of_a_named_version(record):
    call = get_last_answer(record)
    call.request.allow_partial, call.request.version = True, call.response.version
    call.response.missing_shards.append(0)


def ignore_missing_vector(record):
    """The first write leaves an item a vector in another space only, and that has no effect."""
    write = list_events(record, "write")[0]
    written_keys = np.concatenate([event.keys for event in list_events(record, "write")])
    blocked_ids = next(e for e in list_events(record, "command") if "list" in e.arguments).stdout
    used_keys = np.r_[written_keys, record.catalog.parse_ids(blocked_ids.split())]
    keys = np.setdiff1d(np.arange(record.catalog.item_count), used_keys)
    write.keys = keys[keys % 3 == write.producer][:1]
    write.before = record.catalog.initial_rows[write.keys]
    write.after = write.before.copy()
    write.after["has_vector"], write.after["vector_sequence"] = [False, False, True], 10**6


def activate_with_overdue_vector(record):
    ignore_missing_vector(record)
    # Every active version has the item, and the new one lacks it.
    list_events(record, "write")[0].after["has_vector"] = [True, True, False]
    command = next(event for event in list_events(record, "command") if hasattr(event, "activates"))
    record.exports["late"] = replace(record.exports[command.activates], space=SPACES[2])
    time = record.events[-1].end_time + 3
    fields = {"start_time": time, "end_time": time, "activates": "late"}
    record.events.append(SimpleNamespace(**vars(command) | fields))


def list_wrong_missing_vectors(record):
    ignore_missing_vector(record)
    for call in list_events(record, "ListMissingVectors"):
        if call.response:
            call.response.ids[:] = map(record.catalog.format_id, range(9000, 9100))


def omit_shard_without_permission(record):
    get_last_answer(record).response.missing_shards.append(0)


def ignore_min_epoch(record):
    get_last_answer(record).request.min_epoch = 1000


def ignore_max_staleness(record):
    call = get_last_answer(record)
    call.request.max_staleness_ms, call.response.staleness_ms = 200, 201


def confirm_no_position(record):
    for call in list_events(record, "Search"):
        if call.response:
            call.response.staleness_ms = 1001


def lag_beside_a_fault(record):
    fields = {"target": "zone", "action": "loss", "names": [], "start_time": 0, "end_time": np.inf}
    record.events.append(SimpleNamespace(kind="fault", **fields))
    for call in list_events(record, "Search"):
        if call.response:
            call.response.log_position = 1


def delay_write(record):
    list_events(record, "write")[-1].end_time += 21


def accept_wrong_probes(record):
    call = next(call for call in list_events(record, "Write") if call.response)
    record.events.append(SimpleNamespace(**vars(call) | {"kind": "mislabelled_write"}))


def activate_corrupt_version(record):
    next(event for event in record.events if hasattr(event, "activates")).is_corrupt = True


def apply_refused_write(record):
    for write in list_events(record, "write")[-10:]:
        write.kind = "refused_write"


def refuse_active_space(record):
    for call in list_events(record, "Write"):
        for index in range(len(call.request.changes) if call.response else 0):
            if call.request.changes[index].HasField("put"):
                call.response.errors.add(index=index, message="no active version is in space")


def accept_inactive_space(record):
    for call in list_events(record, "Write"):
        if call.response:
            del call.response.errors[:]


CORRUPTIONS = {
    lose_write: {"P1 hits are present"},
    return_blocked_item: {"P12 no blocked item"},
    mix_versions: {"P1 true scores"},
    omit_best_hit: {"P3 P4 no hit is omitted"},
    change_price: {"P1 attributes"},
    lose_rollout: {"P5 P9 active version"},
    name_earlier_position: {"P14 staleness_ms is true"},
    name_other_space: {"P2 space"},
    lower_epoch: {"P5 epochs never decrease"},
    fail_query: {"P8 answered"},
    reset_status_position: {"P9 position in status"},
    reset_status_position_in_a_fault: {"P9 position in status"},
    lose_rollout_on_a_restarted_router: {"P5 P9 active version"},
    repeat_with_another_position: {"P9 repetition gets the first response"},
    omit_shard_of_a_named_version: {"P3 form"},
    ignore_missing_vector: {"P2 hits have a vector in the space", "P2 missing vector count"},
    activate_with_overdue_vector: {"P10 no overdue vectors"},
    list_wrong_missing_vectors: {"P2 listed vectors are missing", "P2 missing vectors are listed"},
    omit_shard_without_permission: {"P3 form"},
    ignore_min_epoch: {"P5 min_epoch"},
    ignore_max_staleness: {"P14 max_staleness_ms"},
    confirm_no_position: {"P14 99% with a staleness_ms of 1,000"},
    lag_beside_a_fault: {"P14 99% within 1 s beside a fault"},
    accept_wrong_probes: {"P2 wrong probes are refused"},
    activate_corrupt_version: {"P10 corrupt version"},
    delay_write: {"P8 writes continue"},
    apply_refused_write: {"P1 attributes"},
    refuse_active_space: {"API active space is accepted"},
    accept_inactive_space: {"API inactive space is refused"},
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
    for corrupt_record, promises in CORRUPTIONS.items():
        record = pickle.loads(content)
        corrupt_record(record)
        assert promises <= check_record(record).violations.keys(), corrupt_record.__name__
