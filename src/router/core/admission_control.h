#pragma once

#include <cstddef>
#include <cstdint>

#include "common/status.h"
#include "common/time.h"

namespace lockstep::router {

struct CompletedQuery {
  absl::StatusCode code = absl::StatusCode::kOk;
  // From the query's admission.
  Duration latency{};
  // The part of `latency` that the query waited in the router's event loop and in its busiest node.
  Duration queue_delay{};
  // StageTimes::search.
  Duration search_time{};
};

// Keeps the queues behind the router short, in two steps. See journal/admission-control.md.
//
// While the mean queue delay is high, the queries in flight are limited to the throughput times the
// sum of the service time and a target delay (Little's law). The engine defers the other calls and
// starts the newest first, so a burst or a stall delays its own backlog and fails nothing.
//
// Once a deferred call has waited for half its timeout, the excess load is lasting. Calls with up
// to twice that timeout are then shed after a few target delays, until none has been shed for a
// while.
//
// Not thread-safe.
class AdmissionControl {
 public:
  // `overload_latency` is EngineOptions::overload_latency.
  explicit AdmissionControl(Duration overload_latency) : overload_latency_(overload_latency) {}

  void RecordCompletion(const CompletedQuery& query, TimePoint now);

  // Returns whether one more query may start.
  bool HasCapacity(size_t in_flight_count, TimePoint now);
  // How long a call with this timeout may be deferred.
  Duration GetMaxDeferral(Duration timeout, TimePoint now) const;
  // Returns the RESOURCE_EXHAUSTED error for a call with this timeout that was deferred for too
  // long. Duration::max() stands for a call that no deferral could have saved.
  absl::Status ShedCall(Duration timeout, TimePoint now);

  // Returns whether calls have been shed recently.
  bool IsOverloaded(TimePoint now) const { return now < overload_end_; }

 private:
  struct Interval {
    TimePoint start;
    int64_t query_count = 0;
    int64_t success_count = 0;
    Duration queue_delay_sum{};
    // Of the successful queries.
    Duration service_time_sum{};
    Duration search_time_sum{};
  };

  Duration GetTargetDelay() const;
  void ExtendOverload(Duration shed_timeout, TimePoint now);

  const Duration overload_latency_;
  Interval interval_;
  // Means over the last finished interval.
  Duration service_time_{};
  Duration search_time_{};
  // A moving average over `measured_seconds_`.
  double successes_per_second_ = 0;
  double measured_seconds_ = 0;
  TimePoint limit_end_;
  TimePoint overload_end_;
  // The longest timeout of a call that was shed in this overload.
  Duration max_shed_timeout_{};
};

}  // namespace lockstep::router
