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

}  // namespace
}  // namespace lockstep::node
