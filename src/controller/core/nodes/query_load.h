// The load that the planner must keep the cluster able to carry.

#pragma once

#include <vector>

#include "controller/core/table_update.h"
#include "controller/planner/placement.h"

namespace lockstep::controller {

// Adds the nodes' CPU time to the hourly peak that RecordPeakLoad maintains. A rollout or a missing
// node makes queries more expensive, so such times are not recorded.
void RecordBusyThreads(TableUpdate& update);

// Returns the rate of answered queries, without bulk calls and the backlog of a stall.
double SumOrdinaryQps(const Reports& reports);

// Returns the value of NodeReport.busy_thread_count at which the node saturates. A node of an
// earlier release has a whole core for each search thread.
double GetAvailableThreadCount(const internal::NodeReport& report);
// The sum of NodeReport.sustained_thread_count over the nodes that hold a lease.
double SumSustainedThreads(const Reports& reports);

// Returns PlacementNode::speed for each node of the table; 1 for a node without a report.
std::vector<double> EstimateSustainedSpeeds(const TableUpdate& update);
// The same from the last seconds.
std::vector<double> EstimateNodeSpeeds(const TableUpdate& update);
// The same for PlacementNode::nominal_speed.
std::vector<double> EstimateNominalSpeeds(const TableUpdate& update);

// The aliases share the nodes, and clients may move between them, so each is planned for the load
// of all.
QueryLoad EstimateQueryLoad(const TableUpdate& update);

}  // namespace lockstep::controller
