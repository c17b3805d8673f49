# The Kafka consumer applied a corrupt record

Found by a tester of the clients. With one flipped bit in a fetch response, `delete 100` deleted item 110.

**Cause.** librdkafka does not verify checksums by default, and the consumer only logged a record's error.

**Fix.** `check.crcs` is on. After any error in a partition's queue, the consumer writes what preceded it, and seeks
back. It exits for an offset error only if the partition's watermarks confirm it, and otherwise joins the group again.

**Cost.** One CRC32C for each fetched batch. A batch that stays corrupt stops its partition until `--skip-offset`.

After a failed checksum, librdkafka 2.0.2 resumes at a wrong byte of the response. If it finds zeros there, it
fails an assertion and aborts the consumer. Nothing is applied or passed in that case either. The consumer cannot verify
the checksum itself, because librdkafka does not expose a batch's bytes.

**Test.** `test_corrupt_record_is_neither_applied_nor_passed` in tests/test_ingest_kafka.py.
