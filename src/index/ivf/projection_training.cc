#include "index/ivf/projection_training.h"

#include <oneapi/tbb/parallel_for.h>

#include <Eigen/Dense>
#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "index/ivf/row_code.h"

namespace lockstep::index {
namespace {

// One vector per column.
using Matrix = Eigen::MatrixXf;
using Vector = Eigen::VectorXf;

constexpr size_t kMaxSampleValueCount = size_t{1} << 24;
constexpr size_t kMaxSampleRowCount = 50'000;
constexpr Eigen::Index kMaxNeighbourQueryCount = 128;
constexpr Eigen::Index kNeighbourCount = 16;
// The part of the variance of the scores of near neighbours that the projection may discard. The
// 4-bit codes add an error of about 0.01.
constexpr double kMaxDiscardedVariance = 0.02;

Matrix MultiplyMatrices(const Matrix& left, const Matrix& right) {
  constexpr Eigen::Index kBlockWidth = 64;
  Matrix product(left.rows(), right.cols());
  tbb::parallel_for(Eigen::Index{0}, right.cols(), kBlockWidth, [&](Eigen::Index first) {
    const Eigen::Index width = std::min(kBlockWidth, right.cols() - first);
    product.middleCols(first, width).noalias() = left * right.middleCols(first, width);
  });
  return product;
}

Matrix ComputeSecondMoment(const Matrix& vectors) {
  return MultiplyMatrices(vectors, vectors.transpose()) / std::max<float>(vectors.cols(), 1);
}

Matrix OrthonormalizeColumns(const Matrix& vectors) {
  return vectors.householderQr().householderQ() * Matrix::Identity(vectors.rows(), vectors.cols());
}

Matrix MakeRandomMatrix(Eigen::Index row_count, Eigen::Index column_count) {
  std::mt19937 random(1);
  std::normal_distribution<float> normal;
  return Matrix::NullaryExpr(row_count, column_count, [&] { return normal(random); });
}

Matrix SampleRows(MatrixView rows, uint32_t dimension) {
  const size_t row_count = rows.values.size() / dimension;
  const size_t count = std::min({row_count, kMaxSampleRowCount, kMaxSampleValueCount / dimension});
  Matrix sample(dimension, count);
  for (size_t i = 0; i < count; ++i) {
    std::ranges::copy(rows.GetRow(i * row_count / count), sample.col(i).data());
  }
  return sample;
}

std::span<float> GetColumn(Matrix& matrix, Eigen::Index column) {
  return {matrix.col(column).data(), static_cast<size_t>(matrix.rows())};
}

double ComputeMedian(std::vector<double> values) {
  if (values.empty()) return 0;
  std::ranges::nth_element(values, values.begin() + values.size() / 2);
  return values[values.size() / 2];
}

// Sets `mean` and `input_scale`. Medians keep outliers from deciding them.
void FitNormalization(Matrix items, Projection& projection) {
  std::vector<double> norms;
  if (projection.metric == Metric::kL2) {
    for (Eigen::Index i = 0; i < items.rows(); ++i) {
      projection.mean[i] = ComputeMedian({items.row(i).begin(), items.row(i).end()});
      items.row(i).array() -= projection.mean[i];
    }
  }
  for (Eigen::Index i = 0; i < items.cols(); ++i) {
    const double norm = NormalizeVector(GetColumn(items, i), GetColumn(items, i));
    if (norm > 0) norms.push_back(norm);
  }
  if (norms.empty()) return;
  projection.input_scale = std::clamp(1 / ComputeMedian(std::move(norms)), 1e-30, 1e30);
  if (projection.metric != Metric::kL2) {
    Vector::Map(projection.mean.data(), items.rows()) = items.rowwise().mean();
  }
}

// Shortens outliers, which would otherwise dominate the second moments.
void LimitNorms(Matrix& vectors) {
  constexpr float kMaxLength = 3;
  for (auto vector : vectors.colwise()) vector *= kMaxLength / std::max(kMaxLength, vector.norm());
}

// Returns the principal components of `items` as rows, the most important first. With `queries`,
// importance is the variance of the score along a component, and otherwise that of the items.
Matrix FindComponents(const Matrix& items, const Matrix& queries) {
  if (items.rows() > kMaxRank) {
    // One step of subspace iteration avoids an eigendecomposition in the full dimension.
    const Matrix mixture =
        MultiplyMatrices(items.transpose(), MakeRandomMatrix(items.rows(), kMaxRank));
    const Matrix basis = OrthonormalizeColumns(MultiplyMatrices(items, mixture)).transpose();
    return MultiplyMatrices(
        FindComponents(MultiplyMatrices(basis, items), MultiplyMatrices(basis, queries)), basis);
  }
  const Eigen::SelfAdjointEigenSolver<Matrix> solver(ComputeSecondMoment(items));
  const Matrix components = solver.eigenvectors().transpose();
  Vector variances = solver.eigenvalues();
  if (queries.cols() > 0)
    variances.array() *= MultiplyMatrices(components, queries).rowwise().squaredNorm().array();
  std::vector<Eigen::Index> order(components.rows());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](Eigen::Index i) { return variances[i]; });
  return components(order, Eigen::all);
}

