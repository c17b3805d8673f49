#include "builder/row_difference.h"

#include <algorithm>

#include "common/parallel.h"
#include "index/columns/string_ids.h"
#include "version/column_schema.h"
#include "version/id_list.h"
#include "version/manifest.h"
#include "version/stored_shard.h"

namespace lockstep::builder {
namespace {

// Appends the GetRowKey of each row of `segment`, ascending.
absl::Status AppendRowKeys(store::Store& store, const internal::Manifest& manifest,
                           const internal::SegmentReference& segment, std::vector<uint64_t>& keys) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto ids, version::ReadSegmentIds(store, segment));
  for (const uint64_t id : ids) keys.push_back(GetRowKey(manifest, id));
  return absl::OkStatus();
}

bool HasHashedShards(const internal::Manifest& manifest) {
  return std::ranges::none_of(manifest.segments(), &internal::SegmentReference::has_id_overrides);
}

}  // namespace

uint64_t GetRowKey(const internal::Manifest& manifest, uint64_t row_id) {
  return manifest.columns().id_type() == v1::ID_TYPE_STRING ? index::GetStringHash(row_id) : row_id;
}

absl::StatusOr<ShardRowIds> ListRowsNotIn(store::Store& store, const internal::Manifest& manifest,
                                          const internal::Manifest& other) {
  // Then no shard needs the ids of another.
  const bool has_same_shards = manifest.segments_size() == other.segments_size() &&
                               HasHashedShards(manifest) && HasHashedShards(other);
  std::vector<uint64_t> all_keys;
  if (!has_same_shards) {
    for (const uint32_t shard : version::ListUnsharedShards(other, manifest))
      LOCKSTEP_RETURN_IF_ERROR(AppendRowKeys(store, other, other.segments(shard), all_keys));
    std::ranges::sort(all_keys);
  }
  ShardRowIds row_ids(manifest.segments_size());
  const std::vector<uint32_t> shards = version::ListUnsharedShards(manifest, other);
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(shards.size(), [&](size_t index) -> absl::Status {
    const uint32_t shard = shards[index];
    std::vector<uint64_t> shard_keys;
    if (has_same_shards)
      LOCKSTEP_RETURN_IF_ERROR(AppendRowKeys(store, other, other.segments(shard), shard_keys));
    LOCKSTEP_ASSIGN_OR_RETURN(const auto ids,
                              version::ReadSegmentIds(store, manifest.segments(shard)));
    for (const uint64_t id : ids) {
      if (!std::ranges::binary_search(has_same_shards ? shard_keys : all_keys,
                                      GetRowKey(manifest, id))) {
        row_ids[shard].push_back(id);
      }
    }
    return absl::OkStatus();
  }));
  return row_ids;
}

absl::StatusOr<std::vector<std::string>> FormatRowIds(store::Store& store,
                                                      const internal::Manifest& manifest,
                                                      const ShardRowIds& row_ids) {
  const v1::IdType id_type = manifest.columns().id_type();
  std::vector<std::string> ids;
  for (int shard = 0; shard < manifest.segments_size(); ++shard) {
    if (id_type != v1::ID_TYPE_STRING || row_ids[shard].empty()) {
      for (const uint64_t id : row_ids[shard]) ids.push_back(version::FormatIntegerId(id, id_type));
      continue;
    }
    version::StoredShard stored(store, manifest.segments(shard));
    LOCKSTEP_ASSIGN_OR_RETURN(const version::StoredShard::FoundRows found,
                              stored.FindRows(row_ids[shard], /*needs_vectors=*/false));
    for (const uint32_t row : found.rows)
      ids.emplace_back(found.segment->GetStringIds().GetValue(row));
  }
  return ids;
}

}  // namespace lockstep::builder
