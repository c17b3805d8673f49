# Every node reads all of a large write

**Found by** a run on separate machines with 24 servers, 45M items and 10,000 changes a second. A write of 1.9M vectors (0.95 GiB) was stored after about 90 s. The client's
timeout of two minutes then passed without an acknowledgement, which it reported as "may have been applied". No query failed. But 31 s later, when the run ended, no node had the
entry, and the staleness was still rising. Whether the items then appeared was not seen.

**Cause,** by reading. A node needs an eighth of the entry, but fetches all of it: 24 GiB in all, from five store hosts of two cores. Later entries wait behind it.

**Open.** No fix was tried, and it has no test. Entries would need parts by shard, or nodes would have to pass them on.
