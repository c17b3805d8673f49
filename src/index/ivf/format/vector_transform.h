#pragma once

#include <span>
#include <vector>

#include "index/ivf/format/rotation.h"
#include "index/types.h"

namespace lockstep::index {

// The terms of a score are defined in ivf_model.h.
struct RowTerms {
  float norm = 1;
  float bias = 0;
};

// A query in the space of an IvfModel. Its memory can be reused.
struct QueryTerms {
  // Converts a true score to one in that space, and lowers it by more than the rounding of either.
  float ScaleScore(double score) const;
  double RestoreScore(float scaled_score) const { return factor * (offset + scaled_score); }

  // The rest u, or for l2 twice the offset from the origin.
  std::vector<float> vector;
  float norm = 0;
  float alpha = 0;
  double offset = 0;
  double factor = 1;
};

// The linear maps into the space of an IvfModel. With x a row less the origin, m the mean query and
// a the alpha weights, whose product with m is 1:
//   bias = m . x     norm * direction = (x - bias * a) * row_matrix
//   alpha = a . q    u = (q - alpha * m) * query_matrix
struct Basis {
  // Zero for dot and cosine without a prior.
  std::vector<float> origin;
  // Empty without a prior.
  std::vector<float> alpha_weights;
  // Row-major, with one row per component of a vector and GetRotatedDimension columns. Each is the
  // transposed inverse of the other. If they are empty, a Rotation replaces both.
  std::vector<float> row_matrix;
  std::vector<float> query_matrix;
};

// Maps rows and queries into the space of an IvfModel. Thread-safe.
class VectorTransform {
 public:
  // `basis` and `mean_query`, which is empty without a prior, outlive this object.
  VectorTransform(Metric metric, const Basis& basis, std::span<const float> mean_query);

  // Writes each row's direction, which may be zero, or for l2 its offset from the origin.
  // Overwrites the row-major `vectors`. A row's result does not depend on the other rows.
  void TransformRows(std::span<float> vectors, std::span<float> points,
                     std::span<RowTerms> terms) const;
  void TransformQuery(std::span<const float> vector, QueryTerms& terms) const;

 private:
  void ChangeBasis(std::span<const float> vectors, std::span<const float> matrix,
                   std::span<float> points) const;

  Metric metric_;
  const Basis& basis_;
  std::span<const float> mean_query_;
  Rotation rotation_;
};

}  // namespace lockstep::index
