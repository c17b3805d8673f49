#include "node/admission_control.h"

#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

// Two threads at 1 ms per task: the target delay is a queue of 20.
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
  EXPECT_TRUE(AdmitAt(0ms, 100));
  EXPECT_FALSE(AdmitAt(500ms, 100));
  EXPECT_TRUE(AdmitAt(600ms, 19));
  EXPECT_FALSE(AdmitAt(601ms, 21));
  EXPECT_TRUE(AdmitAt(700ms, 19));
  EXPECT_TRUE(AdmitAt(1200ms, 100));
}

TEST_F(AdmissionControlTest, FullBatchesAreAlwaysAdmitted) {
  AdmitAt(0ms, 100, 32);
  EXPECT_FALSE(AdmitAt(500ms, 64, 32));
  EXPECT_TRUE(AdmitAt(500ms, 63, 32));
}

TEST_F(AdmissionControlTest, QueueIsBoundedBeforeAnyMeasurement) {
  EXPECT_FALSE(AdmissionControl(1).AdmitTask(AdmissionControl::kMaxQueuedCount, 1, 1s, {}));
}

}  // namespace
}  // namespace lockstep::node
