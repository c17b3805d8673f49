#pragma once

#include <cstddef>
#include <cstdint>
#include <list>

#include "router/core/calls/pinned_call.h"

namespace lockstep::router {

struct CompletedQuery {
  // From the query's admission.
  Duration latency{};
  // The part of `latency` that the query waited in the router's event loop and in its busiest node.
  Duration queue_delay{};
  // StageTimes::search.
  Duration search_time{};
};

// Keeps the queues behind the router short, in two steps. See journal/admission-control.md.
//
// Nothing is limited until most queries have met a long queue for a while, which shows that no
// choice of replicas avoids it. The queries in flight are then limited. Each one that waited for
// less than a target delay raises the limit, and each that waited longer lowers it, so the limit
// binds only while queues exist. The other calls are deferred, and the newest starts first, so a
// burst or a stall delays its own backlog and fails nothing.
//
// A deferred call is shed after half its timeout, which affects no other call. Once calls have been
// deferred without a break for half a second, the excess load is lasting. Calls that could not
// have outlasted that backlog are then shed after a few target delays, until none has been shed for
// a while.
//
// Not thread-safe.
class AdmissionControl {
 public:
  // `overload_latency` is EngineOptions::overload_latency.
  explicit AdmissionControl(Duration overload_latency) : overload_latency_(overload_latency) {}

  void RecordCompletion(const CompletedQuery& query, size_t in_flight_count, TimePoint now);

  // Returns whether one more query may start.
  bool HasCapacity(size_t in_flight_count, TimePoint now);
  // The RESOURCE_EXHAUSTED error of a shed call.
  absl::Status MakeOverloadError() const;

  // These move calls from or to the end of `calls`.
  void DeferCall(std::list<PinnedCall>& calls, TimePoint now);
  PinnedCall& ResumeNewestCall(std::list<PinnedCall>& calls);
  // Removes the calls that must be shed.
  std::list<PinnedCall> TakeExpiredCalls(TimePoint now);
  size_t GetDeferredCount() const { return deferred_calls_.size(); }
  TimePoint GetWakeTime() const { return check_time_; }

  // Returns whether calls have been shed recently.
  bool IsOverloaded(TimePoint now) const { return now < overload_end_; }

 private:
  const Duration overload_latency_;
  TimePoint completion_time_;
  // Rises with the time in which queries meet a long queue, and falls with the other time.
  Duration congested_time_{};
  // Applies from `limit_start_` to `limit_end_`.
  double in_flight_limit_ = 0;
  TimePoint limit_start_;
  TimePoint limit_end_;
  TimePoint overload_end_;
  // Oldest first.
  std::list<PinnedCall> deferred_calls_;
  // Since when calls have been deferred or shed without a break.
  TimePoint backlog_start_;
  TimePoint check_time_ = TimePoint::max();
};

}  // namespace lockstep::router
