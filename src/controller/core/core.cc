#include "controller/core/core.h"

#include <algorithm>

#include "controller/core/nodes/assignments.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/nodes/query_load.h"
#include "controller/core/rollouts/capacity_gate.h"
#include "controller/core/rollouts/versions.h"

namespace lockstep::controller {
namespace {

constexpr size_t kMaxRequestIdBytes = 128;
constexpr int kAppliedCommandCount = 128;

// A table that changes only `suspect` flags may be delayed. In a large cluster, one table for each
// lease that expires or returns would load etcd and the nodes so much that more leases expire.
bool DiffersOnlyInLeases(internal::RoutingTable table, const internal::RoutingTable& current) {
  if (table.nodes_size() != current.nodes_size()) return false;
  for (int node = 0; node < table.nodes_size(); ++node) {
    table.mutable_nodes(node)->set_suspect(current.nodes(node).suspect());
  }
  *table.mutable_controller()->mutable_missing_routers() = current.controller().missing_routers();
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
  v1::CommandResponse response;
  if (const auto* applied = FindAppliedCommand(*snapshot.table, header.request_id())) {
    response = MakeResponse(applied->rollout_id(), applied->message());
  } else {
    LOCKSTEP_RETURN_IF_ERROR(CheckCommandHeader(*snapshot.table, header));
    LOCKSTEP_ASSIGN_OR_RETURN(response, command(update));
    RecordAppliedCommand(update, header.request_id(), response);
  }
  Decision decision = FinishUpdate(snapshot, std::move(update));
  decision.response = std::move(response);
  return decision;
}

TableUpdate Core::BeginUpdate(const Snapshot& snapshot) {
  observations_.RecordSnapshot(snapshot);
  observations_.RecordLatencies(snapshot, options_.slow_p99);
  TableUpdate update{
      *snapshot.table, snapshot.reports,      observations_, options_,
      snapshot.now,    snapshot.wall_time_ms, *snapshot.log, snapshot.log_health.ok()};
  update.table.set_number(update.table.number() + 1);
  UpdateMissingRouters(update);
  UpdateNodes(update);
  UpdateRoutability(update);
  PromoteLastReplicas(update.table);
  if (!IsFrozen(update.table)) RemoveDrainedAssignments(update);
  RecordPeakLoad(update);
  RecordBusyThreads(update);
  return update;
}

Decision Core::FinishUpdate(const Snapshot& snapshot, TableUpdate update) {
  Decision decision{.progress = AdvanceRollouts(update, planners_)};
  auxiliary_planner_.UpdateReplicas(update, snapshot.is_write_waiting_for_memory);
  decision.progress.stale_nodes = observations_.ListStaleNodes(snapshot.now);
  decision.progress.slow_routers = observations_.ListSlowRouters(snapshot.now);
  decision.progress.stopped_router = observations_.FindStoppedRouter(snapshot.now);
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
    decision.must_be_logged = update.must_be_logged;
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

bool IsUnchangedSince(const cluster::Alias& alias, uint64_t epoch) {
  const auto is_of_other_alias = [&](const v1::Activation& activation) {
    return activation.epoch() > epoch && cluster::GetAliasName(activation) != alias.GetName();
  };
  const internal::RoutingTable& table = alias.GetTable();
  return epoch + std::ranges::count_if(table.controller().history(), is_of_other_alias) ==
         table.epoch();
}

void RecordAppliedCommand(TableUpdate& update, const std::string& request_id,
                          const v1::CommandResponse& response) {
  auto& commands = *update.GetMutableState().mutable_applied_commands();
  internal::AppliedCommand& record = *commands.Add();
  record.set_request_id(request_id);
  record.set_rollout_id(response.rollout_id());
  record.set_message(response.message());
  TrimOldest(commands, kAppliedCommandCount);
  update.must_be_logged = true;
}

const internal::AppliedCommand* FindAppliedCommand(const internal::RoutingTable& table,
                                                   const std::string& request_id) {
  const auto& commands = table.controller().applied_commands();
  const auto position =
      std::ranges::find(commands, request_id, &internal::AppliedCommand::request_id);
  return position == commands.end() ? nullptr : &*position;
}

}  // namespace lockstep::controller
