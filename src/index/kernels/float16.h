// Conversions between float32 and IEEE 754 binary16. All functions are thread-safe.

#pragma once

#include <span>

namespace lockstep::index {

using Float16 = _Float16;

inline constexpr float kMaxFloat16 = 65504;
// Below this, float16 loses one bit of precision per halving.
inline constexpr float kMinNormalFloat16 = 0x1p-14F;

// Rounds to the nearest value; a magnitude above kMaxFloat16 may become infinite.
void ConvertValues(std::span<const float> input, Float16* output);
void ConvertValues(std::span<const Float16> input, float* output);

// Replaces each value with its nearest float16.
void RoundToFloat16(std::span<float> values);

// Returns whether float16 holds all `values` exactly.
bool FitsFloat16(std::span<const float> values);

float GetMaxMagnitude(std::span<const float> values);
// Multiplies `vector` by a power of 2 if its largest value is not a normal float16, which changes
// no cosine.
void ScaleIntoFloat16Range(std::span<float> vector);

}  // namespace lockstep::index
