#pragma once

#include <cstdint>
#include <vector>

#include "common/time.h"
#include "lockstep/internal/frames.pb.h"
#include "router/core/routes.h"

namespace lockstep::router {

enum class Reachability : uint8_t {
  // A connection is being opened. The node is used only for shards that have no other replica.
  kUnknown,
  kUp,
  // The connection attempt failed, or a ping has had no answer for a second.
  kDown,
};

// From a node's last frame. See ReplyFrame.log_end.
struct NodeLogState {
  bool can_answer = false;
  uint64_t position = 0;
  uint64_t term = 0;
  uint64_t oldest_position = 0;

  bool operator==(const NodeLogState&) const = default;
};

struct NodeState {
  Reachability reachability = Reachability::kUnknown;
  bool stopping = false;
  // Those with sub-queries in flight.
  uint32_t frame_count = 0;
  // A moving average over frames; 0 before the first.
  float latency_seconds = 0;
  // The time of its last sample, and the mean of all nodes then.
  TimePoint latency_time;
  float sample_mean_seconds = 0;
  // A moving average of the queue and search times that the node's replies report.
  float processing_seconds = 0;
  // A slower one of the queue times alone.
  float queue_seconds = 0;
  // The time of their last sample.
  TimePoint reply_time;
  TimePoint slow_start_end;
  TimePoint last_frame_time;
  // The send time of the first ping since the last received frame.
  TimePoint ping_time = TimePoint::max();
  uint32_t missed_check_count = 0;
  uint64_t table_number = 0;
  NodeLogState log;
  // The end of the log when the node last lagged. Later pins have waited for the node.
  uint64_t missed_position = 0;
};

// One thread's knowledge of the nodes' health and load. Not thread-safe.
class NodeMonitor {
 public:
  const NodeState& GetState(NodeIndex node) const { return nodes_[node]; }

  // Must precede SetRoutes.
  void SetLocalAddress(std::string query_address) { local_address_ = std::move(query_address); }
  bool IsServer() const { return local_address_.has_value(); }
  // The node in the router's own process, while the table lists it.
  std::optional<NodeIndex> GetLocalNode() const { return local_node_; }
  // Resets the nodes whose address changed, and returns them.
  std::vector<NodeIndex> SetRoutes(RoutesPointer routes, TimePoint now);

  // The frame's table number counts as 0 unless `is_table_valid`.
  void RecordFrame(NodeIndex node, const internal::ReplyFrame& frame, bool is_table_valid,
                   TimePoint now);
  void RecordDisconnect(NodeIndex node, TimePoint now);
  void AddFrame(NodeIndex node) { ++nodes_[node].frame_count; }
  void RemoveFrame(NodeIndex node) { --nodes_[node].frame_count; }
  void RecordLatency(NodeIndex node, Duration latency, TimePoint now);
  void RecordProcessingTime(NodeIndex node, Duration queue_time, Duration search_time,
                            TimePoint now);
  void RecordLag(NodeIndex node, uint64_t log_end) { nodes_[node].missed_position = log_end; }
  // Reduces the node's share of new sub-queries, which then recovers over kSlowStartDuration.
  void StartProbation(NodeIndex node, TimePoint now);

  // Without new samples the estimate returns to the mean of the remote nodes, so that a node that
  // was slow is tried again.
  float EstimateLatency(NodeIndex node, TimePoint now) const;

  // The recent queue and search time of the node. It falls without new samples, because the hedges
  // that it delays may be the node's only frames.
  Duration GetProcessingTime(NodeIndex node, TimePoint now) const;

  // The node's queue time over many frames. It falls without new samples.
  float EstimateQueueSeconds(NodeIndex node, TimePoint now) const;

  // In seconds, over the last few dozen sub-queries of all nodes.
  float GetMeanLatency() const { return mean_latency_seconds_; }

  // Schedules a ping unless one is outstanding.
  void PingNode(NodeIndex node, TimePoint now);
  // Pings a few of the nodes that are not down, others in each call, and the local one only if it
  // has no peer.
  void PingSomeNodes(TimePoint now);
  void PingAllNodes(TimePoint now);
  // Returns whether a remote node that is not down has sent no frame since `time`.
  bool AwaitsPeerSince(TimePoint time) const;
  // Returns whether a ping has had no answer for `threshold`. One late reply does not make a node
  // silent; a pause or a partition does.
  bool IsSilent(NodeIndex node, Duration threshold, TimePoint now) const {
    return nodes_[node].ping_time <= now - threshold;
  }

  // Reconnects to the nodes that are down, and marks those as down that stay silent.
  void CheckNodes(TimePoint now);
  TimePoint GetCheckTime() const { return check_time_; }
  std::vector<NodeIndex> TakePings() { return std::exchange(pings_, {}); }

  // Returns the node that announced the highest table number, unless that is no longer up.
  std::optional<NodeIndex> FindNewestNode() const;
  // Returns whether every shard has a replica on a node that is up.
  bool IsReachable(const VersionRoutes& version) const;
  // Changes with the reachability of any node.
  uint64_t GetRevision() const { return revision_; }
  // Changes with the NodeLogState of any node.
  uint64_t GetLogRevision() const { return log_revision_; }

 private:
  bool IsListed(NodeIndex node) const { return !routes_->nodes[node].query_address.empty(); }
  // Returns whether a node that the table lists as live is not known to be down.
  bool MayReachLiveNode() const;
  void SetReachability(NodeIndex node, Reachability reachability, TimePoint now);
  void ScheduleCheck(TimePoint now);

  RoutesPointer routes_;
  std::optional<std::string> local_address_;
  std::optional<NodeIndex> local_node_;
  std::vector<NodeState> nodes_;
  std::vector<NodeIndex> pings_;
  float mean_latency_seconds_ = 0.001F;
  // The same without the local node.
  float remote_seconds_ = 0.001F;
  NodeIndex newest_node_ = 0;
  NodeIndex last_pinged_node_ = 0;
  TimePoint check_time_ = TimePoint::max();
  uint64_t revision_ = 0;
  uint64_t log_revision_ = 0;
};

}  // namespace lockstep::router
