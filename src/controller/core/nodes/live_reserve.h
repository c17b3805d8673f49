// The memory that a rollout leaves to changes, after its admission.

#pragma once

#include <string>

#include "controller/core/table_update.h"
#include "controller/planner/planner.h"

namespace lockstep::controller {

// Returns the highest NodeReport.live_bytes, without the share of auxiliary replicas.
uint64_t FindMaxLiveBytes(const TableUpdate& update);

// Returns the memory that a node's present changes need beside two versions, with their margin.
uint64_t ComputeFullLiveReserveBytes(const TableUpdate& update);

// Requires a settled `placement` of the update's alias. If changes have outgrown the reserve beside
// two versions, raises it as far as replicas above --min-replicas and the peak's capacity allow.
void RaiseLiveReserve(TableUpdate& update, const Placement& placement);

// Returns what the staged version lacks of --min-replicas because nodes have no memory to replay
// changes onto segments that it shares with the active one. The planner counts those as warm.
Shortfall MeasureReplayShortfall(const TableUpdate& update, const Placement& placement);

// Returns why the staged version of the update's alias will never fit beside the changes, or
// nothing if it fits or may still do so. Requires that no reserve is left to give up.
std::string DescribeLastingShortfall(const TableUpdate& update, const Shortfall& shortfall);

}  // namespace lockstep::controller
