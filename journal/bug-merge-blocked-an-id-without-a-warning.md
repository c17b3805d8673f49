# A merge blocked an id again without a warning

**Found by** a tester of backups. 0.4.0 unblocked an id after a restore, wrote a checkpoint and ran `gc`. After the upgrade,
a server with lost entries returned, and `restore` blocked the id again without a word.

**Cause.** A checkpoint of 0.4.0 lists only the blocked ids, so an id that was unblocked looks like one whose takedown was
lost. The merge keeps the takedown, and said so only in the controller's log.

**Fix.** `restore` prints the warning. The id is still blocked again: `gc` has deleted the only record of its removal.

**Test.** `TakedownMergeTest.IdThatAnEarlierReleaseUnblockedStaysUnblockedAfterGc` checks the warning, and the id as an
expected failure.
