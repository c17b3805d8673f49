# A restore lost the drain of a node that had joined after the backup

**Found by** a tester of recovery. After a restore of etcd and the store, and an `undrain-node` of another node, the
drained node returned and got replicas again.

**Cause.** The replay recorded the lost command in a table that lacked the node, so it had no effect, and never counted as
lost again.

**Fix.** A node that joins the table starts as its latest recorded drain command says. `remove-node` cancels the node's
recorded drains, so that a new host with its name does not drain.

**Cost.** A leader of an earlier release cancels nothing. A node that it removes after a recorded drain needs
`undrain-node` if it joins again under a later leader.

**Test.** `DrainCommandTest.AJoiningNodeDrainsAfterAReplayedDrainButNotAfterItsRemoval`.
