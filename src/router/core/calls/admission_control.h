#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <vector>

#include "router/core/calls/pinned_call.h"

namespace lockstep::router {

struct CompletedQuery {
  // From the query's admission.
  Duration latency{};
  // The part of `latency` that the query waited in the router's event loop and in its busiest node.
  Duration queue_delay{};
  // StageTimes::search.
  Duration search_time{};
  // GetMaxDeferral of its call.
  Duration max_deferral{};
  // PinnedCall::preceding_query_count.
  size_t preceding_query_count = 0;
  // QueryOutcome::slowest_node, which may be kNoNode.
  NodeIndex slowest_node = 0;
};

// Keeps the queues behind the router short, in two steps. See journal/admission-control.md.
//
// Nothing is limited until most queries have met a long queue for a while, which shows that no
// choice of replicas avoids it. The queries in flight are then limited. Each one that waited for
// less than a target delay raises the limit, and each that waited longer lowers it, so the limit
// binds only while queues exist. The other calls are deferred, and the newest starts first.
//
// A stalled host has a queue at any load, and a limit would leave it idle between its stalls. The
// target delay is therefore long while queries complete as fast as they arrive, and falls with the
// excess of the arrivals. It also falls while the queue of a query's slowest node stands, which
// means that it is seldom drained, because such a queue adds no throughput. That is tracked per
// node: if nodes stall in turns, every query meets a queue although each queue drains.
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

  void RecordArrival(size_t query_count, TimePoint now);
  // `queue_delay` and `search_time` are those of a reply of `node`, as in CompletedQuery.
  void RecordNodeQueue(NodeIndex node, Duration queue_delay, Duration search_time, TimePoint now);
  void RecordCompletion(const CompletedQuery& query, size_t in_flight_count, TimePoint now);

  // Returns whether a call that has waited since `wait_start` may start. `in_flight_count` includes
  // the `unsent_count` queries whose frames it would share.
  bool HasCapacity(TimePoint wait_start, size_t in_flight_count, size_t unsent_count,
                   TimePoint now);
  // The RESOURCE_EXHAUSTED error of a shed call.
  absl::Status MakeOverloadError() const;

  // These move calls from or to the end of `calls`.
  void DeferCall(std::list<PinnedCall>& calls, TimePoint now);
  PinnedCall& ResumeNewestCall(std::list<PinnedCall>& calls);
  // Removes the calls that must be shed.
  std::list<PinnedCall> TakeExpiredCalls(TimePoint now);
  size_t GetDeferredCount() const { return deferred_calls_.size(); }
  // Requires a deferred call.
  const PinnedCall& GetNewestCall() const { return deferred_calls_.back(); }
  TimePoint GetWakeTime() const { return check_time_; }

  // Returns whether calls have been shed recently.
  bool IsOverloaded(TimePoint now) const { return now < overload_end_; }

 private:
  struct NodeQueue {
    // Rises with the time in which the node has a queue, and falls faster with the other time.
    Duration standing_time{};
    TimePoint sample_time;
  };

  void DecayCounts(TimePoint now);
  // From 0, if queries complete as fast as they arrive, to 1 in a clear overload. Requires a
  // completion.
  double GetOverloadLevel() const;
  // The target delay without an excess of arrivals.
  Duration GetToleratedDelay(const CompletedQuery& query) const;
  Duration GetTargetDelay(const CompletedQuery& query) const;

  const Duration overload_latency_;
  // Of queries, exponentially decayed until `decay_time_`. The arrivals omit those during a
  // stall, and are at least the completions.
  double arrival_count_ = 0;
  double completion_count_ = 0;
  TimePoint decay_time_;
  TimePoint completion_time_;
  // Rises with the time in which queries meet a long queue, and falls with the other time.
  Duration congested_time_{};
  // By NodeIndex.
  std::vector<NodeQueue> node_queues_;
  // The least CompletedQuery::max_deferral of recent queries. Valid until `min_deferral_end_`.
  Duration min_deferral_{};
  TimePoint min_deferral_end_;
  // Applies from `limit_start_` to `limit_end_`.
  double in_flight_limit_ = 0;
  TimePoint limit_start_;
  TimePoint limit_end_;
  // The `wait_start` of the last call that fitted the limit.
  TimePoint group_wait_start_;
  TimePoint overload_end_;
  // Oldest first.
  std::list<PinnedCall> deferred_calls_;
  // Since when calls have been deferred or shed without a break.
  TimePoint backlog_start_;
  TimePoint check_time_ = TimePoint::max();
};

}  // namespace lockstep::router
