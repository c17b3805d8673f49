"""Checks the lists and counts of missing vectors, and the activations that they must stop."""

import numpy as np

from history.cluster import get_alias_status
from history.model import SPACES


class MissingVectorChecker:
    def __init__(self, record, timeline, report):
        self.record, self.timeline, self.report = record, timeline, report
        self.statuses = [call for call in timeline.events["GetStatus"] if call.response]

    def get_rows(self, write_counts):
        self.timeline.seek_rows(write_counts)
        return self.timeline.rows

    def find_written_keys(self, first_counts, last_counts):
        """Returns a mask of the keys whose vectors or existence the writes in between change."""
        mask = np.zeros(self.record.catalog.key_count, bool)
        for writes, first, last in zip(
            self.timeline.writes, first_counts, last_counts, strict=True
        ):
            for write in writes[first:last]:
                is_changed = write.before["vector_sequence"] != write.after["vector_sequence"]
                mask[write.keys[is_changed.any(axis=1) | (write.after["content"] < 0)]] = True
        return mask

    def list_resident_exports(self, call, space):
        """Returns the exports of the versions that `status` lists both before and after call."""
        earlier = [sample for sample in self.statuses if sample.end_time < call.start_time][-1:]
        later = [sample for sample in self.statuses if sample.start_time > call.end_time][:1]
        names = [
            {
                version.version
                for alias in sample.response.aliases
                for version in (alias.active, alias.previous, alias.next)
                if version.space == space
            }
            for sample in earlier + later
        ]
        return [self.record.exports[name] for name in names[0] & names[1]] if names[1:] else []

    def check_list(self, call):
        timeline, space = self.timeline, call.request.space
        counts = timeline.count_writes(call, call.response.log_position)
        # The nodes may have applied later writes.
        is_known = ~self.find_written_keys(counts, timeline.count_writes(call, np.inf))
        rows, is_listed = self.get_rows(counts), np.zeros(len(is_known), bool)
        is_listed[self.record.catalog.parse_ids(call.response.ids)] = True
        self.report.notes["listed missing vectors"] += len(call.response.ids)
        for export in self.list_resident_exports(call, space):
            keys = np.flatnonzero(export.lacks_vectors(rows) & is_known & ~is_listed)
            self.report.check_promise("P2 missing vectors are listed", not len(keys), call, keys)
        has_vector = rows["has_vector"][:, SPACES.index(space)]
        keys = np.flatnonzero(is_listed & is_known & (has_vector | (rows["content"] < 0)))
        self.report.check_promise("P2 listed vectors are missing", not len(keys), call, keys)

    def list_replaced_exports(self, command):
        """Returns the exports of the versions that may be active when command starts."""
        names = [
            get_alias_status(call.response, command.alias).active.version
            for call in self.statuses
            if call.end_time < command.start_time
        ][-1:]
        # A status can precede the last activation.
        names += [
            earlier.activates
            for earlier in self.timeline.commands
            if getattr(earlier, "activates", None) is not None
            and earlier.alias == command.alias
            and earlier.start_time < command.start_time
            and earlier.exit_status == 0
        ][-1:]
        return [self.record.exports[name] for name in names if name]

    def check_activation(self, command):
        counts = [
            sum(w.end_time < command.start_time for w in writes) for writes in self.timeline.writes
        ]
        is_written = self.find_written_keys(counts, self.timeline.count_writes(command, np.inf))
        export = self.record.exports[command.activates]
        rows = self.get_rows(counts)
        is_removed = export.lacks_vectors(rows) & ~is_written
        for replaced in self.list_replaced_exports(command):
            is_removed &= ~replaced.lacks_vectors(rows)
        keys = np.flatnonzero(is_removed)
        self.report.notes["activations with overdue vectors"] += len(keys) > 0
        is_kept = not len(keys) or command.exit_status != 0
        self.report.check_promise("P10 no overdue vectors", is_kept, command, keys)

    def check_final_counts(self):
        call = self.statuses[-1]
        rows = self.get_rows(self.timeline.count_writes(call, np.inf))
        for alias in self.record.settings.aliases:
            active = get_alias_status(call.response, alias).active
            if active.version:
                expected = np.count_nonzero(self.record.exports[active.version].lacks_vectors(rows))
                is_kept = active.missing_vector_count == expected
                description = f"{active.missing_vector_count}, expected {expected}"
                self.report.check_promise("P2 missing vector count", is_kept, call, description)

    def check_record(self):
        for call in self.timeline.events["ListMissingVectors"]:
            if call.response and not self.timeline.find_fork(call):
                self.check_list(call)
        for command in self.timeline.commands:
            if command.arguments[0] in ("rollout", "activate") and hasattr(command, "activates"):
                self.check_activation(command)
        if self.record.settings.overdue_vectors:
            has_met_vectors = self.report.notes["activations with overdue vectors"] > 0
            description = "no activation met a missing vector; increase --duration-s"
            self.report.check_promise(
                "--overdue-vectors took effect", has_met_vectors, self.statuses[-1], description
            )
        self.check_final_counts()
