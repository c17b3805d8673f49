# The Kafka consumer skipped messages without an error

Found by a tester of the connectors: after a topic was recreated, after a restore from before a partition's first
message, and when two clusters shared a group.

**Cause.** An offset was a bare number under the names of the group and the topic. A partition that the cluster did not
know started at the group's committed offset, whoever had committed it.

**Fix.** The log stores the identity of the last consumed record, and Kafka's commit stores the cluster's id and its
first offset. [kafka-offset-identity.md](kafka-offset-identity.md) has the design.

**Cost.** Each assignment fetches one applied message again. An idle partition reads its sequence every 5 s, and each
consumer reads the group's offsets every 5 s. A partition's first write waits for a commit.

**Tests.** In tests/test_ingest_kafka.py: `test_recreated_topic_ends_the_consumer`,
`test_consumer_verifies_the_topic_again_after_a_connection_failure`, `test_offsets_without_an_identity_stay_valid`,
`test_group_of_another_cluster_is_refused`, `test_consumer_of_another_cluster_that_commits_no_owner_is_detected` and
`test_restore_from_before_the_first_message_repeats_the_partition`.
