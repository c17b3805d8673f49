# `blocklist remove` returns before searches have the item

**Found by** the fault scenario `regressions` with seed 2. The command ran 0.4 s after a partition of the control plane had healed. For 0.4 s after it exited, both routers
held a lease and still omitted the item, which the suite reports as a missing best hit.

**Cause.** A removal waited only for the nodes that hold a lease, and none had one yet. Routers use nodes without a lease too, and those had not read the entry.

**Fix.** The command then waits like a write with `wait_until_visible`: every router with a lease must have pinned the entry, and one that registers later
[adopts it](bug-router-rejoins-behind-a-visible-write.md). It still succeeds after 15 s, because a late removal exposes nothing.

**Cost.** One call to each router and one etcd write. A paused router delays the command until its lease ends, as a paused node did already.

**Test.** `test_router_with_a_new_lease_answers_with_the_changes_that_it_missed`, with `removal`.
