# The content gate beside writes

An export must be compared with the catalog at its position, which is the active version plus part of the log. Three facts make that hard. The gate runs in the
leader, and the log can change millions of items. An export may include changes after its position. And a checkpoint drops a value that a later change replaces, so the
state at an old position is not always known.

## Options

| Option | Result |
|---|---|
| Exempt every written item | The earlier design. It checks nothing after a resynchronization ([the bug](bug-writes-switch-off-content-gate.md)). |
| Apply the whole log to both versions | Exact for what is served, but later writes dilute every share: with 30% of a shuffled field rewritten, the rest passes. Not built. |
| Correct the stored counts from the 256 sampled ids per shard | It needs no segment. But the counts are exact and the correction is not, so an attribute that writes really removed would remain in the expectation. Not built. |
| Apply the log up to the position, and remove from both sides what later changes replace | Chosen. |

The chosen option solves the last two problems at once: whatever an export may have caught, and whatever a checkpoint has dropped, is replaced by a later change.

Positions are per item, as on nodes: that of the segment with its row, of the refresh that dropped it, or of its hash shard. Pending items count as items, so an export
that could not hold them has not lost them, and the count of missing vectors decides their activation.

## Memory

The leader keeps the changes of the written items without their vectors, up to 64 MiB. Beyond that it halves a limit on the ids' sampling hashes. Both versions are then
recounted over the same ids, so an intact export has exactly the expected counts, and sampling cannot refuse it. Vectors are kept only for the ids of the two versions'
vector samples and best hits.

With 3M items in 16 shards, three tags each and a written price on every item, the sample was one id in 16. A whole `rollout --dry-run`, in two runs on a loaded
machine, took 4.0 and 6.0 s, 5.1 and 7.8 CPU-seconds of the leader, and 220 and 180 MiB above its earlier size. The estimate for an export of half of the items was 50.1%.

## Wrong guesses

- An update with `create_if_absent` after the position was first applied to both sides. That refused an export older than the active version, which rightly lacked the
  items that such updates created. Such an item is now skipped unless it is known to have existed.
- The space check first judged written and unwritten pairs only together. Written vectors of another model then outvoted the rest. It now judges both sets.

## Two gaps without a fix

- **Another model in exactly the rows that writes edited or created.** The base knows neither vector, so only the written vectors can show a rotation. They do not show
  which side is wrong: a refresh that repairs writes of the wrong model gives the same pairs. A check would refuse that repair too. Probes tell the two apart.
  The check that was considered, and not built, pairs each sampled row with its written vector, drops the rows that equal the base's, and calls
  `HasPairsFromAnotherModel`. Taking the closer of both references, as the space check does, would give half of the rotated rows the unrelated one.
- **A write of one tag column, replayed on a version with a further column.** A segment does not record the column of a tag without a prefix, so the replay cannot keep
  it. The change could record its columns, but that would only let the gate refuse an intact export. A fix needs the column in tag files, segments and changes.
