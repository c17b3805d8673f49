#include "builder/uncreated_items.h"

#include <algorithm>
#include <map>
#include <set>

#include "absl/container/flat_hash_set.h"
#include "builder/exported_items.h"
#include "change_log/change_values.h"
#include "change_log/storage/log_garbage.h"
#include "version/manifest.h"

namespace lockstep::builder {
namespace {

using ExportedItems = std::map<std::string, ExportedItem>;

// Returns the ids that, after `position`, have an update that cannot create an item, and then one
// that can. A put replaces the whole item, so the changes before it do not matter.
absl::StatusOr<std::vector<std::string>> ListCandidates(store::Store& store,
                                                        const std::string& cluster_name,
                                                        uint64_t position) {
  absl::flat_hash_set<std::string> updated_ids;
  std::set<std::string> ids;
  const auto record_change = [&](uint64_t, int64_t, const v1::Change& change) {
    const std::string& id = change_log::GetChangeId(change);
    if (change.update().create_if_absent()) {
      if (updated_ids.contains(id)) ids.insert(id);
    } else if (change.has_update()) {
      updated_ids.insert(id);
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      change_log::ReplayStoredChanges(store, cluster_name, position, record_change).status());
  return std::vector(ids.begin(), ids.end());
}

// Removes from `rows` the items that `active` had at their export position, or may have had.
absl::Status EraseExistingItems(store::Store& store, const std::string& cluster_name,
                                const internal::Manifest& active, ExportedItems& rows) {
  std::vector<std::string> ids;
  for (const auto& [id, row] : rows) ids.push_back(id);
  LOCKSTEP_ASSIGN_OR_RETURN(const ExportedItems items, FindExportedItems(store, active, ids));
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::PendingItems pending, ReadPendingItems(store, active));
  absl::flat_hash_set<std::string> existing_ids;
  for (const auto& [id, item] : items) {
    if (item.row_id) existing_ids.insert(id);
  }
  for (const std::string& id : pending.uncreated_ids()) existing_ids.erase(id);
  for (const internal::ChangeRecord& record : pending.records())
    existing_ids.insert(change_log::GetChangeId(record.change()));
  const auto apply_change = [&](uint64_t position, int64_t, const v1::Change& change) {
    const std::string& id = change_log::GetChangeId(change);
    const auto item = items.find(id);
    if (item != items.end() && position > item->second.log_position &&
        position <= rows.at(id).log_position) {
      if (change.has_put() || change.update().create_if_absent()) existing_ids.insert(id);
      if (change.has_delete_()) existing_ids.erase(id);
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(change_log::ReplayStoredChanges(store, cluster_name,
                                                           version::GetExportPosition(active),
                                                           apply_change)
                               .status());
  std::erase_if(rows, [&](const auto& row) {
    const auto item = items.find(row.first);
    // A newer export does not show what existed before it.
    return existing_ids.contains(row.first) ||
           (item != items.end() && item->second.log_position > row.second.log_position);
  });
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<std::vector<std::string>>> FindUncreatedIds(
    store::Store& store, const std::string& cluster_name, const internal::RoutingTable& table,
    const internal::Manifest& manifest) {
  std::vector<std::vector<std::string>> shards(manifest.segments_size());
  if (table.active_versions().empty()) return shards;
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::vector<std::string> ids,
      ListCandidates(store, cluster_name, version::GetExportPosition(manifest)));
  LOCKSTEP_ASSIGN_OR_RETURN(ExportedItems rows, FindExportedItems(store, manifest, ids));
  std::erase_if(rows, [](const auto& row) { return !row.second.row_id; });
  for (const internal::VersionEntry& entry : table.active_versions()) {
    if (rows.empty()) break;
    LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest active,
                              version::ReadManifestBlob(store, entry.manifest()));
    LOCKSTEP_RETURN_IF_ERROR(EraseExistingItems(store, cluster_name, active, rows));
  }
  for (const auto& [id, row] : rows) shards[row.shard].push_back(id);
  return shards;
}

}  // namespace lockstep::builder
