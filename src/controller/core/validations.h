// Lets `abort` and the guard of `rollback` cover the rollouts that are still being validated. Only
// the admin service knows those, because the table has no rollout before its admission.

#pragma once

#include <span>
#include <string>

#include "common/status.h"
#include "controller/core/table_update.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// A StartRollout call in progress.
struct Validation {
  v1::StartRolloutRequest request;
  // Its client has left, or its deadline has passed.
  bool is_cancelled = false;
  // False until the version has been read.
  bool is_upsert = false;
};

// Returns whether the request of `validation` has been admitted or aborted.
bool IsDecided(const internal::RoutingTable& table, const Validation& validation);

// Records the cancelled ones of `validations` as failed commands. An accepted repetition clears
// that.
void RecordCancelledValidations(TableUpdate& update, std::span<const Validation> validations);

// Like AbortRolloutOf, and also ends the `validations` of `version`: their requests, also repeated
// ones, then return an aborted rollout.
absl::StatusOr<uint64_t> AbortValidatingOrPendingRollout(TableUpdate& update,
                                                         std::span<const Validation> validations,
                                                         const std::string& version);
// The same for AbortRollout.
absl::StatusOr<uint64_t> AbortUnnamedRollout(TableUpdate& update,
                                             std::span<const Validation> validations);

}  // namespace lockstep::controller
