// Predicts a rollout by running the planner on a cluster in which every wave succeeds.

#pragma once

#include "common/status.h"
#include "controller/planner/placement.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// `placement` has a staged version and no previous one. Fills the waves and the nodes of the plan,
// or fails with RESOURCE_EXHAUSTED and the shortfall. Suspect nodes are assumed to return only if
// the rollout needs them, and lost nodes never.
absl::StatusOr<v1::RolloutPlan> PredictRollout(const Placement& placement);

// Returns the lowest capacity with one node down, before the rollout and in its waves.
double GetLowestCapacityQps(const v1::RolloutPlan& plan);

// Returns false if a wave lowers the capacity with one node down below the peak.
bool CarriesPeak(const v1::RolloutPlan& plan);

}  // namespace lockstep::controller
