#include "cluster/lost_commands.h"

#include <algorithm>
#include <ranges>

#include "cluster/cluster_identity.h"
#include "cluster/skipped_epochs.h"

namespace lockstep::cluster {
namespace {

using internal::ControllerState;
using internal::DrainCommand;

// Bounds the routing table.
constexpr int kMaxDrainCommandCount = 64;

bool IsDrainCommand(const ControllerState& state, uint32_t hash) {
  return std::ranges::count(state.drain_commands(), hash, &DrainCommand::command_hash) > 0;
}

// Returns false if the log of `state` is too short to tell.
bool LacksDrainCommand(const ControllerState& state, const DrainCommand& command) {
  const auto& commands = state.drain_commands();
  return !IsDrainCommand(state, command.command_hash()) &&
         (commands.size() < kMaxDrainCommandCount || command.time_ms() > commands[0].time_ms());
}

void InsertDrainCommand(const DrainCommand& command, ControllerState& state) {
  auto& commands = *state.mutable_drain_commands();
  *commands.Add() = command;
  std::ranges::stable_sort(commands, {}, &DrainCommand::time_ms);
  if (commands.size() > kMaxDrainCommandCount) commands.erase(commands.begin());
}

// Returns whether `own` has the latest command of `other` that is no drain command.
bool HasLatestCommand(const ControllerState& own, const ControllerState& other) {
  for (const uint32_t hash : other.command_hashes() | std::views::reverse) {
    if (!IsDrainCommand(other, hash)) return std::ranges::count(own.command_hashes(), hash) > 0;
  }
  return true;
}

}  // namespace

void RecordDrainCommand(const std::string& node, bool draining, int64_t wall_time_ms,
                        ControllerState& state) {
  const auto& earlier = state.drain_commands();
  DrainCommand command;
  command.set_node(node);
  command.set_draining(draining);
  command.set_time_ms(earlier.empty() ? wall_time_ms
                                      : std::max(wall_time_ms, earlier.rbegin()->time_ms() + 1));
  if (!state.command_hashes().empty()) command.set_command_hash(*state.command_hashes().rbegin());
  InsertDrainCommand(command, state);
}

bool HasRecordedDrain(const ControllerState& state, const std::string& node) {
  for (const DrainCommand& command : state.drain_commands() | std::views::reverse) {
    if (command.node() == node) return command.draining();
  }
  return false;
}

void CancelRecordedDrains(const std::string& node, ControllerState& state) {
  for (DrainCommand& command : *state.mutable_drain_commands()) {
    if (command.node() == node) command.set_draining(false);
  }
}

TablePointer ReplayDrainCommands(const TablePointer& table, const internal::RoutingTable& other) {
  if (GetClusterIdentity(*table) != GetClusterIdentity(other)) return table;
  std::shared_ptr<internal::RoutingTable> merged;
  for (const DrainCommand& command : other.controller().drain_commands()) {
    if (!LacksDrainCommand(table->controller(), command)) continue;
    if (merged == nullptr) merged = std::make_shared<internal::RoutingTable>(*table);
    ControllerState& state = *merged->mutable_controller();
    const bool is_superseded = std::ranges::any_of(state.drain_commands(), [&](const auto& known) {
      return known.node() == command.node() && known.time_ms() > command.time_ms();
    });
    const int node_index = FindNodeIndex(*merged, command.node());
    if (!is_superseded && node_index < merged->nodes_size()) {
      merged->mutable_nodes(node_index)->set_draining(command.draining());
    }
    InsertDrainCommand(command, state);
    state.set_command_count(state.command_count() + 1);
  }
  return merged == nullptr ? table : merged;
}

TablePointer MergeLostCommands(const TablePointer& own, const TablePointer& candidate) {
  if (GetClusterIdentity(*own) != GetClusterIdentity(*candidate)) return nullptr;
  TablePointer merged_candidate = ReplayDrainCommands(candidate, *own);
  if (own->epoch() + GetEpochOffset(*candidate, own->epoch() + 1) == candidate->epoch() &&
      HasLatestCommand(own->controller(), candidate->controller())) {
    TablePointer merged_own = ReplayDrainCommands(own, *candidate);
    const uint64_t own_count = merged_own->controller().command_count();
    const uint64_t candidate_count = merged_candidate->controller().command_count();
    // Only `own` has the nodes that joined after the backup.
    if (own_count > candidate_count ||
        (own_count == candidate_count && merged_own == own && merged_candidate != candidate)) {
      return merged_own;
    }
  }
  return merged_candidate == candidate ? nullptr : merged_candidate;
}

}  // namespace lockstep::cluster
