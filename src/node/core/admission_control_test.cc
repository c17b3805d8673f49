#include "node/core/admission_control.h"

#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

// Two threads at 1 ms per task: with a timeout of 1 s, the target delay is a queue of 500.
class AdmissionControlTest : public testing::Test {
 protected:
  AdmissionControlTest() { admission_.RecordSearch(4, 4ms); }

  bool AdmitAt(Duration elapsed, size_t queued_count, size_t batch_size = 1) {
    return admission_.AdmitTask(queued_count, batch_size, 1s, TimePoint() + 1h + elapsed);
  }

  AdmissionControl admission_{2};
};

TEST_F(AdmissionControlTest, BurstQueuesUpToItsDeadline) {
  EXPECT_TRUE(AdmitAt(0ms, 1000));
  EXPECT_FALSE(AdmitAt(1ms, 3000));
  EXPECT_TRUE(AdmitAt(400ms, 5));
  EXPECT_TRUE(AdmitAt(600ms, 1000));
}

TEST_F(AdmissionControlTest, StandingQueueIsHeldAtTheTargetUntilTheOverloadEnds) {
  EXPECT_TRUE(AdmitAt(0ms, 600));
  EXPECT_FALSE(AdmitAt(500ms, 600));
  EXPECT_TRUE(AdmitAt(600ms, 490));
  EXPECT_FALSE(AdmitAt(601ms, 510));
  EXPECT_TRUE(AdmitAt(700ms, 490));
  EXPECT_TRUE(AdmitAt(1200ms, 600));
}

TEST_F(AdmissionControlTest, StandingQueueWellWithinTheTimeoutIsNeverShed) {
  for (Duration elapsed = 0s; elapsed < 10s; elapsed += 100ms) EXPECT_TRUE(AdmitAt(elapsed, 400));
}

TEST_F(AdmissionControlTest, FullBatchesAreAlwaysAdmitted) {
  AdmitAt(0ms, 700, 320);
  EXPECT_FALSE(AdmitAt(500ms, 640, 320));
  EXPECT_TRUE(AdmitAt(500ms, 639, 320));
}

TEST_F(AdmissionControlTest, QueueIsBoundedBeforeAnyMeasurement) {
  EXPECT_FALSE(AdmissionControl(1).AdmitTask(AdmissionControl::kMaxQueuedCount, 1, 1s, {}));
}

}  // namespace
}  // namespace lockstep::node
