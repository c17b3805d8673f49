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

GuardedVersions& GetGuardedVersions(TableUpdate& update, bool upsert) {
  internal::CommandGuards& guards = *update.GetMutableState().mutable_command_guards();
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
