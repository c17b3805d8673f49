"""P1 to P4 and P12 for the requests of catalog_client.py: filters, groups, items and attributes."""

from collections import defaultdict
from dataclasses import replace
from functools import cache

import numpy as np

from faults.answer_checks import BlocklistHistory, check_labels, check_scores
from faults.catalog_fields import REQUEST_KINDS
from faults.recall_checks import ALL_VERSIONS, RecallSample
from faults.reference import ABSENT_ROW, NEVER, SPARE_ROW_COUNT, VECTORLESS_ROW, Reference


def find_passing_rows(catalog, fields, conditions):
    """Returns a mask of the rows that the filter and the exclusions admit."""
    excluded_ids = [*conditions.get("exclude_ids", ()), *filter(None, [conditions.get("item_id")])]
    passes = ~np.isin(catalog.ids, np.array(list(map(int, excluded_ids)), np.uint64))
    clauses = conditions.get("filter", {})
    masks = defaultdict(lambda: np.zeros_like(passes), fields.tags)
    for tag in clauses.get("all_of", ()):
        passes &= masks[tag]
    for tag in clauses.get("none_of", ()):
        passes &= ~masks[tag]
    if "any_of" in clauses:
        passes &= np.any([masks[tag] for tag in clauses["any_of"]], axis=0)
    for bounds in clauses.get("ranges", ()):
        values = fields.attributes[bounds["attribute"]]
        passes &= (bounds["min"] <= values) & (values <= bounds["max"])
    for condition in clauses.get("values", ()):
        values = fields.attributes[condition["attribute"]]
        if "any_of" in condition:
            passes &= np.isin(values, condition["any_of"])
        if "none_of" in condition:
            passes &= ~np.isin(values, condition["none_of"])
    return passes


def limit_groups(rows, fields, group_limit):
    """Returns rows without those that come after their group is full."""
    if group_limit is None:
        return rows
    groups = fields.group_keys[group_limit["attribute"]][rows]
    order = np.argsort(groups, kind="stable")
    ranks = np.arange(len(rows)) - np.searchsorted(groups[order], groups[order])
    return rows[np.sort(order[ranks < group_limit["max_count"]])]


def check_attributes(answer, fields, rows):
    names = answer.conditions["return_attributes"]
    if [entry["attribute"] for entry in answer.attributes] != names:
        return answer.make_violation("P3", f"the answer lacks the attributes {names}")
    for entry in answer.attributes:
        expected = fields.attributes[entry["attribute"]][rows]
        actual = entry["strings"] if expected.dtype.kind == "U" else np.float32(entry["floats"])
        if not np.array_equal(actual, expected):
            return answer.make_violation("P1", f"{entry['attribute']} is not the items'")
    return None


def is_row_content(item, reference, row):
    fields, attributes = reference.fields, item["attributes"]
    return (
        np.array_equal(np.float32(item["vector"]), reference.catalog.vectors[row])
        and item["tags"] == sorted(tag for tag, mask in fields.tags.items() if mask[row])
        and attributes == {name: values[row].item() for name, values in fields.attributes.items()}
    )


def check_items(answer, reference, write_count, blocked_ids, optional_ids):
    """The last two are the results of BlocklistHistory.get_blocked_ids."""
    if [item["id"] for item in answer.items] != answer.conditions["ids"]:
        return answer.make_violation("P3", "the items are not those of the request, in order")
    ids = [int(item["id"]) for item in answer.items]
    rows = reference.find_rows(np.array(ids, np.uint64), write_count).tolist()
    for item, item_id, row in zip(answer.items, ids, rows, strict=True):
        state = item["state"].removeprefix("ITEM_STATE_")
        has_content = item["vector"] or item["tags"] or item["attributes"]
        if item_id in blocked_ids and has_content:
            return answer.make_violation("P12", f"the blocked item {item_id} has content")
        if state == "BLOCKED" and item_id in optional_ids and not has_content:
            continue
        expected_state = {ABSENT_ROW: "ABSENT", VECTORLESS_ROW: "MISSING_VECTOR"}.get(row, "LIVE")
        if state != expected_state:
            return answer.make_violation("P1", f"item {item_id} is {state}, not {expected_state}")
        if state == "LIVE" and not is_row_content(item, reference, row):
            return answer.make_violation("P1", f"item {item_id} has another content")
    return None


