#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace lockstep::node {

// The rows that an ordinary `ivf` search may scan before it continues as bulk work: a small
// multiple of what recent searches needed. A request's shape does not reveal its cost, and one
// vector or group limit can cost a hundred times the median. See journal/client-isolation.md.
//
// Thread-safe; a concurrent update may be lost. One per node, because a loop may have one client.
class ScanBudget {
 public:
  // Unlimited before the first search.
  uint64_t GetRowCount(size_t shard_count) const;

  void RecordSearch(uint64_t scanned_row_count, size_t shard_count);
  // A search was stopped at its budget.
  void RecordExcess();

 private:
  // Follows the 75th percentile of the searches that stay within the budget.
  std::atomic<double> usual_rows_per_shard_ = 0;
};

}  // namespace lockstep::node
