#pragma once

#include <cstddef>
#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "index/types.h"

namespace lockstep::index {

// Lloyd's algorithm on a growing set of cells. Random seeds alone leave many small clusters without
// a centroid, so all cells come from splitting those that gain most from it. Uses oneTBB;
// deterministic. Not thread-safe.
class KMeans {
 public:
  // `points` is not empty, is in random order, and outlives this object. Spherical cells have
  // points and centres of unit norm.
  KMeans(MatrixView points, bool is_spherical) : points_(points), is_spherical_(is_spherical) {}

  // Grows to `cell_count` cells, or fewer if the points are too few or too alike.
  void GrowCells(size_t cell_count);
  // Improves the cells, and splits the few that still have several clusters, which adds up to 27%.
  void RefineCells();

  // Row-major, in random order.
  MatrixView GetCenters() const { return {centers_, points_.dimension}; }

 private:
  size_t GetCellCount() const { return centers_.size() / points_.dimension; }
  std::span<float> GetCenter(size_t cell) {
    return std::span(centers_).subspan(cell * points_.dimension, points_.dimension);
  }
  void ComputeMean(std::span<const uint32_t> members, std::span<float> center) const;
  void ComputeCenter(std::span<const uint32_t> members, std::span<float> center) const;
  // One iteration of Lloyd's algorithm.
  void MoveCenters();
  // Dissolves the smallest cells, and splits others up to `target_count` or for their clusters.
  void ResizeCells(size_t target_count, bool separates_clusters);
  // Writes the centres of two halves, and returns how much they lower the squared distances.
  double SplitCell(size_t cell, std::span<float> first, std::span<float> second);
  // Also removes the empty cells.
  void ShuffleCells();

  MatrixView points_;
  bool is_spherical_;
  size_t cell_count_ = 0;
  // The first points, which take part. Their number grows with that of the cells.
  size_t point_count_ = 0;
  std::mt19937_64 random_{1};
  std::vector<float> centers_;
  std::vector<std::vector<uint32_t>> members_;
  std::vector<float> squared_distances_;
};

}  // namespace lockstep::index
