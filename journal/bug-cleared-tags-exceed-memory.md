# Clearing tags exceeded the memory limit

Found by a tester of the change that stores a row's tags as a difference.

**How it showed.** One write of 60 KiB replaced the tags of 1,000 items that had 1,000 each. Both nodes went to 49.6 MiB under a limit of 24, refused all writes, and could not replay the write after a restart.

**Cause.** The difference named every removed tag, while admission counts a mean item. The earlier form stored only the new list.

**Fix.** A row that has lost over half of its stored tags lists all of its tags instead, with a flag that the stored ones do not count. A list thus never has more entries than its row has tags.

**Cost.** One byte for each changed row. A filter evaluates its clauses again for each word of 64 rows that has such a list.

**Tests.** `LiveShardTest.ClearedTagsTakeNoMemory`, and `LiveShardModelTest` for the answers.
