#pragma once

#include <algorithm>
#include <ranges>

namespace lockstep {

// Returns the fraction of the true hits that an answer has, given the descending scores of both.
// Counting scores and not ids accepts any of several items that tie for the last rank. The true
// answer is not empty.
template <std::ranges::random_access_range Scores>
double ComputeRecallFromScores(const Scores& scores, const Scores& true_scores) {
  const float last_score = *std::prev(true_scores.end());
  const auto count =
      std::ranges::count_if(scores, [&](float score) { return score >= last_score; });
  return std::min(1.0, static_cast<double>(count) / true_scores.size());
}

}  // namespace lockstep
