#include "node/core/cost_limit.h"

#include <gtest/gtest.h>

#include <random>

namespace lockstep::node {
namespace {

constexpr size_t kShardCount = 10;

// Returns whether the search stays ordinary.
bool RunSearch(CostLimit& limit, uint64_t cost, uint32_t hit_limit = 300, bool has_filter = false) {
  const bool is_ordinary = cost <= limit.GetMaxCost(kShardCount);
  limit.RecordSearch({cost, kShardCount, hit_limit, has_filter});
  return is_ordinary;
}

struct QueryType {
  uint64_t median_cost = 0;
  uint32_t hit_limit = 0;
  bool has_filter = false;
};

constexpr QueryType kTop10 = {100'000, 10};
constexpr QueryType kTop300 = {550'000, 300};
constexpr QueryType kTop2000 = {3'000'000, 2000};

// Runs a random mix, in which `fraction` of the searches have `type`. Returns how many of those
// exceed their soft limit, after the first 1,024 searches.
size_t RunMix(CostLimit& limit, QueryType type, double fraction, QueryType other_type) {
  std::mt19937 generator(1);
  size_t elevated_count = 0;
  for (int index = 0; index < 4096; ++index) {
    const bool has_type = std::bernoulli_distribution(fraction)(generator);
    const QueryType& query = has_type ? type : other_type;
    const uint64_t cost = query.median_cost * std::uniform_real_distribution(0.7, 1.3)(generator);
    if (has_type && index >= 1024 && cost > limit.GetMaxCost(kShardCount) * 3 / 8) ++elevated_count;
    RunSearch(limit, cost, query.hit_limit, query.has_filter);
  }
  return elevated_count;
}

TEST(CostLimitTest, LimitIsIndependentOfEarlierTraffic) {
  for (const QueryType& type : {kTop300, kTop2000, QueryType{3'000'000, 10}}) {
    for (const double fraction : {0.2, 0.5, 0.75}) {
      std::array<CostLimit, 2> limits;
      RunMix(limits[0], type, 0, kTop10);
      RunMix(limits[1], type, 1, kTop10);
      for (CostLimit& limit : limits) RunMix(limit, type, fraction, kTop10);
      EXPECT_EQ(limits[0].GetMaxCost(kShardCount), limits[1].GetMaxCost(kShardCount));
    }
  }
}

TEST(CostLimitTest, SmallHitLimitsAndSelectiveFiltersDoNotMakeOtherSearchesCostly) {
  for (const QueryType& cheap_type : {kTop10, QueryType{70'000, 300, /*has_filter=*/true}}) {
    for (const double fraction : {0.2, 0.35, 0.5, 0.65, 0.8}) {
      CostLimit limit;
      RunMix(limit, kTop300, 0, cheap_type);
      EXPECT_EQ(RunMix(limit, kTop300, fraction, cheap_type), 0) << fraction;
    }
  }
}

TEST(CostLimitTest, LargeHitLimitOfAMajorityIsOrdinary) {
  CostLimit limit;
  RunMix(limit, kTop2000, 0, kTop10);
  EXPECT_EQ(RunMix(limit, kTop2000, 0.75, kTop10), 0);
}

TEST(CostLimitTest, CostlyMinorityDoesNotRaiseTheLimitWithAnyHitLimitOrFilter) {
  for (const uint32_t hit_limit : {10, 300, 1000, 5000}) {
    for (const bool has_filter : {false, true}) {
      CostLimit limit;
      RunMix(limit, kTop300, 1, kTop300);
      RunMix(limit, {4'000'000, hit_limit, has_filter}, 0.35, kTop300);
      EXPECT_LT(limit.GetMaxCost(kShardCount), 8 * 1.3 * kTop300.median_cost) << hit_limit;
    }
  }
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
