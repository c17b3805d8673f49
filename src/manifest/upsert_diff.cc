#include "manifest/upsert_diff.h"

#include <algorithm>
#include <iterator>
#include <optional>

#include "common/parallel.h"
#include "manifest/cell_shards.h"
#include "manifest/delta.h"
#include "manifest/manifest.h"
#include "manifest/stored_shard.h"

namespace lockstep::manifest {
namespace {

// Each range costs a pass over the id lists. An export that lacks an older upsert lacks these too.
constexpr size_t kSingleUpsertRangeCount = 16;
// A merged shard needs about 200 bytes per row.
constexpr size_t kMaxConcurrentShardCount = 4;

// Returns nothing if the base of `version` has been deleted.
absl::StatusOr<std::optional<internal::Manifest>> FindBase(store::Store& store,
                                                           const internal::Manifest& version) {
  absl::StatusOr<StoredManifest> base = ReadManifest(store, version.base_name());
  if (absl::IsNotFound(base.status()) || absl::IsDataLoss(base.status())) return std::nullopt;
  LOCKSTEP_RETURN_IF_ERROR(base.status());
  if (base->blob.digest() != version.base_manifest_digest()) return std::nullopt;
  return std::move(base->manifest);
}

// The result is ascending.
absl::StatusOr<std::vector<StoredId>> ListLiveIds(store::Store& store,
                                                  const internal::Manifest& version,
                                                  uint32_t shard) {
  std::vector<StoredId> ids;
  const auto add_id = [&](uint64_t id, RowLocation location) {
    ids.push_back({.id = id, .location = location});
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      VisitLiveIds(store, version, shard, [](uint64_t /*id*/) { return true; }, add_id));
  std::ranges::sort(ids, {}, &StoredId::id);
  return ids;
}

// Returns the ids that `shard` has in only one of the versions, or with different values.
absl::StatusOr<std::vector<uint64_t>> ListDifferentIds(store::Store& store,
                                                       const UpsertRange& range, uint32_t shard) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto old_ids, ListLiveIds(store, range.base, shard));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto new_ids, ListLiveIds(store, range.upserted, shard));
  const StoredShard old_shard(store, range.base.segments(static_cast<int>(shard)));
  const StoredShard new_shard(store, range.upserted.segments(static_cast<int>(shard)));
  std::vector<uint64_t> different_ids;
  std::vector<uint64_t> rewritten_ids;
  RowLocations old_locations;
  RowLocations new_locations;
  auto old_id = old_ids.begin();
  auto new_id = new_ids.begin();
  while (old_id != old_ids.end() || new_id != new_ids.end()) {
    if (new_id == new_ids.end() || (old_id != old_ids.end() && old_id->id < new_id->id)) {
      different_ids.push_back((old_id++)->id);
    } else if (old_id == old_ids.end() || new_id->id < old_id->id) {
      different_ids.push_back((new_id++)->id);
    } else {
      if (old_shard.GetBlob(old_id->location->layer).digest() !=
          new_shard.GetBlob(new_id->location->layer).digest()) {
        rewritten_ids.push_back(old_id->id);
        old_locations.push_back(old_id->location);
        new_locations.push_back(new_id->location);
      }
      ++old_id;
      ++new_id;
    }
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const RowDigests old_digests,
                            ReadRowDigests(store, range.base, rewritten_ids, old_locations));
  LOCKSTEP_ASSIGN_OR_RETURN(const RowDigests new_digests,
                            ReadRowDigests(store, range.upserted, rewritten_ids, new_locations));
  for (size_t row = 0; row < rewritten_ids.size(); ++row) {
    const auto is_different = [&](const std::string& field) {
      return old_digests.GetDigest(row, field) != new_digests.GetDigest(row, field);
    };
    if (std::ranges::any_of(old_digests.GetFields(), is_different))
      different_ids.push_back(rewritten_ids[row]);
  }
  return different_ids;
}

}  // namespace

absl::StatusOr<std::vector<UpsertRange>> ListUpsertRanges(store::Store& store,
                                                          const internal::Manifest& version) {
  std::vector<UpsertRange> ranges;
  bool precedes_upsert = false;
  for (internal::Manifest current = version; current.upsert_history().has_sample();) {
    LOCKSTEP_ASSIGN_OR_RETURN(std::optional<internal::Manifest> base, FindBase(store, current));
    if (!base) {
      // A refresh of shards of cells writes deltas too.
      if (HasCellShards(current)) break;
      UpsertRange& range = ranges.emplace_back(current, current);
      for (auto& segment : *range.base.mutable_segments()) segment.clear_changes();
      break;
    }
    if (current.has_upsert()) {
      if (!precedes_upsert || ranges.size() <= kSingleUpsertRangeCount)
        ranges.push_back({.upserted = current});
      ranges.back().base = *base;
    }
    precedes_upsert = current.has_upsert();
    current = *std::move(base);
  }
  std::ranges::reverse(ranges);
  return ranges;
}

absl::StatusOr<UpsertChanges> DeriveChanges(store::Store& store, const UpsertRange& range) {
  std::vector<uint32_t> shards;
  std::ranges::set_union(ListUnsharedShards(range.base, range.upserted),
                         ListUnsharedShards(range.upserted, range.base),
                         std::back_inserter(shards));
  std::vector<std::vector<uint64_t>> shard_ids(shards.size());
  const auto compare_shard = [&](size_t index) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(shard_ids[index], ListDifferentIds(store, range, shards[index]));
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(shards.size(), compare_shard, kMaxConcurrentShardCount));
  // An item that moved is different in two shards.
  std::vector<uint64_t> ids;
  for (const auto& part : shard_ids) ids.insert(ids.end(), part.begin(), part.end());
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());

  LOCKSTEP_ASSIGN_OR_RETURN(RowLocations locations, LocateRows(store, range.upserted, ids, shards));
  UpsertChanges changes;
  for (size_t row = 0; row < ids.size(); ++row) {
    if (locations[row]) changes.ids.push_back(ids[row]);
  }
  std::erase(locations, std::nullopt);
  changes.written_count = changes.ids.size();
  LOCKSTEP_ASSIGN_OR_RETURN(changes.written_digests,
                            ReadRowDigests(store, range.upserted, changes.ids, locations));
  std::ranges::copy(SubtractIds(ids, changes.ids), std::back_inserter(changes.ids));
  LOCKSTEP_ASSIGN_OR_RETURN(changes.base_locations,
                            LocateRows(store, range.base, changes.ids, shards));
  return changes;
}

}  // namespace lockstep::manifest
