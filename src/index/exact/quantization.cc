#include "index/exact/quantization.h"

#include <Eigen/Core>
#include <algorithm>

#include "common/median.h"
#include "index/exact/scan_kernel.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

constexpr int kMaxItemCode = 127;
constexpr size_t kCenterSampleCount = 1024;

Eigen::Map<const Eigen::VectorXd> MapVector(std::span<const double> values) {
  return {values.data(), static_cast<Eigen::Index>(values.size())};
}

// Converts to float64, in which no float32 input overflows or underflows, and normalizes for
// cosine. A zero vector stays zero.
Eigen::VectorXd PrepareVector(Metric metric, std::span<const float> values) {
  Eigen::VectorXd vector = Eigen::VectorXf::Map(values.data(), values.size()).cast<double>();
  if (metric == Metric::kCosine) vector.normalize();
  return vector;
}

template <typename Matrix>
double ChooseScale(const Matrix& values, int max_code) {
  return std::max(values.cwiseAbs().maxCoeff() / max_code, kMinScale);
}

template <typename Matrix>
Matrix RoundToCodes(const Matrix& values, double scale) {
  return (values.array() * (1 / scale)).rint();
}

}  // namespace

std::vector<double> ComputeCenter(const Schema& schema, MatrixView vectors,
                                  std::span<const uint32_t> rows) {
  std::vector<double> center(schema.dimension);
  if (rows.empty()) return center;
  const size_t sample_count = std::min(rows.size(), kCenterSampleCount);
  Eigen::MatrixXd samples(sample_count, schema.dimension);
  for (size_t i = 0; i < sample_count; ++i) {
    const uint32_t row = rows[i * rows.size() / sample_count];
    samples.row(i) = PrepareVector(schema.metric, vectors.GetRow(row));
  }
  for (size_t i = 0; i < center.size(); ++i) {
    center[i] = ComputeMedian(std::vector(samples.col(i).begin(), samples.col(i).end()));
  }
  return center;
}

double ComputeCenteredNorm(Metric metric, std::span<const float> item,
                           std::span<const double> center) {
  return (PrepareVector(metric, item) - MapVector(center)).norm();
}

TileBounds QuantizeTile(Metric metric, MatrixView vectors, std::span<const uint32_t> rows,
                        std::span<const double> center, std::span<uint8_t> tile) {
  Eigen::MatrixXd items(center.size(), rows.size());
  for (size_t i = 0; i < rows.size(); ++i) {
    items.col(i) = PrepareVector(metric, vectors.GetRow(rows[i])) - MapVector(center);
  }
  const double scale = ChooseScale(items, kMaxItemCode);
  const Eigen::MatrixXd codes = RoundToCodes(items, scale);
  for (size_t row = 0; row < rows.size(); ++row) {
    for (size_t i = 0; i < center.size(); ++i) {
      tile[GetCodeOffset(row, i)] = static_cast<uint8_t>(codes(i, row) + kCodeBias);
    }
  }
  const Eigen::RowVectorXd norms = items.colwise().norm();
  return {.scale = scale,
          .max_residual_norm = (items - scale * codes).colwise().norm().maxCoeff(),
          .min_norm = norms.minCoeff(),
          .max_norm = norms.maxCoeff()};
}

QueryBounds QuantizeQuery(Metric metric, std::span<const float> query,
                          std::span<const double> center, int max_code, std::span<int8_t> codes) {
  const bool is_l2 = metric == Metric::kL2;
  Eigen::VectorXd vector = PrepareVector(metric, query);
  if (is_l2) vector = 2 * (vector - MapVector(center));
  const double norm = vector.norm();
  const double scale = ChooseScale(vector, max_code);
  const Eigen::VectorXd rounded = RoundToCodes(vector, scale);
  std::ranges::transform(rounded, codes.begin(),
                         [](double code) { return static_cast<int8_t>(code); });

  const double offset = is_l2 ? -vector.squaredNorm() / 4 : vector.dot(MapVector(center));
  const double magnitude = is_l2 ? -offset : norm * MapVector(center).norm();
  // The added term covers the float64 arithmetic of the bounds, whose relative error is below
  // 2^-36.
  const double rounding_error = GetScoreRoundingError(query.size()) + 0x1p-30;
  return {.offset = offset,
          .scale = scale,
          .product_bias = kCodeBias * rounded.sum(),
          .constant_error = rounding_error * magnitude + kScoreUnderflowError,
          .residual_factor = scale * rounded.norm(),
          .norm_factor = (vector - scale * rounded).norm() + rounding_error * norm,
          .min_squared_norm_weight = is_l2 ? 1 - rounding_error : 0,
          .max_squared_norm_weight = is_l2 ? 1 + rounding_error : 0};
}

}  // namespace lockstep::index
