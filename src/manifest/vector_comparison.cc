#include "manifest/vector_comparison.h"

#include <Eigen/Core>
#include <algorithm>
#include <cmath>

namespace lockstep::manifest {
namespace {

constexpr double kMaxNormRatio = 4;
constexpr double kMinScaledCosine = 0.9;
// The estimated share then has a standard deviation of at most 0.045.
constexpr size_t kMinSimilarityPairCount = 512;
// A lower share shows that some items are related.
constexpr double kMinShareOfUnrelatedModel = 0.8;
// In the mean cosine of the nearest neighbour. Trained models have 0.05 or more.
constexpr float kMinNeighbourAdvantage = 0.02F;
// Both are 0 for independent vectors and 1 for equal ones. A rotation keeps only the second.
constexpr double kMaxCoordinateCorrelation = 0.3;
constexpr double kMinSimilarityCorrelation = 0.5;
// Of the second over the first. Items that change within one space lose both alike.
constexpr double kMinCorrelationGap = 0.3;
// A correlation of similarities, in standard deviations of that of unrelated items.
constexpr double kMinSignificance = 5;
// Two items with a higher cosine on both sides may have changed together, as variants do.
constexpr float kMaxIndependentCosine = 0.25F;
// Of the squared sum of a tag's directions to its expectation for shuffled tags.
constexpr double kMinTagAssociation = 5;

Eigen::VectorXd ConvertVector(std::span<const float> vector) {
  return Eigen::Map<const Eigen::VectorXf>(vector.data(), std::ssize(vector)).cast<double>();
}

// Returns one column per pair: the direction of its vector from the mean direction.
Eigen::MatrixXf CenterDirections(std::span<const VectorPair> pairs,
                                 std::vector<float> VectorPair::* side) {
  Eigen::MatrixXf directions((pairs.front().*side).size(), pairs.size());
  for (Eigen::Index item = 0; item < directions.cols(); ++item) {
    directions.col(item) = ConvertVector(pairs[item].*side).normalized().cast<float>();
  }
  directions.colwise() -= directions.rowwise().mean().eval();
  return directions;
}

// The diagonal is 0.
Eigen::MatrixXf ComputeCosines(Eigen::MatrixXf vectors) {
  for (auto column : vectors.colwise()) column.normalize();
  Eigen::MatrixXf cosines = vectors.transpose() * vectors;
  cosines.diagonal().setZero();
  return cosines;
}

double Correlate(const Eigen::MatrixXf& left, const Eigen::MatrixXf& right) {
  return left.normalized().cwiseProduct(right.normalized()).sum();
}

// Keeps the distribution of each dimension, and removes the dependence between them.
Eigen::MatrixXf ShiftDimensions(Eigen::MatrixXf vectors) {
  for (Eigen::Index dimension = 0; dimension < vectors.rows(); ++dimension) {
    auto values = vectors.row(dimension);
    std::rotate(values.begin(), values.begin() + (dimension % vectors.cols()), values.end());
  }
  return vectors;
}

// Between the two sides of some pairs.
struct Correlations {
  // The absolute value.
  double coordinates = 0;
  double similarities = 0;
  // Of the signs of the centered similarities, which a few very similar items cannot dominate.
  double similarity_signs = 0;
};

Correlations MeasureCorrelations(std::span<const VectorPair> pairs) {
  const Eigen::MatrixXf reference = CenterDirections(pairs, &VectorPair::reference);
  const Eigen::MatrixXf candidate = CenterDirections(pairs, &VectorPair::candidate);
  const auto center_cosines = [](const Eigen::MatrixXf& directions) {
    Eigen::MatrixXf cosines = ComputeCosines(directions);
    cosines.array() -= cosines.mean();
    cosines.diagonal().setZero();
    return cosines;
  };
  const Eigen::MatrixXf old_cosines = center_cosines(reference);
  const Eigen::MatrixXf new_cosines = center_cosines(candidate);
  return {std::abs(Correlate(reference, candidate)), Correlate(old_cosines, new_cosines),
          Correlate(old_cosines.cwiseSign(), new_cosines.cwiseSign())};
}

// Returns the pairs whose candidate vector has the item's old similarities to the other candidate
// vectors, and clearly less so to the other reference vectors.
std::vector<VectorPair> SelectRotatedPairs(std::span<const VectorPair> pairs) {
  Eigen::MatrixXf reference = CenterDirections(pairs, &VectorPair::reference);
  for (auto column : reference.colwise()) column.normalize();
  const Eigen::MatrixXf candidate = CenterDirections(pairs, &VectorPair::candidate);
  const Eigen::MatrixXf old_cosines = ComputeCosines(reference);
  const Eigen::MatrixXf new_cosines = ComputeCosines(candidate);
  Eigen::MatrixXf mixed_products = reference.transpose() * candidate;
  mixed_products.diagonal().setZero();
  const double min_correlation = kMinSignificance / std::sqrt(pairs.size());
  std::vector<VectorPair> selected;
  for (Eigen::Index item = 0; item < reference.cols(); ++item) {
    const double mixed_correlation = Correlate(old_cosines.col(item), mixed_products.col(item));
    if (Correlate(old_cosines.col(item), new_cosines.col(item)) >
        std::max(min_correlation, mixed_correlation + kMinCorrelationGap)) {
      selected.push_back(pairs[item]);
    }
  }
  return selected;
}

// Returns one pair of each group of items that are alike on both sides.
std::vector<VectorPair> SelectIndependentPairs(std::span<const VectorPair> pairs) {
  const Eigen::MatrixXf cosines =
      ComputeCosines(CenterDirections(pairs, &VectorPair::reference))
          .cwiseMin(ComputeCosines(CenterDirections(pairs, &VectorPair::candidate)));
  Eigen::VectorXf max_cosines = Eigen::VectorXf::Zero(cosines.rows());
  std::vector<VectorPair> selected;
  for (Eigen::Index item = 0; item < cosines.cols(); ++item) {
    if (max_cosines[item] > kMaxIndependentCosine) continue;
    selected.push_back(pairs[item]);
    max_cosines = max_cosines.cwiseMax(cosines.col(item));
  }
  return selected;
}

// Returns the nonzero differences between items and their nearest reference neighbours. Each item
// is used once, and whatever two neighbours share cancels, so the differences are independent.
std::vector<VectorPair> SubtractNeighbours(std::span<const VectorPair> pairs) {
  const Eigen::MatrixXf reference = CenterDirections(pairs, &VectorPair::reference);
  const Eigen::MatrixXf candidate = CenterDirections(pairs, &VectorPair::candidate);
  Eigen::MatrixXf cosines = ComputeCosines(reference);
  cosines.diagonal().setConstant(-1);
  std::vector<bool> is_used(pairs.size());
  std::vector<VectorPair> differences;
  for (Eigen::Index item = 0; item < cosines.cols(); ++item) {
    Eigen::Index neighbour = 0;
    cosines.col(item).maxCoeff(&neighbour);
    if (is_used[item] || is_used[neighbour]) continue;
    is_used[item] = is_used[neighbour] = true;
    if (reference.col(item) == reference.col(neighbour)) continue;
    const auto subtract_columns = [&](const Eigen::MatrixXf& directions) {
      const Eigen::VectorXf difference = directions.col(item) - directions.col(neighbour);
      return std::vector<float>(difference.begin(), difference.end());
    };
    differences.push_back({subtract_columns(reference), subtract_columns(candidate)});
  }
  return differences;
}

// Returns the nonzero difference between each item and the mean of the earlier items of its group,
// which are alike on both sides. A small sample has more of these than of disjoint neighbours.
std::vector<VectorPair> SubtractGroupMeans(std::span<const VectorPair> pairs) {
  // The column of a group's first item becomes the group's running mean.
  Eigen::MatrixXf reference = CenterDirections(pairs, &VectorPair::reference);
  Eigen::MatrixXf candidate = CenterDirections(pairs, &VectorPair::candidate);
  std::vector<float> group_sizes(pairs.size());
  std::vector<VectorPair> differences;
  const Eigen::MatrixXf cosines = ComputeCosines(reference).cwiseMin(ComputeCosines(candidate));
  for (Eigen::Index item = 0; item < cosines.cols(); ++item) {
    Eigen::Index group = item;
    for (Eigen::Index other = 0; other < item; ++other) {
      if (group_sizes[other] > 0 &&
          cosines(other, item) > std::max(kMaxIndependentCosine, cosines(group, item))) {
        group = other;
      }
    }
    ++group_sizes[group];
    if (reference.col(item) == reference.col(group)) continue;
    const auto subtract_mean = [&](Eigen::MatrixXf& directions) {
      const Eigen::VectorXf difference = directions.col(item) - directions.col(group);
      directions.col(group) += difference / group_sizes[group];
      return std::vector<float>(difference.begin(), difference.end());
    };
    differences.push_back({subtract_mean(reference), subtract_mean(candidate)});
  }
  // A group that joins two products by chance has parallel differences.
  return differences.empty() ? differences : SelectIndependentPairs(differences);
}

// Requires independent `pairs`.
bool HasSignificantGap(std::span<const VectorPair> pairs) {
  if (pairs.size() < 2) return false;
  const auto count = static_cast<double>(pairs.size());
  const Correlations correlations = MeasureCorrelations(pairs);
  return correlations.similarity_signs > kMinSignificance / std::sqrt(count * (count - 1) / 2) &&
         correlations.similarities > correlations.coordinates + kMinCorrelationGap;
}

// The variants of a product stay alike when it is edited. Only another model also keeps the
// similarities between such groups, or those within them.
bool KeepsIndependentSimilarities(std::span<const VectorPair> pairs) {
  return HasSignificantGap(SelectIndependentPairs(pairs)) ||
         HasSignificantGap(SubtractNeighbours(pairs)) ||
         HasSignificantGap(SubtractGroupMeans(pairs));
}

}  // namespace

bool IsScaledPair(const VectorPair& pair) {
  const Eigen::VectorXd reference = ConvertVector(pair.reference);
  const Eigen::VectorXd candidate = ConvertVector(pair.candidate);
  const auto [low_norm, high_norm] = std::minmax({reference.norm(), candidate.norm()});
  return high_norm > kMaxNormRatio * low_norm &&
         reference.dot(candidate) > kMinScaledCosine * low_norm * high_norm;
}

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
  const double share = std::min(1.0, ComputeShare(2 * negative_weight, total_weight));
  if (share < kMinShareOfUnrelatedModel) return share;
  const Eigen::MatrixXf control = ComputeCosines(ShiftDimensions(directions));
  const float advantage =
      reference.colwise().maxCoeff().mean() - control.colwise().maxCoeff().mean();
  return advantage < kMinNeighbourAdvantage ? std::nullopt : std::optional(share);
}

