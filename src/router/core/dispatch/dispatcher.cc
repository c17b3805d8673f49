#include "router/core/dispatch/dispatcher.h"

#include <algorithm>

#include "router/core/queries/sub_query.h"

namespace lockstep::router {
namespace {

// The copies of one shard's search that may be in flight on responsive nodes: three replicas, and
// one of them again.
constexpr int kMaxCopyCount = 4;
// Up to this many queries of one group go to the same nodes, and so share frames.
constexpr uint32_t kMaxSharedChoiceCount = 32;
// A bulk sub-query on a responsive node is hedged only at this age.
constexpr Duration kBulkHedgeDelay = std::chrono::milliseconds(250);

// A query's sub-queries share most causes of delay, such as the router's own network queue, so its
// replies predict the rest better than the latencies of other queries do. When one in this many is
// left, those are late after this multiple of their age. See journal/hedging.md.
constexpr uint32_t kEarlyHedgeDivisor = 8;
constexpr double kEarlyHedgeAgeFactor = 1.25;
constexpr Duration kMinEarlyHedgeAge = std::chrono::milliseconds(2);

size_t EstimateSubQueryBytes(const Query& query) {
  constexpr size_t kFixedBytes = 128;
  const v1::SearchRequest& request = *query.task.request;
  return kFixedBytes + query.task.vector.size_bytes() +
         query.exclude_ids.size() * sizeof(uint64_t) +
         (request.has_filter() ? request.filter().ByteSizeLong() : 0);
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

bool Dispatcher::DispatchLeaf(Query& query, AttemptIndex leaf, TimePoint now) {
  pending_nodes_.clear();
  query.attempts.CollectPendingNodes(leaf, pending_nodes_);
  const size_t shard_count = SplitAndSend(query, leaf, ChooseReplicas(query, leaf, now), now);
  if (leaf == query.first_attempt) hedge_budget_.RecordFirstAttempt(shard_count);
  return shard_count > 0 || !pending_nodes_.empty();
}

void Dispatcher::HedgeLeaf(Query& query, AttemptIndex leaf, TimePoint now) {
  Attempt& attempt = query.attempts[leaf];
  const Duration age = now - attempt.send_time;
  const Duration delay = SelectHedgeDelay(attempt.node).GetDelay();
  const bool is_early = age < delay && !IsSilent(attempt.node, now);
  attempt.check_time = is_early ? attempt.send_time + delay : now + std::max(delay, age / 4);
  if (is_early && now < attempt.early_hedge_time) {
    attempt.check_time = std::min(attempt.check_time, attempt.early_hedge_time);
    return;
  }
  if (is_early && !hedge_budget_.PermitsEarlyHedge()) return;
  if (!is_early && now - monitor_.GetState(attempt.node).last_frame_time >= delay / 2) {
    monitor_.PingNode(attempt.node, now);
  }
  if (options_.hedging == HedgingMode::kOff) return;
  if (attempt.is_bulk && age < kBulkHedgeDelay && !IsSilent(attempt.node, now)) return;

  pending_nodes_.clear();
  query.attempts.CollectPendingNodes(leaf, pending_nodes_);
  const auto copy_count =
      std::ranges::count_if(pending_nodes_, [&](NodeIndex node) { return !IsSilent(node, now); });
  if (copy_count >= kMaxCopyCount) return;
  // Leaving a silent node is a failover, and an exhausted budget must not prevent it.
  const bool is_charged = !IsSilent(attempt.node, now);
  if (is_charged && !hedge_budget_.PermitsHedge(age >= 2 * delay)) {
    ++statistics_.denied_hedge_count;
    return;
  }
  const ReplicaChoice& choice = ChooseReplicas(query, leaf, now);
  if (const Duration min_age = GetMinHedgeAge(attempt.node, choice); is_charged && age < min_age) {
    attempt.check_time = std::min(attempt.check_time, attempt.send_time + min_age);
    return;
  }
  const size_t shard_count = SplitAndSend(query, leaf, choice, now);
  if (is_charged) hedge_budget_.RecordHedge(shard_count);
}

// The replicas of a hot shard are all slower than the other nodes, and hedges among them would
// lengthen their queues. Nor is a sub-query late while its node takes as long for all others. The
// margin is that of HedgeDelay::GetDelay.
Duration Dispatcher::GetMinHedgeAge(NodeIndex late_node, const ReplicaChoice& choice) const {
  float seconds = monitor_.GetState(late_node).processing_seconds;
  for (const ReplicaChoice::Group& group : choice.groups) {
    if (group.node != kNoNode)
      seconds = std::max(seconds, monitor_.GetState(group.node).processing_seconds);
  }
  return FromSeconds(2 * seconds);
}

bool Dispatcher::ScheduleEarlyHedges(Query& query, AttemptIndex answered, TimePoint now) {
  if (options_.hedging != HedgingMode::kAdaptive || query.task.is_bulk ||
      query.attempts[answered].parent != query.first_attempt) {
    return false;
  }
  const Attempt& parent = query.attempts[query.first_attempt];
  if (parent.is_settled ||
      parent.unsettled_child_count > parent.children.count / kEarlyHedgeDivisor)
    return false;
  bool has_scheduled = false;
  for (uint32_t offset = 0; offset < parent.children.count; ++offset) {
    Attempt& sibling = query.attempts[parent.children.offset + offset];
    if (!sibling.IsOpenLeaf() || sibling.early_hedge_time != TimePoint::max()) continue;
    const Duration late_age =
        FromSeconds(kEarlyHedgeAgeFactor * ToSeconds(now - sibling.send_time));
    sibling.early_hedge_time = sibling.send_time + std::max(kMinEarlyHedgeAge, late_age);
    sibling.check_time = std::min(sibling.check_time, sibling.early_hedge_time);
    has_scheduled = true;
  }
  return has_scheduled;
}

TimePoint Dispatcher::GetAbandonTime(const Query& query, NodeIndex node) const {
  const TimePoint ping_time = monitor_.GetState(node).ping_time;
  if (query.partial_time == TimePoint::max() || ping_time == TimePoint::max()) {
    return TimePoint::max();
  }
  // A node is pinged when a sub-query has waited for the hedge delay.
  const TimePoint silence_start = ping_time - GetHedgeDelay();
  return std::max({query.partial_time, ping_time + GetHedgeDelay(),
                   silence_start + (query.task.deadline - silence_start) / 2});
}

const ReplicaChoice& Dispatcher::ChooseReplicas(const Query& query, AttemptIndex leaf,
                                                TimePoint now) {
  abandoned_nodes_.clear();
  for (NodeIndex node = 0; now >= query.partial_time && node < query.task.version->nodes.size();
       ++node) {
    if (now >= GetAbandonTime(query, node)) abandoned_nodes_.push_back(node);
  }
  const ChoiceConstraints constraints = {.excluded_replicas = query.excluded_replicas,
                                         .tried_nodes = pending_nodes_,
                                         .silence_threshold = GetHedgeDelay(),
                                         .allow_silent = pending_nodes_.empty(),
                                         .abandoned_nodes = abandoned_nodes_,
                                         .log_position = query.log_position};
  const auto choose_anew = [&]() -> const ReplicaChoice& {
    return chooser_.ChooseReplicas(*query.task.version, query.attempts.GetShards(leaf), constraints,
                                   now);
  };
  if (leaf != query.first_attempt || query.attempts[leaf].round > 0 || !constraints.allow_silent ||
      !abandoned_nodes_.empty() || !query.excluded_replicas.empty()) {
    EndSharedChoice();
    return choose_anew();
  }
  if (shared_version_ != query.task.version || shared_log_position_ != query.log_position ||
      shared_use_count_ == kMaxSharedChoiceCount) {
    EndSharedChoice();
    shared_choice_.groups.clear();
    shared_version_ = query.task.version;
    shared_log_position_ = query.log_position;
    shared_use_count_ = 0;
  }
  ++shared_use_count_;
  // Queries for different shards share the load scores, and so the node of each common shard.
  if (leaf != AttemptTree::kRoot) return choose_anew();
  if (shared_choice_.groups.empty()) shared_choice_ = choose_anew();
  return shared_choice_;
}

size_t Dispatcher::SplitAndSend(Query& query, AttemptIndex leaf, const ReplicaChoice& choice,
                                TimePoint now) {
  if (std::ranges::all_of(choice.groups, [](const auto& group) { return group.node == kNoNode; })) {
    Attempt& attempt = query.attempts[leaf];
    attempt.check_time = now + std::max(GetHedgeDelay(), (now - query.task.start_time) / 4);
    return 0;
  }

  size_t shard_count = 0;
  const Slice children = query.attempts.SplitLeaf(leaf, choice);
  for (AttemptIndex child = children.offset; child < children.offset + children.count; ++child) {
    if (query.attempts[child].node == kNoNode) continue;
    query.attempts[child].is_hedge = !pending_nodes_.empty();
    SendAttempt(query, child, now);
    shard_count += query.attempts[child].shards.count;
  }
  return shard_count;
}

void Dispatcher::SendAttempt(Query& query, AttemptIndex index, TimePoint now) {
  Attempt& attempt = query.attempts[index];
  attempt.state = Attempt::State::kInFlight;
  attempt.request_id = ++last_request_id_;
  attempt.send_time = now;
  attempt.is_bulk = query.task.is_bulk;
  attempt.check_time = now + SelectHedgeDelay(attempt.node).GetDelay();
  in_flight_.emplace(attempt.request_id, AttemptReference{&query, index});
  attempt.work = EstimateWork(attempt.shards.count);
  monitor_.AddWork(attempt.node, attempt.work);
  WriteSubQuery(query, index, options_.truncation_margin, now,
                outbox_.AddSubQuery(attempt.node, EstimateSubQueryBytes(query)));

  ++statistics_.sub_query_count;
  statistics_.shard_count += attempt.shards.count;
  if (attempt.is_hedge) {
    ++statistics_.hedge_count;
    statistics_.hedged_shard_count += attempt.shards.count;
  }
}

std::optional<AttemptReference> Dispatcher::FindAttempt(NodeIndex node, uint64_t request_id) const {
  const auto found = in_flight_.find(request_id);
  if (found == in_flight_.end() ||
      found->second.query->attempts[found->second.index].node != node) {
    return std::nullopt;
  }
  return found->second;
}

std::optional<AttemptReference> Dispatcher::TakeAttempt(NodeIndex node, uint64_t request_id) {
  const std::optional<AttemptReference> reference = FindAttempt(node, request_id);
  if (!reference) return std::nullopt;
  in_flight_.erase(request_id);
  Attempt& attempt = reference->query->attempts[reference->index];
  attempt.state = Attempt::State::kIdle;
  monitor_.RemoveWork(node, std::exchange(attempt.work, 0));
  return reference;
}

std::vector<uint64_t> Dispatcher::ListRequests(NodeIndex node) const {
  std::vector<uint64_t> request_ids;
  for (const auto& [request_id, reference] : in_flight_) {
    if (reference.query->attempts[reference.index].node == node) request_ids.push_back(request_id);
  }
  std::ranges::sort(request_ids);
  return request_ids;
}

void Dispatcher::DemoteAttempt(Attempt& attempt) {
  attempt.is_bulk = true;
  if (attempt.work > 0) monitor_.RemoveWork(attempt.node, std::exchange(attempt.work, 0));
}

void Dispatcher::CancelAttempt(Attempt& attempt, TimePoint now) {
  TakeAttempt(attempt.node, attempt.request_id);
  outbox_.AddCancellation(attempt.node, attempt.request_id);
  ++statistics_.cancellation_count;
  // The age of a late attempt is a lower bound of its latency. Without it, a node that always
  // loses to its hedges would never appear slow.
  if (now - attempt.send_time >= SelectHedgeDelay(attempt.node).GetDelay()) {
    RecordLatency(attempt, /*network_time=*/{}, now);
  }
}

void Dispatcher::RecordLatency(const Attempt& attempt, Duration network_time, TimePoint now) {
  if (attempt.is_bulk) return;
  monitor_.RecordLatency(attempt.node, now - attempt.send_time, now);
  SelectHedgeDelay(attempt.node).RecordLatency(now - attempt.send_time, network_time, now);
}

}  // namespace lockstep::router
