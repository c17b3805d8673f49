#pragma once

#include <functional>
#include <vector>

#include "router/core/positions/position_tracker.h"
#include "router/core/queries/query.h"

namespace lockstep::router {

// Gives each query its log position, and holds those for which no position is available or meets
// the request's bounds. Not thread-safe.
class QueryPinner {
 public:
  // Called once for each PinQuery. With OK, the query has its pin.
  using PinHandler = std::function<void(Query&, absl::Status, TimePoint)>;

  // The references must outlive the pinner.
  QueryPinner(PositionTracker& tracker, const NodeMonitor& monitor, PinHandler on_pin)
      : tracker_(tracker), monitor_(monitor), on_pin_(std::move(on_pin)) {}

  // After Query::was_position_refused, the query waits until the pin or a node's report changes.
  void PinQuery(Query& query, TimePoint now);
  void RetryWaitingQueries(TimePoint now);
  // The handler is not called for the call's waiting queries.
  void RemoveQueries(const PinnedCall* call);

  TimePoint GetWakeTime() const { return waiting_queries_.empty() ? TimePoint::max() : poll_time_; }
  // The waiting queries that are not bulk work.
  size_t GetOrdinaryCount() const { return ordinary_count_; }

 private:
  // Returns whether a replica of the version is not known to be down.
  bool MayReachReplica(const VersionRoutes& version) const;

  PositionTracker& tracker_;
  const NodeMonitor& monitor_;
  const PinHandler on_pin_;
  std::vector<Query*> waiting_queries_;
  size_t ordinary_count_ = 0;
  // Of the last RetryWaitingQueries.
  uint64_t report_revision_ = 0;
  TimePoint poll_time_;
};

}  // namespace lockstep::router
