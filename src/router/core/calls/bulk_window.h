#pragma once

#include <list>

#include "router/core/calls/pinned_call.h"

namespace lockstep::router {

// The window of queries in flight that all bulk calls of a thread share, so that their number and
// size do not affect ordinary calls. Not thread-safe.
class BulkWindow {
 public:
  // Fails with RESOURCE_EXHAUSTED if no further call may be added.
  absl::Status CheckCallCount() const;
  // The call must stay valid until RemoveCall.
  void AddCall(PinnedCall& pinned, TimePoint now);
  void RemoveCall(PinnedCall& pinned);
  // Narrows the window for a while.
  void RecordOrdinaryCall(TimePoint now) { ordinary_call_time_ = now; }

  // Returns the call whose next request must now be started, or null if none fits.
  PinnedCall* ReserveQuery(TimePoint now);
  void ReleaseQuery(PinnedCall& pinned, int request_index);

  // Returns the calls that were cancelled, or whose deadline passed outside the window, each with
  // its error.
  std::vector<std::pair<PinnedCall*, absl::Status>> ListAbandonedCalls(TimePoint now);
  TimePoint GetWakeTime() const { return check_time_; }

 private:
  void AddLoad(PinnedCall& pinned, int64_t cost);

  // In the order of their next turn.
  std::list<PinnedCall*> calls_;
  // Of the queries in flight.
  int64_t cost_ = 0;
  TimePoint check_time_ = TimePoint::max();
  TimePoint ordinary_call_time_ = TimePoint::min();
};

}  // namespace lockstep::router
