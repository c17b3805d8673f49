#include "controller/leader/restore_plan.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "change_log/history.h"
#include "controller/core/rollouts/versions.h"
#include "controller/leader/table_refill.h"
#include "version/manifest.h"

namespace lockstep::controller {
namespace {

// A version ignores the changes up to its export positions. If one of those is the position of a
// lost entry, it would ignore the writes that take that position in this log.
absl::StatusOr<bool> AreVersionsOfLog(const internal::RoutingTable& lost, uint64_t base_position,
                                      const internal::LogHistory& history, store::Store& store) {
  const std::vector<const internal::VersionEntry*> resident_versions = cluster::ListVersions(lost);
  for (const internal::VersionEntry* version : cluster::ListRetainedVersions(lost)) {
    const auto manifest = version::ReadManifestBlob(store, version->manifest());
    if (!manifest.ok() && !absl::IsDataLoss(manifest.status())) return manifest.status();
    // The store may lack a version that is not resident. No node can load it then.
    if (!manifest.ok() && std::ranges::count(resident_versions, version) == 0) continue;
    const auto is_lost = [&](uint64_t position) {
      return position > base_position || change_log::IsReusedPosition(history, position);
    };
    if (manifest.ok() && std::ranges::none_of(ListExportPositions(*manifest), is_lost)) {
      continue;
    }
    spdlog::warn("the lost rollouts are not restored: version {:?} {}", version->name(),
                 manifest.ok() ? "has the --log-position of a lost entry" : "is not in the store");
    return false;
  }
  return true;
}

// Both tables continue the log up to `base_position`. The rollouts and each node's drain come from
// `lost` if only that has changed them since.
absl::StatusOr<internal::RoutingTable> MergeLostTable(const internal::RoutingTable& current,
                                                      const internal::RoutingTable& lost,
                                                      uint64_t base_position,
                                                      const internal::LogHistory& history,
                                                      store::Store& store) {
  const auto is_lost_newer = [&](uint64_t current_position, uint64_t lost_position) {
    return current_position <= base_position && lost_position > current_position;
  };
  bool takes_rollouts = is_lost_newer(current.rollout_position(), lost.rollout_position());
  if (takes_rollouts) {
    LOCKSTEP_ASSIGN_OR_RETURN(takes_rollouts,
                              AreVersionsOfLog(lost, base_position, history, store));
  }
  internal::RoutingTable table = takes_rollouts ? lost : current;
  for (const internal::NodeEntry& node : current.nodes()) {
    if (cluster::FindNode(table, node.name()) == nullptr) *table.add_nodes() = node;
  }
  for (internal::NodeEntry& node : *table.mutable_nodes()) {
    const internal::NodeEntry* current_node = cluster::FindNode(current, node.name());
    const internal::NodeEntry* lost_node = cluster::FindNode(lost, node.name());
    if (current_node == nullptr || lost_node == nullptr) continue;
    const bool is_lost = is_lost_newer(current_node->drain_position(), lost_node->drain_position());
    CopyDrain(is_lost ? *lost_node : *current_node, node);
  }
  std::sort(table.mutable_nodes()->pointer_begin(), table.mutable_nodes()->pointer_end(),
            [](const auto* left, const auto* right) { return left->name() < right->name(); });
  return table;
}

}  // namespace

absl::Status CheckProcessesAnswered(const Survey& survey, const internal::LogState& log,
                                    const v1::RestoreRequest& request) {
  std::set<std::string> names;
  // A router is in no table, so only its last report names it.
  for (const Holding& holding : survey.holdings) {
    if (!holding.is_table && BelongsToLog(holding, log)) names.insert(holding.holder_name);
  }
  for (const auto& [address, process] : survey.processes) names.erase(process.name);
  for (const auto& [address, process] : survey.processes) {
    if (process.source == nullptr) names.insert(process.name);
  }
  for (const std::string& name : request.without()) names.erase(name);
  if (names.empty()) return absl::OkStatus();
  return absl::AbortedError(fmt::format(
      "cannot reach {}, which may hold lost entries; start or reconnect them and repeat the "
      "command, or proceed with: lockstep restore --without {}",
      fmt::join(names, ", "), fmt::join(names, " --without ")));
}

absl::StatusOr<internal::RoutingTable> MakeRestoredTable(const Survey& survey,
                                                         std::span<const std::string> fork_tables,
                                                         const internal::LogHistory& old_history,
                                                         const internal::LogState& log,
                                                         store::Store& store) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LoggedTable logged, ParseLoggedTable(log));
  std::vector<cluster::TablePointer> lost_tables;
  for (const cluster::TablePointer& table : survey.tables) {
    // A log that is still empty has a new cluster id.
    const bool is_own = table->cluster_id() == logged.table.cluster_id() || log.table().empty();
    if (is_own && !change_log::ContainsPoint(log.history(), table->log_point())) {
      lost_tables.push_back(table);
    }
  }
  for (const std::string& bytes : fork_tables) {
    const auto table = std::make_shared<internal::RoutingTable>();
    if (table->ParseFromString(bytes)) lost_tables.push_back(table);
  }
  uint64_t highest_number = logged.table.number();
  for (const cluster::TablePointer& table : lost_tables) {
    highest_number = std::max(highest_number, table->number());
  }
  for (const Holding& holding : survey.holdings) {
    if (BelongsToLog(holding, log)) highest_number = std::max(highest_number, holding.table_number);
  }

  uint64_t base_position = log.history().end().position();
  for (const internal::MergedFork& fork :
       log.history().merged_forks() | std::views::drop(old_history.merged_forks_size())) {
    base_position = std::min(base_position, fork.base_position());
  }
  internal::RoutingTable table = MakeRefillTable(logged, survey.tables, 0);
  if (!lost_tables.empty()) {
    const auto get_number = [](const cluster::TablePointer& lost) { return lost->number(); };
    const cluster::TablePointer lost = std::ranges::max(lost_tables, {}, get_number);
    LOCKSTEP_ASSIGN_OR_RETURN(table,
                              MergeLostTable(table, *lost, base_position, log.history(), store));
  }

  const uint64_t highest_epoch =
      std::max(logged.table.epoch(), highest_number / kTableNumbersPerEpoch);
  if (highest_epoch > 0) table.set_epoch(highest_epoch + 1);
  // Only the tables that are written from now on have a later placement.
  table.set_base_number(highest_number);
  RenumberTable(highest_number, table);
  table.mutable_controller()->set_activation_table_number(table.number());
  return table;
}

}  // namespace lockstep::controller
