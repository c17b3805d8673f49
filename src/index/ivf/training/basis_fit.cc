#include "index/ivf/training/basis_fit.h"

#include <oneapi/tbb/parallel_for.h>

#include <Eigen/Cholesky>
#include <Eigen/Core>
#include <Eigen/Eigenvalues>
#include <algorithm>
#include <utility>

#include "common/median.h"
#include "index/ivf/format/ivf_model.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

using Matrix = Eigen::MatrixXd;

// The principal axes come from as many rows as have this many values.
constexpr size_t kCovarianceValueCount = 1 << 22;
// A shorter mean of unit queries is rounding noise.
constexpr double kMinMeanQueryNorm = 1e-6;

// Unlike a mean, the median ignores outliers.
std::vector<float> ComputeMedianRow(Metric metric, MatrixView rows) {
  const size_t count = std::min<size_t>(rows.GetRowCount(), 1024);
  std::vector<float> median(rows.dimension);
  std::vector<float> column(count);
  std::vector<double> factors(count, 1);
  for (size_t row = 0; metric == Metric::kCosine && row < count; ++row) {
    factors[row] = 1 / std::max(ComputeNorm(rows.GetRow(row)), 1e-300);
  }
  for (size_t i = 0; i < median.size(); ++i) {
    for (size_t row = 0; row < count; ++row)
      column[row] = static_cast<float>(rows.GetRow(row)[i] * factors[row]);
    median[i] = ComputeMedian(column);
  }
  return median;
}

Matrix ToColumns(MatrixView rows) {
  return Eigen::MatrixXf::Map(rows.values.data(), rows.dimension,
                              static_cast<Eigen::Index>(rows.GetRowCount()))
      .cast<double>();
}

// Row-major, with zeros up to the rotated dimension.
std::vector<float> ToPaddedRows(const Matrix& matrix) {
  Eigen::MatrixXf transpose =
      Eigen::MatrixXf::Zero(GetRotatedDimension(matrix.cols()), matrix.rows());
  transpose.topRows(matrix.cols()) = matrix.transpose().cast<float>();
  return {transpose.data(), transpose.data() + transpose.size()};
}

// The mean of the diagonal is 1, or 0 for equal columns. Only the lower triangle is set.
Matrix ComputeScaledCovariance(Matrix columns) {
  columns.colwise() -= columns.rowwise().mean().eval();
  Matrix covariance = Matrix::Zero(columns.rows(), columns.rows());
  covariance.selfadjointView<Eigen::Lower>().rankUpdate(columns);
  return covariance / std::max(covariance.diagonal().mean(), 1e-300);
}

// Returns the Cholesky factor of the covariance of the queries' directions.
Matrix FactorQueryCovariance(MatrixView queries) {
  Matrix directions = ToColumns(queries);
  for (auto column : directions.colwise()) column.normalize();
  Matrix covariance = ComputeScaledCovariance(std::move(directions));
  covariance.diagonal().array() += GetShrinkage(queries);
  return covariance.llt().matrixL();
}

// Returns them as columns, in descending order of variance. `basis` has a row matrix.
Matrix FindPrincipalAxes(Metric metric, MatrixView rows, const Basis& basis,
                         std::span<const float> mean_query) {
  const size_t count = std::min(rows.GetRowCount(), kCovarianceValueCount / rows.dimension);
  const uint32_t point_size = GetRotatedDimension(rows.dimension);
  std::vector<float> points(count * point_size);
  TransformSample({metric, basis, mean_query},
                  {rows.values.first(count * rows.dimension), rows.dimension}, points);
  const Eigen::SelfAdjointEigenSolver<Matrix> solver(
      ComputeScaledCovariance(ToColumns({points, point_size}).topRows(rows.dimension)));
  if (solver.info() != Eigen::Success) return Matrix::Identity(rows.dimension, rows.dimension);
  return solver.eigenvectors().rowwise().reverse();
}

}  // namespace

double GetShrinkage(MatrixView queries) {
  // The first term serves unusual queries, and the second a moment that few queries estimate
  // poorly.
  return 0.02 + static_cast<double>(queries.dimension) /
                    static_cast<double>(queries.dimension + 2 * queries.GetRowCount());
}

Basis FitBasis(Metric metric, MatrixView rows, MatrixView queries,
               std::span<const float> mean_query) {
  const uint32_t dimension = rows.dimension;
  const bool has_prior = !mean_query.empty();
  const bool is_learned = dimension <= kMaxLearnedBasisDimension;
  Basis basis = {.origin = metric == Metric::kL2 || has_prior ? ComputeMedianRow(metric, rows)
                                                              : std::vector<float>(dimension)};
  Matrix factor;
  if (is_learned) {
    factor = has_prior ? FactorQueryCovariance(queries) : Matrix::Identity(dimension, dimension);
  }
  const auto lower = std::as_const(factor).triangularView<Eigen::Lower>();
  if (has_prior) {
    // These weights leave alpha uncorrelated with u.
    const Eigen::VectorXd mean = ToColumns({mean_query, dimension});
    Eigen::VectorXd weights = mean;
    if (is_learned) weights = lower.transpose().solve(lower.solve(mean));
    weights /= std::max(weights.dot(mean), kMinMeanQueryNorm * kMinMeanQueryNorm);
    basis.alpha_weights.assign(weights.begin(), weights.end());
  }
  if (!is_learned) return basis;
  basis.row_matrix = ToPaddedRows(factor);
  const Matrix axes = FindPrincipalAxes(metric, rows, basis, mean_query);
  basis.row_matrix = ToPaddedRows(lower * axes);
  basis.query_matrix = ToPaddedRows(lower.transpose().solve(axes));
  return basis;
}

std::vector<RowTerms> TransformSample(const VectorTransform& transform, MatrixView rows,
                                      std::span<float> points) {
  constexpr size_t kBatchRowCount = 128;
  const size_t point_size = GetRotatedDimension(rows.dimension);
  std::vector<RowTerms> terms(rows.GetRowCount());
  tbb::parallel_for(size_t{0}, terms.size(), kBatchRowCount, [&](size_t first) {
    const size_t count = std::min(kBatchRowCount, terms.size() - first);
    const std::span values = rows.values.subspan(first * rows.dimension, count * rows.dimension);
    std::vector<float> vectors(values.begin(), values.end());
    transform.TransformRows(vectors, points.subspan(first * point_size, count * point_size),
                            {&terms[first], count});
  });
  return terms;
}

}  // namespace lockstep::index
