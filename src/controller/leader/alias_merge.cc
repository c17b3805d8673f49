#include "controller/leader/alias_merge.h"

#include <algorithm>
#include <map>
#include <set>

#include "change_log/history.h"
#include "change_log/writer/merge_context.h"
#include "controller/core/rollouts/unchanged_commands.h"
#include "controller/core/rollouts/versions.h"
#include "version/manifest.h"
#include "version/probes.h"

namespace lockstep::controller {
namespace {

using cluster::Alias;
using internal::RoutingTable;

// AliasPosition.order_time_ms and rollout_position.
using ChangeOrder = std::pair<int64_t, uint64_t>;

ChangeOrder GetChangeOrder(const Alias& alias) {
  const RoutingTable& table = alias.GetTable();
  if (const auto* change = cluster::FindByAlias(table.alias_positions(), alias.GetName())) {
    return {change->order_time_ms(), change->rollout_position()};
  }
  // An earlier release recorded one position for all aliases.
  return {0, table.alias_positions().empty() ? table.rollout_position() : 0};
}

void SetChangeOrder(const std::string& alias, ChangeOrder order, RoutingTable& table) {
  internal::AliasPosition change;
  change.set_alias(alias);
  change.set_order_time_ms(order.first);
  change.set_rollout_position(order.second);
  cluster::SetByAlias(*table.mutable_alias_positions(), std::move(change));
}

void AddAliasNames(const RoutingTable& table, std::set<std::string>& names) {
  for (const Alias& alias : cluster::ListAliases(table)) names.insert(alias.GetName());
  for (const internal::AliasPosition& change : table.alias_positions())
    names.insert(change.alias());
}

bool HaveSameVersions(const Alias& left, const Alias& right) {
  return IsSameVersion(left.GetActive(), right.GetActive()) &&
         IsSameVersion(left.GetStaged(), right.GetStaged());
}

bool IsActivation(const Alias& before, const Alias& after) {
  return before.HasStaged() && !after.HasStaged() &&
         IsSameVersion(before.GetStaged(), after.GetActive());
}

// Returns whether `after` only completes the command that staged its version. A restored cluster
// repeats such an activation by itself, which must not replace that version's lost rollback.
bool IsAutomaticActivation(const Alias& before, const Alias& after) {
  const auto is_released = [&](const v1::Rollout& rollout) {
    return cluster::GetAliasName(rollout) == before.GetName() && rollout.epoch() == 0 &&
           rollout.version() == before.GetStaged().name() && rollout.has_release_log_position();
  };
  return IsActivation(before, after) &&
         std::ranges::none_of(before.GetTable().controller().rollouts(), is_released);
}

// Returns the order of the last command of `alias` that conflicts with the versions of `other`.
ChangeOrder GetCommandOrder(const Alias& alias, const Alias& other) {
  ChangeOrder order = GetChangeOrder(alias);
  for (const auto& command : alias.GetTable().controller().unchanged_commands()) {
    if (!WouldChangeAlias(command, alias, other)) continue;
    order = std::max(order, {command.order_time_ms(), command.rollout_position()});
  }
  return order;
}

// An automatic activation has the order of its staging, and follows that.
bool IsLaterChange(const Alias& left, const Alias& right) {
  const ChangeOrder left_order = GetCommandOrder(left, right);
  const ChangeOrder right_order = GetCommandOrder(right, left);
  return left_order != right_order ? left_order > right_order : IsActivation(right, left);
}

std::string DescribeChange(const Alias& lost) {
  if (!lost.HasVersions()) return fmt::format("the lost deletion of alias {:?}", lost.GetName());
  return fmt::format("the lost change of alias {:?} to version {:?}", lost.GetName(),
                     (lost.HasStaged() ? lost.GetStaged() : lost.GetActive()).name());
}

// A version ignores the changes up to its export positions. If one of those is the position of a
// lost entry, it would ignore the writes that take that position in this log.
absl::StatusOr<bool> AreVersionsOfLog(const Alias& lost, const AliasMerge& merge,
                                      v1::RestoreResponse& response) {
  const internal::VersionEntry& target = lost.GetRollbackTarget().version();
  for (const auto* version : {&lost.GetActive(), &lost.GetPrevious(), &lost.GetStaged(), &target}) {
    if (!version->has_manifest()) continue;
    const auto manifest = version::ReadManifestBlob(merge.store, version->manifest());
    if (!manifest.ok() && !absl::IsDataLoss(manifest.status())) return manifest.status();
    // The store may lack a version that is not resident. No node can load it then.
    if (!manifest.ok() && version == &target) continue;
    if (!manifest.ok()) {
      response.add_warnings(fmt::format("{} is not restored, because the store lacks version {:?}",
                                        DescribeChange(lost), version->name()));
      return false;
    }
    internal::Space space;
    space.set_dimension(manifest->dimension());
    for (const float value : version::GetProbeValues(*manifest)) space.add_probe_values(value);
    if (const auto own = merge.log.spaces().find(manifest->space());
        own != merge.log.spaces().end() && change_log::HaveOtherModels(own->second, space)) {
      response.add_omissions(fmt::format("{}: space {:?} now has another model",
                                         DescribeChange(lost), manifest->space()));
      return false;
    }
    for (const uint64_t position : ListExportPositions(*manifest)) {
      const bool is_lost = position > merge.base_position ||
                           !change_log::ContainsPoint(merge.log.history(), manifest->log_point()) ||
                           change_log::IsReusedPosition(merge.log.history(), position) ||
                           change_log::PrecedesMergedChanges(merge.log.history(), position);
      if (!is_lost && position >= merge.log.history().truncated_position()) continue;
      response.add_omissions(
          fmt::format("{}: version {:?} has the --log-position of {}", DescribeChange(lost),
                      version->name(), is_lost ? "a lost entry" : "an entry that gc has dropped"));
      return false;
    }
  }
  return true;
}

// Returns whether `lost` replaces `current`.
absl::StatusOr<bool> ChooseLostAlias(const Alias& current, const Alias& lost,
                                     const AliasMerge& merge, v1::RestoreResponse& response) {
  const ChangeOrder order = GetChangeOrder(lost);
  const ChangeOrder current_order = GetChangeOrder(current);
  // Without times, the positions after the base cannot be compared.
  if (IsLaterChange(lost, current) &&
      (order.first > 0 || current_order.second <= merge.base_position)) {
    return AreVersionsOfLog(lost, merge, response);
  }
  internal::LogPoint point = lost.GetTable().log_point();
  point.set_position(order.second);
  if (order.second > merge.base_position && !HaveSameVersions(current, lost) &&
      !change_log::IsMergedPoint(merge.old_history, point)) {
    response.add_omissions(
        fmt::format("{}, which a later command has replaced", DescribeChange(lost)));
  }
  return false;
}

void CopyAssignments(const Alias& source, RoutingTable& table) {
  std::set<std::string_view> digests;
  for (const auto* version : {&source.GetActive(), &source.GetPrevious(), &source.GetStaged()}) {
    for (const auto& segment : version->segments()) digests.insert(segment.digest());
  }
  // A segment that the table has placed keeps its replicas.
  for (const internal::NodeEntry& node : table.nodes()) {
    for (const auto& assignment : node.assignments()) digests.erase(assignment.segment_digest());
  }
  for (internal::NodeEntry& node : *table.mutable_nodes()) {
    const internal::NodeEntry* source_node = cluster::FindNode(source.GetTable(), node.name());
    if (source_node == nullptr) continue;
    for (const internal::Assignment& assignment : source_node->assignments()) {
      if (digests.contains(assignment.segment_digest())) *node.add_assignments() = assignment;
    }
  }
}

// The epochs and rollout ids of `source` may have another meaning in `table`, so it gets new ones.
void CopyAlias(const Alias& source, RoutingTable& table) {
  const RoutingTable& lost = source.GetTable();
  const auto copy_messages = [&](const auto& messages, auto& copies, const auto& renumber) {
    cluster::EraseByAlias(copies, source.GetName());
    for (const auto& message : messages) {
      if (cluster::GetAliasName(message) == source.GetName()) renumber(*copies.Add() = message);
    }
  };
  const auto copy_message = [&](const auto& messages, auto& copies) {
    cluster::EraseByAlias(copies, source.GetName());
    if (const auto* message = cluster::FindByAlias(messages, source.GetName())) {
      cluster::SetByAlias(copies, *message);
    }
  };
  internal::ControllerState& state = *table.mutable_controller();
  copy_message(lost.previous_versions(), *table.mutable_previous_versions());
  copy_message(lost.active_versions(), *table.mutable_active_versions());
  copy_message(lost.staged_versions(), *table.mutable_staged_versions());
  copy_message(lost.controller().rollback_targets(), *state.mutable_rollback_targets());
  copy_message(lost.controller().retentions(), *state.mutable_retentions());
  copy_messages(lost.controller().activated_versions(), *state.mutable_activated_versions(),
                [](const auto&) {});
  std::map<uint64_t, uint64_t> epochs;
  for (auto* versions : {table.mutable_previous_versions(), table.mutable_active_versions()}) {
    internal::VersionEntry* version = cluster::FindByAlias(*versions, source.GetName());
    if (version == nullptr) continue;
    table.set_epoch(table.epoch() + 1);
    epochs[version->activation_epoch()] = table.epoch();
    version->set_activation_epoch(table.epoch());
  }
  const auto renumber_epoch = [&](auto& message) {
    if (epochs.contains(message.epoch())) message.set_epoch(epochs[message.epoch()]);
  };
  copy_messages(lost.controller().history(), *state.mutable_history(), renumber_epoch);
  uint64_t last_id = 0;
  for (const v1::Rollout& rollout : state.rollouts()) last_id = std::max(last_id, rollout.id());
  copy_messages(lost.controller().rollouts(), *state.mutable_rollouts(), [&](v1::Rollout& rollout) {
    rollout.set_id(++last_id);
    renumber_epoch(rollout);
  });
  CopyAssignments(source, table);
  SetChangeOrder(source.GetName(), GetChangeOrder(source), table);
}

}  // namespace

bool RecordRolloutPositions(const RoutingTable& previous, const internal::Origin& origin,
                            bool is_command, RoutingTable& table) {
  for (auto& command : *table.mutable_controller()->mutable_unchanged_commands()) {
    if (command.rollout_position() > 0) continue;
    command.set_order_time_ms(origin.order_time_ms());
    command.set_rollout_position(origin.position());
  }
  std::set<std::string> names;
  AddAliasNames(previous, names);
  AddAliasNames(table, names);
  const auto is_changed = [&](const std::string& name) {
    return !HaveSameVersions({previous, name}, {table, name});
  };
  if (std::ranges::none_of(names, is_changed)) return false;
  const ChangeOrder order = {origin.order_time_ms(), origin.position()};
  table.set_rollout_position(origin.position());
  for (const std::string& name : names) {
    const bool has_new_order =
        is_changed(name) && (is_command || !IsAutomaticActivation({previous, name}, {table, name}));
    SetChangeOrder(name, has_new_order ? order : GetChangeOrder({previous, name}), table);
  }
  return true;
}

absl::StatusOr<RoutingTable> MergeAliases(const RoutingTable& current, const AliasMerge& merge,
                                          v1::RestoreResponse& response) {
  const RoutingTable& newest = *merge.lost_tables.back();
  std::set<std::string> names;
  AddAliasNames(current, names);
  for (const cluster::TablePointer& lost : merge.lost_tables) AddAliasNames(*lost, names);
  std::vector<Alias> chosen_aliases;
  bool is_newest_complete = true;
  for (const std::string& name : names) {
    Alias lost(newest, name);
    for (const cluster::TablePointer& table : merge.lost_tables) {
      if (IsLaterChange({*table, name}, lost)) lost = {*table, name};
    }
    const Alias own(current, name);
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_chosen, ChooseLostAlias(own, lost, merge, response));
    if (is_chosen) chosen_aliases.push_back(lost);
    is_newest_complete &= is_chosen ? &lost.GetTable() == &newest
                                    : HaveSameVersions(own, {newest, name}) &&
                                          GetChangeOrder(own) == GetChangeOrder({newest, name});
  }
  // The placement of `newest` is planned for all of its versions together.
  RoutingTable table = !chosen_aliases.empty() && is_newest_complete ? newest : current;
  if (!chosen_aliases.empty() && !is_newest_complete) {
    table.set_epoch(std::max(current.epoch(), newest.epoch()));
    for (const Alias& alias : chosen_aliases) CopyAlias(alias, table);
  }
  const auto add_commands = [&](const RoutingTable& source) {
    for (const auto& command : source.controller().unchanged_commands())
      AddUnchangedCommand(command, *table.mutable_controller());
  };
  add_commands(current);
  for (const cluster::TablePointer& lost : merge.lost_tables) add_commands(*lost);
  return table;
}

}  // namespace lockstep::controller
