// The controller's metrics and its log of the cluster's changes.

#pragma once

#include "lockstep/internal/table.pb.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// Logs and counts what a committed write changed.
void RecordTableChange(const internal::RoutingTable& before, const internal::RoutingTable& after);

// Sets the gauges. A standby passes an empty status, so that sums over controllers are right.
void ExportStatus(const v1::ClusterStatus& status);

}  // namespace lockstep::controller
