// The code of one row: its residual from its cell's centroid in 4 bits per component, and two
// factors. With h = rank / 2, byte j holds component j in its low half and component h + j in its
// high half. A 32-bit word follows, which makes the size a multiple of 32 bytes: the high 24 bits
// of the float32 row term, and an 8-bit scale. The estimate of the row's score is
//   dot, cosine:  (cell term + query . residual) * row term     (the row term is the item's norm)
//   l2:           (cell term + query . residual) + row term     (about -|item|^2)

#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

namespace lockstep::index::format1 {

inline constexpr size_t kCodeUnitSizeBytes = 32;
inline constexpr uint32_t kMaxCodeUnitCount = 16;
inline constexpr uint32_t kScaleMask = 0xFF;
// A scale is a float with 5 exponent bits and 3 mantissa bits, from 2^-20 up.
inline constexpr uint32_t kScaleShift = 20;
inline constexpr uint32_t kMinScaleBits = std::bit_cast<uint32_t>(0x1p-20F);
// The 4-bit value n stands for (2 n - kMaxNibble) * scale.
inline constexpr int kMaxNibble = 15;

// The rank is the number of components after the projection: 56, 120, 184 and so on.
constexpr uint32_t GetRankOfCodeUnits(uint32_t unit_count) {
  return 2 * (unit_count * kCodeUnitSizeBytes - sizeof(uint32_t));
}
constexpr size_t GetCodeSizeBytes(uint32_t rank) { return rank / 2 + sizeof(uint32_t); }
inline constexpr uint32_t kMaxRank = GetRankOfCodeUnits(kMaxCodeUnitCount);
constexpr bool IsValidRank(uint32_t rank) {
  return rank <= kMaxRank && rank % 2 == 0 && GetCodeSizeBytes(rank) % kCodeUnitSizeBytes == 0;
}

inline float DecodeScale(uint32_t word) {
  return std::bit_cast<float>(((word & kScaleMask) << kScaleShift) + kMinScaleBits);
}
inline float DecodeRowTerm(uint32_t word) { return std::bit_cast<float>(word & ~kScaleMask); }

// Writes the components and the scale to `code`, and replaces `residual` with its rounding error.
void EncodeResidual(std::span<float> residual, std::span<uint8_t> code);
// Completes a `code` that EncodeResidual wrote.
void EncodeRowTerm(float row_term, std::span<uint8_t> code);

}  // namespace lockstep::index::format1
