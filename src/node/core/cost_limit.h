#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace lockstep::node {

// The cost (SearchResult::GetCost) up to which an `ivf` search is ordinary: a multiple of that of
// recent searches. A request's shape does not reveal its cost, and one vector or group limit can
// cost a hundred times the median. See journal/client-isolation.md.
//
// Thread-safe; a concurrent update may be lost.
class CostLimit {
 public:
  // Unlimited before the first search.
  uint64_t GetMaxCost(size_t shard_count) const;

  void RecordSearch(uint64_t cost, size_t shard_count);
  // A search was stopped at its limit.
  void RecordExcess();

 private:
  // Follows the 75th percentile of the searches that stay within the limit.
  std::atomic<double> usual_cost_per_shard_ = 0;
};

}  // namespace lockstep::node
