#include "controller/core/rollouts/validations.h"

#include "controller/core/core.h"
#include "controller/core/rollouts/rollout.h"
#include "controller/core/rollouts/rollout_admission.h"
#include "version/names.h"

namespace lockstep::controller {
namespace {

// Returns whether the admission of `validation` could still activate its version.
bool MayActivate(const internal::RoutingTable& table, const Validation& validation) {
  const std::string& version = validation.request.version();
  const cluster::Alias alias(table, cluster::GetAliasName(validation.request));
  return !IsDecided(table, validation) && version != alias.GetActive().name() &&
         version::ValidateName("alias", alias.GetName()).ok() &&
         version::ValidateName("version", version).ok() &&
         !absl::IsInvalidArgument(CheckCommandHeader(table, validation.request.header()));
}

}  // namespace

bool IsDecided(const internal::RoutingTable& table, const Validation& validation) {
  return FindAppliedCommand(table, validation.request.header().request_id()) != nullptr;
}

uint64_t AbortIfStaging(TableUpdate& update, std::span<const Validation> validations,
                        const std::string& version, std::string_view command) {
  const std::string reason = fmt::format("aborted by the {} command", command);
  uint64_t rollout_id = 0;
  if (v1::Rollout* pending = FindPendingRollout(update);
      pending != nullptr && pending->version() == version) {
    FailRollout(update, *pending, v1::ROLLOUT_PHASE_ABORTED, reason);
    update.GetMutableState().set_abort_table_number(update.table.number());
    rollout_id = pending->id();
  }
  for (const Validation& validation : validations) {
    const v1::StartRolloutRequest& request = validation.request;
    if (request.version() != version || !MayActivate(update.table, validation)) continue;
    if (rollout_id == 0) {
      v1::Rollout& rollout =
          AddRollout(update, version, request.options(), v1::ROLLOUT_PHASE_ABORTED);
      rollout.set_alias(std::string(cluster::GetAliasName(request)));
      rollout.set_reason(reason);
      rollout_id = rollout.id();
    }
    RecordAppliedCommand(update, request.header().request_id(), MakeResponse(rollout_id));
  }
  return rollout_id;
}

}  // namespace lockstep::controller
