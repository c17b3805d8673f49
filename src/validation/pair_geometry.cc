#include "validation/pair_geometry.h"

namespace lockstep::validation {

Eigen::MatrixXf NormalizeVectors(std::span<const VectorPair> pairs,
                                 std::vector<float> VectorPair::* side) {
  Eigen::MatrixXf directions((pairs.front().*side).size(), pairs.size());
  for (Eigen::Index item = 0; item < directions.cols(); ++item) {
    const Eigen::Map<const Eigen::VectorXf> vector((pairs[item].*side).data(), directions.rows());
    directions.col(item) = vector.cast<double>().normalized().cast<float>();
  }
  return directions;
}

Eigen::MatrixXf CenterDirections(std::span<const VectorPair> pairs,
                                 std::vector<float> VectorPair::* side) {
  Eigen::MatrixXf directions = NormalizeVectors(pairs, side);
  directions.colwise() -= directions.rowwise().mean().eval();
  return directions;
}

Eigen::MatrixXf ComputeCosines(Eigen::MatrixXf vectors) {
  for (auto column : vectors.colwise()) column.normalize();
  Eigen::MatrixXf cosines = vectors.transpose() * vectors;
  cosines.diagonal().setZero();
  return cosines;
}

}  // namespace lockstep::validation
