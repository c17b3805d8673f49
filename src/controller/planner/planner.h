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
  // A live node copies the segments of later waves to its disk, so no replica is trimmed for them.
  bool prefetching = false;
  // A node that has long been the only one that loads. No wave waits for it.
  std::optional<NodeIndex> lagging_node;

  bool operator==(const PlanConditions&) const = default;
};

struct PlanResult {
  // The planner has nothing to start, and no wave is in progress. The staged version need not wait
  // for the lagging node if it can carry the peak without it.
  bool settled = false;
  // What the staged version lacks to reach min_replicas. Staging then waits and trims nothing.
  Shortfall shortfall;
};

// The first part of PlanNextWave: releases the replicas that nothing needs, and restores
// min_replicas of the versions in use. Returns whether it released any.
bool RepairReplicas(Placement& placement, bool frozen);

// Advances `placement` by at most one wave. Repairs start at once; any other wave starts when the
// one before it has finished.
PlanResult PlanNextWave(Placement& placement, const PlanConditions& conditions);

// PlanNextWave with a memory of its last fixed point. Every report triggers a decision, and the
// search that proves a shortfall takes about 100 ms. Not thread-safe.
class CachingPlanner {
 public:
  PlanResult PlanNextWave(Placement& placement, const PlanConditions& conditions);

 private:
  std::optional<Placement> placement_;
  PlanConditions conditions_;
  PlanResult result_;
};

// Returns what the goal version lacks to have `replica_count` held replicas of every segment.
Shortfall MeasureShortfall(const Placement& placement, uint32_t replica_count);

}  // namespace lockstep::controller
