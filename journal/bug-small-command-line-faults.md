# Four small faults of the command line

**Found by** testers of the clients, of the operator's tools and of histories.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `blocklist list > FILE` on a full disk left an empty file and exited with 0 | Nothing checked the last flush of the output | Every command does | `test_list_fails_if_its_output_cannot_be_written` |
| A short text file in place of a `.npy` was "truncated at byte 4" | The preamble was read before its magic was checked | It is "not a .npy file" | `src/builder/input/vector_file_test.cc` |
| The new release cannot repeat a build of 0.2.0 to repair it | It writes format 3 | The changelog and the runbook name the release to use | None |
| An upsert that moves an item needs all of its fields | By design, with a clear error | The manual says so | None |
