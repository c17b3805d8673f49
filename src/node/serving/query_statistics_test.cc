#include "node/serving/query_statistics.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/process.h"

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWorkCpuTime = 20ms;

// Returns the CPU time that is recorded for kWorkCpuTime between two calls `interval` apart.
Duration MeasureRecordedCpuTime(Duration interval) {
  QueryStatistics statistics;
  // A new thread has no earlier call.
  std::jthread([&] {
    const TimePoint start_time = Clock::now();
    statistics.RecordFinished({}, start_time);
    const Duration end_cpu_time = GetThreadCpuTime() + kWorkCpuTime;
    while (GetThreadCpuTime() < end_cpu_time) {
    }
    statistics.RecordFinished({}, start_time + interval);
  }).join();
  return statistics.GetTotals().cpu_time;
}

TEST(QueryStatisticsTest, RecordsAllCpuTimeBetweenFrequentSubQueries) {
  EXPECT_GE(MeasureRecordedCpuTime(100ms), kWorkCpuTime);
}

TEST(QueryStatisticsTest, OmitsTheCpuTimeOfALongIntervalWithoutSubQueries) {
  EXPECT_LT(MeasureRecordedCpuTime(150s), kWorkCpuTime / 2);
}

}  // namespace
}  // namespace lockstep::node
