#pragma once

#include <deque>
#include <queue>
#include <vector>

#include "router/core/dispatcher.h"
#include "router/core/merger.h"
#include "router/core/query.h"
#include "router/core/shard_skipper.h"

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
};

// Runs pinned queries: plans them, scatters them, repairs failed attempts, and merges the replies.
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

  void HandleReplies(NodeIndex node, const internal::ReplyFrame& frame, TimePoint now);
  void HandleDisconnect(NodeIndex node, TimePoint now);
  // The highest table number that the router or a node is known to have.
  void SetNewestTableNumber(uint64_t number) { newest_table_number_ = number; }

  // Plans and sends new queries, and handles hedge delays and deadlines.
  void RunDueWork(bool is_overloaded, TimePoint now);
  // The core has no clock, so the owner reports how long the last planning and sending took.
  void RecordPlanDuration(Duration duration);
  TimePoint GetWakeTime();
  std::optional<QueryOutcome> TakeOutcome();

  size_t GetRunningCount() const { return queries_.size() - free_queries_.size(); }
  // The queries that the next RunDueWork plans and sends.
  size_t GetUnsentCount() const { return unsent_queries_.size(); }
  Duration GetHedgeDelay() const { return dispatcher_.GetHedgeDelay(); }

 private:
  struct Timer {
    TimePoint time;
    Query* query = nullptr;

    bool operator>(const Timer& other) const { return time > other.time; }
  };

  void PlanQueries(TimePoint now);
  void ScatterQuery(Query& query, TimePoint now);
  void ConcludeRound(Query& query, TimePoint now);
  void ConcludeLookup(Query& query, TimePoint now);
  void FinishQuery(Query& query, absl::Status status, TimePoint now);
  void ReleaseQuery(Query& query, TimePoint now);

  // In query_runner_attempts.cc, with HandleReplies and HandleDisconnect.
  void AcceptReply(Query& query, AttemptIndex index, const internal::SubReply& reply,
                   TimePoint now);
  void RejectReply(Query& query, AttemptIndex index, const internal::SubReply& reply,
                   TimePoint now);
  void HandleTimer(Query& query, TimePoint now);
  // Dispatches the idle leaves, then sets the timer or concludes the round.
  void RepairQuery(Query& query, TimePoint now);
  absl::Status AbandonLeaf(Query& query, AttemptIndex leaf, TimePoint now);
  void SettleAttempt(Query& query, AttemptIndex index, Attempt::State state, TimePoint now);
  void SetTimer(Query& query);
  void CancelAttempts(Query& query, TimePoint now);

  NodeMonitor& monitor_;
  Statistics& statistics_;
  Dispatcher dispatcher_;
  Merger merger_;
  ShardSkipper skipper_;
  uint64_t newest_table_number_ = 0;
  // A deque, because timers and attempts point to its elements.
  std::deque<Query> queries_;
  std::vector<Query*> free_queries_;
  std::vector<Query*> unsent_queries_;
  // The queries that were first planned since the last RecordPlanDuration.
  std::vector<Query*> planned_queries_;
  // An entry is obsolete unless its time is the query's wake_time.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  std::deque<QueryOutcome> outcomes_;
  std::vector<index::PlanRequest> plan_requests_;
  std::vector<AttemptIndex> redundant_attempts_;
};

}  // namespace lockstep::router
