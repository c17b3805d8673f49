"""Checks a record against the promises of docs/concepts/guarantees.md and docs/reference/api.md."""

import collections
import re
from types import SimpleNamespace

import numpy as np

from history.answer_checks import AnswerChecker
from history.clients import list_space_refusals
from history.cluster import get_alias_status
from history.missing_vector_checks import MissingVectorChecker
from history.model import SPACES_BY_ALIAS
from history.timeline import HighestValues, Report, Timeline

RECALL_TARGET = 0.95
# For a write with its retries: a lease expires, a leader is elected, and attempts time out.
MAX_WRITE_DURATION_S = 20
# The last line of a rollout that is refused for lack of memory, or waits for it.
MEMORY_SHORTFALL_PATTERN = r"(does not fit in|waiting for .* of) index memory.*$"
RETRYABLE_CODES = ("UNAVAILABLE", "DEADLINE_EXCEEDED", "RESOURCE_EXHAUSTED", "CANCELLED")


def list_answers(call):
    """Returns the kind of query, the request and the response of each search in call."""
    if call.kind == "Search":
        return [(call.query_kinds[0], call.request, call.response)]
    return list(zip(call.query_kinds, call.request.requests, call.response.responses, strict=True))


def get_alias(request):
    spaces = tuple(dict.fromkeys(vector.space for vector in getattr(request, "vectors", [])))
    return request.alias or ("trial" if spaces == SPACES_BY_ALIAS["trial"] else "default")


def is_write_path_intact(faults):
    """Whether faults leave etcd's quorum, a controller, the store and two zones."""
    return len(faults) < 2 and not any(f.target in ("store", "control_plane") for f in faults)


