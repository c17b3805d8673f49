#include "controller/core/validations.h"

#include <set>

#include "controller/core/command_guards.h"
#include "controller/core/commands.h"
#include "controller/core/core.h"
#include "controller/core/rollout.h"
#include "manifest/names.h"

namespace lockstep::controller {
namespace {

// Returns whether the admission of `validation` could still change the active version.
bool MayActivate(const internal::RoutingTable& table, const Validation& validation) {
  const std::string& version = validation.request.version();
  return !IsDecided(table, validation) && version != table.active().name() &&
         manifest::ValidateName("version", version).ok() &&
         !absl::IsInvalidArgument(CheckCommandHeader(table, validation.request.header()));
}

bool IsPending(TableUpdate& update, const std::string& version) {
  return GetPendingVersion(update, false).name() == version ||
         GetPendingVersion(update, true).name() == version;
}

uint64_t AddAbortedRollout(TableUpdate& update, const Validation& validation) {
  const v1::StartRolloutRequest& request = validation.request;
  v1::Rollout& rollout = AddRollout(update, request.version(), request.options(),
                                    v1::ROLLOUT_PHASE_ABORTED, validation.is_upsert);
  rollout.set_reason("aborted by the abort command");
  if (request.options().hold()) RecordDroppedHold(update, rollout);
  return rollout.id();
}

}  // namespace

bool IsDecided(const internal::RoutingTable& table, const Validation& validation) {
  return FindAppliedCommand(table, validation.request.header().request_id()) != nullptr;
}

void RecordCancelledValidations(TableUpdate& update, std::span<const Validation> validations) {
  for (const Validation& validation : validations) {
    const std::string& version = validation.request.version();
    if (validation.is_cancelled && MayActivate(update.table, validation) &&
        !IsPending(update, version)) {
      RecordFailedCommand(update, version, validation.is_upsert);
    }
  }
}

absl::StatusOr<uint64_t> AbortValidatingOrPendingRollout(TableUpdate& update,
                                                         std::span<const Validation> validations,
                                                         const std::string& version) {
  absl::StatusOr<uint64_t> rollout_id = AbortRolloutOf(update, version);
  for (const Validation& validation : validations) {
    if (validation.request.version() != version || !MayActivate(update.table, validation)) continue;
    if (!rollout_id.ok()) rollout_id = AddAbortedRollout(update, validation);
    RecordFailedCommand(update, version, validation.is_upsert);
    RecordAppliedCommand(update, validation.request.header().request_id(), *rollout_id);
  }
  return rollout_id;
}

absl::StatusOr<uint64_t> AbortUnnamedRollout(TableUpdate& update,
                                             std::span<const Validation> validations) {
  const v1::Rollout* full = FindPendingRollout(update, false);
  const v1::Rollout* upsert = FindPendingRollout(update, true);
  std::set<std::string> versions;
  for (const Validation& validation : validations) {
    if (MayActivate(update.table, validation)) versions.insert(validation.request.version());
  }
  if (full != nullptr) {
    // As for a pending upsert, the command means the full rollout.
    const bool is_ambiguous = upsert != nullptr && upsert->options().hold();
    if (is_ambiguous || !versions.contains(full->version())) return AbortRollout(update);
    versions = {full->version()};
  } else if (versions.empty()) {
    return AbortRollout(update);
  } else if (upsert != nullptr) {
    versions.insert(upsert->version());
  }
  if (versions.size() == 1)
    return AbortValidatingOrPendingRollout(update, validations, *versions.begin());
  return absl::FailedPreconditionError(
      fmt::format("versions {0} and {1} are both being rolled out; name one: abort {0}",
                  *versions.begin(), *versions.rbegin()));
}

}  // namespace lockstep::controller
