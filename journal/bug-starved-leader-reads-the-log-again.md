# A starved leader reads the log again

**Found by** two runs of the peak hour on separate machines, one of them of `752d0813`. The leader shared a saturated host, which had 4 of its 8 cores stolen in the later run.
Without an election, it logged "the leader is reading the change log" in the middle of the run. In the later run that happened twice, stopped writes for about 40 s each time,
and failed the `rollout` command with "the leader has changed". No write failed, and no answer was wrong.

**Cause,** by reading. A follower that gets no entry from the leader reads the store. If the store has taken an entry whose confirmation the leader has not processed, that follower
is ahead of the leader's state. `Leader::IsTermOutdated` takes this for proof of a loss, and begins a new term. The later "another leader has appended" fits its own pending entry.

**Open.** No fix was tried, and it has no test. A holding should not count while it is within an append that is pending.
