#include "version/id_overrides.h"

#include <algorithm>
#include <limits>
#include <map>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/synchronization/mutex.h"
#include "common/parallel.h"
#include "index/columns/string_ids.h"
#include "version/id_hash.h"
#include "version/id_list.h"

namespace lockstep::version {
namespace {

// The export position of each id that a refresh has removed.
using DroppedIds = absl::flat_hash_map<uint64_t, uint64_t>;

// A string id is its hash, as in IdOverrides.
absl::StatusOr<std::vector<uint64_t>> ReadShardKeys(store::Store& store,
                                                    const internal::Manifest& manifest,
                                                    uint32_t shard) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<uint64_t> ids,
                            ReadSegmentIds(store, manifest.segments(static_cast<int>(shard))));
  if (manifest.columns().id_type() == v1::ID_TYPE_STRING)
    std::ranges::transform(ids, ids.begin(), index::GetStringHash);
  return ids;
}

// Returns the overrides of each shard with only their displaced ids, and removes the ids that
// `manifest` has from `dropped_ids`.
absl::StatusOr<std::vector<internal::IdOverrides>> FindDisplacedIds(
    store::Store& store, const internal::Manifest& manifest, DroppedIds& dropped_ids) {
  const uint32_t shard_count = manifest.segments_size();
  std::vector<internal::IdOverrides> overrides(shard_count);
  absl::Mutex mutex;
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(shard_count, [&](size_t shard) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto ids, ReadShardKeys(store, manifest, shard));
    const absl::MutexLock lock(&mutex);
    for (const uint64_t id : ids) {
      dropped_ids.erase(id);
      const uint32_t hash_shard = GetDefaultShard(id, shard_count);
      if (hash_shard != shard) overrides[hash_shard].add_displaced_ids(id);
    }
    return absl::OkStatus();
  }));
  return overrides;
}

absl::Status PutIdOverrides(store::Store& store, DroppedIds dropped_ids,
                            internal::Manifest& manifest) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<internal::IdOverrides> overrides,
                            FindDisplacedIds(store, manifest, dropped_ids));
  std::vector<std::map<uint64_t, std::vector<uint64_t>>> dropped_by_position(overrides.size());
  for (const auto& [id, position] : dropped_ids)
    dropped_by_position[GetDefaultShard(id, overrides.size())][position].push_back(id);
  return RunInParallel(overrides.size(), [&](size_t shard) -> absl::Status {
    internal::SegmentReference& segment = *manifest.mutable_segments(static_cast<int>(shard));
    auto& displaced_ids = *overrides[shard].mutable_displaced_ids();
    std::ranges::sort(displaced_ids);
    displaced_ids.erase(std::ranges::unique(displaced_ids).begin(), displaced_ids.end());
    // GetExportPosition reads no blob.
    segment.clear_dropped_log_position();
    if (const auto lowest = dropped_by_position[shard].begin();
        lowest != dropped_by_position[shard].end() &&
        lowest->first < segment.absent_log_position()) {
      segment.set_dropped_log_position(lowest->first);
    }
    for (auto& [position, ids] : dropped_by_position[shard]) {
      if (position == segment.absent_log_position()) continue;
      std::ranges::sort(ids);
      internal::IdOverrides::DroppedIds& dropped = *overrides[shard].add_dropped_ids();
      dropped.set_log_position(position);
      dropped.mutable_ids()->Assign(ids.begin(), ids.end());
    }
    segment.clear_id_overrides();
    const std::string bytes = overrides[shard].SerializeAsString();
    if (bytes.empty()) return absl::OkStatus();
    LOCKSTEP_ASSIGN_OR_RETURN(*segment.mutable_id_overrides(), store::PutBlob(store, bytes));
    return absl::OkStatus();
  });
}

