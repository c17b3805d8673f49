#include "controller/core/command_guards.h"

#include <algorithm>

namespace lockstep::controller {
namespace {

using GuardedVersions = internal::CommandGuards::Versions;

// Of two distinct versions, at least one differs from any held version.
constexpr int kMaxDroppedHoldCount = 2;

void AddDroppedHold(const std::string& version, GuardedVersions& versions) {
  if (versions.dropped_holds_size() < kMaxDroppedHoldCount &&
      std::ranges::count(versions.dropped_holds(), version) == 0) {
    versions.add_dropped_holds(version);
  }
}

// A table without command_guards has their facts in its list of rollouts.
void InitializeGuards(internal::ControllerState& state) {
  GuardedVersions& full = *state.mutable_command_guards()->mutable_full();
  for (const v1::Rollout& rollout : state.rollouts()) {
    const bool is_aborted = rollout.phase() == v1::ROLLOUT_PHASE_ABORTED;
    const bool has_failed =
        rollout.phase() == v1::ROLLOUT_PHASE_REJECTED || (is_aborted && !rollout.options().hold());
    full.set_failed_version(has_failed && !rollout.rollback() ? rollout.version() : "");
    if (is_aborted && rollout.options().hold()) AddDroppedHold(rollout.version(), full);
    if (!rollout.upsert() && rollout.epoch() != 0) full.clear_dropped_holds();
  }
  if (!state.refused_version().empty()) full.set_failed_version(state.refused_version());
  state.clear_refused_version();
}

GuardedVersions& GetGuardedVersions(TableUpdate& update, bool upsert) {
  internal::ControllerState& state = update.GetMutableState();
  if (!state.has_command_guards()) InitializeGuards(state);
  internal::CommandGuards& guards = *state.mutable_command_guards();
  return upsert ? *guards.mutable_upsert() : *guards.mutable_full();
}

}  // namespace

void RecordFailedCommand(TableUpdate& update, const std::string& version, bool upsert) {
  GetGuardedVersions(update, upsert).set_failed_version(version);
}

void RecordAcceptedCommand(TableUpdate& update, const std::string& version, bool upsert) {
  GetGuardedVersions(update, true).clear_failed_version();
  // An upsert whose manifest could not be read was recorded as a full version.
  GuardedVersions& full = GetGuardedVersions(update, false);
  if (!upsert || full.failed_version() == version) full.clear_failed_version();
}

std::string FindFailedVersion(TableUpdate& update) {
  const std::string& version = GetGuardedVersions(update, true).failed_version();
  return version.empty() ? GetGuardedVersions(update, false).failed_version() : version;
}

void RecordDroppedHold(TableUpdate& update, const v1::Rollout& rollout) {
  AddDroppedHold(rollout.version(), GetGuardedVersions(update, rollout.upsert()));
}

void ClearDroppedHolds(TableUpdate& update, bool upsert) {
  GetGuardedVersions(update, true).clear_dropped_holds();
  if (!upsert) GetGuardedVersions(update, false).clear_dropped_holds();
}

std::string FindOtherDroppedHold(TableUpdate& update, const std::string& version) {
  for (const bool upsert : {false, true}) {
    for (const std::string& dropped : GetGuardedVersions(update, upsert).dropped_holds()) {
      if (dropped != version) return dropped;
    }
  }
  return "";
}

}  // namespace lockstep::controller
