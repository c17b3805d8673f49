# The gate admitted a rollout that displaced a needed auxiliary copy

Found by a tester of placement. With memory for two versions, a slow set carried its load only with its auxiliary copy.
A rollout was admitted and took the copy's memory, and 79 to 87% of the queries then failed during the retention.

**Cause.** A wave that keeps 90% of the present capacity is admitted even below the peak. The present capacity omits
auxiliary replicas, so the waves seemed to change nothing.

**Fix.** That exception does not apply to a version without shared segments whose plan needs the memory of a serving copy
of the active version. A refresh keeps the exception: it displaces the copy for a shorter time, and a refusal would let
the catalog go stale for as long as a host is slow. It can still overload such a set while it runs.

A first version compared the peak with the capacity of all nodes. That was predicted at 276 to 354 QPS for a peak of 308,
so the refusal was left to chance. It now uses the capacity with one node down, as the rest of the gate does.

**Rerun.** The rollout was refused, and no query failed afterwards.

**Cost.** Such a rollout needs more memory or `--force`.

**Test.** `AuxiliaryReplicasTest.RolloutMayNotDisplaceTheCopyThatCarriesThePeak`.
