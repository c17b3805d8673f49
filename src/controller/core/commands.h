// The admin commands, as edits of the next table. admin.proto documents their meaning. Each
// returns the id of the rollout that it concerns, or 0. After an error, the draft is discarded.

#pragma once

#include <string>
#include <vector>

#include "common/status.h"
#include "controller/core/draft.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// What the store says about the version of a rollout.
struct Candidate {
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
};

// A version whose content is at fault is recorded as a rejected rollout.
absl::StatusOr<uint64_t> StartRollout(Draft& draft, const Candidate& candidate,
                                      const v1::RolloutOptions& options);
absl::StatusOr<v1::RolloutPlan> PlanRollout(Draft& draft, const Candidate& candidate,
                                            const v1::RolloutOptions& options);

// Returns whether StartRollout is busy only until the previous version is idle.
bool IsWaitingForIdle(Draft& draft, const Candidate& candidate);

// Makes StartRollback refuse, as it does after a rejected rollout.
absl::StatusOr<uint64_t> RecordRefusedRollout(Draft& draft, const std::string& version);

absl::StatusOr<uint64_t> ReleaseHold(Draft& draft);
absl::StatusOr<uint64_t> ReleaseHoldOf(Draft& draft, const std::string& version);
absl::StatusOr<uint64_t> AbortRollout(Draft& draft);
absl::StatusOr<uint64_t> AbortRolloutOf(Draft& draft, const std::string& version);
absl::StatusOr<uint64_t> StartRollback(Draft& draft);
absl::StatusOr<uint64_t> StartRollbackFrom(Draft& draft, const std::string& withdrawn_version);
// `withdrawn_version` may be empty.
absl::StatusOr<uint64_t> StartRollbackPastUpserts(Draft& draft,
                                                  const std::string& withdrawn_version);
absl::StatusOr<uint64_t> RetireNow(Draft& draft);

absl::StatusOr<uint64_t> SetNodeDraining(Draft& draft, const std::string& name, bool draining);
absl::StatusOr<uint64_t> RemoveNode(Draft& draft, const std::string& name);

}  // namespace lockstep::controller
