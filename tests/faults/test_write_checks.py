"""Shows that the checks of writes and log positions can fail."""

import copy
from dataclasses import replace

import numpy as np
import pytest
from harness import search_by_brute_force
from harness.writes import apply_rows

from faults.catalog_fields import derive_fields
from faults.performance_checks import check_freshness
from faults.record import Record, Write
from faults.test_catalog_checks import make_answer as make_catalog_answer
from faults.test_checks import (
    ANSWER,
    DATASET,
    KILLED_NODE,
    K,
    list_broken_promises,
    make_answer,
    make_fault,
    make_status,
)
from faults.workload import MEMORY_FULL_MESSAGE
from faults.write_plan import Change

POSITION = 10
NEW_ID = 7
DELETED_ID, REPLACED_ID = ANSWER.ids[:2].tolist()
# These have the best scores for the query of ANSWER.
VECTORS = {space: rows[0] * np.float32([[2], [3]]) for space, rows in DATASET.queries.items()}
PRICE_SOURCE = DATASET.queries["a"][1]
PUTS = [
    Change("put", item_id, {space: rows[row] for space, rows in VECTORS.items()})
    for row, item_id in enumerate([NEW_ID, REPLACED_ID])
]
WRITTEN_DATASET = copy.copy(DATASET)
WRITTEN_DATASET.write_plan = copy.copy(DATASET.write_plan)
WRITTEN_DATASET.write_plan.writes = {
    "rows": [*PUTS, Change("delete", DELETED_ID)],
    "one space": [Change("update", REPLACED_ID, {"b": VECTORS["b"][1]})],
    "add": [Change("add_vector", REPLACED_ID, {"a": VECTORS["a"][1]})],
    "price": [
        Change("update", item_id, field_sources={"price": PRICE_SOURCE})
        for item_id in (REPLACED_ID, NEW_ID)
    ],
}
WRITE = Write("rows", 3, 4, POSITION)
RETRIED_WRITE = replace(WRITE, errors=["UNAVAILABLE"])
VISIBLE_WRITE = replace(WRITE, waits_until_visible=True)
ONE_SPACE_WRITE = replace(WRITE, name="one space")
ADD_WRITE = Write("add", 4.1, 4.2, POSITION + 1)
STALE_ANSWER = make_answer(6, log_position=POSITION - 1, staleness_ms=2100)


def make_written_answer(time, version="a1", rows=(0, 1), deleted_ids=(DELETED_ID,), **fields):
    """The hits are those of the version with the given rows of PUTS, and without deleted_ids."""
    catalog, rows = DATASET.catalogs[version], list(rows)
    ids = np.array([NEW_ID, REPLACED_ID], np.uint64)[rows]
    written = replace(catalog, ids=ids, vectors=VECTORS[catalog.space][rows], shards=None)
    query = DATASET.queries[catalog.space][0]
    ids, scores = search_by_brute_force(apply_rows(catalog, written, deleted_ids), query, K)
    answer = make_answer(time, version, **{"log_position": POSITION} | fields)
    return replace(answer, ids=np.array(ids, np.uint64), scores=scores.astype(np.float32))


CORRECT_RECORDS = {
    "before and after a write": dict(requests=[ANSWER, make_written_answer(5)]),
    "write in a later version": dict(requests=[make_written_answer(12, "b1")]),
    "missing vector": dict(
        writes=[ONE_SPACE_WRITE, ADD_WRITE],
        requests=[
            make_written_answer(4.05, rows=[], deleted_ids=[REPLACED_ID]),
            make_written_answer(5, rows=[1], deleted_ids=[], log_position=POSITION + 1),
        ],
    ),
    "honest staleness": dict(requests=[STALE_ANSWER]),
    "stale router without a lease": dict(
        writes=[VISIBLE_WRITE],
        requests=[STALE_ANSWER],
        faults=[make_fault("cut_from_etcd router", ["router-0"])],
    ),
    "log in the status": dict(statuses=[make_status(5) | {"log_position": POSITION}]),
    "error in a fault": dict(writes=[RETRIED_WRITE], faults=[KILLED_NODE]),
    "full memory": dict(writes=[replace(WRITE, errors=[MEMORY_FULL_MESSAGE])]),
}

