// What the two codes of an `ivf` row have in common.
//
// A row x is a multiple of its cell's centroid c plus a residual r, whose components are rounded to
// a few bits. With R the levels that they stand for, a score is estimated as
//   base + bias_weight * bias + scale * (p.R)
// from the row's `scale` and `bias`, and from these terms of the query q and the cell:
//   dot, cosine (|c| = |q| = 1, r orthogonal to c):  p = q,   base = 0,           bias_weight = q.c
//   l2 (r = x - c):                                  p = 2q,  base = -|q - c|^2,  bias_weight = 1.
// The bias cancels the error along c, so the error is proportional to the scale and to the norm of
// the rest of p: q - (q.c) c, or 2 (q - c).
//
// A search scans the coarse codes (code_blocks.h), and reads the fine code (fine_codes.h) of the
// rows that may be hits.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "index/types.h"

namespace lockstep::index {

struct CodeFormat {
  // A multiple of 32.
  uint32_t dimension = 0;
  // 2 or 4.
  uint32_t bit_count = 0;

  bool operator==(const CodeFormat&) const = default;

  size_t GetCodeSizeBytes() const { return size_t{dimension} * bit_count / 8; }
  // A code stands for the level (code - center code) * step. The step minimizes the squared error
  // of a standard normal value.
  float GetCenterCode() const { return static_cast<float>((1 << bit_count) - 1) / 2; }
  float GetLevelStep() const { return bit_count == 2 ? 0.9957F : 0.3352F; }
};

// The standard deviation of the error of p.R with 4 bits, per norm of the rest of p.
inline constexpr float kFineErrorFactor = 0.1068F;

// Makes `vector` its residual from `centroid`. Returns the row's bias if its code had no error: the
// multiple of `centroid` removed, or for l2 the negative squared norm of the residual.
float SubtractCentroid(Metric metric, std::span<const float> centroid, std::span<float> vector);

// What a code is made from. For a coarse code, both vectors are projected.
struct Residual {
  std::span<const float> values;
  std::span<const float> centroid;
  // From SubtractCentroid.
  float bias = 0;
};

enum class ScaleRule : uint8_t {
  // Given the score, the mean estimate is the score.
  kUnbiased,
  // Given the estimate, the mean score is the estimate.
  kLeastSquares,
};

struct RowFactors {
  float scale;
  float bias;
};

// Writes one byte per component to `codes`.
RowFactors RoundResidual(const CodeFormat& format, Metric metric, const Residual& residual,
                         ScaleRule scale_rule, uint8_t* codes);

}  // namespace lockstep::index
