// Lloyd's algorithm on a growing set of cells. Random seeds alone leave many small clusters without
// a centroid, so most cells come from splitting those that fit their points worst.

#include "index/ivf/kmeans.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "index/ivf/cell_assigner.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

constexpr double kGrowthFactor = 1.26;
constexpr int kGrowthRoundCount = 6;
// A round that splits merged clusters reduces the error to less than this ratio; one that only
// refines cells gives about 0.98.
constexpr double kMaxErrorRatio = 0.94;
// Rounds that only replace dissolved cells, and then rounds that only move centroids.
constexpr int kReplacementRoundCount = 2;
constexpr int kFinalRoundCount = 1;
// A distant point seeds a new cell, but not the most distant one, which may be an outlier.
constexpr double kSeedQuantile = 0.1;
// A cell with fewer points than this fraction of the mean is dissolved during the growth.
constexpr double kMinSizeFraction = 0.1;

class KMeans {
 public:
  KMeans(std::span<const float> points, uint32_t rank) : points_{points, rank}, rank_(rank) {}

  Clustering FindCells(const CellCounts& counts) {
    double cell_count = counts.minimum / std::pow(kGrowthFactor, kGrowthRoundCount);
    for (size_t i = 0; i < std::ceil(cell_count); ++i) AddCell(random_() % points_.GetRowCount());
    MoveCentroids();
    for (int round = 0; round < kGrowthRoundCount; ++round) {
      cell_count *= kGrowthFactor;
      ResizeCells(std::round(cell_count), counts.minimum);
    }
    const size_t final_count = GrowCells(counts);
    for (int round = 0; round < kReplacementRoundCount; ++round)
      ResizeCells(final_count, final_count);
    for (int round = 0; round < kFinalRoundCount; ++round) MoveCentroids();
    ShuffleCells();
    return {Centroids::RoundValues(rank_, centers_), std::move(cells_),
            std::move(squared_distances_)};
  }

 private:
  size_t GetCellCount() const { return centers_.size() / rank_; }
  std::span<float> GetCenter(size_t cell) {
    return std::span(centers_).subspan(cell * rank_, rank_);
  }
  void AddCell(size_t point) {
    const std::span<const float> values = points_.GetRow(point);
    centers_.insert(centers_.end(), values.begin(), values.end());
  }

  // Returns the number of cells that the points gain from.
  size_t GrowCells(const CellCounts& counts) {
    size_t cell_count = counts.minimum;
    bool has_found_clusters = false;
    while (cell_count < counts.maximum) {
      const double error = EstimateError();
      std::vector<float> centers = centers_;
      const size_t next_count =
          std::min<size_t>(std::ceil(cell_count * kGrowthFactor), counts.maximum);
      ResizeCells(next_count, next_count);
      const bool splits_clusters = EstimateError() < kMaxErrorRatio * error;
      if (!splits_clusters && (has_found_clusters || next_count > counts.unclustered)) {
        centers_ = std::move(centers);
        MoveCentroids();
        break;
      }
      has_found_clusters |= splits_clusters;
      cell_count = next_count;
    }
    return cell_count;
  }

  // One iteration of Lloyd's algorithm.
  void MoveCentroids() {
    cells_.resize(points_.GetRowCount());
    squared_distances_.resize(cells_.size());
    CellAssigner(Centroids::RoundValues(rank_, centers_)).FindNearestCells(points_.values, cells_);
    members_.assign(GetCellCount(), {});
    for (uint32_t point = 0; point < cells_.size(); ++point)
      members_[cells_[point]].push_back(point);
    tbb::parallel_for(size_t{0}, GetCellCount(), [&](size_t cell) {
      if (members_[cell].empty()) return;
      const std::span<float> center = GetCenter(cell);
      std::ranges::fill(center, 0);
      for (const uint32_t point : members_[cell]) {
        std::ranges::transform(center, points_.GetRow(point), center.begin(), std::plus());
      }
      for (float& value : center) value /= members_[cell].size();
      for (const uint32_t point : members_[cell]) {
        squared_distances_[point] = -ComputeScore(Metric::kL2, center, points_.GetRow(point));
      }
    });
  }

  // Returns the mean squared distance of a point from the mean of the other points of its cell.
  double EstimateError() const {
    double sum = 0;
    size_t count = 0;
    for (size_t point = 0; point < cells_.size(); ++point) {
      const double size = members_[cells_[point]].size();
      if (size == 1) continue;
      sum += squared_distances_[point] * std::pow(size / (size - 1), 2);
      ++count;
    }
    return sum / std::max<size_t>(count, 1);
  }

  // Dissolves the cells that are small for `final_count` cells, splits cells up to `target_count`,
  // and moves the centroids.
  void ResizeCells(size_t target_count, size_t final_count) {
    const double min_size = kMinSizeFraction * cells_.size() / final_count;
    std::vector<std::pair<double, uint32_t>> splits;
    std::vector<float> kept_centers;
    for (size_t cell = 0; cell < members_.size(); ++cell) {
      std::vector<uint32_t>& members = members_[cell];
      if (members.size() <= min_size) continue;
      kept_centers.insert(kept_centers.end(), GetCenter(cell).begin(), GetCenter(cell).end());
      const auto get_distance = [this](uint32_t point) { return squared_distances_[point]; };
      const auto seed = members.begin() + members.size() * kSeedQuantile;
      std::ranges::nth_element(members, seed, std::greater(), get_distance);
      // A high power prefers a cell that merges clusters to one that is only large.
      double sum = 0;
      for (const uint32_t point : members) sum += std::pow(get_distance(point), 4);
      if (get_distance(*seed) > 0) splits.emplace_back(sum, *seed);
    }
    centers_ = std::move(kept_centers);
    std::ranges::sort(splits, std::greater());
    for (const auto& [error, seed] : splits) {
      if (GetCellCount() < target_count) AddCell(seed);
    }
    MoveCentroids();
  }

  // Also removes the empty cells.
  void ShuffleCells() {
    std::vector<uint32_t> order(GetCellCount());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random_);
    std::vector<float> shuffled;
    for (const uint32_t cell : order) {
      if (members_[cell].empty()) continue;
      for (const uint32_t point : members_[cell]) cells_[point] = shuffled.size() / rank_;
      shuffled.insert(shuffled.end(), GetCenter(cell).begin(), GetCenter(cell).end());
    }
    centers_ = std::move(shuffled);
  }

  MatrixView points_;
  uint32_t rank_;
  std::mt19937_64 random_{1};
  std::vector<float> centers_;
  std::vector<std::vector<uint32_t>> members_;
  std::vector<uint32_t> cells_;
  std::vector<float> squared_distances_;
};

}  // namespace

Clustering ClusterPoints(std::span<const float> points, uint32_t rank, const CellCounts& counts) {
  return KMeans(points, rank).FindCells(counts);
}

}  // namespace lockstep::index
