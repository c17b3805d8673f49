// Measures what a query costs on this machine, without a cluster.

#pragma once

#include <string>
#include <vector>

#include "common/time.h"
#include "index/types.h"
#include "store/store.h"

namespace lockstep::capacity {

struct CostOptions {
  uint32_t k = 300;
  index::TagFilter filter;
  // They search at once, so that they compete for memory bandwidth as in a server.
  uint32_t thread_count = 1;
  Duration duration_per_batch_size = std::chrono::seconds(1);
  // Larger batches are measured until one takes longer than this.
  Duration max_batch_time = std::chrono::milliseconds(10);
};

struct BatchCost {
  uint32_t batch_size = 0;
  // CPU time per query.
  Duration plan_time{};
  Duration search_time{};

  Duration GetQueryTime() const { return plan_time + search_time; }
};

struct VersionCost {
  uint64_t item_count = 0;
  uint32_t shard_count = 0;
  uint64_t size_bytes = 0;
  // Batches of 1, 4, 16 and 64, as far as they take at most max_batch_time. The first is always
  // present.
  std::vector<BatchCost> batches;
};

// Loads every shard of the version into memory, and plans and searches `queries` in turn. The
// delta segments of upserts are not included.
absl::StatusOr<VersionCost> MeasureVersionCost(store::Store& store, const std::string& version,
                                               index::MatrixView queries,
                                               const CostOptions& options);

}  // namespace lockstep::capacity
