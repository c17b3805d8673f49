#include "index/ivf/training/projection_fit.h"

#include <oneapi/tbb/parallel_invoke.h>

#include <Eigen/Cholesky>
#include <Eigen/Eigenvalues>
#include <algorithm>
#include <cmath>
#include <vector>

#include "index/ivf/format/code_blocks.h"
#include "index/ivf/format/fine_codes.h"
#include "index/ivf/format/rotation.h"
#include "index/kernels/cell_assigner.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

constexpr size_t kMaxResidualCount = 16'384;
// The ranking of the cells may lose this fraction of the variance of their scores, about as much as
// 4-bit codes lose.
constexpr double kMaxDroppedCellVariance = 0.01;
// Filters and unusual queries scan at least this many, however few the samples do.
constexpr double kMinRowsPerHit = 100;
// Searches by item id have the rows' distribution, and get this weight among the queries.
constexpr double kItemQueryWeight = 0.1;
// Relative to the mean. It bounds the maps in directions that the sample lacks.
constexpr double kMinVariance = 1e-3;

// Returns the second moment of the directions of the rows, with a mean diagonal of up to 1.
Eigen::MatrixXd MeasureDirections(std::vector<float> rows, uint32_t dimension) {
  const auto count = static_cast<uint32_t>(rows.size() / dimension);
  std::vector<float> columns(rows.size());
  for (size_t row = 0; row < count; ++row) {
    const std::span<float> values = std::span(rows).subspan(row * dimension, dimension);
    NormalizeVector(values, values);
    for (size_t i = 0; i < dimension; ++i) columns[i * count + row] = values[i];
  }
  Eigen::MatrixXf moment(dimension, dimension);
  MultiplyMatrices({columns, count}, {rows, dimension}, std::span(moment.data(), moment.size()));
  return moment.cast<double>() * (static_cast<double>(dimension) / count);
}

