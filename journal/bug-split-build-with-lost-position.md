# A split build with a lost log position undid later writes

**Found by** a tester of the operator's tools. A machine passed a later `--log-position` than `prepare`, and a restore lost that entry. The version rolled out
once the log had reached the position again, and ignored the writes up to it.

**Cause.** The manifest kept the position and the term of `prepare`'s export only.

**Fix.** Each part records those of its machine. `publish` refuses a part whose entry the log has lost, and the manifest gets the newest one.

**Cost.** `publish` reads the log if a machine has a later position than `prepare`.

**Test.** `test_split_build_from_a_lost_position_is_refused`.
