#pragma once

#include <vector>

#include "lockstep/internal/change_log.pb.h"
#include "lockstep/internal/table.pb.h"

namespace lockstep::builder {

// Returns the activated versions of `table` from which a build can take the items that `manifest`
// omits, the best first. The log reaches back to each.
std::vector<const internal::VersionEntry*> RankSourceVersions(const internal::LogState& log,
                                                              const internal::RoutingTable& table,
                                                              const internal::Manifest& manifest);

}  // namespace lockstep::builder
