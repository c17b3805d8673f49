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

  // The rest u, or for l2 the offset from the origin.
  std::vector<float> vector;
  float norm = 0;
  float alpha = 0;
  double offset = 0;
  double factor = 1;
};

// Maps rows and queries into the space of an IvfModel. Thread-safe.
class VectorTransform {
 public:
  // `mean_query` may be empty.
  VectorTransform(Metric metric, std::span<const float> origin, std::span<const float> mean_query);

  // Writes the row's direction, which may be zero, or for l2 its offset from the origin.
  RowTerms TransformRow(std::span<const float> vector, std::span<float> point) const {
    const RowTerms terms = CenterRow(vector, point);
    rotation_.RotateVector(point);
    return terms;
  }
  // The two steps of TransformRow. The second is faster for many points at once.
  RowTerms CenterRow(std::span<const float> vector, std::span<float> point) const;
  void RotatePoints(std::span<float> points) const { rotation_.RotateRows(points); }

  void TransformQuery(std::span<const float> vector, QueryTerms& terms) const;

 private:
  // Removes the multiple of the mean query from `vector`, and returns their product.
  float SubtractMeanQuery(std::span<float> vector) const;

  Metric metric_;
  std::vector<float> origin_;
  std::vector<float> mean_query_;
  float inverse_squared_norm_ = 0;
  Rotation rotation_;
};

}  // namespace lockstep::index
