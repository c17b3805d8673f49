# One corrupt part stopped takedowns, rollouts and checkpoints

Found by a reviewer of the design. With one byte inverted in the store, `status` was healthy, and `restore` repaired
nothing although a server had an intact copy.

**Cause.** Only sizes were compared, and the leader read only the store.

**Fix.** `restore` verifies digests. The leader repairs a part from the nodes once any process has read it, falls back to
an older checkpoint, or reports `log_damaged`. A process repairs its own disk in the same way.

**Cost.** A part is hashed twice per read. Corruption that nothing reads is found only by the next `gc` or `restore`.

**Test.** `test_corrupt_part_is_repaired_from_a_server_or_reported` in tests/test_live_backups.py, and `DamagedLogTest`.
