#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/centroids.h"

namespace lockstep::index {

struct Clustering {
  // In random order.
  Centroids centroids;
  // By point.
  std::vector<uint32_t> cells;
  std::vector<float> squared_distances;
};

// Returns between 1 and `cell_count` cells for `points`, which is not empty and has `rank` elements
// per point. Uses oneTBB; deterministic.
Clustering ClusterPoints(std::span<const float> points, uint32_t rank, size_t cell_count);

}  // namespace lockstep::index
