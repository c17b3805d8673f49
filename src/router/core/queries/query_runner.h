#pragma once

#include <deque>
#include <vector>

#include "router/core/dispatch/dispatcher.h"
#include "router/core/positions/query_pinner.h"
#include "router/core/queries/merger.h"
#include "router/core/queries/query.h"
#include "router/core/queries/round_runner.h"

namespace lockstep::router {

struct QueryOutcome {
  PinnedCall* call = nullptr;
  int request_index = 0;
  // With OK, the task's response has been written.
  absl::Status status;
  StageTimes stages;
  // See QueryTrace.
  NodeIndex slowest_node = kNoNode;
  // The longest queue delay that a node reported with a reply.
  Duration queue_delay{};
  // QueryTask::is_bulk, at the end.
  bool is_bulk = false;
};

// Runs pinned queries: plans them, and starts rounds until the merged replies are complete.
// Not thread-safe.
class QueryRunner {
 public:
  // The references must outlive the runner.
  QueryRunner(const EngineOptions& options, NodeMonitor& monitor, PositionTracker& positions,
              Outbox& outbox, Statistics& statistics);

  void SetBlocklist(cluster::BlocklistPointer blocklist) { blocklist_ = std::move(blocklist); }
  // The query is sent by the next RunDueWork, unless it waits for a log position.
  void StartQuery(const QueryTask& task);
  // Ends the call's queries without outcomes, and discards its outcomes that were not yet taken.
  void AbortQueries(const PinnedCall* call, TimePoint now);
  // Returns whether a request of `call` below `request_index` runs, or has an outcome to take.
  bool HasQueryBefore(const PinnedCall* call, int request_index) const;

  void HandleFrame(NodeIndex node, const internal::ReplyFrame& frame, TimePoint now);
  // Takes the other events of the nodes.
  RoundRunner& GetRounds() { return rounds_; }

  // Plans and sends new queries, and handles hedge delays and deadlines.
  void RunDueWork(TimePoint now);
  // The core has no clock, so the owner reports how long the last planning and sending took.
  void RecordPlanDuration(Duration duration);
  std::optional<QueryOutcome> TakeOutcome();

  // The running queries that are not bulk work, and do not wait for a log position.
  size_t GetOrdinaryCount() const { return ordinary_count_ - pinner_.GetOrdinaryCount(); }
  // Returns the lowest log position of the queries that started before `time`.
  std::optional<uint64_t> FindOldestPin(TimePoint time) const;
  TimePoint GetWakeTime() { return std::min(rounds_.GetWakeTime(), pinner_.GetWakeTime()); }
  // The queries that the next RunDueWork plans and sends.
  size_t GetUnsentCount() const { return unsent_queries_.size(); }
  Duration GetHedgeDelay() const { return dispatcher_.GetHedgeDelay(); }

 private:
  // Starts the query from its request, at the position that it has just been given.
  void StartPinnedQuery(Query& query, absl::Status status, TimePoint now);
  void ScatterQuery(Query& query, TimePoint now);
  // Continues the query as bulk work.
  void DemoteQuery(Query& query);
  void ReplanQuery(Query& query, TimePoint now);
  void CompleteRound(Query& query, absl::Status status, TimePoint now);
  void CompleteLookup(Query& query, TimePoint now);
  absl::Status CompleteItemRead(Query& query);
  // Finishes the query if its response has all values.
  void FetchNextPart(Query& query, TimePoint now);
  void CompleteFetch(Query& query, TimePoint now);
  void FinishQuery(Query& query, absl::Status status, TimePoint now);
  void ReleaseQuery(Query& query, TimePoint now);

  const NodeMonitor& monitor_;
  Statistics& statistics_;
  Dispatcher dispatcher_;
  RoundRunner rounds_;
  QueryPinner pinner_;
  Merger merger_;
  cluster::BlocklistPointer blocklist_;
  // A deque, because timers and attempts point to its elements.
  std::deque<Query> queries_;
  size_t ordinary_count_ = 0;
  std::vector<Query*> free_queries_;
  std::vector<Query*> unsent_queries_;
  // The queries that were first planned since the last RecordPlanDuration.
  std::vector<Query*> planned_queries_;
  std::deque<QueryOutcome> outcomes_;
};

}  // namespace lockstep::router