std::vector<float> ComputeResiduals(MatrixView points, const IvfModel& model,
                                    const CellAssigner& assigner) {
  std::vector<uint32_t> cells(points.GetRowCount());
  assigner.AssignCells(points.values, cells);
  std::vector<float> residuals(points.values.begin(), points.values.end());
  std::vector<float> centroid(points.dimension);
  for (size_t row = 0; row < cells.size(); ++row) {
    model.centroids.DecodeRow(cells[row], centroid);
    SubtractCentroid(model.metric, centroid,
                     std::span(residuals).subspan(row * points.dimension, points.dimension));
  }
  return residuals;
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

// The basis in which the components of both the residuals and the queries are uncorrelated.
class ScoreComponents {
 public:
  ScoreComponents(std::vector<float> residuals, std::vector<float> queries, uint32_t dimension) {
    const double shrinkage = GetShrinkage({queries, dimension});
    Eigen::MatrixXd residual_moment = MeasureDirections(std::move(residuals), dimension);
    residual_moment.diagonal().array() += kMinVariance;
    Eigen::MatrixXd query_moment =
        MeasureDirections(std::move(queries), dimension) + kItemQueryWeight * residual_moment;
    query_moment.diagonal().array() += shrinkage;
    factor_ = query_moment.llt().matrixL();
    const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(factor_.transpose() *
                                                                residual_moment * factor_);
    // Rounding can make the eigenvalue of an unused direction negative.
    variances_ = solver.eigenvalues().reverse().cwiseMax(kMinVariance * shrinkage);
    basis_ = solver.eigenvectors().rowwise().reverse();
  }

  double GetDroppedVariance(uint32_t count) const {
    return variances_.tail(variances_.size() - count).sum() / variances_.sum();
  }

  Projection MakeProjection(uint32_t count) const {
    // Rounding adds least to a score if the query and the residual share each variance equally.
    const Eigen::VectorXd weights = variances_.head(count).array().sqrt().sqrt();
    const Eigen::MatrixXd basis = basis_.leftCols(count);
    const Eigen::MatrixXd dual_basis =
        factor_.transpose().triangularView<Eigen::Upper>().solve(basis);
    return {count, static_cast<float>(GetDroppedVariance(count)),
            RotateRows(factor_ * basis * weights.cwiseInverse().asDiagonal()),
            RotateRows(dual_basis * weights.asDiagonal())};
  }

 private:
  // The Cholesky factor of the queries' second moment.
  Eigen::MatrixXd factor_;
  Eigen::MatrixXd basis_;
  // What each component adds to the variance of a score; descending.
  Eigen::VectorXd variances_;
};

// Returns the bytes that a search reads per hit, with a scattered byte counted as several. The
// constants are fitted in journal/ivf-codes.md.
double EstimateReadBytes(const ScoreComponents& components, uint32_t count, uint32_t dimension,
                         double rows_per_hit) {
  constexpr double kRoundingVariance = 0.119;
  constexpr double kScatteredByteCost = 3.5;
  // Dropped components cluster, so their variance costs more than that of rounding.
  const double error = std::sqrt(kRoundingVariance + 1.75 * components.GetDroppedVariance(count));
  const double refined_rows = std::min(std::exp(0.3 + 6.3 * error), rows_per_hit);
  return rows_per_hit * static_cast<double>(GetBlockSizeBytes({count, 2})) / kBlockRowCount +
         refined_rows * kScatteredByteCost * static_cast<double>(GetFineRowSizeBytes(dimension));
}

Projection FitCoarseProjection(const TrainingSample& sample, const IvfModel& model,
                               double rows_per_hit, std::optional<uint32_t> count) {
  const uint32_t dimension = model.centroids.dimension;
  const CellAssigner assigner(model.assigner_vectors, model.assigner_offsets);
  // The centroids fit the last points least.
  const size_t point_count = std::min(sample.norms.size(), kMaxResidualCount);
  const MatrixView points = {sample.GetPoints().values.last(point_count * dimension), dimension};
  const ScoreComponents components(ComputeResiduals(points, model, assigner),
                                   ComputeResiduals({sample.queries, dimension}, model, assigner),
                                   dimension);
  if (count.has_value()) return components.MakeProjection(std::min(*count, dimension));
  const auto estimate_bytes = [&](uint32_t candidate) {
    return EstimateReadBytes(components, candidate, dimension,
                             std::max(rows_per_hit, kMinRowsPerHit));
  };
  uint32_t best = 32;
  for (uint32_t candidate = 64; candidate <= dimension; candidate += 32) {
    if (estimate_bytes(candidate) < estimate_bytes(best)) best = candidate;
  }
  return components.MakeProjection(best);
}

Projection FitCellProjection(const TrainingSample& sample, const IvfModel& model) {
  const uint32_t dimension = model.centroids.dimension;
  std::vector<float> center(dimension);
  std::vector<float> offsets = model.DecodeMeanOffsets(center);
  offsets.resize(std::min(offsets.size(), kMaxResidualCount * dimension));
  const ScoreComponents components(std::move(offsets), sample.queries, dimension);
  uint32_t count = 32;
  while (components.GetDroppedVariance(count) > kMaxDroppedCellVariance) count += 32;
  return components.MakeProjection(count);
}

}  // namespace

void FitProjections(const TrainingSample& sample, double rows_per_hit,
                    std::optional<uint32_t> coarse_dimension, IvfModel& model) {
  if (model.centroids.dimension > kMaxQueryMetricDimension) {
    model.coarse_projection = model.cell_projection = {model.centroids.dimension};
    return;
  }
  tbb::parallel_invoke(
      [&] {
        model.coarse_projection =
            FitCoarseProjection(sample, model, rows_per_hit, coarse_dimension);
      },
      [&] { model.cell_projection = FitCellProjection(sample, model); });
}

}  // namespace lockstep::index
