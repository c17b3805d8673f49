#include "index/ivf/format/format1.h"

#include <algorithm>
#include <array>

#include "index/binary_format.h"
#include "index/kernels/int8_matrix.h"
#include "index/kernels/score.h"
#include "index/segment/segment_file.h"

namespace lockstep::index {

absl::StatusOr<Format1Projection> Format1Projection::Parse(std::string_view bytes) {
  std::array<uint32_t, 6> header = {};
  const auto& [metric, dimension, rank, cell_count, band_count, shard_count] = header;
  Format1Projection projection;
  if (!ReadValue(bytes, header) || metric > static_cast<uint32_t>(Metric::kL2) || dimension < 1 ||
      std::max(dimension, rank) > kMaxDimension || !ReadValue(bytes, projection.input_scale) ||
      !ReadArray(bytes, dimension, projection.mean) ||
      !ReadArray(bytes, size_t{dimension} * rank, projection.matrix)) {
    return MakeDataLoss("the quantizer's header is invalid: metric {}, dimension {}, rank {}",
                        metric, dimension, rank);
  }
  projection.schema = {static_cast<Metric>(metric), IndexType::kIvf, dimension};
  projection.rank = rank;
  return projection;
}

std::string Format1Projection::PlanQuery(const PlanRequest& request) const {
  constexpr uint8_t kExhaustiveMode = 2;
  constexpr float kMaxComponent = 1e6;
  const bool is_l2 = schema.metric == Metric::kL2;
  std::vector<float> values(schema.dimension);
  NormalizeVector(request.vector, values);
  std::vector<float> projected(rank);
  for (size_t i = 0; i < values.size(); ++i) {
    if (is_l2) {
      values[i] =
          std::clamp((request.vector[i] - mean[i]) * input_scale, -kMaxComponent, kMaxComponent);
    }
    for (size_t j = 0; j < rank; ++j) projected[j] += values[i] * matrix[i * rank + j];
  }
  std::vector<int8_t> codes(rank);
  const float step = RoundToCodes(projected, 127, codes.data());
  const float offset = is_l2 ? -ComputeScore(Metric::kDot, values, values)
                             : ComputeScore(Metric::kDot, values, mean);
  // The projection may lack the components that tell an item's neighbours apart.
  const float rescored_rows_per_hit = request.is_item_vector ? 1000 : 20;
  std::string bytes;
  AppendValue(bytes, kExhaustiveMode);
  AppendValue(bytes, std::max(request.k, 1U));
  // The first four values serve only the other modes.
  AppendArray(bytes, std::array<float, 7>{0, 1, 1, 0, rescored_rows_per_hit, offset,
                                          is_l2 ? 2 * step : step});
  AppendArray(bytes, codes);
  return bytes;
}

}  // namespace lockstep::index
