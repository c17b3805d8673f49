#include "node/replicas/staging_pacer.h"

#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kRate = 1'000'000;

class StagingPacerTest : public testing::Test {
 protected:
  // 1,000 sub-queries keep all four threads busy.
  void RunTick(uint64_t query_count) {
    now_ += 250ms;
    totals_.answered_count += query_count;
    totals_.latency_sum += query_count * 1ms;
    pacer_.ObserveQueries(totals_, now_);
  }

  StagingPacer pacer_{kRate, /*cpu_share=*/0.125, /*thread_count=*/4};
  QueryTotals totals_;
  TimePoint now_;
};

TEST_F(StagingPacerTest, FetchesYieldToADelayedAppendForThreeQuartersOfTheTime) {
  EXPECT_EQ(pacer_.YieldToAppend(now_), Duration());
  const TimePoint start_time = now_;
  pacer_.SetAppendDelayEnd(start_time + 1000s);
  Duration paused_time{};
  while (now_ < start_time + 1000s) {
    const Duration pause = pacer_.YieldToAppend(now_);
    if (now_ < start_time + 5s) ASSERT_GT(pause, Duration());
    // Other fetches share the pause.
    ASSERT_EQ(pacer_.YieldToAppend(now_), pause);
    if (now_ > start_time + 6500ms && now_ < start_time + 7500ms) ASSERT_EQ(pause, Duration());
    paused_time += pause;
    now_ += std::max<Duration>(pause, 1ms);
  }
  EXPECT_NEAR(ToSeconds(paused_time), 750, 5);
  EXPECT_EQ(pacer_.YieldToAppend(now_ + 1s), Duration());
}

TEST_F(StagingPacerTest, NearlyIdleNodeStagesFasterAndWithoutACpuLimit) {
  RunTick(1000);
  EXPECT_EQ(pacer_.GetBytesPerSecond(), kRate);
  EXPECT_EQ(pacer_.CountMergeThreads(/*is_urgent=*/false), 1);
  EXPECT_EQ(pacer_.CountMergeThreads(/*is_urgent=*/true), 4);
  RunTick(50);
  EXPECT_EQ(pacer_.CountMergeThreads(/*is_urgent=*/false), 4);
  EXPECT_EQ(pacer_.GetBytesPerSecond(), StagingPacer::kIdleRateFactor * kRate);
  EXPECT_EQ(pacer_.ChargeWork(StagingPacer::kLoadBytes, kRate, now_), 105ms);
  EXPECT_EQ(pacer_.ChargeWork(StagingPacer::kLoadCpuSeconds, 1, now_), 0s);
}

TEST_F(StagingPacerTest, BusyNodeStagesOnHalfOfItsThreadsWhileCapacityIsShort) {
  RunTick(1000);
  ASSERT_TRUE(pacer_.ShouldUseIdlePriority(now_));
  pacer_.SetCapacityShort(true);
  EXPECT_FALSE(pacer_.ShouldUseIdlePriority(now_));
  EXPECT_EQ(pacer_.GetStartDelay(5, 6), 0s);
  EXPECT_EQ(pacer_.CountMergeThreads(/*is_urgent=*/false), 2);
  EXPECT_EQ(pacer_.ChargeWork(StagingPacer::kLoadCpuSeconds, 2, now_), 980ms);
  // Only the default rate rises.
  EXPECT_EQ(pacer_.GetBytesPerSecond(), kRate);
  StagingPacer default_pacer(StagingPacer::kRateByThreadCount, 0.1, 4);
  default_pacer.ObserveQueries(totals_, now_);
  const double paced_rate = default_pacer.GetBytesPerSecond();
  default_pacer.SetCapacityShort(true);
  EXPECT_EQ(default_pacer.GetBytesPerSecond(), StagingPacer::kIdleRateFactor * paced_rate);
}

TEST_F(StagingPacerTest, ThreadsShareEachBucketAndNoBucketDelaysAnother) {
  RunTick(1000);
  for (const Duration expected : {980ms, 1980ms}) {
    EXPECT_EQ(pacer_.ChargeWork(StagingPacer::kLoadBytes, kRate, now_), expected);
    EXPECT_EQ(pacer_.ChargeWork(StagingPacer::kUploadBytes, kRate, now_), expected);
    EXPECT_EQ(pacer_.ChargeWork(StagingPacer::kLoadCpuSeconds, 0.5, now_), expected);
    EXPECT_EQ(pacer_.ChargeWork(StagingPacer::kWarmUpCpuSeconds, 0.5, now_), expected);
  }
}

TEST_F(StagingPacerTest, StartDelayGrowsWithTheNodeIndexOnlyUnderLoad) {
  RunTick(1000);
  EXPECT_EQ(pacer_.GetStartDelay(0, 12), 0s);
  EXPECT_EQ(pacer_.GetStartDelay(11, 12), 1100ms);
  EXPECT_EQ(pacer_.GetStartDelay(999, 1000), 14985ms);
  RunTick(0);
  EXPECT_EQ(pacer_.GetStartDelay(11, 12), 0s);
}

TEST_F(StagingPacerTest, IdlePriorityAppliesToABusyNodeUnlessAFetchStarvedInTheLastMinute) {
  RunTick(50);
  EXPECT_FALSE(pacer_.ShouldUseIdlePriority(now_));
  RunTick(1000);
  EXPECT_FALSE(pacer_.DetectStarvation(1s, 10s, now_));
  EXPECT_TRUE(pacer_.ShouldUseIdlePriority(now_));
  EXPECT_TRUE(pacer_.DetectStarvation(10ms, 1s, now_));
  EXPECT_FALSE(pacer_.ShouldUseIdlePriority(now_ + 59s));
  EXPECT_TRUE(pacer_.ShouldUseIdlePriority(now_ + 60s));
}

}  // namespace
}  // namespace lockstep::node
