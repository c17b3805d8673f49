#include "client/attempt_policy.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace lockstep::client {
namespace {

using absl::StatusCode;
using std::chrono::milliseconds;

constexpr std::array<size_t, 1> kFirstRouter = {0};

TEST(AttemptPolicyTest, SpreadsCallsEvenly) {
  AttemptPolicy policy(3, {});
  std::array<int, 3> call_counts{};
  for (int call = 0; call < 300; ++call) ++call_counts[policy.ChooseFirstRouter({})];
  EXPECT_EQ(call_counts, (std::array{100, 100, 100}));
}

TEST(AttemptPolicyTest, HedgeDelayFollowsTheQuantile) {
  AttemptPolicy policy(2, {.delay_quantile = 0.9});
  std::mt19937 random(1);
  for (int call = 0; call < 20'000; ++call) {
    policy.RecordCallLatency(FromSeconds(std::uniform_real_distribution(0.0, 0.1)(random)));
  }
  EXPECT_NEAR(ToSeconds(policy.GetHedgeDelay()), 0.09, 0.008);
}

TEST(AttemptPolicyTest, BudgetLimitsHedgesAndRetriesOfShedCalls) {
  AttemptPolicy policy(2, {.budget_ratio = 0.05});
  int extra_attempt_count = 0;
  for (int call = 0; call < 10'000; ++call) {
    policy.ChooseFirstRouter({});
    extra_attempt_count += policy.ChooseHedgeRouter(kFirstRouter, {}).has_value();
    extra_attempt_count +=
        policy.ChooseRetryRouter(kFirstRouter, StatusCode::kResourceExhausted, {}).has_value();
  }
  EXPECT_NEAR(extra_attempt_count, 100 + 500, 2);
  EXPECT_EQ(policy.ChooseRetryRouter(kFirstRouter, StatusCode::kUnavailable, {}), 1);
  EXPECT_FALSE(policy.ChooseRetryRouter(kFirstRouter, StatusCode::kInvalidArgument, {}));
}

TEST(AttemptPolicyTest, LeavesASilentRouterWithoutBudgetAndProbesIt) {
  AttemptPolicy policy(2, {.budget_ratio = 0});
  while (policy.ChooseHedgeRouter(kFirstRouter, {})) {
  }
  policy.RecordAttemptStart(0, {});
  const TimePoint hedge_time(policy.GetHedgeDelay());
  EXPECT_EQ(policy.ChooseHedgeRouter(kFirstRouter, hedge_time), 1);
  policy.RecordAttemptResult(0, StatusCode::kCancelled, hedge_time);
  for (int call = 0; call < 4; ++call) EXPECT_EQ(policy.ChooseFirstRouter(hedge_time), 1);
  EXPECT_FALSE(policy.ChooseProbeRouter(1, hedge_time));

  const TimePoint probe_time = hedge_time + milliseconds(100);
  EXPECT_EQ(policy.ChooseProbeRouter(1, probe_time), 0);
  policy.RecordAttemptStart(0, probe_time);
  EXPECT_FALSE(policy.ChooseProbeRouter(1, probe_time + milliseconds(500)));
  policy.RecordAttemptResult(0, StatusCode::kOk, probe_time);
  EXPECT_NE(policy.ChooseFirstRouter(probe_time), policy.ChooseFirstRouter(probe_time));
}

}  // namespace
}  // namespace lockstep::client
