#include "index/ivf/training/kmeans.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "index/kernels/cell_assigner.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

constexpr double kGrowthFactor = 1.26;
constexpr size_t kPointsPerCell = 64;
constexpr size_t kMinPointCount = 200'000;
constexpr int kSplitRoundCount = 3;
// A distant point starts a split, but not the most distant one, which may be an outlier.
constexpr double kSeedQuantile = 0.1;
// A cell with fewer points than this fraction of the mean is dissolved.
constexpr double kMinSizeFraction = 0.05;
// A cell has several clusters if splitting it gains this many times as much as the median one does.
constexpr double kMinClusterGainRatio = 16;

}  // namespace

void KMeans::GrowCells(size_t cell_count) {
  point_count_ =
      std::min(points_.GetRowCount(), std::max(kPointsPerCell * cell_count, kMinPointCount));
  if (centers_.empty()) {
    cell_count_ = 1;
    centers_.resize(points_.dimension);
    MoveCenters();
  }
  while (cell_count_ < cell_count) {
    const double factor = 4 * cell_count_ < cell_count ? 2 : kGrowthFactor;
    cell_count_ =
        std::min<size_t>(std::ceil(factor * static_cast<double>(cell_count_)), cell_count);
    ResizeCells(cell_count_, /*separates_clusters=*/false);
    MoveCenters();
  }
  ShuffleCells();
}

void KMeans::RefineCells() {
  for (int round = 0; round < 2; ++round) {
    ResizeCells(cell_count_, /*separates_clusters=*/true);
    MoveCenters();
  }
  MoveCenters();
  ShuffleCells();
}

void KMeans::MoveCenters() {
  std::vector<uint32_t> cells(point_count_);
  const Int8Matrix rounded = Int8Matrix::RoundRows(GetCenters(), kMaxAssignerCode);
  CellAssigner(rounded, ComputeHalfSquaredNorms(rounded))
      .AssignCells(points_.values.first(point_count_ * points_.dimension), cells);
  members_.assign(GetCellCount(), {});
  for (uint32_t point = 0; point < cells.size(); ++point) members_[cells[point]].push_back(point);
  squared_distances_.resize(point_count_);
  tbb::parallel_for(size_t{0}, GetCellCount(), [&](size_t cell) {
    if (members_[cell].empty()) return;
    const std::span<float> center = GetCenter(cell);
    ComputeCenter(members_[cell], center);
    for (const uint32_t point : members_[cell]) {
      squared_distances_[point] = -ComputeScore(Metric::kL2, center, points_.GetRow(point));
    }
  });
}

void KMeans::ComputeMean(std::span<const uint32_t> members, std::span<float> center) const {
  std::ranges::fill(center, 0);
  CallVectorized(GetInstructionSet(), [&] {
    for (const uint32_t point : members) {
      std::ranges::transform(center, points_.GetRow(point), center.begin(), std::plus());
    }
  });
  for (float& value : center) value /= static_cast<float>(members.size());
}

void KMeans::ComputeCenter(std::span<const uint32_t> members, std::span<float> center) const {
  ComputeMean(members, center);
  if (is_spherical_) NormalizeVector(center, center);
}

void KMeans::ResizeCells(size_t target_count, bool separates_clusters) {
  const double min_size =
      kMinSizeFraction * static_cast<double>(squared_distances_.size()) / target_count;
  std::vector<float> halves(2 * centers_.size());
  const auto get_half = [&](size_t index) {
    return std::span(halves).subspan(index * points_.dimension, points_.dimension);
  };
  std::vector<std::pair<double, uint32_t>> gains;
  for (uint32_t cell = 0; cell < members_.size(); ++cell) {
    if (static_cast<double>(members_[cell].size()) > min_size) gains.emplace_back(0, cell);
  }
  tbb::parallel_for(size_t{0}, gains.size(), [&](size_t i) {
    const size_t cell = gains[i].second;
    gains[i].first = SplitCell(cell, get_half(2 * cell), get_half(2 * cell + 1));
  });
  std::ranges::sort(gains, std::greater());
  std::vector<float> centers;
  for (size_t i = 0; i < gains.size(); ++i) {
    const auto [gain, cell] = gains[i];
    const bool has_clusters = separates_clusters && i < gains.size() / 8 &&
                              gain > kMinClusterGainRatio * gains[gains.size() / 2].first;
    if (gain > 0 && (gains.size() + i < target_count || has_clusters)) {
      for (const size_t half : {2 * cell, 2 * cell + 1})
        std::ranges::copy(get_half(half), std::back_inserter(centers));
    } else {
      std::ranges::copy(GetCenter(cell), std::back_inserter(centers));
    }
  }
  centers_ = std::move(centers);
}

// A single point is a poor centre: in many dimensions, other points are nearer to the mean of any
// cell than to it. So the point only gives the direction in which the cell is first cut.
double KMeans::SplitCell(size_t cell, std::span<float> first, std::span<float> second) {
  std::vector<uint32_t>& members = members_[cell];
  const auto seed = members.begin() + static_cast<ptrdiff_t>(kSeedQuantile * members.size());
  std::ranges::nth_element(members, seed, std::greater(),
                           [this](uint32_t point) { return squared_distances_[point]; });
  ComputeMean(members, first);
  for (size_t i = 0; i < first.size(); ++i) {
    const float step = 0.1F * (points_.GetRow(*seed)[i] - first[i]);
    second[i] = first[i] + step;
    first[i] -= step;
  }
  const auto get_distance = [this](std::span<const float> half, uint32_t point) {
    return -ComputeScore(Metric::kL2, half, points_.GetRow(point));
  };
  for (int round = 0; round < kSplitRoundCount; ++round) {
    const auto moved = std::ranges::partition(members, [&](uint32_t point) {
      return get_distance(first, point) <= get_distance(second, point);
    });
    if (moved.empty() || moved.size() == members.size()) return 0;
    ComputeCenter({members.begin(), moved.begin()}, first);
    ComputeCenter(moved, second);
  }
  double gain = 0;
  for (const uint32_t point : members) {
    gain += squared_distances_[point] -
            std::min(get_distance(first, point), get_distance(second, point));
  }
  return gain;
}

void KMeans::ShuffleCells() {
  std::vector<uint32_t> order(GetCellCount());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, random_);
  std::vector<float> centers;
  std::vector<std::vector<uint32_t>> members;
  for (const uint32_t cell : order) {
    if (members_[cell].empty()) continue;
    centers.insert(centers.end(), GetCenter(cell).begin(), GetCenter(cell).end());
    members.push_back(std::move(members_[cell]));
  }
  centers_ = std::move(centers);
  members_ = std::move(members);
}

}  // namespace lockstep::index
