#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace lockstep::node {

// The costs (SearchResult::GetCost) up to which an `ivf` search is ordinary: multiples of that of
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
  // Follows the 75th percentile of the searches that stay within their soft limit.
  std::atomic<double> usual_cost_per_shard_ = 0;
  // A moving average of the others.
  std::atomic<double> excess_fraction_ = 0;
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
