#include "index/ivf/format/vector_transform.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <limits>

#include "index/kernels/float_matrix.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

// Returns the product of `vector` with `weights`, and subtracts that multiple of `direction`.
float SubtractComponent(std::span<const float> weights, std::span<const float> direction,
                        std::span<float> vector) {
  if (weights.empty()) return 0;
  const float product = ComputeScore(Metric::kDot, weights, vector);
  for (size_t i = 0; i < vector.size(); ++i) vector[i] -= product * direction[i];
  return product;
}

}  // namespace

float QueryTerms::ScaleScore(double score) const {
  constexpr double kLimit = std::numeric_limits<float>::max();
  constexpr double kRoundingError = 4e-6;
  const double scaled = std::clamp(score / factor, -kLimit, kLimit);
  const double margin = kRoundingError * (std::abs(scaled) + std::abs(offset));
  return static_cast<float>(std::clamp(scaled - offset - margin, -kLimit, kLimit));
}

VectorTransform::VectorTransform(Metric metric, const Basis& basis,
                                 std::span<const float> mean_query)
    : metric_(metric), basis_(basis), mean_query_(mean_query), rotation_(basis.origin.size()) {}

void VectorTransform::ChangeBasis(std::span<const float> vectors, std::span<const float> matrix,
                                  std::span<float> points) const {
  const MatrixView rows = {vectors, static_cast<uint32_t>(basis_.origin.size())};
  const uint32_t dimension = GetRotatedDimension(rows.dimension);
  if (!matrix.empty()) return MultiplyMatrices(rows, {matrix, dimension}, points);
  std::ranges::fill(points, 0);
  for (size_t row = 0; row < rows.GetRowCount(); ++row) {
    std::ranges::copy(rows.GetRow(row), &points[row * dimension]);
  }
  rotation_.RotateRows(points);
}

void VectorTransform::TransformRows(std::span<float> vectors, std::span<float> points,
                                    std::span<RowTerms> terms) const {
  const size_t dimension = basis_.origin.size();
  CallVectorized(GetInstructionSet(), [&] {
    for (size_t row = 0; row < terms.size(); ++row) {
      const std::span<float> vector = vectors.subspan(row * dimension, dimension);
      if (metric_ == Metric::kCosine) NormalizeVector(vector, vector);
      std::ranges::transform(vector, basis_.origin, vector.begin(), std::minus());
      terms[row] = {.bias = SubtractComponent(mean_query_, basis_.alpha_weights, vector)};
    }
  });
  ChangeBasis(vectors, basis_.row_matrix, points);
  const size_t point_size = GetRotatedDimension(dimension);
  for (size_t row = 0; row < terms.size(); ++row) {
    const std::span<float> point = points.subspan(row * point_size, point_size);
    if (metric_ == Metric::kL2) {
      terms[row].bias = -ComputeScore(Metric::kDot, point, point);
      continue;
    }
    const auto norm = static_cast<float>(NormalizeVector(point, point));
    // Rounding must not divide the rows into bands.
    terms[row].norm = metric_ == Metric::kCosine && mean_query_.empty() ? std::round(norm) : norm;
  }
}

void VectorTransform::TransformQuery(std::span<const float> vector, QueryTerms& terms) const {
  std::array<float, kMaxDimension> buffer;
  const std::span<float> values = std::span(buffer).first(vector.size());
  terms.factor = 1;
  terms.offset = terms.alpha = 0;
  if (metric_ == Metric::kL2) {
    std::ranges::transform(vector, basis_.origin, values.begin(), std::minus());
    terms.offset = -std::pow(ComputeNorm(values), 2);
    terms.alpha = 1;
    for (float& value : values) value *= 2;
  } else {
    const double norm = NormalizeVector(vector, values);
    if (metric_ == Metric::kDot && norm > 0) terms.factor = norm;
    terms.offset = ComputeScore(Metric::kDot, values, basis_.origin);
    terms.alpha = SubtractComponent(basis_.alpha_weights, mean_query_, values);
  }
  terms.vector.resize(GetRotatedDimension(vector.size()));
  ChangeBasis(values, basis_.query_matrix, terms.vector);
  terms.norm = static_cast<float>(ComputeNorm(terms.vector));
}

}  // namespace lockstep::index
