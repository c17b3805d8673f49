#include "builder/new_rows.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "absl/container/flat_hash_map.h"
#include "builder/exported_items.h"
#include "change_log/change_values.h"
#include "change_log/storage/log_garbage.h"
#include "cluster/cluster_hash.h"
#include "version/id_list.h"
#include "version/manifest.h"

namespace lockstep::builder {
namespace {

// By GetRowKey.
using RowShards = absl::flat_hash_map<uint64_t, uint32_t>;

// Returns the rows of `manifest` whose items `active` lacks at the end of the log.
absl::StatusOr<RowShards> FindAbsentRows(store::Store& store, const std::string& cluster_name,
                                         uint64_t cluster_hash, const internal::Manifest& manifest,
                                         const internal::Manifest& active) {
  RowShards rows;
  const v1::IdType id_type = manifest.columns().id_type();
  // A negative id has another key in a version with string ids.
  if ((id_type == v1::ID_TYPE_STRING) != (active.columns().id_type() == v1::ID_TYPE_STRING))
    return rows;
  LOCKSTEP_ASSIGN_OR_RETURN(const ShardRowIds row_ids, ListRowsNotIn(store, manifest, active));
  for (uint32_t shard = 0; shard < row_ids.size(); ++shard) {
    for (const uint64_t id : row_ids[shard]) rows[GetRowKey(manifest, id)] = shard;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::PendingItems pending,
                            ReadPendingItems(store, active, cluster_hash));
  for (const auto* records :
       {&pending.records(), &pending.omitted_records(), &pending.unverified_records()}) {
    for (const internal::ChangeRecord& record : *records) {
      if (const auto key = change_log::ConvertId(change_log::GetChangeId(record.change()), id_type))
        rows.erase(*key);
    }
  }

  const uint64_t newest_position =
      std::ranges::max(active.segments(), {}, &internal::SegmentReference::log_position)
          .log_position();
  absl::flat_hash_map<uint64_t, uint64_t> deletion_positions;
  const auto record_change = [&](uint64_t position, int64_t, const v1::Change& change) {
    // An export may have an item again that a write before it has deleted.
    const bool is_deletion = change.has_delete_() && position > newest_position;
    if (!is_deletion && !change_log::MayCreateItem(change)) return absl::OkStatus();
    const auto key = change_log::ConvertId(change_log::GetChangeId(change), id_type);
    if (key && is_deletion) {
      deletion_positions[*key] = position;
    } else if (key) {
      deletion_positions.erase(*key);
      rows.erase(*key);
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(change_log::ReplayStoredChanges(store, cluster_name,
                                                           version::GetExportPosition(active),
                                                           record_change)
                               .status());
  const auto keys = std::views::keys(deletion_positions);
  const std::vector deleted_keys(keys.begin(), keys.end());
  LOCKSTEP_ASSIGN_OR_RETURN(const version::RowLocations locations,
                            version::LocateRows(store, manifest, deleted_keys));
  for (size_t i = 0; i < deleted_keys.size(); ++i) {
    // A node applies a later deletion to the row.
    if (locations[i] && deletion_positions.at(deleted_keys[i]) <=
                            manifest.segments(locations[i]->shard).log_position()) {
      rows[deleted_keys[i]] = locations[i]->shard;
    }
  }
  return rows;
}

}  // namespace

absl::StatusOr<ShardRowIds> FindNewRowIds(store::Store& store, const std::string& cluster_name,
                                          const internal::RoutingTable& table,
                                          const internal::Manifest& manifest) {
  std::optional<RowShards> rows;
  for (const internal::VersionEntry& entry : table.active_versions()) {
    if (rows && rows->empty()) break;
    LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest active,
                              version::ReadManifestBlob(store, entry.manifest()));
    LOCKSTEP_ASSIGN_OR_RETURN(
        RowShards absent_rows,
        FindAbsentRows(store, cluster_name, cluster::HashClusterIdentity(table), manifest, active));
    if (rows)
      absl::erase_if(absent_rows, [&](const auto& row) { return !rows->contains(row.first); });
    rows = std::move(absent_rows);
  }
  ShardRowIds row_ids(manifest.segments_size());
  for (const auto& [key, shard] : std::move(rows).value_or(RowShards()))
    row_ids[shard].push_back(key);
  for (std::vector<uint64_t>& ids : row_ids) std::ranges::sort(ids);
  return row_ids;
}

}  // namespace lockstep::builder
