#pragma once

#include <cstdint>
#include <vector>

#include "index/ivf/calibration/recall_meter.h"
#include "index/types.h"

namespace lockstep::index {

// Of a query for the top 300.
struct CostEstimate {
  double nanoseconds = 0;
  double scanned_row_count = 0;
  // The part of the time that more cells could save.
  double scan_nanoseconds = 0;
};

// Predicts what a query of the whole catalog costs with a candidate quantizer, by searching a part
// of the training sample at the default recall. It counts work and reads no clock, so equal input
// gives an equal choice on any machine. Uses oneTBB. Not thread-safe.
class CostEstimator {
 public:
  static constexpr double kK = 300;

  // The arguments are valid and outlive this object. The searched rows are the last of `rows`,
  // which training uses least.
  CostEstimator(const Schema& schema, MatrixView rows, MatrixView queries,
                uint64_t total_row_count);

  CostEstimate EstimateCost(const Quantizer& quantizer);

 private:
  Schema schema_;
  MatrixView rows_;
  std::vector<uint64_t> ids_;
  uint64_t total_row_count_;
  // The part of the top 300 that `rows_` holds.
  uint32_t k_;
  RecallMeter meter_;
  // That of the last candidate, from which the next one starts.
  float spread_factor_ = 1;
};

}  // namespace lockstep::index
