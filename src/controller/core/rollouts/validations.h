// Lets `abort` and `rollback` cover the rollouts that are still being validated. The table has no
// rollout before its admission: the admin service knows the running validations, and the table the
// recently started ones, which a client may repeat with another leader.

#pragma once

#include <optional>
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

// Returns whether `validation` is well-formed, and the table has no record of it.
bool NeedsStartRecord(const internal::RoutingTable& table, const Validation& validation);

void RecordValidationStart(TableUpdate& update, const Validation& validation);

// Returns the id of a new, aborted rollout if a command has covered `validation` since its start.
std::optional<uint64_t> AbortIfWithdrawn(TableUpdate& update, const Validation& validation);

// Aborts the alias's pending rollout if it has `version`, and the `validations` of `version`: their
// requests, also repeated ones, then return an aborted rollout. Returns its id, or 0 if there was
// nothing to abort. The rollout's reason names `command`.
uint64_t AbortIfStaging(TableUpdate& update, std::span<const Validation> validations,
                        const std::string& version, std::string_view command);

// Aborts the `validations` of all versions for `alias`, and returns whether there was one.
bool AbortValidationsOfAlias(TableUpdate& update, std::span<const Validation> validations,
                             std::string_view alias);

}  // namespace lockstep::controller
