// Lets `abort` and `rollback` cover the rollouts that are still being validated. Only the admin
// service knows those, because the table has no rollout before its admission.

#pragma once

#include <span>
#include <string>
#include <string_view>

#include "controller/core/table_update.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// A StartRollout call in progress.
struct Validation {
  v1::StartRolloutRequest request;
};

// Returns whether the request of `validation` has been admitted or aborted.
bool IsDecided(const internal::RoutingTable& table, const Validation& validation);

// Aborts the alias's pending rollout if it has `version`, and the `validations` of `version`: their
// requests, also repeated ones, then return an aborted rollout. Returns its id, or 0 if there was
// nothing to abort. The rollout's reason names `command`.
uint64_t AbortIfStaging(TableUpdate& update, std::span<const Validation> validations,
                        const std::string& version, std::string_view command);

// Aborts the `validations` of all versions for `alias`, and returns whether there was one.
bool AbortValidationsOfAlias(TableUpdate& update, std::span<const Validation> validations,
                             std::string_view alias);

}  // namespace lockstep::controller
