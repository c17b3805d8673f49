// Predicts the query rate that a placement can carry. See journal/planner.md.

#pragma once

#include "controller/planner/placement.h"

namespace lockstep::controller {

// Returns the queries per second that the warm replicas of a version can answer with one node down:
// a node that is missing now, or else the one whose loss costs most. `role` selects the version.
// All nodes count as equally fast, so that a choice between placements is stable.
double PredictCapacity(const Placement& placement, bool PlacementSegment::* role);

struct MeasuredCapacity {
  // With the nodes that are live now.
  double full_qps = 0;
  // As PredictCapacity. A host that is far below its nominal speed counts as that failure.
  double node_down_qps = 0;
};

// Like PredictCapacity, but with each node's own speed and merged lists, so the result changes with
// measurements.
MeasuredCapacity PredictMeasuredCapacity(const Placement& placement, bool PlacementSegment::* role);

}  // namespace lockstep::controller
