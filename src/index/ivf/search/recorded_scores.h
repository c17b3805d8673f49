#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "index/types.h"

namespace lockstep::index {

// The true scores of one query's best rows, with which calibration searches segments whose vectors
// are not in memory. Immutable and thread-safe.
class RecordedScores {
 public:
  RecordedScores() = default;
  // No other row has a higher score than the last of `best_hits`, which is not empty.
  explicit RecordedScores(std::span<const Hit> best_hits)
      : hits_(best_hits.begin(), best_hits.end()),
        max_other_score_(
            std::nextafter(best_hits.back().score, -std::numeric_limits<float>::infinity())) {
    std::ranges::sort(hits_, {}, &Hit::id);
  }

  // A row that is not recorded gets `estimated_score`, and ranks after all recorded ones.
  float GetScore(uint64_t id, float estimated_score) const {
    const auto hit = std::ranges::lower_bound(hits_, id, {}, &Hit::id);
    return hit != hits_.end() && hit->id == id ? hit->score
                                               : std::min(estimated_score, max_other_score_);
  }

 private:
  // Ascending by id.
  std::vector<Hit> hits_;
  float max_other_score_ = 0;
};

}  // namespace lockstep::index
