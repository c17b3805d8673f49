#include "manifest/vector_comparison.h"

#include <Eigen/Core>
#include <algorithm>
#include <cmath>
#include <limits>

#include "manifest/id_hash.h"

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
// Of the changed items and of the unchanged ones, those that are farther from the nearest item of
// the other kind than before. An edit affects few of the unchanged ones, which gives about a half.
constexpr double kMinDisplacedShare = 0.9;
constexpr double kMinUnchangedDisplacedShare = 0.8;
// A duplicate, such as a common placeholder, does not show that an item has a topic.
constexpr float kMinDuplicateCosine = 0.999F;
// The growth of the cosine distance to the nearest unchanged item that NeighbourComparison counts.
// It is above the variation between items that had no close one.
constexpr float kMinNeighbourDistanceRatio = 1.1F;
// Of that cosine above chance, what remains for another model.
constexpr float kMaxRemainingSimilarityShare = 0.4F;
// Of the squared sum of a tag's directions to its expectation for shuffled tags.
constexpr double kMinTagAssociation = 5;

Eigen::VectorXd ConvertVector(std::span<const float> vector) {
  return Eigen::Map<const Eigen::VectorXf>(vector.data(), std::ssize(vector)).cast<double>();
}

// Returns one column per pair.
Eigen::MatrixXf NormalizeVectors(std::span<const VectorPair> pairs,
                                 std::vector<float> VectorPair::* side) {
  Eigen::MatrixXf directions((pairs.front().*side).size(), pairs.size());
  for (Eigen::Index item = 0; item < directions.cols(); ++item) {
    directions.col(item) = ConvertVector(pairs[item].*side).normalized().cast<float>();
  }
  return directions;
}

