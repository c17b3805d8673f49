#pragma once

#include <cstdint>
#include <string>

#include "absl/synchronization/mutex.h"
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

  absl::Mutex mutex_;
  uint64_t finished_work_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint last_output_time_ ABSL_GUARDED_BY(mutex_) = start_time_;
};

}  // namespace lockstep::builder
