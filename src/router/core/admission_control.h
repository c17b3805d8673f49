#pragma once

#include <cstddef>
#include <cstdint>

#include "common/status.h"
#include "common/time.h"

namespace lockstep::router {

// Refuses calls that would only lengthen a queue. A call is shed if both of these hold:
//
//  - The queue is standing: every query of the last interval waited for half the latency target.
//    A burst, one slow node or an expensive query does not produce that.
//  - By Little's law, the queries in flight need more than the target at the current throughput.
//    This reacts at once to each admission, so the nodes stay busy and the limit does not
//    oscillate.
//
// Not thread-safe.
class AdmissionControl {
 public:
  // `overload_latency` is EngineOptions::overload_latency.
  explicit AdmissionControl(Duration overload_latency) : overload_latency_(overload_latency) {}

  // `queue_delay` is the longest time that a successful query waited in the router or in a node.
  void RecordCompletion(Duration queue_delay, TimePoint now);

  // Fails with RESOURCE_EXHAUSTED.
  absl::Status AdmitCall(size_t in_flight_count, Duration timeout, TimePoint now);

  // Returns whether a call was shed recently.
  bool IsOverloaded(TimePoint now) const { return now < overload_end_; }

 private:
  const Duration overload_latency_;
  TimePoint interval_start_;
  uint64_t interval_completion_count_ = 0;
  Duration interval_minimum_delay_ = Duration::max();
  // Of the last finished interval.
  Duration standing_delay_{};
  double completions_per_second_ = 0;
  TimePoint overload_end_;
};

}  // namespace lockstep::router
