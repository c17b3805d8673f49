#include "index/ivf/format/code_blocks.h"

#include <array>
#include <bit>
#include <cstring>

namespace lockstep::index {
namespace {

size_t GetFirstByteOffset(const CodeFormat& format, size_t row) {
  return row / kBlockRowCount * GetBlockSizeBytes(format) + row % kBlockRowCount * 4;
}

uint32_t PackFactors(const RowFactors& factors) {
  constexpr uint32_t kMask = kScaleMask;
  const uint32_t scale = std::bit_cast<uint32_t>(factors.scale) + (1U << (kScaleShift - 1));
  const uint32_t bias = std::bit_cast<uint32_t>(factors.bias) + kMask / 2;
  return (bias & ~kMask) | ((scale >> kScaleShift) & kMask);
}

}  // namespace

void EncodeBlockRow(const CodeFormat& format, Metric metric, const Residual& residual,
                    uint8_t* blocks, size_t row) {
  std::array<uint8_t, kMaxDimension> codes;
  const uint32_t factors =
      PackFactors(RoundResidual(format, metric, residual, ScaleRule::kLeastSquares, codes.data()));
  uint8_t* target = blocks + GetFirstByteOffset(format, row);
  for (size_t i = 0; i < format.dimension; target += kCodeGroupSizeBytes) {
    uint32_t group = 0;
    for (uint32_t shift = 0; shift < 8; shift += format.bit_count, i += 4) {
      uint32_t four_codes = 0;
      std::memcpy(&four_codes, &codes[i], sizeof(four_codes));
      group |= four_codes << shift;
    }
    std::memcpy(target, &group, sizeof(group));
  }
  std::memcpy(target, &factors, sizeof(factors));
}

void CopyBlockRow(const CodeFormat& format, const uint8_t* source_blocks, size_t source_row,
                  uint8_t* blocks, size_t row) {
  const uint8_t* const source = source_blocks + GetFirstByteOffset(format, source_row);
  uint8_t* const target = blocks + GetFirstByteOffset(format, row);
  const size_t end = GetBlockSizeBytes(format);
  for (size_t i = 0; i < end; i += kCodeGroupSizeBytes) std::memcpy(target + i, source + i, 4);
}

}  // namespace lockstep::index
