// The admin commands, as edits of the next table. admin.proto documents their meaning. After an
// error, the update is discarded.

#pragma once

#include <span>
#include <string>
#include <string_view>

#include "common/status.h"
#include "controller/core/rollouts/rollback.h"
#include "controller/core/rollouts/rollout_admission.h"
#include "controller/core/rollouts/validations.h"
#include "controller/core/table_update.h"

namespace lockstep::controller {

// Returns the answer to `command`, which is "activate", "abort" or "rollback", without a version.
absl::Status MakeUnnamedCommandError(const internal::RoutingTable& table, std::string_view command);

// Makes `name` the alias of `update`, or fails with NOT_FOUND.
absl::Status SelectAlias(TableUpdate& update, std::string_view name);

CommandResult ReleaseHold(TableUpdate& update, const v1::VersionRequest& request);
// Also ends the `validations` of `version`.
CommandResult AbortRollout(TableUpdate& update, std::span<const Validation> validations,
                           const std::string& version);
CommandResult RetireNow(TableUpdate& update);
// Also ends the `validations` of the alias.
CommandResult DeleteAlias(TableUpdate& update, const std::string& name,
                          std::span<const Validation> validations = {});

CommandResult SetNodeDraining(TableUpdate& update, const std::string& name, bool draining);
CommandResult RemoveNode(TableUpdate& update, const std::string& name);

}  // namespace lockstep::controller
