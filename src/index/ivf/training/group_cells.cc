#include "index/ivf/training/group_cells.h"

#include <oneapi/tbb/parallel_for.h>

#include <Eigen/Cholesky>
#include <Eigen/Core>
#include <algorithm>
#include <cmath>
#include <optional>

#include "index/kernels/cell_assigner.h"
#include "index/kernels/float_matrix.h"

namespace lockstep::index {
namespace {

// Whitening takes time quadratic in the dimension.
constexpr uint32_t kMaxWhitenedDimension = 1024;
constexpr size_t kCovariancePointCount = 20'000;
// Of the mean variance. It bounds the effect of the assigner's rounding.
constexpr double kShrinkage = 0.01;
// The search for groups starts among the points that are farthest from the mean.
constexpr size_t kPointsPerCandidate = 50;
constexpr size_t kMaxCandidateCount = 8192;
constexpr size_t kSeedCount = 256;
constexpr int kRoundCount = 6;
constexpr size_t kMinGroupSize = 32;
constexpr size_t kMaxExaminedGroupCount = 16;
// Of all groups together. K-means and calibration see more rows by themselves, and the hit model
// underestimates the rows of a group for the queries of other topics.
constexpr double kMaxGroupShare = 0.02;
// A group fits no cell if none has this share of it, and most of it is in cells of which it is less
// than this share.
constexpr double kMaxOverlapShare = 0.25;

using Vector = Eigen::VectorXf;

// Points whose product with `normal` is above `threshold`. The products have a variance of about 1.
struct HalfSpace {
  Vector normal;
  float threshold = 0;
};

class GroupFinder {
 public:
  explicit GroupFinder(MatrixView points) : points_(points), is_taken_(points.GetRowCount()) {
    const auto count = std::min<Eigen::Index>(points.GetRowCount(), kCovariancePointCount);
    Eigen::MatrixXd columns =
        Eigen::MatrixXf::Map(points.values.data(), points.dimension, count).cast<double>();
    const Eigen::VectorXd mean = columns.rowwise().mean();
    columns.colwise() -= mean;
    Eigen::MatrixXd covariance = columns * columns.transpose() / static_cast<double>(count);
    covariance.diagonal().array() += (kShrinkage * covariance.diagonal().mean()) + 1e-60;
    whitening_ = covariance.llt()
                     .matrixL()
                     .solve(Eigen::MatrixXd::Identity(points.dimension, points.dimension))
                     .cast<float>();
    mean_ = mean.cast<float>();
    typical_distance_ = static_cast<float>(columns.colwise().norm().mean());
  }

  // Returns the whitened centres of small sets of distant points with one direction, farthest
  // first.
  std::vector<Vector> ListCenters() const {
    const std::vector<Vector> candidates = SelectCandidates();
    std::vector<Vector> centers(
        candidates.begin(),
        candidates.begin() + std::min<ptrdiff_t>(kSeedCount, candidates.size()));
    tbb::parallel_for(size_t{0}, centers.size(), [&](size_t seed) {
      std::vector<std::pair<float, size_t>> products(candidates.size());
      for (int round = 0; round < kRoundCount; ++round) {
        for (size_t i = 0; i < candidates.size(); ++i)
          products[i] = {centers[seed].dot(candidates[i]), i};
        std::ranges::nth_element(products, products.begin() + kMinGroupSize - 1, std::greater());
        centers[seed].setZero();
        for (const auto& [product, i] : std::span(products).first(kMinGroupSize))
          centers[seed] += candidates[i] / kMinGroupSize;
      }
    });
    std::ranges::stable_sort(centers, std::greater(), &Vector::squaredNorm);
    return centers;
  }

  // Fits two normal distributions, of the group at `center` and of all other points, and returns
  // the half-space of the group if that is a separate mode. Sets `group` to its points.
  std::optional<HalfSpace> FitGroup(Vector center, std::vector<uint32_t>& group) const {
    const auto point_count = static_cast<float>(points_.GetRowCount());
    group.resize(kMinGroupSize);
    HalfSpace half_space;
    std::vector<float> products(points_.GetRowCount());
    float distance = 0;
    float boundary = 0;
    for (int round = 0; round < kRoundCount; ++round) {
      distance = center.norm();
      boundary = (distance / 2) + (std::log(point_count / group.size()) / distance);
      half_space.normal = whitening_.transpose() * center / distance;
      const float origin = half_space.normal.dot(mean_);
      half_space.threshold = origin + boundary;
      tbb::parallel_for(size_t{0}, products.size(), [&](size_t point) {
        products[point] = is_taken_[point] ? 0 : half_space.normal.dot(GetPoint(point)) - origin;
      });
      group.clear();
      Vector sum = Vector::Zero(points_.dimension);
      for (uint32_t point = 0; point < products.size(); ++point) {
        if (!(products[point] > boundary)) continue;
        group.push_back(point);
        sum += GetPoint(point);
      }
      if (group.size() < kMinGroupSize || group.size() > kMaxGroupShare * point_count)
        return std::nullopt;
      center = whitening_ * ((sum / group.size()) - mean_);
    }
    // The density of a mere tail, however heavy, falls all the way.
    const auto count_near = [&](float value) {
      return std::ranges::count_if(products,
                                   [&](float product) { return std::abs(product - value) < 0.5F; });
    };
    if (count_near(distance) <= count_near(boundary) || distance <= boundary) return std::nullopt;
    return half_space;
  }

