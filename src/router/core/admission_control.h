#pragma once

#include <cstddef>
#include <cstdint>

#include "common/status.h"
#include "common/time.h"

namespace lockstep::router {

struct CompletedQuery {
  absl::StatusCode code = absl::StatusCode::kOk;
  Duration latency{};
  // The part of `latency` that the query waited in the router and in its busiest node.
  Duration queue_delay{};
};

// Refuses calls that would only lengthen a queue. By Little's law, the throughput and a target for
// the queue delay give a limit on the queries in flight. That limit reacts to each admission at
// once, so the nodes stay busy.
//
// The limit applies from the time that the mean queue delay is half the target, which one slow node
// or an expensive query does not cause, until no call has been shed, here or by all replicas of a
// shard, for a while. In that period the target is halved: a node with a longer queue would refuse
// sub-queries, and so waste the work of the query's other nodes. See journal/admission-control.md.
//
// Not thread-safe.
class AdmissionControl {
 public:
  // `overload_latency` is EngineOptions::overload_latency.
  explicit AdmissionControl(Duration overload_latency) : overload_latency_(overload_latency) {}

  void RecordCompletion(const CompletedQuery& query, TimePoint now);

  // Fails with RESOURCE_EXHAUSTED.
  absl::Status AdmitCall(size_t in_flight_count, Duration timeout, TimePoint now);

  // Returns whether long queues have caused shedding recently.
  bool IsOverloaded(TimePoint now) const { return now < overload_end_; }

 private:
  struct Interval {
    TimePoint start;
    int64_t query_count = 0;
    int64_t success_count = 0;
    Duration queue_delay_sum{};
    // Of the successful queries.
    Duration service_time_sum{};
  };

  const Duration overload_latency_;
  Interval interval_;
  // The lesser mean of the last two intervals: the backlog of a stall fills only one.
  Duration queue_delay_{};
  // Means over the last finished interval.
  Duration last_queue_delay_{};
  Duration service_time_{};
  // A moving average over `measured_seconds_`.
  double successes_per_second_ = 0;
  double measured_seconds_ = 0;
  TimePoint overload_end_;
};

}  // namespace lockstep::router
