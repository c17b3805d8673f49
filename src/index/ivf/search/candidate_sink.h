#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "index/ivf/codes/list_scanner.h"
#include "index/ivf/search/row_set.h"
#include "index/query_search.h"

namespace lockstep::index {

// What the passes of one query find. The slots of its estimates are row numbers of the query's
// RowSet. One thread at a time scans a partition for a query, so the outputs need no lock.
struct CandidateSink {
  struct Output {
    std::vector<FineEstimate> estimates;
    // The query's share of the rows that its batch has refined.
    float refined_row_count = 0;
  };

  // The pass may write the outputs of `partition_mask`. Discards those of an unfinished pass.
  void StartPass(uint64_t partition_mask);
  // Moves the outputs to `estimates`, without the rows that the query of `rows` does not name.
  void FinishPass(const RowSet& rows);

  // Of the finished passes, in no particular order.
  std::vector<FineEstimate> estimates;
  float refined_row_count = 0;
  uint64_t output_mask = 0;
  // By partition.
  alignas(64) std::array<Output, kPartitionCount> outputs;
};

}  // namespace lockstep::index
