#include "controller/planner/shard_groups.h"

#include <algorithm>
#include <tuple>

#include "manifest/shard_order.h"

namespace lockstep::controller {
namespace {

// Groups have equal shard counts, so they need shards of similar sizes.
constexpr double kMaxSizeOverMean = 1.25;
constexpr uint64_t kMinGroupShardCount = 2;
constexpr double kMinConformingShare = 0.75;

bool HasEvenShards(const Placement& placement, size_t node_count, uint64_t grouped_count) {
  uint64_t shard_count = 0;
  uint64_t total_bytes = 0;
  uint64_t max_bytes = 0;
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    if (!placement.IsGoal(segment)) continue;
    ++shard_count;
    total_bytes += placement.GetSize(segment);
    max_bytes = std::max(max_bytes, placement.GetSize(segment));
  }
  return shard_count * grouped_count >= kMinGroupShardCount * node_count &&
         max_bytes * shard_count <= kMaxSizeOverMean * total_bytes;
}

// `nodes` is ordered by zone.
std::vector<NodeIndex> ListPreferredNodes(const PlacementSegment& segment,
                                          const std::vector<NodeIndex>& nodes, uint64_t replicas,
                                          uint64_t grouped_count) {
  // A copy of the catalog is `length` long, and `point` is the middle of the shard in it.
  const uint64_t length = 2 * replicas * segment.shard_count;
  const uint64_t point =
      ((2 * manifest::GetShardPosition(segment.shard, segment.shard_count)) + 1) * replicas;
  std::vector<NodeIndex> preferred;
  preferred.reserve(replicas);
  for (uint64_t copy = 0; copy < grouped_count; ++copy) {
    preferred.push_back(nodes[((copy * length) + point) * nodes.size() / (grouped_count * length)]);
  }
  // Each set divides the part of the catalog that its groups lack.
  const uint64_t set_size = nodes.size() / replicas;
  const uint64_t grouped_length = grouped_count * length / replicas;
  for (uint64_t set = 0; set < replicas; ++set) {
    const uint64_t offset = (point + length - (set * grouped_length % length)) % length;
    if (offset < grouped_length) continue;
    preferred.push_back(nodes[(set * set_size) +
                              ((offset - grouped_length) * set_size / (length - grouped_length))]);
  }
  return preferred;
}

bool ObeysZoneRule(const Placement& placement, std::span<const NodeIndex> nodes) {
  return std::ranges::all_of(nodes, [&](NodeIndex node) {
    const auto get_zone = [&](NodeIndex other) { return placement.GetNodes()[other].zone; };
    return std::ranges::count(nodes, get_zone(node), get_zone) <=
           placement.GetZoneCap(nodes.size());
  });
}

}  // namespace

ShardGroups::ShardGroups(const Placement& placement, RolloutOrder order) {
  const PlacementPolicy& policy = placement.GetPolicy();
  const std::vector<NodeIndex> nodes = placement.ListNodesByZone();
  const bool holds_whole_copies = nodes.size() == policy.replicas;
  // Half of a whole copy needs as few nodes per query as two thirds.
  const uint32_t grouped_count =
      std::max(policy.min_replicas,
               holds_whole_copies ? (policy.replicas + 1) / 2 : 2 * policy.replicas / 3);
  if (!policy.is_grouped || nodes.empty() || nodes.size() % policy.replicas != 0 ||
      (!holds_whole_copies && !HasEvenShards(placement, nodes.size(), grouped_count)) ||
      (order == RolloutOrder::kReplace && policy.replicas < 2 * policy.min_replicas)) {
    return;
  }

  std::vector<SegmentNodes> segments(placement.GetSegments().size());
  size_t resident_count = 0;
  size_t conforming_count = 0;
  for (SegmentIndex segment = 0; segment < segments.size(); ++segment) {
    const PlacementSegment& entry = placement.GetSegments()[segment];
    if (entry.shard_count == 0) continue;
    segments[segment] = {ListPreferredNodes(entry, nodes, policy.replicas, grouped_count),
                         grouped_count};
    const std::span<const NodeIndex> preferred = segments[segment].preferred;
    if (!ObeysZoneRule(placement, preferred) ||
        (!holds_whole_copies && !ObeysZoneRule(placement, preferred.first(grouped_count)))) {
      return;
    }
    if (!placement.IsGoal(segment) || !entry.in_active) continue;
    for (const Replica& replica : placement.GetReplicas(segment)) {
      ++resident_count;
      conforming_count += std::ranges::count(preferred, replica.node);
    }
  }
  if (conforming_count < kMinConformingShare * resident_count) return;
  segments_ = std::move(segments);
  if (order == RolloutOrder::kReplace) ReplaceCopies(placement, nodes);
}

