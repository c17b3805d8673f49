# `publish` ignored `--trust-space`

**Found by** a review of split builds. A worker could override the test for a minority of rows from another model, but
`publish` repeated that test and never read the flag.

**Fix.** The flag overrides the same test in both steps, and never a shard whose median moved. It costs nothing.

**Test.** `test_trust_space_of_publish_accepts_what_that_of_a_worker_does`.
