// Conversions between the table's assignments and the planner's model.

#pragma once

#include "controller/core/table_update.h"
#include "controller/planner/placement.h"

namespace lockstep::controller {

// Node i of the placement is node i of the table.
Placement ReadPlacement(const TableUpdate& update);

// Assigns the replicas of `placement`, and starts to drain the assignments that it lacks.
void WritePlacement(const Placement& placement, TableUpdate& update);

}  // namespace lockstep::controller
