#include "index/ivf/format1/estimate_check.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>
#include <vector>

#include "index/kernels/score.h"

namespace lockstep::index::format1 {
namespace {

constexpr size_t kMinBestCount = 64;
constexpr double kMinCandidatesPerBest = 3;
// Useless estimates put a third of the best rows in their worst third, and calibrated ones a few
// percent.
constexpr double kMaxMisplacedFraction = 0.14;

}  // namespace

size_t GetMinCheckedCandidateCount(float rescore_factor) {
  return std::ceil(kMinBestCount * std::max<double>(rescore_factor, kMinCandidatesPerBest));
}

bool AreEstimatesInformative(std::span<const float> vector,
                             std::span<const EstimatedRow> candidates, float rescore_factor) {
  // With fewer, every row that the search could find is a candidate.
  if (candidates.size() < GetMinCheckedCandidateCount(rescore_factor)) return true;
  std::vector<std::pair<float, SortKey>> rows;
  std::vector<SortKey> keys;
  for (const auto& [segment, row, key] : candidates) {
    const ScoreFunction compute_score = GetScoreFunction(
        segment->GetSchema().metric, GetInstructionSet(), segment->GetVectorType());
    rows.emplace_back(
        compute_score(vector.data(), segment->GetVectorBytes(row).data(), vector.size()), key);
    keys.push_back(key);
  }
  const SortKey min_key = FindThreshold(GetInstructionSet(), keys, 2 * keys.size() / 3, 0);
  const auto best_count =
      static_cast<ptrdiff_t>(rows.size() / std::max<double>(rescore_factor, kMinCandidatesPerBest));
  std::ranges::nth_element(rows, rows.begin() + best_count, std::greater());
  const auto misplaced_count = std::count_if(rows.begin(), rows.begin() + best_count,
                                             [&](const auto& row) { return row.second < min_key; });
  return misplaced_count <= kMaxMisplacedFraction * best_count;
}

}  // namespace lockstep::index::format1
