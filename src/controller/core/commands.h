// The admin commands, as edits of the next table. admin.proto documents their meaning. Each
// returns the id of the rollout that it concerns, or 0. After an error, the update is discarded.

#pragma once

#include <string>

#include "common/status.h"
#include "controller/core/rollout_admission.h"
#include "controller/core/table_update.h"

namespace lockstep::controller {

// Makes StartRollback refuse, as it does after a rejected rollout.
absl::StatusOr<uint64_t> RecordRefusedRollout(TableUpdate& update, const std::string& version,
                                              bool upsert = false);

absl::StatusOr<uint64_t> ReleaseHold(TableUpdate& update);
absl::StatusOr<uint64_t> ReleaseHoldOf(TableUpdate& update, const std::string& version);
absl::StatusOr<uint64_t> AbortRollout(TableUpdate& update);
absl::StatusOr<uint64_t> AbortRolloutOf(TableUpdate& update, const std::string& version);
absl::StatusOr<uint64_t> StartRollback(TableUpdate& update);
absl::StatusOr<uint64_t> StartRollbackFrom(TableUpdate& update,
                                           const std::string& withdrawn_version);
// `withdrawn_version` may be empty.
absl::StatusOr<uint64_t> StartRollbackPastUpserts(TableUpdate& update,
                                                  const std::string& withdrawn_version,
                                                  bool discards_upserts = false);
absl::StatusOr<uint64_t> RetireNow(TableUpdate& update);

absl::StatusOr<uint64_t> SetNodeDraining(TableUpdate& update, const std::string& name,
                                         bool draining);
absl::StatusOr<uint64_t> RemoveNode(TableUpdate& update, const std::string& name);

}  // namespace lockstep::controller
