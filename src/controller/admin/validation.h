#pragma once

#include <set>
#include <string>

#include "change_log/writer/log_writer.h"
#include "controller/core/commands.h"
#include "version/manifest.h"

namespace lockstep::controller {

struct ValidatedVersion {
  Candidate candidate;
  version::StoredManifest stored;
  // The manifest digest of the version that it rebuilds, or else its own.
  std::string source_digest;
  // The export positions of the active version, if this one is of its build or is a rebuild.
  std::set<uint64_t> inherited_positions;
  // It is the active version or a base of that. Only `candidate` is then set, and is not validated.
  bool is_repetition = false;
};

// Reads the version `name`, and compares it with the log and with the versions that `alias` knows.
// Blocks. Fails with NOT_FOUND if it was never published, with FAILED_PRECONDITION if the log
// cannot complete it, and with ABORTED while the store is unavailable.
absl::StatusOr<ValidatedVersion> ValidateVersion(store::Store& store, change_log::LogWriter& writer,
                                                 const cluster::Alias& alias,
                                                 const std::string& name);

// Like change_log::CheckRolloutFits, and also for the changes up to
// ClusterSchema.unfit_start_position, which it replays. Blocks.
absl::Status CheckChangesFit(change_log::LogWriter& writer, const internal::VersionEntry& version,
                             const v1::Rollout& rollout = {});

// Fails with DATA_LOSS if the store lacks a segment of `version`, or has it with another size.
// Skips those of the versions of `table`, which nodes may have. Blocks. Only a dry run needs this,
// because the nodes verify what they load.
absl::Status CheckSegmentsExist(store::Store& store, const internal::RoutingTable& table,
                                const internal::VersionEntry& version);

// Fails with FAILED_PRECONDITION if a version of `table` in the space of `request` was built with
// other probes. Blocks.
absl::Status CheckProbesOfVersions(store::Store& store, const internal::RoutingTable& table,
                                   const v1::CreateSpaceRequest& request);

// Reads a rollback's target that the table does not list. No gate applies. Blocks.
absl::StatusOr<internal::VersionEntry> ReadRollbackTarget(
    store::Store& store, const internal::LogState& log,
    const internal::VersionReference& reference);

}  // namespace lockstep::controller
