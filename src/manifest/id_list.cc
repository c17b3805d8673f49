#include "manifest/id_list.h"

#include <oneapi/tbb/parallel_sort.h>

#include <algorithm>
#include <cstring>
#include <numeric>

#include "manifest/id_hash.h"

namespace lockstep::manifest {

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
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, store::ReadBlob(store, segment.ids()));
  std::vector<uint64_t> ids(bytes.size() / sizeof(uint64_t));
  if (ids.size() != segment.row_count()) {
    return absl::DataLossError(fmt::format("blob {} has {} ids, expected {}",
                                           segment.ids().digest(), ids.size(),
                                           segment.row_count()));
  }
  if (!ids.empty()) std::memcpy(ids.data(), bytes.data(), ids.size() * sizeof(uint64_t));
  return ids;
}

}  // namespace lockstep::manifest
