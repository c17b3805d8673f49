# Which stream a Kafka offset belongs to

## Problem

The cluster's offset means nothing in a recreated topic or in another Kafka cluster. Kafka's committed offset means
nothing to a restored or a second Lockstep cluster. Three scripts showed skipped messages and no error. Only the chosen
options were built; the others were rejected by reading.

## The topic

| Option | Outcome |
|---|---|
| The topic's id | librdkafka 2.0 does not expose it. |
| Kafka's cluster id in the producer id | Misses a recreated topic, and makes stored offsets unknown. |
| A missing committed offset, since deleting a topic deletes its offsets | They also expire after a week without members, and a running consumer commits them again. |
| A digest of the last consumed record's timestamp, key and value, stored with the sequence (chosen) | The consumer fetches from that record. It also detects a truncation, and accepts a copy with equal offsets. |

If retention has removed the record, the Kafka cluster's id must be equal. If compaction has, the committed offset must
exist as well. A sequence without a digest, as an earlier release stored it, is trusted.

A running consumer gets "offset out of range" from a recreated topic, unless it fetched nothing until the topic had
reached its offset. It therefore verifies the record again after a connection error, and after 2 s without a read.

## The cluster

The metadata of each commit has the cluster's id and the offset at which it started. That commit precedes the first
write. If the cluster has no sequence, the partition starts at that first offset, or at the committed offset if there is
no metadata. An evicted producer would look the same, so producers with a state are evicted last.

Another id in any partition's metadata ends the consumer, at its start before it joins the group. A copy of the store
has the same id, and an earlier release commits none. Both show as a committed offset that is ahead of the cluster and
still rises. A `group.protocol.type` for each cluster would let the broker refuse the second one, but also the consumers
of an earlier release during an upgrade.

## What was read in the sources

| Source | Fact |
|---|---|
| Kafka, `GroupCoordinator.handleDeletedPartitions` | Deleting a topic removes its committed offsets. |
| Kafka, `ConsumerGroupCommand.prepareOffsetsToReset` | A reset commits offsets without metadata. |
| librdkafka 2.0.2, `rd_kafka_offsets_store` | It ignores metadata, so the workers commit explicitly. |
| The same, `rd_kafka_offset_reset` and `rd_kafka_toppar_seek` | After an offset error the fetcher stops and cannot seek, so the consumer joins the group again. |
| The same, the message set reader | After a failed checksum it queues an error, and continues with later bytes. |
| The same, the fetch reply handler | The end of a partition is reported at the fetch offset, which is after any markers. |
