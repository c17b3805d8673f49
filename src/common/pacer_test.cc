#include "common/pacer.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

using namespace std::chrono_literals;

// Returns the interval after many groups of one call, `arrival_gap` apart.
Duration FindInterval(Duration max_interval, Duration arrival_gap, Duration latency) {
  Pacer pacer(0.5, max_interval);
  TimePoint now(1h);
  for (int group = 0; group < 500; ++group) {
    now += arrival_gap;
    pacer.RecordGroup(1, latency, now);
  }
  EXPECT_LE(pacer.GetStartTime(Pacer::kMaxGroupSize), now);
  return std::chrono::round<std::chrono::microseconds>(pacer.GetStartTime(1) - now);
}

TEST(PacerTest, IntervalFollowsLatencyUpToMaximum) {
  EXPECT_EQ(FindInterval(3ms, 50us, 200us), 100us);
  EXPECT_EQ(FindInterval(3ms, 50us, 4ms), 2ms);
  EXPECT_EQ(FindInterval(3ms, 50us, 40ms), 3ms);
  EXPECT_EQ(FindInterval(0ms, 50us, 4ms), 0ms);
}

TEST(PacerTest, DoesNotWaitUnlessAnotherCallIsExpected) {
  EXPECT_EQ(FindInterval(3ms, 500us, 200us), 0ms);
  // A closed-loop client sends its next call after the last one's latency.
  EXPECT_EQ(FindInterval(3ms, 4ms, 4ms), 0ms);
}

}  // namespace
}  // namespace lockstep
