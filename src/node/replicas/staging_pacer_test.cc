#include "node/replicas/staging_pacer.h"

#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kRate = 1'000'000;

class StagingPacerTest : public testing::Test {
 protected:
  void RunTicks(int tick_count, Duration latency, bool staging, uint64_t query_count = 1000) {
    for (int i = 0; i < tick_count; ++i) {
      if (staging) pacer_.ChargeBytes(1, false, now_);
      now_ += 250ms;
      totals_.answered_count += query_count;
      totals_.latency_sum += query_count * latency;
      pacer_.ObserveQueries(totals_, now_);
    }
  }

  StagingPacer pacer_{kRate, /*cpu_share=*/0.125, /*thread_count=*/4};
  QueryTotals totals_;
  TimePoint now_;
};

TEST_F(StagingPacerTest, IdleNodeStagesFaster) {
  RunTicks(4, 1ms, false);
  EXPECT_EQ(pacer_.GetBytesPerSecond(), kRate);
  RunTicks(1, 1ms, false, 3);
  EXPECT_EQ(pacer_.GetBytesPerSecond(), StagingPacer::kIdleRateFactor * kRate);
}

TEST_F(StagingPacerTest, ThreadsShareOneRate) {
  RunTicks(4, 1ms, false);
  EXPECT_EQ(pacer_.ChargeBytes(kRate, false, now_), 980ms);
  EXPECT_EQ(pacer_.ChargeBytes(kRate, false, now_), 1980ms);
}

TEST_F(StagingPacerTest, WarmUpAndUploadsDoNotDelayLoads) {
  RunTicks(4, 1ms, false);
  EXPECT_EQ(pacer_.ChargeUpload(kRate, now_), 980ms);
  EXPECT_EQ(pacer_.ChargeWarmUp(1s, false, now_), 1000s - 20ms);
  EXPECT_EQ(pacer_.ChargeBytes(kRate, false, now_), 980ms);
}

TEST_F(StagingPacerTest, RaisedLatencyBacksOffToTheMinimumAndRecovers) {
  RunTicks(4, 1ms, false);
  RunTicks(5, 4ms, true);
  EXPECT_EQ(pacer_.GetBytesPerSecond(), kRate / 4);
  RunTicks(8, 1ms, true);
  EXPECT_EQ(pacer_.GetBytesPerSecond(), kRate);
}

TEST_F(StagingPacerTest, RepairKeepsTheConfiguredRate) {
  RunTicks(4, 1ms, false);
  RunTicks(5, 4ms, true);
  EXPECT_EQ(pacer_.ChargeBytes(kRate, true, now_), 980ms);
}

TEST_F(StagingPacerTest, LoadsShareAFractionOfTheCpuTime) {
  RunTicks(4, 1ms, false);
  EXPECT_EQ(pacer_.ChargeLoadCpuTime(500ms, false, now_), 980ms);
  EXPECT_EQ(pacer_.ChargeLoadCpuTime(500ms, false, now_), 1980ms);
}

TEST_F(StagingPacerTest, CpuShareLimitsNeitherRepairNorAnIdleNode) {
  RunTicks(4, 1ms, false);
  EXPECT_EQ(pacer_.ChargeLoadCpuTime(1s, true, now_), 0s);
  RunTicks(1, 1ms, false, 3);
  EXPECT_EQ(pacer_.ChargeLoadCpuTime(1s, false, now_), 0s);
}

TEST_F(StagingPacerTest, StartDelayGrowsWithTheNodeIndexOnlyUnderLoad) {
  RunTicks(4, 1ms, false);
  EXPECT_EQ(pacer_.GetStartDelay(0, 12), 0s);
  EXPECT_EQ(pacer_.GetStartDelay(11, 12), 1100ms);
  EXPECT_EQ(pacer_.GetStartDelay(999, 1000), 14985ms);
  RunTicks(1, 1ms, false, 0);
  EXPECT_EQ(pacer_.GetStartDelay(11, 12), 0s);
}

TEST_F(StagingPacerTest, IdlePriorityAppliesToRolloutsUnderLoad) {
  RunTicks(4, 1ms, false);
  EXPECT_TRUE(pacer_.ShouldUseIdlePriority(false, now_));
  EXPECT_FALSE(pacer_.ShouldUseIdlePriority(true, now_));
  RunTicks(1, 1ms, false, 0);
  EXPECT_FALSE(pacer_.ShouldUseIdlePriority(false, now_));
}

TEST_F(StagingPacerTest, StarvationSuspendsIdlePriorityForAMinute) {
  RunTicks(4, 1ms, false);
  EXPECT_FALSE(pacer_.DetectStarvation(1s, 10s, now_));
  EXPECT_TRUE(pacer_.ShouldUseIdlePriority(false, now_));
  EXPECT_TRUE(pacer_.DetectStarvation(10ms, 1s, now_));
  EXPECT_FALSE(pacer_.ShouldUseIdlePriority(false, now_ + 59s));
  EXPECT_TRUE(pacer_.ShouldUseIdlePriority(false, now_ + 60s));
}

TEST_F(StagingPacerTest, LastingChangeOfLoadBecomesTheBaseline) {
  RunTicks(4, 1ms, false);
  RunTicks(120, 4ms, true);
  EXPECT_EQ(pacer_.GetBytesPerSecond(), kRate);
}

}  // namespace
}  // namespace lockstep::node
