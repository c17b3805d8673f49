// An exact search of rows that are in memory only a few at a time.

#pragma once

#include <oneapi/tbb/enumerable_thread_specific.h>

#include <cstdint>
#include <span>
#include <vector>

#include "index/searcher.h"
#include "index/types.h"

namespace lockstep::index {

// Consecutive rows of the segment with the index `segment`.
struct SegmentRows {
  uint32_t segment = 0;
  uint32_t first_row = 0;
  uint32_t row_count = 0;
};

// Runs on all threads of the current oneTBB arena. Not thread-safe.
class TrueHitFinder {
 public:
  // `queries` are valid, and have no segments. Both spans outlive this object.
  TrueHitFinder(std::span<const Segment* const> segments, std::span<const SearchQuery> queries,
                uint64_t memory_limit_bytes);

  // The vectors of `ranges` are in memory, and no row of them has been searched.
  void SearchRows(std::span<const SegmentRows> ranges);
  // Returns the hits of each query, best first, with the segment's index as Hit::location.
  std::vector<std::vector<Hit>> TakeHits() { return std::move(true_hits_); }

 private:
  void SearchChunks(std::span<const SegmentRows> chunk_ranges);

  std::span<const Segment* const> segments_;
  std::span<const SearchQuery> queries_;
  uint64_t step_value_count_;
  std::vector<std::vector<Hit>> true_hits_;
  tbb::enumerable_thread_specific<Searcher> searchers_;
};

}  // namespace lockstep::index
