#include "index/kernels/float16.h"

#include <algorithm>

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

bool FitsFloat16(std::span<const float> values) {
  return CallVectorized(GetInstructionSet(), [=] {
    return std::ranges::all_of(values, [](float value) {
      return static_cast<float>(static_cast<Float16>(value)) == value;
    });
  });
}

}  // namespace lockstep::index
