"""P4 for `ivf`: recall samples against the default --recall gates (docs/concepts/indexes.md)."""

import math

import numpy as np

from faults.record import Violation

MIN_MEAN_RECALL = 0.95
MIN_SHARD_RECALL = 0.85
MIN_FIRST_PERCENTILE_RECALL = 0.80
# A sample of this size must reach its gate, with no allowance for sampling error.
FULL_ANSWER_COUNT = 300
FULL_HIT_COUNT = 3000
# A run needs this many answers of each kind. From here on, a mean's allowance is limited.
MIN_ANSWER_COUNT = 50
MAX_MEAN_ALLOWANCE = 0.01
# The significance level of the tests that allow for sampling error, and its normal quantile.
FALSE_ALARM_PROBABILITY = 1e-6
NORMAL_QUANTILE = 4.76
# The version name of the samples that pool all versions.
ALL_VERSIONS = "all versions"


class RecallSample:
    """The true and the found hits of answers, whose queries are drawn independently."""

    def __init__(self):
        self._true_counts, self._found_counts = [], []
        self._time = 0

    def add_answer(self, time, true_count, found_count):
        if true_count > 0:
            self._true_counts.append(true_count)
            self._found_counts.append(found_count)
            self._time = time

    def compute_recall(self):
        return sum(self._found_counts) / max(1, sum(self._true_counts))

    def has_full_answer_count(self):
        return len(self._true_counts) >= FULL_ANSWER_COUNT

    def check_size(self, name):
        if (answer_count := len(self._true_counts)) < MIN_ANSWER_COUNT:
            message = f"the recall of {name} needs {MIN_ANSWER_COUNT} answers, not {answer_count}"
            yield Violation("P4", self._time, message)

    def check_recall(self, name, gate, max_allowance=1):
        limit = gate - min(max_allowance, self._compute_sampling_error(gate))
        if (recall := self.compute_recall()) < limit:
            message = f"the recall of {name} is {recall:.4f} in {len(self._true_counts)} answers"
            yield Violation("P4", self._time, f"{message}, limit {limit:.4f}")

    def check_answer_gates(self, name):
        """Checks the mean and the first percentile of a sample that has all hits of its answers."""
        answer_count = len(self._true_counts)
        max_allowance = MAX_MEAN_ALLOWANCE if answer_count >= MIN_ANSWER_COUNT else 1
        yield from self.check_recall(name, MIN_MEAN_RECALL, max_allowance)
        recalls = np.divide(self._found_counts, self._true_counts)
        low_count = np.count_nonzero(recalls < MIN_FIRST_PERCENTILE_RECALL)
        if compute_binomial_tail(answer_count, 0.01, low_count) < FALSE_ALARM_PROBABILITY:
            message = f"{low_count} of {answer_count} answers of {name} have a recall below"
            yield Violation("P4", self._time, f"{message} {MIN_FIRST_PERCENTILE_RECALL}")

    def _compute_sampling_error(self, gate):
        """Returns the half-width of a Student's t interval. An answer's hits may be correlated."""
        answer_count, hit_count = len(self._true_counts), sum(self._true_counts)
        if answer_count >= FULL_ANSWER_COUNT and hit_count >= FULL_HIT_COUNT:
            return 0
        if answer_count < 2:
            return math.inf
        residuals = self._found_counts - self.compute_recall() * np.array(self._true_counts)
        variance = answer_count * np.var(residuals, ddof=1) / hit_count**2
        # Few answers can have equal recalls by chance. Independent hits give a lower bound.
        variance = max(variance, gate * (1 - gate) / hit_count)
        degrees = answer_count - 1
        # An upper bound on the square of the t quantile.
        squared_quantile = degrees * math.expm1(NORMAL_QUANTILE**2 / (degrees - 0.5))
        return math.sqrt(squared_quantile * variance)


def compute_binomial_tail(trial_count, probability, success_count):
    """Returns the probability of at least success_count successes."""
    return 1 - sum(
        math.exp(
            math.lgamma(trial_count + 1)
            - math.lgamma(count + 1)
            - math.lgamma(trial_count - count + 1)
            + count * math.log(probability)
            + (trial_count - count) * math.log1p(-probability)
        )
        for count in range(success_count)
    )
