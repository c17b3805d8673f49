#include "builder/upsert/rotation_check.h"

#include <Eigen/Core>
#include <cmath>

namespace lockstep::builder {
namespace {

// Both are 0 for independent vectors and 1 for equal ones. A rotation keeps only the second.
constexpr double kMaxCoordinateCorrelation = 0.3;
constexpr double kMinSimilarityCorrelation = 0.5;

// Returns unit rows around the mean direction, so that neither norms nor a common offset count.
Eigen::MatrixXf CenterRows(std::span<const manifest::VectorPair> pairs,
                           std::vector<float> manifest::VectorPair::* side) {
  Eigen::MatrixXf rows(pairs.size(), (pairs.front().*side).size());
  for (Eigen::Index row = 0; row < rows.rows(); ++row) {
    rows.row(row) = Eigen::Map<const Eigen::RowVectorXf>((pairs[row].*side).data(), rows.cols())
                        .stableNormalized();
  }
  rows.rowwise() -= rows.colwise().mean().eval();
  for (auto row : rows.rowwise()) row.normalize();
  return rows;
}

Eigen::MatrixXf ComputeSimilarities(const Eigen::MatrixXf& rows) {
  Eigen::MatrixXf similarities = rows * rows.transpose();
  similarities.diagonal().setZero();
  similarities.array() -= similarities.mean();
  similarities.diagonal().setZero();
  return similarities;
}

double Correlate(const Eigen::MatrixXf& left, const Eigen::MatrixXf& right) {
  return left.normalized().cwiseProduct(right.normalized()).sum();
}

}  // namespace

bool IsFromAnotherModel(std::span<const manifest::VectorPair> pairs) {
  if (pairs.size() < kMinRotationPairCount) return false;
  const Eigen::MatrixXf reference = CenterRows(pairs, &manifest::VectorPair::reference);
  const Eigen::MatrixXf candidate = CenterRows(pairs, &manifest::VectorPair::candidate);
  return std::abs(Correlate(reference, candidate)) < kMaxCoordinateCorrelation &&
         Correlate(ComputeSimilarities(reference), ComputeSimilarities(candidate)) >
             kMinSimilarityCorrelation;
}

}  // namespace lockstep::builder
