#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/instruction_set.h"
#include "index/ivf/quantizer.h"

namespace lockstep::index {

// The search for the cells that are most likely to hold one query's hits.
struct CellSearch {
  const ProjectedQuery* query = nullptr;
  // The result has about this many cells, or all if there are no more.
  size_t cell_count = 0;

  // The result: ascending cells, and the integer products of their codes with the query's.
  std::vector<uint32_t> cells;
  std::vector<int32_t> products;
};

// Reads the centroids once for all `searches`. The results do not depend on the batch.
void SearchCells(InstructionSet instruction_set, const Quantizer& quantizer,
                 std::span<CellSearch> searches);

float ComputeNorm(const RoundedVector& vector);

// Returns the part of an estimate that all rows of `cell` share (see row_code.h).
inline float ComputeCellTerm(const Quantizer& quantizer, const ProjectedQuery& query, size_t cell,
                             int32_t product) {
  return query.offset +
         static_cast<float>(product) * query.vector.step * quantizer.GetCentroids().GetScale(cell);
}

}  // namespace lockstep::index
