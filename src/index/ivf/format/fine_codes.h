// The 4-bit code (codes.h) of every component of a row, stored row by row so that a search can read
// a few of a list's rows. A row is its RowFactors, and then bytes whose low halves hold the first
// half of the components, and whose high halves hold the second.

#pragma once

#include <cstddef>
#include <cstdint>

#include "index/ivf/format/codes.h"

namespace lockstep::index {

// A kernel may read this far beyond a row.
inline constexpr size_t kFineCodePaddingBytes = 64;

inline size_t GetFineRowSizeBytes(uint32_t dimension) { return sizeof(RowFactors) + dimension / 2; }

inline size_t GetFineCodesSizeBytes(uint32_t dimension, size_t row_count) {
  return row_count * GetFineRowSizeBytes(dimension) + kFineCodePaddingBytes;
}

// Uses ScaleRule::kUnbiased.
void EncodeFineRow(Metric metric, const Residual& residual, uint8_t* row);

}  // namespace lockstep::index
