// Cells for clusters that are too small for k-means. The rows of such a cluster are one another's
// best hits, but lie far from the centroids of many cells. See journal/ivf-scattered-clusters.md.

#pragma once

#include <vector>

#include "index/types.h"

namespace lockstep::index {

// Returns the row-major centres of such clusters of `points`, given the `centers` of the present
// cells. Spherical cells have points and centres of unit norm. Uses oneTBB; deterministic.
std::vector<float> FindScatteredClusters(MatrixView points, MatrixView centers, bool is_spherical);

}  // namespace lockstep::index
