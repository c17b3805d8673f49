# Nothing refused a rollout that could not carry the peak with one node down (O9)

**Found by** a benchmark of the replica layout: one failure during a rollout left 0.47 to 0.51 of the capacity (P13).

**Cause.** The planner knew memory and replica counts, but not the load.

**Fix.** It predicts the capacity of each wave with one node down, takes the order that carries more, and refuses a rollout that
would fall below the last day's peak. [The planner's entry](planner.md) has the measurements.

**Cost.** Such a rollout needs more cores, more memory or `--force`.

**Test.** `CapacityTest.RefusesWhatCannotCarryThePeakUnlessForcedOrThePeakHasPassed`, and the others of its file.
