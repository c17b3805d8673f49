# One lost part of a withdrawn upsert's log blocks `gc` (open)

- **Found by:** a tester of the guards against undoing upserts.
- **Symptom:** `gc` fails with "the cluster may use another store" for as long as the table lists the log.
- **Cause:** The controller omits a log whose head is lost from its references, but not a lost part.
- **Attempt:** Asking the store for each part would put thousands of sequential requests into one call on a large catalog,
  so it was dropped. Next: mark such references as optional in the response, and let `gc` skip their check.
- **Test:** `test_gc_ignores_a_lost_part_of_a_withdrawn_log`, an expected failure.
