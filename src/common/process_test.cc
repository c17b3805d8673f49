#include "common/process.h"

#include <gtest/gtest.h>

#include <csignal>
#include <latch>

namespace lockstep {
namespace {

// The callback runs on the listener's thread, so the repetition is immediate on any machine.
void RepeatSignalAtShutdown() {
  std::latch repeated(1);
  const std::stop_callback repeat_signal(GetShutdownToken(), [&] {
    EXPECT_EQ(std::raise(SIGTERM), 0);
    repeated.count_down();
  });
  ASSERT_EQ(std::raise(SIGTERM), 0);
  repeated.wait();
}

// GNU timeout signals its command and then the process group.
TEST(ShutdownDeathTest, OnlyALaterSignalEndsTheProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto send_signals = [] {
    RepeatSignalAtShutdown();
    while (std::raise(SIGINT) == 0) SleepFor(std::chrono::milliseconds(50), {});
  };
  EXPECT_EXIT(send_signals(), testing::KilledBySignal(SIGINT), "");
}

}  // namespace
}  // namespace lockstep