bool IsFromAnotherModel(std::span<const VectorPair> pairs) {
  if (pairs.size() < kMinRotationPairCount) return false;
  const Correlations all = MeasureCorrelations(pairs);
  if (all.coordinates < kMaxCoordinateCorrelation && all.similarities > kMinSimilarityCorrelation &&
      KeepsIndependentSimilarities(pairs)) {
    return true;
  }
  const std::vector<VectorPair> rotated_pairs = SelectRotatedPairs(pairs);
  if (rotated_pairs.size() < kMinRotationPairCount) return false;
  const Correlations rotated = MeasureCorrelations(rotated_pairs);
  return rotated.similarities >
             std::max(kMinSimilarityCorrelation, rotated.coordinates + kMinCorrelationGap) &&
         KeepsIndependentSimilarities(rotated_pairs);
}

bool DoTagsFollowVectors(const ContentProfile& profile) {
  const VectorsById& vectors = profile.sampled_vectors;
  if (vectors.empty()) return false;
  const auto item_count = static_cast<double>(vectors.size());
  Eigen::VectorXd mean = Eigen::VectorXd::Zero(std::ssize(vectors.begin()->second));
  for (const auto& [id, vector] : vectors) mean += ConvertVector(vector).normalized() / item_count;
  double observed = 0;
  double expected = 0;
  for (const auto& [name, tag] : profile.tags) {
    Eigen::VectorXd sum = Eigen::VectorXd::Zero(mean.size());
    double member_count = 0;
    for (const uint64_t id : tag.sampled_ids) {
      const auto entry = vectors.find(id);
      if (entry == vectors.end()) continue;
      sum += ConvertVector(entry->second).normalized() - mean;
      ++member_count;
    }
    observed += sum.squaredNorm();
    expected += member_count * (1 - (member_count / item_count)) * (1 - mean.squaredNorm());
  }
  return observed > kMinTagAssociation * expected;
}

}  // namespace lockstep::manifest
