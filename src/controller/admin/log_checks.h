// Compares versions, spaces and attributes with the state of the change log. No I/O.

#pragma once

#include <set>
#include <vector>

#include "common/status.h"
#include "lockstep/internal/change_log.pb.h"
#include "lockstep/internal/table.pb.h"
#include "lockstep/v1/admin.pb.h"
#include "version/manifest.h"

namespace lockstep::controller {

// Fails with FAILED_PRECONDITION if the log no longer has the changes that `manifest` needs.
absl::Status CheckLogReachesBack(const internal::Manifest& manifest, const internal::LogState& log);

// Fails with FAILED_PRECONDITION unless the log can complete `manifest`, and its probes are those
// of its space. Adds to `commands` what a rollout of it records. `source_digest` is the manifest
// digest of the version that `manifest` rebuilds, or else its own. `inherited_positions` are
// export positions of the active version, for which every merge of the log has accounted.
absl::Status AdmitVersion(const internal::Manifest& manifest, const std::string& source_digest,
                          const std::set<uint64_t>& inherited_positions,
                          const internal::LogState& log, internal::LogCommands& commands);

// These implement the methods of admin.proto by adding to `commands`.
absl::Status AddSpace(const v1::CreateSpaceRequest& request, const internal::LogState& log,
                      internal::LogCommands& commands);
absl::Status AddAttribute(const v1::CreateAttributeRequest& request, const internal::LogState& log,
                          const internal::RoutingTable& table, internal::LogCommands& commands);
absl::Status AddTruncation(uint64_t position, const internal::LogState& log,
                           const internal::RoutingTable& table, internal::LogCommands& commands);

}  // namespace lockstep::controller
