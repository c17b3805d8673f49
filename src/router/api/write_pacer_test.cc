#include "router/api/write_pacer.h"

#include <gtest/gtest.h>

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

// One writer whose writes take 20 ms each, and nodes that apply them one after another.
class WritePacerTest : public testing::Test {
 protected:
  void AdvanceTime(Duration duration) {
    now_ += duration;
    for (; !backlog_.empty() && backlog_.front()->visibility_time <= now_; backlog_.pop_front()) {
      backlog_.front()->visibility.Notify();
    }
  }

  // Returns for how long the write waited.
  Duration SendWrite(Duration apply_time) {
    const TimePoint arrival_time = now_;
    while (pacer_.DelaysWrite(arrival_time, now_)) AdvanceTime(1ms);
    const Duration delay = now_ - arrival_time;
    AdvanceTime(20ms);
    applied_time_ = std::max(applied_time_, now_) + apply_time;
    pacer_.RecordAcknowledgement(++log_position_, now_);
    return delay;
  }

  TimePoint now_ = TimePoint() + 1h;
  TimePoint applied_time_;
  uint64_t log_position_ = 0;
  std::deque<std::shared_ptr<PositionWatch>> backlog_;
  WritePacer pacer_{[this](const std::weak_ptr<PositionWatch>& watch) {
    backlog_.emplace_back(watch)->visibility_time = applied_time_;
  }};
};

TEST_F(WritePacerTest, NodesThatKeepUpDelayNoWrite) {
  for (int index = 0; index < 1000; ++index) ASSERT_EQ(SendWrite(19ms), 0ms);
}

TEST_F(WritePacerTest, WriterTenTimesAsFastAsTheNodesStaysWithinASecond) {
  for (int index = 0; index < 100; ++index) SendWrite(200ms);
  const TimePoint start_time = now_;
  for (int index = 0; index < 1000; ++index) {
    SendWrite(200ms);
    ASSERT_LT(applied_time_ - now_, 1s);
  }
  // The nodes are idle for at most a tenth of the time.
  EXPECT_LT(now_ - start_time, 1000 * 220ms);
}

TEST_F(WritePacerTest, NodesWithoutProgressDelayWritesOnlyOnce) {
  Duration total_delay{};
  for (int index = 0; index < 1000; ++index) total_delay += SendWrite(1h);
  EXPECT_GT(total_delay, 0s);
  EXPECT_LE(total_delay, 5s);
}

}  // namespace
}  // namespace lockstep::router
