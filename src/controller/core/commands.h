// The admin commands, as edits of the next table. admin.proto documents their meaning. Each
// returns the id of the rollout that it concerns, or 0. After an error, the draft is discarded.

#pragma once

#include <string>

#include "common/status.h"
#include "controller/core/draft.h"
#include "controller/core/rollout_admission.h"

namespace lockstep::controller {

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
