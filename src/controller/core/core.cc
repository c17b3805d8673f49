#include "controller/core/core.h"

#include <algorithm>

#include "cluster/cluster_identity.h"
#include "cluster/skipped_epochs.h"
#include "controller/core/capacity_gate.h"
#include "controller/core/known_routers.h"
#include "controller/core/leader_checkpoint.h"
#include "controller/core/membership.h"
#include "controller/core/query_load.h"
#include "controller/core/shard_loads.h"
#include "controller/core/versions.h"

namespace lockstep::controller {
namespace {

constexpr size_t kMaxRequestIdBytes = 128;
constexpr int kAppliedCommandCount = 128;
// An unreachable process may hold a table that is newer than the adopted one by a few writes.
constexpr uint64_t kAdoptionNumberGap = 10'000;

// A table that changes only `suspect` flags may be delayed. In a large cluster, one table for each
// lease that expires or returns would load etcd and the nodes so much that more leases expire.
bool DiffersOnlyInLeases(internal::RoutingTable table, const internal::RoutingTable& current) {
  if (table.nodes_size() != current.nodes_size()) return false;
  for (int node = 0; node < table.nodes_size(); ++node) {
    table.mutable_nodes(node)->set_suspect(current.nodes(node).suspect());
  }
  *table.mutable_controller()->mutable_routers() = current.controller().routers();
  return table.SerializeAsString() == current.SerializeAsString();
}

}  // namespace

Decision Core::ComputeDecision(const Snapshot& snapshot) {
  return FinishUpdate(snapshot, BeginUpdate(snapshot));
}

absl::StatusOr<Decision> Core::ApplyCommand(const Snapshot& snapshot,
                                            const v1::CommandHeader& header,
                                            const CommandFunction& command) {
  TableUpdate update = BeginUpdate(snapshot);
  uint64_t rollout_id = 0;
  if (const auto* applied = FindAppliedCommand(*snapshot.table, header.request_id())) {
    rollout_id = applied->rollout_id();
  } else {
    LOCKSTEP_RETURN_IF_ERROR(CheckCommandHeader(*snapshot.table, header));
    LOCKSTEP_ASSIGN_OR_RETURN(rollout_id, command(update));
    RecordAppliedCommand(update, header.request_id(), rollout_id);
  }
  Decision decision = FinishUpdate(snapshot, std::move(update));
  decision.rollout_id = rollout_id;
  return decision;
}

TableUpdate Core::BeginUpdate(const Snapshot& snapshot) {
  observations_.RecordSnapshot(snapshot);
  TableUpdate update{*snapshot.table, snapshot.reports, observations_,
                     options_,        snapshot.now,     snapshot.wall_time_ms};
  update.table.set_number(update.table.number() + 1);
  ReplayChangesSinceCheckpoint(update);
  UpdateKnownRouters(update);
  UpdateNodes(update);
  UpdateRoutability(update);
  if (!IsFrozen(update.table)) RemoveDrainedAssignments(update);
  RecordPeakLoad(update);
  RecordBusyThreads(update);
  RecordShardLoads(update);
  return update;
}

Decision Core::FinishUpdate(const Snapshot& snapshot, TableUpdate update) {
  Decision decision{.progress = AdvanceRollout(update, planner_)};
  WriteLeaderCheckpoint(update);
  const internal::RoutingTable& current = *snapshot.table;
  RecordRetiredVersions(current, update);
  const internal::ControllerState& state = current.controller();
  uint64_t overdue_table_number = 0;
  for (const uint64_t number : {state.activation_table_number(), state.abort_table_number()}) {
    if (observations_.GetTableAge(number, snapshot.now) >= options_.confirmation_timeout) {
      overdue_table_number = std::max(overdue_table_number, number);
    }
  }
  decision.expired_routers = ListUnconfirmedRouters(overdue_table_number, snapshot.reports);
  // The table has no map fields, so equal tables have equal bytes.
  const uint64_t number = update.table.number();
  update.table.set_number(current.number());
  if (update.table.SerializeAsString() != current.SerializeAsString() &&
      (observations_.GetTableAge(current.number(), snapshot.now) >=
           cluster::GetSpreadPeriod(current) ||
       !DiffersOnlyInLeases(update.table, current))) {
    update.table.set_number(number);
    decision.table = std::move(update.table);
  }
  return decision;
}

absl::Status CheckCommandHeader(const internal::RoutingTable& table,
                                const v1::CommandHeader& header) {
  if (header.request_id().empty() || header.request_id().size() > kMaxRequestIdBytes) {
    return absl::InvalidArgumentError(fmt::format("request_id must have 1 to {} bytes, but has {}",
                                                  kMaxRequestIdBytes, header.request_id().size()));
  }
  if (header.has_expected_epoch() && header.expected_epoch() != table.epoch()) {
    return absl::AbortedError(fmt::format("expected_epoch is {}, but the cluster is at epoch {}",
                                          header.expected_epoch(), table.epoch()));
  }
  return absl::OkStatus();
}

void RecordAppliedCommand(TableUpdate& update, const std::string& request_id, uint64_t rollout_id) {
  auto& commands = *update.GetMutableState().mutable_applied_commands();
  internal::AppliedCommand& record = *commands.Add();
  record.set_request_id(request_id);
  record.set_rollout_id(rollout_id);
  TrimOldest(commands, kAppliedCommandCount);
}

const internal::AppliedCommand* FindAppliedCommand(const internal::RoutingTable& table,
                                                   const std::string& request_id) {
  const auto& commands = table.controller().applied_commands();
  const auto position =
      std::ranges::find(commands, request_id, &internal::AppliedCommand::request_id);
  return position == commands.end() ? nullptr : &*position;
}

bool IsAheadOfTable(const internal::RoutingTable& table, const std::string& cluster_id,
                    uint64_t table_number) {
  if (cluster_id == cluster::GetClusterIdentity(table) || table.number() == 0)
    return table_number > table.number() ||
           cluster::IsSkippedEpoch(table, table_number / kTableNumbersPerEpoch);
  // A table of another cluster wins only if it has an epoch and the one in etcd has none.
  return table.epoch() == 0 && table_number >= kTableNumbersPerEpoch;
}

std::optional<internal::RoutingTable> AdoptTable(const internal::RoutingTable& current,
                                                 internal::RoutingTable found) {
  if (!IsAheadOfTable(current, cluster::GetClusterIdentity(found), found.number()))
    return std::nullopt;
  found.set_number(std::max(found.number(), current.number()) + kAdoptionNumberGap);
  found.mutable_controller()->set_adoption_table_number(found.number());
  return found;
}

}  // namespace lockstep::controller
