#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/centroids.h"
#include "index/ivf/table_memory.h"

namespace lockstep::index {

// Finds the nearest centroid of points by comparing with all of them in 8-bit arithmetic.
// Thread-safe.
class CellAssigner {
 public:
  explicit CellAssigner(const Centroids& centroids);

  // `points` has the centroids' rank times as many elements as `cells`. Uses oneTBB.
  void FindNearestCells(std::span<const float> points, std::span<uint32_t> cells) const;

 private:
  void AssignBatch(std::span<const float> points, std::span<uint32_t> cells) const;

  uint32_t rank_;
  // All padded to whole chunks.
  std::vector<float> scales_;
  std::vector<float> half_squared_norms_;
  TableMemory<uint8_t> chunks_;
};

}  // namespace lockstep::index
