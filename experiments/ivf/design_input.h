// The data on which the alternative designs are compared.

#pragma once

#include <cstdint>
#include <vector>

#include "index/ivf/projection.h"
#include "index/types.h"

namespace lockstep::experiments {

struct DesignInput {
  index::MatrixView items;
  index::MatrixView queries;
  // By query, the rows of its best items by dot product, best first.
  std::vector<std::vector<uint32_t>> best_rows;
  uint32_t k = 0;
  size_t cell_count = 0;
  index::Projection projection;
};

// Prints the rows and cells that each partitioning scans at the recall gates.
void ComparePartitions(const DesignInput& input);

// Prints the rows that each code must rescore.
void CompareCodes(const DesignInput& input);

}  // namespace lockstep::experiments
