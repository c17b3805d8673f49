// The two codes of an `ivf` row, which estimate the score
//   alpha * bias + p . x
// of a query (alpha, p) and a row (bias, x) (journal/ivf-product-codes.md).
//
// With c the unit center of its list, a row is written as x = weight * c + scale * t. The coarse
// code is a product code of t with 4 bits per group of axes, and the fine code has 4 bits per
// component of the rotated t. `weight` and `scale` make the coarse code's error orthogonal to both
// c and x, so an estimate is unbiased for hits too, and its error is proportional to `scale` and to
// the part of p that is orthogonal to c.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace lockstep::index {

// A slot is the position of a row in a sequence of blocks.
inline constexpr uint32_t kBlockSlotCount = 64;
inline constexpr uint32_t kCodewordCount = 16;
// The fine code n stands for (n - kFineCodeCenter) * Codebook::fine_step.
inline constexpr float kFineCodeCenter = 7.5F;
// A scan may read this far beyond the last fine code.
inline constexpr size_t kFineCodeOverreadBytes = 64;

// Starts a block. It is followed by one line of kBlockSlotCount bytes per pair of groups, in which
// the even group has the low 4 bits.
struct alignas(32) BlockFactors {
  // A row's factor is the minimum, which is 0 for the scale, plus its byte times the step.
  float scale_step;
  float bias_step;
  float weight_step;
  float min_bias;
  float min_weight;
  // The norms of the two codes' errors in t, which few rows of the block exceed.
  float coarse_error;
  float fine_error;
  // The rounded means of the rows' scale, bias and weight bytes, and 0.
  std::array<uint8_t, 4> mean_bytes;
  uint8_t scales[kBlockSlotCount];
  // The bytes of the bias and the weight, at GetTermIndex(slot).
  std::array<uint8_t, 2> terms[kBlockSlotCount];
};

// The even slots precede the odd ones, because a kernel widens these two sets of bytes separately.
constexpr uint32_t GetTermIndex(uint32_t slot) {
  return slot * (kBlockSlotCount + 1) / 2 % kBlockSlotCount;
}

struct CodeLayout {
  // A multiple of 32.
  constexpr size_t GetBlockSizeBytes() const {
    return sizeof(BlockFactors) + size_t{group_count} / 2 * kBlockSlotCount;
  }
  // Byte i has component i in its low 4 bits, and component i + dimension / 2 in its high 4 bits.
  constexpr size_t GetFineCodeSizeBytes() const { return dimension / 2; }

  bool operator==(const CodeLayout&) const = default;

  // A multiple of 32.
  uint32_t dimension = 0;
  // A multiple of 4.
  uint32_t group_count = 0;
};

// The codes of rows that share a center. Slot s is in block s / kBlockSlotCount of `blocks`, and
// has element s of `fine_codes`, so several lists can share both arrays.
struct CodeList {
  CodeLayout layout;
  // Aligned to 32 bytes.
  const uint8_t* blocks = nullptr;
  // Faster if aligned to 64 bytes.
  const uint8_t* fine_codes = nullptr;
  // Only its direction matters. It may be zero.
  std::span<const float> center;
};

}  // namespace lockstep::index
