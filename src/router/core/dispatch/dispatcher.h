#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <queue>
#include <span>
#include <vector>

#include "absl/container/node_hash_map.h"
#include "router/core/dispatch/hedge_policy.h"
#include "router/core/dispatch/node_monitor.h"
#include "router/core/dispatch/outbox.h"
#include "router/core/dispatch/replica_chooser.h"
#include "router/core/options.h"
#include "router/core/queries/query.h"

namespace lockstep::router {

struct AttemptReference {
  Query* query = nullptr;
  AttemptIndex index = 0;

  Attempt& GetAttempt() const { return query->attempts[index]; }
  std::span<const uint32_t> GetShards() const { return query->attempts.GetShards(index); }
};

// Sends, hedges and cancels the sub-queries of one thread in batches. A batch is encoded once, has
// one choice of replicas, and is one frame, with one timer, for each of those nodes. See
// journal/scatter-in-batches.md. Not thread-safe.
class Dispatcher {
 public:
  // Larger batches save little more, and would concentrate a burst on one copy.
  static constexpr size_t kMaxBatchSize = 32;

  // The references must outlive the dispatcher.
  Dispatcher(const EngineOptions& options, NodeMonitor& monitor, Outbox& outbox,
             Statistics& statistics);

  // Sends the shards of open leaves, and reorders `leaves`. For a leaf that is in flight, that is a
  // hedge, which the policy may refuse. Shards without a usable replica remain in idle leaves.
  void SendLeaves(std::span<AttemptReference> leaves, TimePoint now);
  // Hedges the frames that are late. Appends the queries that it may have given idle leaves.
  void HedgeLateFrames(TimePoint now, std::vector<Query*>& hedged_queries);
  TimePoint GetWakeTime();

  // Returns false unless `reply` is for a frame in flight on `node`.
  bool RecordReply(NodeIndex node, const internal::ReplyFrame& reply, TimePoint now);
  // Returns nothing unless that sub-query is in flight.
  std::optional<AttemptReference> FindAttempt(uint64_t request_id, uint32_t query_index) const;
  // Returns the attempts in flight on `node`, in the order of their sending.
  std::vector<AttemptReference> ListAttempts(NodeIndex node) const;
  // Both make an attempt that is in flight idle.
  void FinishAttempt(Attempt& attempt, TimePoint now);
  void CancelAttempt(Attempt& attempt, TimePoint now);

  // Returns when a query with allow_partial stops waiting for `node` if that stays silent: halfway
  // from the start of its silence to the deadline, in whichever round. Otherwise TimePoint::max().
  TimePoint GetAbandonTime(const Query& query, NodeIndex node) const;
  // For NodeMonitor::IsSilent.
  Duration GetSilenceThreshold(const Query& query) const {
    return std::min(GetHedgeDelay(), query.max_hedge_delay);
  }
  // Without `node`, for a frame that crosses the network.
  Duration GetHedgeDelay(NodeIndex node = kNoNode) const;

 private:
  // A batch on one node.
  struct SentFrame {
    NodeIndex node = kNoNode;
    // By query index. The query is null once the attempt has ended.
    std::vector<AttemptReference> attempts;
    size_t open_count = 0;
    bool has_cancelled_attempt = false;
    // It no longer counts in NodeState::frame_count.
    bool is_costly = false;
    // It has ordinary searches, and its latency has not been recorded yet.
    bool is_timed = false;
    TimePoint send_time;
    TimePoint check_time = TimePoint::max();
    // From this age on it is late even before the hedge delay.
    Duration early_hedge_age = Duration::max();
    // The frames of a batch have consecutive request ids.
    uint64_t first_sibling_id = 0;
    uint32_t sibling_count = 0;
    // Of the siblings that have not answered. Null unless they are first attempts.
    std::shared_ptr<uint32_t> unanswered_count;
  };
  using Timer = std::pair<TimePoint, uint64_t>;

  bool CanShareBatch(const AttemptReference& first, const AttemptReference& other, TimePoint now);
  // Returns how many of `leaves` it has sent or refused.
  size_t SendBatch(std::span<const AttemptReference> leaves, TimePoint now);
  const ReplicaChoice& ChooseReplicas(const AttemptReference& leaf, TimePoint now);
  bool PermitsHedge(const AttemptReference& leaf, const ReplicaChoice& choice, TimePoint now);
  // Sends `request_` with the child at `child_offset` of each of `leaves`.
  SentFrame& SendFrame(std::span<const AttemptReference> leaves, uint32_t child_offset,
                       TimePoint now);
  void ScheduleCheck(uint64_t request_id, SentFrame& frame, TimePoint time);
  void ScheduleEarlyHedges(const SentFrame& answered, TimePoint now);
  void HedgeFrame(uint64_t request_id, SentFrame& frame, TimePoint now);
  void RecordLatency(SentFrame& frame, Duration latency, Duration node_time, TimePoint now);

  const EngineOptions& options_;
  NodeMonitor& monitor_;
  Outbox& outbox_;
  Statistics& statistics_;
  ReplicaChooser chooser_;
  RoundTripTracker round_trips_;
  // The time in any node after which a frame is late. A moving average.
  Duration processing_limit_{};
  // Of all nodes, averaged over longer than a burst.
  Duration usual_search_time_{};
  HedgeBudget hedge_budget_;
  uint64_t last_request_id_ = 0;
  absl::node_hash_map<uint64_t, SentFrame> frames_;
  // An entry is obsolete unless its time is the frame's check_time.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;

  // Scratch space.
  internal::RequestFrame request_;
  internal::SubQuery sub_query_;
  std::vector<AttemptReference> late_leaves_;
  // The nodes that are searching the shards of the batch being sent, and those of another leaf.
  std::vector<NodeIndex> pending_nodes_;
  std::vector<NodeIndex> other_pending_nodes_;
  std::vector<NodeIndex> abandoned_nodes_;
};

}  // namespace lockstep::router
