# Stalled hosts made routers shed queries far below the capacity (P8)

**Found by** the runs at full size. The power loss of a zone during staging failed 13,396 queries at a fifth of the saturation
rate, and hosts that stalled for 50 to 100 ms shed 0.03% beside 92 idle cores.

**Cause.** Admission control took every long queue for an overload. A stalled host has a queue at any load, so each stall lowered the
limit on queries in flight, and nothing raised it as fast. The nodes then idled between their stalls, the deferred calls
became a lasting backlog, and each further stall renewed the shedding. With three replicas, hedges hide most stalls. With two and a lost zone, every
query needs eight sole replicas, and meets the stalls of all.

The run's errors were not kept, so this cause is inferred from the reproductions below. The wrong guesses were windows that count sub-queries to dead
nodes, the log's pin, and the clients' failover: 24 real servers at two replicas failed no query for the 20 s in which a zone and the leader were paused.
They shed 113 when that zone restarted on the survivors' cores. Two repetitions with the fix, on five cores of a much busier machine, also failed
none during the pause. They shed about 550 and 600 at the restart, and the second also 580 before any fault, so that setup cannot judge the restart.

**Fix.** [The target delay follows the excess of arrivals over completions](admission-control.md#a-stall-is-not-an-overload), and is up to 200 ms without one.

| Failed queries | Before | After |
|---|---|---|
| Eight sole replicas at 20% load, four of which stall for 50 to 100 ms in a quarter of the time; virtual time | 26% | 0 |
| The same at 40% load | 46% | 0 |
| `scatter_model "rollout, lost zone"`; without any admission control it fails none | 7.0% | 0 |
| Four real servers with sole replicas and slowed searches, each paused for 50 to 100 ms in a fifth of the time, on a shared machine: 800 QPS, two runs | 0.1%, 4.3% | 0.02%, 0.9% |
| The same at 1,500 QPS, near their saturation; one run | 43% | 8.5% |
| The same without the slowdown at 4,000 QPS; two runs | 1.6%, 2.7% | 0.5%, 0 |

The injected slowdown also multiplies a pause within a search, so the slowed servers stalled for up to 500 ms, and some queries timed out.

**What remains.** A sole replica on a host that is too slow is a real overload. In a rolling restart at two replicas and 20,000 QPS, before this fix, one such host answered only 5,000 to 8,000
sub-queries a second, and half of the queries were shed for 15 s. No router can help there. The zone's loss has not been repeated at full size.

**Cost.** Under an excess of less than 30%, the answered queries wait longer for about 1.5 s. At first they did so
[for as long as the excess lasted](bug-slight-overload-holds-a-queue.md).

**Tests.** `SoleReplicaTest.RepeatedStallsShedNothing` and `SheddingEndsAlthoughStallsContinue`.
