# A checkpoint dropped a write that only a replay had replaced

**Found by** `MergeModelTest`, which skipped the case. After a restore, a producer's replay overwrote another writer's new value. A
checkpoint and `gc` followed, and then a server returned with the lost entries. The item kept the replaying producer's value.

**Cause.** The replay looked like a new write until the server returned, and by then the other value existed nowhere.

**Fix.** In a checkpoint, a change is replaced only by one of its own producer, or by one without a producer, which cannot be a
repetition. A replay on a node still compacts fully, so its memory does not grow. The merge no longer reads old entries.

**Cost.** A field that several producers write has up to four values in a checkpoint, until an export lets `gc` drop them. Without a
bound, each run of a job with a new producer id would add a copy of the catalog. Beyond three producers, the checkpoint marks the
item, and a merge that finds a repetition of it names the item.

**A replay that cannot be recognized.** A log keeps the digests of a producer's first and last 1,023 writes. If its checkpoint has also
dropped all changes of write 3, that log is the same whatever write 3 was. A repetition of it and a new write under its sequence then
need opposite merges of equal inputs. Keeping every digest would make a checkpoint grow with the number of writes: 17 writes a second
at 12 bytes are 18 MB a day for each producer, without an end unless exports follow. Such a write stays new, because taking it for a repetition could
drop it. `restore` now names each item in which it replaces another producer's change, warns of the producer, and exits with 1.

**Tests.** `LogRestoreTest.WriteThatARepetitionHasReplacedReturnsAfterGc`, `WriteThatTheRepetitionsOfManyProducersHaveReplacedIsNamed`,
`LongReplayTest.WriteThatCannotBeComparedNamesTheItemOfAnotherProducer`, and `MergeModelTest`, which now skips nothing.
