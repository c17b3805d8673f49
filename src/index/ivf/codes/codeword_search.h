// The steps of encoding that training shares. Call them inside CallVectorized.

#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <span>

#include "index/ivf/codes/codebook.h"
#include "index/kernels/lanes.h"

namespace lockstep::index {

// Far above the subnormal floats, which are slow.
inline constexpr float kMinCodeDivisor = 1e-30F;

// `size` is a multiple of kLaneCount.
[[gnu::always_inline]] inline float ComputeLaneProduct(const float* left, const float* right,
                                                       size_t size) {
  Floats sums = 0;
  for (size_t i = 0; i < size; i += kLaneCount)
    sums += LoadFloats(left + i) * LoadFloats(right + i);
  return SumLanes(sums);
}

// Returns 0 for a vector that is almost zero.
[[gnu::always_inline]] inline float ComputeInverseNorm(std::span<const float> vector) {
  const float square = ComputeLaneProduct(vector.data(), vector.data(), vector.size());
  return square > kMinCodeDivisor ? 1 / std::sqrt(square) : 0;
}

// A point is `center_product` times the unit center plus `residual_norm` times a unit residual.
struct PointSplit {
  float center_product;
  float residual_norm;
};

// Writes the unit residual of `point`, or zeros if it has none.
[[gnu::always_inline]] inline PointSplit SplitPoint(const float* point,
                                                    std::span<const float> center,
                                                    float inverse_center_norm, float* residual) {
  const size_t size = center.size();
  const float product = ComputeLaneProduct(point, center.data(), size) * inverse_center_norm;
  for (size_t i = 0; i < size; i += kLaneCount) {
    StoreFloats(LoadFloats(point + i) - product * inverse_center_norm * LoadFloats(&center[i]),
                residual + i);
  }
  const float inverse_norm = ComputeInverseNorm({residual, size});
  for (size_t i = 0; i < size; i += kLaneCount) {
    StoreFloats(LoadFloats(residual + i) * inverse_norm, residual + i);
  }
  return {product, inverse_norm > 0 ? 1 / inverse_norm : 0};
}

// Writes one column per axis, with one lane for each of the kLaneCount `rows`.
[[gnu::always_inline]] inline void TransposeRows(const float* rows, size_t dimension,
                                                 Floats* columns) {
  for (size_t axis = 0; axis < dimension; axis += kLaneCount) {
    TransposeSquare(rows + axis, dimension, reinterpret_cast<float*>(columns + axis), kLaneCount);
  }
}

// Returns the product of `vector` with each codeword of `group`.
[[gnu::always_inline]] inline Floats MultiplyCodewords(const Codebook& codebook, uint32_t group,
                                                       const float* vector) {
  Floats products = 0;
  for (size_t axis = codebook.group_starts[group]; axis < codebook.group_starts[group + 1];
       ++axis) {
    products += LoadFloats(codebook.codewords[axis].data()) * vector[axis];
  }
  return products;
}

[[gnu::always_inline]] inline Floats SquareCodewords(const Codebook& codebook, uint32_t group) {
  Floats squares = 0;
  for (size_t axis = codebook.group_starts[group]; axis < codebook.group_starts[group + 1];
       ++axis) {
    const Floats components = LoadFloats(codebook.codewords[axis].data());
    squares += components * components;
  }
  return squares;
}

// Returns the nearest codeword of `group` for each lane of `columns`, which has unit residuals.
// Adds half of the decrease of the squared error to `gains`. `squares` is from SquareCodewords.
[[gnu::always_inline]] inline Integers FindCodewords(const Codebook& codebook, uint32_t group,
                                                     const float* squares, const Floats* columns,
                                                     Floats& gains) {
  // Makes every gain positive, so that its bits are ordered and their lowest 4 can hold the code.
  constexpr float kGainOffset = 2;
  constexpr int kStep = 4;
  constexpr int kCodeMask = kCodewordCount - 1;
  const size_t begin_axis = codebook.group_starts[group];
  const size_t end_axis = codebook.group_starts[group + 1];
  Integers best = 0;
#pragma unroll
  for (int first_code = 0; first_code <= kCodeMask; first_code += kStep) {
    Floats sums[kStep];
    for (int i = 0; i < kStep; ++i) sums[i] = kGainOffset - 0.5F * squares[first_code + i];
#pragma nounroll
    for (size_t axis = begin_axis; axis < end_axis; ++axis) {
      for (int i = 0; i < kStep; ++i) {
        sums[i] += columns[axis] * codebook.codewords[axis][first_code + i];
      }
    }
    for (int i = 0; i < kStep; ++i) {
      best = __builtin_elementwise_max(
          best, (__builtin_bit_cast(Integers, sums[i]) & ~kCodeMask) | (first_code + i));
    }
  }
  gains += __builtin_bit_cast(Floats, best) - kGainOffset;
  return best & kCodeMask;
}

}  // namespace lockstep::index
