// Conversions between the table's assignments and the planner's model.

#pragma once

#include "controller/core/draft.h"
#include "controller/planner/placement.h"

namespace lockstep::controller {

// Node i of the placement is node i of the table.
Placement ReadPlacement(const Draft& draft);

// Assigns the replicas of `placement`, and starts to drain the assignments that it lacks.
void WritePlacement(const Placement& placement, Draft& draft);

}  // namespace lockstep::controller