// Adds the ids of the rows that the refresh of `shards` removes to `dropped_ids`. An item that the
// log has put or deleted since its row's export does not depend on that row. It keeps that export's
// position, so that it stays if a write has created it.
absl::Status AddDroppedIds(store::Store& store, const internal::Manifest& base,
                           const internal::Manifest& refresh, std::span<const uint32_t> shards,
                           const ReplacementReader& read_replacements, DroppedIds& dropped_ids) {
  absl::flat_hash_map<uint64_t, uint32_t> base_shards;
  for (const uint32_t shard : shards) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto ids, ReadShardKeys(store, base, shard));
    for (const uint64_t id : ids) base_shards[id] = shard;
  }
  for (const uint32_t shard : shards) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto ids, ReadShardKeys(store, refresh, shard));
    for (const uint64_t id : ids) base_shards.erase(id);
  }
  std::optional<uint64_t> replay_position;
  for (const auto& [id, shard] : base_shards) {
    const uint64_t base_position = base.segments(shard).log_position();
    const uint64_t position = dropped_ids[id] = refresh.segments(shard).log_position();
    if (base_position < position)
      replay_position = std::min(base_position, replay_position.value_or(base_position));
  }
  if (!replay_position) return absl::OkStatus();
  return read_replacements(*replay_position, [&](uint64_t id, uint64_t position) {
    const auto entry = base_shards.find(id);
    if (entry == base_shards.end()) return;
    const uint64_t base_position = base.segments(entry->second).log_position();
    if (position > base_position) dropped_ids[id] = std::min(dropped_ids[id], base_position);
  });
}

}  // namespace

absl::StatusOr<internal::IdOverrides> ReadIdOverrides(store::Store& store,
                                                      const internal::SegmentReference& segment) {
  internal::IdOverrides overrides;
  if (!segment.has_id_overrides()) return overrides;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes,
                            store::ReadBlob(store, segment.id_overrides()));
  if (overrides.ParseFromString(bytes)) return overrides;
  return absl::DataLossError(
      fmt::format("blob {} is not a list of id overrides", segment.id_overrides().digest()));
}

absl::Status SetIdOverrides(store::Store& store, bool has_assigned_shards,
                            internal::Manifest& manifest) {
  uint64_t min_position = std::numeric_limits<uint64_t>::max();
  for (const internal::SegmentReference& segment : manifest.segments())
    min_position = std::min(min_position, segment.log_position());
  for (internal::SegmentReference& segment : *manifest.mutable_segments()) {
    segment.set_absent_log_position(has_assigned_shards ? min_position : segment.log_position());
    segment.clear_id_overrides();
    segment.clear_dropped_log_position();
  }
  return has_assigned_shards ? PutIdOverrides(store, {}, manifest) : absl::OkStatus();
}

absl::Status UpdateIdOverrides(store::Store& store, const internal::Manifest& base,
                               std::span<const uint32_t> shards, bool has_assigned_shards,
                               const ReplacementReader& read_replacements,
                               internal::Manifest& refresh) {
  if (std::ssize(shards) == base.segments_size())
    return SetIdOverrides(store, has_assigned_shards, refresh);
  DroppedIds dropped_ids;
  for (int shard = 0; shard < base.segments_size(); ++shard) {
    const internal::SegmentReference& segment = base.segments(shard);
    refresh.mutable_segments(shard)->set_absent_log_position(segment.absent_log_position());
    LOCKSTEP_ASSIGN_OR_RETURN(const auto overrides, ReadIdOverrides(store, segment));
    has_assigned_shards |= !overrides.displaced_ids().empty();
    for (const internal::IdOverrides::DroppedIds& dropped : overrides.dropped_ids()) {
      for (const uint64_t id : dropped.ids()) dropped_ids[id] = dropped.log_position();
    }
  }
  if (has_assigned_shards) {
    LOCKSTEP_RETURN_IF_ERROR(
        AddDroppedIds(store, base, refresh, shards, read_replacements, dropped_ids));
    return PutIdOverrides(store, std::move(dropped_ids), refresh);
  }
  for (const uint32_t shard : shards) {
    internal::SegmentReference& segment = *refresh.mutable_segments(static_cast<int>(shard));
    segment.set_absent_log_position(segment.log_position());
    segment.clear_id_overrides();
    segment.clear_dropped_log_position();
  }
  return absl::OkStatus();
}

}  // namespace lockstep::version
