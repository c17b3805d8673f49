# A validation of over 60 s never started its rollout beside upserts

**Found by** a tester of the operator's tools. With 200 ms per store request and an upsert every 30 s, `rollout --hold`
always ended with "expected_epoch is 4, but the cluster is at epoch 7".

**Cause.** After 60 s the client repeats the call with the same header. The controller tolerated only the upserts during the
second validation, and not those of the first minute.

**Fix.** A full rollout, a refresh or a catch-up accepts any `expected_epoch` since the last full activation. Its validation
compares it with those upserts. An upsert of the active version still needs the exact epoch. So does a rollout with
`discard_upserts`: a tester of the first fix showed that it discarded an upsert that its caller had not seen.

**Cost.** `expected_epoch` no longer makes such a call fail after upserts.

**Test.** `test_retry_of_a_full_rollout_tolerates_only_upserts_since_its_epoch` in `tests/test_command_retries.py`.
