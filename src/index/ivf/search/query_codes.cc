#include "index/ivf/search/query_codes.h"

#include <cmath>
#include <numeric>

#include "index/kernels/int8_matrix.h"

namespace lockstep::index {

void QueryCodes::RoundQuery(const CodeFormat& format, Metric metric,
                            std::span<const float> vector) {
  constexpr int kMaxCode = 127;
  format_ = format;
  codes_.resize(vector.size());
  const float query_step =
      (metric == Metric::kL2 ? 2 : 1) * RoundToCodes(vector, kMaxCode, codes_.data());
  step_ = query_step * format.GetLevelStep();
  offset_ = -step_ * format.GetCenterCode() *
            static_cast<float>(std::accumulate(codes_.begin(), codes_.end(), 0));
  rounding_error_ = query_step * std::sqrt(static_cast<float>(vector.size()) / 12);
}

}  // namespace lockstep::index
