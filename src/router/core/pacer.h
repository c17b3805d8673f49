#pragma once

#include <cstddef>

#include "common/time.h"

namespace lockstep::router {

// Decides how long a busy event loop lets its input accumulate. A wake-up and a packet each cost
// about as much as the router's own work for a query, and a group of queries shares them. A thread
// with little traffic, or with one call at a time, never waits. See journal/router-batching.md.
// Not thread-safe.
class Pacer {
 public:
  // `max_interval` is EngineOptions::batch_interval.
  explicit Pacer(Duration max_interval) : max_interval_(max_interval) {}

  // `concurrent_call_count` excludes the arriving call.
  void RecordCall(size_t concurrent_call_count);
  // Returns the time from the start of one group to the start of the next; zero for no waiting.
  Duration UpdateInterval(TimePoint now);

 private:
  const Duration max_interval_;
  Duration interval_{};
  TimePoint window_start_;
  size_t call_count_ = 0;
  size_t concurrency_sum_ = 0;
};

}  // namespace lockstep::router
