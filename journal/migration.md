# Converting old stores instead of serving them

## Problem

Release 0.3.0 served manifests of three formats, deltas and shards of cells, and ran beside processes of the release before
it. `test_upgrade.py` had 21 tests, most of them about upserts that one release recorded and the other did not. The change
log has no counterpart in the old release, so a mixed cluster would lose writes. Users still need their versions, their
blocklist and their epoch.

## Options

| Question | Option | Result |
|---|---|---|
| Where to write | In place, in `blobs/` and `versions/` | The old `gc` cannot parse a new manifest, and would take new blobs for orphans |
| | New prefixes, copying the segments (chosen) | Twice the space until the old directories are deleted; neither cluster can damage the other |
| Upserts | Replay them into the log | Every version would get them, including the bases that never had them; and a delta does not say which fields changed |
| | Fold the deltas into the segments (chosen) | Each version keeps exactly its items. Each stored upsert costs a whole version |
| Index | Rebuild everything | One code path, at the cost of a build for each version |
| | Copy or re-encode with the stored quantizer (chosen) | About 100 times as fast; only cells and older quantizers are trained again |
| Epoch | Skip ahead, as recoveries did | A client that has reached the new cluster sends a `min_epoch` that the old one cannot meet |
| | Keep it (chosen) | The items are the same, so clients can use both clusters |

Only the choices were built. One million items of dimension 128 in 48 `ivf` shards, in a directory store; one run each, on
32 cores with a load average above 40:

| Step | Wall time | CPU time | New objects |
|---|---|---|---|
| Build with 0.3.0 | 73 s | 553 s | |
| `migrate`, hashed shards | 0.9 s | 1.6 s | 531 MB |
| `migrate`, an upsert of 3% of those items (17 MiB of deltas) | 0.7 s | 3.4 s | 515 MB |
| `migrate`, shards of cells, which are rebuilt | 91 s | 567 s | |

The third row is why the manual tells users to run the old `gc` first: a day of upserts is hundreds of whole versions.

## Upserts as writes

Folding alone lost data: `rollback --from` an upsert returned its deleted items. The objection to a replay, that a delta does
not say which fields changed, overlooked the upsert log of 0.3.0, which names every changed id and field, and survives both
merges and the old `gc`. `migrate` now also appends those fields as changes.

| Question | Option | Result |
|---|---|---|
| Values | Those of each upsert, in order | Needs every intermediate version, which the old `gc` deletes |
| | Those of the active version (chosen) | Right for every older version, so no version's age has to be guessed |
| Positions | By activation order | The history is short, and deleted manifests break the chain of bases |
| | The end for the active version and its upserts, else 0 (chosen) | A position only saves the replay's memory; answers do not depend on it |
| Vectors of an earlier space | Only the active version's | The rollback target loses the items that its own upserts wrote |
| | Those of that space's last upsert, then `add_vector` (chosen) | Each space keeps its latest vector |

A later run sets every logged field again, which also withdraws an upsert that the old cluster has rolled back since.

## Repeating it

The old cluster keeps running, so its state may change after a run. The first design refused every second run that found a
change, which made a long first run useless. Appending the change unconditionally is wrong too, because a running leader
is the log's only writer. So the entry of `migrate` carries a receipt derived from its position. While the last entry has
that receipt, no leader has appended, and a run may append the newer state. Afterwards it only reports what is missing.
The same receipt identifies the entry if a run is killed before it has stored its record.

Converted versions have a log position, instead of being listed as accepted in the first entry. A version that a later run
converts could not be added to that list, and would be refused after the first write.

## Wrong guesses

- Without the comparison of sampled vectors, a split build whose sample had no ids accepted a worker with another model's
  vectors, which 0.3.0 refused. Refusing every such worker would have broken the documented steps. It now needs probes or
  one unchanged vector of the sample. Only probes find a file that mixes two models.
- A refresh of assigned shards cannot raise the position of absent ids: an item that a write created may be assigned to a
  shard that was not exported. It records only the ids that it removes.
- A position alone does not identify a log. With two cluster names in one store, the other cluster would have skipped its
  own writes up to that number, so the manifest records the cluster's id.
