#include "index/ivf/search/duplicates.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace lockstep::index {
namespace {

// With fewer candidates per hit than this, rescoring all of them costs little.
constexpr size_t kMinCandidatesPerHit = 8;
constexpr size_t kSampleCount = 32;

// Rows with equal values have the same code, scale and bias.
using Estimates = std::pair<SortKey, SortKey>;

Estimates GetEstimates(const CandidateBuffer& candidates, size_t index) {
  return {candidates.GetKeys()[index], candidates.GetUpperBounds()[index]};
}

// Returns the estimates that a sample of the candidates has more than once.
std::vector<Estimates> FindFrequentEstimates(const CandidateBuffer& candidates) {
  std::vector<Estimates> sample;
  sample.reserve(kSampleCount);
  for (size_t i = 0; i < kSampleCount; ++i) {
    sample.push_back(GetEstimates(candidates, i * candidates.GetRows().size() / kSampleCount));
  }
  std::ranges::sort(sample);
  std::vector<Estimates> frequent;
  for (size_t i = 1; i < sample.size(); ++i) {
    if (sample[i] == sample[i - 1] && (i == 1 || sample[i] != sample[i - 2]))
      frequent.push_back(sample[i]);
  }
  return frequent;
}

void EraseHighestIds(const Estimates& estimates, size_t kept_count, const RowSet& rows,
                     CandidateBuffer& candidates) {
  std::vector<uint32_t> indexes;
  std::vector<uint32_t> equal_rows;
  for (uint32_t i = 0; i < candidates.GetRows().size(); ++i) {
    if (GetEstimates(candidates, i) != estimates) continue;
    indexes.push_back(i);
    equal_rows.push_back(candidates.GetRows()[i]);
  }
  if (indexes.size() <= kept_count) return;
  std::vector<RowReference> references;
  rows.ResolveRows(equal_rows, references);
  std::vector<std::pair<uint64_t, uint32_t>> by_id(indexes.size());
  for (size_t i = 0; i < indexes.size(); ++i) by_id[i] = {references[i].GetId(), indexes[i]};
  std::ranges::partial_sort(by_id, by_id.begin() + static_cast<ptrdiff_t>(kept_count));
  indexes.clear();
  for (const auto& [id, index] : std::span(by_id).subspan(kept_count)) indexes.push_back(index);
  candidates.EraseRows(indexes);
}

}  // namespace

void EraseSurplusDuplicates(size_t hit_count, const RowSet& rows, CandidateBuffer& candidates) {
  if (candidates.GetRows().size() < kMinCandidatesPerHit * hit_count + 512) return;
  const std::vector<Estimates> frequent = FindFrequentEstimates(candidates);
  if (!frequent.empty()) candidates.VerifyAllRows();
  for (const Estimates& estimates : frequent)
    EraseHighestIds(estimates, hit_count, rows, candidates);
}

}  // namespace lockstep::index
