# A write was acknowledged and dropped because of its sequence

**Found by** testers of the log, of the connectors and of recorded histories, in seven forms:

- A restarted job wrote under `get_last_sequence() + 1` while its predecessor's write waited for the store.
- A job counted from 1 again.
- A write in parts had no sequence in its last part.
- A repetition lacked the `errors` of the first response, also when the router repeated the write unasked.
- During a store outage, a large write ended as "busy", and was applied.
- A write that needed most of the nodes' memory ended as "overloaded", and was applied.
- Repeated large writes left their parts in the leader, which then refused other writers.

**Cause.** The log kept one number for each producer, and the leader compared a request only with the durable one. A retry was admitted as a
second write beside its pending original. A last part with an old sequence was answered without its earlier parts.

**Fix.** An entry has a record of each write: its digest and its errors. Checkpoints keep a producer's first record and its last 1,023, within
about 4 MiB for all producers. The first one catches a job that counts from 1 again. An equal digest gets the first response, another digest is an
error, and a sequence without a record gets `skipped`. A producer's request waits until its earlier one has an outcome. Parts are always joined
first. Once an attempt has no known outcome, routers and clients say so in every error, and clients retry a refusal for overload until their timeout.

**Cost.** The leader serializes and hashes each change of a named producer once more. A replay that batches or encodes differently now fails
where it was dropped. After a broken connection, a full cluster gives `UNAVAILABLE` at the timeout in place of `RESOURCE_EXHAUSTED` at once.

**Tests.** `LogWriterTest`, from `OtherChangesUnderAnOldSequenceFailOrAreReportedAsSkipped` on; `test_repeated_sequence_changes_nothing_on_any_router`;
`test_error_after_an_unknown_outcome_says_so`.

**Regression.** A tester of this fix replaced a leader of 0.4.0 before its response. Its record has no digest, so the router's retry got `skipped`,
and the clients reported an applied write as "not applied". They now say that a skipped write may have been applied, with `UNAVAILABLE` if
`last_sequence` is their own. They do not report success, because the record does not show whose write it was, or its errors.
Test: `test_skipped_write_may_have_been_applied`.
