# A merge blocked an id again without a warning

**Found by** a tester of backups. 0.4.0 unblocked an id after a restore, wrote a checkpoint and ran `gc`. After the upgrade,
a server with lost entries returned, and `restore` blocked the id again without a word.

**Cause.** A checkpoint of 0.4.0 lists only the blocked ids, so an id that was unblocked looks like one whose takedown was
lost. The merge keeps the takedown, and said so only in the controller's log.

**No merge can be exact.** In the test, the shared first entry blocks id 8, the fork blocks 9, and the log unblocks 8. With 8 and 9 exchanged,
both checkpoints list the same ids, and the right result is the opposite. Only one-way digests differ.

**Fix.** The takedown wins, as the safer error. `restore` names each id that it blocks in this way, and exits with 1.

**Test.** `TakedownMergeTest.IdThatAnEarlierReleaseMayHaveUnblockedIsNamedAfterGc`.
