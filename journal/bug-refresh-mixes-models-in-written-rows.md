# A refresh mixed models in the rows that writes had changed

Found by a tester of the gates. Without probes, a refresh had another model's vectors in exactly the 450 of 3,000 rows that writes had edited or created, and passed.

**Cause.** It was compared only with its base. An edited row looks like an edit under any model, and a created one has no counterpart.

**Fix.** The same detector also compares up to 4,096 written rows with their vectors in the log. A row that is closer to the base uses that, so a refresh may still repair writes of another model.

**Cost.** A refresh without probes reads the log since its base's export once more. If a job of another model created the items, the right refresh needs `--trust-space`.

**Test.** `test_refresh_with_another_model_in_written_rows_is_refused`.
