#include "index/ivf/format/vector_transform.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>

#include "index/kernels/score.h"

namespace lockstep::index {

float QueryTerms::ScaleScore(double score) const {
  constexpr double kLimit = std::numeric_limits<float>::max();
  constexpr double kRoundingError = 4e-6;
  const double scaled = std::clamp(score / factor, -kLimit, kLimit);
  const double margin = kRoundingError * (std::abs(scaled) + std::abs(offset));
  return static_cast<float>(std::clamp(scaled - offset - margin, -kLimit, kLimit));
}

VectorTransform::VectorTransform(Metric metric, std::span<const float> origin,
                                 std::span<const float> mean_query)
    : metric_(metric),
      origin_(origin.begin(), origin.end()),
      mean_query_(mean_query.begin(), mean_query.end()),
      rotation_(origin.size()) {
  const double norm = ComputeNorm(mean_query);
  if (norm > 0) inverse_squared_norm_ = static_cast<float>(1 / (norm * norm));
}

float VectorTransform::SubtractMeanQuery(std::span<float> vector) const {
  if (mean_query_.empty()) return 0;
  const float product = ComputeScore(Metric::kDot, mean_query_, vector);
  const float multiple = product * inverse_squared_norm_;
  for (size_t i = 0; i < vector.size(); ++i) vector[i] -= multiple * mean_query_[i];
  return product;
}

RowTerms VectorTransform::CenterRow(std::span<const float> vector, std::span<float> point) const {
  const std::span<float> values = point.first(vector.size());
  std::ranges::fill(point.subspan(vector.size()), 0);
  RowTerms terms;
  CallVectorized(GetInstructionSet(), [&] {
    if (metric_ == Metric::kCosine) {
      NormalizeVector(vector, values);
      vector = values;
    }
    std::ranges::transform(vector, origin_, values.begin(), std::minus());
    terms.bias = SubtractMeanQuery(values);
  });
  if (metric_ != Metric::kL2) terms.norm = static_cast<float>(NormalizeVector(values, values));
  // Rounding must not divide the rows into bands.
  if (metric_ == Metric::kCosine && mean_query_.empty()) terms.norm = std::round(terms.norm);
  return terms;
}

void VectorTransform::TransformQuery(std::span<const float> vector, QueryTerms& terms) const {
  terms.vector.assign(GetRotatedDimension(vector.size()), 0);
  const std::span<float> values = std::span(terms.vector).first(vector.size());
  terms.factor = 1;
  terms.offset = terms.alpha = 0;
  if (metric_ == Metric::kL2) {
    std::ranges::transform(vector, origin_, values.begin(), std::minus());
  } else {
    const double norm = NormalizeVector(vector, values);
    if (metric_ == Metric::kDot && norm > 0) terms.factor = norm;
    terms.offset = ComputeScore(Metric::kDot, values, origin_);
    terms.alpha = SubtractMeanQuery(values) * inverse_squared_norm_;
  }
  terms.norm = static_cast<float>(ComputeNorm(values));
  rotation_.RotateVector(terms.vector);
}

}  // namespace lockstep::index
