#include "router/core/dispatcher.h"

#include <algorithm>

#include "router/core/relay_groups.h"
#include "router/core/sub_query.h"

namespace lockstep::router {
namespace {

// The copies of one shard's search that may be in flight on responsive nodes: three replicas, and
// one of them again.
constexpr int kMaxCopyCount = 4;
// A bulk sub-query on a responsive node is hedged only at this age.
constexpr Duration kBulkHedgeDelay = std::chrono::milliseconds(250);

size_t EstimateSubQueryBytes(const Query& query) {
  constexpr size_t kFixedBytes = 128;
  const v1::SearchRequest& request = *query.task.request;
  return kFixedBytes + query.task.vector.size_bytes() + query.plan.bytes.size() +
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
      chooser_(options, monitor),
      local_delay_(options.hedge_quantile),
      remote_delay_(options.hedge_quantile),
      hedge_budget_(options.hedge_budget) {}

bool Dispatcher::DispatchLeaf(Query& query, AttemptIndex leaf, TimePoint now) {
  pending_nodes_.clear();
  query.attempts.CollectPendingNodes(leaf, pending_nodes_);
  const size_t shard_count = SplitAndSend(query, leaf, now);
  if (leaf == query.first_attempt) hedge_budget_.RecordFirstAttempt(shard_count);
  return shard_count > 0 || !pending_nodes_.empty();
}

void Dispatcher::HedgeLeaf(Query& query, AttemptIndex leaf, TimePoint now) {
  Attempt& attempt = query.attempts[leaf];
  const Duration age = now - attempt.send_time;
  const Duration delay = SelectHedgeDelay(attempt.node).GetDelay();
  const bool is_tie = options_.hedging == HedgingMode::kTied && !attempt.is_hedge;
  if (age < delay && !is_tie && !IsSilent(attempt.node, now)) {
    attempt.check_time = attempt.send_time + delay;
    return;
  }
  attempt.check_time = now + std::max(delay, age / 4);
  if (!is_tie && now - monitor_.GetState(attempt.node).last_frame_time >= delay / 2) {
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
  const bool is_charged = !is_tie && !IsSilent(attempt.node, now);
  if (is_charged && !hedge_budget_.PermitsHedge(age >= 2 * delay, is_overloaded_)) {
    ++statistics_.denied_hedge_count;
    return;
  }
  const size_t shard_count = SplitAndSend(query, leaf, now);
  if (is_charged) hedge_budget_.RecordHedge(shard_count);
}

const ReplicaChoice& Dispatcher::ChooseReplicas(const Query& query, AttemptIndex leaf,
                                                TimePoint now) {
  const ChoiceConstraints constraints = {
      .excluded_replicas = query.excluded_replicas,
      .tried_nodes = pending_nodes_,
      .silence_threshold = GetHedgeDelay(),
      .allow_silent = pending_nodes_.empty() && now < query.partial_time,
      .is_overloaded = is_overloaded_};
  const auto choose_anew = [&]() -> const ReplicaChoice& {
    return chooser_.ChooseReplicas(*query.task.version, query.attempts.GetShards(leaf), constraints,
                                   now);
  };
  if (leaf != AttemptTree::kRoot || !constraints.allow_silent || !query.excluded_replicas.empty()) {
    return choose_anew();
  }
  if (shared_version_ != query.task.version || shared_use_count_ == options_.shared_choice_count) {
    shared_choice_ = choose_anew();
    shared_version_ = query.task.version;
    shared_use_count_ = 0;
  }
  ++shared_use_count_;
  return shared_choice_;
}

size_t Dispatcher::SplitAndSend(Query& query, AttemptIndex leaf, TimePoint now) {
  const ReplicaChoice& choice = ChooseReplicas(query, leaf, now);
  if (std::ranges::all_of(choice.groups, [](const auto& group) { return group.node == kNoNode; })) {
    Attempt& attempt = query.attempts[leaf];
    attempt.check_time = now + std::max(GetHedgeDelay(), (now - query.task.start_time) / 4);
    return 0;
  }

  size_t shard_count = 0;
  const bool is_relayed = options_.fan_out == FanOut::kTwoLevels && leaf == query.first_attempt &&
                          GroupForRelays(query, choice, relay_choice_);
  const Slice children = query.attempts.SplitLeaf(leaf, is_relayed ? relay_choice_ : choice);
  for (AttemptIndex child = children.offset; child < children.offset + children.count; ++child) {
    if (query.attempts[child].node == kNoNode) continue;
    query.attempts[child].is_hedge = !pending_nodes_.empty();
    query.attempts[child].is_relayed = is_relayed;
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
  const bool needs_tie = options_.hedging == HedgingMode::kTied && !attempt.is_hedge;
  attempt.check_time = needs_tie ? now : now + SelectHedgeDelay(attempt.node).GetDelay();
  in_flight_.emplace(attempt.request_id, AttemptReference{&query, index});
  monitor_.RecordSend(attempt.node, attempt.shards.count);
  WriteSubQuery(query, index, options_.truncation_margin, now,
                outbox_.AddSubQuery(attempt.node, EstimateSubQueryBytes(query)));

  ++statistics_.sub_query_count;
  statistics_.shard_count += attempt.shards.count;
  if (attempt.is_hedge) {
    ++statistics_.hedge_count;
    statistics_.hedged_shard_count += attempt.shards.count;
  }
}

std::optional<AttemptReference> Dispatcher::TakeAttempt(NodeIndex node, uint64_t request_id) {
  const auto found = in_flight_.find(request_id);
  if (found == in_flight_.end()) return std::nullopt;
  const AttemptReference reference = found->second;
  Attempt& attempt = reference.query->attempts[reference.index];
  if (attempt.node != node) return std::nullopt;
  in_flight_.erase(found);
  attempt.state = Attempt::State::kIdle;
  monitor_.RecordCompletion(node, attempt.shards.count);
  return reference;
}

std::vector<uint64_t> Dispatcher::ListRequests(NodeIndex node) const {
  std::vector<uint64_t> request_ids;
  if (monitor_.GetState(node).outstanding_work == 0) return request_ids;
  for (const auto& [request_id, reference] : in_flight_) {
    if (reference.query->attempts[reference.index].node == node) request_ids.push_back(request_id);
  }
  std::ranges::sort(request_ids);
  return request_ids;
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
