"""P1 to P4 and the blocklist: each answer against a float64 search of the source vectors."""

import bisect
import math
from collections import defaultdict
from functools import cache

import numpy as np

from faults.recall_checks import ALL_VERSIONS, MIN_MEAN_RECALL, MIN_SHARD_RECALL, RecallSample
from faults.record import find_barrier_time, list_lease_faults
from faults.reference import Reference

# After a fault, a router without a lease has this long to learn of a removal.
CATCH_UP_DELAY_S = 2.0
# An ivf answer that misses every one of this many true hits of one shard has lost that shard.
MIN_LOST_HIT_COUNT = 12


class BlocklistHistory:
    """A change may apply once its command starts, and must once that has exited with 0.

    Only a router without a lease may apply a removal later.
    """

    def __init__(self, record):
        self._record = record
        self._changes = [
            command
            for command in record.commands
            if command["arguments"][:2] in (["blocklist", "add"], ["blocklist", "remove"])
        ]
        self._start_times = [change["start_time"] for change in self._changes]
        # The blocklist before the first change, and after each.
        self._states = [frozenset()]
        for change in self._changes:
            _, action, *ids = change["arguments"]
            apply_change = frozenset.union if action == "add" else frozenset.difference
            self._states.append(apply_change(self._states[-1], map(int, ids)))
        # Keyed by router. None stands for additions, which bind every router at once.
        self._settled_times = {}

    def get_blocked_ids(self, request):
        """Returns the ids that the answer must omit, and those that it may omit."""
        last = bisect.bisect(self._start_times, request.end_time)
        first, first_optional = (
            next((index for index in range(last) if times[index] > request.send_time), last)
            for times in map(self._list_settled_times, [None, request.router])
        )
        return (
            frozenset.intersection(*self._states[first : last + 1]),
            frozenset.union(*self._states[first_optional : last + 1]),
        )

    def get_state(self, time):
        return self._states[bisect.bisect(self._start_times, time)]

    def _list_settled_times(self, router):
        if router not in self._settled_times:
            times = [self._compute_settled_time(change, router) for change in self._changes]
            # A change that failed has been applied when its repetition has.
            for index in reversed(range(len(self._changes) - 1)):
                change, successor = self._changes[index : index + 2]
                if change["exit_status"] != 0 and change["arguments"] == successor["arguments"]:
                    times[index] = times[index + 1]
            self._settled_times[router] = times
        return self._settled_times[router]

    def _compute_settled_time(self, change, router):
        if change["exit_status"] != 0:
            return math.inf
        faults = list_lease_faults(self._record, change, router) if router else []
        if not faults:
            return change["end_time"]
        healing_time = max(change["end_time"], *(fault["end_time"] for fault in faults))
        return min(healing_time + CATCH_UP_DELAY_S, find_barrier_time(self._record, change, router))


def check_labels(answer, catalogs):
    if answer.version not in catalogs:
        return answer.make_violation("P10", "a version that must never be active answered")
    if answer.space != catalogs[answer.version].space or answer.space not in answer.vectors:
        message = f"the answer has space {answer.space}, the request {list(answer.vectors)}"
        return answer.make_violation("P2", message)
    if answer.missing_shards:
        return answer.make_violation("P3", f"shards {answer.missing_shards} are missing")
    if not len(set(answer.ids.tolist())) == len(answer.ids) == len(answer.scores) == answer.k:
        return answer.make_violation("P3", f"the answer does not hold k={answer.k} distinct ids")
    tie_keys = answer.ids if answer.hashes is None else answer.hashes
    if (np.lexsort((tie_keys, -answer.scores)) != np.arange(answer.k)).any():
        return answer.make_violation("P4", "the order is not descending score, then ascending id")
    return None


def check_scores(answer, reference, rows):
    if (rows < 0).any():
        return answer.make_violation(
            "P1", f"ids {answer.ids[rows < 0]} are absent at that position"
        )

    def list_wrong_ids(query):
        scores, tolerances = reference.compute_scores(rows, query)
        return answer.ids[~(np.abs(scores - answer.scores) <= tolerances)]

    wrong_ids = list_wrong_ids(answer.vectors[answer.space])
    if len(wrong_ids) == 0:
        return None
    if any(len(list_wrong_ids(query)) == 0 for query in answer.vectors.values()):
        return answer.make_violation("P2", "the scores are those of another space's query vector")
    return answer.make_violation("P1", f"the scores of ids {wrong_ids} are not the items'")


def check_exact_hits(answer, reference, rows, missed_rows):
    scores, tolerances = reference.compute_scores(missed_rows, answer.vectors[answer.space])
    better_rows = missed_rows[scores - tolerances > answer.scores[-1]]
    if len(better_rows) == 0:
        return None
    shards = reference.catalog.shards
    promise = "P4" if np.isin(shards[better_rows], shards[rows]).any() else "P3"
    message = f"better ids {reference.catalog.ids[better_rows]} of shards {shards[better_rows]}"
    return answer.make_violation(promise, f"{message} are missing")


