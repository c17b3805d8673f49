#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/status.h"
#include "index/exact/candidate_set.h"
#include "index/exact/segment_scanner.h"
#include "index/kernels/instruction_set.h"
#include "index/segment/segment.h"
#include "index/types.h"

namespace lockstep::index {

// Finds the true best hits in segments. A search of a sample first estimates a score that
// enough rows reach, and the full scan starts with that threshold. A query whose estimate proves
// too high is repeated without one. Not thread-safe.
class ExactSearcher {
 public:
  explicit ExactSearcher(InstructionSet instruction_set)
      : instruction_set_(instruction_set), scanner_(instruction_set) {}

  // The queries are valid, and their segments have `metric`. It scores every passing row of a
  // segment without an exact index.
  std::vector<SearchResult> Search(std::span<const SearchQuery> queries, Metric metric);

 private:
  struct QueryState {
    CandidateSet candidates;
    // In the current segment, if the query has a filter.
    std::vector<uint64_t> passing_rows;
    uint64_t scanned_row_count = 0;
    // Of `ivf` segments.
    uint32_t rescored_row_count = 0;
  };

  // Returns `queries`, some with a higher `minimum_score`.
  std::vector<SearchQuery> EstimateMinimumScores(std::span<const SearchQuery> queries,
                                                 Metric metric);
  std::vector<SearchResult> SearchInBatches(std::span<const SearchQuery> queries, Metric metric,
                                            ScanExtent extent);
  void SearchBatch(std::span<const SearchQuery> queries, Metric metric, ScanExtent extent,
                   std::vector<SearchResult>& results);
  // Searches `segment` at once if that is cheaper than a scan, and else adds to `scan_queries_`.
  void SearchOrQueueScan(const Segment& segment, ScanExtent extent, const SearchQuery& query,
                         QueryState& state);
  void RescorePassingRows(const Segment& segment, QueryState& state);

  InstructionSet instruction_set_;
  SegmentScanner scanner_;
  std::vector<QueryState> states_;
  std::vector<ScanQuery> scan_queries_;
  // All queries that need no scan share it, so that it stays in the cache.
  std::vector<uint64_t> passing_rows_;
  std::vector<RowReference> rescored_rows_;
};

}  // namespace lockstep::index
