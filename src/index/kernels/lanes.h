// Vectors of 16 lanes, which the compiler maps to the registers of the enclosing function's
// instruction set. Every instruction set performs the same operations in the same order.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

namespace lockstep::index {

inline constexpr size_t kLaneCount = 16;
using Floats = float __attribute__((ext_vector_type(kLaneCount)));
using Integers = int32_t __attribute__((ext_vector_type(kLaneCount)));

template <typename Value>
[[gnu::always_inline]] inline Floats LoadFloats(const Value* values) {
  using Stored = Value __attribute__((ext_vector_type(kLaneCount)));
  Stored stored;
  std::memcpy(&stored, values, sizeof(stored));
  return __builtin_convertvector(stored, Floats);
}

[[gnu::always_inline]] inline void StoreFloats(const Floats& values, float* output) {
  std::memcpy(output, &values, sizeof(values));
}

// Returns bit i set for each true lane i of a comparison's result.
[[gnu::always_inline]] inline uint32_t GetLaneBits(const Integers& comparison) {
  using Booleans = bool __attribute__((ext_vector_type(kLaneCount)));
  return __builtin_bit_cast(uint16_t, __builtin_convertvector(comparison, Booleans));
}

// NaN becomes `minimum`.
[[gnu::always_inline]] inline Floats ClampLanes(const Floats& values, float minimum,
                                                float maximum) {
  const Floats raised = values > minimum ? values : minimum;
  return raised < maximum ? raised : maximum;
}

// Adds the lanes pairwise.
[[gnu::always_inline]] inline float SumLanes(const Floats& values) {
  const auto four = (values.lo + values.hi).lo + (values.lo + values.hi).hi;
  return (four[0] + four[2]) + (four[1] + four[3]);
}

[[gnu::always_inline]] inline Floats GetEvenLanes(const Floats& first, const Floats& second) {
  return __builtin_shufflevector(first, second, 0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26,
                                 28, 30);
}

[[gnu::always_inline]] inline Floats GetOddLanes(const Floats& first, const Floats& second) {
  return __builtin_shufflevector(first, second, 1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27,
                                 29, 31);
}

// Transposes a square of kLaneCount rows.
[[gnu::always_inline]] inline void TransposeSquare(const float* input, size_t input_stride,
                                                   float* output, size_t output_stride) {
  std::array<Floats, kLaneCount> rows;
#pragma unroll
  for (size_t i = 0; i < kLaneCount; ++i) rows[i] = LoadFloats(input + i * input_stride);
#pragma unroll
  for (size_t width = 1; width < kLaneCount; width *= 2) {
    const std::array<Floats, kLaneCount> previous = rows;
#pragma unroll
    for (size_t i = 0; i < kLaneCount / 2; ++i) {
      rows[i] = GetEvenLanes(previous[2 * i], previous[2 * i + 1]);
      rows[kLaneCount / 2 + i] = GetOddLanes(previous[2 * i], previous[2 * i + 1]);
    }
  }
#pragma unroll
  for (size_t i = 0; i < kLaneCount; ++i) StoreFloats(rows[i], output + i * output_stride);
}

}  // namespace lockstep::index
