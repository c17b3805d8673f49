# An auxiliary copy outlasted its load by 90 s

Found by its author, by reading the fault tests. After each fault they wait up to 120 s until the nodes hold exactly the
bytes of `--replicas` copies. The `catalog` scenario includes an overload, which a starved machine can make uneven.

**Forced** in that scenario, with only one set of mirrors slowed, an overload of 15 s and a reported quota of 0.3 cores.
The set got a copy, and the wait took 97.5 s. Without that quota the set reached a utilization of 0.4 and got none.

**Cause.** The retention of 90 s is for saturation that moves between hosts under a steady load. It also applied once the
load had ended.

**Fix.** A copy is released 5 s after it was last useful if its mirrors would be below 30% without it, and the offered
query rate is below half of its peak since the copy was added. The same wait then took 12.0 s (one run each, on a shared
machine). The scenario's ordinary load is a utilization of 0.03, against the 0.7 that adds a copy.

**A failed attempt** used the utilization alone. Under a constant load, routers sent a slow set's work to its copy, the set
appeared idle, and the copy was released and loaded again, which failed 937 of 2,908 queries.

**Cost.** Bursts that are over 10 s apart, with little load between them, load the copy again each time. A leader that is
elected after the load has ended does not know its peak, and waits 90 s.

**Test.** `AuxiliaryReplicasTest.CopyEndsSoonAfterTheLoad`.