// Returns each component's part in the variance of the scores of the queries' nearest items.
Vector MeasureImportance(const Matrix& items, const Matrix& queries, Metric metric) {
  Vector importance = Vector::Zero(items.rows());
  const Eigen::Index neighbour_count = std::min(kNeighbourCount, items.cols());
  if (neighbour_count == 0) return importance;
  Matrix scores = MultiplyMatrices(items.transpose(), queries);
  if (metric == Metric::kL2) scores.colwise() -= items.colwise().squaredNorm().transpose() / 2;
  std::vector<Eigen::Index> order(items.cols());
  for (Eigen::Index query = 0; query < queries.cols(); ++query) {
    std::iota(order.begin(), order.end(), 0);
    std::ranges::partial_sort(order, order.begin() + neighbour_count, std::greater(),
                              [&](Eigen::Index item) { return scores(item, query); });
    Matrix neighbours =
        items(Eigen::all, std::vector(order.begin(), order.begin() + neighbour_count));
    const Vector center = neighbours.rowwise().mean();
    neighbours.colwise() -= center;
    const Vector variances = neighbours.rowwise().squaredNorm() / neighbour_count;
    Vector weights = queries.col(query).cwiseAbs2();
    if (metric == Metric::kL2) weights = (queries.col(query) - center).cwiseAbs2() + variances / 2;
    const Vector parts = weights.cwiseProduct(variances);
    if (parts.sum() > 0) importance += parts / parts.sum();
  }
  return importance;
}

uint32_t ChooseRank(const Vector& importance) {
  for (uint32_t unit_count = 1;; ++unit_count) {
    const uint32_t rank = GetRankOfCodeUnits(unit_count);
    if (rank >= importance.size()) return rank;
    const float discarded = importance.tail(importance.size() - rank).sum();
    if (importance.sum() > 0 && discarded <= kMaxDiscardedVariance * importance.sum()) return rank;
  }
}

}  // namespace

Projection TrainProjection(const Schema& schema, MatrixView rows, MatrixView queries) {
  Projection projection = {.metric = schema.metric, .mean = std::vector<float>(schema.dimension)};
  const bool is_l2 = schema.metric == Metric::kL2;
  Matrix items = SampleRows(rows, schema.dimension);
  Matrix unit_queries = SampleRows(queries, schema.dimension);
  FitNormalization(items, projection);
  for (Eigen::Index i = 0; i < items.cols(); ++i) {
    projection.NormalizeItem(GetColumn(items, i), GetColumn(items, i));
  }
  for (Eigen::Index i = 0; i < unit_queries.cols(); ++i) {
    const std::span<float> query = GetColumn(unit_queries, i);
    is_l2 ? projection.NormalizeItem(query, query) : NormalizeVector(query, query);
  }
  LimitNorms(items);
  LimitNorms(unit_queries);

  const Matrix components =
      FindComponents(items, unit_queries.leftCols(is_l2 ? 0 : unit_queries.cols()));
  const Eigen::Index query_count = std::min(kMaxNeighbourQueryCount, unit_queries.cols());
  projection.rank =
      ChooseRank(MeasureImportance(MultiplyMatrices(components, items),
                                   components * unit_queries.leftCols(query_count), schema.metric));

  // A random rotation gives all components one variance, which suits codes with one scale.
  const Eigen::Index kept_count = std::min<Eigen::Index>(projection.rank, components.rows());
  const Matrix matrix =
      MultiplyMatrices(OrthonormalizeColumns(MakeRandomMatrix(projection.rank, kept_count)),
                       components.topRows(kept_count));
  projection.matrix.assign(matrix.data(), matrix.data() + matrix.size());
  return projection;
}

}  // namespace lockstep::index
