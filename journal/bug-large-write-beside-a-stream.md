# A write above 256 MiB is refused beside a stream

**Found by** the run of 20 minutes on separate machines. Beside 10,000 changes a second, a write of 1.9M vectors (0.95 GiB) uploaded its parts for 56 s, and
then failed with "the leader's queue of writes is full". Nothing was applied.

**Cause.** The leader queues 256 MiB of writes, and took a larger one only into an empty queue. Beside a stream the queue is hardly ever empty.

**Fix.** The largest write does not count against the limit. It is in the leader's memory before it reaches the queue anyway. Small writes are
therefore also accepted while a large one waits. A second write above the limit is still refused until the first has left the queue.

**Test.** `LogWriterTest.WriteAboveTheQueueLimitIsAcceptedBesideSmallOnes`.
