#include "index/ivf/format/code_blocks.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "index/kernels/instruction_set.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

size_t GetScaleOffset(const CodeFormat& format, size_t row) {
  return row / kBlockRowCount * format.GetBlockSizeBytes() +
         kBlockRowCount * format.GetCodeSizeBytes() + row % kBlockRowCount * sizeof(float);
}

size_t GetBiasOffset(const CodeFormat& format, size_t row) {
  return GetScaleOffset(format, row) + kBlockRowCount * sizeof(float);
}

size_t GetFirstByteOffset(const CodeFormat& format, size_t row) {
  return row / kBlockRowCount * format.GetBlockSizeBytes() + row % kBlockRowCount * 4;
}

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

float CodeFormat::GetErrorFactor() const {
  // The mean squared error of the levels.
  const float error = bit_count == 1 ? 0.3634F : bit_count == 2 ? 0.1188F : 0.01154F;
  return std::sqrt(error * (1 - error));
}

float SubtractCentroid(Metric metric, std::span<const float> centroid, std::span<float> vector) {
  const float multiple = metric == Metric::kL2 ? 1 : ComputeScore(Metric::kDot, centroid, vector);
  for (size_t i = 0; i < vector.size(); ++i) vector[i] -= multiple * centroid[i];
  return multiple;
}

void EncodeRow(const CodeFormat& format, Metric metric, std::span<const float> centroid,
               std::span<float> vector, float extra_bias, uint8_t* blocks, size_t row) {
  const float multiple = SubtractCentroid(metric, centroid, vector);
  const auto norm = static_cast<float>(ComputeNorm(vector));
  std::array<uint8_t, kMaxDimension> codes;
  std::array<float, kMaxDimension> buffer;
  const std::span<float> levels(buffer.data(), vector.size());
  // A smaller residual is encoded as zero, because its inverse would overflow.
  const bool has_residual = norm > 1e-30F;
  RoundToLevels(format, vector,
                has_residual ? std::sqrt(static_cast<float>(vector.size())) / norm : 0,
                codes.data(), levels.data());
  const float scale = has_residual ? norm * (norm / ComputeScore(Metric::kDot, vector, levels)) : 0;
  const float centroid_term = scale * ComputeScore(Metric::kDot, centroid, levels);
  const float bias = extra_bias + (metric == Metric::kL2 ? -norm * norm - 2 * centroid_term
                                                         : multiple - centroid_term);
  std::memcpy(blocks + GetScaleOffset(format, row), &scale, sizeof(scale));
  std::memcpy(blocks + GetBiasOffset(format, row), &bias, sizeof(bias));
  uint8_t* const code = blocks + GetFirstByteOffset(format, row);
  const uint8_t* next_codes = codes.data();
  for (size_t i = 0; i < format.GetCodeSizeBytes() / 4; ++i) {
    uint32_t group = 0;
    for (uint32_t shift = 0; shift < 8; shift += format.bit_count, next_codes += 4) {
      uint32_t four_codes = 0;
      std::memcpy(&four_codes, next_codes, sizeof(four_codes));
      group |= four_codes << shift;
    }
    std::memcpy(code + i * kCodeGroupSizeBytes, &group, sizeof(group));
  }
}

void CopyRow(const CodeFormat& format, const uint8_t* source_blocks, size_t source_row,
             uint8_t* blocks, size_t row) {
  const uint8_t* const source = source_blocks + GetFirstByteOffset(format, source_row);
  uint8_t* const target = blocks + GetFirstByteOffset(format, row);
  // The scale and the bias are laid out like two more groups.
  const size_t end = format.GetBlockSizeBytes();
  for (size_t i = 0; i < end; i += kCodeGroupSizeBytes) std::memcpy(target + i, source + i, 4);
}

}  // namespace lockstep::index