std::optional<Placement> ShardGroups::PlaceGroups(const Placement& placement) const {
  if (!IsEnabled()) return std::nullopt;
  std::vector<PlacementNode> nodes = placement.GetNodes();
  for (PlacementNode& node : nodes) node.health = NodeHealth::kLive;
  Placement groups(placement.GetPolicy(), std::move(nodes), placement.GetSegments());
  for (SegmentIndex segment = 0; segment < segments_.size(); ++segment) {
    for (const NodeIndex node : GetGroupNodes(segment)) {
      if (!groups.HasFreeBytes(node, groups.GetSize(segment))) return std::nullopt;
      groups.AddReplica(segment, {node, ReplicaStatus::kWarm});
    }
  }
  return groups;
}

void ShardGroups::ReplaceCopies(const Placement& placement, const std::vector<NodeIndex>& nodes) {
  const uint32_t set_count = placement.GetPolicy().replicas;
  std::vector<uint32_t> node_sets(placement.GetNodes().size());
  for (size_t index = 0; index < nodes.size(); ++index)
    node_sets[nodes[index]] = index * set_count / nodes.size();

  std::vector<bool> lacks_next(set_count);
  std::vector<bool> serves_active(set_count, true);
  for (SegmentIndex segment = 0; segment < segments_.size(); ++segment) {
    const PlacementSegment& entry = placement.GetSegments()[segment];
    for (const NodeIndex node : segments_[segment].preferred) {
      const Replica* replica = placement.FindReplica(segment, node);
      if (entry.in_next && replica == nullptr) lacks_next[node_sets[node]] = true;
      if (entry.in_active && (replica == nullptr || !placement.IsServing(*replica)))
        serves_active[node_sets[node]] = false;
    }
  }
  // Of each pair of sets, which keeps both versions in every zone: the one that is replaced
  // already, or else the one that does not serve a whole copy, or else the first.
  const auto is_replaced = [&](uint32_t set) {
    const auto get_rank = [&](uint32_t other) {
      return std::tuple<bool, bool, uint32_t>(lacks_next[other], serves_active[other], other);
    };
    return (set ^ 1U) == set_count || get_rank(set) < get_rank(set ^ 1U);
  };

  const auto form_groups = [&](uint64_t slice_count) {
    for (SegmentIndex segment = 0; segment < segments_.size(); ++segment) {
      const PlacementSegment& entry = placement.GetSegments()[segment];
      const auto is_outside_group = [&](NodeIndex node) {
        const uint32_t set = node_sets[node];
        if (is_replaced(set) ? entry.in_next : entry.in_active) return false;
        const uint64_t position = manifest::GetShardPosition(entry.shard, entry.shard_count);
        return slice_count == 0 ||
               position * slice_count / entry.shard_count != set / 2 % slice_count;
      };
      auto& [preferred, group_size] = segments_[segment];
      std::ranges::stable_sort(preferred, {}, is_outside_group);
      group_size = preferred.size() - std::ranges::count_if(preferred, is_outside_group);
    }
  };
  // The largest slices that fit, of which half of the nodes can still hold a whole set.
  for (uint64_t count = 2; nodes.size() == set_count && count <= set_count / 2; ++count) {
    form_groups(count);
    if (PlaceGroups(placement)) return;
  }
  form_groups(0);
}

std::span<const NodeIndex> ShardGroups::GetPreferredNodes(SegmentIndex segment) const {
  return IsEnabled() ? segments_[segment].preferred : std::span<const NodeIndex>();
}

std::span<const NodeIndex> ShardGroups::GetGroupNodes(SegmentIndex segment) const {
  return GetPreferredNodes(segment).first(IsEnabled() ? segments_[segment].group_size : 0);
}

bool ShardGroups::IsGroupNode(SegmentIndex segment, NodeIndex node) const {
  return std::ranges::count(GetGroupNodes(segment), node) > 0;
}

}  // namespace lockstep::controller