  void TakePoints(std::span<const uint32_t> group) {
    for (const uint32_t point : group) is_taken_[point] = true;
  }

 private:
  Eigen::Map<const Vector> GetPoint(size_t point) const {
    return {points_.GetRow(point).data(), points_.dimension};
  }

  // Moves a point to the typical distance from the mean, so that long rows do not hide a group.
  float GetScale(size_t point) const {
    const float distance = (GetPoint(point) - mean_).norm();
    return distance > 0 ? typical_distance_ / distance : 0;
  }

  // Returns them scaled and whitened, farthest first.
  std::vector<Vector> SelectCandidates() const {
    std::vector<std::pair<float, uint32_t>> distances(points_.GetRowCount());
    const Vector whitened_mean = whitening_ * mean_;
    // Eigen stores columns, so this is the transpose in row-major form.
    const MatrixView matrix = {{whitening_.data(), static_cast<size_t>(whitening_.size())},
                               points_.dimension};
    constexpr size_t kBatchPointCount = 256;
    tbb::parallel_for(size_t{0}, distances.size(), kBatchPointCount, [&](size_t first) {
      Eigen::MatrixXf batch(points_.dimension,
                            std::min(kBatchPointCount, distances.size() - first));
      const auto size = static_cast<size_t>(batch.size());
      MultiplyMatrices({points_.values.subspan(first * points_.dimension, size), points_.dimension},
                       matrix, {batch.data(), size});
      for (Eigen::Index i = 0; i < batch.cols(); ++i) {
        const float distance = (batch.col(i) - whitened_mean).norm() * GetScale(first + i);
        distances[first + i] = {std::isfinite(distance) ? distance : 0, first + i};
      }
    });
    const size_t count = std::min(distances.size() / kPointsPerCandidate, kMaxCandidateCount);
    std::ranges::partial_sort(distances, distances.begin() + static_cast<ptrdiff_t>(count),
                              std::greater());
    std::vector<Vector> candidates;
    for (const auto& [distance, point] : std::span(distances).first(count))
      candidates.emplace_back(whitening_ * (GetPoint(point) - mean_) * GetScale(point));
    return candidates;
  }

  MatrixView points_;
  Vector mean_;
  float typical_distance_ = 0;
  Eigen::MatrixXf whitening_;
  // By point: whether an earlier group has it.
  std::vector<bool> is_taken_;
};

// `group` and each of `members` are ascending.
bool FitsNoCell(std::span<const uint32_t> group, std::span<const std::vector<uint32_t>> members) {
  size_t scattered_count = 0;
  for (const std::vector<uint32_t>& cell : members) {
    const size_t count = std::ranges::count_if(
        cell, [&](uint32_t point) { return std::ranges::binary_search(group, point); });
    if (count > kMaxOverlapShare * group.size()) return false;
    if (count < kMaxOverlapShare * cell.size()) scattered_count += count;
  }
  return 2 * scattered_count > group.size();
}

// The assigner takes the highest of its linear functions. One that is far steeper than the others
// is the highest wherever it is positive.
float ChooseSteepness(const IvfModel& model) {
  constexpr float kSteepnessFactor = 100;
  const float max_half_squared_norm =
      std::ranges::max(ComputeHalfSquaredNorms(model.assigner_vectors));
  // The points of spherical cells have unit norm.
  return kSteepnessFactor * (model.metric == Metric::kL2 ? 2 * max_half_squared_norm
                                                         : std::sqrt(2 * max_half_squared_norm));
}

}  // namespace

bool AddGroupCells(MatrixView points, std::span<const std::vector<uint32_t>> members,
                   IvfModel& model) {
  if (points.dimension > kMaxWhitenedDimension ||
      points.GetRowCount() < kMinGroupSize * kPointsPerCandidate ||
      members.size() + kMaxExaminedGroupCount > kMaxCellCount) {
    return false;
  }
  GroupFinder finder(points);
  const float steepness = ChooseSteepness(model);
  std::vector<Vector> examined_centers;
  size_t taken_count = 0;
  for (const Vector& center : finder.ListCenters()) {
    // Many seeds converge to one group.
    const auto is_similar = [&](const Vector& other) {
      return center.dot(other) > center.norm() * other.norm() / 2;
    };
    if (std::ranges::any_of(examined_centers, is_similar)) continue;
    if (examined_centers.size() == kMaxExaminedGroupCount) break;
    examined_centers.push_back(center);
    std::vector<uint32_t> group;
    const std::optional<HalfSpace> half_space = finder.FitGroup(center, group);
    if (!half_space || !FitsNoCell(group, members)) continue;
    if (taken_count + group.size() > kMaxGroupShare * points.GetRowCount()) continue;
    const Vector vector = steepness * half_space->normal;
    const float offset = steepness * half_space->threshold;
    if (!vector.allFinite() || !std::isfinite(offset)) continue;
    finder.TakePoints(group);
    taken_count += group.size();
    Int8Matrix& vectors = model.assigner_vectors;
    vectors.codes.resize(vectors.codes.size() + points.dimension);
    vectors.scales.push_back(RoundToCodes({vector.data(), points.dimension}, kMaxAssignerCode,
                                          &vectors.codes[vectors.codes.size() - points.dimension]));
    model.assigner_offsets.push_back(offset);
  }
  return model.assigner_offsets.size() > members.size();
}

}  // namespace lockstep::index
