#include "router/core/dispatch/dispatcher.h"

#include <algorithm>

#include "router/core/queries/query_planning.h"
#include "router/core/queries/sub_query.h"

namespace lockstep::router {
namespace {

// The copies of one shard's search that may be in flight on responsive nodes: three replicas, and
// one of them again.
constexpr int kMaxCopyCount = 4;
// Keeps frames far below the transport's limit.
constexpr size_t kTargetFrameBytes = 1 << 20;
// A bulk sub-query on a responsive node is hedged only at this age.
constexpr Duration kBulkHedgeDelay = std::chrono::milliseconds(250);

// The frames of a batch share most causes of delay, such as the router's own network queue, so its
// replies predict the rest better than the latencies of other batches do. When one in this many is
// left, those are late after this multiple of their age. See journal/hedging.md.
constexpr uint32_t kEarlyHedgeDivisor = 8;
constexpr double kEarlyHedgeAgeFactor = 1.25;
// A frame is late after the round trip's limit and these multiples of the mean times in all nodes,
// so a slow node gets no more time than the others. Queues vary much more than searches do. See
// journal/noisy-hosts.md.
constexpr double kLateSearchFactor = 1.25;
constexpr double kLateQueueFactor = 3;
// Few frames need a second hedge, and their queries have little time left.
constexpr double kSecondHedgeDelayFactor = 0.6;
// A hedge waits for these multiples of the usual search time, and of what its target has recently
// needed beyond that, so busy replicas get few.
constexpr double kTargetSearchFactor = 1.5;
constexpr double kTargetExcessFactor = 3;
// Scheduling noise alone produces delays of this size, on any replica.
constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(2);

Duration ScaleDuration(double factor, Duration duration) {
  return FromSeconds(factor * ToSeconds(duration));
}

// The first sample replaces the initial zero.
void UpdateAverage(Duration& average, Duration sample, int sample_count) {
  average += (sample - average) / (average == Duration() ? 1 : sample_count);
}

// Leaves with different keys cannot share a frame. The key has no pointer, so that the order is the
// same in every run of a simulation.
auto GetBatchKey(const AttemptReference& leaf) {
  const Query& query = *leaf.query;
  return std::tuple(query.task.routes->table->number(),
                    query.task.version->entry->activation_epoch(), query.log_position,
                    query.log_term, query.task.is_bulk, query.IsSearch(), leaf.GetShards().front(),
                    leaf.GetShards().size());
}

// A node plans for all hits of its limit only if that limit reaches the sub-query's k. The deeper k
// of a partial answer is therefore sent only if each node returns a part of the top k.
uint32_t ChooseSubQueryK(const AttemptReference& leaf, const ReplicaChoice& choice,
                         double truncation_margin) {
  const uint32_t k = leaf.query->GetK();
  const uint32_t catalog_k = EstimateCatalogK(*leaf.query);
  if (catalog_k == k || leaf.GetAttempt().round > 0) return k;
  std::span<const uint32_t> shards = choice.shards;
  for (const auto& [node, shard_count] : choice.groups) {
    const double share = EstimateHitShare(*leaf.query->task.version, shards.first(shard_count));
    // A node searches for one more hit than its limit.
    if (node != kNoNode && ComputeLimit(k, share, truncation_margin) + 1 >= k) return k;
    shards = shards.subspan(shard_count);
  }
  return catalog_k;
}

}  // namespace

Dispatcher::Dispatcher(const EngineOptions& options, NodeMonitor& monitor, Outbox& outbox,
                       Statistics& statistics)
    : options_(options),
      monitor_(monitor),
      outbox_(outbox),
      statistics_(statistics),
      chooser_(options.seed, monitor),
      hedge_budget_(options.hedge_budget) {}

Duration Dispatcher::GetHedgeDelay(NodeIndex node) const {
  const Duration round_trip =
      node == monitor_.GetLocalNode() ? Duration() : round_trips_.GetLimit();
  return std::max(kMinHedgeDelay, round_trip + processing_limit_);
}

void Dispatcher::SendLeaves(std::span<AttemptReference> leaves, TimePoint now) {
  if (!std::ranges::is_sorted(leaves, {}, GetBatchKey)) {
    std::ranges::stable_sort(leaves, {}, GetBatchKey);
  }
  while (!leaves.empty()) {
    const AttemptReference& first = leaves.front();
    pending_nodes_.clear();
    first.query->attempts.CollectPendingNodes(first.index, pending_nodes_);
    size_t count = 1;
    while (count < leaves.size() && count < 2 * kMaxBatchSize &&
           CanShareBatch(first, leaves[count], now)) {
      ++count;
    }
    if (count > kMaxBatchSize) count /= 2;
    leaves = leaves.subspan(SendBatch(leaves.first(count), now));
  }
}

bool Dispatcher::CanShareBatch(const AttemptReference& first, const AttemptReference& other,
                               TimePoint now) {
  const Query& query = *other.query;
  other_pending_nodes_.clear();
  query.attempts.CollectPendingNodes(other.index, other_pending_nodes_);
  return GetBatchKey(first) == GetBatchKey(other) &&
         first.query->task.version == query.task.version &&
         std::ranges::equal(first.GetShards(), other.GetShards()) &&
         first.query->excluded_replicas == query.excluded_replicas &&
         pending_nodes_ == other_pending_nodes_ &&
         GetSilenceThreshold(*first.query) == GetSilenceThreshold(query) &&
         now < std::min(first.query->partial_time, query.partial_time);
}

size_t Dispatcher::SendBatch(std::span<const AttemptReference> leaves, TimePoint now) {
  const AttemptReference& first = leaves.front();
  const ReplicaChoice& choice = ChooseReplicas(first, now);
  if (choice.groups.front().node == kNoNode ||
      (first.GetAttempt().state == Attempt::State::kInFlight &&
       !PermitsHedge(first, choice, now))) {
    return leaves.size();
  }
  const bool is_first_attempt = first.index == first.query->first_attempt;
  if (is_first_attempt) hedge_budget_.RecordFirstAttempt(choice.shards.size());

  WriteBatchHeader(*first.query, request_);
  size_t size_bytes = 0;
  for (const AttemptReference& leaf : leaves) {
    WriteSubQuery(*leaf.query, leaf.index, now, sub_query_);
    if (leaf.query->IsSearch())
      sub_query_.set_k(ChooseSubQueryK(leaf, choice, options_.truncation_margin));
    std::string& encoded = *request_.add_queries();
    sub_query_.SerializeToString(&encoded);
    leaf.query->attempts.SplitLeaf(leaf.index, choice);
    size_bytes += encoded.size();
    if (size_bytes >= kTargetFrameBytes) break;
  }
  leaves = leaves.first(request_.queries_size());

  const uint32_t frame_count = choice.groups.size() - (choice.groups.back().node == kNoNode);
  const auto unanswered_count =
      is_first_attempt ? std::make_shared<uint32_t>(frame_count) : nullptr;
  for (uint32_t offset = 0; offset < frame_count; ++offset) {
    SentFrame& frame = SendFrame(leaves, offset, now);
    frame.first_sibling_id = last_request_id_ - offset;
    frame.sibling_count = frame_count;
    frame.unanswered_count = unanswered_count;
  }
  // A large request does not keep its memory.
  if (size_bytes >= kTargetFrameBytes / 4) {
    request_ = {};
    sub_query_ = {};
  }
  return leaves.size();
}

const ReplicaChoice& Dispatcher::ChooseReplicas(const AttemptReference& leaf, TimePoint now) {
  const Query& query = *leaf.query;
  abandoned_nodes_.clear();
  for (NodeIndex node = 0; now >= query.partial_time && node < query.task.version->nodes.size();
       ++node) {
    if (now >= GetAbandonTime(query, node)) abandoned_nodes_.push_back(node);
  }
  return chooser_.ChooseReplicas(*query.task.version, leaf.GetShards(),
                                 {.excluded_replicas = query.excluded_replicas,
                                  .tried_nodes = pending_nodes_,
                                  .silence_threshold = GetSilenceThreshold(query),
                                  .allow_silent = pending_nodes_.empty(),
                                  .abandoned_nodes = abandoned_nodes_,
                                  .log_position = query.log_position},
                                 now);
}

Dispatcher::SentFrame& Dispatcher::SendFrame(std::span<const AttemptReference> leaves,
                                             uint32_t child_offset, TimePoint now) {
  const auto get_child = [&](const AttemptReference& leaf) {
    return AttemptReference{leaf.query, leaf.GetAttempt().children.offset + child_offset};
  };
  const AttemptReference first = get_child(leaves.front());
  const std::span<const uint32_t> shards = first.GetShards();
  const double share = EstimateHitShare(*first.query->task.version, shards);
  const uint64_t request_id = ++last_request_id_;
  SentFrame& frame =
      frames_[request_id] = {.node = first.GetAttempt().node,
                             .open_count = leaves.size(),
                             .is_timed = first.query->IsSearch() && !first.query->task.is_bulk,
                             .send_time = now};
  request_.set_request_id(request_id);
  request_.mutable_shards()->Assign(shards.begin(), shards.end());
  request_.clear_limits();
  Duration delay = GetHedgeDelay(frame.node);
  if (!pending_nodes_.empty()) {
    frame.early_hedge_age = delay = ScaleDuration(kSecondHedgeDelayFactor, delay);
  }
  uint32_t last_k = 0;
  uint32_t limit = 0;
  frame.attempts.reserve(leaves.size());
  for (const AttemptReference& leaf : leaves) {
    Attempt& attempt = frame.attempts.emplace_back(get_child(leaf)).GetAttempt();
    attempt.state = Attempt::State::kInFlight;
    attempt.request_id = request_id;
    attempt.query_index = frame.attempts.size() - 1;
    attempt.send_time = now;
    attempt.is_hedge = !pending_nodes_.empty();
    const uint32_t k = leaf.query->GetK();
    if (std::exchange(last_k, k) != k) limit = ComputeLimit(k, share, options_.truncation_margin);
    attempt.limit = attempt.round > 0 ? k : limit;
    request_.add_limits(attempt.limit);
    delay = std::min(delay, leaf.query->max_hedge_delay);
  }
  ScheduleCheck(request_id, frame, now + delay);
  monitor_.AddFrame(frame.node);
  outbox_.SendBatch(frame.node, request_);

  statistics_.sub_query_count += leaves.size();
  statistics_.shard_count += leaves.size() * shards.size();
  if (!pending_nodes_.empty()) {
    statistics_.hedge_count += leaves.size();
    statistics_.hedged_shard_count += leaves.size() * shards.size();
  }
  return frame;
}

void Dispatcher::ScheduleCheck(uint64_t request_id, SentFrame& frame, TimePoint time) {
  if (time >= frame.check_time) return;
  frame.check_time = time;
  timers_.emplace(time, request_id);
}

TimePoint Dispatcher::GetWakeTime() {
  for (; !timers_.empty(); timers_.pop()) {
    const auto& [time, request_id] = timers_.top();
    const auto frame = frames_.find(request_id);
    if (frame != frames_.end() && frame->second.check_time == time) return time;
  }
  return TimePoint::max();
}

void Dispatcher::HedgeLateFrames(TimePoint now, std::vector<Query*>& hedged_queries) {
  while (GetWakeTime() <= now) {
    const uint64_t request_id = timers_.top().second;
    HedgeFrame(request_id, frames_.at(request_id), now);
    for (const AttemptReference& leaf : late_leaves_) hedged_queries.push_back(leaf.query);
  }
}

void Dispatcher::HedgeFrame(uint64_t request_id, SentFrame& frame, TimePoint now) {
  const Duration age = now - frame.send_time;
  const Duration frame_delay = std::min(GetHedgeDelay(frame.node), frame.early_hedge_age);
  frame.check_time = TimePoint::max();
  late_leaves_.clear();
  for (const AttemptReference& leaf : frame.attempts) {
    if (leaf.query == nullptr || !leaf.GetAttempt().IsOpenLeaf()) continue;
    const Duration delay = std::min(frame_delay, leaf.query->max_hedge_delay);
    const bool is_silent = monitor_.IsSilent(frame.node, GetSilenceThreshold(*leaf.query), now);
    if (age < delay && !is_silent) {
      ScheduleCheck(request_id, frame, frame.send_time + delay);
      continue;
    }
    ScheduleCheck(request_id, frame, now + std::max(delay / 2, age / 4));
    if (now - monitor_.GetState(frame.node).last_frame_time >= delay / 2) {
      monitor_.PingNode(frame.node, now);
    }
    if (options_.hedging != HedgingMode::kOff && now < leaf.query->task.deadline &&
        (!leaf.query->task.is_bulk || age >= kBulkHedgeDelay || is_silent)) {
      late_leaves_.push_back(leaf);
    }
  }
  SendLeaves(late_leaves_, now);
}

bool Dispatcher::PermitsHedge(const AttemptReference& leaf, const ReplicaChoice& choice,
                              TimePoint now) {
  const Attempt& attempt = leaf.GetAttempt();
  const auto is_responsive = [&](NodeIndex node) {
    return !monitor_.IsSilent(node, GetSilenceThreshold(*leaf.query), now);
  };
  if (std::ranges::count_if(pending_nodes_, is_responsive) >= kMaxCopyCount) return false;
  // Leaving a silent node is a failover, and an exhausted budget must not prevent it.
  if (!is_responsive(attempt.node)) return true;
  const Duration age = now - attempt.send_time;
  if (!hedge_budget_.PermitsHedge()) {
    ++statistics_.denied_hedge_count;
    return false;
  }
  Duration min_age{};
  // A node's search of some of its shards costs about as much as one of all.
  size_t shard_count = 0;
  for (const ReplicaChoice::Group& group : choice.groups) {
    if (group.node == kNoNode) continue;
    const Duration excess = monitor_.GetProcessingTime(group.node, now) - usual_search_time_;
    min_age = std::max(min_age, ScaleDuration(kTargetSearchFactor, usual_search_time_) +
                                    ScaleDuration(kTargetExcessFactor, excess));
    shard_count += std::max<size_t>(
        group.shard_count, leaf.query->task.version->nodes[group.node].regular_shards.size());
  }
  if (const double factor = hedge_budget_.GetDelayFactor(); factor > 1) {
    min_age = std::max(min_age, ScaleDuration(factor, GetHedgeDelay(attempt.node)));
  }
  if (age < min_age) {
    ScheduleCheck(attempt.request_id, frames_.at(attempt.request_id), attempt.send_time + min_age);
    return false;
  }
  hedge_budget_.RecordHedge(shard_count);
  return true;
}

void Dispatcher::ScheduleEarlyHedges(const SentFrame& answered, TimePoint now) {
  if (answered.unanswered_count == nullptr ||
      --*answered.unanswered_count != answered.sibling_count / kEarlyHedgeDivisor) {
    return;
  }
  const Duration age =
      std::max(kMinHedgeDelay, ScaleDuration(kEarlyHedgeAgeFactor, now - answered.send_time));
  for (uint32_t offset = 0; offset < answered.sibling_count; ++offset) {
    const auto sibling = frames_.find(answered.first_sibling_id + offset);
    if (sibling == frames_.end() || !sibling->second.is_timed) continue;
    sibling->second.early_hedge_age = age;
    ScheduleCheck(sibling->first, sibling->second, answered.send_time + age);
  }
}

TimePoint Dispatcher::GetAbandonTime(const Query& query, NodeIndex node) const {
  const TimePoint ping_time = monitor_.GetState(node).ping_time;
  if (query.partial_time == TimePoint::max() || ping_time == TimePoint::max()) {
    return TimePoint::max();
  }
  // A node is pinged when a frame has waited for about this long.
  const Duration threshold = GetSilenceThreshold(query);
  const TimePoint silence_start = ping_time - threshold;
  return std::max({query.partial_time, ping_time + threshold,
                   silence_start + (query.task.deadline - silence_start) / 2});
}

bool Dispatcher::RecordReply(NodeIndex node, const internal::ReplyFrame& reply, TimePoint now) {
  const auto found = frames_.find(reply.request_id());
  if (found == frames_.end() || found->second.node != node) return false;
  SentFrame& frame = found->second;
  // Costly sub-queries delay no others, and their latency says nothing about the node.
  if (!reply.costly_query_indexes().empty() && !std::exchange(frame.is_costly, true)) {
    monitor_.RemoveFrame(node);
  }
  if (reply.replies().empty()) frame.is_timed = false;
  if (frame.is_timed && reply.replies(0).code() == internal::SUB_REPLY_CODE_OK) {
    const Duration queue_time = std::chrono::microseconds(reply.queue_microseconds());
    const Duration search_time = std::chrono::microseconds(reply.search_microseconds());
    const Duration limit =
        ScaleDuration(kLateQueueFactor, queue_time) + ScaleDuration(kLateSearchFactor, search_time);
    UpdateAverage(processing_limit_, limit, 32);
    UpdateAverage(usual_search_time_, search_time, 1024);
    monitor_.RecordProcessingTime(node, queue_time, search_time, now);
    RecordLatency(frame, now - frame.send_time, queue_time + search_time, now);
    ScheduleEarlyHedges(frame, now);
  }
  return true;
}

void Dispatcher::RecordLatency(SentFrame& frame, Duration latency, Duration node_time,
                               TimePoint now) {
  frame.is_timed = false;
  monitor_.RecordLatency(frame.node, latency, now);
  if (frame.node == monitor_.GetLocalNode()) return;
  round_trips_.RecordRoundTrip(latency - std::min(latency, node_time), now);
}

std::optional<AttemptReference> Dispatcher::FindAttempt(uint64_t request_id,
                                                        uint32_t query_index) const {
  const auto frame = frames_.find(request_id);
  if (frame == frames_.end() || query_index >= frame->second.attempts.size() ||
      frame->second.attempts[query_index].query == nullptr) {
    return std::nullopt;
  }
  return frame->second.attempts[query_index];
}

std::vector<AttemptReference> Dispatcher::ListAttempts(NodeIndex node) const {
  std::vector<AttemptReference> attempts;
  for (const auto& [request_id, frame] : frames_) {
    if (frame.node != node) continue;
    std::ranges::copy_if(frame.attempts, std::back_inserter(attempts), &AttemptReference::query);
  }
  std::ranges::stable_sort(attempts, {},
                           [](const auto& leaf) { return leaf.GetAttempt().request_id; });
  return attempts;
}

void Dispatcher::CancelAttempt(Attempt& attempt, TimePoint now) {
  ++statistics_.cancellation_count;
  frames_.at(attempt.request_id).has_cancelled_attempt = true;
  FinishAttempt(attempt, now);
}

void Dispatcher::FinishAttempt(Attempt& attempt, TimePoint now) {
  attempt.state = Attempt::State::kIdle;
  const auto found = frames_.find(attempt.request_id);
  SentFrame& frame = found->second;
  frame.attempts[attempt.query_index].query = nullptr;
  if (--frame.open_count > 0) return;
  if (!frame.is_costly) monitor_.RemoveFrame(frame.node);
  if (frame.has_cancelled_attempt) {
    outbox_.AddCancellation(frame.node, attempt.request_id);
    // A late frame is assumed to need as long again. Without this sample, a node that always loses
    // to its hedges would never appear slow.
    if (const Duration age = now - frame.send_time;
        frame.is_timed && age >= GetHedgeDelay(frame.node)) {
      RecordLatency(frame, 2 * age, monitor_.GetProcessingTime(frame.node, now), now);
    }
  }
  frames_.erase(found);
}

}  // namespace lockstep::router
