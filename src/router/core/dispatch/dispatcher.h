#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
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
};

// Sends, hedges and cancels the sub-queries of all queries of one thread. Not thread-safe.
class Dispatcher {
 public:
  // The references must outlive the dispatcher.
  Dispatcher(const EngineOptions& options, NodeMonitor& monitor, Outbox& outbox,
             Statistics& statistics);

  // Ends a run of first attempts that may share one choice of replicas. The state of the nodes must
  // not change within such a run.
  void EndSharedChoice() {
    shared_version_ = nullptr;
    chooser_.ForgetLoadScores();
  }

  // Sends the shards of an open, idle leaf, whatever the hedge budget. Returns false if none of
  // them has a usable replica and no earlier attempt for them is in flight. Shards without a
  // replica become new idle leaves.
  bool DispatchLeaf(Query& query, AttemptIndex leaf, TimePoint now);

  // Hedges an open leaf that is in flight and late, or postpones its check time.
  void HedgeLeaf(Query& query, AttemptIndex leaf, TimePoint now);
  // Called after the reply of `answered` has settled it. Once nearly all of many siblings have
  // answered, moves the check times of the others forward, and returns true.
  bool ScheduleEarlyHedges(Query& query, AttemptIndex answered, TimePoint now);

  // Returns nothing unless the request is in flight on `node`.
  std::optional<AttemptReference> FindAttempt(NodeIndex node, uint64_t request_id) const;
  // Also makes the attempt idle.
  std::optional<AttemptReference> TakeAttempt(NodeIndex node, uint64_t request_id);
  // Returns the request ids in flight on `node`, ascending.
  std::vector<uint64_t> ListRequests(NodeIndex node) const;
  // The attempt continues as bulk work, which delays no ordinary sub-query on its node.
  void DemoteAttempt(Attempt& attempt);
  void CancelAttempt(Attempt& attempt, TimePoint now);
  void RecordLatency(const Attempt& attempt, Duration network_time, TimePoint now);

  bool IsSilent(NodeIndex node, TimePoint now) const {
    return monitor_.IsSilent(node, GetHedgeDelay(), now);
  }
  // Returns when a query with allow_partial stops waiting for `node` if that stays silent: halfway
  // from the start of its silence to the deadline, in whichever round. Otherwise TimePoint::max().
  TimePoint GetAbandonTime(const Query& query, NodeIndex node) const;
  // For a sub-query that crosses the network.
  Duration GetHedgeDelay() const { return remote_delay_.GetDelay(); }

 private:
  HedgeDelay& SelectHedgeDelay(NodeIndex node) {
    return node == monitor_.GetLocalNode() ? local_delay_ : remote_delay_;
  }
  const ReplicaChoice& ChooseReplicas(const Query& query, AttemptIndex leaf, TimePoint now);
  // Returns the number of shards sent.
  size_t SplitAndSend(Query& query, AttemptIndex leaf, const ReplicaChoice& choice, TimePoint now);
  // Returns the age below which a sub-query is not worth hedging on the nodes of `choice`.
  Duration GetMinHedgeAge(NodeIndex late_node, const ReplicaChoice& choice) const;
  void SendAttempt(Query& query, AttemptIndex index, TimePoint now);

  const EngineOptions& options_;
  NodeMonitor& monitor_;
  Outbox& outbox_;
  Statistics& statistics_;
  ReplicaChooser chooser_;
  // A search in this process has no round trip, so it is late much sooner.
  HedgeDelay local_delay_;
  HedgeDelay remote_delay_;
  HedgeBudget hedge_budget_;
  const VersionRoutes* shared_version_ = nullptr;
  uint64_t shared_log_position_ = 0;
  ReplicaChoice shared_choice_;
  uint32_t shared_use_count_ = 0;
  uint64_t last_request_id_ = 0;
  absl::flat_hash_map<uint64_t, AttemptReference> in_flight_;
  // The nodes that are searching the shards of the leaf being dispatched.
  std::vector<NodeIndex> pending_nodes_;
  std::vector<NodeIndex> abandoned_nodes_;
};

}  // namespace lockstep::router
