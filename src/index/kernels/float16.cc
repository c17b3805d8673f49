#include "index/kernels/float16.h"

#include <algorithm>
#include <cmath>

#include "index/kernels/instruction_set.h"

namespace lockstep::index {
namespace {

template <typename Input, typename Output>
void ConvertEach(std::span<const Input> input, Output* output) {
  CallVectorized(GetInstructionSet(), [=] {
    for (size_t i = 0; i < input.size(); ++i) output[i] = static_cast<Output>(input[i]);
  });
}

}  // namespace

void ConvertValues(std::span<const float> input, Float16* output) { ConvertEach(input, output); }
void ConvertValues(std::span<const Float16> input, float* output) { ConvertEach(input, output); }

void RoundToFloat16(std::span<float> values) {
  CallVectorized(GetInstructionSet(), [=] {
    for (float& value : values) value = static_cast<Float16>(value);
  });
}

float GetMaxMagnitude(std::span<const float> values) {
  float magnitude = 0;
  for (const float value : values) magnitude = std::max(magnitude, std::abs(value));
  return magnitude;
}

void ScaleIntoFloat16Range(std::span<float> vector) {
  const float magnitude = GetMaxMagnitude(vector);
  if (magnitude == 0 || (magnitude >= kMinNormalFloat16 && magnitude <= kMaxFloat16)) return;
  for (float& value : vector) value = std::scalbn(value, -std::ilogb(magnitude));
}

bool FitsFloat16(std::span<const float> values) {
  return CallVectorized(GetInstructionSet(), [=] {
    return std::ranges::all_of(values, [](float value) {
      return static_cast<float>(static_cast<Float16>(value)) == value;
    });
  });
}

}  // namespace lockstep::index
