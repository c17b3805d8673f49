#include "router/core/dispatch/node_monitor.h"

#include <algorithm>
#include <cmath>

namespace lockstep::router {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(100);
// Checks are counted instead of time, so that a pause of the router does not count against a node.
constexpr uint32_t kMaxMissedCheckCount = 10;
constexpr float kNodeSmoothing = 1.0F / 8;
constexpr float kMeanSmoothing = 1.0F / 64;
// One straggler says little about its node.
constexpr float kMaxSampleRatio = 4;
// The mean varies by this much without a common cause.
constexpr float kMeanNoiseRatio = 2;
// The age at which an estimate is halfway back to the mean.
constexpr float kEstimateHalfLifeSeconds = 0.25F;
// A thread has only a few replies of each node during a burst.
constexpr float kRisingProcessingSmoothing = 0.5F;
constexpr float kFallingProcessingSmoothing = 0.25F;
// All threads see a queue late and at once, so a faster average would move their load to and fro.
constexpr float kQueueSmoothing = 1.0F / 32;
// The backlog of one stall says little about the node's capacity.
constexpr float kMaxQueueSampleSeconds = 0.02F;
constexpr float kQueueHalfLifeSeconds = 0.5F;

}  // namespace

std::vector<NodeIndex> NodeMonitor::SetRoutes(RoutesPointer routes, TimePoint now) {
  const RoutesPointer old_routes = std::exchange(routes_, std::move(routes));
  const size_t old_count = nodes_.size();
  nodes_.resize(routes_->nodes.size());
  if (local_address_) local_node_ = FindNodeByAddress(*routes_, *local_address_);
  std::vector<NodeIndex> moved_nodes;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    NodeState& state = nodes_[node];
    const bool is_new = node >= old_count;
    const bool has_moved =
        !is_new && old_routes->nodes[node].query_address != routes_->nodes[node].query_address;
    // A new table may announce that a node has restarted.
    const bool may_have_returned = state.reachability == Reachability::kDown &&
                                   state.ping_time == TimePoint::max() &&
                                   !routes_->nodes[node].suspect;
    if (has_moved) {
      moved_nodes.push_back(node);
      state = {.frame_count = state.frame_count};
    }
    if (!IsListed(node)) {
      SetReachability(node, Reachability::kDown, now);
    } else if (is_new || has_moved || may_have_returned) {
      SetReachability(node, Reachability::kUnknown, now);
      PingNode(node, now);
    }
  }
  return moved_nodes;
}

void NodeMonitor::RecordFrame(NodeIndex node, const internal::ReplyFrame& frame,
                              bool is_table_valid, TimePoint now) {
  NodeState& state = nodes_[node];
  SetReachability(node, Reachability::kUp, now);
  state.stopping = frame.stopping();
  state.last_frame_time = now;
  state.ping_time = TimePoint::max();
  state.missed_check_count = 0;
  // A process without an epoch names no cluster, and may have taken the address of a missing node.
  // The router could never adopt the table of another cluster.
  const bool may_be_foreign =
      frame.cluster_hash() == 0 && routes_->nodes[node].suspect && MayReachLiveNode();
  const NodeLogState log = {frame.has_log_end() && !may_be_foreign, frame.log_end().position(),
                            frame.log_end().term(), frame.oldest_log_position()};
  if (std::exchange(state.log, log) != log) ++log_revision_;
  state.table_number = may_be_foreign || !is_table_valid ? 0 : frame.table_number();
  if (state.table_number >= nodes_[newest_node_].table_number) newest_node_ = node;
}

bool NodeMonitor::MayReachLiveNode() const {
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (!routes_->nodes[node].suspect && nodes_[node].reachability != Reachability::kDown)
      return true;
  }
  return false;
}

void NodeMonitor::RecordDisconnect(NodeIndex node, TimePoint now) {
  NodeState& state = nodes_[node];
  state.ping_time = TimePoint::max();
  state.missed_check_count = 0;
  // A broken connection does not prove that the node is down; a failed second attempt does.
  const bool was_up = state.reachability == Reachability::kUp;
  SetReachability(node, was_up ? Reachability::kUnknown : Reachability::kDown, now);
  if (was_up) PingNode(node, now);
  ScheduleCheck(now);
}

void NodeMonitor::SetReachability(NodeIndex node, Reachability reachability, TimePoint now) {
  NodeState& state = nodes_[node];
  if (state.reachability == reachability) return;
  if (reachability == Reachability::kUp && state.last_frame_time != TimePoint()) {
    StartProbation(node, now);
  }
  if (reachability != Reachability::kUp) state.table_number = 0;
  state.reachability = reachability;
  ++revision_;
}

void NodeMonitor::RecordLatency(NodeIndex node, Duration latency, TimePoint now) {
  const float estimate = EstimateLatency(node, now);
  const float sample = std::min(static_cast<float>(ToSeconds(latency)), estimate * kMaxSampleRatio);
  nodes_[node].latency_seconds = estimate + (sample - estimate) * kNodeSmoothing;
  nodes_[node].latency_time = now;
  mean_latency_seconds_ += (sample - mean_latency_seconds_) * kMeanSmoothing;
  nodes_[node].sample_mean_seconds = mean_latency_seconds_;
  if (node != local_node_) remote_seconds_ += (sample - remote_seconds_) * kMeanSmoothing;
}

