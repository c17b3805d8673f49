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

// If the points form many separate clusters, their number decides the cell count between `minimum`
// and `maximum`. Otherwise it approaches `unclustered`.
struct CellCounts {
  size_t minimum = 1;
  size_t unclustered = minimum;
  size_t maximum = minimum;
};

// `points` is not empty and has `rank` elements per point. No cell is empty, so there may be fewer
// than `counts.minimum`. Uses oneTBB; deterministic.
Clustering ClusterPoints(std::span<const float> points, uint32_t rank, const CellCounts& counts);

}  // namespace lockstep::index
