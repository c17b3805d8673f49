"""The admin commands that run while faults do.

A change is a generator that yields the name of each phase before it begins, so that the caller can
time a fault. It starts and ends with one resident version.
"""

import re
import time

SPACES = ["a", "b"]
CATALOG_REQUESTS_FILE = "catalog-requests.json"
CORRUPT_VERSION = "corrupt"
MISLABELLED_VERSION = "mislabelled"
STALE_VERSION = "stale-refresh"
# By version number: the only field that the upsert changes. Its base has the preceding number.
FIELD_UPSERTS = {5: "price", 6: "tags", 7: "vectors"}
# Exists once per space, as NAME-SPACE: a full version that lacks only the upsert of prices.
STALE_EXPORT_VERSION = "stale-export"
# Each exists once per space, as NAME-SPACE. Only the content gate refuses them.
DAMAGED_VERSIONS = ["truncated", "renumbered", "zeroed", "shuffled", "outliers"]
# Ids of no item. They make the blocklist so long that its changes are stored as a delta.
PADDING_IDS = frozenset(range(1, 3000))

ROLLOUT_PHASES = ["staging", "staged", "activating", "retained", "retiring"]
PHASES_BY_CHANGE = {
    "none": ["steady"],
    "new_space": ROLLOUT_PHASES,
    "refresh": ROLLOUT_PHASES,
    "upsert": ROLLOUT_PHASES,
    "upsert_rollback": ["activating", "retained", "retiring"],
    "rollback": ["activating", "retained", "retiring"],
    "rollback_from_disk": ["staging"],
    "abort": ["staged", "retiring"],
    "bad_versions": ["staging"],
}
BUSY_EXIT_STATUS = 75
# check_refusals decides whether a lost node justifies this refusal.
SHORTFALL_MESSAGE = "does not fit in index memory"
# Matches only if no other check of the content gate has failed.
REASSIGNED_TAGS_PATTERN = re.compile(r"active version: reassigned_tags is [^()]*\([^()]*\); check")
MAX_ATTEMPT_COUNT = 200
MAX_BUSY_COUNT = 100
RETENTION_S = 0.5


class CommandError(Exception):
    pass


def is_upsert(version):
    return not version.endswith(("1", "2"))


