#include "router/core/dispatch/replica_chooser.h"

#include <algorithm>

namespace lockstep::router {
namespace {

// Keeps one frame in flight from doubling the load score of a nearly idle node.
constexpr float kFrameCountOffset = 2;
// Of those that begin with a replica of one shard.
constexpr size_t kMaxCoverCount = 4;
constexpr float kOtherZonePenalty = 4;
// A local search saves both servers a frame, so it is chosen unless it is more than twice as slow.
constexpr float kLocalLoadScoreFactor = 0.5F;
// Spreads the load over nodes whose load scores are nearly equal.
constexpr float kLoadScoreJitter = 0.25F;
// A node with few shards has this share of the work of the node with the most. If all nodes cost
// the same, a whole copy would be saturated before the parts of another got any load.
constexpr float kFixedWorkShare = 0.25F;
// Each multiple of this in a node's lasting queue adds its load score once more. The latency alone
// includes the round trip, so it moves load only when the queue is already as long as that.
constexpr float kQueueUnitSeconds = 0.001F;
// The additional load score at the beginning of a slow start, as a multiple.
constexpr float kSlowStartPenalty = 5;
// Above any load, and far below the factors of GetHealthFactor for a node that does not answer.
constexpr float kMaxHealthyScore = 1e5F;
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
  // Another thread may have raised the pin from newer reports, which this one has not seen.
  if (state.log.position < std::min(constraints.log_position, state.missed_position) ||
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
  const Request request = {version, shards, constraints, now};
  ++score_generation_;
  load_scores_.resize(version.nodes.size());
  is_uncovered_.resize(version.replicas.size());
  has_crossing_cuts_ = false;
  float cost = BuildCover(request, kNoNode, choice_);
  // Where the nodes' cuts are equal or nested, each part of the catalog now has its best replica.
  if (!has_crossing_cuts_) return choice_;
  // Otherwise a copy is a zone, and each replica of any shard leads to one.
  const uint32_t shard = shards[random_() % shards.size()];
  first_nodes_ = version.replicas[shard];
  std::erase_if(first_nodes_, [&](NodeIndex node) {
    return IsExcluded(constraints, node, shard) || GetLoadScore(request, node) == kInfinity;
  });
  std::ranges::sort(first_nodes_, {}, [&](NodeIndex node) {
    return load_scores_[node].load_score / static_cast<float>(version.nodes[node].shards.size());
  });
  first_nodes_.resize(std::min(first_nodes_.size(), kMaxCoverCount));
  for (const NodeIndex node : first_nodes_) {
    if (const float other_cost = BuildCover(request, node, alternative_); other_cost < cost) {
      cost = other_cost;
      std::swap(choice_, alternative_);
    }
  }
  return choice_;
}

void ReplicaChooser::ResetCover(const Request& request, ReplicaChoice& choice) {
  choice.groups.clear();
  choice.shards.clear();
  for (const uint32_t shard : request.shards) is_uncovered_[shard] = 1;
}

float ReplicaChooser::BuildCover(const Request& request, NodeIndex first_node,
                                 ReplicaChoice& choice) {
  ResetCover(request, choice);
  chosen_holdings_.clear();
  size_t held_count = 0;
  const auto take_holding = [&](const Holding& holding) {
    if (holding.node == kNoNode) return;
    chosen_holdings_.push_back(holding);
    held_count += holding.shards.size();
    TakeShards(request, holding, choice);
  };
  if (first_node != kNoNode) {
    take_holding({.node = first_node, .shards = request.version.nodes[first_node].regular_shards});
  }
  // A node competes with the other replicas of the first shard that it could take, so the order
  // varies. Shards without a choice come last, or their node would take its other shards too.
  const auto start = request.shards.begin() + random_() % request.shards.size();
  for (const bool requires_choice : {true, false}) {
    for (const auto part :
         {std::span(start, request.shards.end()), std::span(request.shards.begin(), start)}) {
      for (const uint32_t shard : part) {
        if (is_uncovered_[shard] != 0 && (!requires_choice || HasChoice(request, shard)))
          take_holding(ChooseHolding(request, shard, first_node));
      }
    }
  }
  // A shard that several chosen nodes hold goes to the cheapest. This costs no further frame, and
  // relieves a node that every query needs because it has a shard's only replica.
  if (held_count > choice.shards.size()) {
    std::ranges::sort(chosen_holdings_, {}, [&](const Holding& holding) {
      return std::pair(holding.is_auxiliary, load_scores_[holding.node].load_score);
    });
    ResetCover(request, choice);
    for (const Holding& holding : chosen_holdings_) TakeShards(request, holding, choice);
  }
  float cost = 0;
  float max_score = 0;
  for (const ReplicaChoice::Group& group : choice.groups) {
    cost += load_scores_[group.node].load_score;
    max_score = std::max(max_score, load_scores_[group.node].load_score);
  }
  // A batch waits for its slowest node, which idle ones cannot make up for.
  cost += max_score * static_cast<float>(choice.groups.size());
  if (choice.shards.size() < request.shards.size()) {
    choice.groups.emplace_back(kNoNode, request.shards.size() - choice.shards.size());
    for (const uint32_t shard : request.shards) {
      if (std::exchange(is_uncovered_[shard], 0) != 0) choice.shards.push_back(shard);
    }
  }
  return cost;
}

void ReplicaChooser::TakeShards(const Request& request, const Holding& holding,
                                ReplicaChoice& choice) {
  const size_t old_size = choice.shards.size();
  for (const uint32_t shard : holding.shards) {
    if (is_uncovered_[shard] == 0 || IsExcluded(request.constraints, holding.node, shard)) continue;
    is_uncovered_[shard] = 0;
    choice.shards.push_back(shard);
  }
  const uint32_t count = choice.shards.size() - old_size;
  if (count == 0) return;
  if (!request.version.nodes[holding.node].auxiliary_shards.empty()) {
    auto first = choice.shards.begin();
    for (ReplicaChoice::Group& group : choice.groups) {
      if (group.node == holding.node) {
        const auto middle = first + group.shard_count;
        std::sort(first, std::rotate(middle, choice.shards.end() - count, choice.shards.end()));
        group.shard_count += count;
        return;
      }
      first += group.shard_count;
    }
  }
  choice.groups.emplace_back(holding.node, count);
}

bool ReplicaChooser::HasChoice(const Request& request, uint32_t shard) {
  return std::ranges::count_if(request.version.replicas[shard], [&](NodeIndex node) {
           return GetLoadScore(request, node) < kMaxHealthyScore;
         }) > 1;
}

ReplicaChooser::Holding ReplicaChooser::GetHolding(const VersionRoutes& version, NodeIndex node,
                                                   uint32_t shard) {
  const NodeShards& held = version.nodes[node];
  const bool is_auxiliary = std::ranges::binary_search(held.auxiliary_shards, shard);
  return {node, is_auxiliary, is_auxiliary ? held.auxiliary_shards : held.regular_shards};
}

ReplicaChooser::Holding ReplicaChooser::ChooseHolding(const Request& request, uint32_t shard,
                                                      NodeIndex first_node) {
  Holding best_holding;
  float best_cost = kInfinity;
  float previous_count = 0;
  bool has_overlap = false;
  bool has_unequal_counts = false;
  for (const NodeIndex node : request.version.replicas[shard]) {
    if (IsExcluded(request.constraints, node, shard)) continue;
    const Holding holding = GetHolding(request.version, node, shard);
    float covered_count = 0;
    for (const uint32_t held : holding.shards) covered_count += is_uncovered_[held];
    // A node whose shards are partly covered belongs to another copy, and leads to further nodes.
    const float overlap = static_cast<float>(holding.shards.size()) / covered_count;
    if (!holding.is_auxiliary) {
      has_overlap |= overlap > 1;
      has_unequal_counts |= previous_count != 0 && previous_count != covered_count;
      previous_count = covered_count;
    }
    const float work =
        std::lerp(static_cast<float>(holding.shards.size()),
                  static_cast<float>(request.version.max_shard_count), kFixedWorkShare);
    float cost = GetLoadScore(request, node) * work / covered_count * overlap;
    if (first_node != kNoNode &&
        request.version.nodes[node].zone_index != request.version.nodes[first_node].zone_index) {
      cost *= kOtherZonePenalty;
    }
    if (cost < best_cost) {
      best_holding = holding;
      best_cost = cost;
    }
  }
  has_crossing_cuts_ |= has_overlap && has_unequal_counts;
  return best_holding;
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
                    ? kLocalLoadScoreFactor * kFrameCountOffset
                    : static_cast<float>(state.frame_count) + kFrameCountOffset;
  const TimePoint end = std::max(state.slow_start_end, request.version.nodes[node].slow_start_end);
  if (end > request.now) {
    load_score *=
        1 + kSlowStartPenalty * ToSeconds(end - request.now) / ToSeconds(kSlowStartDuration);
  }
  load_score *= 1 + monitor_.EstimateQueueSeconds(node, request.now) / kQueueUnitSeconds;
  return load_score * monitor_.EstimateLatency(node, request.now);
}

}  // namespace lockstep::router
