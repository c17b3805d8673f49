#pragma once

#include <span>
#include <vector>

#include "common/status.h"
#include "index/searcher.h"

namespace lockstep::index {

// Checks that a loaded segment gives the answers that its builder computed by brute force.
// Immutable.
class Canary {
 public:
  Canary() = default;
  // Each answer has the best `k` hits of one of `queries`. The arguments outlive the canary.
  Canary(const CalibratedParameters* calibration, MatrixView queries, uint32_t k)
      : calibration_(calibration), queries_(queries), k_(k) {}

  // `expected_answers` belong to the first queries. Fails with DATA_LOSS unless an exact index
  // reproduces them, or an approximate one has their scores and finds at least half of their hits.
  absl::Status CheckSegment(Searcher& searcher, const Segment& segment, const Quantizer* quantizer,
                            std::span<const std::vector<Hit>> expected_answers) const;

 private:
  const CalibratedParameters* calibration_ = nullptr;
  MatrixView queries_;
  uint32_t k_ = 0;
};

}  // namespace lockstep::index
