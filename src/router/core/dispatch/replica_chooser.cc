#include "router/core/dispatch/replica_chooser.h"

#include <algorithm>

namespace lockstep::router {
namespace {

// Keeps one outstanding sub-query from doubling the load score of a nearly idle node.
constexpr uint32_t kWorkOffset = 64;
// A local search saves both servers a frame, so it is chosen unless it is more than twice as slow.
constexpr float kLocalLoadScoreFactor = 0.5F;
// Favors a node that completes the cover over one that leaves a few shards for a further node.
constexpr float kCompletionFactor = 0.4F;
// A scattered query has several times the packets and stragglers of one that a single node answers.
constexpr float kScatterPenalty = 3;
// Spreads the load over nodes whose load scores are nearly equal.
constexpr float kLoadScoreJitter = 0.25F;
// The additional load score at the beginning of a slow start, as a multiple.
constexpr float kSlowStartPenalty = 5;
constexpr float kInfinity = std::numeric_limits<float>::infinity();

bool IsExcluded(const ChoiceConstraints& constraints, NodeIndex node, uint32_t shard) {
  return std::ranges::find(constraints.excluded_replicas, ExcludedReplica{node, shard}) !=
         constraints.excluded_replicas.end();
}

// Each step outweighs any difference in load.
float GetHealthFactor(const NodeMonitor& monitor, NodeIndex node,
                      const ChoiceConstraints& constraints, TimePoint now) {
  const NodeState& state = monitor.GetState(node);
  if (state.reachability == Reachability::kDown) return kInfinity;
  if (state.reachability == Reachability::kUp && !state.log.can_answer) return kInfinity;
  if (monitor.IsSilent(node, constraints.silence_threshold, now)) {
    const bool is_abandoned = std::ranges::count(constraints.abandoned_nodes, node) > 0;
    return constraints.allow_silent && !is_abandoned ? 1e24F : kInfinity;
  }
  if (state.reachability == Reachability::kUnknown) return 1e18F;
  if (state.log.position < constraints.log_position ||
      state.log.oldest_position > constraints.log_position) {
    return 1e15F;
  }
  if (std::ranges::count(constraints.tried_nodes, node) > 0) return 1e12F;
  return state.stopping ? 1e6F : 1;
}

}  // namespace

const ReplicaChoice& ReplicaChooser::ChooseReplicas(const VersionRoutes& version,
                                                    std::span<const uint32_t> shards,
                                                    const ChoiceConstraints& constraints,
                                                    TimePoint now) {
  Request request = {version, shards, constraints, now};
  load_scores_.resize(version.nodes.size());
  is_uncovered_.resize(version.replicas.size());
  const NodeIndex whole_node = ChooseWholeNode(request);
  request.skips_whole_nodes = whole_node != kNoNode;
  float cost = kInfinity;
  if (whole_node == kNoNode || version.replicas[0].size() > version.whole_nodes.size()) {
    // The first node of a greedy cover largely decides the others, which may be busy or down. The
    // better of two covers avoids most such cases. With one shard per node, both would be equal.
    cost = BuildCover(request, choice_);
    if (choice_.groups.size() < shards.size()) {
      const float alternative_cost = BuildCover(request, alternative_);
      if (alternative_cost < cost) std::swap(choice_, alternative_);
      cost = std::min(cost, alternative_cost);
    }
    if (whole_node == kNoNode) return choice_;
    if (choice_.groups.back().node == kNoNode) cost = kInfinity;
  }
  // Clients call a server with a partial copy only when it answers sooner than the whole ones do.
  const bool uses_local_part =
      cost < kInfinity &&
      std::ranges::count(choice_.groups, monitor_.GetLocalNode().value_or(kNoNode),
                         &ReplicaChoice::Group::node) > 0;
  if (!uses_local_part) cost *= kScatterPenalty;
  if (GetLoadScore(request, whole_node) * EstimateWork(shards.size()) <= cost) {
    choice_.groups = {{whole_node, static_cast<uint32_t>(shards.size())}};
    choice_.shards = version.nodes[whole_node].shards;
  }
  return choice_;
}

NodeIndex ReplicaChooser::ChooseWholeNode(const Request& request) {
  if (request.shards.size() < request.version.replicas.size() ||
      !request.constraints.excluded_replicas.empty() || request.version.whole_nodes.empty()) {
    return kNoNode;
  }
  const NodeIndex node =
      std::ranges::min(request.version.whole_nodes, {},
                       [&](NodeIndex candidate) { return GetLoadScore(request, candidate); });
  return GetLoadScore(request, node) < kInfinity ? node : kNoNode;
}

void ReplicaChooser::ResetCover(const Request& request, ReplicaChoice& choice) {
  choice.groups.clear();
  choice.shards.clear();
  for (const uint32_t shard : request.shards) is_uncovered_[shard] = 1;
}

// Beginning with the local node's shards shows which peer can complete the cover.
size_t ReplicaChooser::ChooseFirstPosition(const Request& request) {
  if (const std::optional<NodeIndex> local_node = monitor_.GetLocalNode();
      local_node && *local_node < request.version.nodes.size()) {
    const auto held =
        std::ranges::find_first_of(request.shards, request.version.nodes[*local_node].shards);
    if (held != request.shards.end()) return held - request.shards.begin();
  }
  return random_() % std::max<size_t>(1, request.shards.size());
}

float ReplicaChooser::BuildCover(const Request& request, ReplicaChoice& choice) {
  const std::span<const uint32_t> shards = request.shards;
  ResetCover(request, choice);
  chosen_nodes_.clear();
  size_t held_count = 0;
  size_t position = ChooseFirstPosition(request);
  for (size_t step = 0; step < shards.size(); ++step) {
    const uint32_t shard = shards[position];
    if (++position == shards.size()) position = 0;
    const NodeIndex node = is_uncovered_[shard] != 0
                               ? ChooseNode(request, shard, shards.size() - choice.shards.size())
                               : kNoNode;
    if (node == kNoNode) continue;
    chosen_nodes_.push_back(node);
    held_count += request.version.nodes[node].shards.size();
    TakeShards(request, node, choice);
  }
  // A shard that several chosen nodes hold goes to the cheapest. This costs no further sub-query,
  // and relieves a node that every query needs because it has a shard's only replica.
  if (held_count > choice.shards.size()) {
    std::ranges::sort(chosen_nodes_, {},
                      [&](NodeIndex node) { return load_scores_[node].load_score; });
    ResetCover(request, choice);
    for (const NodeIndex node : chosen_nodes_) TakeShards(request, node, choice);
  }
  return FinishCover(request, choice);
}

float ReplicaChooser::FinishCover(const Request& request, ReplicaChoice& choice) {
  float cost = 0;
  for (const ReplicaChoice::Group& group : choice.groups) {
    cost +=
        load_scores_[group.node].load_score * static_cast<float>(EstimateWork(group.shard_count));
  }
  if (choice.shards.size() < request.shards.size()) {
    choice.groups.emplace_back(kNoNode, request.shards.size() - choice.shards.size());
    for (const uint32_t shard : request.shards) {
      if (std::exchange(is_uncovered_[shard], 0) != 0) choice.shards.push_back(shard);
    }
  }
  return cost;
}

void ReplicaChooser::TakeShards(const Request& request, NodeIndex node, ReplicaChoice& choice) {
  const size_t first = choice.shards.size();
  for (const uint32_t shard : request.version.nodes[node].shards) {
    if (is_uncovered_[shard] == 0 || IsExcluded(request.constraints, node, shard)) continue;
    is_uncovered_[shard] = 0;
    choice.shards.push_back(shard);
  }
  if (choice.shards.size() > first) choice.groups.emplace_back(node, choice.shards.size() - first);
}

NodeIndex ReplicaChooser::ChooseNode(const Request& request, uint32_t shard,
                                     size_t uncovered_count) {
  NodeIndex best_node = kNoNode;
  float best_cost = kInfinity;
  for (const NodeIndex node : request.version.replicas[shard]) {
    if (IsExcluded(request.constraints, node, shard) ||
        (request.skips_whole_nodes && request.version.IsWholeOn(node))) {
      continue;
    }
    uint32_t covered_count = 0;
    for (const uint32_t held : request.version.nodes[node].shards) {
      covered_count += is_uncovered_[held];
    }
    float cost = GetLoadScore(request, node) * static_cast<float>(EstimateWork(covered_count)) /
                 static_cast<float>(std::max(1U, covered_count));
    if (covered_count == uncovered_count && !chosen_nodes_.empty()) cost *= kCompletionFactor;
    if (cost < best_cost) {
      best_node = node;
      best_cost = cost;
    }
  }
  return best_node;
}

float ReplicaChooser::GetLoadScore(const Request& request, NodeIndex node) {
  CachedLoadScore& cached = load_scores_[node];
  if (cached.score_generation != score_generation_) {
    cached = {score_generation_,
              ComputeHealthyScore(request, node) *
                  GetHealthFactor(monitor_, node, request.constraints, request.now)};
  }
  return cached.load_score;
}

float ReplicaChooser::ComputeHealthyScore(const Request& request, NodeIndex node) {
  float load_score = 1 + kLoadScoreJitter * 0x1p-31F * static_cast<float>(random_());
  const NodeState& state = monitor_.GetState(node);
  // Each peer has work of its own clients that this thread does not see, so counting the local
  // node's work would send queries away from equally busy servers.
  load_score *= node == monitor_.GetLocalNode()
                    ? kLocalLoadScoreFactor * kWorkOffset
                    : static_cast<float>(state.outstanding_work + kWorkOffset);
  const TimePoint end = std::max(state.slow_start_end, request.version.nodes[node].slow_start_end);
  if (end > request.now) {
    load_score *=
        1 + kSlowStartPenalty * ToSeconds(end - request.now) / ToSeconds(kSlowStartDuration);
  }
  return load_score * monitor_.EstimateLatency(node, request.now);
}

}  // namespace lockstep::router
