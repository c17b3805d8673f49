#include "node/core/cost_limit.h"

#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

constexpr size_t kShardCount = 10;

// Returns whether the search stays ordinary.
bool RunSearch(CostLimit& limit, uint64_t cost) {
  if (cost > limit.GetMaxCost(kShardCount)) {
    limit.RecordExcess();
    return false;
  }
  limit.RecordSearch(cost, kShardCount);
  return true;
}

TEST(CostLimitTest, CostlyMajorityDoesNotBecomeOrdinary) {
  CostLimit limit;
  for (int round = 0; round < 1000; ++round) {
    EXPECT_TRUE(RunSearch(limit, round % 2 == 0 ? 100'000 : 300'000));
    EXPECT_FALSE(RunSearch(limit, 10'000'000));
    EXPECT_FALSE(RunSearch(limit, 10'000'000));
  }
}

TEST(CostLimitTest, FollowsACostlierOrCheaperVersion) {
  CostLimit limit;
  for (const uint64_t cost : {500'000, 10'000'000, 500'000}) {
    for (int count = 0; count < 600; ++count) RunSearch(limit, cost);
    EXPECT_NEAR(limit.GetMaxCost(kShardCount), 8.0 * cost, 0.5 * cost);
  }
}

TEST(CostLimitTest, SearchesAboveTheSoftLimitDoNotRaiseIt) {
  CostLimit limit;
  for (int round = 0; round < 100; ++round) {
    for (int count = 0; count < 50; ++count) RunSearch(limit, 300'000);
    for (int count = 0; count < 50; ++count) RunSearch(limit, 1'500'000);
  }
  EXPECT_NEAR(limit.GetMaxCost(kShardCount), 2'400'000, 200'000);
}

TEST(CostLimitTest, CheapSpaceDoesNotMakeAnotherCostly) {
  SpaceCostLimits limits;
  for (int round = 0; round < 100; ++round) {
    EXPECT_TRUE(RunSearch(limits.GetLimit("small"), 10'000));
    EXPECT_TRUE(RunSearch(limits.GetLimit("large"), 5'000'000));
  }
}

constexpr uint64_t kMaxCost = 2'400'000;

// Returns how many of `search_count` searches a scan of 8 threads admits.
size_t AdmitSearches(ScanCosts& costs, size_t search_count, uint64_t cost) {
  size_t admitted_count = 0;
  for (size_t i = 0; i < search_count; ++i)
    admitted_count += costs.AdmitSearch(cost, kMaxCost, {}, /*thread_count=*/8) ? 1 : 0;
  return admitted_count;
}

TEST(ScanCostsTest, IdleScanAdmitsAnySearchWithinItsMaximum) {
  ScanCosts costs;
  EXPECT_EQ(AdmitSearches(costs, 1, kMaxCost + 1), 0);
  EXPECT_EQ(AdmitSearches(costs, 1, kMaxCost), 1);
  EXPECT_EQ(AdmitSearches(costs, 5, 1'500'000), 5);
}

TEST(ScanCostsTest, FullScanLimitsTheShareOfElevatedSearchesAndKeepsTheCheapest) {
  ScanCosts costs;
  EXPECT_EQ(AdmitSearches(costs, 200, 300'000), 200);
  EXPECT_LE(AdmitSearches(costs, 200, 1'500'000) * 1'500'000, 200 * 300'000 / 4);
  EXPECT_EQ(AdmitSearches(costs, 1, 1'000'000), 1);
  EXPECT_EQ(AdmitSearches(costs, 200, 300'000), 200);
}

}  // namespace
}  // namespace lockstep::node
