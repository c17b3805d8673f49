// Keeps a version away from the processes that cannot read its manifest format.

#pragma once

#include "common/status.h"
#include "controller/core/snapshot.h"

namespace lockstep::controller {

// Fails with FAILED_PRECONDITION, and their names, if live nodes or routers cannot read `version`.
absl::Status CheckFormatSupport(const Reports& reports, const internal::VersionEntry& version);

// Returns whether the node can read every version of `table`. One that cannot gets no replicas.
bool CanReadVersions(const internal::NodeReport& report, const internal::RoutingTable& table);

}  // namespace lockstep::controller
