#include "controller/leader/write_pacer.h"

#include "common/testing/assertions.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime = TimePoint(1h);

TEST(WritePacerTest, DoesNotDelayASmallCluster) {
  WritePacer pacer;
  for (TimePoint now = kStartTime; now < kStartTime + 1min; now += 2ms) {
    pacer.RecordWrite(30'000, 16, now);
    ASSERT_EQ(pacer.GetDelay(now), 0s);
  }
}

TEST(WritePacerTest, AllowsAnActivationAndItsConfirmationThenLimitsTheRate) {
  WritePacer pacer;
  pacer.RecordWrite(400'000, 1000, kStartTime);
  EXPECT_EQ(pacer.GetDelay(kStartTime), 0s);
  pacer.RecordWrite(400'000, 1000, kStartTime);
  EXPECT_EQ(pacer.GetDelay(kStartTime), 600ms);
  pacer.RecordWrite(400'000, 1000, kStartTime + 600ms);
  EXPECT_EQ(pacer.GetDelay(kStartTime + 600ms), 800ms);
}

TEST(WritePacerTest, BoundsTheDelayAfterManyCommands) {
  WritePacer pacer;
  for (int index = 0; index < 100; ++index) pacer.RecordWrite(1'500'000, 1500, kStartTime);
  EXPECT_EQ(pacer.GetDelay(kStartTime), 1s);
}

}  // namespace
}  // namespace lockstep::controller
