// The codes of `ivf` rows, in blocks of 16 that a kernel scans directly.
//
// A row x is a multiple of its cell's centroid c plus a residual r, whose components are rounded to
// 1, 2 or 4 bits. With R the levels that they stand for, a score is estimated as
//   base + bias_weight * bias + scale * (p.R)
// from the row's `scale` and `bias`, and from these terms of the query q and the cell:
//   dot, cosine (|c| = |q| = 1, r orthogonal to c):  p = q,   base = 0,           bias_weight = q.c
//   l2 (r = x - c):                                  p = 2q,  base = -|q - c|^2,  bias_weight = 1.
// The scale makes the estimate unbiased. The bias cancels its error along c, so the error is
// proportional to the scale and to the norm of the rest of p: q - (q.c) c, or 2 (q - c).

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "index/types.h"

namespace lockstep::index {

inline constexpr size_t kBlockRowCount = 16;

inline size_t GetBlockCount(size_t row_count) {
  return (row_count + kBlockRowCount - 1) / kBlockRowCount;
}

// 4 bytes of each row of a block.
inline constexpr size_t kCodeGroupSizeBytes = 4 * kBlockRowCount;

// A block is its groups, then 16 float32 scales, then 16 float32 biases. The lowest bits of a row's
// 4 bytes in a group hold 4 consecutive components, the next bits the following 4, and so on.
struct CodeFormat {
  // A multiple of 32.
  uint32_t dimension = 0;
  // 1, 2 or 4.
  uint32_t bit_count = 0;

  bool operator==(const CodeFormat&) const = default;

  size_t GetCodeSizeBytes() const { return size_t{dimension} * bit_count / 8; }
  size_t GetRowSizeBytes() const { return GetCodeSizeBytes() + 2 * sizeof(float); }
  size_t GetBlockSizeBytes() const { return kBlockRowCount * GetRowSizeBytes(); }
  // A code stands for the level (code - center code) * step. The step minimizes the squared error
  // of a standard normal value.
  float GetCenterCode() const { return static_cast<float>((1 << bit_count) - 1) / 2; }
  float GetLevelStep() const {
    return bit_count == 1 ? 1.596F : bit_count == 2 ? 0.9957F : 0.3352F;
  }
  // The standard deviation of the error of p.R, per norm of the rest of p.
  float GetErrorFactor() const;
};

// Encodes `vector`, which becomes its residual, as row `row` of `blocks`. `extra_bias` is added to
// the bias.
void EncodeRow(const CodeFormat& format, Metric metric, std::span<const float> centroid,
               std::span<float> vector, float extra_bias, uint8_t* blocks, size_t row);

// Makes `vector` its residual from `centroid`, and returns the multiple of `centroid` removed.
float SubtractCentroid(Metric metric, std::span<const float> centroid, std::span<float> vector);

void CopyRow(const CodeFormat& format, const uint8_t* source_blocks, size_t source_row,
             uint8_t* blocks, size_t row);

}  // namespace lockstep::index
