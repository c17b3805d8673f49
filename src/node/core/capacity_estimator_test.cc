#include "node/core/capacity_estimator.h"

#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

// The mean server of the peak hour, at 80,000 QPS. See journal/where-the-time-goes.md.
constexpr LoadSample kPeakHourSample = {.core_count = 8,
                                        .search_load = 76.0 / 24,
                                        .full_batch_load = 76.0 / 24,
                                        .loop_load = 15.0 / 24,
                                        .process_load = 95.0 / 24,
                                        .host_load = 114.0 / 24,
                                        .stolen_core_count = 20.0 / 24,
                                        .search_cost_rate = 1e9};

class CapacityEstimatorTest : public testing::Test {
 protected:
  // Returns the available threads afterwards.
  double AddSamples(const LoadSample& sample, int sample_count = 10) {
    for (int index = 0; index < sample_count; ++index) estimator_.AddSample(sample, now_ += 2s);
    return estimator_.GetCapacity().available_thread_count;
  }

  CapacityEstimator estimator_{/*thread_count=*/7, /*loop_count=*/3};
  TimePoint now_;
};

TEST_F(CapacityEstimatorTest, IdleNodeHasTheLeastOfItsThreadsCoresAndQuota) {
  EXPECT_DOUBLE_EQ(AddSamples({.core_count = 32}), 7);
  EXPECT_DOUBLE_EQ(AddSamples({.core_count = 4}), 4);
  EXPECT_DOUBLE_EQ(AddSamples({.core_count = 32, .core_quota = 0.5}), 0.5);
  EXPECT_EQ(estimator_.GetCapacity().cpu_seconds_per_search_cost, 0);
}

TEST_F(CapacityEstimatorTest, SubtractsStolenTimeAndTheWorkOfTheKernel) {
  EXPECT_NEAR(AddSamples(kPeakHourSample), (192.0 - 20 - 23) / 24, 1e-9);
  LoadSample sample = kPeakHourSample;
  sample.stolen_core_count = 4;
  EXPECT_NEAR(AddSamples(sample), 4 - (23.0 / 24), 1e-9);
}

TEST_F(CapacityEstimatorTest, MinuteOfStolenTimeChangesNoSustainedValue) {
  const double thread_count = AddSamples(kPeakHourSample, 150);
  const NodeCapacity before = estimator_.GetCapacity();
  LoadSample sample = kPeakHourSample;
  sample.stolen_core_count = 4;
  sample.search_cost_rate /= 2;
  EXPECT_LT(AddSamples(sample, 30), 0.6 * thread_count);
  const NodeCapacity& capacity = estimator_.GetCapacity();
  EXPECT_EQ(capacity.sustained_thread_count, thread_count);
  EXPECT_EQ(capacity.sustained_cpu_seconds_per_search_cost, before.cpu_seconds_per_search_cost);
  AddSamples(sample, 60);
  EXPECT_EQ(capacity.sustained_thread_count, capacity.available_thread_count);
  EXPECT_EQ(capacity.nominal_thread_count, before.nominal_thread_count);
}

// The loops took 475 us per query at 19,000 QPS, and 260 us at the saturation of the same hosts.
TEST_F(CapacityEstimatorTest, LoopsCountWithTheirCostAtSaturation) {
  const double thread_count = AddSamples(kPeakHourSample);
  EXPECT_NEAR(475 * estimator_.EstimateLoopFraction({.full_batch_load = 1.3, .loop_load = 0.38}),
              260, 26);
  EXPECT_EQ(estimator_.EstimateLoopFraction({.full_batch_load = thread_count, .loop_load = 1}), 1);
}

TEST_F(CapacityEstimatorTest, QuotaPaysOnlyForTheProcess) {
  LoadSample sample = kPeakHourSample;
  sample.core_quota = 5;
  EXPECT_NEAR(AddSamples(sample), 5 - (4.0 / 24), 1e-9);
}

TEST_F(CapacityEstimatorTest, EventLoopsCanSaturateFirst) {
  EXPECT_NEAR(
      AddSamples({.core_count = 32, .search_load = 0.5, .full_batch_load = 0.5, .loop_load = 1.5}),
      4, 1e-9);
}

TEST_F(CapacityEstimatorTest, OtherProcessesOnALargeHostTakeNoCapacity) {
  EXPECT_DOUBLE_EQ(AddSamples({.core_count = 32,
                               .search_load = 1,
                               .full_batch_load = 1,
                               .process_load = 1,
                               .host_load = 12,
                               .stolen_core_count = 20}),
                   7);
}

TEST_F(CapacityEstimatorTest, IgnoresAShortDisturbanceAndTheOverheadOfAQuietHour) {
  const double thread_count = AddSamples(kPeakHourSample);
  LoadSample sample = kPeakHourSample;
  sample.stolen_core_count = 3;
  sample.host_load = 5;
  EXPECT_EQ(AddSamples(sample, 3), thread_count);
  sample = kPeakHourSample;
  sample.search_load = sample.full_batch_load = sample.loop_load = 0.3;
  EXPECT_EQ(AddSamples(sample, 1800), thread_count);
  EXPECT_EQ(AddSamples({.core_count = 8, .host_load = 8, .stolen_core_count = 5}), thread_count);
}

TEST_F(CapacityEstimatorTest, SingleOutlierDoesNotReplaceThePeakSamples) {
  const double thread_count = AddSamples(kPeakHourSample);
  EXPECT_EQ(AddSamples({.core_count = 8, .loop_load = 20}, 1), thread_count);
  EXPECT_EQ(AddSamples(kPeakHourSample), thread_count);
}

TEST_F(CapacityEstimatorTest, SustainedHigherLoadReplacesThePeakSamples) {
  EXPECT_DOUBLE_EQ(AddSamples({.core_count = 8, .loop_load = 0.5}, 150), 3);
  EXPECT_NEAR(AddSamples(kPeakHourSample, 2), (192.0 - 20 - 23) / 24, 1);
}

TEST_F(CapacityEstimatorTest, ReportsTheCpuSpeedOnlyUnderLoad) {
  AddSamples(kPeakHourSample);
  EXPECT_DOUBLE_EQ(estimator_.GetCapacity().cpu_seconds_per_search_cost, 76.0 / 24 / 1e9);
  AddSamples({.core_count = 8}, 1);
  EXPECT_EQ(estimator_.GetCapacity().cpu_seconds_per_search_cost, 0);
}

}  // namespace
}  // namespace lockstep::node
