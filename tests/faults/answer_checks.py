"""P1 to P4 and the blocklist: each answer against a float64 search of the source vectors."""

import bisect
import math

import numpy as np
from harness.reference import compute_scores

from faults.record import Violation, find_barrier_time, list_lease_faults

# After a fault, a router without a lease has this long to learn of a removal.
CATCH_UP_DELAY_S = 2.0
# The default target of 0.95, less the sampling error of the builder's queries and of these.
MIN_MEAN_RECALL = 0.94
MIN_SHARD_RECALL = 0.85
MIN_RECALL_SAMPLE_COUNT = 300
MIN_CHANGED_HIT_COUNT = 3000
# An ivf answer that misses every one of this many true hits of one shard has lost that shard.
MIN_LOST_HIT_COUNT = 12
# The reference keeps this many rows beyond k, to replace blocked ids.
SPARE_ROW_COUNT = 64


class Reference:
    """The true ranking of one version."""

    def __init__(self, catalog):
        self.catalog = catalog
        self._vectors = catalog.vectors.astype(np.float64)
        self._rankings = {}

    def find_rows(self, ids):
        """Returns -1 for an unknown id."""
        return np.array([self.catalog.rows_by_id.get(item_id, -1) for item_id in ids.tolist()], int)

    def compute_scores(self, rows, query):
        return compute_scores(self.catalog.metric, self._vectors[rows], query)

    def compute_costs(self, query):
        """Returns the negated score of every row."""
        return -np.einsum("ij,j->i", self._vectors, query.astype(np.float64))

    def rank_rows(self, query, k):
        """Returns the best k + SPARE_ROW_COUNT rows, best first."""
        key = (query.tobytes(), k)
        if key not in self._rankings:
            costs = self.compute_costs(query)
            rows = np.argpartition(costs, k + SPARE_ROW_COUNT)[: k + SPARE_ROW_COUNT]
            self._rankings[key] = rows[np.argsort(costs[rows])]
        return self._rankings[key]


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
        return answer.make_violation("P1", f"ids {answer.ids[rows < 0]} are not in the version")

    def list_wrong_ids(query):
        scores, tolerances = reference.compute_scores(rows, query)
        return answer.ids[~(np.abs(scores - answer.scores) <= tolerances)]

    wrong_ids = list_wrong_ids(answer.vectors[answer.space])
    if len(wrong_ids) == 0:
        return None
    if any(len(list_wrong_ids(query)) == 0 for query in answer.vectors.values()):
        return answer.make_violation("P2", "the scores are those of another space's query vector")
    return answer.make_violation("P1", f"the scores of ids {wrong_ids} are not the version's")


def check_exact_hits(answer, reference, rows, missed_rows):
    scores, tolerances = reference.compute_scores(missed_rows, answer.vectors[answer.space])
    better_rows = missed_rows[scores - tolerances > answer.scores[-1]]
    if len(better_rows) == 0:
        return None
    shards = reference.catalog.shards
    promise = "P4" if np.isin(shards[better_rows], shards[rows]).any() else "P3"
    message = f"better ids {reference.catalog.ids[better_rows]} of shards {shards[better_rows]}"
    return answer.make_violation(promise, f"{message} are missing")


