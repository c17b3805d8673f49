// Measures what a query costs on this machine, without a cluster, as a node does for the capacity
// gate.

#pragma once

#include <string>
#include <vector>

#include "common/time.h"
#include "index/types.h"
#include "lockstep/internal/manifest.pb.h"
#include "lockstep/v1/search.pb.h"
#include "store/store.h"

namespace lockstep::capacity {

struct CostOptions {
  uint32_t k = 300;
  // Has the filter, the group limit and the returned attributes.
  v1::SearchRequest request;
  // They search at once, so that they compete for memory bandwidth as in a server.
  uint32_t thread_count = 1;
  Duration duration_per_batch_size = std::chrono::seconds(1);
};

struct BatchCost {
  uint32_t batch_size = 0;
  // CPU time per query.
  Duration search_time{};

  Duration GetQueryTime() const { return search_time; }
};

struct VersionCost {
  // On one host with all shards: in batches of 1, 8, 32, 128 and 256, as far as a node forms them.
  std::vector<BatchCost> batches;
  // What each further host of a query adds to the last of them.
  Duration sub_query_time{};
};

// The index bytes of one replica of each shard.
uint64_t CountIndexBytes(const internal::Manifest& manifest);

// Loads every shard of the version.
absl::StatusOr<VersionCost> MeasureCost(store::Store& store, const internal::Manifest& manifest,
                                        index::MatrixView queries, const CostOptions& options);

}  // namespace lockstep::capacity
