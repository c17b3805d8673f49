#pragma once

#include <algorithm>

#include "common/time.h"

namespace lockstep {

// Exponential delays between the attempts of a failing operation. Not thread-safe.
class Backoff {
 public:
  Backoff(Duration initial_delay, Duration max_delay)
      : initial_delay_(initial_delay), max_delay_(max_delay), delay_(initial_delay) {}

  // Returns the delay before the next attempt, and doubles the following one up to `max_delay`.
  Duration TakeDelay() {
    const Duration delay = delay_;
    delay_ = std::min(2 * delay_, max_delay_);
    return delay;
  }

  // Call after a success.
  void Reset() { delay_ = initial_delay_; }

 private:
  Duration initial_delay_;
  Duration max_delay_;
  Duration delay_;
};

}  // namespace lockstep
