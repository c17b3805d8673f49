#include "client/attempt_policy.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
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

// Starts a call every 100 us for a second, and returns each router's share of them.
std::vector<double> RunCalls(AttemptPolicy& policy, const std::vector<int>& latencies_ms,
                             TimePoint& now) {
  constexpr int kCallCount = 10'000;
  std::vector<double> shares(latencies_ms.size());
  std::multimap<TimePoint, size_t> replies;
  for (int call = 0; call < kCallCount || !replies.empty(); ++call) {
    now += std::chrono::microseconds(100);
    for (; !replies.empty() && replies.begin()->first <= now; replies.erase(replies.begin())) {
      const size_t router = replies.begin()->second;
      policy.RecordAttemptResult(router, StatusCode::kOk, milliseconds(latencies_ms[router]), now);
    }
    if (call >= kCallCount) continue;
    const size_t router = policy.ChooseFirstRouter(now);
    policy.RecordAttemptStart(router, now);
    replies.emplace(now + milliseconds(latencies_ms[router]), router);
    shares[router] += 1.0 / kCallCount;
  }
  return shares;
}

TEST(AttemptPolicyTest, WeighsRoutersByLatencyAndReturnsToOneThatRecovers) {
  AttemptPolicy policy(4, {});
  TimePoint now;
  // Outstanding calls alone would give it 6%.
  EXPECT_LT(RunCalls(policy, {10, 2, 2, 2}, now)[0], 0.04);
  EXPECT_NEAR(RunCalls(policy, {2, 2, 2, 2}, now)[0], 0.25, 0.02);
  // Servers that forward are a little slower, and still relieve the others.
  EXPECT_NEAR(RunCalls(policy, {3, 3, 2, 2}, now)[0], 0.17, 0.03);
}

TEST(AttemptPolicyTest, AFastErrorDoesNotLowerTheEstimate) {
  AttemptPolicy policy(2, {});
  TimePoint now;
  RunCalls(policy, {10, 2}, now);
  for (int call = 0; call < 100; ++call) {
    policy.RecordAttemptStart(0, now);
    policy.RecordAttemptResult(0, StatusCode::kResourceExhausted, {}, now);
  }
  for (int call = 0; call < 2; ++call) EXPECT_EQ(policy.ChooseFirstRouter(now), 1);
}

TEST(AttemptPolicyTest, HedgeDelayRisesWhenAllRoutersAreSlow) {
  AttemptPolicy policy(2, {});
  TimePoint now;
  RunCalls(policy, {30, 30}, now);
  EXPECT_NEAR(ToSeconds(policy.GetHedgeDelay()), 0.06, 0.001);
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
  policy.RecordAttemptResult(0, StatusCode::kCancelled, policy.GetHedgeDelay(), hedge_time);
  for (int call = 0; call < 4; ++call) EXPECT_EQ(policy.ChooseFirstRouter(hedge_time), 1);
  EXPECT_FALSE(policy.ChooseProbeRouter(1, hedge_time));

  const TimePoint probe_time = hedge_time + milliseconds(100);
  EXPECT_EQ(policy.ChooseProbeRouter(1, probe_time), 0);
  policy.RecordAttemptStart(0, probe_time);
  EXPECT_FALSE(policy.ChooseProbeRouter(1, probe_time + milliseconds(500)));
  policy.RecordAttemptResult(0, StatusCode::kOk, {}, probe_time);
  EXPECT_FALSE(policy.ChooseProbeRouter(1, probe_time + milliseconds(500)));
  policy.RecordAttemptStart(1, probe_time);
  EXPECT_EQ(policy.ChooseFirstRouter(probe_time), 0);
  policy.RecordAttemptResult(1, StatusCode::kOk, milliseconds(2), probe_time);
  TimePoint now = probe_time;
  EXPECT_NEAR(RunCalls(policy, {2, 2}, now)[0], 0.5, 0.02);
}

}  // namespace
}  // namespace lockstep::client
