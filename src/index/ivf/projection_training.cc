#include "index/ivf/projection_training.h"

#include <oneapi/tbb/parallel_for.h>

#include <Eigen/Dense>
#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "index/ivf/row_code.h"
#include "index/ivf/tune.h"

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
#define kMaxDiscardedVariance TUNE("DISCARD", 0.02)

Matrix Multiply(const Matrix& left, const Matrix& right) {
  constexpr Eigen::Index kBlockWidth = 64;
  Matrix product(left.rows(), right.cols());
  tbb::parallel_for(Eigen::Index{0}, right.cols(), kBlockWidth, [&](Eigen::Index first) {
    const Eigen::Index width = std::min(kBlockWidth, right.cols() - first);
    product.middleCols(first, width).noalias() = left * right.middleCols(first, width);
  });
  return product;
}

Matrix ComputeSecondMoment(const Matrix& vectors) {
  return Multiply(vectors, vectors.transpose()) / std::max<float>(vectors.cols(), 1);
}

Matrix Orthonormalize(const Matrix& vectors) {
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

// Components in descending order of importance: a score is about the product of
// `query_map` * query and `item_map` * item.
struct Components {
  Matrix item_map;
  Matrix query_map;
};

// The principal components of the items. With `is_query_aware`, of the items as the queries see
// them: after a multiplication by the square root of the queries' second moment.
Components FindComponents(const Matrix& items, const Matrix& queries, bool is_query_aware) {
  const Eigen::Index dimension = items.rows();
  if (dimension > kMaxRank) {
    // One step of subspace iteration avoids an eigendecomposition in the full dimension.
    const Matrix mixture = Multiply(items.transpose(), MakeRandomMatrix(dimension, kMaxRank));
    const Matrix basis = Orthonormalize(Multiply(items, mixture)).transpose();
    const Components reduced =
        FindComponents(Multiply(basis, items), Multiply(basis, queries), is_query_aware);
    return {Multiply(reduced.item_map, basis), Multiply(reduced.query_map, basis)};
  }
  const Matrix item_moment = ComputeSecondMoment(items);
  Matrix root = Matrix::Identity(dimension, dimension);
  Matrix inverse_root = root;
  if (is_query_aware) {
    // A few queries cannot determine the moment, so it is blended with the items' and with I.
    const float weight = queries.cols() / (queries.cols() + 2.0F * dimension);
    const Eigen::SelfAdjointEigenSolver<Matrix> solver(
        dimension * (weight * ComputeSecondMoment(queries) + (1 - weight) * item_moment) +
        TUNE("RIDGE", 0.1) * root);
    root = solver.eigenvectors() *
           solver.eigenvalues().array().pow(0.5F * (float)TUNE("AWARE", 0)).matrix().asDiagonal() *
           solver.eigenvectors().transpose();
    inverse_root = root.inverse();
  }
  const Eigen::SelfAdjointEigenSolver<Matrix> solver(Multiply(root, Multiply(item_moment, root)));
  const Matrix basis = solver.eigenvectors().rowwise().reverse().transpose();
  return {Multiply(basis, root), Multiply(basis, inverse_root)};
}

// Returns each component's part in the variance of the scores of the queries' nearest items.
Vector MeasureImportance(const Matrix& items, const Matrix& queries, Metric metric) {
  Vector importance = Vector::Zero(items.rows());
  const Eigen::Index neighbour_count = std::min(kNeighbourCount, items.cols());
  if (neighbour_count == 0) return importance;
  Matrix scores = Multiply(items.transpose(), queries);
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

  const Components components = FindComponents(items, unit_queries, !is_l2 && TUNE("AWARE", 0));
  const Matrix mapped_items = Multiply(components.item_map, items);
  const Eigen::Index query_count = std::min(kMaxNeighbourQueryCount, unit_queries.cols());
  projection.rank = ChooseRank(MeasureImportance(
      mapped_items, components.query_map * unit_queries.leftCols(query_count), schema.metric));

  // A random rotation gives all components one variance, which suits codes with one scale.
  const Eigen::Index kept_count = std::min<Eigen::Index>(projection.rank, mapped_items.rows());
  const Matrix rotation = Orthonormalize(MakeRandomMatrix(projection.rank, kept_count));
  const float mean_square = mapped_items.squaredNorm() / std::max<float>(items.cols(), 1);
  const float scale = is_l2 ? 1 : 1 / std::max(std::sqrt(mean_square), 1e-4F);
  const Matrix item_matrix = Multiply(rotation, components.item_map.topRows(kept_count)) * scale;
  const Matrix query_matrix =
      Multiply(rotation, components.query_map.topRows(kept_count)) * (is_l2 ? 2 : 1 / scale);
  projection.item_matrix.assign(item_matrix.data(), item_matrix.data() + item_matrix.size());
  projection.query_matrix.assign(query_matrix.data(), query_matrix.data() + query_matrix.size());
  return projection;
}

}  // namespace lockstep::index
