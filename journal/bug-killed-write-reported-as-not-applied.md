# `write_columns` reported an applied write as not applied

Found by a tester of the clients, who killed the child `lockstep write` while it waited for visibility. `WriteError`
had only the exit status, which by its contract means that nothing changed.

**Cause.** The error consisted of the child's last lines, and a killed child prints none.

**Fix.** After any status that the command does not choose itself, the error says that the write may have been applied,
or that the version may have been published. `lockstep-parquet` prints the same line.

**Cost.** None.

**Test.** `test_killed_command_may_have_taken_effect` in tests/test_write_clients.py.
