#include "controller/leader/table_refill.h"

#include <algorithm>

#include "change_log/history.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/rollouts/versions.h"

namespace lockstep::controller {
namespace {

// An unreachable process may hold a table that is newer than every known one by a few writes.
constexpr uint64_t kRefillNumberGap = 10'000;

bool HasLogPoint(const internal::RoutingTable& table, const internal::LogPoint& point) {
  return table.log_point().position() == point.position() &&
         table.log_point().term() == point.term();
}

// Returns whether `copy` may have placement changes from the time in which the append of `logged`
// was pending.
bool MayHaveLaterPlacement(const internal::RoutingTable& copy, const LoggedTable& logged) {
  return copy.cluster_id() == logged.table.cluster_id() && HasLogPoint(copy, logged.base_point) &&
         copy.number() > logged.table.base_number();
}

// An activation relies on the replicas that its own decision has made routable.
void KeepRoutableReplicas(const internal::NodeEntry& logged_node, internal::NodeEntry& node) {
  for (internal::Assignment& assignment : *node.mutable_assignments()) {
    const auto logged = std::ranges::find(logged_node.assignments(), assignment.segment_digest(),
                                          &internal::Assignment::segment_digest);
    if (logged != logged_node.assignments().end() && logged->routable() && !assignment.draining() &&
        logged->table_number() == assignment.table_number()) {
      assignment.set_routable(true);
    }
  }
}

void CopyPlacement(const internal::RoutingTable& source, internal::RoutingTable& table) {
  google::protobuf::RepeatedPtrField<internal::NodeEntry> nodes;
  for (const internal::NodeEntry& node : source.nodes()) {
    const internal::NodeEntry* logged_node = cluster::FindNode(table, node.name());
    // `remove-node` has removed it, unless the log still has its process under the original name.
    if (logged_node == nullptr && node.suspect() &&
        !(IsReplacedNode(node) && std::ranges::count(table.nodes(), node.grpc_address(),
                                                     &internal::NodeEntry::grpc_address) > 0)) {
      continue;
    }
    *nodes.Add() = node;
    if (logged_node == nullptr) continue;
    CopyDrain(*logged_node, *nodes.rbegin());
    KeepRoutableReplicas(*logged_node, *nodes.rbegin());
  }
  *table.mutable_nodes() = std::move(nodes);
}

void SetTableNumber(uint64_t number, internal::RoutingTable& table) {
  // Routers confirm by number, and other tables may have had the number of this one.
  internal::ControllerState& state = *table.mutable_controller();
  if (state.abort_table_number() == table.number()) state.set_abort_table_number(number);
  for (internal::RetiredVersion& version : *table.mutable_retired_versions()) {
    if (version.table_number() == table.number()) version.set_table_number(number);
  }
  table.set_number(number);
}

}  // namespace

absl::StatusOr<LoggedTable> ParseLoggedTable(const internal::LogState& log) {
  LoggedTable logged;
  if (!logged.table.ParseFromString(log.table())) {
    return absl::DataLossError(
        fmt::format("the routing table of log entry {} is malformed", log.table_position()));
  }
  // `migrate` writes an epoch without a number.
  logged.table.set_number(
      std::max(logged.table.number(), logged.table.epoch() * kTableNumbersPerEpoch));
  logged.base_point = logged.table.log_point();
  logged.table.set_cluster_id(log.history().cluster_id());
  *logged.table.mutable_log_point() = change_log::GetPoint(log.history(), log.table_position());
  return logged;
}

bool IncludesLoggedTable(const internal::RoutingTable& table, const LoggedTable& logged) {
  return table.cluster_id() == logged.table.cluster_id() &&
         HasLogPoint(table, logged.table.log_point());
}

std::optional<internal::RoutingTable> MakeDelayedTable(const LoggedTable& logged,
                                                       const internal::RoutingTable& current) {
  if (!HasLogPoint(current, logged.base_point) || current.number() < logged.table.base_number()) {
    return std::nullopt;
  }
  internal::RoutingTable table = logged.table;
  if (MayHaveLaterPlacement(current, logged)) CopyPlacement(current, table);
  SetTableNumber(std::max(table.number(), current.number() + 1), table);
  return table;
}

internal::RoutingTable MakeRefillTable(const LoggedTable& logged,
                                       std::span<const cluster::TablePointer> copies,
                                       uint64_t highest_number) {
  const internal::RoutingTable* successor = nullptr;
  const internal::RoutingTable* placement = nullptr;
  for (const cluster::TablePointer& copy : copies) {
    const auto keep_newer = [&](const internal::RoutingTable*& newest) {
      if (newest == nullptr || copy->number() > newest->number()) newest = copy.get();
    };
    if (IncludesLoggedTable(*copy, logged)) keep_newer(successor);
    if (MayHaveLaterPlacement(*copy, logged)) keep_newer(placement);
    if (copy->cluster_id() == logged.table.cluster_id()) {
      highest_number = std::max(highest_number, copy->number());
    }
  }
  internal::RoutingTable table = successor != nullptr ? *successor : logged.table;
  if (successor == nullptr && placement != nullptr) CopyPlacement(*placement, table);
  RenumberTable(highest_number, table);
  return table;
}

void CopyDrain(const internal::NodeEntry& source, internal::NodeEntry& node) {
  node.set_draining(source.draining());
  node.set_drain_position(source.drain_position());
}

void RenumberTable(uint64_t highest_number, internal::RoutingTable& table) {
  const uint64_t number =
      std::max({highest_number, table.number(), table.epoch() * kTableNumbersPerEpoch}) +
      kRefillNumberGap;
  SetTableNumber(number, table);
  table.mutable_controller()->set_adoption_table_number(number);
  table.clear_conflicting_cluster_id();
  // Such a node may have started again since, and takedowns must then wait for it.
  for (internal::NodeEntry& node : *table.mutable_nodes()) node.set_has_stopped(false);
}

}  // namespace lockstep::controller
