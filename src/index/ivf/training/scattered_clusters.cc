#include "index/ivf/training/scattered_clusters.h"

#include <oneapi/tbb/parallel_for.h>

#include <Eigen/Core>
#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <limits>
#include <ranges>
#include <set>
#include <span>

#include "index/ivf/format/ivf_model.h"
#include "index/kernels/cell_assigner.h"
#include "index/kernels/float_matrix.h"

namespace lockstep::index {
namespace {

// The candidates are the points at the widest angles from their cells. All pairs are compared.
constexpr size_t kPointsPerCandidate = 8;
constexpr size_t kMaxCandidateCount = 8192;
// In few dimensions, even those are near their cells, and any neighbours would form a cluster.
constexpr float kMaxCandidateCosine = 0.75F;
constexpr size_t kBatchSeedCount = 64;
constexpr size_t kMinClusterSize = 12;
constexpr size_t kMaxClusterCount = 128;
// Similar points in fewer cells are merely near a border, and a search scans both of its sides.
constexpr size_t kMinCellCount = kMinClusterSize / 2;
// Of the squared distances from the cluster's centre and from those of the present cells.
constexpr float kMaxDistanceRatio = 0.75F;
constexpr int kRefinementCount = 2;

using Vector = Eigen::VectorXf;

struct Candidate {
  auto operator<=>(const Candidate&) const = default;

  // Of the angle between the point and the centre of its cell, at the mean of all points.
  float cosine = 0;
  uint32_t point = 0;
  uint32_t cell = 0;
  // From that centre.
  float squared_distance = 0;
};

// A candidate and its nearest ones.
struct Seed {
  auto operator<=>(const Seed&) const = default;

  // See kMaxDistanceRatio.
  float distance_ratio = std::numeric_limits<float>::infinity();
  std::array<uint32_t, kMinClusterSize> indexes = {};
};

class ClusterFinder {
 public:
  ClusterFinder(MatrixView points, std::span<const std::vector<uint32_t>> members)
      : points_(points.values.data(), points.dimension,
                static_cast<Eigen::Index>(points.GetRowCount())) {
    Eigen::MatrixXf sums(points_.rows(), members.size());
    tbb::parallel_for(Eigen::Index{0}, sums.cols(), [&](Eigen::Index cell) {
      sums.col(cell).setZero();
      for (const uint32_t point : members[cell]) sums.col(cell) += points_.col(point);
    });
    mean_ = sums.rowwise().sum() / points_.cols();
    candidates_.resize(points_.cols());
    tbb::parallel_for(Eigen::Index{0}, sums.cols(), [&](Eigen::Index cell) {
      const Vector center = sums.col(cell) / members[cell].size();
      const Vector direction = (center - mean_).stableNormalized();
      for (const uint32_t point : members[cell]) {
        const auto offset = points_.col(point) - mean_;
        const float cosine = direction.dot(offset) / offset.norm();
        candidates_[point] = {std::isfinite(cosine) ? cosine : 1, point,
                              static_cast<uint32_t>(cell),
                              (points_.col(point) - center).squaredNorm()};
      }
    });
    const size_t max_count = std::min(candidates_.size() / kPointsPerCandidate, kMaxCandidateCount);
    std::erase_if(candidates_, [](const Candidate& candidate) {
      return candidate.cosine > kMaxCandidateCosine;
    });
    const size_t count =
        std::min(candidates_.size(), max_count) / kBatchSeedCount * kBatchSeedCount;
    std::ranges::partial_sort(candidates_, candidates_.begin() + static_cast<ptrdiff_t>(count));
    candidates_.resize(count);
  }

  std::vector<Vector> FindCenters() const {
    std::vector<Vector> centers;
    std::vector<bool> is_taken(candidates_.size());
    for (const Seed& seed : ListSeeds()) {
      if (seed.distance_ratio > kMaxDistanceRatio || centers.size() == kMaxClusterCount) break;
      if (std::ranges::any_of(seed.indexes, [&](uint32_t index) { return is_taken[index]; }))
        continue;
      std::vector<uint32_t> cluster(seed.indexes.begin(), seed.indexes.end());
      for (int round = 0; round < kRefinementCount && !cluster.empty(); ++round)
        cluster = SelectNearerCandidates(ComputeCenter(cluster));
      if (cluster.size() < kMinClusterSize) continue;
      for (const uint32_t index : cluster) is_taken[index] = true;
      centers.push_back(ComputeCenter(cluster));
    }
    return centers;
  }

