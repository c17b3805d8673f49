# The Kafka consumer skipped changes that were valid, or would have been

Found by testers of the connectors. It skipped for good a change that needed `attribute create`, `space create` or an
activation. It also skipped a message of 10.6 MiB, a tombstone, and a change with a null or a boolean. A deletion and an
invalid put in one message left the item deleted.

**Cause.** The leader dropped each refused change and advanced the offset in the same entry. A message had the memory
limit of an HTTP request, keys were not read, and the JSON reader took only strings and numbers.

**Fix.** The consumer writes with `all_or_nothing`, so the leader drops nothing. After a refusal, a request that cannot
apply returns each error's kind. The consumer waits at a schema mismatch, and omits any other refused change with the
message's other changes of that id. A tombstone deletes its key. In JSON, null is absent, and a boolean is 0 or 1.

**Cost.** A batch with an invalid change takes three calls in place of one. A misspelt attribute stops its partition
until `--skip-offset`.

**Tests.** `test_consumer_waits_at_a_message_that_a_command_makes_valid` and
`test_ordinary_values_are_applied_and_an_invalid_change_skips_its_id` in tests/test_ingest_kafka.py;
`WriteJsonTest.BooleanIsAnIntegerAndNullIsAbsent`.
