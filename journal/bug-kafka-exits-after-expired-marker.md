# The Kafka consumer exited once a transaction's marker had expired

Found by a tester of the connectors. Every start failed with "the next message is not in the topic".

**Cause.** The stored offset was that of the marker after the last message, which librdkafka does not deliver.

**Fix.** At the partition's end, the consumer stores the end's offset. `--skip-offset` passes a marker that has expired
before that.

**Cost.** At most one further log entry for each transaction.

**Test.** `test_expiry_of_a_transaction_marker_loses_no_message` in tests/test_ingest_kafka.py.
