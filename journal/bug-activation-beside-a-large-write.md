# An activation beside a large write fails searches

**Found by** a tester of recorded histories. A refresh, or another alias's rollout, activated while a hot shard's nodes applied 100,000 to 200,000 vectors.
Every search of the new version failed for 0.7 to 3.8 s. It is a regression: commit 44a003a4 ends such a rollout only after the write is applied.

**Cause,** by reading. The router's position stays at that of the lagging nodes. The new replicas were loaded on nodes that had already applied the write, and have
no earlier state. A node reports one oldest position for all its replicas.

**Open; no fix was tried.** The activation must wait until the nodes of every version in use have the first position of the new replicas. That needs the
position in the rollout's state, since reports under a stream never agree, and a rule by which one stuck node delays nothing. The changes that probably exposed it
are not undone: without them, a large write sheds queries and holds takedowns whether or not a rollout runs.

**Test.** `LogStateTest.ActivationWaitsForTheNodesThatHoldBackTheRoutersPosition` is an expected failure.