class CatalogChecker:
    def __init__(self, record, dataset):
        self._is_exact = dataset.options.index == "exact"
        self._catalogs = dataset.catalogs
        self._blocklist = BlocklistHistory(record)
        self._record = record
        self._get_reference = cache(lambda version: Reference(dataset, version, record.writes))
        self._rankings = {}
        # By version and kind.
        self.samples = defaultdict(RecallSample)

    def check_answer(self, answer):
        """Returns the answer's first violation, or None."""
        if answer.version not in self._catalogs:
            return check_labels(answer, self._catalogs)
        violation, true_rows, missed_rows = self._compare_answer(answer)
        for version in (answer.version, ALL_VERSIONS):
            self.samples[version, answer.kind].add_answer(
                answer.send_time, len(true_rows), len(true_rows) - len(missed_rows)
            )
        return violation

    def _compare_answer(self, answer):
        """Returns a violation or None, the true rows, and those of them that the answer lacks."""
        write_count = self._record.count_writes(answer)
        reference = self._get_reference(answer.version)
        catalog, fields, vectors = reference.catalog, reference.fields, answer.vectors
        if answer.kind == "get_items":
            id_sets = self._blocklist.get_blocked_ids(answer)
            return check_items(answer, reference, write_count, *id_sets), answer.items, []
        if item_id := answer.conditions.get("item_id"):
            [row] = reference.find_rows(np.array([int(item_id)], np.uint64), write_count)
            vectors = {catalog.space: catalog.vectors[row]}
        answer = replace(answer, vectors=vectors)
        if catalog.space not in vectors:
            return check_labels(answer, self._catalogs), [], []

        blocked_ids, optional_ids = self._blocklist.get_blocked_ids(answer)
        if leaked_ids := blocked_ids.intersection(answer.ids.tolist()):
            return answer.make_violation("P12", f"ids {sorted(leaked_ids)} are blocked"), [], []
        passes, ranked_rows = self._rank_rows(answer, reference)
        ranked_rows = reference.select_present_rows(ranked_rows, write_count)
        omitted_ids = np.array(list(optional_ids.difference(answer.ids.tolist())), np.uint64)
        ranked_rows = ranked_rows[~np.isin(catalog.ids[ranked_rows], omitted_ids)]
        group_limit = answer.conditions.get("group_limit")
        true_rows = limit_groups(ranked_rows, fields, group_limit)[: answer.k]

        rows = reference.find_rows(answer.ids, write_count)
        if violation := (
            check_labels(replace(answer, k=len(true_rows)), self._catalogs)
            or check_scores(answer, reference, rows)
            or check_attributes(answer, fields, rows)
        ):
            return violation, [], []
        if not passes[rows].all() or len(limit_groups(rows, fields, group_limit)) < len(rows):
            return answer.make_violation("P4", f"an id fails the {answer.kind} condition"), [], []
        scores, tolerances = reference.compute_scores(true_rows, vectors[catalog.space])
        if self._is_exact and (scores - 2 * tolerances > answer.scores).any():
            message = f"better ids are missing from a {answer.kind} query"
            violation = answer.make_violation("P4", message)
        return violation, true_rows, np.setdiff1d(true_rows, rows)

    def _rank_rows(self, answer, reference):
        """Returns the mask of passing rows, and the best of them with spares for blocked ids."""
        query = answer.vectors[reference.catalog.space]
        key = (answer.version, answer.kind, query.tobytes(), answer.k)
        if key not in self._rankings:
            passes = find_passing_rows(reference.catalog, reference.fields, answer.conditions)
            group_limit = answer.conditions.get("group_limit")
            min_count = NEVER if group_limit else answer.k + SPARE_ROW_COUNT
            rows = reference.sort_rows(np.flatnonzero(passes), query, min_count)
            self._rankings[key] = np.packbits(passes), rows.astype(np.int32)
        packed_passes, rows = self._rankings[key]
        return np.unpackbits(packed_passes).view(bool), rows


def check_catalog_answers(record, dataset):
    checker = CatalogChecker(record, dataset)
    answers = (answer for answer in record.list_answers() if answer.kind)
    yield from filter(None, map(checker.check_answer, answers))
    for (version, kind), sample in checker.samples.items():
        yield from sample.check_answer_gates(f"{kind} queries of {version}")
    if dataset.options.has_attributes:
        for kind in REQUEST_KINDS:
            sample = checker.samples[ALL_VERSIONS, kind]
            yield from sample.check_size(f"{kind} queries")
            if dataset.options.index == "ivf":
                record.recalls[kind] = sample.compute_recall()
