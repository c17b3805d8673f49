#include "validation/neighbour_check.h"

#include <Eigen/Core>
#include <algorithm>

#include "validation/pair_geometry.h"

namespace lockstep::validation {
namespace {

// The estimated share then has a standard deviation of at most 0.045.
constexpr size_t kMinSimilarityPairCount = 512;
// A lower share shows that some items are related.
constexpr double kMinShareOfUnrelatedModel = 0.8;
// In the mean cosine of the nearest neighbour. Trained models have 0.05 or more.
constexpr float kMinNeighbourAdvantage = 0.02F;

// Keeps the distribution of each dimension, and removes the dependence between them.
Eigen::MatrixXf ShiftDimensions(Eigen::MatrixXf vectors) {
  for (Eigen::Index dimension = 0; dimension < vectors.rows(); ++dimension) {
    auto values = vectors.row(dimension);
    std::rotate(values.begin(), values.begin() + (dimension % vectors.cols()), values.end());
  }
  return vectors;
}

}  // namespace

std::optional<double> EstimateUnrelatedShare(std::span<const VectorPair> pairs) {
  if (pairs.size() < kMinSimilarityPairCount) return std::nullopt;
  const Eigen::MatrixXf directions = CenterDirections(pairs, &VectorPair::reference);
  const Eigen::MatrixXf reference = ComputeCosines(directions);
  const Eigen::MatrixXf candidate = ComputeCosines(CenterDirections(pairs, &VectorPair::candidate));
  // The correlation is positive for a related item, and has either sign for an unrelated one.
  const Eigen::RowVectorXf correlations = reference.cwiseProduct(candidate).colwise().sum();
  double negative_weight = 0;
  double total_weight = 0;
  for (Eigen::Index item = 0; item < correlations.size(); ++item) {
    total_weight += pairs[item].weight;
    if (correlations[item] < 0) negative_weight += pairs[item].weight;
  }
  const double share = std::min(1.0, 2 * negative_weight / total_weight);
  if (share < kMinShareOfUnrelatedModel) return share;
  const Eigen::MatrixXf control = ComputeCosines(ShiftDimensions(directions));
  const float advantage =
      reference.colwise().maxCoeff().mean() - control.colwise().maxCoeff().mean();
  return advantage < kMinNeighbourAdvantage ? std::nullopt : std::optional(share);
}

}  // namespace lockstep::validation
