#pragma once

#include <functional>
#include <queue>
#include <vector>

#include "router/core/dispatch/dispatcher.h"
#include "router/core/queries/query.h"

namespace lockstep::router {

// Settles the attempt trees of queries: sends their open leaves, and handles replies, failures,
// hedge delays and deadlines. Not thread-safe.
class RoundRunner {
 public:
  // With OK, the tree is settled or a lookup has found its items. ABORTED means that the query
  // must start again, because no replica of some shard has its log position.
  using RoundHandler = std::function<void(Query&, absl::Status, TimePoint)>;

  // The references must outlive the runner.
  RoundRunner(Dispatcher& dispatcher, NodeMonitor& monitor, Statistics& statistics,
              RoundHandler on_round_end)
      : dispatcher_(dispatcher),
        monitor_(monitor),
        statistics_(statistics),
        on_round_end_(std::move(on_round_end)) {}

  // The next RunDueWork sends the query's idle leaves, in batches with those of other queries.
  void QueueQuery(Query& query);
  // Also cancels the query's timer.
  void CancelAttempts(Query& query, TimePoint now);

  // Dispatcher::RecordReply has accepted `frame`.
  void HandleReplies(const internal::ReplyFrame& frame, TimePoint now);
  void HandleDisconnect(NodeIndex node, TimePoint now);
  // Handles hedge delays and deadlines, and sends the queued queries.
  void RunDueWork(TimePoint now);
  TimePoint GetWakeTime();
  // The highest table number that the router or a node is known to have.
  void SetNewestTableNumber(uint64_t number) { newest_table_number_ = number; }

 private:
  struct Timer {
    TimePoint time;
    Query* query = nullptr;

    bool operator>(const Timer& other) const { return time > other.time; }
  };

  void AcceptReply(const AttemptReference& answered, const internal::ReplyFrame& frame,
                   const internal::SubReply& reply, TimePoint now);
  void RejectReply(const AttemptReference& failed, const internal::ReplyFrame& frame,
                   internal::SubReplyCode code, TimePoint now);
  TimePoint GetQueryWakeTime();
  void AbandonSilentNodes(Query& query, TimePoint now);
  void SendQueuedQueries(TimePoint now);
  // Handles the leaves for which no replica was found, then sets the timer or ends the round.
  void CompleteDispatch(Query& query, TimePoint now);
  absl::Status AbandonLeaf(Query& query, AttemptIndex leaf, TimePoint now);
  void SettleAttempt(Query& query, AttemptIndex index, Attempt::State state, TimePoint now);

  Dispatcher& dispatcher_;
  NodeMonitor& monitor_;
  Statistics& statistics_;
  const RoundHandler on_round_end_;
  uint64_t newest_table_number_ = 0;
  // An entry is obsolete unless its time is the query's wake_time.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  std::vector<AttemptIndex> redundant_attempts_;
  // An entry is obsolete unless the query has `is_queued`.
  std::vector<Query*> queued_queries_;
  std::vector<Query*> sent_queries_;
  std::vector<AttemptReference> leaves_;
  std::vector<NodeIndex> pending_nodes_;
};

}  // namespace lockstep::router
