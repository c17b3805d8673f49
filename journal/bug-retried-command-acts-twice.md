# A retried command acted twice (L7)

- **Found by:** testers of the clients and of the control plane.
- **Symptom:** The retry of `blocklist remove` or `replace` undid later takedowns: after 128 other commands, the
  leader's death, or one S3 500.
- **Cause:** Only the table held request ids, the last 128, and a blocklist record that reached only the store was
  committed under another id.
- **Fix:** Each record in the store holds the hashes of the latest request ids beside their effect. Before one leaves
  the record, it is written to a log of the last 100,000, which each term reads. The blocklist and the table each have
  one.
- **Cost:** Up to 600 bytes in a blocklist record, and up to 1 MB written once in 64 blocklist changes or 128 other
  commands. Keeping ids in the table for a period was rejected, because every node receives every table.
- **Test:** `tests/test_command_retries.py`, `ReceiptLogTest`.
