// Conversions between float32 and IEEE 754 binary16. All functions are thread-safe.

#pragma once

#include <span>

namespace lockstep::index {

using Float16 = _Float16;

inline constexpr float kMaxFloat16 = 65504;

// Rounds to the nearest value; a magnitude above kMaxFloat16 may become infinite.
void ConvertValues(std::span<const float> input, Float16* output);
void ConvertValues(std::span<const Float16> input, float* output);

// Replaces each value with its nearest float16.
void RoundToFloat16(std::span<float> values);

// Returns whether float16 holds all `values` exactly.
bool FitsFloat16(std::span<const float> values);

}  // namespace lockstep::index
