// Conversions between the table's assignments and the planner's model.

#pragma once

#include "controller/core/table_update.h"
#include "controller/planner/placement.h"

namespace lockstep::controller {

// Node i of the placement is node i of the table.
// A node's limit excludes the memory that it keeps for changes, and at least `min_reserve_bytes`.
Placement ReadPlacement(const TableUpdate& update, uint64_t min_reserve_bytes = 0);

// Removes the replicas above --min-replicas that are in the memory for changes, as after a repair.
void EvictForLiveReserve(const TableUpdate& update, Placement& placement);

// Assigns the replicas of `placement`, and starts to drain the assignments that it lacks.
void WritePlacement(const Placement& placement, TableUpdate& update);

}  // namespace lockstep::controller
