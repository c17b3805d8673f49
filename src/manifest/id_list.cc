#include "manifest/id_list.h"

#include <oneapi/tbb/parallel_sort.h>

#include <algorithm>
#include <cstring>
#include <numeric>

#include "common/parallel.h"
#include "manifest/delta.h"
#include "manifest/id_hash.h"

namespace lockstep::manifest {
namespace {

absl::StatusOr<std::vector<uint64_t>> ReadIds(store::Store& store,
                                              const internal::BlobReference& blob,
                                              uint64_t id_count) {
  if (blob.size_bytes() % sizeof(uint64_t) != 0 ||
      blob.size_bytes() / sizeof(uint64_t) != id_count) {
    return absl::DataLossError(fmt::format("blob {} has {} ids, expected {}", blob.digest(),
                                           blob.size_bytes() / sizeof(uint64_t), id_count));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, store::ReadBlob(store, blob));
  std::vector<uint64_t> ids(id_count);
  if (!ids.empty()) std::memcpy(ids.data(), bytes.data(), bytes.size());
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
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<uint64_t> base_ids,
                            ReadIds(store, segment.ids(), segment.row_count()));
  if (!segment.has_changes()) return base_ids;
  std::vector<uint64_t> written_ids;
  std::vector<uint64_t> deleted_ids;
  for (const internal::DeltaReference& delta : segment.changes().deltas()) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        const std::vector<uint64_t> ids,
        ReadIds(store, delta.ids(), delta.row_count() + delta.deleted_id_count()));
    const auto row_count = std::min<uint64_t>(delta.row_count(), ids.size());
    const auto deleted = std::span(ids).subspan(row_count);
    written_ids = UniteIds(SubtractIds(written_ids, deleted), std::span(ids).first(row_count));
    deleted_ids = UniteIds(deleted_ids, deleted);
  }
  std::vector<uint64_t> ids = UniteIds(SubtractIds(base_ids, deleted_ids), written_ids);
  if (ids.size() == segment.changes().live_row_count()) return ids;
  return absl::DataLossError(fmt::format("segment {} and its deltas have {} ids, expected {}",
                                         segment.blob().digest(), ids.size(),
                                         segment.changes().live_row_count()));
}

absl::StatusOr<std::vector<std::optional<uint16_t>>> FindShards(store::Store& store,
                                                                const internal::Manifest& manifest,
                                                                std::span<const uint64_t> ids) {
  const std::vector<IdPosition> sorted = SortIds(ids);
  std::vector<std::vector<uint32_t>> positions(manifest.segments_size());
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(positions.size(), [&](size_t shard) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto live_ids, ReadSegmentIds(store, manifest.segments(shard)));
    auto next = sorted.begin();
    for (const uint64_t id : live_ids) {
      while (next != sorted.end() && next->id < id) ++next;
      if (next != sorted.end() && next->id == id) positions[shard].push_back(next->position);
    }
    return absl::OkStatus();
  }));
  std::vector<std::optional<uint16_t>> shards(ids.size());
  for (size_t shard = 0; shard < positions.size(); ++shard) {
    for (const uint32_t position : positions[shard]) shards[position] = shard;
  }
  return shards;
}

}  // namespace lockstep::manifest
