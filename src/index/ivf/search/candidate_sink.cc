#include "index/ivf/search/candidate_sink.h"

#include <span>
#include <utility>

#include "index/filter/bitmap.h"
#include "index/ivf/codes/block_prefetcher.h"

namespace lockstep::index {
namespace {

// Per output.
constexpr size_t kMaxRetainedEstimateCount = 1 << 8;
constexpr size_t kMaxPrefetchedBytes = 512;

}  // namespace

void CandidateSink::StartPass(uint64_t partition_mask) {
  VisitBits({&output_mask, 1}, [&](uint32_t partition) { outputs[partition] = {}; });
  output_mask = partition_mask;
}

void CandidateSink::FinishPass(const RowSet& rows) {
  const uint64_t mask = std::exchange(output_mask, 0);
  VisitBits({&mask, 1}, [&](uint32_t partition) {
    const std::span found = outputs[partition].estimates;
    PrefetchBytes(found.data(), std::min(found.size_bytes(), kMaxPrefetchedBytes));
  });
  const size_t old_count = estimates.size();
  VisitBits({&mask, 1}, [&](uint32_t partition) {
    Output& output = outputs[partition];
    estimates.insert(estimates.end(), output.estimates.begin(), output.estimates.end());
    refined_row_count += std::exchange(output.refined_row_count, 0);
    output.estimates.clear();
    if (output.estimates.capacity() > kMaxRetainedEstimateCount) output.estimates.shrink_to_fit();
  });
  estimates.resize(old_count + rows.RemoveUnnamedRows(std::span(estimates).subspan(old_count)));
}

}  // namespace lockstep::index
