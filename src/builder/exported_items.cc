#include "builder/exported_items.h"

#include <algorithm>
#include <ranges>

#include "builder/segment/string_id_resolver.h"
#include "change_log/change_values.h"
#include "cluster/cluster_hash.h"
#include "version/id_hash.h"
#include "version/id_list.h"
#include "version/id_overrides.h"
#include "version/stored_shard.h"

namespace lockstep::builder {
namespace {

// Replaces the hash of each string id in `numbers` by the id of its row.
absl::StatusOr<version::RowLocations> LocateIds(store::Store& store,
                                                const internal::Manifest& manifest,
                                                std::span<const std::string_view> ids,
                                                std::vector<uint64_t>& numbers) {
  if (manifest.columns().id_type() != v1::ID_TYPE_STRING)
    return version::LocateRows(store, manifest, numbers);
  LOCKSTEP_ASSIGN_OR_RETURN(ResolvedIds resolved, ResolveStringIds(store, manifest, ids));
  numbers = std::move(resolved.ids);
  version::RowLocations locations;
  for (const uint64_t number : numbers) locations.push_back(resolved.base_locations[number]);
  return locations;
}

uint64_t FindAbsentPosition(const internal::SegmentReference& segment,
                            const internal::IdOverrides& overrides, uint64_t hash) {
  for (const auto& dropped : overrides.dropped_ids()) {
    if (std::ranges::binary_search(dropped.ids(), hash)) return dropped.log_position();
  }
  return segment.absent_log_position();
}

v1::PutItem ConvertRow(const internal::Manifest& manifest, const index::Segment& segment,
                       uint32_t row, std::span<const std::string> tags,
                       std::span<const std::string> kept_fields) {
  v1::PutItem put;
  for (const std::string& tag : tags) {
    const std::string_view field = change_log::GetTagField(tag);
    if (std::ranges::count(manifest.derived_tag_fields(), field) == 0 ||
        std::ranges::count(kept_fields, field) > 0) {
      put.add_tags(tag);
    }
  }
  for (const internal::AttributeSchema& attribute : manifest.columns().attributes()) {
    const auto type = index::ParseValueType(attribute.type());
    const std::string_view value = segment.FindColumn(attribute.name()).GetValue(row);
    if (!type || value.empty()) continue;
    (*put.mutable_attributes())[attribute.name()] = change_log::DecodeValue(value, *type);
  }
  return put;
}

}  // namespace

absl::StatusOr<std::map<std::string, ExportedItem>> FindExportedItems(
    store::Store& store, const internal::Manifest& manifest, std::span<const std::string> ids) {
  std::vector<std::string_view> valid_ids;
  std::vector<uint64_t> hashes;
  for (const std::string& id : ids) {
    if (const auto hash = change_log::ConvertId(id, manifest.columns().id_type())) {
      valid_ids.emplace_back(id);
      hashes.push_back(*hash);
    }
  }
  std::map<std::string, ExportedItem> items;
  if (valid_ids.empty()) return items;
  std::vector<uint64_t> row_ids = hashes;
  LOCKSTEP_ASSIGN_OR_RETURN(const version::RowLocations locations,
                            LocateIds(store, manifest, valid_ids, row_ids));
  std::map<uint32_t, internal::IdOverrides> overrides;
  for (size_t i = 0; i < valid_ids.size(); ++i) {
    const std::optional<version::RowLocation>& location = locations[i];
    ExportedItem& item = items[std::string(valid_ids[i])];
    item.shard =
        location ? location->shard : version::GetDefaultShard(hashes[i], manifest.segments_size());
    const internal::SegmentReference& segment = manifest.segments(static_cast<int>(item.shard));
    if (location) {
      item.log_position = segment.log_position();
      item.row_id = row_ids[i];
      continue;
    }
    if (!overrides.contains(item.shard)) {
      LOCKSTEP_ASSIGN_OR_RETURN(overrides[item.shard], version::ReadIdOverrides(store, segment));
    }
    item.log_position = FindAbsentPosition(segment, overrides[item.shard], hashes[i]);
  }
  return items;
}

absl::StatusOr<std::map<std::string, v1::PutItem>> ReadExportedFields(
    store::Store& store, const internal::Manifest& manifest,
    const std::map<std::string, ExportedItem>& items, std::span<const std::string> kept_fields) {
  // By shard and row id.
  std::map<uint32_t, std::map<uint64_t, std::string>> ids;
  for (const auto& [id, item] : items) {
    if (item.row_id) ids[item.shard][*item.row_id] = id;
  }
  std::map<std::string, v1::PutItem> puts;
  for (const auto& [shard, shard_ids] : ids) {
    version::StoredShard stored(store, manifest.segments(static_cast<int>(shard)));
    const auto row_ids = std::views::keys(shard_ids);
    LOCKSTEP_ASSIGN_OR_RETURN(
        version::StoredShard::FoundRows found,
        stored.FindRows({row_ids.begin(), row_ids.end()}, /*needs_vectors=*/false));
    std::ranges::sort(found.rows);
    const auto tags = found.segment->GetTags().FindRowTags(found.rows);
    for (size_t i = 0; i < found.rows.size(); ++i) {
      const std::string& id = shard_ids.at(found.segment->GetIds()[found.rows[i]]);
      puts[id] = ConvertRow(manifest, *found.segment, found.rows[i], tags[i], kept_fields);
      puts[id].set_id(id);
    }
  }
  return puts;
}

absl::StatusOr<internal::PendingItems> ReadShardPendingItems(
    store::Store& store, const internal::SegmentReference& segment, uint64_t cluster_hash) {
  internal::PendingItems items;
  if (!segment.has_pending_items()) return items;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes,
                            store::ReadBlob(store, segment.pending_items()));
  if (!items.ParseFromString(bytes)) {
    return absl::DataLossError(
        fmt::format("blob {} is not a list of pending items", segment.pending_items().digest()));
  }
  if (cluster::AreDifferentClusters(items.cluster_hash(), cluster_hash)) items.Clear();
  return items;
}

absl::StatusOr<internal::PendingItems> ReadPendingItems(store::Store& store,
                                                        const internal::Manifest& manifest,
                                                        uint64_t cluster_hash) {
  internal::PendingItems items;
  for (const internal::SegmentReference& segment : manifest.segments()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto shard_items,
                              ReadShardPendingItems(store, segment, cluster_hash));
    items.MergeFrom(shard_items);
  }
  return items;
}

}  // namespace lockstep::builder
