#pragma once

#include <string>

#include "common/time.h"
#include "lockstep/internal/table.pb.h"

namespace lockstep::node {

// Returns ManifestReport.idle_seconds for a manifest that a sub-query last named at `use_time`.
// `node_use_time` is the latest such time among the node's active versions.
double ComputeIdleSeconds(const internal::RoutingTable& table, const std::string& manifest_digest,
                          TimePoint use_time, TimePoint node_use_time, TimePoint now);

}  // namespace lockstep::node
