# A rollout at 40% load shed queries (O2)

**Found by** a tester of release 0.2.0. Queries were shed after the activation, and the capacity gate rejected a version
of equal cost.

**Causes.** The planner rationed memory without regard to capacity. Nodes timed single segments, and not the merged
lists that clients search.

**Fix.** The [planner](planner.md) predicts each wave's capacity and chooses its order by it. Nodes time the merged
lists.

**Cost.** A rollout that cannot carry the peak is refused.

**Tests.** `CapacityTest` and `test_capacity_gate_accepts_an_equal_version_and_rejects_a_costlier_one`.
