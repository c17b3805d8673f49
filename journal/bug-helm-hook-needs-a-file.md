# Every `helm upgrade` fails once the status exceeds 64 KiB

**Found by** a tester of the operator's tools, on 256 shards with 3 replicas. The chart also lacked a disruption budget
for the Kafka consumer, although the manual promises one for each component.

**Cause.** The hook passed `status --json` to `jq` as a here-string. Bash writes one above the pipe's capacity to a
temporary file, and the hook's file system is read-only.

**Fix.** A pipe, and a budget for the consumer if it runs.

**Tests.** `test_hook_reads_a_large_status_without_writing_a_file` and `test_each_workload_has_a_disruption_budget`.