// Returns one column per pair: the direction of its vector from the mean direction.
Eigen::MatrixXf CenterDirections(std::span<const VectorPair> pairs,
                                 std::vector<float> VectorPair::* side) {
  Eigen::MatrixXf directions = NormalizeVectors(pairs, side);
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
  const Eigen::ArrayXd values = ConvertVector(vector);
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

// Returns the directions of a random subset of `vectors`, one per column.
Eigen::MatrixXf SampleNeighbours(const VectorsById& vectors) {
  std::vector<VectorPair> items;
  for (const auto& [id, vector] : vectors) items.push_back({.reference = vector, .id = id});
  SortPairs(items);
  items.resize(std::min(items.size(), kMaxNeighbourCount));
  return NormalizeVectors(items, &VectorPair::reference);
}

Eigen::Map<const Eigen::MatrixXf> MapColumns(std::span<const float> values, size_t dimension) {
  return {values.data(), static_cast<Eigen::Index>(dimension),
          static_cast<Eigen::Index>(values.size() / dimension)};
}

std::vector<float> FlattenMatrix(const Eigen::MatrixXf& matrix) {
  return {matrix.data(), matrix.data() + matrix.size()};
}

// Returns the unit vectors from `mean` to the directions of the columns of `vectors`.
Eigen::MatrixXf SubtractMeanDirection(Eigen::MatrixXf vectors, std::span<const float> mean) {
  for (auto column : vectors.colwise()) {
    column.stableNormalize();
    column -= MapColumns(mean, mean.size());
    column.normalize();
  }
  return vectors;
}

// Returns the rank of the norm of each of `ids`, which outliers cannot dominate.
Eigen::MatrixXf RankNorms(const VectorsById& vectors, std::span<const uint64_t> ids) {
  std::vector<double> norms;
  for (const uint64_t id : ids) norms.push_back(ConvertVector(vectors.at(id)).norm());
  std::vector<double> sorted_norms = norms;
  std::ranges::sort(sorted_norms);
  Eigen::MatrixXf ranks(1, ids.size());
  for (Eigen::Index item = 0; item < ranks.cols(); ++item)
    ranks(0, item) = std::ranges::lower_bound(sorted_norms, norms[item]) - sorted_norms.begin();
  return ranks;
}

// `features` has a centered column per item, in random order. `tags` has the columns of each tag.
// Returns whether the squared sums of those columns are significantly above those of shuffled tags.
bool DoTagsDependOnFeatures(const Eigen::MatrixXf& features,
                            std::span<const std::vector<Eigen::Index>> tags) {
  const Eigen::Index item_count = features.cols();
  const double variance = features.colwise().squaredNorm().cast<double>().mean();
  // Of a squared sum, per item. The products of consecutive items sample those of all pairs.
  const double deviation = std::sqrt(2 *
                                     features.leftCols(item_count - 1)
                                         .cwiseProduct(features.rightCols(item_count - 1))
                                         .colwise()
                                         .sum()
                                         .cast<double>()
                                         .squaredNorm() /
                                     item_count);
  double excess = 0;
  for (const std::vector<Eigen::Index>& items : tags) {
    const double scale = items.size() * (1 - ComputeShare(items.size(), item_count));
    if (scale == 0) continue;
    Eigen::VectorXd sum = Eigen::VectorXd::Zero(features.rows());
    for (const Eigen::Index item : items) sum += features.col(item).cast<double>();
    excess += (sum.squaredNorm() / scale) - variance;
  }
  return excess > kMinSignificance * deviation * std::sqrt(tags.size());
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

size_t CountPairsFromAnotherModel(std::span<const VectorPair> pairs, bool normalize) {
  if (pairs.empty()) return 0;
  const Displacements displacements = MeasureDisplacements(pairs, normalize);
  std::vector<VectorPair> moved_pairs;
  for (size_t index = 0; index < pairs.size(); ++index) {
    if (displacements.HasMoved(index)) moved_pairs.push_back(pairs[index]);
  }
  for (std::span<const VectorPair> sample : {pairs, std::span<const VectorPair>(moved_pairs)}) {
    sample = sample.first(std::min(sample.size(), kMaxRotationPairCount));
    if (IsFromAnotherModel(sample)) return sample.size();
  }
  return 0;
}

bool KeepsOnlySimilarities(std::span<const VectorPair> pairs) {
  if (pairs.size() < kMinCorrelatedPairCount) return false;
  const Correlations all =
      MeasureCorrelations(pairs.first(std::min(pairs.size(), kMaxRotationPairCount)));
  return all.coordinates < kMaxCoordinateCorrelation &&
         all.similarities > kMinSimilarityCorrelation;
}

bool LeaveTheirNeighbours(std::span<const VectorPair> pairs, const VectorsById& unchanged) {
  if (unchanged.empty()) return false;
  pairs = pairs.first(std::min(pairs.size(), kMaxRotationPairCount));
  const Eigen::MatrixXf neighbours = SampleNeighbours(unchanged);
  const Eigen::ArrayXXf before =
      neighbours.transpose() * NormalizeVectors(pairs, &VectorPair::reference);
  const Eigen::ArrayXXf after =
      neighbours.transpose() * NormalizeVectors(pairs, &VectorPair::candidate);
  return (after.colwise().maxCoeff() < before.colwise().maxCoeff()).cast<double>().mean() >=
             kMinDisplacedShare &&
         (after.rowwise().maxCoeff() < before.rowwise().maxCoeff()).cast<double>().mean() >=
             kMinUnchangedDisplacedShare;
}

NeighbourComparison::NeighbourComparison(std::span<const VectorPair> pairs,
                                         const VectorsById& unchanged) {
  pairs = pairs.first(std::min(pairs.size(), kMaxRotationPairCount));
  const Eigen::MatrixXf neighbours = SampleNeighbours(unchanged);
  mean_ = FlattenMatrix(neighbours.rowwise().mean());
  reference_ =
      FlattenMatrix(SubtractMeanDirection(NormalizeVectors(pairs, &VectorPair::reference), mean_));
  candidate_ =
      FlattenMatrix(SubtractMeanDirection(NormalizeVectors(pairs, &VectorPair::candidate), mean_));
  max_cosines_.assign(3 * pairs.size(), -1);
  AddNeighbours(FlattenMatrix(neighbours));
}

void NeighbourComparison::AddNeighbours(std::span<const float> vectors) {
  if (vectors.empty()) return;
  const Eigen::MatrixXf neighbours =
      SubtractMeanDirection(MapColumns(vectors, mean_.size()), mean_);
  const Eigen::ArrayXXf before = neighbours.transpose() * MapColumns(reference_, mean_.size());
  const Eigen::ArrayXXf after = neighbours.transpose() * MapColumns(candidate_, mean_.size());
  Eigen::ArrayXXf cosines(3, before.cols());
  cosines.row(0) = (before < kMinDuplicateCosine).select(before, -1).colwise().maxCoeff();
  cosines.row(1) = after.colwise().maxCoeff();
  cosines.row(2) = -after.colwise().minCoeff();
  const std::scoped_lock lock(mutex_);
  Eigen::Map<Eigen::ArrayXXf> max_cosines(max_cosines_.data(), 3, cosines.cols());
  max_cosines = max_cosines.max(cosines);
}

bool NeighbourComparison::ArePairsDisplaced() const {
  // An edit within a topic keeps the direction of that topic.
  if (Correlate(MapColumns(reference_, mean_.size()), MapColumns(candidate_, mean_.size())) >=
      kMaxCoordinateCorrelation) {
    return false;
  }
  const auto max_cosines = MapColumns(max_cosines_, 3);
  const Eigen::ArrayXf before = max_cosines.row(0);
  const Eigen::ArrayXf after = max_cosines.row(1);
  // The negated candidates are unrelated to the catalog, but in the same subspace.
  const float chance = max_cosines.row(2).mean();
  const Eigen::ArrayXf min_distances = kMinNeighbourDistanceRatio * (1 - before);
  // An item without a topic has no neighbour to leave. Up to half of the pairs may be such items.
  const Eigen::Index isolated_count =
      (1 - after <= min_distances && 1 - chance <= min_distances).count();
  const Eigen::Index judged_count =
      before.size() - (2 * isolated_count < before.size() ? isolated_count : 0);
  return ComputeShare((1 - after > min_distances).count(), judged_count) >= kMinDisplacedShare &&
         after.mean() - chance < kMaxRemainingSimilarityShare * (before.mean() - chance);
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

std::vector<bool> FindVectorDependentFields(const ContentProfile& profile,
                                            std::span<const std::vector<std::string>> fields) {
  const VectorsById& vectors = profile.sampled_vectors;
  if (vectors.size() < 2) return std::vector<bool>(fields.size());
  std::vector<uint64_t> ids;
  for (const auto& [id, vector] : vectors) ids.push_back(id);
  std::ranges::sort(ids, {}, GetSamplingHash);
  absl::flat_hash_map<uint64_t, Eigen::Index> columns;
  Eigen::MatrixXf directions(vectors.begin()->second.size(), ids.size());
  for (Eigen::Index item = 0; item < directions.cols(); ++item) {
    columns[ids[item]] = item;
    directions.col(item) = ConvertVector(vectors.at(ids[item])).normalized().cast<float>();
  }
  directions.colwise() -= directions.rowwise().mean().eval();
  Eigen::MatrixXf ranks = RankNorms(vectors, ids);
  ranks.array() -= ranks.mean();
  std::vector<bool> is_dependent;
  for (const std::vector<std::string>& field : fields) {
    std::vector<std::vector<Eigen::Index>> tags;
    for (const std::string& name : field) {
      std::vector<Eigen::Index>& items = tags.emplace_back();
      for (const uint64_t id : profile.tags.at(name).sampled_ids) {
        if (const auto found = columns.find(id); found != columns.end())
          items.push_back(found->second);
      }
    }
    is_dependent.push_back(DoTagsDependOnFeatures(directions, tags) ||
                           DoTagsDependOnFeatures(ranks, tags));
  }
  return is_dependent;
}

}  // namespace lockstep::manifest
