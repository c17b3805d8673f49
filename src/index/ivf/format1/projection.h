// The linear map from items and queries to the `rank` components in which ivf works. With u the
// normalized and centered item, y its projection and p the query's (doubled for l2), a score is,
// up to a positive factor that depends only on the query,
//   dot, cosine:  (offset + p.y) * norm        l2:  offset + p.y - |u|^2.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/types.h"

namespace lockstep::index::format1 {

// A vector of about `step` times `codes`.
struct RoundedVector {
  int32_t SumCodes() const;
  float ComputeNorm() const;

  std::vector<int8_t> codes;
  float step = 0;
};

// The magnitudes of the codes are at most `max_code`.
void RoundVector(std::span<const float> values, int max_code, RoundedVector& output);

inline constexpr int kMaxQueryCode = 127;

struct ProjectedQuery {
  RoundedVector vector;
  float offset = 0;
};

// Thread-safe. Results are identical on every instruction set.
struct Projection {
  // Writes u to `output`, and returns the item's term: its norm times `input_scale` for dot, 1 for
  // cosine, and -|u|^2 for l2.
  float NormalizeItem(std::span<const float> item, std::span<float> output) const;
  // Writes y to `output`, and returns the item's term.
  float ProjectItem(std::span<const float> item, std::span<float> output) const;
  ProjectedQuery ProjectQuery(std::span<const float> query) const;

  Metric metric = Metric::kDot;
  uint32_t rank = 0;
  // Makes typical norms about 1, so that no estimate overflows.
  float input_scale = 1;
  // Of the unit vectors for dot and cosine, and of the items for l2. Its size is the dimension.
  std::vector<float> mean;
  // `rank` values per dimension. It preserves distances within the subspace that it keeps.
  std::vector<float> matrix;
};

}  // namespace lockstep::index::format1
