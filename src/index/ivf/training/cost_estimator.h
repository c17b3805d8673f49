#pragma once

#include <cstdint>
#include <vector>

#include "index/ivf/training/model_fit.h"

namespace lockstep::index {

// Of a query for the top 300, on all nodes together.
struct CostEstimate {
  double nanoseconds = 0;
  double scanned_row_count = 0;
  // The part of the time that more cells could save.
  double scan_nanoseconds = 0;
};

// Predicts what a query of the whole catalog costs with a candidate model. It ranks the sample's
// rows by how far each must exceed its cell's mean score to be a hit, and finds the depth that has
// 95% of the true hits. It reads no clock, so equal input gives an equal choice on any machine.
// Uses oneTBB. Immutable and thread-safe.
class CostEstimator {
 public:
  // `sample` outlives this object. Only its last rows are used, which training uses least.
  explicit CostEstimator(const TrainingSample& sample);

  CostEstimate EstimateCost(const IvfModel& model) const;

 private:
  struct TrueHits {
    std::vector<uint32_t> rows;
    float last_score = 0;
  };

  const TrainingSample& sample_;
  // Of the first sample queries.
  std::vector<TrueHits> true_hits_;
};

}  // namespace lockstep::index