class Operator:
    """Tags each command's event with what the checks expect of it."""

    def __init__(self, recorder, blocklist_candidates, random, has_attributes, has_weak_tags):
        self._recorder = recorder
        self._candidates = blocklist_candidates
        self._random = random
        self._has_attributes = has_attributes
        self._has_weak_tags = has_weak_tags
        self._blocked_ids = set()
        self._active_version = None
        self._has_activated_upsert = False
        # The spaces whose upserts were active when another space replaced them.
        self._upserted_spaces = set()
        self._rollback_target = None

    def activate_first_version(self):
        version = f"{SPACES[0]}1"
        self._activate(version, "rollout", version, "--wait-for=complete")
        if self._random.random() < 0.5:
            self._run_command("blocklist", "replace", *map(str, PADDING_IDS))

    def apply_change(self, change):
        yield from getattr(self, f"_apply_{change}")()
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

    def _apply_upsert(self):
        yield from self._roll_out_upserts(self._activate_base())
        yield from self._retire()

    def _apply_upsert_rollback(self):
        self._run_steps(self._roll_out_upserts(self._activate_base()))
        yield "activating"
        self._activate(self._rollback_target, "rollback", "--from", self._active_version)
        yield from self._retire()

    def _apply_upserts_beside_rollout(self):
        """Needs more memory than two versions, so it is not drawn; a fault has to name it."""
        space, held_version = self._activate_base(), self._get_other_space_version()
        self._run_command("rollout", held_version, "--hold", "--retain=0s")
        yield from self._roll_out_upserts(space)
        self._run_command("activate", held_version, expected_error="--discard-upserts")
        self._activate(held_version, "activate", held_version, "--discard-upserts")
        self._run_steps(self._retire())
        last_upsert = self._rollback_target
        self._run_steps(self._roll_out_upserts(held_version[0]))
        flags = ["--past-upserts", "--from", self._active_version]
        self._run_command("rollback", *flags, expected_error="--discard-upserts")
        self._activate(last_upsert, "rollback", *flags, "--discard-upserts")
        yield from self._retire()

    def _apply_field_upserts(self):
        """Needs a data set with attributes, so it is not drawn; a fault has to name it."""
        space = self._activate_base()
        versions = [f"{space}{number}" for number in (3, 4, *FIELD_UPSERTS)]
        for version in versions[:-1]:
            self._activate(version, "rollout", version)
            if version == f"{space}{min(FIELD_UPSERTS)}":
                stale_version = f"{STALE_EXPORT_VERSION}-{space}"
                self._run_command("rollout", stale_version, expected_error="--discard-upserts")
        yield from self._roll_out(versions[-1])
        yield from self._retire()

    def _activate_base(self):
        """Makes the first version of a space the active one, and returns that space."""
        if not self._active_version.endswith("1"):
            self._run_steps(self._apply_new_space())
        return self._active_version[0]

    def _roll_out_upserts(self, space):
        """The first upsert has only deltas, and the second also merges shards."""
        is_merging = self._random.random() < 0.5
        if is_merging:
            self._activate(f"{space}3", "rollout", f"{space}3")
        yield from self._roll_out(f"{space}{4 if is_merging else 3}")

    def _apply_rollback(self):
        self._run_steps(self._roll_out(self._get_other_space_version()))
        yield "activating"
        withdrawn_version = self._active_version
        self._activate(self._rollback_target, "rollback")
        # Repeating the command must not start another epoch.
        self._run_command("rollback")
        self._run_command(
            "rollback", "--from", withdrawn_version, expected_error="the active version is"
        )
        yield from self._retire()

    def _apply_rollback_from_disk(self):
        if self._rollback_target is None:
            self._run_steps(self._apply_new_space())
        flags = ["--from", self._active_version]
        if is_upsert(self._active_version) and self._rollback_target[0] != self._active_version[0]:
            # A rollback has restored the upserts that the target discarded.
            self._run_command("rollback", *flags, expected_error="--discard-upserts")
            flags += ["--past-upserts", "--discard-upserts"]
        yield "staging"
        self._activate(self._rollback_target, "rollback", *flags)
        self._run_steps(self._retire())

    def _apply_abort(self):
        self._run_rollout(self._get_other_space_version(), "--hold")
        yield "staged"
        self._toggle_blocked_ids()
        yield "retiring"
        self._run_command("abort")

    def _apply_bad_versions(self):
        yield "staging"
        spaces = {name[0] for name in [self._active_version, self._rollback_target] if name}
        self._roll_out_corrupt_version()
        for space in sorted(spaces):
            self._run_command(
                "rollout", f"{MISLABELLED_VERSION}-{space}", expected_error="is in another space"
            )
        self._run_command("rollout", STALE_VERSION, expected_error="is not the active version")
        self._roll_out_corrupt_version()
        for damage in DAMAGED_VERSIONS:
            version = f"{damage}-{self._active_version[0]}"
            self._run_command("rollout", version, expected_error="--accept-content-change")
        # As in `rollout VERSION || rollback`.
        error = "activated nothing" if self._rollback_target else "no other version has been active"
        self._run_command("rollback", expected_error=error)

    def _roll_out_corrupt_version(self):
        # A rejection for lost upserts would precede the read of the corrupt segment.
        flags = ["--discard-upserts"] if self._has_activated_upsert else []
        self._run_rollout(CORRUPT_VERSION, *flags, expected_error="checksum")

    def _roll_out(self, version):
        # Only the queries of its own clients keep the previous space resident.
        retention = "1h" if version[0] == self._active_version[0] else "0s"
        yield "staging"
        flags = ["--hold", f"--retain={retention}"]
        if version.endswith(("1", "2")) and self._may_lose_upserts(version[0]):
            flags.append("--discard-upserts")
        self._run_rollout(version, *flags)
        yield "staged"
        self._toggle_blocked_ids()
        yield "activating"
        self._activate(version, "activate", version)

    def _run_rollout(self, version, *flags, **expectations):
        """Overrides the content gate only if it refuses the weak tags of another space."""
        try:
            self._run_command("rollout", version, *flags, **expectations)
        except CommandError as error:
            space = SPACES[0] if version == CORRUPT_VERSION else version[0]
            may_refuse_tags = self._has_weak_tags and space != self._active_version[0]
            if not (may_refuse_tags and REASSIGNED_TAGS_PATTERN.search(str(error))):
                raise
            self._run_command("rollout", version, *flags, "--accept-content-change", **expectations)

    def _may_lose_upserts(self, space):
        """Returns whether a full version or a refresh can lack a change of the active version.

        A first version has no change. Only its tags and attributes can equal an upsert's by chance,
        and its vectors cannot show that it lacks the upserted ones of another space.
        """
        if space != self._active_version[0] and space in self._upserted_spaces:
            return True
        is_first_version = self._active_version.endswith("1")
        return self._has_activated_upsert and (self._has_attributes or not is_first_version)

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
        replaced = self._active_version
        self._rollback_target, self._active_version = replaced, version
        self._has_activated_upsert |= version.endswith(("3", "4", "7"))
        if replaced and replaced[0] != version[0] and is_upsert(replaced):
            self._upserted_spaces.add(replaced[0])

    def _toggle_blocked_ids(self):
        ids = set(self._random.sample(self._candidates, 3))
        action = "remove" if ids & self._blocked_ids else "add"
        self._run_command("blocklist", action, *map(str, ids))
        self._blocked_ids = self._blocked_ids | ids if action == "add" else self._blocked_ids - ids

    @staticmethod
    def _run_steps(steps):
        for _ in steps:
            pass

    def _run_command(self, *arguments, expected_error=None, **expectations):
        """With expected_error, the command must exit with 1 and print that text to stderr."""
        must_fail = expected_error is not None
        busy_count = 0
        for _ in range(MAX_ATTEMPT_COUNT):
            event = self._recorder.run_command(*arguments, must_fail=must_fail, **expectations)
            lacks_memory = SHORTFALL_MESSAGE in event["stderr"]
            is_busy = event["exit_status"] == BUSY_EXIT_STATUS
            busy_count += is_busy
            if busy_count == MAX_BUSY_COUNT or not (is_busy or lacks_memory):
                break
            time.sleep(0.2)
        if event["exit_status"] != int(must_fail) or (expected_error or "") not in event["stderr"]:
            raise CommandError(
                f"`{' '.join(arguments)}` exited with status {event['exit_status']}: "
                f"{event['stderr'][-500:]}"
            )
