#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "common/spinning_mutex.h"
#include "index/exact/exact_searcher.h"
#include "index/query_search.h"
#include "index/types.h"

namespace lockstep::index {

// One query's search for the true hits of segments of any type, in partitions of whole shards. Each
// partition is searched for the hits that can join those of the finished ones.
class ExhaustiveSearch {
 public:
  // `query` is valid, and has its segments in ascending order of shard. No more than
  // `max_passing_count` rows of segments without an exact index pass its filter.
  void StartQuery(const SearchQuery& query, size_t max_passing_count);

  uint64_t GetPartitionMask() const { return partition_mask_; }
  // See QuerySearch::GetPassCost.
  uint64_t GetCost() const { return cost_; }
  // An estimate for one thread.
  uint64_t GetNanoseconds() const { return nanoseconds_; }
  Metric GetMetric() const { return query_.segments.front()->GetSchema().metric; }

  // Each of `searches` has `partition` in its mask, and all have one metric. Thread-safe.
  static void ScanPartition(std::span<ExhaustiveSearch* const> searches, size_t partition,
                            ExactSearcher& searcher);
  // Replaces the scans of all partitions.
  void ScanAllSegments(ExactSearcher& searcher);
  SearchResult TakeResult() { return std::move(result_); }

 private:
  SearchQuery query_;
  uint64_t partition_mask_ = 0;
  uint64_t cost_ = 0;
  uint64_t nanoseconds_ = 0;
  std::array<std::span<const Segment* const>, kPartitionCount> partitions_;
  // Guards `result_` during the scans.
  SpinningMutex mutex_;
  SearchResult result_;
};

}  // namespace lockstep::index
