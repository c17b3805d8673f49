# `drain-node` waited without an explanation

**Found by** a tester. With 1.45 times the memory of one version on three nodes, and the previous version retained, the
command printed its replica count and then nothing.

**Cause.** The other nodes had no memory for the replicas that both versions need, and the command reported only counts.

**Fix.** After 2 s without a replica that loads or unloads, it says so, and names the versions whose memory can be freed.

**Cost.** None.

**Test.** `test_drain_names_the_retained_version_that_uses_the_memory` in `tests/test_cli.py`.
