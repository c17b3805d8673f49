#include "controller/core/commands.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/table.h"
#include "controller/core/rollouts/lineage.h"
#include "controller/core/rollouts/rollout.h"
#include "controller/core/rollouts/versions.h"
#include "version/names.h"

namespace lockstep::controller {
namespace {

absl::StatusOr<google::protobuf::RepeatedPtrField<internal::NodeEntry>::iterator> GetNode(
    TableUpdate& update, const std::string& name) {
  auto& nodes = *update.table.mutable_nodes();
  const auto node = std::ranges::find(nodes, name, &internal::NodeEntry::name);
  if (node == nodes.end()) return absl::NotFoundError(fmt::format("no node is named {:?}", name));
  return node;
}

// Returns whether a missing router has `name`.
bool RemoveMissingRouter(TableUpdate& update, const std::string& name) {
  auto& routers = *update.GetMutableState().mutable_missing_routers();
  const auto router = std::ranges::find(routers, name, &internal::MissingRouter::name);
  if (router == routers.end()) return false;
  routers.erase(router);
  return true;
}

}  // namespace

absl::Status MakeUnnamedCommandError(const internal::RoutingTable& table,
                                     std::string_view command) {
  const bool is_rollback = command == "rollback";
  const cluster::Alias alias = cluster::GetDefaultAlias(table);
  const std::string& version = is_rollback ? alias.GetActive().name() : alias.GetStaged().name();
  return absl::InvalidArgumentError(fmt::format("name the version: {}{} {}", command,
                                                is_rollback ? " --from" : "",
                                                version.empty() ? "VERSION" : version));
}

absl::Status SelectAlias(TableUpdate& update, std::string_view name) {
  LOCKSTEP_RETURN_IF_ERROR(version::ValidateName("alias", name));
  update.alias_name = name;
  if (name == cluster::kDefaultAlias || update.GetAlias().HasVersions()) return absl::OkStatus();
  return absl::NotFoundError(fmt::format("no alias is named {:?}", name));
}

CommandResult ReleaseHold(TableUpdate& update, const v1::VersionRequest& request) {
  const std::string& version = request.version();
  update.alias_name = FindAliasOfVersion(update.table, version).GetName();
  // A repeated command returns the rollout that has activated the version.
  for (const v1::Rollout& earlier : update.GetState().rollouts()) {
    if (earlier.version() == version && earlier.epoch() != 0 &&
        earlier.epoch() == update.GetAlias().GetActive().activation_epoch()) {
      return MakeResponse(earlier.id());
    }
  }
  v1::Rollout* rollout = FindPendingRollout(update);
  if (rollout == nullptr || rollout->version() != version) {
    std::vector<std::string> names;
    for (const v1::Rollout& other : update.GetState().rollouts()) {
      if (!HasEnded(other) && other.epoch() == 0) names.push_back(other.version());
    }
    if (names.empty())
      return absl::FailedPreconditionError("no rollout is waiting to be activated");
    return absl::FailedPreconditionError(
        fmt::format("the held version is {}, not {:?}", fmt::join(names, " or "), version));
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckPendingVersionFits(update));
  v1::RolloutOptions& options = *rollout->mutable_options();
  if (request.has_max_missing_vectors())
    options.set_max_missing_vectors(request.max_missing_vectors());
  // A rollout that had no hold gets none from missing vectors: its own command is waiting for it.
  if (options.hold()) rollout->set_release_log_position(update.log.change_position());
  options.set_hold(false);
  rollout->clear_reason();
  return MakeResponse(rollout->id());
}

CommandResult AbortRollout(TableUpdate& update, std::span<const Validation> validations,
                           const std::string& version) {
  update.alias_name = FindAliasOfVersion(update.table, version).GetName();
  if (const uint64_t id = AbortIfStaging(update, validations, version, "abort"); id != 0)
    return MakeResponse(id);
  if (update.GetAlias().HasActive() && version == update.GetAlias().GetActive().name()) {
    return absl::FailedPreconditionError(
        fmt::format("version {0} is already active; use `rollback --from {0}`", version));
  }
  return absl::FailedPreconditionError(
      fmt::format("no rollout of version {:?} is in progress", version));
}

CommandResult RetireNow(TableUpdate& update) {
  if (update.GetAlias().HasPrevious()) LOCKSTEP_RETURN_IF_ERROR(CheckNoPendingRollout(update));
  RetirePreviousVersion(update);
  const v1::Rollout* rollout = FindOpenRollout(update);
  return MakeResponse(rollout != nullptr && rollout->epoch() != 0 ? rollout->id() : 0);
}

CommandResult DeleteAlias(TableUpdate& update, const std::string& name,
                          std::span<const Validation> validations) {
  const absl::Status selection = SelectAlias(update, name);
  if (name == cluster::kDefaultAlias)
    return absl::FailedPreconditionError("the alias default cannot be deleted");
  // The first rollout of an alias is validated before the table has the alias.
  if (!AbortValidationsOfAlias(update, validations, name)) LOCKSTEP_RETURN_IF_ERROR(selection);
  AbortIfStaging(update, {}, GetPendingVersion(update).name(), "alias delete");
  SupersedeRollout(update);
  RetirePreviousVersion(update);
  internal::ControllerState& state = update.GetMutableState();
  cluster::EraseByAlias(*update.table.mutable_active_versions(), name);
  cluster::EraseByAlias(*state.mutable_rollback_targets(), name);
  cluster::EraseByAlias(*state.mutable_activated_versions(), name);
  state.set_abort_table_number(update.table.number());
  return MakeResponse(0);
}

CommandResult SetNodeDraining(TableUpdate& update, const std::string& name, bool draining) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto node, GetNode(update, name));
  node->set_draining(draining);
  const auto remaining_count =
      std::ranges::count(update.table.nodes(), false, &internal::NodeEntry::draining);
  if (draining && remaining_count < update.options.placement.min_replicas) {
    return absl::FailedPreconditionError(
        fmt::format("draining node {} would leave {} nodes, fewer than min_replicas={}", name,
                    remaining_count, update.options.placement.min_replicas));
  }
  return MakeResponse(0);
}

CommandResult RemoveNode(TableUpdate& update, const std::string& name) {
  // A router and a node on one host have the same default name.
  const internal::NodeEntry* entry = cluster::FindNode(update.table, name);
  if (RemoveMissingRouter(update, name) && (entry == nullptr || !entry->suspect()))
    return MakeResponse(0);
  if (entry == nullptr && update.reports.routers.contains(name)) {
    return absl::FailedPreconditionError(
        fmt::format("router {} holds a lease; stop it, and wait for the lease to expire", name));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto node, GetNode(update, name));
  if (!node->suspect()) {
    return absl::FailedPreconditionError(
        fmt::format("node {} is live; drain it and stop it before removing it", name));
  }
  update.table.mutable_nodes()->erase(node);
  return MakeResponse(0);
}

}  // namespace lockstep::controller
