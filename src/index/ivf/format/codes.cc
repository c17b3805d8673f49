#include "index/ivf/format/codes.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "index/kernels/instruction_set.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

// Writes the code and the value of the level that is nearest to each of `values` times `factor`.
void RoundToLevels(const CodeFormat& format, std::span<const float> values, float factor,
                   uint8_t* __restrict codes, float* __restrict levels) {
  CallVectorized(GetInstructionSet(), [=] {
    const float center = format.GetCenterCode();
    const float step = format.GetLevelStep();
    for (size_t i = 0; i < values.size(); ++i) {
      // NOLINTBEGIN(bugprone-incorrect-roundings): the value is not negative, and this vectorizes.
      const auto code = static_cast<int32_t>(
          std::clamp(values[i] * (factor / step) + center, 0.0F, 2 * center) + 0.5F);
      // NOLINTEND(bugprone-incorrect-roundings)
      codes[i] = code;
      levels[i] = (static_cast<float>(code) - center) * step;
    }
  });
}

}  // namespace

float SubtractCentroid(Metric metric, std::span<const float> centroid, std::span<float> vector) {
  const bool is_l2 = metric == Metric::kL2;
  const float bias = ComputeScore(is_l2 ? Metric::kL2 : Metric::kDot, centroid, vector);
  const float multiple = is_l2 ? 1 : bias;
  for (size_t i = 0; i < vector.size(); ++i) vector[i] -= multiple * centroid[i];
  return bias;
}

RowFactors RoundResidual(const CodeFormat& format, Metric metric, const Residual& residual,
                         ScaleRule scale_rule, uint8_t* codes) {
  const auto norm = static_cast<float>(ComputeNorm(residual.values));
  std::array<float, kMaxDimension> buffer;
  const std::span<float> levels(buffer.data(), format.dimension);
  // A smaller residual is encoded as zero, because its inverse would overflow.
  const bool has_residual = norm > 1e-30F;
  RoundToLevels(format, residual.values,
                has_residual ? std::sqrt(static_cast<float>(format.dimension)) / norm : 0, codes,
                levels.data());
  if (!has_residual) return {0, residual.bias};
  const float product = ComputeScore(Metric::kDot, residual.values, levels);
  const float scale = scale_rule == ScaleRule::kUnbiased
                          ? norm * (norm / product)
                          : product / ComputeScore(Metric::kDot, levels, levels);
  const float centroid_term = scale * ComputeScore(Metric::kDot, residual.centroid, levels);
  return {scale, residual.bias - (metric == Metric::kL2 ? 2 : 1) * centroid_term};
}

}  // namespace lockstep::index
