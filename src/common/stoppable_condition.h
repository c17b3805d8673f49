#pragma once

#include <condition_variable>
#include <stop_token>

#include "absl/synchronization/mutex.h"
#include "common/time.h"

namespace lockstep {

// A condition variable for absl::Mutex whose waits also end on a stop request. Unlike Abseil's own
// timed waits, they use the monotonic clock. Thread-safe.
class StoppableCondition {
 public:
  void NotifyAll() { condition_.notify_all(); }

  // Releases `mutex` while it waits, and returns the last result of `predicate`.
  template <typename Predicate>
  bool WaitUntil(absl::Mutex& mutex, const std::stop_token& stop_token, TimePoint deadline,
                 const Predicate& predicate) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    Lockable lockable{mutex};
    return condition_.wait_until(lockable, stop_token, deadline, predicate);
  }

 private:
  // NOLINTBEGIN(readability-identifier-naming): the standard library requires these names.
  struct Lockable {
    void lock() const ABSL_NO_THREAD_SAFETY_ANALYSIS { mutex.Lock(); }
    void unlock() const ABSL_NO_THREAD_SAFETY_ANALYSIS { mutex.Unlock(); }

    absl::Mutex& mutex;
  };
  // NOLINTEND(readability-identifier-naming)

  std::condition_variable_any condition_;
};

}  // namespace lockstep
