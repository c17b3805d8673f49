# The order of a merge

**Problem.** After a restore from a backup, the log can have forks: entries that only a returning server holds. `restore` appended a fork's
changes and then the log's own again, so "the store's log is later" was the whole order. Testers broke that in five ways. A rewound producer's
replay counted as later than its own lost successors. A second merge took the first one's copies for new writes. After two restores of one
backup the store held the *older* fork. A lost write replaced a newer export. A checkpoint's whole blocklist counted as newly added.

**Decision.** Every change has an *origin*, which no merge or checkpoint alters: its entry's term and position, and the start time of that
term. Origins are totally ordered. For each item with a lost change, a merge appends the changes of both logs in that order. The result is
a function of the set of changes, so neither the order in which servers return nor the number of restores matters.

## What orders two forks

| Option | Why not |
|---|---|
| The store's log is later | The store may have been restored again, or extended by the older fork first. |
| A generation number | Two clusters that start from one backup choose the same number. |
| The tree of forks, depth first | It needs almost no clock. But fork A can be lost, B lost, and A recovered and continued; B then lies between A's halves. |
| Each entry's time | A lost leader whose clock was a minute ahead beats the first minute of the restored cluster. |
| **The start time of each entry's term** | Chosen. |

A term starts at least 1 ms after the entry before it, so the lost rest of the backup's own term precedes the restored cluster whatever
the clocks say. Clocks decide only between terms that both started after the backup, and must then differ by less than the time between the starts.

## Repetitions

A change carries 8 bytes that identify its write: a hash of producer, sequence and digest. Kafka batches differently in each replay, so
its requests list their messages, and its changes carry a hash of the producer and the offset. A write that both logs have counts once, at
the earlier origin. Matching by content alone was rejected, since a price that returns to an earlier value looks like a repetition.

The fork's checkpoint may have dropped every change of the first write. It is then recognized by the producer's records: always for
Kafka, where any higher offset proves it, and otherwise among the first and the last 1,023 writes. The first version took every other write for a new one.
A review showed that this loses writes: an unrecognized early repetition outranked the lost successor of a recognized one, whose sequence the merge
then passed. So a change also carries a hash of its producer, and a write that cannot be compared is a repetition if a later one of its producer is.
The rest are new writes, and `restore` names the items in which they replace another producer's change.
Listing every write in the checkpoint's parts was rejected: a leader of the previous release ends a run at a part without changes.

A producer gets the records of the log in which its last write is later. If it has reused a sequence for other changes, that is the
restored log, and its sequence is not raised. Nor is it raised if a change is left out.

The first design compacted the merged changes. That drops a write which only a repetition replaces, although a further fork may reveal the
repetition, and the result then depends on the order of the servers. The merge now compacts only within one origin.

A checkpoint did the same to a write that a repetition replaces. It now
[compacts each producer's changes apart](bug-checkpoint-dropped-what-a-replay-replaced.md).

## Exports

A version replays every change after its export position, so an appended change would replace a newer export's value. The first design left
out every change that precedes the newest retained export, which lost it for other aliases, other shards and rollbacks.

Each merged change now has an *order position*: its own position if the log has its entry, and otherwise the start of the log's first later
term. A replica applies it only if its export of the item precedes that. Compaction keeps a change whose order position is above that of the
change that replaces it; a replica that replays would otherwise differ from one that has followed. A rollout still refuses an export from
between the newest retained one and the merge, since `restore` has not named what that export lacks.

The changes apply to the item's current state. That is exact unless an update has created the item, since earlier updates then find it.
Such an update carries the position of the item's last creation or deletion, from which a replica decides whether the item existed. Appending
a deletion first would lose the fields that only the export has.

## Memory

The first merge parsed both logs into maps, at up to 30 times their size. A checkpoint's runs are sorted by id, so the merge now reads both
logs item by item, three times: to index the writes, to find replays, and to append. It holds the serialized entries after each checkpoint,
one index entry for each write, and the list of omissions. For a fork of a million tag updates, none of them in a checkpoint, the leader's peak
fell from 982 to 243 MiB, in one run of each.

## Takedowns and aliases

A checkpoint keeps the origin of each blocked id, and of the 200,000 ids that were unblocked last. The later change of an id wins. Beyond
that bound, a log that has seen an id's takedown and lacks the id has unblocked it. `replace` unblocks only the ids that it saw.
The routing table has the order of each alias's last change, and each alias is restored alone.

## Entries without origins

Terms of 0.4.0 have no start time, so each entry's own time orders them. Their changes identify no write, so only a Kafka replay by the new
consumer is recognized. Any other replay is a later write, and its producer's sequence is not raised. An id of such a checkpoint has the origin of the
checkpoint's last takedown, unless the store still has the entries.

## Cost

16 bytes for each change of a named producer in a checkpoint, and about 15 for Kafka's. One byte for each blocked id, and about 25 for each takedown.
These are counted from the encoding. `MergeModelTest` compares random histories with a model.
