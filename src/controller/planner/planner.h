// Decides which replicas to add and remove next. Pure and deterministic.

#pragma once

#include <cstdint>
#include <optional>

#include "controller/planner/placement.h"

namespace lockstep::controller {

// Replicas for which the planner found no free memory.
struct Shortfall {
  uint32_t replica_count = 0;
  uint64_t size_bytes = 0;
};

struct PlanConditions {
  // Nodes are missing in more than one zone: remove nothing, and only repair.
  bool frozen = false;
  // A live node still holds the memory of a removed replica.
  bool unloading = false;
};

struct PlanResult {
  // No wave is in progress, and the planner has nothing to start.
  bool settled = false;
  // What the next version lacks to reach min_replicas. Staging then waits and trims nothing.
  Shortfall shortfall;
};

// Advances `placement` by at most one wave. Repairs start at once; any other wave starts when the
// one before it has finished.
PlanResult PlanNextWave(Placement& placement, const PlanConditions& conditions);

// PlanNextWave with a memory of its last fixed point. Every report triggers a decision, and the
// search that proves a shortfall takes about 100 ms. Not thread-safe.
class CachingPlanner {
 public:
  PlanResult PlanNextWave(Placement& placement, const PlanConditions& conditions);

 private:
  std::optional<Placement> settled_placement_;
  Shortfall shortfall_;
};

// Returns what the goal version lacks to have `replica_count` held replicas of every segment.
Shortfall MeasureShortfall(const Placement& placement, uint32_t replica_count);

}  // namespace lockstep::controller
