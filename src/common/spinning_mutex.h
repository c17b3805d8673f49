#pragma once

#include <mutex>

#include "common/time.h"

namespace lockstep {

// For critical sections of microseconds on the search threads. A thread sleeps only if the holder
// seems to be preempted, because an idle virtual CPU can take milliseconds to wake.
class SpinningMutex {
 public:
  // NOLINTBEGIN(readability-identifier-naming): the names of the standard's BasicLockable.
  void lock() {
    if (mutex_.try_lock()) return;
    // Reading the clock also spaces the attempts.
    for (const TimePoint end_time = Clock::now() + kMaxSpinTime; Clock::now() < end_time;) {
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }
  // NOLINTEND(readability-identifier-naming)

 private:
  static constexpr Duration kMaxSpinTime = std::chrono::microseconds(100);

  std::mutex mutex_;
};

}  // namespace lockstep
