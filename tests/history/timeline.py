"""What the record says must hold at a given time, and the report of the checks."""

import bisect
import collections
import itertools

import numpy as np

from history.model import PRODUCER_COUNT


class HighestValues:
    """Has (time, value) pairs, and finds the highest value before a time."""

    def __init__(self, pairs):
        pairs = sorted(pairs)
        self._times, self._values = [pair[0] for pair in pairs], [pair[1] for pair in pairs]
        self._highest = [0, *itertools.accumulate(self._values, max)]

    def get_highest(self, end_time, start_time=0):
        first, last = (bisect.bisect_left(self._times, time) for time in (start_time, end_time))
        return max(self._values[first:last], default=0) if first else self._highest[last]


class Timeline:
    def __init__(self, record):
        self.events = collections.defaultdict(list)
        for event in sorted(record.events, key=lambda event: event.start_time):
            self.events[event.kind].append(event)
        self.faults, self.commands = self.events["fault"], self.events["command"]
        self.forks = [fault for fault in self.faults if hasattr(fault, "backup_time")]
        self.writes = [
            [write for write in self.events["write"] if write.producer == producer]
            for producer in range(PRODUCER_COUNT)
        ]
        self._positions = [np.array([w.log_position for w in writes]) for writes in self.writes]
        self._start_times = [np.array([w.start_time for w in writes]) for writes in self.writes]
        self.takedown_times = self._index_takedowns(record.catalog.key_count)
        self.rows, self._write_counts = record.catalog.initial_rows.copy(), [0] * PRODUCER_COUNT
        self._key_count, self._forked_keys = record.catalog.key_count, {}

    def _index_takedowns(self, key_count):
        """Returns, by action, each key's first start time and first time of success."""
        times = {action: np.full((2, key_count), np.inf) for action in ("add", "remove")}
        for command in filter(lambda command: hasattr(command, "keys"), self.commands):
            end_time = command.end_time if command.exit_status == 0 else np.inf
            array = times[command.arguments[1]]
            new_times = [[command.start_time], [end_time]]
            array[:, command.keys] = np.minimum(array[:, command.keys], new_times)
        return times

    def list_faults(self, start_time, end_time):
        return [f for f in self.faults if f.start_time <= end_time and f.end_time >= start_time]

    def find_fork(self, call):
        """Returns the fork during which positions have two meanings, if call overlaps one."""
        overlapping = self.list_faults(call.start_time, call.end_time)
        return next((fault for fault in overlapping if hasattr(fault, "backup_time")), None)

    def get_last_fork_time(self, call):
        """Positions and epochs from before this time say nothing about those of call."""
        return max((f.end_time for f in self.forks if f.start_time < call.end_time), default=0)

    def get_forked_keys(self, fork):
        """Returns a mask of the keys that were written between the backup and the fork's end."""
        if fork.start_time not in self._forked_keys:
            mask = self._forked_keys[fork.start_time] = np.zeros(self._key_count, bool)
            for write in self.events["write"]:
                if write.end_time > fork.backup_time - 1 and write.start_time < fork.end_time:
                    mask[write.keys] = True
        return self._forked_keys[fork.start_time]

    def get_blocked_keys(self, call):
        """Returns masks of the keys that are certainly blocked for call, and possibly blocked."""
        (add_start, add_end), (remove_start, remove_end) = self.takedown_times.values()
        is_certain = (add_end < call.start_time) & (remove_start > call.end_time)
        # A process that a fault has delayed can learn of a removal late.
        delay_s = np.inf if self.list_faults(call.start_time - 2, call.end_time) else 1
        is_possible = (add_start < call.end_time) & (remove_end + delay_s > call.start_time)
        if fork := self.find_fork(call):
            is_certain &= (add_end < fork.backup_time) | (add_start > fork.start_time)
        return is_certain, is_possible

    def seek_rows(self, write_counts):
        """Applies or undoes writes until `rows` has write_counts of each producer."""
        for producer, writes in enumerate(self.writes):
            current, target = self._write_counts[producer], write_counts[producer]
            for write in writes[current:target]:
                self.rows[write.keys] = write.after
            for write in reversed(writes[target:current]):
                self.rows[write.keys] = write.before
        self._write_counts = write_counts

    def count_writes(self, call, position):
        """Returns how many writes of each producer the position includes at the time of call."""
        counts = []
        for positions, start_times in zip(self._positions, self._start_times, strict=True):
            for fork in self.forks:
                if fork.start_time < call.start_time:
                    # `restore` has appended the earlier writes again.
                    is_earlier = start_times < fork.start_time
                    positions = np.where(is_earlier, fork.log_position, positions)
            is_included = (positions <= position) & (start_times < call.end_time)
            counts.append(np.count_nonzero(is_included))
        return counts


class Report:
    def __init__(self, timeline):
        self.timeline = timeline
        self.check_counts, self.notes = collections.Counter(), collections.Counter()
        self.violations, self.recalls = collections.defaultdict(list), collections.defaultdict(list)

    def check_promise(self, promise, is_kept, event, description=""):
        self.check_counts[promise] += 1
        if not is_kept:
            faults = [
                f"{fault.action} {fault.names[:3]} at {fault.start_time:.1f}"
                for fault in self.timeline.list_faults(event.start_time, event.end_time)
            ]
            self.violations[promise].append(
                f"{event.start_time:.3f}-{event.end_time:.3f} {event.kind}"
                f" {getattr(event, 'server', '')}: {description} {faults}"
            )
        return is_kept

    def format_text(self):
        lines = [f"{count:8} {note}" for note, count in sorted(self.notes.items())]
        lines += [
            f"recall of {len(values)} {kind} answers: mean {np.mean(values):.3f}, first percentile"
            f" {np.percentile(values, 1):.2f}, minimum {min(values):.2f}"
            for kind, values in sorted(self.recalls.items())
        ]
        lines += [
            f"{count:8} checks of {name}" for name, count in sorted(self.check_counts.items())
        ]
        for promise, texts in sorted(self.violations.items()):
            lines.append(f"VIOLATED {len(texts)} times: {promise}")
            lines += [f"    {text[:900]}" for text in sorted(texts)[:: 1 + len(texts) // 4]]
        return "\n".join(lines)
