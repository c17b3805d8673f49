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

## Two regressions of this fix

A tester of the fix found both.

**A message aborted every consumer that read it.** The JSON reader takes `"changes": {...}` and nested arrays, but the
consumer looked up an unreadable change's id by its index in a flat array, and threw. It now lists the changes as the
reader does. Test: `test_unreadable_change_outside_a_flat_array_is_skipped`.

**A partition waited without end at `clear_tag_fields` with a field that no item had yet.** That was a schema mismatch,
but only a later message adds a tag field. The leader now accepts such a clear in a request with `messages`. Skipping
the change would lose its other fields, and accepting it in every request would hide a misspelt name from callers that
can correct it. The cost is that the consumer does not report such a name.
Test: `test_message_may_clear_a_tag_field_that_no_item_has`.
