#include "router/core/pacer.h"

#include <gtest/gtest.h>

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

TEST(PacerTest, WaitsOnlyWhileManyConcurrentCallsArrive) {
  Pacer pacer(1ms);
  TimePoint now;
  const auto run_second = [&](int call_count, size_t concurrent_call_count) {
    for (int call = 0; call < call_count; ++call) pacer.RecordCall(concurrent_call_count);
    return pacer.UpdateInterval(now += 1s);
  };
  EXPECT_EQ(run_second(1000, 5), 0ms);
  EXPECT_EQ(run_second(5000, 0), 0ms);
  EXPECT_EQ(run_second(5000, 5), 1ms);
  EXPECT_EQ(run_second(100'000, 50), 240us);
  EXPECT_EQ(run_second(0, 0), 0ms);
}

}  // namespace
}  // namespace lockstep::router
