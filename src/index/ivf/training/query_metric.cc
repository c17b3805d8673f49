#include "index/ivf/training/query_metric.h"

#include <oneapi/tbb/parallel_for.h>

#include <Eigen/Cholesky>
#include <Eigen/Core>

#include "index/kernels/instruction_set.h"
#include "index/kernels/lanes.h"

namespace lockstep::index {
namespace {

// The weight of the identity in the metric, which keeps the cells usable for unusual queries.
constexpr double kMinShrinkage = 0.02;

}  // namespace

QueryMetric::QueryMetric(MatrixView queries) {
  const Eigen::Index dimension = queries.dimension;
  const auto count = static_cast<Eigen::Index>(queries.GetRowCount());
  const Eigen::MatrixXd columns =
      Eigen::MatrixXf::Map(queries.values.data(), dimension, count).cast<double>();
  // Few queries estimate the moment poorly.
  const double shrinkage = kMinShrinkage + static_cast<double>(dimension) / (dimension + 2 * count);
  Eigen::MatrixXd moment = columns * columns.transpose() * (static_cast<double>(dimension) / count);
  moment.diagonal().array() += shrinkage;
  const Eigen::MatrixXf factor = moment.llt().matrixL().toDenseMatrix().cast<float>();
  // Eigen stores columns, so each matrix here is the other's row-major form.
  const Eigen::MatrixXf transposed_factor = factor.transpose();
  transpose_.assign(factor.data(), factor.data() + factor.size());
  matrix_.assign(transposed_factor.data(), transposed_factor.data() + factor.size());
}

std::vector<float> QueryMetric::Multiply(MatrixView rows, bool is_transposed) const {
  if (matrix_.empty()) return {rows.values.begin(), rows.values.end()};
  const size_t dimension = rows.dimension;
  const float* const matrix = (is_transposed ? transpose_ : matrix_).data();
  std::vector<float> products(rows.values.size());
  tbb::parallel_for(size_t{0}, rows.GetRowCount(), [&](size_t row) {
    CallVectorized(GetInstructionSet(), [&] {
      const float* const values = rows.GetRow(row).data();
      for (size_t column = 0; column < dimension; column += 2 * kLaneCount) {
        Floats low = 0;
        Floats high = 0;
        // The matrix is triangular.
        const size_t end = is_transposed ? column + 2 * kLaneCount : dimension;
        for (size_t i = is_transposed ? 0 : column; i < end; ++i) {
          low += LoadFloats(matrix + i * dimension + column) * values[i];
          high += LoadFloats(matrix + i * dimension + column + kLaneCount) * values[i];
        }
        StoreFloats(low, &products[row * dimension + column]);
        StoreFloats(high, &products[row * dimension + column + kLaneCount]);
      }
    });
  });
  return products;
}

}  // namespace lockstep::index
