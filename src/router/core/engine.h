#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "router/core/admission_control.h"
#include "router/core/node_monitor.h"
#include "router/core/options.h"
#include "router/core/outbox.h"
#include "router/core/query_runner.h"
#include "router/core/request_checks.h"
#include "router/core/search_call.h"

namespace lockstep::router {

// A call and its progress. All its requests are routed by one table.
struct PinnedCall {
  SearchCall call;
  v1::BatchSearchResponse responses;
  // Null while the call waits for a table.
  RoutesPointer routes;
  // One per request.
  std::vector<VersionChoice> choices;
  int started_count = 0;
  int finished_count = 0;
  int restart_count = 0;
  // Of the finished responses that have string ids or attributes.
  size_t response_bytes = 0;
  // While the call waits: the table number that it needs, and when it stops waiting.
  uint64_t awaited_table_number = 0;
  TimePoint wait_start;
  TimePoint wait_end;
  std::list<PinnedCall>::iterator position;
  // See call_cost.h.
  bool is_bulk = false;
  // For a bulk call: the cost of its queries in flight.
  int64_t running_cost = 0;
};

// What one engine contributes to the router's report.
struct EngineStatus {
  // No query in flight was routed by an older table.
  uint64_t drained_table_number = 0;
  // The loaded manifests whose every shard has a replica on a node that is up.
  std::vector<std::string> prepared_manifest_digests;

  bool operator==(const EngineStatus&) const = default;
};

// The query path of one router thread, without I/O or a clock. The owner passes in tables, calls
// and frames, and calls RunDueWork after each group of these and at GetWakeTime. Everything that
// arrived in one group is planned together and shares one frame per node. Not thread-safe.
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
    return running_calls_.size() + waiting_calls_.size() + deferred_calls_.size();
  }
  Duration GetHedgeDelay() const { return runner_.GetHedgeDelay(); }
  Duration GetSubQueryLatency() const { return FromSeconds(monitor_.GetMeanLatency()); }
  Statistics TakeStatistics() { return std::exchange(statistics_, {}); }
  EngineStatus GetStatus() const;
  // Changes whenever the result of GetStatus may have changed.
  uint64_t GetStatusRevision() const { return status_revision_ + monitor_.GetRevision(); }

 private:
  enum class Wait : uint8_t { kNone, kForNewerTable, kForLoading };

  // How often a call may start again on a newer table.
  static constexpr int kMaxRestartCount = 4;

  void PinCall(PinnedCall& pinned, TimePoint now);
  void StartNextQuery(PinnedCall& pinned, TimePoint now);
  void HandleOutcome(const QueryOutcome& outcome, TimePoint now);
  void UnpinCall(PinnedCall& pinned, TimePoint now);
  void FinishCall(PinnedCall& pinned, const absl::Status& status, TimePoint now);

  // In engine_routing.cc.
  // Starts a waiting call, fails it, or leaves it waiting.
  void RouteCall(PinnedCall& pinned, TimePoint now);
  // Returns whether a node has answered after `since`, and none has announced a newer table.
  bool IsTableConfirmed(TimePoint since) const;
  // Changes `wait` unless a newer table may resolve the error.
  absl::Status ChooseVersions(PinnedCall& pinned, Wait& wait) const;
  void RouteWaitingCalls(TimePoint now);
  uint64_t GetNewestTableNumber() const;
  void CatchUpWithNodes(TimePoint now);

  // In engine_admission.cc.
  absl::Status AdmitCall(PinnedCall& pinned, TimePoint now);
  bool HasCapacity(TimePoint now);
  void RouteOrDeferCall(PinnedCall& pinned, TimePoint now);
  // Makes a deferred call a waiting one.
  PinnedCall& ResumeCall(PinnedCall& pinned, TimePoint now);
  // Sheds the calls that have been deferred for too long, and starts the newest that fit.
  void StartDeferredCalls(TimePoint now);
  void RecordOutcome(const QueryOutcome& outcome, TimePoint now);

  // In engine_bulk_calls.cc.
  absl::Status AdmitBulkCall(TimePoint now) const;
  // Fills the window with the queries of the bulk calls in turn.
  void StartBulkQueries(TimePoint now);
  void AddBulkLoad(PinnedCall& pinned, int query_count, int64_t cost);
  // Finishes the calls that were cancelled, or whose deadline passed outside the window.
  void FinishAbandonedBulkCalls(TimePoint now);

  const EngineOptions options_;
  NodeTransport& transport_;
  Statistics statistics_;
  NodeMonitor monitor_;
  Outbox outbox_;
  QueryRunner runner_;
  AdmissionControl admission_;
  Duration work_duration_{};
  RoutesPointer routes_;
  std::list<PinnedCall> running_calls_;
  std::list<PinnedCall> waiting_calls_;
  // The calls for which admission control had no capacity, oldest first.
  std::list<PinnedCall> deferred_calls_;
  TimePoint deferral_check_time_ = TimePoint::max();
  TailDetector tail_detector_;
  // The earliest wait_end.
  TimePoint wait_end_ = TimePoint::max();
  // A waiting call needs the next frame from any node.
  bool awaits_confirmation_ = false;
  TimePoint last_frame_time_;
  TimePoint catch_up_time_ = TimePoint::max();
  // The number of running calls, by the number of their table.
  std::map<uint64_t, size_t> pinned_counts_;
  uint64_t status_revision_ = 0;

  // The bulk calls among `running_calls_`, in the order of their next turn.
  std::list<PinnedCall*> bulk_calls_;
  // Of the bulk queries in flight.
  int64_t bulk_cost_ = 0;
  int bulk_query_count_ = 0;
  TimePoint bulk_check_time_ = TimePoint::max();
  // When the last ordinary call arrived.
  TimePoint ordinary_call_time_ = TimePoint::min();
};

}  // namespace lockstep::router
