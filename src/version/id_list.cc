#include "version/id_list.h"

#include <oneapi/tbb/parallel_sort.h>

#include <algorithm>
#include <numeric>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "common/parallel.h"
#include "index/columns/string_ids.h"
#include "version/id_hash.h"

namespace lockstep::version {
namespace {

// Reads a blob of `id_count` little-endian uint64 values.
absl::StatusOr<std::vector<uint64_t>> ReadIds(store::Store& store,
                                              const internal::BlobReference& blob,
                                              uint64_t id_count) {
  if (blob.size_bytes() % sizeof(uint64_t) != 0 ||
      blob.size_bytes() / sizeof(uint64_t) != id_count) {
    return absl::DataLossError(fmt::format("blob {} has {} ids, expected {}", blob.digest(),
                                           blob.size_bytes() / sizeof(uint64_t), id_count));
  }
  std::vector<uint64_t> ids(id_count);
  LOCKSTEP_RETURN_IF_ERROR(
      store::ReadBlobInto(store, blob, std::as_writable_bytes(std::span(ids))));
  return ids;
}

}  // namespace

std::vector<IdPosition> SortIds(std::span<const uint64_t> ids) {
  std::vector<IdPosition> sorted(ids.size());
  for (uint32_t position = 0; position < ids.size(); ++position) {
    sorted[position] = {ids[position], position};
  }
  tbb::parallel_sort(sorted);
  return sorted;
}

std::vector<uint32_t> SelectSample(std::span<const uint64_t> ids, size_t count) {
  std::vector<uint32_t> positions(ids.size());
  std::iota(positions.begin(), positions.end(), 0);
  const auto get_hash = [&](uint32_t position) { return GetSamplingHash(ids[position]); };
  const auto sample_end = std::ranges::next(positions.begin(), count, positions.end());
  std::ranges::nth_element(positions, sample_end, {}, get_hash);
  std::ranges::sort(positions.begin(), sample_end, {}, get_hash);
  return {positions.begin(), sample_end};
}

absl::StatusOr<std::vector<uint64_t>> ReadSegmentIds(store::Store& store,
                                                     const internal::SegmentReference& segment) {
  return ReadIds(store, segment.ids(), segment.row_count());
}

absl::StatusOr<std::vector<StoredId>> FindStoredIds(store::Store& store,
                                                    const internal::Manifest& manifest,
                                                    uint32_t shard,
                                                    const absl::flat_hash_set<uint64_t>& hashes) {
  const internal::SegmentReference& segment = manifest.segments(static_cast<int>(shard));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, ReadSegmentIds(store, segment));
  std::vector<uint64_t> checks;
  std::vector<StoredId> found;
  for (size_t rank = 0; rank < ids.size(); ++rank) {
    if (!hashes.contains(index::GetStringHash(ids[rank]))) continue;
    const bool has_check = segment.has_id_checks() && index::IsHashedId(ids[rank]);
    if (has_check && checks.empty()) {
      LOCKSTEP_ASSIGN_OR_RETURN(checks, ReadIds(store, segment.id_checks(), ids.size()));
    }
    found.push_back(
        {ids[rank], has_check ? checks[rank] : 0, RowLocation{static_cast<uint16_t>(shard)}});
  }
  return found;
}

absl::StatusOr<RowLocations> LocateRows(store::Store& store, const internal::Manifest& manifest,
                                        std::span<const uint64_t> ids) {
  absl::flat_hash_map<uint64_t, uint32_t> indexes(ids.size());
  for (uint32_t index = 0; index < ids.size(); ++index) indexes[ids[index]] = index;
  RowLocations locations(ids.size());
  const auto search_shard = [&](size_t shard) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint64_t> shard_ids,
                              ReadSegmentIds(store, manifest.segments(static_cast<int>(shard))));
    for (const uint64_t id : shard_ids) {
      if (const auto found = indexes.find(id); found != indexes.end())
        locations[found->second] = RowLocation{static_cast<uint16_t>(shard)};
    }
    return absl::OkStatus();
  };
  if (!ids.empty()) LOCKSTEP_RETURN_IF_ERROR(RunInParallel(manifest.segments_size(), search_shard));
  return locations;
}

}  // namespace lockstep::version
