#include "controller/leader/restore_plan.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "change_log/history.h"
#include "common/parallel.h"
#include "controller/core/rollouts/versions.h"
#include "controller/leader/alias_merge.h"
#include "controller/leader/table_refill.h"
#include "version/manifest.h"

namespace lockstep::controller {
namespace {

// Gives `table` the nodes of `current`, and a node's drain from `lost` if only that has changed it
// after `base_position`.
void MergeNodes(const internal::RoutingTable& current, const internal::RoutingTable& lost,
                uint64_t base_position, internal::RoutingTable& table) {
  const auto is_lost_newer = [&](uint64_t current_position, uint64_t lost_position) {
    return current_position <= base_position && lost_position > current_position;
  };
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

absl::Status CheckVersionBlobs(store::Store& store, const internal::VersionEntry& version) {
  constexpr size_t kMaxConcurrentReadCount = 16;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto manifest,
                            version::ReadManifestBlob(store, version.manifest()));
  const std::vector<internal::BlobReference> blobs = version::ListBlobs(manifest);
  const auto check_blob = [&](size_t index) {
    const std::string key = store::GetBlobKey(blobs[index].digest());
    const auto object = store.GetObjectInfo(key);
    if (!absl::IsNotFound(object.status())) LOCKSTEP_RETURN_IF_ERROR(object.status());
    if (object.ok() && object->size_bytes == blobs[index].size_bytes()) return absl::OkStatus();
    return absl::DataLossError(
        fmt::format("{} {}", key, object.ok() ? "has the wrong size" : "is missing"));
  };
  return RunInParallel(blobs.size(), check_blob, kMaxConcurrentReadCount);
}

absl::StatusOr<internal::RoutingTable> MakeRestoredTable(const Survey& survey,
                                                         std::span<const std::string> fork_tables,
                                                         const internal::LogHistory& old_history,
                                                         const internal::LogState& log,
                                                         store::Store& store,
                                                         v1::RestoreResponse& response) {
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
  // An interrupted restore may have merged the fork of a lost table.
  for (const internal::MergedFork& fork : old_history.merged_forks()) {
    for (const cluster::TablePointer& lost : lost_tables) {
      if (std::ranges::count(fork.term_ends(), lost->log_point().term(),
                             &internal::LogPoint::term) > 0) {
        base_position = std::min(base_position, fork.base_position());
      }
    }
  }
  internal::RoutingTable table = MakeRefillTable(logged, survey.tables, 0);
  if (!lost_tables.empty()) {
    std::ranges::stable_sort(lost_tables, {}, &internal::RoutingTable::number);
    const internal::RoutingTable current = std::move(table);
    LOCKSTEP_ASSIGN_OR_RETURN(
        table,
        MergeAliases(current, {lost_tables, base_position, old_history, log, store}, response));
    MergeNodes(current, *lost_tables.back(), base_position, table);
  }
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    const absl::Status status = CheckVersionBlobs(store, *version);
    if (absl::IsDataLoss(status)) {
      response.add_warnings(
          fmt::format("the store lacks version {:?}: {}", version->name(), status));
    }
  }

  const uint64_t highest_epoch =
      std::max({logged.table.epoch(), table.epoch(), highest_number / kTableNumbersPerEpoch});
  if (highest_epoch > 0) table.set_epoch(highest_epoch + 1);
  // Only the tables that are written from now on have a later placement.
  table.set_base_number(highest_number);
  RenumberTable(highest_number, table);
  table.mutable_controller()->set_activation_table_number(table.number());
  return table;
}

}  // namespace lockstep::controller
