// Predicts the query rate that a placement can carry. See journal/planner.md.

#pragma once

#include "controller/planner/placement.h"

namespace lockstep::controller {

// Returns the queries per second that the warm replicas of a version can answer with one node down:
// a node that is missing now, or else the one whose loss costs most. `role` selects the version.
double PredictCapacity(const Placement& placement, bool PlacementSegment::* role);

}  // namespace lockstep::controller
