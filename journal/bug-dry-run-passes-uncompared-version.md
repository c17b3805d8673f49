# `rollout --dry-run` passed a version that could not be compared

- **Found by:** a tester who checked recorded histories.
- **Symptom:** If the store lacked a blob of the active version, the dry run of a truncated version exited with 0. The
  rollout was refused.
- **Cause:** The command always planned with `accept_content_change`, and judged the listed checks itself. There were none.
- **Fix:** It plans with the given options and returns the controller's verdict. After a refusal it plans again, only to
  print the comparison.
- **Cost:** A refused dry run validates twice.
- **Test:** `test_a_new_version_can_become_active`.
