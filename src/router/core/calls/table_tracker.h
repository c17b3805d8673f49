#pragma once

#include "router/core/dispatch/node_monitor.h"
#include "router/core/dispatch/outbox.h"

namespace lockstep::router {

// Compares the router's table with those that the nodes announce, and fetches a newer one. Not
// thread-safe.
class TableTracker {
 public:
  // The references must outlive the tracker.
  TableTracker(NodeMonitor& monitor, NodeTransport& transport, Statistics& statistics)
      : monitor_(monitor), transport_(transport), statistics_(statistics) {}

  void SetTable(cluster::TablePointer table, TimePoint now);
  // Returns whether this frame may change the result of ConfirmTable or MayBeStale.
  bool RecordFrame(NodeIndex node, TimePoint now);

  // The highest table number that the router or a node is known to have.
  uint64_t GetNewestNumber() const;
  // Returns whether a peer has answered after `since`, and none has announced a newer table. Pings
  // some peers if none has answered.
  bool ConfirmTable(TimePoint since, TimePoint now);
  // A router that has just started, or has had no frame from a peer for as long as a lease lasts,
  // may have missed tables. It then asks all peers, and this is true until they have answered or
  // failed, and the router has the newest table among them.
  bool MayBeStale(TimePoint now);
  bool IsBehind() const { return GetNewestNumber() > table_->number(); }

  // Fetches a newer table that a node has announced. While calls wait for one, asks the nodes.
  void CatchUpWithNodes(bool has_waiting_calls, TimePoint now);
  TimePoint GetWakeTime() const { return catch_up_time_; }

 private:
  void StartSurveyIfDue(TimePoint now);

  NodeMonitor& monitor_;
  NodeTransport& transport_;
  Statistics& statistics_;
  cluster::TablePointer table_;
  bool awaits_confirmation_ = false;
  TimePoint last_frame_time_;
  // The last frame of a peer, or the last survey.
  TimePoint contact_time_ = TimePoint::min();
  // When all peers were pinged, while MayBeStale is true.
  std::optional<TimePoint> survey_time_;
  TimePoint catch_up_time_ = TimePoint::max();
};

}  // namespace lockstep::router
