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

// Returns the ids in the deltas of `shard` in both versions. Returns nothing if their base segments
// differ, so that any id may have changed.
absl::StatusOr<std::optional<absl::flat_hash_set<uint64_t>>> ListDeltaIds(store::Store& store,
                                                                          const UpsertRange& range,
                                                                          uint32_t shard) {
  const internal::SegmentReference& old_segment = range.base.segments(static_cast<int>(shard));
  const internal::SegmentReference& new_segment = range.upserted.segments(static_cast<int>(shard));
  if (old_segment.blob().digest() != new_segment.blob().digest()) return std::nullopt;
  absl::flat_hash_set<uint64_t> delta_ids;
  for (const internal::SegmentReference* segment : {&old_segment, &new_segment}) {
    for (const internal::DeltaReference& delta : segment->changes().deltas()) {
      LOCKSTEP_ASSIGN_OR_RETURN(
          const auto ids,
          ReadIds(store, delta.ids(), delta.row_count() + delta.deleted_id_count()));
      delta_ids.insert(ids.begin(), ids.end());
    }
  }
  return delta_ids;
}

// The result is ascending.
absl::StatusOr<std::vector<StoredId>> ListLiveIds(store::Store& store,
                                                  const internal::Manifest& version, uint32_t shard,
                                                  absl::FunctionRef<bool(uint64_t)> select) {
  std::vector<StoredId> ids;
  const auto add_id = [&](uint64_t id, RowLocation location) {
    ids.push_back({.id = id, .location = location});
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(VisitLiveIds(store, version, shard, select, add_id));
  std::ranges::sort(ids, {}, &StoredId::id);
  return ids;
}

// Returns the ids that `shard` has in only one of the versions, or with different values.
absl::StatusOr<std::vector<uint64_t>> ListDifferentIds(store::Store& store,
                                                       const UpsertRange& range, uint32_t shard) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto delta_ids, ListDeltaIds(store, range, shard));
  const auto may_differ = [&](uint64_t id) { return !delta_ids || delta_ids->contains(id); };
  LOCKSTEP_ASSIGN_OR_RETURN(const auto old_ids, ListLiveIds(store, range.base, shard, may_differ));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto new_ids,
                            ListLiveIds(store, range.upserted, shard, may_differ));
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

absl::Status VisitUpsertRanges(store::Store& store, const internal::Manifest& version,
                               absl::FunctionRef<absl::Status(const UpsertRange&)> visit) {
  for (internal::Manifest current = version; current.upsert_history().has_sample();) {
    LOCKSTEP_ASSIGN_OR_RETURN(std::optional<internal::Manifest> base, FindBase(store, current));
    if (!base) {
      // A refresh of shards of cells writes deltas too.
      if (HasCellShards(current)) break;
      for (int shard = 0; shard < current.segments_size(); ++shard) {
        if (current.segments(shard).changes().deltas().empty()) continue;
        UpsertRange range = {current, current};
        range.base.mutable_segments(shard)->clear_changes();
        LOCKSTEP_RETURN_IF_ERROR(visit(range));
      }
      break;
    }
    if (current.has_upsert()) LOCKSTEP_RETURN_IF_ERROR(visit({*base, current}));
    current = *std::move(base);
  }
  return absl::OkStatus();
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
