#pragma once

#include <deque>
#include <vector>

#include "router/core/dispatch/dispatcher.h"
#include "router/core/queries/merger.h"
#include "router/core/queries/query.h"
#include "router/core/queries/round_runner.h"
#include "router/core/queries/shard_skipper.h"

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
  QueryRunner(const EngineOptions& options, NodeMonitor& monitor, Outbox& outbox,
              Statistics& statistics);

  // The query is sent by the next RunDueWork.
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

  // The running queries that are not bulk work.
  size_t GetOrdinaryCount() const { return ordinary_count_; }
  // The queries that the next RunDueWork plans and sends.
  size_t GetUnsentCount() const { return unsent_queries_.size(); }
  Duration GetHedgeDelay() const { return dispatcher_.GetHedgeDelay(); }

 private:
  void PlanQueries(TimePoint now);
  void ScatterQuery(Query& query, TimePoint now);
  // Continues the query as bulk work.
  void DemoteQuery(Query& query);
  void ReplanQuery(Query& query, TimePoint now);
  void ConcludeRound(Query& query, absl::Status status, TimePoint now);
  void ConcludeLookup(Query& query, TimePoint now);
  // Finishes the query if its response has all values.
  void FetchNextPart(Query& query, TimePoint now);
  void ConcludeFetch(Query& query, TimePoint now);
  void FinishQuery(Query& query, absl::Status status, TimePoint now);
  void ReleaseQuery(Query& query, TimePoint now);

  const NodeMonitor& monitor_;
  Statistics& statistics_;
  Dispatcher dispatcher_;
  RoundRunner rounds_;
  Merger merger_;
  ShardSkipper skipper_;
  // A deque, because timers and attempts point to its elements.
  std::deque<Query> queries_;
  size_t ordinary_count_ = 0;
  std::vector<Query*> free_queries_;
  std::vector<Query*> unsent_queries_;
  // The queries that were first planned since the last RecordPlanDuration.
  std::vector<Query*> planned_queries_;
  std::deque<QueryOutcome> outcomes_;
  std::vector<index::PlanRequest> plan_requests_;
};

}  // namespace lockstep::router
