# A rolling restart lost every replica

Found by testers of the system's limits and of the log. Servers at a third to 60% of their index memory were restarted one at a time. None could replay
the changes that it had just held. Each became ready all the same, so the restart went on until no replica was left.

**Causes.**

1. The replay had its own model of memory. It charged every change with the shard's table from rows to tags, although no change read a tag, and with the
   doubling of every shard's buffer. With tags it admitted a few changes between two checks, and took 200 s in place of 1.4.
2. It compacted only once the buffers were too large to copy.
3. It visited a checkpoint's runs oldest first, so it built items that a later run deletes.
4. The controller takes assignments from a node that reports a shortage. The node then had nothing to load, which counted as ready.

**Fix.** A replay measures what each change adds. It predicts only the buffer or the tag table that the next change itself allocates. Under pressure it
compacts after each quarter of the free memory, so a copy of its buffers always fits, and it fails only if one change does not fit after compaction. Runs are
merged by id. `ShortageGate` keeps a starting node unready while a replica that it lost has not been replaced and another node serves the segment.

Staying unready until the node itself has the replica again was rejected: once the controller has placed it elsewhere, only a restart would end that state.

**Cost.** A replayed change of a vector or of tags looks its id up twice. A server that lost replicas also keeps its router out of the load balancer.

**Tests.** `tests/test_replay_memory.py`, `test_replay_stays_within_the_limit`, `ShortageGateTest`.
