// The two codes of an `ivf` row. A node derives them from the stored vectors.
//
// A row is a multiple of its cell's centroid c plus a residual r that is orthogonal to c. The
// coarse code is the signs of r, and the fine code 4 bits per component of what the signs leave.
// With R the residual that they stand for, a score is estimated as
//   offset + alpha * bias + weight * centroid_product + p . R.
//                  p    offset       centroid_product   residual weight
//   dot, cosine    u    0            u . c              |u - (u . c) c|
//   l2, alpha = 1  2q   -|q - c|^2   2 (q - c) . c      |2 (q - c)|
// The weight cancels the error of R along c. The error of an estimate is therefore proportional to
// the row's scale and to the residual weight, which is small in the cells near the query.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "index/ivf/format/vector_transform.h"
#include "index/kernels/lanes.h"
#include "index/types.h"

namespace lockstep::index {

inline constexpr size_t kBlockRowCount = kLaneCount;
inline constexpr size_t kCacheLineBytes = 64;

// A fine code n stands for (n - kFineCenter) * kFineStep times the row's scale.
inline constexpr float kFineCenter = 7.5F;
inline constexpr float kFineStep = 0.168F;
// The standard deviations of the errors, per scale and residual weight.
inline constexpr float kCoarseError = 0.6F;
inline constexpr float kFineError = 0.056F;

// A block holds the coarse codes of kBlockRowCount rows: this header, and then one cache line per
// 32 components. Its byte 16 * i + GetSignPosition(row) has the signs 8 * i to 8 * i + 7 of a row.
struct alignas(kCacheLineBytes) BlockHeader {
  // A row's factor is the minimum, which is 0 for the scale, plus its byte times the step.
  float min_bias;
  float min_weight;
  // The high halves of floats.
  uint16_t bias_step;
  uint16_t weight_step;
  uint16_t scale_step;
  std::array<uint8_t, kBlockRowCount> biases;
  std::array<uint8_t, kBlockRowCount> weights;
  std::array<uint8_t, kBlockRowCount> scales;
};
static_assert(sizeof(BlockHeader) == kCacheLineBytes);

constexpr size_t GetSignPosition(size_t row) { return row % 8 * 2 + row / 8; }

// These take the rotated dimension.
constexpr size_t GetBlockSizeBytes(size_t dimension) { return sizeof(BlockHeader) + 2 * dimension; }
// Byte 16 * i + j has component 32 * i + j in its low half, and 32 * i + 16 + j in its high half.
constexpr size_t GetFineCodeSizeBytes(size_t dimension) { return dimension / 2; }
// A kernel may read this far beyond the last fine code.
inline constexpr size_t kFineCodePaddingBytes = 48;

constexpr size_t GetBlockCount(size_t row_count) {
  return (row_count + kBlockRowCount - 1) / kBlockRowCount;
}

struct UncodedRow {
  // From VectorTransform::TransformRow. EncodeBlock overwrites it.
  std::span<float> point;
  RowTerms terms;
  std::span<const float> centroid;
};

// Writes the block of 1 to kBlockRowCount `rows`, and their fine codes.
void EncodeBlock(Metric metric, std::span<const UncodedRow> rows, uint8_t* block,
                 uint8_t* fine_codes);

}  // namespace lockstep::index
