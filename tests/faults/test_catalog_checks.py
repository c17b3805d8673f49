"""Shows that the checks of filters, groups, items and attributes can fail."""

from dataclasses import replace

import numpy as np
import pytest

from faults.catalog_fields import derive_fields, list_catalog_requests
from faults.dataset import Dataset
from faults.test_checks import (
    DATASET,
    IVF_DATASET,
    K,
    list_broken_promises,
    make_command,
    make_lossy_answers,
    make_request,
)

REQUESTS = list_catalog_requests(DATASET)
CATALOG = DATASET.catalogs["a1"]
FIELDS = derive_fields(CATALOG.vectors)
TAGS, PRICES = FIELDS.tags, FIELDS.attributes["price"]
PASSING_ROWS = {
    "common_tag": TAGS["in stock"],
    "rare_tag": TAGS["rare"],
    "correlated_tag": TAGS["north"],
    "range": ~TAGS["north"] & (PRICES >= 20) & (PRICES <= 45.5),
    "values": np.char.endswith(FIELDS.attributes["seller"], "0")
    | np.char.endswith(FIELDS.attributes["seller"], "5"),
    "several_vectors": TAGS["in stock"],
}
PASSING_ROWS["values"] &= (PRICES >= 100) | (PRICES % 1 != 0)
KINDS = sorted({request["kind"] for request in REQUESTS})


def make_items_answer(request, time):
    def make_item(item_id):
        if (row := CATALOG.rows_by_id.get(int(item_id))) is None:
            fields = {"state": "ITEM_STATE_ABSENT", "vector": [], "tags": [], "attributes": {}}
            return {"id": item_id, **fields}
        return {
            "id": item_id,
            "state": "ITEM_STATE_LIVE",
            "vector": CATALOG.vectors[row].tolist(),
            "tags": sorted(tag for tag, mask in TAGS.items() if mask[row]),
            "attributes": {name: values[row].item() for name, values in FIELDS.attributes.items()},
        }

    return replace(
        make_request(time, epoch=1, version_epoch=1, version="a1", space="a"),
        kind=request["kind"],
        vectors={},
        conditions=request["conditions"],
        ids=np.array([], np.uint64),
        items=list(map(make_item, request["conditions"]["ids"])),
    )


def make_answer(kind, index=0, ignores_conditions=False, lost_ranks=(), time=2):
    """Returns the true answer of version a1, except as the arguments say."""
    request = [request for request in REQUESTS if request["kind"] == kind][index]
    if kind == "get_items":
        return make_items_answer(request, time)
    conditions = request["conditions"]
    vectors = {space: np.float32(values) for space, values in request["vectors"].items()}
    excluded_ids = conditions.get("exclude_ids", [conditions.get("item_id")])
    query = vectors["a"] if vectors else CATALOG.vectors[CATALOG.rows_by_id[int(excluded_ids[0])]]
    queries = query.reshape(request["vector_count"], -1)
    scores = (queries @ CATALOG.vectors.T.astype(np.float64)).max(axis=0)
    rows, sellers = [], FIELDS.attributes["seller"]
    for row in np.argsort(-scores):
        if len(rows) < K + len(lost_ranks) and (
            ignores_conditions
            or (
                (kind not in PASSING_ROWS or PASSING_ROWS[kind][row])
                and str(CATALOG.ids[row]) not in excluded_ids
                and ("group_limit" not in conditions or (sellers[rows] == sellers[row]).sum() < 3)
            )
        ):
            rows.append(row)
    rows = np.delete(rows, np.array(lost_ranks, int))
    return replace(
        make_request(time, epoch=1, version_epoch=1, version="a1", space="a"),
        kind=kind,
        vectors=vectors,
        conditions=conditions,
        ids=CATALOG.ids[rows],
        scores=scores[rows].astype(np.float32),
        attributes=[
            {"attribute": "price", "floats": PRICES[rows].tolist()},
            {"attribute": "seller", "strings": sellers[rows].tolist()},
        ],
    )


@pytest.mark.parametrize("kind", KINDS)
def test_true_answer_passes(kind):
    assert list_broken_promises([make_answer(kind)]) == set()


@pytest.mark.parametrize("kind", sorted(set(KINDS) - {"plain", "get_items"}))
def test_ignored_condition_is_found(kind):
    assert list_broken_promises([make_answer(kind, ignores_conditions=True)]) & {"P3", "P4"}


@pytest.mark.parametrize(
    "fields",
    [
        {"state": "ITEM_STATE_ABSENT"},
        {"state": "ITEM_STATE_BLOCKED"},
        {"vector": CATALOG.vectors[0].tolist()},
        {"tags": ["unknown"]},
        {"attributes": {}},
    ],
)
def test_wrong_item_breaks_p1(fields):
    answer = make_answer("get_items")
    answer.items[-1] |= fields
    assert list_broken_promises([answer]) == {"P1"}


def test_content_of_a_blocked_item_breaks_p12():
    answer = make_answer("get_items", time=6)
    commands = [make_command(2, "blocklist", "add", answer.items[-1]["id"])]
    assert list_broken_promises([answer], commands=commands) == {"P12"}


def test_missed_hit_breaks_p4():
    assert list_broken_promises([make_answer("range", lost_ranks=[3])]) == {"P4"}


def test_attribute_of_another_row_breaks_p1():
    answer = make_answer("plain")
    answer.attributes[0]["floats"].reverse()
    assert list_broken_promises([answer]) == {"P1"}


def test_blocked_id_breaks_p12():
    answer = make_answer("item", time=6)
    commands = [make_command(2, "blocklist", "add", str(answer.ids[0]))]
    assert list_broken_promises([answer], commands=commands) == {"P12"}


@pytest.mark.parametrize(("lost_ranks", "expected_promises"), [([3], set()), ([3, 4], {"P4"})])
def test_recall_of_one_kind(lost_ranks, expected_promises):
    answers = [make_answer("common_tag", index, lost_ranks=lost_ranks) for index in range(50)]
    answers += [make_answer("plain", index) for index in range(50)]
    answers += make_lossy_answers(2, "a1", 50, 0)
    assert list_broken_promises(answers, dataset=IVF_DATASET) == expected_promises


@pytest.mark.parametrize(("kinds", "expected_promises"), [(KINDS, set()), (KINDS[1:], {"P4"})])
def test_every_kind_needs_answers(kinds, expected_promises):
    dataset = Dataset(replace(DATASET.options, has_attributes=True))
    answers = 50 * [make_answer(kind) for kind in kinds]
    assert list_broken_promises(answers, dataset=dataset) == expected_promises
