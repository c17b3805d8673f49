#include "index/ivf/format/fine_codes.h"

#include <array>
#include <cstring>

namespace lockstep::index {

void EncodeFineRow(Metric metric, const Residual& residual, uint8_t* row) {
  const CodeFormat format = {static_cast<uint32_t>(residual.values.size()), 4};
  std::array<uint8_t, kMaxDimension> codes;
  const RowFactors factors =
      RoundResidual(format, metric, residual, ScaleRule::kUnbiased, codes.data());
  std::memcpy(row, &factors, sizeof(factors));
  const size_t half = format.dimension / 2;
  for (size_t i = 0; i < half; ++i) row[sizeof(factors) + i] = codes[i] | codes[half + i] << 4;
}

}  // namespace lockstep::index
