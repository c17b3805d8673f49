#include "index/ivf/training/query_metric.h"

#include <oneapi/tbb/parallel_for.h>

#include <Eigen/Cholesky>
#include <Eigen/Core>

#include "index/kernels/float_matrix.h"

namespace lockstep::index {

double GetShrinkage(MatrixView queries) {
  // The first term serves unusual queries, and the second a moment that few queries estimate
  // poorly.
  return 0.02 + static_cast<double>(queries.dimension) /
                    static_cast<double>(queries.dimension + 2 * queries.GetRowCount());
}

QueryMetric::QueryMetric(MatrixView queries) {
  const Eigen::Index dimension = queries.dimension;
  const auto count = static_cast<Eigen::Index>(queries.GetRowCount());
  const Eigen::MatrixXd columns =
      Eigen::MatrixXf::Map(queries.values.data(), dimension, count).cast<double>();
  Eigen::MatrixXd moment = columns * columns.transpose() * (static_cast<double>(dimension) / count);
  moment.diagonal().array() += GetShrinkage(queries);
  const Eigen::MatrixXf factor = moment.llt().matrixL().toDenseMatrix().cast<float>();
  // Eigen stores columns, so each matrix here is the other's row-major form.
  const Eigen::MatrixXf transposed_factor = factor.transpose();
  transpose_.assign(factor.data(), factor.data() + factor.size());
  matrix_.assign(transposed_factor.data(), transposed_factor.data() + factor.size());
}

std::vector<float> QueryMetric::Multiply(MatrixView rows, bool is_transposed) const {
  if (matrix_.empty()) return {rows.values.begin(), rows.values.end()};
  const size_t dimension = rows.dimension;
  const MatrixView matrix = {is_transposed ? transpose_ : matrix_, rows.dimension};
  std::vector<float> products(rows.values.size());
  constexpr size_t kBatchRowCount = 64;
  tbb::parallel_for(size_t{0}, rows.GetRowCount(), kBatchRowCount, [&](size_t first) {
    const size_t size = std::min(kBatchRowCount, rows.GetRowCount() - first) * dimension;
    MultiplyMatrices({rows.values.subspan(first * dimension, size), rows.dimension}, matrix,
                     std::span(products).subspan(first * dimension, size));
  });
  return products;
}

}  // namespace lockstep::index
