#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <string_view>
#include <vector>

namespace lockstep::node {

struct CostSample {
  // SearchResult::GetCost with the hits. For a search that was stopped, its cost up to then.
  uint64_t cost = 0;
  size_t shard_count = 1;
  // The `k` of the query.
  uint32_t hit_limit = 0;
  bool has_filter = false;
};

// The cost up to which an `ivf` search is ordinary: a multiple of the usual cost, which is a
// function of the most recent searches alone. A request's shape does not reveal its cost, and one
// vector or group limit can cost a hundred times the median. See journal/client-isolation.md and
// journal/bug-costly-queries-displace-others.md.
//
// Thread-safe; a concurrent sample may be lost.
class CostLimit {
 public:
  // Unlimited before the first search.
  uint64_t GetMaxCost(size_t shard_count) const;

  void RecordSearch(const CostSample& sample);

 private:
  std::atomic<double> usual_cost_per_shard_ = 0;
  std::mutex mutex_;
  // A ring buffer, and the number of samples ever added to it. Both are guarded by `mutex_`.
  std::vector<CostSample> samples_;
  size_t sample_count_ = 0;
};

// A limit for each space, because the catalogs of two aliases differ in their costs. Spaces with
// the same hash share one. Thread-safe.
class SpaceCostLimits {
 public:
  CostLimit& GetLimit(std::string_view space);

 private:
  std::array<CostLimit, 256> limits_;
};

// The costs of the searches in a scan, which lower the limit of further ones. A search has a soft
// limit, which is a fixed fraction of its CostLimit::GetMaxCost. Searches above that may use a scan
// that has spare time, but only a small share of a full one. See
// journal/bug-costly-queries-displace-others.md.
class ScanCosts {
 public:
  // Adds a search if its limit allows `cost`, and returns whether it does. `other_costs` are those
  // of the rest of a scan that has `thread_count` threads.
  bool AdmitSearch(uint64_t cost, uint64_t max_cost, const ScanCosts& other_costs,
                   size_t thread_count);

  void AddCosts(const ScanCosts& costs);
  void SubtractCosts(const ScanCosts& costs);

 private:
  // Of the searches within their soft limit, and of those above it.
  uint64_t usual_cost_ = 0;
  uint64_t elevated_cost_ = 0;
};

}  // namespace lockstep::node
