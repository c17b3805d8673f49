// Codes (codes.h) in blocks of 16 rows, which a kernel scans directly.
//
// A block is groups of 4 bytes per row. The lowest bits of a row's 4 bytes in a group hold 4
// consecutive components, the next bits the following 4, and so on. In the last group, they hold
// the highest 18 bits of the float32 bias, and below them bits 17 to 30 of the float32 scale.

#pragma once

#include <cstddef>
#include <cstdint>

#include "index/ivf/format/codes.h"

namespace lockstep::index {

inline constexpr size_t kBlockRowCount = 16;
inline constexpr size_t kCodeGroupSizeBytes = 4 * kBlockRowCount;
inline constexpr int32_t kScaleMask = (1 << 14) - 1;
inline constexpr int kScaleShift = 17;
// The highest relative error of a stored bias.
inline constexpr float kBiasPrecision = 0x1p-10F;

inline size_t GetBlockCount(size_t row_count) {
  return (row_count + kBlockRowCount - 1) / kBlockRowCount;
}

inline size_t GetBlockSizeBytes(const CodeFormat& format) {
  return kBlockRowCount * format.GetCodeSizeBytes() + kCodeGroupSizeBytes;
}

// Writes row `row` of `blocks`, with ScaleRule::kLeastSquares.
void EncodeBlockRow(const CodeFormat& format, Metric metric, const Residual& residual,
                    uint8_t* blocks, size_t row);

void CopyBlockRow(const CodeFormat& format, const uint8_t* source_blocks, size_t source_row,
                  uint8_t* blocks, size_t row);

}  // namespace lockstep::index
