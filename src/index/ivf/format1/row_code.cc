#include "index/ivf/format1/row_code.h"

#include <algorithm>
#include <cmath>
#include <cstring>

namespace lockstep::index::format1 {
namespace {

// Half the step of the best uniform 16-level quantizer for a standard normal variable.
constexpr float kGaussianScale = 0.168F;

uint8_t ChooseScale(std::span<const float> residual) {
  float squared_norm = 0;
  float maximum = 0;
  for (const float value : residual) {
    squared_norm += value * value;
    maximum = std::max(maximum, std::abs(value));
  }
  // Between the scale that suits the typical component and the one that clips none.
  const float unclipped = maximum / (kMaxNibble + 1);
  const float typical = kGaussianScale * std::sqrt(squared_norm / residual.size());
  const float scale = std::min(unclipped, (typical + unclipped) / 2);
  const int64_t bits = int64_t{std::bit_cast<uint32_t>(scale)} - kMinScaleBits;
  return std::clamp<int64_t>((bits + (1 << (kScaleShift - 1))) >> kScaleShift, 0, kScaleMask);
}

}  // namespace

void EncodeResidual(std::span<float> residual, std::span<uint8_t> code) {
  const uint8_t scale_code = ChooseScale(residual);
  const float scale = DecodeScale(scale_code);
  const float inverse_step = 0.5F / scale;
  const auto round_component = [&](float& value) {
    const int nibble = static_cast<int>(std::clamp(value * inverse_step + 8, 0.0F, 15.5F));
    value -= static_cast<float>(2 * nibble - kMaxNibble) * scale;
    return nibble;
  };
  const size_t half = residual.size() / 2;
  for (size_t i = 0; i < half; ++i) {
    code[i] = round_component(residual[i]) | round_component(residual[half + i]) << 4;
  }
  code[half] = scale_code;
}

void EncodeRowTerm(float row_term, std::span<uint8_t> code) {
  const std::span<uint8_t> word_bytes = code.last(sizeof(uint32_t));
  const uint32_t rounded = (std::bit_cast<uint32_t>(row_term) + kScaleMask / 2) & ~kScaleMask;
  const uint32_t word = rounded | word_bytes.front();
  std::memcpy(word_bytes.data(), &word, sizeof(word));
}

}  // namespace lockstep::index::format1
