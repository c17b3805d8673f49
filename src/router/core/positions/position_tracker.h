#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "router/core/dispatch/node_monitor.h"
#include "router/core/positions/shared_pins.h"

namespace lockstep::router {

// A node lags if it lacks an entry that another node reported this long ago. This is shorter than a
// request with the default timeout waits for its `min_log_position`.
inline constexpr Duration kMaxReplicaLag = std::chrono::milliseconds(150);

// Chooses the log position of each version from the nodes' reports: the highest one that all its
// replicas, and those of the other versions in use, have applied, so that a query and its hedges
// can go to any of them. Replicas that are down or that lag do not count, unless only one of three
// or more would remain. See journal/log-pinning.md. Not thread-safe.
class PositionTracker {
 public:
  // The references must outlive the tracker.
  PositionTracker(NodeMonitor& monitor, SharedPins& shared) : monitor_(monitor), shared_(shared) {}

  void SetRoutes(RoutesPointer routes) {
    routes_ = std::move(routes);
    cached_pins_.clear();
  }
  // Call it with the end of the log that each frame reports.
  void RecordNodePosition(uint64_t position, TimePoint now);

  bool IsOnOtherLog(const internal::LogPoint& log_end) const {
    return IsForeignPoint(shared_.GetLogStatus()->history, log_end);
  }

  // Returns nothing if no replica of the version can answer. It takes constant time unless a
  // report or a pin has changed.
  std::optional<LogPin> GetPin(const VersionRoutes& version, TimePoint now);
  // From now on, no thread of the router pins a query below `pin`, in any version.
  void RecordQueryPin(const LogPin& pin, TimePoint now);
  uint64_t GetVisiblePosition() const { return shared_.GetVisiblePosition(); }
  // Returns whether the router's own log has `position`. A restore can lose that of an export.
  bool IsInLog(uint64_t position) const {
    return position <= shared_.GetLogStatus()->history.end().position();
  }
  // Returns true once the versions of `routes` are pinned at `position` or later, apart from those
  // that no replica can answer.
  bool HasReachedPosition(const Routes& routes, uint64_t position, TimePoint now);
  // From now on, no thread of the router answers below `position`.
  void RaiseVisiblePosition(uint64_t position, TimePoint now) {
    shared_.RaiseVisiblePosition(position, now);
  }
  // Returns the lowest pin among the versions of `routes` that a lagging shard holds back.
  std::optional<uint64_t> FindLaggingPin(const Routes& routes, TimePoint now);
  // Changes when a node's report or reachability does.
  uint64_t GetReportRevision() const { return monitor_.GetRevision() + monitor_.GetLogRevision(); }

 private:
  struct ChosenReport {
    internal::LogPoint end;
    // Below it, some shard has no replica that keeps the state.
    uint64_t oldest_position = 0;
  };
  struct CachedPin {
    const VersionRoutes* version = nullptr;
    std::optional<ChosenReport> report;
    // Set by GetPin, if there is a report.
    std::optional<LogPin> pin;
  };
  struct FirstReport {
    uint64_t position = 0;
    TimePoint time;
  };

  // Raises `lag_position_` to the reports that are older than kMaxReplicaLag.
  void ExpireReports(TimePoint now);
  // The result is valid until the next call.
  CachedPin& GetCachedPin(const VersionRoutes& version, TimePoint now);
  // Returns the highest entry at which the version's replicas answer, if any can.
  std::optional<ChosenReport> ChooseReport(const VersionRoutes& version, TimePoint now);

  NodeMonitor& monitor_;
  SharedPins& shared_;
  RoutesPointer routes_;
  // Of the positions above `lag_position_`, ascending.
  std::deque<FirstReport> first_reports_;
  // A node that has not reached this position lags.
  uint64_t lag_position_ = 0;
  uint64_t cached_revision_ = 0;
  // The highest position that `shared_` has had from RecordQueryPin in `cached_revision_`.
  uint64_t query_position_ = 0;
  std::vector<CachedPin> cached_pins_;
  // Scratch space of ChooseReport. By NodeIndex: null unless the node can answer.
  std::vector<const NodeState*> usable_nodes_;
  std::vector<const NodeState*> replica_reports_;
  std::vector<const NodeState*> shard_reports_;
};

}  // namespace lockstep::router
