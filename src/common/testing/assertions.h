// GoogleTest support for absl::Status and for conditions that another thread makes true.

#pragma once

#include <gmock/gmock.h>

#include <thread>

#include "common/status.h"
#include "common/time.h"

#define EXPECT_OK(expression) EXPECT_EQ(::lockstep::GetStatus(expression), absl::OkStatus())
#define ASSERT_OK(expression) ASSERT_EQ(::lockstep::GetStatus(expression), absl::OkStatus())

namespace lockstep {

inline absl::Status GetStatus(const absl::Status& status) { return status; }

template <typename Value>
absl::Status GetStatus(const absl::StatusOr<Value>& result) {
  return result.status();
}

// Matches a Status or StatusOr that has `code` and a message that contains `text`.
MATCHER_P2(HasError, code, text, "") {
  const absl::Status status = GetStatus(arg);
  *result_listener << "the status is " << status;
  return status.code() == code && std::string(status.message()).find(text) != std::string::npos;
}

// Polls `condition`, and returns false if it is still false after `timeout`.
template <typename Condition>
bool WaitUntil(Condition condition, Duration timeout = std::chrono::seconds(30)) {
  const TimePoint deadline = Clock::now() + timeout;
  while (!condition()) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

}  // namespace lockstep
