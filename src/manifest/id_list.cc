#include "manifest/id_list.h"

#include <oneapi/tbb/parallel_sort.h>

#include <algorithm>
#include <iterator>
#include <numeric>

#include "common/parallel.h"
#include "manifest/delta.h"
#include "manifest/id_hash.h"

namespace lockstep::manifest {

absl::StatusOr<std::vector<uint64_t>> SelectLiveIds(store::Store& store,
                                                    const internal::SegmentReference& segment,
                                                    const IdSelector& select_ids) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint64_t> base_ids, ReadSegmentIds(store, segment));
  std::vector<uint64_t> live_ids = select_ids(base_ids);
  for (const internal::DeltaReference& delta : segment.changes().deltas()) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        const std::vector<uint64_t> delta_ids,
        ReadIds(store, delta.ids(), delta.row_count() + delta.deleted_id_count()));
    const auto row_count = std::min<uint64_t>(delta.row_count(), delta_ids.size());
    live_ids = UniteIds(SubtractIds(live_ids, std::span(delta_ids).subspan(row_count)),
                        select_ids(std::span(delta_ids).first(row_count)));
  }
  return live_ids;
}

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

absl::StatusOr<std::vector<uint64_t>> ReadSegmentIds(store::Store& store,
                                                     const internal::SegmentReference& segment) {
  return ReadIds(store, segment.ids(), segment.row_count());
}

absl::StatusOr<std::vector<std::optional<uint16_t>>> FindShards(store::Store& store,
                                                                const internal::Manifest& manifest,
                                                                std::span<const uint64_t> ids) {
  const std::vector<IdPosition> sorted = SortIds(ids);
  std::vector<uint64_t> sorted_ids(sorted.size());
  std::ranges::transform(sorted, sorted_ids.begin(), &IdPosition::id);
  const auto intersect = [&](std::span<const uint64_t> stored_ids) {
    std::vector<uint64_t> common_ids;
    std::ranges::set_intersection(stored_ids, sorted_ids, std::back_inserter(common_ids));
    return common_ids;
  };
  std::vector<std::vector<uint64_t>> live_ids(manifest.segments_size());
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(live_ids.size(), [&](size_t shard) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(live_ids[shard],
                              SelectLiveIds(store, manifest.segments(shard), intersect));
    return absl::OkStatus();
  }));
  std::vector<std::optional<uint16_t>> shards(ids.size());
  for (size_t shard = 0; shard < live_ids.size(); ++shard) {
    for (const uint64_t id : live_ids[shard]) {
      shards[std::ranges::lower_bound(sorted, id, {}, &IdPosition::id)->position] = shard;
    }
  }
  return shards;
}

}  // namespace lockstep::manifest
