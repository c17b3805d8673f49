# Ingesting from Kafka

## Problem

Changes reach many shops as a Kafka topic. A consumer gets each message at least once, and changes are not idempotent: an `update`
of an absent item does nothing, but takes effect if it is repeated after the item's creation. A repetition can also overwrite a later write.

## Offsets

A partition is a producer, and a batch's sequence is its last offset plus 1, so the offset is durable in the same log entry as the changes.

| Option | Outcome |
|---|---|
| The sequence alone | Not enough. A paused consumer and its successor cut different batches, such as offsets 10-14 and 10-19. Both sequences increase, so 10-14 apply twice. |
| One request for each message | Correct, but a producer has one request in flight, and the log takes at most 50 entries a second. |
| Batches that end at fixed offsets | A quiet partition would wait for its batch to fill. |
| `if_last_sequence`, a compare-and-set in the leader (chosen) | The loser of a race learns the last sequence, and drops what is below it. It also shows a restored store: the sequence is lower than expected, and the consumer seeks back. |

Only the last was built. `test_overlapping_batch_of_another_consumer_is_not_applied_again` has the race.

## Probes in a batch

A batch carries each distinct set of probes, so encoders whose outputs differ in the last bits still share a request. A message
without probes must not borrow its neighbour's, so such a pair ends the batch. If the leader refuses a batch, each message is validated by a
request that cannot apply, and the refused ones are emptied. That takes no log entry for each invalid message. A cluster without an active version
refuses with the same code as wrong probes do, so a message is blamed only if an empty request succeeds between two refusals.

## Threads

Each partition has a thread and its own librdkafka queue. Partitions thus share log entries, a blocked write fills only its queue, and the main
thread keeps polling, so that backpressure causes no rebalance.

## The default group

A fixed default would let a staging cluster take half of production's partitions, without any error. The default therefore contains the cluster's id.

## Cost

One run against the mock cluster, with three partitions and a directory store, on a 32-core machine with a load average above 100. CPU is the consumer's.

| Messages | Time | CPU |
|---|---|---|
| 120,000 with one price | 2.7 s | 0.72 s |
| 3,600 with one vector of 16 values, and its 8 probes | 0.22 s | 0.20 s |
| 3 with 50,000 prices each | 0.95 s | 0.91 s |
| 3,600 that lack their probes | 8.4 s | 2.6 s |

A refused message takes three calls. A message's probes are 8 times its vector, so producers should put many changes in a message.
