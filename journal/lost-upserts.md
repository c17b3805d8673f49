# Full versions that undo upserts

## Problem

The nightly export is hours old when its version is ready, and upserts run every minute. Its rollout
replaced them with exit status 0, so sold listings returned. So did a refresh from an older export, a
repeated `rollout` of the last full version, and `rollback --past-upserts`.

## How the controller knows

| Option | Outcome |
|---|---|
| Refuse every full version after an upsert | No I/O, but every night needs the override, which is the old default again. |
| Compare publication times | A build starts after its export, so an upsert between the two is missed. Manifests hold no time, so that equal input gives equal bytes. |
| A log position that the user passes to each build | Exact, but a pipeline that omits it is unprotected, or always refused. |
| A complete log of changed ids | 24 upserts of 2% of 45M items are 21.6M ids, 173 MB, in the controller for each comparison. |
| Replay the upserts onto the new version | A new space has no vectors for them, and the replay would overwrite newer rows of the export. |
| A bounded sample of the latest changes, looked up in the candidate (0.2.0) | At most about 90 kB per upsert, and no new input. |

A sample is enough because an export lacks a suffix of the changes. If it lacks a share f of the last
upsert's deletes, 1,024 sampled ids miss that with probability (1 - f)^1024: 0.003% at f = 1%.

Comparing a replaced row with its new value alone would refuse every export that is newer than the last
upsert, and every second run of a model. The sample therefore holds the old value too, per field, and
only that one counts as lost. A vector is stored as 8 sums, and counts as old within a quarter of the
distance that the upsert moved it.

The build of an upsert of 30,000 rows with tags on 1.5M items took 0.33 to 0.43 s with the sample, and 0.30 to 0.41 s
without (three runs each, on a loaded machine). The comparison was not timed at 45M items.

## From a sample to a complete log

The argument for the sample was wrong three times. A refresh lacks the changes of its shards only, and the sampled rows
were all in the first shard. A delete list that repeats 200,000 absent ids crowded out 20 real ones. And a full version
reset the sample, so a delayed export could follow it. Each upsert now logs the old value of everything that it changes.

| Where the old values come from | Outcome |
|---|---|
| The base's segments, at the upsert | 2% of the rows touch 73% of the vector blocks, so every upsert of 45M items reads 11.5 GB. |
| The dead rows of the active version, at the check | Free for the upsert, but merges, refreshes and `gc` destroy them, and each would have to save them. |
| Only new values, and any other value counts as lost | Refuses every export that is newer than the last upsert. |
| A digest per row beside each segment (chosen) | 22 bytes per row, and 4 per attribute: 1 GB for 2% of 45M, and one ranged read per row for a few. |

The digests are named after their segment, and not listed in the manifest, because 0.2.0 refuses an unknown field. That
makes them a cache: those of an older segment are computed on first use.

Checking millions of vectors needs a lower false-positive rate than checking 64. By a volume estimate, a vector that
drifts as far as the upsert moved it lands within a quarter of that distance of the old one, in 8 dimensions, with a
probability near 1e-5; within a tenth, 1e-8. Movements below 1% of the norm are not logged, because re-running a model
gives those. A change in the null space of the 8 sums is missed; the sums stay so that samples of 0.2.0 still count.

Logs are kept for 7 days after their version. Without a limit, every night would read all changes ever made, and an
item could never return to an old price without an upsert. I considered excusing an export that has a later upsert's
changes, but one from before an item was added and deleted again appears to have both.

## Upserts during the staging

The state machine does no I/O, so it cannot compare again at the activation. The table records which
upsert history the version was compared with. If the active one differs at the end of the staging, the
rollout is held and its command fails; `activate` compares again. Rejecting it would discard minutes of
staging. Refusing upserts meanwhile would stop the pipeline for as long.

## Rollbacks

`rollback` withdraws one activation, and undoing that one upsert is its purpose. It now prints the row
counts. `--past-upserts` refuses with the counts, which are in the table, so the override is still one
write and needs no store. Upserts are busy while such a rollback loads from the disks, so none is
acknowledged and then lost. Moving the deleted ids to the blocklist in the same write was rejected: the
sample is not complete, and a listing that returns later would stay hidden.
