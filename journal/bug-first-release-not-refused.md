# Processes of release 0.1.0 were not refused (W13)

**Found by** a tester of upgrades. Through a leader of 0.1.0, `blocklist add` exited with 0 before it applied, and `replace` only added.

**Cause.** Nothing checked that an upgrade goes one release at a time.

**Fix.** Both admin clients refuse a leader that lacks the method `ListQueries`, which 0.2.0 added. A node or router that reports no
manifest format is of 0.1.0: rollouts are refused with its name, and such a router confirms no takedown.

**Cost.** One more call per command while the leader is of 0.2.0.

**Tests.** `tests/test_unsupported_release.py`, with a mock leader, and `FirstReleaseConfirmsNoTakedownAndGetsNoVersion`.
