// Decides whether a rollout may start, and records it in the next table.

#pragma once

#include <string>
#include <vector>

#include "common/status.h"
#include "controller/core/table_update.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// What the store says about the version of a rollout.
struct Candidate {
  // It has the alias of the rollout.
  internal::VersionEntry version;
  // Set for a refresh.
  std::string base_name;
  std::string base_manifest_digest;
  // The outcome of verifying its metadata and its space label against the table of this epoch.
  absl::Status content_check;
  uint64_t checked_epoch = 0;
  // The comparison with the active version, and the refusal that accept_content_change overrides.
  std::vector<v1::ContentCheck> content_checks;
  absl::Status content_gate;
  // The refusal of a rebuild of an outdated version, which the force option overrides.
  absl::Status source_check;
};

// A version whose content is at fault is recorded as a rejected rollout.
CommandResult StartRollout(TableUpdate& update, const Candidate& candidate,
                           const v1::RolloutOptions& options);
absl::StatusOr<v1::RolloutPlan> PlanRollout(TableUpdate& update, const Candidate& candidate,
                                            const v1::RolloutOptions& options);

// Returns whether StartRollout is busy only until the previous version is idle.
bool IsWaitingForIdle(TableUpdate& update, const Candidate& candidate);

// Fails with ABORTED if a rollout of the alias is not yet active.
absl::Status CheckNoPendingRollout(TableUpdate& update);
// Adds only the record of a rollout.
v1::Rollout& AddRollout(TableUpdate& update, const std::string& version,
                        const v1::RolloutOptions& options, v1::RolloutPhase phase);
// Adds a rollout of `version`, unless it does not fit.
absl::StatusOr<v1::Rollout*> BeginStaging(TableUpdate& update,
                                          const internal::VersionEntry& version,
                                          const v1::RolloutOptions& options);

}  // namespace lockstep::controller
