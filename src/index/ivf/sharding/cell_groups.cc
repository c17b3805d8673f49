#include "index/ivf/sharding/cell_groups.h"

#include <Eigen/Core>
#include <algorithm>
#include <numeric>

#include "index/ivf/sharding/norm_limits.h"

namespace lockstep::index {
namespace {

constexpr int kBisectionIterationCount = 16;

// Recursive bisection by 2-means, with each cut at a quantile of the rows.
class CellGrouper {
 public:
  explicit CellGrouper(const IvfModel& model)
      : centroids_(model.centroids.dimension, model.GetCellCount()),
        weights_(model.GetCellCount()),
        shards_(model.GetCellCount()) {
    for (uint32_t cell = 0; cell < model.GetCellCount(); ++cell) {
      model.centroids.DecodeRow(cell, {centroids_.col(cell).data(), model.centroids.dimension});
      const BandValues& fractions = model.list_fractions[cell];
      weights_[cell] = std::accumulate(fractions.begin(), fractions.end(), 0.0);
    }
  }

  void AssignShards(std::span<uint32_t> cells, uint32_t first_shard, uint32_t shard_count) {
    if (shard_count == 1 || cells.size() <= 1) {
      for (const uint32_t cell : cells) shards_[cell] = first_shard;
      return;
    }
    const uint32_t left_shard_count = shard_count / 2;
    const double left_weight = SumWeights(cells) * left_shard_count / shard_count;
    size_t left_count = cells.size() / 2;
    for (int iteration = 0; iteration < kBisectionIterationCount; ++iteration) {
      SortAlong(ComputeMean(cells.subspan(left_count)) - ComputeMean(cells.first(left_count)),
                cells);
      left_count = 1;
      for (double weight = weights_[cells[0]];
           left_count + 1 < cells.size() &&
           weight + weights_[cells[left_count]] / 2 < left_weight;) {
        weight += weights_[cells[left_count++]];
      }
    }
    AssignShards(cells.first(left_count), first_shard, left_shard_count);
    AssignShards(cells.subspan(left_count), first_shard + left_shard_count,
                 shard_count - left_shard_count);
  }

  const std::vector<uint16_t>& GetShards() const { return shards_; }

 private:
  double SumWeights(std::span<const uint32_t> cells) const {
    double sum = 0;
    for (const uint32_t cell : cells) sum += weights_[cell];
    return sum;
  }

  Eigen::VectorXf ComputeMean(std::span<const uint32_t> cells) const {
    Eigen::VectorXf mean = Eigen::VectorXf::Zero(centroids_.rows());
    for (const uint32_t cell : cells)
      mean += centroids_.col(cell) / static_cast<float>(cells.size());
    return mean;
  }

  void SortAlong(const Eigen::VectorXf& direction, std::span<uint32_t> cells) const {
    std::vector<std::pair<double, uint32_t>> positions;
    positions.reserve(cells.size());
    for (const uint32_t cell : cells) {
      positions.emplace_back(centroids_.col(cell).cast<double>().dot(direction.cast<double>()),
                             cell);
    }
    std::ranges::sort(positions);
    std::ranges::transform(positions, cells.begin(), &std::pair<double, uint32_t>::second);
  }

  // One column per cell.
  Eigen::MatrixXf centroids_;
  std::vector<double> weights_;
  std::vector<uint16_t> shards_;
};

}  // namespace

std::vector<uint16_t> GroupCells(const IvfModel& model, uint32_t shard_count) {
  std::vector<uint32_t> cells(model.GetCellCount());
  std::iota(cells.begin(), cells.end(), 0);
  CellGrouper grouper(model);
  grouper.AssignShards(cells, 0, shard_count);
  return grouper.GetShards();
}

std::vector<uint32_t> FindNearestCells(const Quantizer& quantizer, MatrixView vectors) {
  const size_t dimension = quantizer.GetModel().centroids.dimension;
  std::vector<uint32_t> cells(vectors.GetRowCount());
  std::vector<float> points(cells.size() * dimension);
  for (size_t row = 0; row < cells.size(); ++row) {
    quantizer.GetTransform().CenterRow(vectors.GetRow(row),
                                       std::span(points).subspan(row * dimension, dimension));
  }
  quantizer.GetTransform().RotatePoints(points);
  quantizer.GetAssigner().AssignCells(points, cells);
  return cells;
}

SegmentCells ListSegmentCells(const IvfModel& model, const Segment& segment,
                              size_t max_outlier_count) {
  const NormLimits limits(model);
  const VectorTransform transform(model.metric, model.origin, model.prior.mean_query);
  std::vector<float> point(model.centroids.dimension);
  const auto is_long = [&](uint32_t row) {
    // A router searches every shard of a model with wide bands.
    if (model.metric != Metric::kDot || limits.HasWideBands()) return false;
    const auto vector = segment.GetVector(row);
    return limits.IsLongRow(vector, transform.CenterRow(vector, point));
  };
  SegmentCells result = {.shard = segment.GetShard()};
  const ListDirectory& lists = segment.GetLists();
  // The long rows, and then the outlier cell.
  std::vector<uint32_t> rows;
  size_t long_row_count = 0;
  for (const uint32_t cell : lists.ListCells()) {
    const uint32_t* const offsets = lists.FindOffsets(cell);
    uint32_t row_count = 0;
    for (uint32_t row = offsets[0]; row < offsets[lists.GetBandCount()]; ++row) {
      if (cell == model.GetOutlierCell()) {
        rows.push_back(row);
      } else if (is_long(row)) {
        rows.push_back(row);
        ++long_row_count;
      } else {
        ++row_count;
      }
    }
    if (row_count == 0) continue;
    result.cells.push_back(cell);
    result.row_counts.push_back(row_count);
  }
  if (rows.size() > max_outlier_count) {
    const size_t listed_count = std::min({long_row_count, max_outlier_count, size_t{1}});
    result.cells.push_back(model.GetOutlierCell());
    result.row_counts.push_back(rows.size() - listed_count);
    rows.resize(listed_count);
  }
  for (const uint32_t row : rows)
    std::ranges::copy(segment.GetVector(row), std::back_inserter(result.outlier_values));
  return result;
}

}  // namespace lockstep::index
