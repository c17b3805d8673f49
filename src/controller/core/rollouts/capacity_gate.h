// Refuses a version that would overload the nodes at the peak of the last 24 hours.

#pragma once

#include <optional>

#include "common/status.h"
#include "controller/core/table_update.h"

namespace lockstep::controller {

// Records the routers' total rate. The table changes only for a clearly higher hourly peak.
void RecordPeakLoad(TableUpdate& update);

// Returns the maximum of each figure over the last 24 hours.
internal::HourlyPeak GetPeakLoad(const internal::ControllerState& state, int64_t wall_time_ms);

// Sets ClusterStatus.capacity_qps and full_capacity_qps.
void DescribeCapacity(const Snapshot& snapshot, const CoreOptions& options,
                      v1::ClusterStatus& status);

// Fails with RESOURCE_EXHAUSTED, and with the cores or the memory that each node lacks, unless
// CarriesPeak(plan).
absl::Status CheckPeakIsCarried(const v1::RolloutPlan& plan, const TableUpdate& update);

// CPU time in the index, without the network, the protocol and merging.
struct QueryCost {
  // Of one query, if one host searches all shards.
  double whole_seconds = 0;
  // What each further host of a query adds.
  double sub_query_seconds = 0;
};

// Returns the medians over the nodes that have measured `version`, if there are any.
std::optional<QueryCost> EstimateQueryCost(const Reports& reports,
                                           const internal::VersionEntry& version);

// Requires a staged version. Passes while too few nodes have measured its cost.
absl::Status CheckCapacity(const TableUpdate& update, const internal::VersionEntry& staged);

}  // namespace lockstep::controller
