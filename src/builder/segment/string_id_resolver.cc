#include "builder/segment/string_id_resolver.h"

#include <oneapi/tbb/parallel_for.h>
#include <oneapi/tbb/parallel_sort.h>

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "common/parallel.h"
#include "common/text.h"
#include "version/id_list.h"
#include "version/stored_shard.h"

namespace lockstep::builder {
namespace {

using version::StoredId;

struct InputId {
  index::StringIdDigest digest;
  uint32_t position = 0;

  auto operator<=>(const InputId&) const = default;
};

// Returns them ascending.
absl::StatusOr<std::vector<StoredId>> FindBaseIds(store::Store& store,
                                                  const internal::Manifest& base,
                                                  const absl::flat_hash_set<uint64_t>& hashes) {
  std::vector<std::vector<StoredId>> shard_ids(base.segments_size());
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(shard_ids.size(), [&](size_t shard) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(shard_ids[shard], version::FindStoredIds(store, base, shard, hashes));
    return absl::OkStatus();
  }));
  std::vector<StoredId> stored;
  for (const std::vector<StoredId>& ids : shard_ids)
    stored.insert(stored.end(), ids.begin(), ids.end());
  tbb::parallel_sort(stored);
  return stored;
}

absl::StatusOr<std::string> DescribeStoredId(store::Store& store,
                                             const internal::Manifest& manifest,
                                             const StoredId& stored_id) {
  version::StoredShard shard(store, manifest.segments(stored_id.location->shard));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto found,
                            shard.FindRows({stored_id.id}, /*needs_vectors=*/false));
  return fmt::format("{} in shard {}",
                     QuoteText(found.segment->GetStringIds().GetValue(found.rows[0])),
                     stored_id.location->shard);
}

}  // namespace

std::vector<uint64_t> ComputeIdChecks(const index::Segment& segment) {
  std::vector<uint64_t> checks(segment.GetRowCount());
  std::ranges::transform(segment.GetRowsById(), checks.begin(), [&](uint32_t row) {
    return index::DigestStringId(segment.GetStringIds().GetValue(row)).check;
  });
  return checks;
}

absl::StatusOr<ResolvedIds> ResolveStringIds(store::Store& store, const internal::Manifest& base,
                                             std::span<const std::string_view> string_ids) {
  std::vector<InputId> inputs(string_ids.size());
  tbb::parallel_for(size_t{0}, inputs.size(), [&](size_t position) {
    inputs[position] = {index::DigestStringId(string_ids[position]),
                        static_cast<uint32_t>(position)};
  });
  tbb::parallel_sort(inputs);
  absl::flat_hash_set<uint64_t> hashes(inputs.size());
  for (const InputId& input : inputs) hashes.insert(input.digest.hash);
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<StoredId> stored, FindBaseIds(store, base, hashes));

  ResolvedIds resolved = {.ids = std::vector<uint64_t>(inputs.size())};
  resolved.base_locations.reserve(stored.size());
  auto next_stored = stored.begin();
  // The ids of the current hash that are taken, by the base or by earlier inputs.
  std::vector<StoredId> taken;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const auto [hash, check] = inputs[index].digest;
    if (index == 0 || hash != inputs[index - 1].digest.hash) taken.clear();
    for (; next_stored != stored.end() && index::GetStringHash(next_stored->id) == hash;
         ++next_stored) {
      taken.push_back(*next_stored);
      resolved.base_locations[next_stored->id] = next_stored->location;
    }
    uint64_t& id = resolved.ids[inputs[index].position];
    if (const auto same = std::ranges::find(taken, check, &StoredId::check); same != taken.end()) {
      id = same->id;
      continue;
    }
    if (taken.size() >= index::kMaxCollisionCount) {
      return absl::InvalidArgumentError(fmt::format("more than {} ids have the hash of {}",
                                                    index::kMaxCollisionCount,
                                                    QuoteText(string_ids[inputs[index].position])));
    }
    id = hash;
    while (std::ranges::find(taken, id, &StoredId::id) != taken.end()) ++id;
    taken.push_back({id, check});
  }
  return resolved;
}

absl::Status CheckCollidingIdsShareShard(store::Store& store, const internal::Manifest& manifest) {
  if (manifest.columns().id_type() != v1::ID_TYPE_STRING) return absl::OkStatus();
  // Of two strings with one hash, at most one has that hash as its id.
  absl::flat_hash_set<uint64_t> hashes;
  for (const internal::SegmentReference& segment : manifest.segments()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto ids, version::ReadSegmentIds(store, segment));
    for (const uint64_t id : ids) {
      if (index::GetStringHash(id) != id) hashes.insert(index::GetStringHash(id));
    }
  }
  if (hashes.empty()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<StoredId> stored,
                            FindBaseIds(store, manifest, hashes));
  const auto first = std::ranges::adjacent_find(stored, [](const auto& left, const auto& right) {
    return index::GetStringHash(left.id) == index::GetStringHash(right.id) &&
           left.location->shard != right.location->shard;
  });
  if (first == stored.end()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string left, DescribeStoredId(store, manifest, first[0]));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string right, DescribeStoredId(store, manifest, first[1]));
  return absl::InvalidArgumentError(fmt::format(
      "the ids {} and {} have the same hash, so --shard-assignment must give them one shard", left,
      right));
}

}  // namespace lockstep::builder
