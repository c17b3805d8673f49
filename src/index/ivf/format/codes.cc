#include "index/ivf/format/codes.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "index/kernels/instruction_set.h"

namespace lockstep::index {
namespace {

constexpr float kMaxByte = 255;
// Far above the subnormal floats, which are slow.
constexpr float kMinDivisor = 1e-30F;

using Bytes = uint8_t __attribute__((ext_vector_type(kLaneCount)));

// Writes the multiples of a step that are nearest to `values` - `minimum` + `shift` steps. Returns
// the high half of the step.
[[gnu::always_inline]] inline uint16_t RoundFactors(const Floats& values, float minimum,
                                                    float shift, uint8_t* bytes) {
  const Floats offsets = values - minimum;
  const float min_step = std::max(__builtin_reduce_max(offsets) / kMaxByte, kMinDivisor);
  const uint32_t step_bits = (std::bit_cast<uint32_t>(min_step) + 0xFFFF) & 0xFFFF0000;
  const Floats multiples = offsets / std::bit_cast<float>(step_bits) + (shift + 0.5F);
  const Bytes rounded = __builtin_convertvector(
      __builtin_convertvector(ClampLanes(multiples, 0, kMaxByte), Integers), Bytes);
  std::memcpy(bytes, &rounded, sizeof(rounded));
  return step_bits >> 16;
}

[[gnu::always_inline]] inline float MultiplyVectors(std::span<const float> left,
                                                    std::span<const float> right) {
  Floats sums = 0;
  for (size_t i = 0; i < left.size(); i += kLaneCount) {
    sums += LoadFloats(&left[i]) * LoadFloats(&right[i]);
  }
  return SumLanes(sums);
}

// Makes the row's point its residual from `multiple` times the centroid. Returns the scale at which
// the signs estimate a product without bias, and sets `squared_norm`.
[[gnu::always_inline]] inline float ComputeResidual(const UncodedRow& row, float multiple,
                                                    float& squared_norm) {
  Floats squares = 0;
  Floats magnitudes = 0;
  for (size_t i = 0; i < row.point.size(); i += kLaneCount) {
    const Floats residual = LoadFloats(&row.point[i]) - multiple * LoadFloats(&row.centroid[i]);
    squares += residual * residual;
    magnitudes += __builtin_elementwise_abs(residual);
    StoreFloats(residual * row.terms.norm, &row.point[i]);
  }
  squared_norm = SumLanes(squares);
  return squared_norm / std::max(SumLanes(magnitudes), kMinDivisor) * row.terms.norm;
}

// Writes both codes of the row's residual. Returns the product of the centroid with the residual
// that they stand for.
[[gnu::always_inline]] inline float RoundResidual(const UncodedRow& row, float scale,
                                                  float centroid_square, uint8_t* signs,
                                                  uint8_t* fine_code) {
  Floats sign_products = 0;
  Floats rest_products = 0;
  const float inverse_scale = 1 / scale;
  for (size_t i = 0; i < row.point.size(); i += kLaneCount) {
    const Floats residual = LoadFloats(&row.point[i]);
    const Floats centroid = LoadFloats(&row.centroid[i]);
    const uint32_t bits = GetLaneBits(residual > 0);
    signs[2 * i] = bits;
    signs[2 * i + 16] = bits >> 8;
    const Floats levels = residual > 0 ? Floats(1) : Floats(-1);
    const Floats rest = residual * inverse_scale - levels;
    StoreFloats(rest, &row.point[i]);
    sign_products += levels * centroid;
    rest_products += rest * centroid;
  }
  // The cancellation along the centroid then suits the coarse code too.
  const float multiple = SumLanes(rest_products) / centroid_square;
  Floats fine_products = 0;
  for (size_t i = 0; i < row.point.size(); i += 2 * kLaneCount) {
    Integers halves[2];
    for (size_t half = 0; half < 2; ++half) {
      const Floats centroid = LoadFloats(&row.centroid[i + half * kLaneCount]);
      const Floats rest = LoadFloats(&row.point[i + half * kLaneCount]) - multiple * centroid;
      halves[half] = __builtin_convertvector(
          ClampLanes(rest * (1 / kFineStep) + (kFineCenter + 0.5F), 0, 15), Integers);
      fine_products += (__builtin_convertvector(halves[half], Floats) - kFineCenter) * centroid;
    }
    const Bytes bytes = __builtin_convertvector(halves[0] | halves[1] << 4, Bytes);
    std::memcpy(fine_code + i / 2, &bytes, sizeof(bytes));
  }
  return scale * SumLanes(sign_products + kFineStep * fine_products);
}

}  // namespace

void EncodeBlock(Metric metric, std::span<const UncodedRow> rows, uint8_t* block,
                 uint8_t* fine_codes) {
  CallVectorized(GetInstructionSet(), [&] {
    const bool is_l2 = metric == Metric::kL2;
    auto& header = *reinterpret_cast<BlockHeader*>(block);
    std::array<float, kBlockRowCount> biases;
    std::array<float, kBlockRowCount> weights;
    std::array<float, kBlockRowCount> scales = {};
    std::array<float, kBlockRowCount> centroid_squares;
    centroid_squares.fill(1);
    for (size_t i = 0; i < rows.size(); ++i) {
      if (is_l2)
        centroid_squares[i] =
            std::max(MultiplyVectors(rows[i].centroid, rows[i].centroid), kMinDivisor);
      const float multiple = MultiplyVectors(rows[i].point, rows[i].centroid) / centroid_squares[i];
      float squared_norm = 0;
      scales[i] = ComputeResidual(rows[i], multiple, squared_norm);
      weights[i] = is_l2 ? multiple - 1 : multiple * rows[i].terms.norm;
      biases[i] = rows[i].terms.bias;
      if (is_l2) biases[i] -= squared_norm + weights[i] * (weights[i] * centroid_squares[i]);
    }
    // Upwards, so that the scale still bounds the error of a short row beside a long one.
    header.scale_step = RoundFactors(LoadFloats(scales.data()), 0, 0.5F, header.scales.data());
    const auto scale_step = std::bit_cast<float>(uint32_t{header.scale_step} << 16);
    for (size_t i = 0; i < rows.size(); ++i) {
      const float product =
          RoundResidual(rows[i], scale_step * static_cast<float>(header.scales[i]),
                        centroid_squares[i], block + sizeof(BlockHeader) + GetSignPosition(i),
                        fine_codes + i * GetFineCodeSizeBytes(rows[i].point.size()));
      weights[i] -= product / centroid_squares[i];
      if (is_l2) biases[i] -= 2 * product;
    }
    std::fill(biases.begin() + rows.size(), biases.end(), biases[0]);
    std::fill(weights.begin() + rows.size(), weights.end(), weights[0]);
    header.min_bias = __builtin_reduce_min(LoadFloats(biases.data()));
    header.min_weight = __builtin_reduce_min(LoadFloats(weights.data()));
    header.bias_step =
        RoundFactors(LoadFloats(biases.data()), header.min_bias, 0, header.biases.data());
    header.weight_step =
        RoundFactors(LoadFloats(weights.data()), header.min_weight, 0, header.weights.data());
  });
}

}  // namespace lockstep::index
