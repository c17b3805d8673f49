// Measures what a query costs on this machine, without a cluster.

#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/time.h"
#include "index/types.h"
#include "store/store.h"

namespace lockstep::capacity {

struct LoadedVersion;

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

struct VersionSize {
  uint64_t item_count = 0;
  uint32_t shard_count = 0;
  // The index bytes of one replica of each shard.
  uint64_t size_bytes = 0;
};

// Holds every shard of a version in memory, without the delta segments of upserts.
class CostMeter {
 public:
  // `queries` outlive the meter.
  static absl::StatusOr<CostMeter> Open(store::Store& store, const std::string& version,
                                        index::MatrixView queries);

  const VersionSize& GetSize() const { return size_; }

  // Plans and searches the queries in turn, each as `host_count` sub-queries of equal parts of the
  // shards. Returns the costs in batches of 1, 4, 16 and 64, as far as a host's batch takes at most
  // max_batch_time. The first is always present.
  absl::StatusOr<std::vector<BatchCost>> MeasureCost(const CostOptions& options,
                                                     uint32_t host_count) const;

 private:
  VersionSize size_;
  index::MatrixView queries_;
  std::shared_ptr<const LoadedVersion> version_;
};

}  // namespace lockstep::capacity
