# A rollout could never start on a slow store

**Found by** a tester of the S3 store. At 200 ms per request, the validation of 48 shards with upserts took over a minute.

**Cause.** Both admin clients gave each attempt 60 s, and then took the controller for absent.

**Fix.** After an attempt of a validating command has timed out, the next one has an hour. Keepalive pings still end a call
to a dead or paused controller, and the short first attempt still leaves one that hangs in a step.

**Cost.** The second attempt starts from nothing, so such a command takes 60 s longer than its validation. Joining the
running validation would save that, but its result would have to outlive the call, with its protection from `gc`.

**Test.** `tests/test_slow_validation.py`.
