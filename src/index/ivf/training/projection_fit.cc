#include "index/ivf/training/projection_fit.h"

#include <spdlog/spdlog.h>

#include <Eigen/Cholesky>
#include <Eigen/Eigenvalues>
#include <algorithm>
#include <vector>

#include "index/ivf/format/rotation.h"
#include "index/kernels/cell_assigner.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

constexpr size_t kMaxResidualCount = 16'384;
// More components cost more to scan, and fewer leave more rows to refine (journal/ivf-codes.md).
constexpr double kMaxDroppedVariance = 0.06;
// Searches by item id have the rows' distribution, and get this weight among the queries.
constexpr double kItemQueryWeight = 0.1;
// Relative to the mean. It bounds the maps in directions that the sample lacks.
constexpr double kMinVariance = 1e-3;

// Returns the second moment of the directions of the residuals of `points`, with a mean diagonal of
// up to 1.
Eigen::MatrixXd MeasureResiduals(MatrixView points, const IvfModel& model,
                                 const CellAssigner& assigner) {
  const size_t dimension = points.dimension;
  std::vector<uint32_t> cells(points.GetRowCount());
  assigner.AssignCells(points.values, cells);
  std::vector<float> residuals(points.values.begin(), points.values.end());
  std::vector<float> centroid(dimension);
  std::vector<float> columns(residuals.size());
  for (size_t row = 0; row < cells.size(); ++row) {
    const std::span<float> residual = std::span(residuals).subspan(row * dimension, dimension);
    model.centroids.DecodeRow(cells[row], centroid);
    SubtractCentroid(model.metric, centroid, residual);
    NormalizeVector(residual, residual);
    for (size_t i = 0; i < dimension; ++i) columns[i * cells.size() + row] = residual[i];
  }
  Eigen::MatrixXf moment(dimension, dimension);
  MultiplyMatrices({columns, static_cast<uint32_t>(cells.size())}, {residuals, points.dimension},
                   {moment.data(), dimension * dimension});
  return moment.cast<double>() * (static_cast<double>(dimension) / cells.size());
}

// `variances` descend.
uint32_t ChooseDimension(const Eigen::VectorXd& variances) {
  uint32_t dimension = 32;
  while (variances.tail(variances.size() - dimension).sum() > kMaxDroppedVariance * variances.sum())
    dimension += 32;
  return dimension;
}

// Returns the row-major form of `matrix` after a rotation of each row, which gives all components
// the same variance and a nearly normal distribution.
std::vector<float> RotateRows(const Eigen::MatrixXd& matrix) {
  const Eigen::MatrixXf transposed = matrix.transpose().cast<float>();
  std::vector<float> values(transposed.data(), transposed.data() + transposed.size());
  const Rotation rotation(matrix.cols());
  for (Eigen::Index row = 0; row < matrix.rows(); ++row) {
    rotation.RotateVector(std::span(values).subspan(row * matrix.cols(), matrix.cols()));
  }
  return values;
}

}  // namespace

CoarseProjection FitCoarseProjection(const TrainingSample& sample, const IvfModel& model,
                                     std::optional<uint32_t> dimension) {
  const uint32_t full_dimension = model.centroids.dimension;
  if (full_dimension > kMaxQueryMetricDimension) return {full_dimension};
  const CellAssigner assigner(model.assigner_vectors, model.assigner_offsets);
  // The centroids fit the last points least.
  const size_t point_count = std::min(sample.norms.size(), kMaxResidualCount);
  Eigen::MatrixXd residual_moment = MeasureResiduals(
      {sample.GetPoints().values.last(point_count * full_dimension), full_dimension}, model,
      assigner);
  residual_moment.diagonal().array() += kMinVariance;
  const MatrixView queries = {sample.queries, full_dimension};
  Eigen::MatrixXd query_moment =
      MeasureResiduals(queries, model, assigner) + kItemQueryWeight * residual_moment;
  query_moment.diagonal().array() += GetShrinkage(queries);

  // In the basis of these eigenvectors, the components of both are uncorrelated, and an eigenvalue
  // is the variance that its component adds to a score.
  const Eigen::MatrixXd factor = query_moment.llt().matrixL();
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(factor.transpose() * residual_moment *
                                                              factor);
  // Rounding can make the eigenvalue of an unused direction negative.
  const Eigen::VectorXd variances =
      solver.eigenvalues().reverse().cwiseMax(kMinVariance * GetShrinkage(queries));
  const uint32_t count = std::min(dimension.value_or(ChooseDimension(variances)), full_dimension);
  spdlog::debug("{} coarse components keep {:.3f} of the scores' variance", count,
                variances.head(count).sum() / variances.sum());
  const Eigen::MatrixXd basis = solver.eigenvectors().rowwise().reverse().leftCols(count);
  // Rounding errors add least to a score if the query and the residual share each variance equally.
  const Eigen::VectorXd weights = variances.head(count).array().sqrt().sqrt();
  const Eigen::MatrixXd dual_basis = factor.transpose().triangularView<Eigen::Upper>().solve(basis);
  return {count, RotateRows(factor * basis * weights.cwiseInverse().asDiagonal()),
          RotateRows(dual_basis * weights.asDiagonal())};
}

}  // namespace lockstep::index