DEFECTIVE_RECORDS = {
    "P1 lost write": dict(requests=[make_answer(5, log_position=POSITION)]),
    "P1 write lost in a rollout": dict(requests=[make_answer(12, "b1", log_position=POSITION)]),
    "P1 lost deletion": dict(requests=[make_written_answer(5, deleted_ids=[])]),
    "P1 lost replacement": dict(requests=[make_written_answer(5, rows=[0])]),
    "P1 write beyond the position": dict(
        requests=[make_written_answer(3.5, log_position=POSITION - 1)]
    ),
    "P1 retried write at an earlier position": dict(
        writes=[RETRIED_WRITE],
        faults=[KILLED_NODE],
        requests=[make_written_answer(3.5, log_position=POSITION - 1)],
    ),
    "P1 part of a retried write": dict(
        writes=[RETRIED_WRITE],
        faults=[KILLED_NODE],
        requests=[make_written_answer(3.5, deleted_ids=[], log_position=POSITION - 1)],
    ),
    "P1 retried write before it was sent": dict(
        writes=[RETRIED_WRITE],
        faults=[KILLED_NODE],
        requests=[make_written_answer(2, log_position=POSITION - 1)],
    ),
    "P1 position of a later write": dict(requests=[make_written_answer(2)]),
    "P1 vector that a write removed": dict(
        writes=[ONE_SPACE_WRITE], requests=[make_answer(5, log_position=POSITION)]
    ),
    "P9 repeated position": dict(writes=[WRITE, replace(WRITE, start_time=5, end_time=6)]),
    "P9 shortened log": dict(statuses=[make_status(5) | {"log_position": POSITION - 1}]),
    "P9 no position without a fault": dict(statuses=[make_status(5) | {"log_position": 0}]),
    "P14 understated staleness": dict(requests=[replace(STALE_ANSWER, staleness_ms=1900)]),
    "P14 position decreases": dict(requests=[make_written_answer(5), STALE_ANSWER]),
    "P14 stale after visible": dict(writes=[VISIBLE_WRITE], requests=[STALE_ANSWER]),
    "P14 error without a fault": dict(writes=[RETRIED_WRITE]),
}


def list_write_promises(**fields):
    return list_broken_promises(**{"dataset": WRITTEN_DATASET, "writes": [WRITE]} | fields)


@pytest.mark.parametrize("name", CORRECT_RECORDS)
def test_correct_record_passes(name):
    assert list_write_promises(**CORRECT_RECORDS[name]) == set()


@pytest.mark.parametrize("name", DEFECTIVE_RECORDS)
def test_defect_breaks_its_promise(name):
    assert list_write_promises(**DEFECTIVE_RECORDS[name]) == {name.split()[0]}


def test_lost_addition_is_a_missed_hit():
    assert list_write_promises(requests=[make_written_answer(5, rows=[1])]) & {"P3", "P4"}


def test_single_field_changes_alone_and_creates_no_item():
    answer = replace(make_catalog_answer("plain", time=5), log_position=POSITION)
    writes = [replace(WRITE, name="price")]
    assert list_write_promises(requests=[answer], writes=writes) == {"P1"}
    price = derive_fields(PRICE_SOURCE[np.newaxis]).attributes["price"][0]
    answer.attributes[0]["floats"][answer.ids.tolist().index(REPLACED_ID)] = price
    assert list_write_promises(requests=[answer], writes=writes) == set()


@pytest.mark.parametrize(
    ("stale_time", "faults", "expected_count"),
    [(4.9, [], 0), (5.1, [], 1), (5.1, [KILLED_NODE], 0)],
)
def test_freshness_of_the_long_form(stale_time, faults, expected_count):
    record = Record([make_answer(stale_time)], [], [], faults, [WRITE])
    assert len(list(check_freshness(record))) == expected_count
