#pragma once

#include <cstdint>
#include <mutex>
#include <string>

#include "common/time.h"

namespace lockstep::builder {

// Shows progress on standard error: a bar on a terminal, and otherwise a log line every few
// seconds. Thread-safe.
class ProgressBar {
 public:
  ProgressBar(std::string label, uint64_t total_work);
  ~ProgressBar();

  void AddWork(uint64_t work);

 private:
  const std::string label_;
  const uint64_t total_work_;
  const bool on_terminal_;
  const TimePoint start_time_ = Clock::now();

  std::mutex mutex_;
  uint64_t finished_work_ = 0;
  TimePoint last_output_time_ = start_time_;
};

}  // namespace lockstep::builder
