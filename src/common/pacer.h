#pragma once

#include <cstddef>

#include "common/time.h"

namespace lockstep {

// Decides how long an event loop gathers calls into one group, which shares its packets, its
// wake-ups and its memory reads. The interval between groups is a fraction of the measured latency,
// so the wait is small beside that latency on any network. A call does not wait if the loop was
// idle, or if no other call is expected meanwhile. See journal/router-batching.md.
// Not thread-safe.
class Pacer {
 public:
  // Larger groups save little more.
  static constexpr size_t kMaxGroupSize = 32;

  Pacer(double latency_fraction, Duration max_interval)
      : latency_fraction_(latency_fraction), max_interval_(max_interval) {}

  // Returns when a group of `call_count` calls should start; a time in the past means at once.
  TimePoint GetStartTime(size_t call_count) const {
    return call_count >= kMaxGroupSize ? TimePoint() : next_start_time_;
  }
  void RecordGroup(size_t call_count, Duration latency, TimePoint now);

 private:
  const double latency_fraction_;
  const Duration max_interval_;
  TimePoint last_start_time_;
  TimePoint next_start_time_;
  // Exponentially decayed sums over the recent groups.
  double call_count_ = 0;
  double elapsed_seconds_ = 0;
};

}  // namespace lockstep
