#include "router/core/replica_chooser.h"

#include <algorithm>

namespace lockstep::router {
namespace {

// Costs within this ratio count as equal when nodes cover different numbers of shards. Without the
// tolerance, noise would split queries over more nodes.
constexpr float kCostTolerance = 1.5F;
// Keeps one outstanding sub-query from doubling the cost of a nearly idle node.
constexpr float kOutstandingOffset = 4;
// Spreads the load over nodes whose costs are nearly equal.
constexpr float kCostJitter = 0.25F;
// The additional cost at the beginning of a slow start.
constexpr float kSlowStartPenalty = 3;

bool IsExcluded(const ChoiceConstraints& constraints, NodeIndex node, uint32_t shard) {
  return std::ranges::find(constraints.excluded_replicas, ExcludedReplica{node, shard}) !=
         constraints.excluded_replicas.end();
}

}  // namespace

ReplicaChooser::ReplicaChooser(const EngineOptions& options, const NodeMonitor& monitor)
    : policy_(options.replica_policy),
      fan_out_(options.fan_out),
      monitor_(monitor),
      random_(options.seed) {}

const ReplicaChoice& ReplicaChooser::ChooseReplicas(const VersionRoutes& version,
                                                    std::span<const uint32_t> shards,
                                                    const ChoiceConstraints& constraints,
                                                    TimePoint now) {
  choice_.groups.clear();
  choice_.shards.clear();
  is_uncovered_.resize(version.replicas.size());
  if (fan_out_ == FanOut::kFewestNodes) {
    CoverWithFewestNodes(version, shards, constraints, now);
  } else {
    CoverWithWidestSpread(version, shards, constraints, now);
  }
  return choice_;
}

void ReplicaChooser::CoverWithFewestNodes(const VersionRoutes& version,
                                          std::span<const uint32_t> shards,
                                          const ChoiceConstraints& constraints, TimePoint now) {
  for (const uint32_t shard : shards) is_uncovered_[shard] = 1;
  // The first node takes all its shards, so each shard must be first equally often.
  size_t position = random_() % std::max<size_t>(1, shards.size());
  for (size_t step = 0; step < shards.size(); ++step) {
    const uint32_t shard = shards[position];
    if (++position == shards.size()) position = 0;
    if (is_uncovered_[shard] == 0) continue;
    const NodeIndex node = ChooseNode(version, shard, constraints, now);
    if (node == kNoNode) continue;
    ReplicaChoice::Group& group = choice_.groups.emplace_back(node);
    for (const uint32_t held : version.nodes[node].shards) {
      if (is_uncovered_[held] == 0 || IsExcluded(constraints, node, held)) continue;
      is_uncovered_[held] = 0;
      choice_.shards.push_back(held);
      ++group.shard_count;
    }
  }
  if (choice_.shards.size() == shards.size()) return;
  choice_.groups.emplace_back(kNoNode, shards.size() - choice_.shards.size());
  for (const uint32_t shard : shards) {
    if (std::exchange(is_uncovered_[shard], 0) != 0) choice_.shards.push_back(shard);
  }
}

void ReplicaChooser::CoverWithWidestSpread(const VersionRoutes& version,
                                           std::span<const uint32_t> shards,
                                           const ChoiceConstraints& constraints, TimePoint now) {
  std::vector<std::pair<NodeIndex, uint32_t>> replicas;
  replicas.reserve(shards.size());
  for (const uint32_t shard : shards) {
    replicas.emplace_back(ChooseNode(version, shard, constraints, now), shard);
  }
  std::ranges::sort(replicas);
  for (const auto& [node, shard] : replicas) {
    if (choice_.groups.empty() || choice_.groups.back().node != node) {
      choice_.groups.emplace_back(node);
    }
    ++choice_.groups.back().shard_count;
    choice_.shards.push_back(shard);
  }
}

NodeIndex ReplicaChooser::ChooseNode(const VersionRoutes& version, uint32_t shard,
                                     const ChoiceConstraints& constraints, TimePoint now) {
  candidates_.clear();
  Tier best_tier = constraints.allow_silent ? Tier::kSilent : Tier::kConnecting;
  for (const NodeIndex node : version.replicas[shard]) {
    const Tier tier = ClassifyNode(node, constraints, now);
    if (tier > best_tier || IsExcluded(constraints, node, shard)) continue;
    if (tier < best_tier) candidates_.clear();
    best_tier = tier;
    candidates_.push_back({node, ComputeCost(version.nodes[node], node, now)});
  }
  if (candidates_.empty()) return kNoNode;

  const float tolerated_cost =
      std::ranges::min(candidates_, {}, &Candidate::cost).cost * kCostTolerance;
  const auto rank_candidate = [&](const Candidate& candidate) {
    uint32_t covered_count = 0;
    for (const uint32_t held : version.nodes[candidate.node].shards) {
      covered_count += is_uncovered_[held];
    }
    return std::pair(std::max(candidate.cost, tolerated_cost) / std::max(1U, covered_count),
                     candidate.cost);
  };
  NodeIndex best_node = kNoNode;
  std::pair<float, float> best_rank;
  for (const Candidate& candidate : candidates_) {
    const std::pair<float, float> rank = rank_candidate(candidate);
    if (best_node == kNoNode || rank < best_rank) {
      best_node = candidate.node;
      best_rank = rank;
    }
  }
  return best_node;
}

ReplicaChooser::Tier ReplicaChooser::ClassifyNode(NodeIndex node,
                                                  const ChoiceConstraints& constraints,
                                                  TimePoint now) const {
  const NodeState& state = monitor_.GetState(node);
  if (state.reachability == Reachability::kDown) return Tier::kUnusable;
  if (monitor_.IsSilent(node, constraints.silence_threshold, now)) return Tier::kSilent;
  if (state.reachability == Reachability::kUnknown) return Tier::kConnecting;
  if (std::ranges::find(constraints.tried_nodes, node) != constraints.tried_nodes.end()) {
    return Tier::kTried;
  }
  return state.stopping ? Tier::kStopping : Tier::kHealthy;
}

float ReplicaChooser::ComputeCost(const NodeShards& held, NodeIndex node, TimePoint now) {
  float cost = 1 + kCostJitter * 0x1p-31F * static_cast<float>(random_());
  if (policy_ == ReplicaPolicy::kRandom) return cost;
  const NodeState& state = monitor_.GetState(node);
  cost *= static_cast<float>(state.outstanding_count) + kOutstandingOffset;
  if (const TimePoint end = std::max(state.slow_start_end, held.slow_start_end); end > now) {
    cost *= 1 + kSlowStartPenalty * ToSeconds(end - now) / ToSeconds(kSlowStartDuration);
  }
  if (policy_ == ReplicaPolicy::kLeastOutstanding) return cost;
  return cost * monitor_.EstimateLatency(node, now);
}

}  // namespace lockstep::router
