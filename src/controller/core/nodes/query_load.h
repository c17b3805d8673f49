// The load that the planner must keep the cluster able to carry.

#pragma once

#include "controller/core/table_update.h"
#include "controller/planner/placement.h"

namespace lockstep::controller {

// Adds the nodes' CPU time to the hourly peak that RecordPeakLoad maintains. A rollout or a missing
// node makes queries more expensive, so such times are not recorded.
void RecordBusyThreads(TableUpdate& update);

// Returns the rate of answered queries, without bulk calls.
double SumOrdinaryQps(const Reports& reports);

// The sum over the nodes that hold a lease.
uint32_t CountSearchThreads(const Reports& reports);

// The aliases share the nodes, and clients may move between them, so each is planned for the load
// of all.
QueryLoad EstimateQueryLoad(const TableUpdate& update);

}  // namespace lockstep::controller