 private:
  auto GetPoint(size_t index) const { return points_.col(candidates_[index].point); }

  Vector ComputeCenter(std::span<const uint32_t> indexes) const {
    Vector sum = Vector::Zero(points_.rows());
    for (const uint32_t index : indexes) sum += GetPoint(index);
    return sum / indexes.size();
  }

  // Returns those that are nearer to `center` than to the centres of their cells.
  std::vector<uint32_t> SelectNearerCandidates(const Vector& center) const {
    std::vector<uint32_t> indexes;
    for (uint32_t index = 0; index < candidates_.size(); ++index) {
      if ((GetPoint(index) - center).squaredNorm() < candidates_[index].squared_distance)
        indexes.push_back(index);
    }
    return indexes;
  }

  // `cosines` are those of one candidate with all.
  Seed MakeSeed(const float* cosines) const {
    Seed seed;
    std::ranges::partial_sort_copy(
        std::views::iota(0U, static_cast<uint32_t>(candidates_.size())), seed.indexes,
        [&](uint32_t left, uint32_t right) { return cosines[left] > cosines[right]; });
    std::set<uint32_t> cells;
    for (const uint32_t index : seed.indexes) cells.insert(candidates_[index].cell);
    if (cells.size() < kMinCellCount) return seed;
    const Vector center = ComputeCenter(seed.indexes);
    float new_sum = 0;
    float old_sum = 0;
    for (const uint32_t index : seed.indexes) {
      new_sum += (GetPoint(index) - center).squaredNorm();
      old_sum += candidates_[index].squared_distance;
    }
    // Each point is this much farther from the centre of the others.
    constexpr float kFactor = kMinClusterSize / (kMinClusterSize - 1.0F);
    const float ratio = kFactor * kFactor * new_sum / old_sum;
    if (std::isfinite(ratio)) seed.distance_ratio = ratio;
    return seed;
  }

  // Ascending.
  std::vector<Seed> ListSeeds() const {
    const size_t count = candidates_.size();
    if (count == 0) return {};
    const auto dimension = static_cast<uint32_t>(points_.rows());
    Eigen::MatrixXf directions(dimension, count);
    for (Eigen::Index i = 0; i < directions.cols(); ++i)
      directions.col(i) = (GetPoint(i) - mean_).stableNormalized();
    // Eigen stores columns, so these are the row-major matrix and its transpose.
    const std::span<const float> rows(directions.data(), directions.size());
    const Eigen::MatrixXf columns = directions.transpose();
    const MatrixView matrix = {{columns.data(), rows.size()}, static_cast<uint32_t>(count)};
    std::vector<Seed> seeds(count);
    tbb::parallel_for(size_t{0}, count, kBatchSeedCount, [&](size_t first) {
      std::vector<float> cosines(kBatchSeedCount * count);
      MultiplyMatrices({rows.subspan(first * dimension, kBatchSeedCount * dimension), dimension},
                       matrix, cosines);
      for (size_t i = 0; i < kBatchSeedCount; ++i) seeds[first + i] = MakeSeed(&cosines[i * count]);
    });
    std::sort(seeds.begin(), seeds.end());
    return seeds;
  }

  // One per column.
  Eigen::Map<const Eigen::MatrixXf> points_;
  Vector mean_;
  // A multiple of kBatchSeedCount.
  std::vector<Candidate> candidates_;
};

// Returns the points of each cell.
std::vector<std::vector<uint32_t>> ListMembers(MatrixView points, MatrixView centers) {
  const Int8Matrix vectors = Int8Matrix::RoundRows(centers, kMaxAssignerCode);
  const std::vector<float> offsets = ComputeHalfSquaredNorms(vectors);
  std::vector<uint32_t> cells(points.GetRowCount());
  CellAssigner(vectors, offsets).AssignCells(points.values, cells);
  std::vector<std::vector<uint32_t>> members(centers.GetRowCount());
  for (uint32_t point = 0; point < cells.size(); ++point) members[cells[point]].push_back(point);
  return members;
}

}  // namespace

std::vector<float> FindScatteredClusters(MatrixView points, MatrixView centers, bool is_spherical) {
  std::vector<float> values;
  if (centers.GetRowCount() + 2 * kMaxClusterCount > kMaxCellCount) return values;
  for (Vector& center : ClusterFinder(points, ListMembers(points, centers)).FindCenters()) {
    if (is_spherical) center.stableNormalize();
    values.insert(values.end(), center.begin(), center.end());
  }
  return values;
}

}  // namespace lockstep::index
