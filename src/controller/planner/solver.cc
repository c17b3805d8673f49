#include "controller/planner/solver.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <cmath>
#include <tuple>
#include <utility>

namespace lockstep::controller {
namespace {

constexpr int64_t kSearchWorkLimit = 4'000'000;
// Nodes whose loads differ by less than this share of the mean are balanced.
constexpr double kBalanceTolerance = 0.1;
constexpr double kSizeClassesPerDoubling = 4;

// Replaces each load by its excess over the lowest one, in whole segments. Nodes with the same
// number of similar segments then tie, so that the layout decides among them.
template <typename Rank>
void RoundLoads(std::vector<Rank>& ranks, uint64_t Rank::* load, uint64_t segment_bytes) {
  if (ranks.empty()) return;
  const uint64_t lowest = std::ranges::min(ranks, {}, load).*load;
  for (Rank& rank : ranks) {
    rank.*load = (rank.*load - lowest + (segment_bytes / 2)) / std::max<uint64_t>(segment_bytes, 1);
  }
}

// Returns the zones in which another replica of `segment` would exceed the cap. Replicas up to
// min_replicas must be in different zones, but the others need not wait for a missing zone.
std::vector<uint32_t> ListFullZones(const Placement& placement, SegmentIndex segment) {
  const bool has_minimum = placement.CountTowardsMinimum(segment, [&](const Replica& replica) {
    return placement.IsHeld(replica) && placement.IsEligible(replica.node);
  }) >= placement.GetPolicy().min_replicas;
  const uint32_t cap = placement.GetZoneCap(has_minimum ? placement.GetTargetCount()
                                                        : placement.CountHeld(segment) + 1);
  std::vector<uint32_t> zones;
  for (const Replica& replica : placement.GetReplicas(segment)) {
    const uint32_t zone = placement.GetNodes()[replica.node].zone;
    if (placement.CountHeldInZone(segment, zone) >= cap) zones.push_back(zone);
  }
  return zones;
}

}  // namespace

Solver::Solver(const Placement& current, ShardGroups groups, uint64_t seed)
    : current_(current),
      seed_(seed),
      groups_(std::move(groups)),
      target_(current),
      remaining_work_(kSearchWorkLimit) {}

bool Solver::PlaceReplica(SegmentIndex segment, Priority priority, SearchDepth max_depth) {
  priority_ = priority;
  changes_.clear();
  for (const SearchDepth depth : {SearchDepth::kEvict, SearchDepth::kRevise, SearchDepth::kMove}) {
    if (depth > max_depth) break;
    depth_ = depth;
    visited_.assign(target_.GetNodes().size(), false);
    if (SearchNode(segment, std::nullopt)) return true;
  }
  return false;
}

void Solver::PlaceOnPreferredNodes(const std::vector<SegmentIndex>& segments, Priority priority,
                                   bool only_groups) {
  priority_ = priority;
  std::vector<std::vector<SegmentIndex>> node_segments(target_.GetNodes().size());
  for (const SegmentIndex segment : segments) {
    const std::vector<NodeIndex>& cached_nodes = target_.GetSegments()[segment].cached_nodes;
    for (const NodeIndex node :
         only_groups ? groups_.GetGroupNodes(segment) : groups_.GetPreferredNodes(segment)) {
      if (cached_nodes.empty() || std::ranges::count(cached_nodes, node) > 0)
        node_segments[node].push_back(segment);
    }
  }
  // Node by node, so that scarce memory goes to whole copies. The zone rule may need several
  // passes, which end because each replica is added at most once.
  keeps_groups_ = only_groups;
  for (bool has_added = true; std::exchange(has_added, false);) {
    for (const NodeIndex node : target_.ListNodesByZone()) {
      has_added |= std::erase_if(node_segments[node], [&](SegmentIndex segment) {
                     changes_.clear();
                     return target_.CountHeld(segment) < target_.GetTargetCount() &&
                            IsAllowed(segment, node) && AddWithEvictions(segment, node);
                   }) > 0;
    }
  }
  keeps_groups_ = false;
}

bool Solver::SearchNode(SegmentIndex segment, const std::optional<Displaced>& displaced) {
  std::vector<NodeRank> ranks = RankNodes(segment, displaced);
  std::vector<NodeIndex> nodes;
  // The best node usually succeeds, so a heap saves sorting the others.
  for (std::ranges::make_heap(ranks, std::greater()); !ranks.empty(); ranks.pop_back()) {
    std::ranges::pop_heap(ranks, std::greater());
    nodes.push_back(ranks.back().node);
    if (AddWithEvictions(segment, nodes.back())) return true;
  }
  if (depth_ == SearchDepth::kEvict) return false;
  for (const NodeIndex node : nodes) {
    if (remaining_work_ <= 0) break;
    if (visited_[node]) continue;
    visited_[node] = true;
    if (AddWithDisplacements(segment, node)) return true;
  }
  return false;
}

bool Solver::AddWithEvictions(SegmentIndex segment, NodeIndex node) {
  const size_t change_count = changes_.size();
  AddReplica(segment, node);
  if (EvictUntilFits(node, segment)) return true;
  UndoChanges(change_count);
  return false;
}

bool Solver::AddWithDisplacements(SegmentIndex segment, NodeIndex node) {
  const size_t change_count = changes_.size();
  const std::vector<SegmentIndex> residents = target_.GetNodeSegments(node);
  AddReplica(segment, node);
  EvictUntilFits(node, segment);
  for (const SegmentIndex resident : residents) {
    if (target_.HasFreeBytes(node, 0) || remaining_work_ <= 0) break;
    const Replica* replica = target_.FindReplica(resident, node);
    if (replica == nullptr || !target_.IsHeld(*replica)) continue;
    const bool resident_only =
        depth_ == SearchDepth::kRevise && current_.FindReplica(resident, node) != nullptr;
    const size_t count_before_removal = changes_.size();
    remaining_work_ -= std::ssize(target_.GetNodes());
    if (!SearchNode(resident, Displaced{RemoveReplica(resident, node), resident_only})) {
      UndoChanges(count_before_removal);
    }
  }
  if (target_.HasFreeBytes(node, 0)) return true;
  UndoChanges(change_count);
  return false;
}

bool Solver::EvictUntilFits(NodeIndex node, SegmentIndex added_segment) {
  while (!target_.HasFreeBytes(node, 0)) {
    std::vector<SegmentIndex> eviction_candidates = target_.GetNodeSegments(node);
    std::erase_if(eviction_candidates, [&](SegmentIndex segment) {
      return segment == added_segment || !target_.IsEvictable(segment, node, priority_) ||
             (keeps_groups_ && groups_.IsGroupNode(segment, node));
    });
    if (eviction_candidates.empty()) return false;
    RemoveReplica(ChooseEviction(node, eviction_candidates), node);
  }
  return true;
}

// Prefers a replica outside its group; then the lowest claim; then the smallest
// replica that frees enough, or else the largest; then the one whose removal improves the layout
// most.
SegmentIndex Solver::ChooseEviction(NodeIndex node,
                                    const std::vector<SegmentIndex>& eviction_candidates) const {
  const uint64_t excess_bytes = target_.GetUsedBytes(node) - target_.GetNodes()[node].limit_bytes;
  std::vector<int32_t> shared_counts(target_.GetNodes().size());
  AddSharedCounts(node, false, shared_counts);
  return std::ranges::min(eviction_candidates, {}, [&](SegmentIndex segment) {
    const bool suffices = target_.GetSize(segment) >= excess_bytes;
    const int64_t size_class =
        std::llround(kSizeClassesPerDoubling * std::log2(target_.GetSize(segment) + 1.0));
    int32_t layout_cost = 0;
    for (const Replica& replica : target_.GetReplicas(segment))
      layout_cost += shared_counts[replica.node];
    return std::tuple(groups_.IsGroupNode(segment, node), target_.GetSegments()[segment].in_active,
                      target_.IsGoal(segment), -int64_t{target_.CountServing(segment)},
                      GetTieBreaker(segment, node) % 2, !suffices,
                      suffices ? size_class : -size_class, -layout_cost, segment);
  });
}

void Solver::RestoreEvictedReplicas() {
  for (SegmentIndex segment = 0; segment < current_.GetSegments().size(); ++segment) {
    for (const Replica& replica : current_.GetReplicas(segment)) {
      if (target_.CountHeld(segment) < current_.CountHeld(segment) &&
          IsAllowed(segment, replica.node) &&
          target_.HasFreeBytes(replica.node, target_.GetSize(segment))) {
        target_.AddReplica(segment, replica);
      }
    }
  }
}

bool Solver::MoveToPreferredNodes() {
  if (!groups_.IsEnabled()) return false;
  Placement moved = target_;
  for (SegmentIndex segment = 0; segment < moved.GetSegments().size(); ++segment) {
    if (!moved.IsGoal(segment)) continue;
    const std::span<const NodeIndex> preferred = groups_.GetPreferredNodes(segment);
    for (const NodeIndex node : preferred) {
      if (!moved.IsEligible(node)) return false;
      const std::vector<Replica>& replicas = moved.GetReplicas(segment);
      const auto source = std::ranges::find_if(replicas, [&](const Replica& replica) {
        return moved.IsHeld(replica) && std::ranges::count(preferred, replica.node) == 0;
      });
      if (source == replicas.end() || moved.FindReplica(segment, node) != nullptr) continue;
      moved.RemoveReplica(segment, source->node);
      moved.AddReplica(segment, {.node = node});
    }
  }
  if (!std::ranges::all_of(moved.ListNodesByZone(),
                           [&](NodeIndex node) { return moved.HasFreeBytes(node, 0); })) {
    return false;
  }
  target_ = std::move(moved);
  return true;
}

void Solver::BalanceNodes() {
  if (MoveToPreferredNodes()) return;
  std::vector<NodeIndex> nodes;
  uint64_t total_bytes = 0;
  for (NodeIndex node = 0; node < target_.GetNodes().size(); ++node) {
    if (!target_.IsEligible(node)) continue;
    nodes.push_back(node);
    total_bytes += target_.GetGoalBytes(node);
  }
  if (nodes.empty()) return;
  const auto tolerance_bytes =
      static_cast<uint64_t>(kBalanceTolerance * total_bytes / nodes.size());
  // Every move lowers the sum of the squared loads, so the loop ends.
  for (bool moved = true; moved;) {
    std::ranges::stable_sort(nodes, {}, [&](NodeIndex node) { return target_.GetGoalBytes(node); });
    moved = std::any_of(nodes.rbegin(), nodes.rend(), [&](NodeIndex source) {
      return MoveOneReplica(source, nodes, tolerance_bytes);
    });
  }
}

bool Solver::MoveOneReplica(NodeIndex source, const std::vector<NodeIndex>& nodes_by_load,
                            uint64_t tolerance_bytes) {
  const uint64_t source_bytes = target_.GetGoalBytes(source);
  std::vector<SegmentIndex> segments = target_.GetNodeSegments(source);
  for (const NodeIndex destination : nodes_by_load) {
    if (target_.GetGoalBytes(destination) + tolerance_bytes >= source_bytes) break;
    const uint64_t gap_bytes = source_bytes - target_.GetGoalBytes(destination);
    std::ranges::stable_partition(segments, [&](SegmentIndex segment) {
      return std::ranges::count(groups_.GetPreferredNodes(segment), destination) > 0;
    });
    for (const SegmentIndex segment : segments) {
      // A move must gain half a segment, or segments of nearly equal size would trade nodes.
      const uint64_t size_bytes = target_.GetSize(segment);
      if (size_bytes + (size_bytes / 2) > gap_bytes || size_bytes < tolerance_bytes / 16 ||
          !target_.HasFreeBytes(destination, size_bytes) ||
          !target_.IsHeld(*target_.FindReplica(segment, source))) {
        continue;
      }
      changes_.clear();
      RemoveReplica(segment, source);
      if (IsAllowed(segment, destination)) {
        AddReplica(segment, destination);
        return true;
      }
      UndoChanges(0);
    }
  }
  return false;
}

bool Solver::IsAllowed(SegmentIndex segment, NodeIndex node) const {
  return target_.IsEligible(node) && target_.FindReplica(segment, node) == nullptr &&
         std::ranges::count(ListFullZones(target_, segment), target_.GetNodes()[node].zone) == 0;
}

std::vector<Solver::NodeRank> Solver::RankNodes(SegmentIndex segment,
                                                const std::optional<Displaced>& displaced) const {
  const PlacementSegment& entry = target_.GetSegments()[segment];
  const std::vector<uint32_t> full_zones = ListFullZones(target_, segment);
  std::vector<int32_t> shared_counts(target_.GetNodes().size());
  for (const Replica& holder : target_.GetReplicas(segment)) {
    AddSharedCounts(holder.node, target_.IsGoal(segment), shared_counts);
  }
  std::vector<NodeRank> ranks;
  for (NodeIndex node = 0; node < target_.GetNodes().size(); ++node) {
    if (!target_.IsEligible(node) ||
        std::ranges::count(full_zones, target_.GetNodes()[node].zone) > 0 ||
        target_.FindReplica(segment, node) != nullptr) {
      continue;
    }
    const Replica* resident = current_.FindReplica(segment, node);
    if (displaced && !displaced->CanMoveTo(node, resident)) continue;
    ranks.push_back(
        {.needs_eviction = !target_.HasFreeBytes(node, entry.size_bytes),
         .needs_fetch = resident == nullptr && std::ranges::count(entry.cached_nodes, node) == 0,
         .goal_load = target_.GetGoalBytes(node),
         .total_load = target_.GetUsedBytes(node),
         .layout_cost = shared_counts[node],
         .tie_breaker = GetTieBreaker(segment, node),
         .node = node});
  }
  RoundLoads(ranks, &NodeRank::goal_load, entry.size_bytes);
  RoundLoads(ranks, &NodeRank::total_load, entry.size_bytes);
  return ranks;
}

bool Solver::Displaced::CanMoveTo(NodeIndex node, const Replica* resident) const {
  if (node == replica.node) return false;
  if (resident == nullptr) return !resident_only;
  // A replica that is still loading cannot replace a warm one.
  return resident->status == ReplicaStatus::kWarm || replica.status != ReplicaStatus::kWarm;
}

void Solver::AddSharedCounts(NodeIndex node, bool of_goal, std::vector<int32_t>& counts) const {
  const int32_t cost = target_.SpreadsReplicas() ? 1 : -1;
  for (const SegmentIndex segment : target_.GetNodeSegments(node)) {
    if (target_.IsGoal(segment) != of_goal) continue;
    for (const Replica& replica : target_.GetReplicas(segment)) counts[replica.node] += cost;
  }
}

uint64_t Solver::GetTieBreaker(SegmentIndex segment, NodeIndex node) const {
  return seed_ == 0 ? 0 : boost::hash_value(std::tuple(seed_, segment, node));
}

void Solver::AddReplica(SegmentIndex segment, NodeIndex node) {
  const Replica* resident = current_.FindReplica(segment, node);
  const Replica replica = resident != nullptr ? *resident : Replica{.node = node};
  target_.AddReplica(segment, replica);
  changes_.push_back({segment, replica, true});
}

Replica Solver::RemoveReplica(SegmentIndex segment, NodeIndex node) {
  const Replica replica = target_.RemoveReplica(segment, node);
  changes_.push_back({segment, replica, false});
  return replica;
}

void Solver::UndoChanges(size_t kept_change_count) {
  for (; changes_.size() > kept_change_count; changes_.pop_back()) {
    const Change& change = changes_.back();
    if (change.added) {
      target_.RemoveReplica(change.segment, change.replica.node);
    } else {
      target_.AddReplica(change.segment, change.replica);
    }
  }
}

}  // namespace lockstep::controller
