// The 8-bit codes of the exact search, and the bounds that they prove on a score.
//
// With c the segment's center, y = item - c, and both vectors normalized first for cosine, every
// score is  offset + p.y - w |y|^2  where
//   dot, cosine:  p = query,          offset = p.c,             w = 0
//   l2:           p = 2 (query - c),  offset = -|query - c|^2,  w = 1.
// Rounding gives y = s Y + e and p = t P + f, with integer vectors Y and P. Then
//   p.y = s t P.Y + t P.e + f.y,  so  |p.y - s t P.Y| <= |t P| |e| + |f| |y|
// by the Cauchy-Schwarz inequality. The bounds add the rounding error of the float32 score, whose
// magnitude (see score.h) is at most |p| (|c| + |y|) for dot and cosine, and
// |offset| + |p| |y| + |y|^2 for l2.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/types.h"

namespace lockstep::index {

// A stored code is Y + kCodeBias.
inline constexpr int kCodeBias = 128;
// The scale of a zero vector. Any other float32 input has a larger one.
inline constexpr double kMinScale = 1e-120;

// What the 64 rows of a tile have in common. Stored in the segment.
struct TileBounds {
  // s
  double scale = 0;
  // Of |e|.
  double max_residual_norm = 0;
  // Of |y|.
  double min_norm = 0;
  double max_norm = 0;
};

// One query, quantized for one segment.
struct QueryBounds {
  double offset = 0;
  // t
  double scale = 0;
  // The sum of P times kCodeBias, which a product with stored codes includes.
  double product_bias = 0;
  // The error of a score is at most the sum of these three, times 1, |e| and |y|.
  double constant_error = 0;
  double residual_factor = 0;
  double norm_factor = 0;
  // w, less and plus the relative rounding error.
  double min_squared_norm_weight = 0;
  double max_squared_norm_weight = 0;
};

// The float32 score of a row with the integer product x is in [lower + scale x, upper + scale x].
struct ScoreBounds {
  double lower;
  double upper;
  double scale;
};

inline ScoreBounds ComputeScoreBounds(const QueryBounds& query, const TileBounds& tile) {
  const double scale = query.scale * tile.scale;
  const double estimate = query.offset - scale * query.product_bias;
  const double error = query.constant_error + query.residual_factor * tile.max_residual_norm +
                       query.norm_factor * tile.max_norm;
  return {estimate - error - query.max_squared_norm_weight * (tile.max_norm * tile.max_norm),
          estimate + error - query.min_squared_norm_weight * (tile.min_norm * tile.min_norm),
          scale};
}

// Returns the median of each dimension over a sample of `rows`: unlike a mean, it ignores outliers.
std::vector<double> ComputeCenter(const Schema& schema, MatrixView vectors,
                                  std::span<const uint32_t> rows);

// Returns |y|.
double ComputeCenteredNorm(Metric metric, std::span<const float> item,
                           std::span<const double> center);

// Writes the codes of between 1 and 64 `rows` to `tile`.
TileBounds QuantizeTile(Metric metric, MatrixView vectors, std::span<const uint32_t> rows,
                        std::span<const double> center, std::span<uint8_t> tile);

// Writes P, whose magnitudes are at most `max_code`, to the start of `codes`.
QueryBounds QuantizeQuery(Metric metric, std::span<const float> query,
                          std::span<const double> center, int max_code, std::span<int8_t> codes);

}  // namespace lockstep::index
