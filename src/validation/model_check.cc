#include "validation/model_check.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "validation/pair_geometry.h"

namespace lockstep::validation {
namespace {

// Both are 0 for independent vectors and 1 for equal ones. A rotation keeps only the second.
constexpr double kMaxCoordinateCorrelation = 0.3;
constexpr double kMinSimilarityCorrelation = 0.5;
constexpr size_t kMaxRotationPairCount = 512;
// Fewer pairs need a higher correlation of similarities.
constexpr size_t kMinCorrelatedPairCount = 32;
// Of the second over the first. Items that change within one space lose both alike.
constexpr double kMinCorrelationGap = 0.3;
// A correlation of similarities, in standard deviations of that of unrelated items.
constexpr double kMinSignificance = 5;
// Two contrasts with a higher cosine on both sides may have changed together.
constexpr float kMaxIndependentCosine = 0.3F;
// Two contrasts with a lower cosine share no variant.
constexpr float kMaxWeakCosine = 0.2F;
// Of the regression slopes of the weak similarities and of all: the least ratio for another model,
// and the standard errors by which they differ for an edit.
constexpr double kMinWeakSlopeRatio = 0.4;
constexpr double kMinSlopeSignificance = 3;
// Their 6 cosines estimate the standard error.
constexpr size_t kMinWeakContrastCount = 4;
constexpr float kInfinity = std::numeric_limits<float>::infinity();

double Correlate(const Eigen::MatrixXf& left, const Eigen::MatrixXf& right) {
  return left.normalized().cwiseProduct(right.normalized()).sum();
}

// Between the two sides of some pairs.
struct Correlations {
  // The absolute value.
  double coordinates = 0;
  double similarities = 0;
  // Of the signs of the centered similarities, which a few very similar items cannot dominate.
  double similarity_signs = 0;
  // Of the old similarities with those between the old and the new vectors.
  double mixed_similarities = 0;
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
  Eigen::MatrixXf mixed_products = reference.transpose() * candidate;
  mixed_products.diagonal().setZero();
  return {std::abs(Correlate(reference, candidate)), Correlate(old_cosines, new_cosines),
          Correlate(old_cosines.cwiseSign(), new_cosines.cwiseSign()),
          Correlate(old_cosines, mixed_products)};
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

// Clusters the reference vectors by Ward's method, and returns the nonzero difference between the
// means of each two merged clusters. Whatever a group of items shares remains in one difference, so
// the differences are independent, however alike the items of a group are.
std::vector<VectorPair> ComputeClusterContrasts(std::span<const VectorPair> pairs) {
  // The column of a cluster's first item becomes the cluster's mean.
  Eigen::MatrixXf reference = CenterDirections(pairs, &VectorPair::reference);
  Eigen::MatrixXf candidate = CenterDirections(pairs, &VectorPair::candidate);
  const Eigen::Index item_count = reference.cols();
  Eigen::ArrayXf sizes = Eigen::ArrayXf::Ones(item_count);
  // Of merging two clusters. Infinite on the diagonal, and for a cluster that has been merged.
  Eigen::MatrixXf costs(item_count, item_count);
  const auto update_costs = [&](Eigen::Index cluster) {
    const Eigen::ArrayXf squared_distances =
        (reference.colwise() - reference.col(cluster)).colwise().squaredNorm();
    const Eigen::ArrayXf products = sizes * sizes[cluster];
    Eigen::VectorXf cluster_costs =
        (products > 0).select(squared_distances * products / (sizes + sizes[cluster]), kInfinity);
    cluster_costs[cluster] = kInfinity;
    costs.col(cluster) = cluster_costs;
    costs.row(cluster) = cluster_costs;
  };
  for (Eigen::Index item = 0; item < item_count; ++item) update_costs(item);
  std::vector<VectorPair> contrasts;
  for (Eigen::Index merge = 1; merge < item_count; ++merge) {
    Eigen::Index cluster = 0;
    Eigen::Index other = 0;
    costs.colwise().minCoeff().minCoeff(&cluster);
    const float cost = costs.col(cluster).minCoeff(&other);
    sizes[cluster] += sizes[other];
    const auto merge_means = [&](Eigen::MatrixXf& means) {
      const Eigen::VectorXf difference = means.col(other) - means.col(cluster);
      means.col(cluster) += difference * (sizes[other] / sizes[cluster]);
      return std::vector<float>(difference.begin(), difference.end());
    };
    VectorPair contrast{merge_means(reference), merge_means(candidate)};
    if (cost > 0) contrasts.push_back(std::move(contrast));
    sizes[other] = 0;
    update_costs(other);
    update_costs(cluster);
  }
  return contrasts;
}

// Keeps one of the contrasts that are parallel on both sides, like those between two sizes of
// several products.
std::vector<VectorPair> DropParallelContrasts(std::vector<VectorPair> contrasts) {
  if (contrasts.empty()) return contrasts;
  const Eigen::MatrixXf cosines =
      ComputeCosines(NormalizeVectors(contrasts, &VectorPair::reference))
          .cwiseAbs()
          .cwiseMin(ComputeCosines(NormalizeVectors(contrasts, &VectorPair::candidate)).cwiseAbs());
  Eigen::VectorXf max_cosines = Eigen::VectorXf::Zero(cosines.rows());
  std::vector<VectorPair> selected;
  for (Eigen::Index index = 0; index < cosines.cols(); ++index) {
    if (max_cosines[index] > kMaxIndependentCosine) continue;
    selected.push_back(std::move(contrasts[index]));
    max_cosines = max_cosines.cwiseMax(cosines.col(index));
  }
  return selected;
}

struct Regression {
  double slope = 0;
  double standard_error = 0;
};

// Regresses `candidate` on `reference`, which are from ComputeCosines.
Regression RegressCosines(const Eigen::MatrixXf& reference, const Eigen::MatrixXf& candidate) {
  const auto count = static_cast<double>(reference.cols());
  const float slope = reference.cwiseProduct(candidate).sum() / reference.squaredNorm();
  const double residual_ratio =
      (candidate - slope * reference).squaredNorm() / reference.squaredNorm();
  return {slope, std::sqrt(residual_ratio / ((count * (count - 1) / 2) - 1))};
}

// Edited products whose common variants change too keep the strong similarities between the
// contrasts of those variants, and lose the weak ones. Another model keeps both alike. False if
// there are too few weak ones to tell, as for vectors of a low rank.
bool LosesWeakSimilarities(std::span<const VectorPair> contrasts) {
  if (contrasts.empty()) return false;
  const Eigen::MatrixXf reference =
      ComputeCosines(NormalizeVectors(contrasts, &VectorPair::reference));
  const Eigen::MatrixXf candidate =
      ComputeCosines(NormalizeVectors(contrasts, &VectorPair::candidate));
  // A selection by the candidate would bias the slope. The last contrasts have the least noise.
  Eigen::VectorXf max_cosines = Eigen::VectorXf::Zero(reference.rows());
  std::vector<Eigen::Index> selected;
  for (Eigen::Index index = reference.cols() - 1; index >= 0; --index) {
    if (max_cosines[index] > kMaxWeakCosine) continue;
    selected.push_back(index);
    max_cosines = max_cosines.cwiseMax(reference.col(index).cwiseAbs());
  }
  if (selected.size() < kMinWeakContrastCount) return false;
  const double slope = RegressCosines(reference, candidate).slope;
  const Regression weak =
      RegressCosines(reference(selected, selected), candidate(selected, selected));
  return weak.slope < kMinWeakSlopeRatio * slope &&
         weak.slope + (kMinSlopeSignificance * weak.standard_error) < slope;
}

// Returns whether `contrasts` keep their similarities clearly better than their coordinates.
bool AreContrastsRotated(std::span<const VectorPair> contrasts) {
  if (contrasts.size() < 2) return false;
  const auto count = static_cast<double>(contrasts.size());
  const Correlations correlations = MeasureCorrelations(contrasts);
  // Edited products may keep the offsets of their sizes, which also keeps the mixed similarities.
  const double unrotated = std::max(correlations.coordinates, correlations.mixed_similarities);
  return correlations.similarity_signs > kMinSignificance / std::sqrt(count * (count - 1) / 2) &&
         correlations.similarities > unrotated + kMinCorrelationGap;
}

// The variants of a product stay alike when it is edited. Only another model also keeps the
// similarities between such groups, or those within them.
bool KeepsIndependentSimilarities(std::span<const VectorPair> pairs) {
  std::vector<VectorPair> contrasts = ComputeClusterContrasts(pairs);
  if (LosesWeakSimilarities(contrasts)) return false;
  // This also drops most evidence for vectors of a low rank, so a larger sample keeps all.
  if (pairs.size() < kMinCorrelatedPairCount)
    contrasts = DropParallelContrasts(std::move(contrasts));
  // The last contrasts are between large clusters. They have the least noise, and the contrasts
  // within the clusters of a large sample outnumber them.
  return AreContrastsRotated(contrasts) ||
         (contrasts.size() > kMinCorrelatedPairCount &&
          AreContrastsRotated(std::span(contrasts).last(kMinCorrelatedPairCount)));
}

// Returns whether the nonzero values of `vector` are equal, and so few that two random vectors of
// its kind are expected to share less than one.
bool IsSparseBinaryVector(std::span<const float> vector) {
  const Eigen::Map<const Eigen::ArrayXf> values(vector.data(), std::ssize(vector));
  const Eigen::Index nonzero_count = (values != 0).count();
  return nonzero_count * nonzero_count < values.size() &&
         (values == 0 || values == values.maxCoeff()).all();
}

// Unrelated vectors with one dominant direction exceed a correlation c with a probability of about
// (1 - c)^(pair_count / 2 - 1). The result keeps that of kMinCorrelatedPairCount for fewer pairs.
double ComputeMinSimilarityCorrelation(size_t pair_count) {
  const double exponent = static_cast<double>(kMinCorrelatedPairCount - 2) /
                          static_cast<double>(std::min(pair_count, kMinCorrelatedPairCount) - 2);
  return 1 - std::pow(1 - kMinSimilarityCorrelation, exponent);
}

bool IsFromAnotherModel(std::span<const VectorPair> pairs) {
  if (pairs.size() < kMinPairCount) return false;
  // Such vectors have a few possible cosines, which an edit repeats as exactly as a model does.
  const auto is_sparse_binary = [](const VectorPair& pair) {
    return IsSparseBinaryVector(pair.reference) && IsSparseBinaryVector(pair.candidate);
  };
  if (pairs.size() < kMinCorrelatedPairCount && std::ranges::all_of(pairs, is_sparse_binary))
    return false;
  const Correlations all = MeasureCorrelations(pairs);
  if (all.coordinates < kMaxCoordinateCorrelation &&
      all.similarities > ComputeMinSimilarityCorrelation(pairs.size()) &&
      KeepsIndependentSimilarities(pairs)) {
    return true;
  }
  const std::vector<VectorPair> rotated_pairs = SelectRotatedPairs(pairs);
  if (rotated_pairs.size() < kMinCorrelatedPairCount) return false;
  const Correlations rotated = MeasureCorrelations(rotated_pairs);
  return rotated.similarities >
             std::max(kMinSimilarityCorrelation, rotated.coordinates + kMinCorrelationGap) &&
         KeepsIndependentSimilarities(rotated_pairs);
}

}  // namespace

bool HasPairsFromAnotherModel(std::span<const std::vector<VectorPair>> shard_pairs,
                              index::Metric metric) {
  std::vector<VectorPair> pairs;
  for (const auto& shard : shard_pairs) pairs.insert(pairs.end(), shard.begin(), shard.end());
  if (pairs.empty()) return false;
  SortPairs(pairs);
  const Displacements displacements = MeasureDisplacements(pairs, metric == index::Metric::kCosine);
  // Unchanged items would hide a minority.
  std::vector<VectorPair> moved_pairs;
  for (size_t index = 0; index < pairs.size(); ++index) {
    if (displacements.HasMoved(index)) moved_pairs.push_back(pairs[index]);
  }
  const auto is_from_another_model = [](std::span<const VectorPair> sample) {
    return IsFromAnotherModel(sample.first(std::min(sample.size(), kMaxRotationPairCount)));
  };
  return !moved_pairs.empty() &&
         (is_from_another_model(pairs) || is_from_another_model(moved_pairs));
}

}  // namespace lockstep::validation
