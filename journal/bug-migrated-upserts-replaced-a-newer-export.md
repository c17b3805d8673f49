# Migrated upserts replaced the values of a newer export

**Found by** a tester of the operator's tools. A nightly version that 0.3.0 had staged was served with an older upsert's price after `migrate`.

**Cause.** Only the active version got the position of the converted upserts. Every other version replayed them.

**Fix.** A version that was never active gets that position too if it undoes no upsert, which is the test by which 0.3.0 activated it. `migrate`
compares its items with the digests of the replaced values in the upsert logs.

Two simpler rules were rejected. The time of publication says nothing, since an upsert can overtake a long build. Comparing with the stored versions
misses the values of upserts that the old `gc` has deleted. Either would drop upserts silently.

**Cost.** `migrate` reads each such version, and the active one, once more. A version that undoes one upsert still gets all of them, as does any
version if a log is lost or is a sample of 0.2.0. Items are matched by their 64-bit ids, which two strings with one hash can exchange.

**Test.** `test_version_that_was_never_active_keeps_its_values_if_it_undoes_no_upsert`.
