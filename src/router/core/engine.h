#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "router/core/calls/admission_control.h"
#include "router/core/calls/bulk_window.h"
#include "router/core/calls/reply_window.h"
#include "router/core/calls/table_tracker.h"
#include "router/core/dispatch/node_monitor.h"
#include "router/core/dispatch/outbox.h"
#include "router/core/options.h"
#include "router/core/positions/position_watch.h"
#include "router/core/queries/query_runner.h"

namespace lockstep::router {

// What one engine contributes to the router's report.
struct EngineStatus {
  // No query in flight was routed by an older table.
  uint64_t drained_table_number = 0;
  // The loaded manifests whose every shard has a replica on a node that is up.
  std::vector<std::string> prepared_manifest_digests;
  bool has_reachable_node = false;

  bool operator==(const EngineStatus&) const = default;
};

// The query path of one router thread, without I/O or a clock. The owner passes in tables, calls
// and frames, and calls RunDueWork after each group of these and at GetWakeTime. Everything that
// arrived in one group is sent in batches. Not thread-safe.
class Engine {
 public:
  // `transport` must outlive the engine.
  Engine(const EngineOptions& options, NodeTransport& transport);

  // Names the node of this process, if it has one. Must precede SetRoutes.
  void SetLocalAddress(std::string query_address) {
    monitor_.SetLocalAddress(std::move(query_address));
  }
  // Each value must descend from the one before, through BuildRoutes. The owner closes the
  // connections to nodes whose address has changed, without calling HandleDisconnect.
  void SetRoutes(RoutesPointer routes, TimePoint now);

  void StartCall(SearchCall call, TimePoint now);
  // Notifies the watch, unless it has expired, once every query of the router that starts from then
  // on is answered at its position or a later one.
  void WatchPosition(std::weak_ptr<PositionWatch> watch) {
    position_watches_.push_back(std::move(watch));
  }
  void HandleFrame(NodeIndex node, const internal::ReplyFrame& frame, TimePoint now);
  void HandleDisconnect(NodeIndex node, TimePoint now);
  // Sends frames and finishes calls.
  void RunDueWork(TimePoint now);
  // Reports how long RunDueWork took. When the router is the bottleneck, that is its queue delay.
  void RecordWorkDuration(Duration duration) {
    work_duration_ = duration;
    runner_.RecordPlanDuration(duration);
  }
  // TimePoint::max() if nothing is due.
  TimePoint GetWakeTime();
  // Finishes all calls with `status`.
  void FailCalls(const absl::Status& status, TimePoint now);

  size_t GetCallCount() const {
    return running_calls_.size() + waiting_calls_.size() + admission_.GetDeferredCount() +
           reply_window_.GetWaitingCount();
  }
  Duration GetHedgeDelay() const { return runner_.GetHedgeDelay(); }
  Duration GetSubQueryLatency() const { return FromSeconds(monitor_.GetMeanLatency()); }
  Statistics TakeStatistics() { return std::exchange(statistics_, {}); }
  EngineStatus GetStatus() const;
  // Changes whenever the result of GetStatus may have changed.
  uint64_t GetStatusRevision() const { return status_revision_ + monitor_.GetRevision(); }

 private:
  enum class Wait : uint8_t { kNone, kForNewerTable, kForLoading };

  void PinCall(PinnedCall& pinned, TimePoint now);
  void StartNextQuery(PinnedCall& pinned, TimePoint now);
  void HandleOutcome(const QueryOutcome& outcome, TimePoint now);
  // Finishes a call whose queries have all succeeded, or repeats those whose responses hold an item
  // that has been blocked after their log position.
  void CompleteCall(PinnedCall& pinned, TimePoint now);
  // Fails the call with the error of its first failed request, once the earlier ones have ended.
  void FailCallIfDecided(PinnedCall& pinned, TimePoint now);
  void CheckPositionWatches(TimePoint now);
  // Tells the nodes to keep the state at which long queries, and those of a lagging version, read.
  void AnnounceOldestPin(TimePoint now);
  void UnpinCall(PinnedCall& pinned, TimePoint now);
  void FinishCall(PinnedCall& pinned, const absl::Status& status, TimePoint now);
  // Keeps the previous version from being retired if `call` asks for it: through the router's
  // report, and through some nodes' reports in case the router has no lease.
  void RecordPreviousVersionUse(const SearchCall& call, const VersionRoutes& previous,
                                TimePoint now);

  // Starts a waiting call, fails it, or leaves it waiting.
  void RouteCall(PinnedCall& pinned, TimePoint now);
  // Changes `wait` unless a newer table may resolve the error.
  absl::Status ChooseVersions(PinnedCall& pinned, Wait& wait) const;
  void RouteWaitingCalls(TimePoint now);

  absl::Status AdmitCall(PinnedCall& pinned, TimePoint now);
  bool HasCapacity(TimePoint wait_start, TimePoint now);
  // Sheds the calls that have been deferred for too long, and starts the newest that fit.
  void StartDeferredCalls(TimePoint now);
  void ShedCalls(std::list<PinnedCall> calls, const std::function<absl::Status()>& make_error,
                 TimePoint now);
  void RecordOutcome(const QueryOutcome& outcome, TimePoint now);

  const EngineOptions options_;
  Statistics statistics_;
  NodeMonitor monitor_;
  PositionTracker positions_;
  Outbox outbox_;
  QueryRunner runner_;
  TableTracker tracker_;
  AdmissionControl admission_;
  BulkWindow bulk_window_;
  ReplyWindow reply_window_;
  Duration work_duration_{};
  RoutesPointer routes_;
  std::list<PinnedCall> running_calls_;
  std::list<PinnedCall> waiting_calls_;
  TailDetector tail_detector_;
  // The earliest wait_end.
  TimePoint wait_end_ = TimePoint::max();
  // The number of running calls, by the number of their table.
  std::map<uint64_t, size_t> pinned_counts_;
  std::vector<std::weak_ptr<PositionWatch>> position_watches_;
  TimePoint watch_check_time_ = TimePoint::max();
  TimePoint pin_announcement_time_ = TimePoint::max();
  uint64_t status_revision_ = 0;
  // RecordPreviousVersionUse does nothing before this time.
  // By the activation epoch of a previous version.
  std::map<uint64_t, TimePoint> next_use_record_times_;
};

}  // namespace lockstep::router
