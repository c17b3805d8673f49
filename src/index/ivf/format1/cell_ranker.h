#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/format1/centroids.h"
#include "index/kernels/instruction_set.h"
#include "index/kernels/table_memory.h"

namespace lockstep::index::format1 {

// Estimated from the training rows.
struct CellStatistics {
  // In the whole catalog.
  float row_count = 0;
  // The standard deviation of one component of the rows' residuals.
  float spread = 0;
  // The typical item term (see Projection) of the rows.
  float item_term = 0;
};

// The search for the cells that are most likely to hold one query's hits.
struct CellSearch {
  const ProjectedQuery* query = nullptr;
  // The result has about this many cells, or all if there are no more.
  size_t cell_count = 0;
  // The result, ascending.
  std::vector<uint32_t> cells;
};

// Ranks all cells roughly, from 4-bit centroids: every query reads all of them, so they should fit
// the second-level cache. Thread-safe.
class CellRanker {
 public:
  // The cells are in random order.
  CellRanker(Metric metric, const Centroids& centroids, std::span<const CellStatistics> cells);

  // Reads the centroids once for all `searches`. The results do not depend on the batch or on the
  // instruction set.
  void SearchCells(InstructionSet instruction_set, std::span<CellSearch> searches) const;

 private:
  class Query;
  struct ChunkColumns;

  void AddCell(size_t cell, const Centroids& centroids, const CellStatistics& statistics);
  size_t GetChunkSizeBytes() const;

  Metric metric_;
  uint32_t rank_;
  size_t cell_count_;
  // Per chunk: its ChunkColumns, then its codes.
  TableMemory<uint8_t> chunks_;
};

}  // namespace lockstep::index::format1
