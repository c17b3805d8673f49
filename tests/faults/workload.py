"""The admin commands and the `write` commands that run while faults do.

A change is a generator that yields the name of each phase before it begins, so that the caller can
time a fault. It starts and ends with one resident version.
"""

import itertools
import re
import time

SPACES = ["a", "b"]
SECOND_ALIAS = "trial"
CATALOG_REQUESTS_FILE = "catalog-requests.json"
CORRUPT_VERSION = "corrupt"
MISLABELLED_VERSION = "mislabelled"
STALE_VERSION = "stale-refresh"
WRITES_FILE = "writes.json"
# The names of the writes in WRITES_FILE; write_plan.py draws them. Each list is sent in a cycle.
STREAM_WRITES = [f"stream-{index}" for index in range(200)]
ROW_WRITES = [f"rows-{index}" for index in range(4)]
# Each changes only the field of its name.
FIELD_WRITES = ["price", "tags", "vectors"]
# Each exists once per space, as NAME-SPACE. Only the content gate refuses them.
DAMAGED_VERSIONS = ["truncated", "renumbered", "zeroed", "shuffled", "outliers"]
# Ids of no item. They make the blocklist long.
PADDING_IDS = frozenset(range(1, 3000))

ROLLOUT_PHASES = ["staging", "staged", "activating", "retained", "retiring"]
PHASES_BY_CHANGE = {
    "none": ["steady"],
    "new_space": ROLLOUT_PHASES,
    "refresh": ROLLOUT_PHASES,
    "writes": ROLLOUT_PHASES,
    "write_rollback": ["activating", "retained", "retiring"],
    "rollback": ["activating", "retained", "retiring"],
    "rollback_from_disk": ["staging"],
    "abort": ["staged", "retiring"],
    "bad_versions": ["staging"],
}
USAGE_EXIT_STATUS = 2
BUSY_EXIT_STATUS = 75
# check_refusals decides whether a lost node justifies this refusal.
SHORTFALL_MESSAGE = "does not fit in index memory"
MEMORY_FULL_MESSAGE = "writes are refused because the index memory"
# Matches only if no other check of the content gate has failed.
REASSIGNED_TAGS_PATTERN = re.compile(r"active version: reassigned_tags is [^()]*\([^()]*\); check")
MAX_ATTEMPT_COUNT = 200
MAX_BUSY_COUNT = 100
RETRY_DELAY_S = 0.2
RETENTION_S = 0.5


class CommandError(Exception):
    pass


