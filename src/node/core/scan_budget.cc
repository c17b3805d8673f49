#include "node/core/scan_budget.h"

#include <algorithm>
#include <limits>

namespace lockstep::node {
namespace {

// Leaves room for filters and for a larger k.
constexpr double kBudgetFactor = 4;
// About one time slice of a loop: a shorter search delays no other more than a batch does.
constexpr uint64_t kMinBudgetRowCount = 400'000;
// The relative step of the estimate after a search below it. One above it takes three steps up.
constexpr double kStep = 1.0 / 64;
// Searches beyond the budget raise it without bound only while they are over 80% of all.
constexpr double kExcessStep = kStep / 4;

}  // namespace

uint64_t ScanBudget::GetRowCount(size_t shard_count) const {
  const double usual_rows = usual_rows_per_shard_;
  if (usual_rows == 0) return std::numeric_limits<uint64_t>::max();
  return std::max<uint64_t>(kMinBudgetRowCount, kBudgetFactor * usual_rows * shard_count);
}

void ScanBudget::RecordSearch(uint64_t scanned_row_count, size_t shard_count) {
  const double rows_per_shard = 1 + static_cast<double>(scanned_row_count) / shard_count;
  const double usual_rows = usual_rows_per_shard_;
  usual_rows_per_shard_ =
      usual_rows == 0 ? rows_per_shard
                      : usual_rows * (rows_per_shard > usual_rows ? 1 + 3 * kStep : 1 - kStep);
}

void ScanBudget::RecordExcess() {
  usual_rows_per_shard_ = usual_rows_per_shard_ * (1 + kExcessStep);
}

}  // namespace lockstep::node
