#include "controller/core/rollouts/unchanged_commands.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "controller/core/rollouts/lineage.h"

namespace lockstep::controller {
namespace {

using internal::UnchangedCommand;

constexpr int kMaxUnchangedCommandCount = 32;

// A command without an order is the newest.
std::pair<int64_t, uint64_t> GetOrder(const UnchangedCommand& command) {
  if (command.rollout_position() == 0) return {std::numeric_limits<int64_t>::max(), 0};
  return {command.order_time_ms(), command.rollout_position()};
}

}  // namespace

void RecordUnchangedCommand(TableUpdate& update, UnchangedCommand::Kind kind,
                            const std::string& version_name) {
  UnchangedCommand command;
  command.set_kind(kind);
  command.mutable_version()->set_name(version_name);
  if (kind != UnchangedCommand::KIND_ROLLBACK_FROM) {
    command.mutable_version()->set_manifest_digest(
        update.GetAlias().GetActive().manifest().digest());
  }
  AddUnchangedCommand(command, update.GetMutableState());
}

void AddUnchangedCommand(const UnchangedCommand& command, internal::ControllerState& state) {
  auto& commands = *state.mutable_unchanged_commands();
  const auto same = std::ranges::find_if(commands, [&](const UnchangedCommand& other) {
    return other.kind() == command.kind() && other.version().name() == command.version().name();
  });
  if (same == commands.end()) {
    *commands.Add() = command;
  } else if (GetOrder(*same) < GetOrder(command)) {
    *same = command;
  }
  std::ranges::stable_sort(commands, {}, GetOrder);
  TrimOldest(commands, kMaxUnchangedCommandCount);
}

bool WouldChangeAlias(const UnchangedCommand& command, const cluster::Alias& own,
                      const cluster::Alias& other) {
  const std::string& name = command.version().name();
  if (command.kind() == UnchangedCommand::KIND_ROLLBACK_FROM) {
    const auto has_version = [&](const cluster::Alias& alias) {
      return alias.GetStaged().name() == name || IsInActiveLineage(alias, name);
    };
    return has_version(other) && !has_version(own);
  }
  const std::string& digest = command.version().manifest_digest();
  if (own.GetActive().manifest().digest() != digest ||
      other.GetActive().manifest().digest() == digest) {
    return false;
  }
  // The repetition of a rollout does not withdraw the version's refreshes.
  return command.kind() == UnchangedCommand::KIND_ROLLBACK_TO || !IsBaseOfActive(other, digest);
}

}  // namespace lockstep::controller
