# Stalled hosts made routers shed queries far below the capacity (P8)

**Found by** the runs at full size. The power loss of a zone during staging failed 13,396 queries at a fifth of the saturation
rate, and hosts that stalled for 50 to 100 ms shed 0.03% beside 92 idle cores.

**Cause.** Admission control took every long queue for an overload. A stalled host has a queue at any load, so each stall lowered the
limit on queries in flight, and nothing raised it as fast. The nodes then idled between their stalls, the deferred calls
became a lasting backlog, and each further stall renewed the shedding. With three replicas, hedges hide most stalls. With two and a lost zone, every
query needs eight sole replicas, and meets the stalls of all.

The run's errors were not kept, so this cause is inferred from the reproductions below. The wrong guesses were windows that count sub-queries to dead
nodes, the log's pin, and the clients' failover: 24 real servers at two replicas failed no query for the 20 s in which a zone and the leader were paused.
They shed 113 in the two seconds in which that zone's restart took the survivors' cores.

**Fix.** [The target delay follows the excess of arrivals over completions](admission-control.md#a-stall-is-not-an-overload), and is up to 200 ms without one.

| Failed queries | Before | After |
|---|---|---|
| Eight sole replicas at 20% load, four of which stall for 50 to 100 ms in a quarter of the time; virtual time | 26% | 0 |
| The same at 40% load | 46% | 0 |
| `scatter_model "rollout, lost zone"`; without any admission control it fails none | 7.0% | 0 |
| Four real servers with sole replicas and slowed searches, each paused for 50 to 100 ms in a fifth of the time, on a shared machine: 800 QPS, two runs | 0.1%, 4.3% | 0.02%, 0.9% |
| The same at 1,500 QPS, near their saturation; one run | 43% | 8.5% |

The injected slowdown also multiplies a pause within a search, so those servers stalled for up to 500 ms, and some queries timed out.

**Cost.** Under a lasting excess of less than 30%, the answered queries wait longer. At 1.25 times the capacity their median rose from 14 to 43 ms, and their p99 from 35 to 95.

**Tests.** `SoleReplicaTest.RepeatedStallsShedNothing` and `SheddingEndsAlthoughStallsContinue`.