class Operator:
    """Tags each command's event with what the checks expect of it."""

    def __init__(self, recorder, writer, blocklist_candidates, random, has_attributes):
        self._recorder = recorder
        self._writer = writer
        self._row_writes = itertools.cycle(ROW_WRITES)
        # The names of the writes that full memory has delayed.
        self._pending_writes = []
        self._fault_phase = None
        self._candidates = blocklist_candidates
        self._random = random
        self._has_attributes = has_attributes
        self._blocked_ids = set()
        self._active_version = None
        self._rollback_target = None
        self._replaced_versions = {}

    def create_spaces(self, input_directory, dimension):
        for space in SPACES:
            flags = [f"--dimension={dimension}", f"--probes={input_directory}/probes-{space}.npy"]
            self._run_command("space", "create", space, *flags)

    def activate_first_version(self):
        version = f"{SPACES[0]}1"
        self._activate(version, "rollout", version, "--wait-for=complete")
        if self._random.random() < 0.5:
            self._run_command("blocklist", "replace", *map(str, PADDING_IDS))

    def activate_second_alias(self):
        flags = [f"--alias={SECOND_ALIAS}", "--wait-for=complete"]
        self._run_command("rollout", "b1", *flags, activated_version="b1", alias=SECOND_ALIAS)

    def apply_change(self, change, fault_phase):
        self._fault_phase = fault_phase
        yield from getattr(self, f"_apply_{change}")()
        self._finish_pending_writes()
        self._run_command("blocklist", "list")

    def _apply_none(self):
        yield "steady"
        self._toggle_blocked_ids()

    def _apply_new_space(self):
        yield from self._roll_out(self._get_other_space_version())
        yield from self._retire()

    def _apply_refresh(self):
        space = self._activate_base()
        yield from self._roll_out(f"{space}2")
        yield from self._retire()

    def _apply_writes(self):
        yield from self._write_beside_steps(self._apply_refresh())

    def _apply_write_rollback(self):
        space = self._activate_base()
        self._write_files(next(self._row_writes))
        self._run_steps(self._roll_out(f"{space}2"))
        yield "activating"
        self._activate(self._rollback_target, "rollback", "--to", self._rollback_target)
        # Withdrawing a full build never activates its refresh.
        self._rollback_target = self._replaced_versions[self._active_version]
        yield from self._write_beside_steps(self._retire())

    def _apply_writes_beside_rollout(self):
        """It is not drawn; a fault has to name it."""
        yield from self._write_beside_steps(self._apply_new_space())
        self._run_steps(self._apply_rollback_from_disk())

    def _apply_field_writes(self):
        """Needs a data set with attributes, so it is not drawn; a fault has to name it."""
        self._write_files(next(self._row_writes))
        names = itertools.cycle(FIELD_WRITES)
        for phase in self._apply_new_space():
            yield phase
            self._write_files(next(names))

    def _apply_two_aliases(self):
        """Refreshes each alias beside a hold of the other, and returns to the first versions."""
        alias_flag = f"--alias={SECOND_ALIAS}"
        yield "staging"
        self._run_rollout("b2", alias_flag, "--hold", "--retain=1h")
        self._run_rollout("a2", "--hold", "--retain=1h")
        yield "staged"
        self._toggle_blocked_ids()
        yield "activating"
        self._activate("a2", "activate", "a2")
        self._run_command("activate", "b2", activated_version="b2", alias=SECOND_ALIAS)
        yield "retained"
        self._activate("a1", "rollback", "--from", "a2")
        yield "retiring"
        self._run_command("retire", alias_flag)
        self._run_command("rollback", "--from", "b2", activated_version="b1", alias=SECOND_ALIAS)
        self._run_command("retire")
        self._run_command("retire", alias_flag)

    def _write_beside_steps(self, steps):
        """Writes rows before the rollout, and at the start of the fault's phase."""
        for phase in steps:
            yield phase
            if phase in ("staging", self._fault_phase):
                self._write_files(next(self._row_writes))

    def _write_files(self, name):
        """Between the two commands for vectors, a version of the other space omits the items."""
        has_vectors = name not in FIELD_WRITES or name == "vectors"
        self._pending_writes.append(f"{name}-" if has_vectors else name)
        self._send_pending_writes()

    def _send_pending_writes(self):
        """A name that ends in "-" lacks its space, which must be active when the write is sent."""
        while self._pending_writes:
            name = self._pending_writes[0]
            space = self._active_version[0] if name.endswith("-") else ""
            if not self._writer.run_write_command(name + space):
                return
            other_space = self._get_other_space_version()[0]
            self._pending_writes[:1] = [f"add-{name}{other_space}"] if space else []

    def _finish_pending_writes(self):
        """With one resident version, the nodes must have memory for them."""
        for _ in range(MAX_BUSY_COUNT):
            self._send_pending_writes()
            if not self._pending_writes:
                return
            time.sleep(RETRY_DELAY_S)
        raise CommandError(f"the writes {self._pending_writes} are refused for full memory")

    def _activate_base(self):
        """Makes the first version of a space the active one, and returns that space."""
        if not self._active_version.endswith("1"):
            self._run_steps(self._apply_new_space())
        return self._active_version[0]

    def _apply_rollback(self):
        self._run_steps(self._roll_out(self._get_other_space_version()))
        yield "activating"
        withdrawn_version = self._active_version
        self._activate(self._rollback_target, "rollback", "--from", withdrawn_version)
        # Repeating the command must not start another epoch.
        self._run_command("rollback", "--from", withdrawn_version)
        self._run_unnamed_rollback()
        yield from self._retire()

    def _apply_rollback_from_disk(self):
        if self._rollback_target is None:
            self._run_steps(self._apply_new_space())
        yield "staging"
        self._activate(self._rollback_target, "rollback", "--from", self._active_version)
        self._run_steps(self._retire())

    def _apply_abort(self):
        version = self._get_other_space_version()
        self._run_rollout(version, "--hold")
        yield "staged"
        self._toggle_blocked_ids()
        yield "retiring"
        self._run_command("abort", version)

    def _apply_bad_versions(self):
        yield "staging"
        spaces = {name[0] for name in [self._active_version, self._rollback_target] if name}
        self._run_rollout(CORRUPT_VERSION, expected_error="checksum")
        for space in sorted(spaces):
            self._run_command(
                "rollout", f"{MISLABELLED_VERSION}-{space}", expected_error="is in another space"
            )
        self._run_command("rollout", STALE_VERSION, expected_error="is not the active version")
        self._run_rollout(CORRUPT_VERSION, expected_error="checksum")
        for damage in DAMAGED_VERSIONS:
            version = f"{damage}-{self._active_version[0]}"
            self._run_command("rollout", version, expected_error="--accept-content-change")
        # As in `rollout VERSION || rollback --from VERSION`.
        self._run_command("rollback", "--from", version)
        self._run_unnamed_rollback()

    def _run_unnamed_rollback(self):
        self._run_command(
            "rollback", expected_error="rollback --from", error_status=USAGE_EXIT_STATUS
        )

    def _roll_out(self, version):
        # Only the queries of its own clients keep the previous space resident.
        retention = "1h" if version[0] == self._active_version[0] else "0s"
        yield "staging"
        self._run_rollout(version, "--hold", f"--retain={retention}")
        yield "staged"
        self._toggle_blocked_ids()
        yield "activating"
        self._activate(version, "activate", version)

    def _run_rollout(self, version, *flags, **expectations):
        """Overrides the content gate only if it refuses another space's tags, which differ."""
        try:
            self._run_command("rollout", version, *flags, **expectations)
        except CommandError as error:
            space = SPACES[0] if version == CORRUPT_VERSION else version[0]
            may_refuse_tags = self._has_attributes and space != self._active_version[0]
            if not (may_refuse_tags and REASSIGNED_TAGS_PATTERN.search(str(error))):
                raise
            self._run_command("rollout", version, *flags, "--accept-content-change", **expectations)

    def _retire(self):
        yield "retained"
        self._toggle_blocked_ids()
        time.sleep(RETENTION_S)
        yield "retiring"
        self._run_command("retire")

    def _get_other_space_version(self):
        return f"{SPACES[1 - SPACES.index(self._active_version[0])]}1"

    def _activate(self, version, *arguments):
        self._run_command(*arguments, activated_version=version)
        if arguments[0] != "rollback":
            self._replaced_versions[version] = self._active_version
        self._rollback_target, self._active_version = self._active_version, version

    def _toggle_blocked_ids(self):
        ids = set(self._random.sample(self._candidates, 3))
        action = "remove" if ids & self._blocked_ids else "add"
        self._run_command("blocklist", action, *map(str, ids))
        self._blocked_ids = self._blocked_ids | ids if action == "add" else self._blocked_ids - ids

    @staticmethod
    def _run_steps(steps):
        for _ in steps:
            pass

    def _run_command(self, *arguments, expected_error=None, error_status=1, **expectations):
        """With expected_error, the command must exit with error_status and print that text."""
        must_fail = expected_error is not None
        busy_count = 0
        for _ in range(MAX_ATTEMPT_COUNT):
            event = self._recorder.run_command(*arguments, must_fail=must_fail, **expectations)
            lacks_memory = SHORTFALL_MESSAGE in event["stderr"]
            is_busy = event["exit_status"] == BUSY_EXIT_STATUS
            busy_count += is_busy
            if busy_count == MAX_BUSY_COUNT or not (is_busy or lacks_memory):
                break
            time.sleep(RETRY_DELAY_S)
        expected_status = error_status if must_fail else 0
        if event["exit_status"] != expected_status or (expected_error or "") not in event["stderr"]:
            raise CommandError(
                f"`{' '.join(arguments)}` exited with status {event['exit_status']}: "
                f"{event['stderr'][-500:]}"
            )