class HistoryChecker:
    def __init__(self, record):
        self.record, self.settings = record, record.settings
        self.timeline = timeline = Timeline(record)
        self.report, self.events = Report(timeline), timeline.events
        self.check_promise = self.report.check_promise
        self.searches = sorted(
            self.events["Search"] + self.events["BatchSearch"], key=lambda call: call.start_time
        )
        acknowledged = [call for call in self.events["Write"] if call.response]
        self.durable_positions = HighestValues(
            (call.end_time, call.response.log_position)
            for call in acknowledged
            if not call.is_duplicate
        )
        self.visible_positions = HighestValues(
            (call.end_time, call.response.log_position)
            for call in acknowledged
            if call.request.wait_until_visible and not call.is_duplicate
        )
        self.activations = [c for c in timeline.commands if hasattr(c, "activates")]
        statuses = [call for call in self.events["GetStatus"] if call.response]
        # By router: the start times of the status calls that list it, and so its lease.
        self.lease_times = {
            name: HighestValues(
                (call.end_time, call.start_time)
                for call in statuses
                if any(router.name == name for router in call.response.routers)
            )
            for name in {call.server for call in self.searches + self.events["GetItems"]}
        }
        # For each promise that holds for 99% of the answers: whether it holds, and the call.
        self.samples = collections.defaultdict(list)

    def get_required(self, values, call, age_s=0):
        start_time = self.timeline.get_last_fork_time(call)
        return values.get_highest(call.start_time - age_s, start_time)

    def list_allowed_versions(self, call, alias):
        """Returns the last version that a command activated before call, and later candidates."""
        started = [c for c in self.activations if c.alias == alias and c.start_time < call.end_time]
        # A fork can drop the rollouts since its backup.
        forks = [fork for fork in self.timeline.forks if fork.start_time < call.end_time]
        first_index = max(
            index
            for index, command in enumerate(started)
            if command.exit_status == 0
            and command.end_time < call.start_time
            and not any(f.backup_time < command.end_time < f.end_time for f in forks)
        )
        return {command.activates for command in started[first_index:]}

    def is_answer_required(self, call, requests):
        """Only a single fault that spares the router is tolerated, and may delay the log."""
        faults = self.timeline.list_faults(call.start_time, call.end_time)
        return not self.may_lack_lease(call) and not any(
            request.version
            or 0 < request.max_staleness_ms < (np.inf if faults else 2000)
            or (faults and (request.min_log_position or request.min_epoch))
            or getattr(request, "string_item_id", "")
            or "" in self.list_allowed_versions(call, get_alias(request))
            for request in requests
        )

    def may_lack_lease(self, call):
        faults = self.timeline.list_faults(call.start_time, call.end_time)
        return len(faults) > 1 or any(call.server in fault.names for fault in faults)

    def get_lease_period(self, call):
        """Returns the period from the last time at which the router had a lease to call's end.

        The router must follow the activations and the visible writes from before that period.
        Returns None if no such time is known.
        """
        if not self.may_lack_lease(call):
            return call
        start_time = self.lease_times[call.server].get_highest(call.start_time)
        period = SimpleNamespace(start_time=start_time, end_time=call.end_time)
        if not start_time or self.timeline.find_fork(period):
            return None
        return period

    def check_search_labels(self, call, request, response):
        position = response.log_position
        name = f"{response.version}@{position} in epoch {response.epoch}"
        self.check_promise("P14 min_log_position", position >= request.min_log_position, call, name)
        self.check_promise("P5 min_epoch", response.epoch >= request.min_epoch, call, name)
        is_fresh = response.staleness_ms <= (request.max_staleness_ms or np.inf)
        self.check_promise("P14 max_staleness_ms", is_fresh, call, name)
        required = self.get_required(
            self.durable_positions, call, response.staleness_ms / 1000 + 0.002
        )
        description = f"{name} lacks {required}, with a staleness of {response.staleness_ms} ms"
        self.check_promise("P14 staleness_ms is true", position >= required, call, description)
        faults = self.timeline.list_faults(call.start_time - 1, call.end_time)
        is_fresh = position >= self.get_required(self.durable_positions, call, 1)
        if not faults:
            self.samples["P14 99% within 1 s"].append((is_fresh, call))
            is_confirmed = response.staleness_ms <= 1000
            self.samples["P14 99% with a staleness_ms of 1,000"].append((is_confirmed, call))
        elif is_write_path_intact(faults) and call.server not in faults[0].names:
            self.samples["P14 99% within 1 s beside a fault"].append((is_fresh, call))
        if request.version:
            self.check_promise("P1 named version", response.version == request.version, call, name)
        elif period := self.get_lease_period(call):
            allowed = self.list_allowed_versions(period, get_alias(request))
            self.check_promise("P5 P9 active version", response.version in allowed, call, name)
            required = self.get_required(self.visible_positions, period)
            description = f"{name} lacks {required}"
            self.check_promise("P14 wait_until_visible", position >= required, call, description)

    def check_search_order(self):
        """A router's epoch and position never decrease, unless it has restarted."""
        previous_calls = {}
        for call in filter(lambda call: call.response, self.searches):
            responses = [response for _, _, response in list_answers(call)]
            epochs = {response.epoch for response in responses}
            self.check_promise("P5 one epoch per batch", len(epochs) == 1, call, epochs)
            earlier, earlier_response = previous_calls.get(call.server, (call, responses[0]))
            previous_calls[call.server] = call, responses[0]
            faults = self.timeline.list_faults(earlier.start_time, call.end_time)
            if any(call.server in f.names and f.action not in ("pause", "cut") for f in faults):
                continue
            description = f"{epochs} after {earlier_response.epoch}"
            is_ordered = min(epochs) >= earlier_response.epoch
            self.check_promise("P5 epochs never decrease", is_ordered, call, description)
            if responses[0].version == earlier_response.version:
                positions = earlier_response.log_position, responses[0].log_position
                is_ordered = positions[0] <= positions[1]
                self.check_promise("P14 positions never decrease", is_ordered, call, positions)

    def check_searches(self):
        answer_checker = AnswerChecker(self.record, self.timeline, self.report)
        for call in self.searches:
            description = f"{call.code} {call.message}"
            requests = [call.request] if call.kind == "Search" else call.request.requests
            if self.is_answer_required(call, requests):
                answers = list_answers(call) if call.response else []
                is_complete = answers and not any(answer[2].missing_shards for answer in answers)
                self.check_promise("P8 answered", is_complete, call, description)
            is_expected = call.code in ("OK", "NOT_FOUND", "FAILED_PRECONDITION", *RETRYABLE_CODES)
            self.check_promise("API error codes", is_expected, call, description)
            if call.kind == "Search" and call.code == "NOT_FOUND":
                answer_checker.check_not_found(call)
            for query_kind, request, response in list_answers(call) if call.response else []:
                self.report.notes["answers"] += 1
                self.check_search_labels(call, request, response)
                answer_checker.check_answer(call, query_kind, request, response)
        for call in self.events["GetItems"]:
            if self.is_answer_required(call, [call.request]):
                self.check_promise("P8 items are read", call.response, call, call.message)
            if call.response:
                self.check_search_labels(call, call.request, call.response)
                answer_checker.check_items(call)
        last_call = self.searches[-1]
        for kind, recalls in self.report.recalls.items():
            margin = 3 * np.std(recalls) / len(recalls) ** 0.5
            is_met = np.mean(recalls) + margin >= RECALL_TARGET
            self.check_promise("P4 mean recall", is_met, last_call, kind)
        for promise, samples in self.samples.items():
            times = [round(call.start_time, 1) for is_kept, call in samples if not is_kept]
            description = f"{len(times)} of {len(samples)} are not, at {times[:40]}"
            self.check_promise(promise, len(times) <= len(samples) / 100, last_call, description)
        for call in self.events["failover_search"]:
            faults = self.timeline.list_faults(call.start_time, call.end_time)
            if len(faults) < 2 and not any(re.search("restarted|only", f.action) for f in faults):
                self.check_promise(
                    "P8 answered with failover", not call.message, call, call.message
                )

    def check_writes(self):
        for call in self.events["mislabelled_write"]:
            self.check_promise("P2 wrong probes are refused", not call.response, call)
        first_outcomes, stale_indexes = {}, {}
        for call in self.events["Write"]:
            description = f"{call.code} {call.message} {call.response}"
            error_indexes = set()
            if call.response:
                error_indexes = {error.index for error in call.response.errors}
                error_indexes -= list_space_refusals(call.response)
            # A repetition gets the errors of the first attempt.
            write_key = call.request.producer_id, call.request.sequence
            allowed = stale_indexes.setdefault(write_key, getattr(call, "stale_indexes", set()))
            is_valid = call.response and error_indexes <= allowed
            is_valid = is_valid and (
                call.response.last_sequence >= call.request.sequence or not call.request.changes
            )
            self.report.notes["vectors refused by if_unchanged_since"] += len(error_indexes)
            is_retryable = call.code in RETRYABLE_CODES or "lockstep restore" in call.message
            self.check_promise("API valid writes", is_valid or is_retryable, call, description)
            is_applied = call.response and call.request.changes and not call.response.skipped
            if is_applied and not self.timeline.find_fork(call):
                fork_time = self.timeline.get_last_fork_time(call)
                outcome = call.response.log_position, list(call.response.errors)
                is_equal = outcome == first_outcomes.setdefault((fork_time, write_key), outcome)
                self.check_promise("P9 repetition gets the first response", is_equal, call, outcome)
                self.report.notes["repeated writes"] += call.is_duplicate

    def list_possible_spaces(self, period):
        """Returns, for each alias, the spaces that it may have had in period, or "" for none."""
        return [
            {
                version and self.record.exports[version].space
                for version in self.list_allowed_versions(period, alias)
            }
            for alias in self.settings.aliases
        ]

    def check_vector_spaces(self):
        """A change that replaces vectors is refused if and only if none is in an active space."""
        start_times = {}
        for call in self.events["Write"]:
            # A repetition gets the outcome of an earlier attempt.
            key = call.request.producer_id, call.request.sequence
            start_time = start_times.setdefault(key, call.start_time)
            if not call.response:
                continue
            period = SimpleNamespace(start_time=start_time, end_time=call.end_time)
            alias_spaces = self.list_possible_spaces(period)
            refused_indexes = list_space_refusals(call.response)
            for index, change in enumerate(call.request.changes):
                spaces = {vector.space for vector in change.put.vectors or change.update.vectors}
                description = f"change {index} in {spaces}, with the aliases in {alias_spaces}"
                if index in refused_indexes:
                    is_right = spaces and not any(possible <= spaces for possible in alias_spaces)
                    self.check_promise("API active space is accepted", is_right, call, description)
                elif spaces and not call.is_duplicate:
                    is_right = any(possible & spaces for possible in alias_spaces)
                    self.check_promise("API inactive space is refused", is_right, call, description)

    def check_write_durations(self):
        for write in self.events["write"] + self.events["refused_write"]:
            if is_write_path_intact(self.timeline.list_faults(write.start_time, write.end_time)):
                is_timely = write.end_time - write.start_time < MAX_WRITE_DURATION_S
                self.check_promise("P8 writes continue", is_timely, write)
        for kind in ("write", "refused_write", "clock_step"):
            self.report.notes[f"{kind} events"] = len(self.events[kind])

    def check_statuses(self):
        samples = [call for call in self.events["GetStatus"] if call.response]
        epochs = HighestValues((call.end_time, call.response.epoch) for call in samples)
        drains = [command for command in self.timeline.commands if hasattr(command, "node")]
        versions_by_epoch = {}
        for call in samples:
            status = call.response
            for node in filter(lambda node: node.live, status.nodes):
                is_within = node.peak_index_bytes <= node.index_memory_limit_bytes
                self.check_promise("P7 memory limit", is_within, call, node.name)
            faults = self.timeline.list_faults(call.start_time, call.end_time)
            if any(re.match("restore (store|both)", fault.action) for fault in faults):
                continue
            # A leader that is still reading the log has no spaces, and reports position 0.
            is_unknown = faults and not status.spaces and status.log_position == 0
            required = 0 if is_unknown else self.get_required(self.durable_positions, call)
            description = f"{status.log_position} < {required}"
            self.check_promise(
                "P9 position in status", status.log_position >= required, call, description
            )
            required = self.get_required(epochs, call)
            self.check_promise("P5 epoch in status", status.epoch >= required, call, status.epoch)
            for alias in self.settings.aliases:
                version = get_alias_status(status, alias).active.version
                description = f"{version!r} in epoch {status.epoch}"
                is_allowed = version in self.list_allowed_versions(call, alias)
                self.check_promise("P5 P9 version in status", is_allowed, call, description)
                key = self.timeline.get_last_fork_time(call), status.epoch, alias
                is_first = not version or version == versions_by_epoch.setdefault(key, version)
                self.check_promise("P5 one version per epoch", is_first, call, description)
            last_drains = {c.node: c for c in drains if c.start_time < call.end_time}
            for node in status.nodes:
                command = last_drains.get(node.name)
                if command and command.exit_status == 0 and command.end_time < call.start_time:
                    is_kept = node.draining == (command.arguments[0] == "drain-node")
                    self.check_promise("P9 drains", is_kept, call, command.arguments)

    def check_commands(self):
        for command in self.timeline.commands:
            name, description = command.arguments[0], f"{command.arguments} {command.stderr[-400:]}"
            self.report.notes[f"{name} exited with {command.exit_status}"] += 1
            if hasattr(command, "is_corrupt"):
                self.check_promise("P10 corrupt version", command.exit_status != 0, command)
            elif not self.timeline.list_faults(command.start_time - 10, command.end_time):
                is_done = command.exit_status in (0, 75) or "has reused" in command.stderr
                if self.settings.memory_factor:
                    is_done |= bool(re.search(MEMORY_SHORTFALL_PATTERN, command.stderr))
                self.check_promise("API commands without a fault", is_done, command, description)
            if name == "log-position" and command.exit_status == 0:
                is_current = int(command.stdout) >= self.get_required(
                    self.durable_positions, command
                )
                self.check_promise("P9 log-position", is_current, command, command.stdout)
            if command.arguments == ["blocklist", "list"]:
                is_listed = np.zeros(self.record.catalog.key_count, bool)
                is_listed[self.record.catalog.parse_ids(command.stdout.split())] = True
                is_certain, is_possible = self.timeline.get_blocked_keys(command)
                keys = np.flatnonzero((is_certain & ~is_listed) | (is_listed & ~is_possible))
                self.check_promise("P9 blocklist", not len(keys), command, f"keys {keys}")
        for event in self.events["stop"]:
            self.check_promise("P11 no exit", event.exit_status is None, event, event.exit_status)
        for event in self.events["error"]:
            self.check_promise("P8 P9 recovery ends", False, event, event.message[-700:])
        for fault in self.timeline.faults:
            self.report.notes[f"faults: {fault.action}"] += 1


def check_record(record):
    checker = HistoryChecker(record)
    checker.check_commands()
    checker.check_writes()
    checker.check_vector_spaces()
    checker.check_write_durations()
    checker.check_statuses()
    MissingVectorChecker(record, checker.timeline, checker.report).check_record()
    checker.check_search_order()
    checker.check_searches()
    return checker.report
