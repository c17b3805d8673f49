# Pinning a query to one log position

## Problem

With the change log, a version is no longer one state. Nodes apply entries at different times, so sub-queries that read
"the newest state" would mix positions: an atomic write that moves a price in two shards would be half visible, and a
second round or a fetch could see other rows than the first. The router must name one entry, (position, term), that
enough replicas can answer at, without a round trip per query and without clocks.

## Design

Every reply frame carries the node's log end, and a node sends a frame when that changes. `PositionTracker` takes, per
shard, the position that `--min-replicas` replicas have, and the lowest of those over the shards. The result is cached
per version, so a query costs two comparisons of revision counters. `SharedPins` holds the highest pin of any thread.

## Options considered

These were decided by reasoning and by the unit tests of `pinning_test.cc`; none was benchmarked against another.

- **The end of the router's own copy of the log.** It needs no reports, but the router can be ahead of a node, so every
  write would make some queries wait or fail over.
- **The lowest position of all replicas.** Any replica can then answer, which keeps the load even. But one paused
  replica holds back every answer until it is declared down, which takes a second. Waiting for `--min-replicas` and
  passing over those that lag by 200 ms bounds that. The cost: just after an entry, only the replicas that have it get
  queries. With many whole copies and constant writes that skews the load; it has not been measured.
- **A lag of 300 ms.** A request with the default timeout waits 250 ms for its `min_log_position`. With one of two
  replicas paused it would fail just before the router moved on. Hence 200 ms.
- **Sharing the nodes' reports between threads.** Every frame would write shared memory. Only the pin is shared. A thread
  that has not yet seen the reports behind it sends to a replica anyway; a refusal is an ordinary failover.
- **One pin for all versions.** A staged version on slower nodes would chase the active one's position. Each version has
  its own, and the active version also inherits that of its predecessor, so an activation does not go back.
- **Restarting the whole call** when a position is no longer kept. A batch of 10,000 requests would never finish. Only
  the one query restarts, and only after a report has changed, so it cannot spin.

## What I got wrong at first

- I announced only the positions of long queries to the nodes. If a shard's only replica lags by more than the 5 s that
  nodes keep, the other shards drop the pinned state, and no position is common to all. A pin that a lagging shard holds
  back is now announced too. That trades node memory for availability; a full node makes the leader refuse writes.
- I deleted the rule for a process without an epoch at a missing node's address, as code for mixed releases. It also
  covers a node of a new cluster, whose log end would have raised the pin to an entry that no real replica has.
- `WaitUntilVisible` first only compared pins. A version whose replicas are all unreachable has no pin, so it would
  either block every writer or later answer below the position. The router now records the position as a lower bound of
  all later queries, and skips such a version.

## Takedowns

A node that answers at position P has applied every takedown up to P. So the router checks a response against its own
list only if that list is newer than P. The common case costs one comparison, and a router with an old list no longer
hides an item that was unblocked. This replaced the sequence numbers, removal counts, terms, fingerprints, contact
timeouts and response guards of [takedowns](bug-takedown-during-batch.md).

The list itself was rebuilt for each takedown. It is now a hash set of 4,096 shared leaves, of which a takedown copies
those that it touches. The Bloom filter in front of the integer ids is shared by successive lists: ids are only added
to it, which can only cause false positives, and it is rebuilt when it has grown by half. A base with a delta that is
merged from time to time would have doubled the memory at each merge.

The first leaves were hash sets of `std::string`. A takedown of 110,000 strings touches every leaf, and the router
aborted under a limit of 256 MiB before the list reached 990,000. With the strings of a leaf packed into one buffer, the
router peaks at 169 to 173 MiB over four runs of `test_large_list_of_strings_makes_no_takedown_costly`, and a takedown
of one id costs it 1 to 5 ms of CPU, where it cost 1 s. A router that starts with that list still peaked at 273 and
361 MiB in two runs, while the log's reader holds the entries, their union and a `Takedown` of it, all parsed.

## Waiting for all replicas

The first choice above was wrong under constant writes. A thread knows a node's position only from its last frame, which is 15 to 50 ms old, and entries
come about as often. So the third replica of a shard usually seemed to lack the pin, got no frame, and stayed unknown. A thread whose sibling had raised the pin could
exclude all three, and a hedge then preferred the late node to an excluded one. This follows from the code; its share of the [misses](noisy-hosts.md) was not measured.

The pin now waits for every replica that is not down and does not lag, and the lag is 150 ms instead of 200, since any paused node now costs a read of a new write that wait once.
The choice of replicas avoids only a node that has lagged, until it has the pin. Answers are staler by the slowest replica's report, at most 150 ms.

Not built: keeping the old pin and assuming that a node with an old report has it. A slow replica would then refuse frames all the time.
