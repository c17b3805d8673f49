#include "node/core/scan_budget.h"

#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

constexpr size_t kShardCount = 10;

// Returns whether the search stays ordinary.
bool RunSearch(ScanBudget& budget, uint64_t row_count) {
  if (row_count > budget.GetRowCount(kShardCount)) {
    budget.RecordExcess();
    return false;
  }
  budget.RecordSearch(row_count, kShardCount);
  return true;
}

TEST(ScanBudgetTest, CostlyMajorityDoesNotBecomeOrdinary) {
  ScanBudget budget;
  for (int round = 0; round < 1000; ++round) {
    EXPECT_TRUE(RunSearch(budget, round % 2 == 0 ? 100'000 : 300'000));
    EXPECT_FALSE(RunSearch(budget, 10'000'000));
    EXPECT_FALSE(RunSearch(budget, 10'000'000));
  }
}

TEST(ScanBudgetTest, FollowsACostlierOrCheaperVersion) {
  ScanBudget budget;
  for (const uint64_t row_count : {500'000, 10'000'000, 500'000}) {
    for (int count = 0; count < 600; ++count) RunSearch(budget, row_count);
    EXPECT_NEAR(budget.GetRowCount(kShardCount), 4.0 * row_count, 0.25 * row_count);
  }
}

}  // namespace
}  // namespace lockstep::node
