// Vectors of 16 lanes, which the compiler maps to the registers of the enclosing function's
// instruction set. Every instruction set performs the same operations in the same order.

#pragma once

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

}  // namespace lockstep::index
