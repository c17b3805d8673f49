#include "controller/core/rollouts/validations.h"

#include "controller/core/core.h"
#include "controller/core/rollouts/rollout.h"
#include "controller/core/rollouts/rollout_admission.h"
#include "version/names.h"

namespace lockstep::controller {
namespace {

using internal::StartedValidation;

constexpr int kStartedValidationCount = 32;

const StartedValidation* FindStartRecord(const internal::RoutingTable& table,
                                         const Validation& validation) {
  const auto& records = table.controller().started_validations();
  const auto record = std::ranges::find(records, validation.request.header().request_id(),
                                        &StartedValidation::request_id);
  return record == records.end() ? nullptr : &*record;
}

uint64_t AddAbortedRollout(TableUpdate& update, const v1::StartRolloutRequest& request,
                           const std::string& reason) {
  v1::Rollout& rollout =
      AddRollout(update, request.version(), request.options(), v1::ROLLOUT_PHASE_ABORTED);
  rollout.set_alias(std::string(cluster::GetAliasName(request)));
  rollout.set_reason(reason);
  return rollout.id();
}

// Returns whether the admission of `validation` could still stage its version.
bool MayStage(const internal::RoutingTable& table, const Validation& validation) {
  const v1::StartRolloutRequest& request = validation.request;
  return !IsDecided(table, validation) &&
         version::ValidateName("alias", cluster::GetAliasName(request)).ok() &&
         version::ValidateName("version", request.version()).ok() &&
         !absl::IsInvalidArgument(CheckCommandHeader(table, request.header()));
}

// The same for a version that is not active already.
bool MayActivate(const internal::RoutingTable& table, const Validation& validation) {
  const cluster::Alias alias(table, cluster::GetAliasName(validation.request));
  return MayStage(table, validation) && validation.request.version() != alias.GetActive().name();
}

// Returns the id of the aborted rollout, which is `rollout_id` unless that is 0.
uint64_t AbortValidation(TableUpdate& update, const Validation& validation, uint64_t rollout_id,
                         const std::string& reason) {
  const v1::StartRolloutRequest& request = validation.request;
  if (rollout_id == 0) rollout_id = AddAbortedRollout(update, request, reason);
  RecordAppliedCommand(update, request.header().request_id(), MakeResponse(rollout_id));
  return rollout_id;
}

}  // namespace

bool IsDecided(const internal::RoutingTable& table, const Validation& validation) {
  return FindAppliedCommand(table, validation.request.header().request_id()) != nullptr;
}

bool NeedsStartRecord(const internal::RoutingTable& table, const Validation& validation) {
  return MayStage(table, validation) && FindStartRecord(table, validation) == nullptr;
}

void RecordValidationStart(TableUpdate& update, const Validation& validation) {
  if (!NeedsStartRecord(update.table, validation)) return;
  auto& records = *update.GetMutableState().mutable_started_validations();
  StartedValidation& record = *records.Add();
  record.set_request_id(validation.request.header().request_id());
  record.set_version(validation.request.version());
  record.set_alias(std::string(cluster::GetAliasName(validation.request)));
  TrimOldest(records, kStartedValidationCount);
}

std::optional<uint64_t> AbortIfWithdrawn(TableUpdate& update, const Validation& validation) {
  const StartedValidation* record = FindStartRecord(update.table, validation);
  if (record == nullptr || record->abort_reason().empty()) return std::nullopt;
  return AddAbortedRollout(update, validation.request, record->abort_reason());
}

uint64_t AbortIfStaging(TableUpdate& update, std::span<const Validation> validations,
                        const std::string& version, std::string_view command) {
  const std::string reason = fmt::format("aborted by the {} command", command);
  // An active version is not withdrawn by an abort, and a rollback from it changes the epoch.
  if (version != update.GetAlias().GetActive().name()) {
    for (StartedValidation& record : *update.GetMutableState().mutable_started_validations()) {
      if (record.version() == version) record.set_abort_reason(reason);
    }
  }
  uint64_t rollout_id = 0;
  if (v1::Rollout* pending = FindPendingRollout(update);
      pending != nullptr && pending->version() == version) {
    FailRollout(update, *pending, v1::ROLLOUT_PHASE_ABORTED, reason);
    update.GetMutableState().set_abort_table_number(update.table.number());
    rollout_id = pending->id();
  }
  for (const Validation& validation : validations) {
    if (validation.request.version() != version || !MayActivate(update.table, validation)) continue;
    rollout_id = AbortValidation(update, validation, rollout_id, reason);
  }
  return rollout_id;
}

bool AbortValidationsOfAlias(TableUpdate& update, std::span<const Validation> validations,
                             std::string_view alias) {
  const std::string reason = "aborted by the alias delete command";
  for (StartedValidation& record : *update.GetMutableState().mutable_started_validations()) {
    if (record.alias() == alias) record.set_abort_reason(reason);
  }
  bool has_aborted = false;
  for (const Validation& validation : validations) {
    if (cluster::GetAliasName(validation.request) != alias || !MayStage(update.table, validation))
      continue;
    AbortValidation(update, validation, 0, reason);
    has_aborted = true;
  }
  return has_aborted;
}

}  // namespace lockstep::controller
