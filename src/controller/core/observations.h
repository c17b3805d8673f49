#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "controller/core/snapshot.h"

namespace lockstep::controller {

// Since when conditions have held, by the leader's monotonic clock. A new leader starts every
// timer again, which can only delay an action. Not thread-safe.
class Observations {
 public:
  void RecordSnapshot(const Snapshot& snapshot);
  void RecordLatencies(const Snapshot& snapshot, Duration slow_p99);

  // Returns zero for a live node.
  Duration GetAbsence(const std::string& node_name, TimePoint now) const;
  // Returns how long ago the leader first saw a table with this number or a higher one.
  Duration GetTableAge(uint64_t table_number, TimePoint now) const;
  // Returns the table's index of the node that has been the only one with unfinished loads for so
  // long that no wave waits for it.
  std::optional<NodeIndex> FindLaggingNode(const internal::RoutingTable& table,
                                           TimePoint now) const;
  // The routers' total rate on previous versions. It falls gradually, so a pause changes little.
  double GetFallbackQps() const { return fallback_qps_; }
  // Returns whether, within `period`, a shard of the alias's previous version had only replicas
  // that were loading. Routers are then not ready, so its clients may have been unable to ask.
  bool WasPreviousVersionLoading(const std::string& alias, Duration period, TimePoint now) const {
    const auto found = previous_loading_times_.find(alias);
    return found != previous_loading_times_.end() && now - found->second < period;
  }
  // Returns whether a replica of the segment has failed, and none has been warm since.
  bool HasFailedSegment(const std::string& digest) const {
    return failed_digests_.contains(digest);
  }
  // Returns for how long nodes have reported a shortage of memory for changes, and no new one. Zero
  // without a shortage.
  Duration GetShortageAge(TimePoint now) const {
    return required_live_bytes_.empty() ? Duration() : now - shortage_time_;
  }
  // Returns the live nodes that have long lacked an entry of the log.
  std::vector<std::string> ListStaleNodes(TimePoint now) const;
  // Returns a lower bound of VectorRemovals.count of `space` at `position`, or nothing if no recent
  // snapshot gives one.
  std::optional<uint64_t> FindVectorRemovalCount(const std::string& space, uint64_t position) const;
  // Returns the routers whose p99 has long been above `slow_p99`.
  std::vector<std::string> ListSlowRouters(TimePoint now) const;
  // Returns the router whose recent shutdown has left only one, or an empty string.
  std::string FindStoppedRouter(TimePoint now) const;
  // The last reports of the routers that have lost their lease without announcing their shutdown,
  // until the table lists them.
  const decltype(Reports::routers)& GetLostRouters() const { return lost_routers_; }

 private:
  // The end of the log at `time`, which a node has not reported yet.
  struct AwaitedPosition {
    uint64_t position = 0;
    TimePoint time;
  };

  void RecordLoadingNodes(const Snapshot& snapshot);
  void RecordLogPositions(const Snapshot& snapshot);
  void RecordFailedSegments(const Snapshot& snapshot);
  void RecordShortages(const Snapshot& snapshot);
  void RecordLostRouters(const Snapshot& snapshot);

  std::map<std::string, TimePoint> absent_since_;
  std::map<uint64_t, TimePoint> table_times_;
  TimePoint snapshot_time_;
  double fallback_qps_ = 0;
  // By alias.
  std::map<std::string, TimePoint> previous_loading_times_;
  std::vector<std::string> loading_names_;
  // When `loading_names_` last changed.
  TimePoint lag_start_;
  std::map<std::string, AwaitedPosition> awaited_positions_;
  // By space: each recent value with the time at which it was first seen, oldest first.
  std::map<std::string, std::deque<std::pair<TimePoint, internal::VectorRemovals>>>
      vector_removals_;
  // NodeReport.required_live_bytes at the start of each node's shortage, and the latest start.
  std::map<std::string, uint64_t> required_live_bytes_;
  TimePoint shortage_time_;
  std::set<std::string> failed_digests_;
  std::map<std::string, TimePoint> slow_since_;
  std::string stopped_router_;
  TimePoint router_stop_time_;
  decltype(Reports::routers) routers_;
  decltype(Reports::routers) lost_routers_;
};

}  // namespace lockstep::controller
