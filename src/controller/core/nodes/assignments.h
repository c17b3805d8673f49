// Conversions between the table's assignments and the planner's model.

#pragma once

#include "controller/core/table_update.h"
#include "controller/planner/placement.h"

namespace lockstep::controller {

// The placement has the segments of the update's alias, and its node i is node i of the table.
// A node's limit excludes the memory of the other aliases, and the memory that it keeps for
// changes, which is at least `min_reserve_bytes`.
Placement ReadPlacement(const TableUpdate& update, uint64_t min_reserve_bytes = 0);

// By node: the bytes of the assignments that ReadPlacement leaves to the other aliases.
std::vector<uint64_t> CountBytesOfOtherAliases(const TableUpdate& update);

// Turns each auxiliary replica of a segment without a serving regular replica into a regular one
// that is leaving. The planner then counts its memory, and releases it once the others serve.
void PromoteLastReplicas(internal::RoutingTable& table);

// Restores --min-replicas of every version in use, with the memory of any alias's lower claims.
void RepairAcrossAliases(TableUpdate& update);

// Removes the replicas above --min-replicas that are in reserved memory, as after a repair.
void EvictForLiveReserve(const TableUpdate& update, Placement& placement);

// Assigns the replicas of `placement`, and starts to drain the alias's assignments that it lacks.
// An auxiliary replica becomes a regular one if `placement` has it, and is otherwise unchanged.
void WritePlacement(const Placement& placement, TableUpdate& update);

}  // namespace lockstep::controller
