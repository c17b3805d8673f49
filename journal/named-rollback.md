# Named rollback

## Problem

`rollback` without a version had to guess what its caller meant. The guess used the last failed command, the holds that
had been dropped, and whether two versions shared a segment digest. Five known issues came from it, one of them a
rollback that exited with 0 and changed nothing. Two full builds can have an equal segment, and a controller cannot know
of a command that never reached it, so no further rule could repair the guess.

## Decision

Commands name their version, and the table records facts: for each version that has been active, its build id, its base,
and the version that its rollout replaced (`ControllerState.activated_versions`). `rollback --from X` follows the bases
from the active version. If it finds X, it activates what X replaced.

The property that the model test checks after every command: the target never derives from X. That makes a repetition a
no-op, so `rollout X || rollback --from X` needs no guard.

## Options

| Option | Result |
|---|---|
| Keep only the last replaced version, as before | Cannot withdraw a build after a refresh, which is the daily case |
| Record the replaced version at every activation | After `B`, its refresh `R` and a rollback to `B`, `--from B` would activate `R`, and `B` would still be served. After a rollback of a bad build, withdrawing the good one would bring the bad one back. |
| Record it only for rollouts, and not for a return to a base | Chosen. Rollbacks walk back through the builds. |
| The same, also when a rollback has just activated X | `--from X` has always reversed that rollback, and scripts and tests alternate two versions with it. Kept as the one exception; it ends with the next activation. |
| Store whole version entries in the records | Up to 40 lists of segments in a table that etcd limits to 1.5 MiB. The records hold names and digests, and the leader reads an unlisted target from the store. |

The table keeps 32 refreshes and 8 builds beside the active build, whose record is found by its build id when the
refreshes in between have been dropped.

## Missing vectors and `activate`

Refusing `activate` from the current reports would fail directly after a backfill, because reports follow the log with a
delay. The command therefore releases the hold and records the position of the last change. The core activates as soon
as the count permits it, and restores the hold only when reports that include that position still exceed the limit. The
same rule covers an `activate` that arrives while the version is staging.

## What went wrong

The first model test expected a rollback whenever X was in the active lineage. It failed for the first version, staged
again beside its own refresh: there the command can only abort, and an error would discard the abort. The model was
wrong, not the core.

The simulation found a fault between the core and the log. While the append of a rollback was pending, the leader went on
deciding from the older table, retired the previous version, and unloaded it. The rollback then took effect without
replicas. The core now retires nothing while the log cannot be written.