void NodeMonitor::RecordProcessingTime(NodeIndex node, Duration queue_time, Duration search_time,
                                       TimePoint now) {
  NodeState& state = nodes_[node];
  const auto estimate = static_cast<float>(ToSeconds(GetProcessingTime(node, now)));
  const auto sample = static_cast<float>(ToSeconds(queue_time + search_time));
  state.processing_seconds =
      std::lerp(estimate, sample,
                sample > estimate ? kRisingProcessingSmoothing : kFallingProcessingSmoothing);
  state.queue_seconds = std::lerp(
      EstimateQueueSeconds(node, now),
      std::min(static_cast<float>(ToSeconds(queue_time)), kMaxQueueSampleSeconds), kQueueSmoothing);
  state.reply_time = now;
}

Duration NodeMonitor::GetProcessingTime(NodeIndex node, TimePoint now) const {
  const NodeState& state = nodes_[node];
  // The next sample of a slow node is not due before its processing time has passed.
  const double age_seconds = ToSeconds(now - state.reply_time) - state.processing_seconds;
  return FromSeconds(state.processing_seconds *
                     std::exp2(-std::max(0.0, age_seconds) / kEstimateHalfLifeSeconds));
}

float NodeMonitor::EstimateQueueSeconds(NodeIndex node, TimePoint now) const {
  const auto age_seconds = static_cast<float>(ToSeconds(now - nodes_[node].reply_time));
  return nodes_[node].queue_seconds * kQueueHalfLifeSeconds / (kQueueHalfLifeSeconds + age_seconds);
}

void NodeMonitor::StartProbation(NodeIndex node, TimePoint now) {
  nodes_[node].slow_start_end = now + kSlowStartDuration;
}

float NodeMonitor::EstimateLatency(NodeIndex node, TimePoint now) const {
  // A minimum keeps the ratio in RecordLatency meaningful when a simulated latency is zero.
  constexpr float kMinLatencySeconds = 1e-5F;
  const NodeState& state = nodes_[node];
  const auto age = static_cast<float>(ToSeconds(now - state.latency_time));
  const float weight =
      state.latency_seconds == 0 ? 0 : kEstimateHalfLifeSeconds / (kEstimateHalfLifeSeconds + age);
  // A node that was slow when all were, as after a stall, is assumed to have recovered with them.
  const float latency_seconds =
      state.latency_seconds * std::min(1.0F, kMeanNoiseRatio * mean_latency_seconds_ /
                                                 (state.sample_mean_seconds + kMinLatencySeconds));
  return std::max(kMinLatencySeconds, std::lerp(remote_seconds_, latency_seconds, weight));
}

void NodeMonitor::PingNode(NodeIndex node, TimePoint now) {
  if (nodes_[node].ping_time != TimePoint::max() || !IsListed(node)) return;
  nodes_[node].ping_time = now;
  pings_.push_back(node);
  ScheduleCheck(now);
}

void NodeMonitor::PingSomeNodes(TimePoint now) {
  constexpr size_t kPingCount = 3;
  for (size_t step = 0; step < nodes_.size() && pings_.size() < kPingCount; ++step) {
    last_pinged_node_ = (last_pinged_node_ + 1) % nodes_.size();
    if (last_pinged_node_ == local_node_ && routes_->table->nodes_size() > 1) continue;
    if (nodes_[last_pinged_node_].reachability != Reachability::kDown) {
      PingNode(last_pinged_node_, now);
    }
  }
}

void NodeMonitor::PingAllNodes(TimePoint now) {
  for (NodeIndex node = 0; node < nodes_.size(); ++node) PingNode(node, now);
}

bool NodeMonitor::AwaitsPeerSince(TimePoint time) const {
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    const NodeState& state = nodes_[node];
    if (node != local_node_ && state.reachability != Reachability::kDown &&
        state.last_frame_time < time) {
      return true;
    }
  }
  return false;
}

void NodeMonitor::ScheduleCheck(TimePoint now) {
  check_time_ = std::min(check_time_, now + kCheckInterval);
}

void NodeMonitor::CheckNodes(TimePoint now) {
  if (now < check_time_) return;
  check_time_ = TimePoint::max();
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    NodeState& state = nodes_[node];
    if (state.reachability == Reachability::kDown) {
      PingNode(node, now);
    } else if (state.ping_time != TimePoint::max()) {
      if (++state.missed_check_count > kMaxMissedCheckCount) {
        SetReachability(node, Reachability::kDown, now);
      }
      ScheduleCheck(now);
    }
  }
}

std::optional<NodeIndex> NodeMonitor::FindNewestNode() const {
  if (nodes_.empty() || nodes_[newest_node_].reachability != Reachability::kUp) return std::nullopt;
  return newest_node_;
}

bool NodeMonitor::IsReachable(const VersionRoutes& version) const {
  const auto is_up = [&](NodeIndex node) { return nodes_[node].reachability == Reachability::kUp; };
  return std::ranges::all_of(version.replicas, [&](const std::vector<NodeIndex>& replicas) {
    return std::ranges::any_of(replicas, is_up);
  });
}

}  // namespace lockstep::router