class RecallCounter:
    """The recall of each ivf version and of all together: overall, by shard and on changed rows."""

    def __init__(self, get_reference):
        self._get_reference = get_reference
        self._changed_masks = {}
        self._samples = defaultdict(RecallSample)
        self._changed_samples = defaultdict(RecallSample)
        self._shard_samples = defaultdict(RecallSample)

    def add_answer(self, answer, true_rows, missed_rows):
        catalog, time = self._get_reference(answer.version).catalog, answer.send_time
        row_lists = (true_rows, np.setdiff1d(true_rows, missed_rows, assume_unique=True))
        true_counts, found_counts = (
            np.bincount(catalog.shards[rows], minlength=catalog.shard_count) for rows in row_lists
        )
        changed_counts = [self._get_changed_mask(answer.version)[rows].sum() for rows in row_lists]
        for version in (answer.version, ALL_VERSIONS):
            self._samples[version].add_answer(time, *map(len, row_lists))
            self._changed_samples[version].add_answer(time, *changed_counts)
            for shard, counts in enumerate(zip(true_counts, found_counts, strict=True)):
                self._shard_samples[version, shard].add_answer(time, *counts)
        is_lost = (found_counts == 0) & (true_counts >= MIN_LOST_HIT_COUNT)
        if is_lost.any():
            return answer.make_violation("P3", f"shards {np.flatnonzero(is_lost)} gave no hit")
        return None

    def check_recall(self, recalls):
        """Adds the mean recalls to the dictionary recalls."""
        changed_versions = [name for name, mask in self._changed_masks.items() if mask.any()]
        yield from self._samples[ALL_VERSIONS].check_size(ALL_VERSIONS)
        for version, sample in self._samples.items():
            recalls[version] = sample.compute_recall()
            yield from sample.check_answer_gates(version)
        for (version, shard), sample in self._shard_samples.items():
            max_allowance = 0 if self._samples[version].has_full_answer_count() else 1
            yield from sample.check_recall(
                f"shard {shard} of {version}", MIN_SHARD_RECALL, max_allowance
            )
        if not changed_versions:
            return
        yield from self._changed_samples[ALL_VERSIONS].check_size("changed rows")
        for version in [*changed_versions, ALL_VERSIONS]:
            name, sample = f"changed rows of {version}", self._changed_samples[version]
            recalls[name] = sample.compute_recall()
            yield from sample.check_recall(name, MIN_MEAN_RECALL)

    def _get_changed_mask(self, version):
        """Returns which rows a refresh or a write has given their vector."""
        if version not in self._changed_masks:
            catalog = self._get_reference(version).catalog
            base = self._get_reference(f"{catalog.space}1")
            base_rows = base.find_rows(catalog.ids, write_count=0)
            is_replaced = (base.catalog.vectors[base_rows] != catalog.vectors).any(axis=1)
            self._changed_masks[version] = (base_rows < 0) | is_replaced
        return self._changed_masks[version]


class AnswerChecker:
    def __init__(self, record, dataset):
        self._is_exact = dataset.options.index == "exact"
        self._catalogs = dataset.catalogs
        self._record = record
        self._get_reference = cache(lambda version: Reference(dataset, version, record.writes))
        self._blocklist = BlocklistHistory(record)
        self._first_answers = {}
        self.recall_counter = RecallCounter(self._get_reference)

    def check_answer(self, answer):
        """Returns the answer's first violation, or None."""
        if violation := check_labels(answer, self._catalogs):
            return violation
        violation, true_rows, missed_rows = self._compare_answer(answer)
        if violation:
            return violation
        if not self._is_exact:
            return self.recall_counter.add_answer(answer, true_rows, missed_rows)
        return self._compare_bits(answer, true_rows)

    def _compare_answer(self, answer):
        """Returns a violation or None, the true rows, and those of them that the answer lacks."""
        write_count = self._record.count_writes(answer)
        reference, query = self._get_reference(answer.version), answer.vectors[answer.space]
        rows = reference.find_rows(answer.ids, write_count)
        if violation := check_scores(answer, reference, rows):
            return violation, [], []
        blocked_ids, optional_ids = self._blocklist.get_blocked_ids(answer)
        if leaked_ids := blocked_ids.intersection(answer.ids.tolist()):
            return answer.make_violation("P12", f"ids {sorted(leaked_ids)} are blocked"), [], []

        ranked_rows = reference.rank_rows(query, answer.k, write_count)
        ranked_ids = reference.catalog.ids[ranked_rows].tolist()
        omitted_ids = optional_ids.difference(answer.ids.tolist())
        true_rows = ranked_rows[[item_id not in omitted_ids for item_id in ranked_ids]][: answer.k]
        missed_rows = np.setdiff1d(true_rows, rows, assume_unique=True)
        if self._is_exact:
            violation = check_exact_hits(answer, reference, rows, missed_rows)
        return violation, true_rows, missed_rows

    def _compare_bits(self, answer, true_rows):
        content = (answer.ids.tobytes(), answer.scores.tobytes())
        key = (answer.version, answer.vectors[answer.space].tobytes(), true_rows.tobytes())
        if self._first_answers.setdefault(key, content) != content:
            return answer.make_violation("P4", "the same query had another answer before")
        return None


def check_answers(record, dataset):
    checker = AnswerChecker(record, dataset)
    answers = (answer for answer in record.list_answers() if not answer.kind)
    yield from filter(None, map(checker.check_answer, answers))
    if dataset.options.index == "ivf":
        yield from checker.recall_counter.check_recall(record.recalls)
