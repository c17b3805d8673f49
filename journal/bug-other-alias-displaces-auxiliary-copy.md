# A rollout of another alias displaced a needed auxiliary copy

Found by a tester of the fixes. A slow set carried the load of one alias only with its auxiliary copy. The gate refused a
rollout of that alias, but admitted one of the same size under a second alias. 70 to 89% of the queries then failed.

**Cause.** The gate counted only the auxiliary replicas of the rollout's own alias. It also took the capacity and the peak
from the plan, which has neither for an alias without an active version.

**Fix.** The gate repeats the check for the active version of each other alias, with that alias's capacity.

**Rerun.** The rollout was refused, and 0 of 4,362 queries failed afterwards.

**Cost.** Such a rollout needs more memory or `--force`. The peak is that of the whole cluster, as elsewhere in the gate.

**Test.** `AuxiliaryReplicasTest.RolloutOfAnotherAliasMayNotDisplaceTheCopyThatCarriesThePeak`.
