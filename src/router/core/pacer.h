#pragma once

#include <cstddef>

#include "common/time.h"

namespace lockstep::router {

// Decides how long an event loop gathers calls into one group, which shares its planning, its
// packets and its memory reads. Groups start at most every half of a sub-query's latency, so the
// mean wait is at most a quarter of that latency on any network. A call does not wait if the loop
// was idle, or if no other call is expected meanwhile. See journal/router-batching.md.
// Not thread-safe.
class Pacer {
 public:
  // Larger groups save little more.
  static constexpr size_t kMaxGroupSize = 32;

  // `max_interval` is EngineOptions::batch_interval.
  explicit Pacer(Duration max_interval) : max_interval_(max_interval) {}

  // Returns when a group of `call_count` calls should start; a time in the past means at once.
  TimePoint GetStartTime(size_t call_count) const {
    return call_count >= kMaxGroupSize ? TimePoint() : next_start_time_;
  }
  void RecordGroup(size_t call_count, Duration sub_query_latency, TimePoint now);

 private:
  const Duration max_interval_;
  TimePoint last_start_time_;
  TimePoint next_start_time_;
  // Exponentially decayed sums over the recent groups.
  double call_count_ = 0;
  double elapsed_seconds_ = 0;
};

}  // namespace lockstep::router
