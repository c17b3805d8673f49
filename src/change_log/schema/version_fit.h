// Whether a version may become active, given the writes that the cluster has accepted. No I/O.

#pragma once

#include "common/status.h"
#include "lockstep/internal/change_log.pb.h"
#include "lockstep/internal/pending_items.pb.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::change_log {

// Fails with FAILED_PRECONDITION if the types of `version` cannot hold a change after its export,
// or would make the writes of another alias invalid.
absl::Status CheckVersionFits(const internal::ClusterSchema& schema,
                              const internal::VersionEntry& version);

// The same for the version of `rollout`, which may be a rollback that overrides the check.
absl::Status CheckRolloutFits(const internal::ClusterSchema& schema,
                              const internal::VersionEntry& version, const v1::Rollout& rollout);

// Fails with FAILED_PRECONDITION if the types of `version` cannot hold one of the items that its
// export omits for lack of a vector.
absl::Status CheckPendingItemsFit(const internal::ClusterSchema& schema,
                                  const internal::VersionEntry& version,
                                  const internal::PendingItems& items);

// Runs CheckRolloutFits for each version that the table of `commands` activates, and enforces its
// `max_vector_removal_count`.
absl::Status CheckActivations(const internal::ClusterSchema& schema,
                              const internal::LogCommands& commands);

// Returns the active version of the alias of `version`, or an empty one.
const internal::VersionEntry& FindActiveVersion(const internal::ClusterSchema& schema,
                                                const internal::VersionEntry& version);

}  // namespace lockstep::change_log
