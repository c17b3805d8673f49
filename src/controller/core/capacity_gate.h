// Refuses a version that would overload the nodes at the peak of the last 24 hours.

#pragma once

#include "common/status.h"
#include "controller/core/table_update.h"

namespace lockstep::controller {

// Records the routers' total rate. The table changes only for a clearly higher hourly peak.
void RecordPeakLoad(TableUpdate& update);

double GetPeakQps(const internal::ControllerState& state, int64_t wall_time_ms);

// Requires a next version. Passes while too few nodes have measured its cost.
absl::Status CheckCapacity(const TableUpdate& update, const internal::VersionEntry& next);

}  // namespace lockstep::controller
