// Approximations of the normal distribution, for 16 lists at once.

#pragma once

#include "index/kernels/lanes.h"

namespace lockstep::index {

// Lists that are more standard deviations from the threshold are alike.
inline constexpr float kMaxDistance = 9;

// NaN becomes `minimum`.
[[gnu::always_inline]] inline Floats ClampLanes(const Floats& values, float minimum,
                                                float maximum) {
  const Floats raised = values > minimum ? values : minimum;
  return raised < maximum ? raised : maximum;
}

// Returns the base-2 logarithm of the probability that a standard normal value is below `z`, within
// 10% of the probability for z from -4 to 0. It keeps rising above that.
[[gnu::always_inline]] inline Floats ComputeLogProbability(const Floats& z) {
  return -1 + z * (1.15F - 0.55F * (z < 0 ? z : 0));
}

// The bits of a float are nearly linear in its logarithm.
inline constexpr float kBitsOfOne = 126.95F * 0x1p23F;

// Returns at most 1. `log2` is above -126.
[[gnu::always_inline]] inline Floats ApproximateProbability(const Floats& log2) {
  return __builtin_bit_cast(
      Floats, __builtin_convertvector((log2 < 0 ? log2 : 0) * 0x1p23F + kBitsOfOne, Integers));
}

}  // namespace lockstep::index
