# Every process parsed a whole entry twice, and a checkpoint held all its changes

Found by a tester of the system's limits. One price file of 61 MiB killed every server with 2 GiB to spare, and a slow
checkpoint took the leader past 4 GiB.

**Cause.** A parsed price change takes about 1 KB, against 30 bytes stored. `Entry` held the parsed message, the disk
copy decoded it again, 32 entries of any size were read at once, and a checkpoint sorted all new changes as messages.

**Fix.** `Entry` keeps its bytes and a header, and is shared by the subscriber, the tail and the disk copy. Changes are
parsed one at a time, and never by a router. Entries above 2 MiB are read one at a time, and pass between processes in
ranges of 8 MiB. Their reads use 32 lasting threads instead of one each. A checkpoint sorts 96 MiB at a time, into
temporary runs in the store, and merges those. Keeping each batch as a run of the checkpoint was rejected, because the
merges would rewrite a large entry about five times, and leave all of that to `gc`.

**Cost.** The leader parses its own entry once more. A checkpoint of more than 96 MiB is written twice.

**Test.** `EntryTest` and `CheckpointWriterTest`.