class RecallTally:
    """The true and the missed hits of one ivf version, by shard and among its changed rows."""

    def __init__(self, catalog, base):
        self._catalog = catalog
        base_rows = Reference(base).find_rows(catalog.ids)
        self._is_changed = (base_rows < 0) | (base.vectors[base_rows] != catalog.vectors).any(
            axis=1
        )
        self.answer_count = self.true_counts = self.missed_counts = 0
        self.changed_true_count = self.changed_missed_count = 0
        self.time = 0

    def add_answer(self, answer, true_rows, missed_rows):
        true_counts, missed_counts = (
            np.bincount(self._catalog.shards[rows], minlength=self._catalog.shard_count)
            for rows in (true_rows, missed_rows)
        )
        self.answer_count += 1
        self.true_counts += true_counts
        self.missed_counts += missed_counts
        self.changed_true_count += self._is_changed[true_rows].sum()
        self.changed_missed_count += self._is_changed[missed_rows].sum()
        self.time = answer.send_time
        is_lost = (true_counts == missed_counts) & (true_counts >= MIN_LOST_HIT_COUNT)
        if is_lost.any():
            return answer.make_violation("P3", f"shards {np.flatnonzero(is_lost)} gave no hit")
        return None

    def check_recall(self, version, recalls):
        """Adds the recalls that it judges to the dictionary recalls."""
        if self.answer_count < MIN_RECALL_SAMPLE_COUNT:
            return
        if self.changed_true_count >= MIN_CHANGED_HIT_COUNT:
            recall = 1 - self.changed_missed_count / self.changed_true_count
            recalls[f"changed rows of {version}"] = recall
            if recall < MIN_MEAN_RECALL:
                message = f"version {version} has recall {recall:.3f} on its changed rows"
                yield Violation("P4", self.time, message)
        mean_recall = 1 - self.missed_counts.sum() / self.true_counts.sum()
        recalls[version] = mean_recall
        shard_recall = (1 - self.missed_counts / np.maximum(1, self.true_counts)).min()
        if mean_recall < MIN_MEAN_RECALL or shard_recall < MIN_SHARD_RECALL:
            message = f"mean recall {mean_recall:.3f}, and {shard_recall:.3f} in its worst shard"
            yield Violation("P4", self.time, f"version {version} has {message}")


class AnswerChecker:
    def __init__(self, record, dataset):
        self._is_exact = dataset.options.index == "exact"
        self._catalogs = dataset.catalogs
        self._references = {name: Reference(catalog) for name, catalog in self._catalogs.items()}
        self._blocklist = BlocklistHistory(record)
        self._first_answers = {}
        self.tallies = {}

    def check_answer(self, answer):
        """Returns the answer's first violation, or None."""
        if violation := check_labels(answer, self._catalogs):
            return violation
        reference, query = self._references[answer.version], answer.vectors[answer.space]
        rows = reference.find_rows(answer.ids)
        if violation := check_scores(answer, reference, rows):
            return violation
        blocked_ids, optional_ids = self._blocklist.get_blocked_ids(answer)
        if leaked_ids := blocked_ids.intersection(answer.ids.tolist()):
            return answer.make_violation("P12", f"ids {sorted(leaked_ids)} are blocked")

        ranked_rows = reference.rank_rows(query, answer.k)
        ranked_ids = reference.catalog.ids[ranked_rows].tolist()
        true_rows = ranked_rows[[item_id not in optional_ids for item_id in ranked_ids]][: answer.k]
        missed_rows = np.setdiff1d(true_rows, rows, assume_unique=True)
        if not self._is_exact:
            if answer.version not in self.tallies:
                base = self._catalogs[f"{answer.space}1"]
                self.tallies[answer.version] = RecallTally(reference.catalog, base)
            return self.tallies[answer.version].add_answer(answer, true_rows, missed_rows)
        return check_exact_hits(answer, reference, rows, missed_rows) or self._compare_bits(
            answer, query, frozenset(optional_ids.difference(answer.ids.tolist()))
        )

    def _compare_bits(self, answer, query, omitted_ids):
        content = (answer.ids.tobytes(), answer.scores.tobytes())
        key = (answer.version, query.tobytes(), answer.k, omitted_ids)
        if self._first_answers.setdefault(key, content) != content:
            return answer.make_violation("P4", "the same query had another answer before")
        return None


def check_answers(record, dataset):
    checker = AnswerChecker(record, dataset)
    answers = (answer for answer in record.list_answers() if not answer.kind)
    yield from filter(None, map(checker.check_answer, answers))
    for version, tally in checker.tallies.items():
        yield from tally.check_recall(version, record.recalls)
