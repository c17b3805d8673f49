#include "controller/planner/shard_groups.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>

#include "cluster/shard_order.h"

namespace lockstep::controller {
namespace {

// Groups have equal shard counts, so they need shards of similar sizes.
constexpr double kMaxSizeOverMean = 1.25;
constexpr uint64_t kMinNodeShardCount = 2;

bool HasEvenShards(const Placement& placement, uint64_t set_size) {
  uint64_t shard_count = 0;
  uint64_t total_bytes = 0;
  uint64_t max_bytes = 0;
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    if (!placement.IsGoal(segment)) continue;
    ++shard_count;
    total_bytes += placement.GetSize(segment);
    max_bytes = std::max(max_bytes, placement.GetSize(segment));
  }
  return shard_count >= kMinNodeShardCount * set_size &&
         max_bytes * shard_count <= kMaxSizeOverMean * total_bytes;
}

// One of the consecutive ranges of shard positions into which a set cuts the catalog.
struct ShardRange {
  uint64_t index = 0;
  uint64_t shard_count = 0;
  // Of one shard in the range.
  uint64_t shard_offset = 0;
};

ShardRange FindRange(const PlacementSegment& segment, uint64_t set_size) {
  const uint64_t position = cluster::GetShardPosition(segment.shard, segment.shard_count);
  const uint64_t index = position * set_size / segment.shard_count;
  const auto get_first_position = [&](uint64_t range) {
    return ((range * segment.shard_count) + set_size - 1) / set_size;
  };
  return {index, get_first_position(index + 1) - get_first_position(index),
          position - get_first_position(index)};
}

// Orders the nodes of one set by their range. Each takes the range of which it has most replicas,
// so that a node which joins or replaces another moves no other node's shards.
void AssignRanges(const Placement& placement, std::span<NodeIndex> set) {
  // By index in `set`, and range.
  std::map<std::pair<size_t, size_t>, uint32_t> replica_counts;
  for (size_t index = 0; index < set.size(); ++index) {
    for (const SegmentIndex segment : placement.GetNodeSegments(set[index])) {
      const PlacementSegment& entry = placement.GetSegments()[segment];
      if (entry.shard_count > 0) ++replica_counts[{index, FindRange(entry, set.size()).index}];
    }
  }
  std::vector<std::pair<size_t, size_t>> matches;
  std::ranges::copy(replica_counts | std::views::keys, std::back_inserter(matches));
  std::ranges::stable_sort(matches, std::greater(),
                           [&](const auto& match) { return replica_counts.at(match); });
  std::vector<std::optional<NodeIndex>> unmatched_nodes(set.begin(), set.end());
  std::vector<std::optional<NodeIndex>> range_nodes(set.size());
  for (const auto& [index, range] : matches) {
    if (!range_nodes[range]) std::swap(range_nodes[range], unmatched_nodes[index]);
  }
  std::erase(unmatched_nodes, std::nullopt);
  for (size_t range = 0, index = 0; range < set.size(); ++range)
    set[range] = range_nodes[range] ? *range_nodes[range] : *unmatched_nodes[index++];
}

// `nodes` is ordered by set and range. The first `grouped_count` results are the group.
std::vector<NodeIndex> ListPreferredNodes(const Placement& placement, SegmentIndex segment,
                                          const std::vector<NodeIndex>& nodes,
                                          uint64_t grouped_count) {
  const uint64_t replicas = placement.GetPolicy().replicas;
  const uint64_t set_size = nodes.size() / replicas;
  const ShardRange range = FindRange(placement.GetSegments()[segment], set_size);
  // The grouped copies of the range form one sequence, which the mirrors divide equally. If there
  // are fewer mirrors than copies of both versions, those of the two versions alternate in it.
  const uint64_t stride = 2 * grouped_count > replicas ? 2 : 1;
  const uint64_t copy_count = stride * grouped_count;
  std::vector<NodeIndex> preferred;
  for (uint64_t copy = placement.IsGoal(segment) ? stride - 1 : 0; copy < copy_count;
       copy += stride) {
    const uint64_t midpoint = (2 * ((copy * range.shard_count) + range.shard_offset)) + 1;
    const uint64_t set = midpoint * replicas / (2 * copy_count * range.shard_count);
    preferred.push_back(nodes[(set * set_size) + range.index]);
  }
  for (uint64_t set = 0; set < replicas; ++set) {
    const NodeIndex node = nodes[(set * set_size) + range.index];
    if (std::ranges::count(preferred, node) == 0) preferred.push_back(node);
  }
  return preferred;
}

bool SatisfiesZoneRule(const Placement& placement, std::span<const NodeIndex> nodes) {
  return std::ranges::all_of(nodes, [&](NodeIndex node) {
    const auto get_zone = [&](NodeIndex other) { return placement.GetNodes()[other].zone; };
    return std::ranges::count(nodes, get_zone(node), get_zone) <=
           placement.GetZoneCap(nodes.size());
  });
}

}  // namespace

ShardGroups::ShardGroups(const Placement& placement, RolloutOrder order) {
  const PlacementPolicy& policy = placement.GetPolicy();
  std::vector<NodeIndex> nodes = placement.ListNodesByZone();
  // A lost node without replicas has been replaced, unless the sets lack a node without it.
  if (nodes.size() % policy.replicas != 0) {
    std::erase_if(nodes, [&](NodeIndex node) {
      return placement.GetNodes()[node].health == NodeHealth::kLost &&
             placement.GetNodeSegments(node).empty();
    });
  }
  const size_t set_size = nodes.size() / policy.replicas;
  const bool holds_whole_copies = nodes.size() == policy.replicas;
  // Half of a whole copy needs as few nodes per query as two thirds.
  const uint32_t grouped_count =
      std::max(policy.min_replicas,
               holds_whole_copies ? (policy.replicas + 1) / 2 : 2 * policy.replicas / 3);
  if (!policy.is_grouped || nodes.empty() || nodes.size() % policy.replicas != 0 ||
      (!holds_whole_copies && !HasEvenShards(placement, set_size)) ||
      (order == RolloutOrder::kReplace && policy.replicas < 2 * policy.min_replicas)) {
    return;
  }

  for (size_t first = 0; first < nodes.size(); first += set_size)
    AssignRanges(placement, std::span(nodes).subspan(first, set_size));
  std::vector<SegmentNodes> segments(placement.GetSegments().size());
  for (SegmentIndex segment = 0; segment < segments.size(); ++segment) {
    if (placement.GetSegments()[segment].shard_count == 0) continue;
    segments[segment] = {ListPreferredNodes(placement, segment, nodes, grouped_count),
                         grouped_count};
    const std::span<const NodeIndex> preferred = segments[segment].preferred;
    if (!SatisfiesZoneRule(placement, preferred) ||
        (!holds_whole_copies && !SatisfiesZoneRule(placement, preferred.first(grouped_count)))) {
      return;
    }
  }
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

  std::vector<bool> lacks_staged(set_count);
  std::vector<bool> serves_active(set_count, true);
  for (SegmentIndex segment = 0; segment < segments_.size(); ++segment) {
    const PlacementSegment& entry = placement.GetSegments()[segment];
    for (const NodeIndex node : segments_[segment].preferred) {
      const Replica* replica = placement.FindReplica(segment, node);
      if (entry.in_staged && replica == nullptr) lacks_staged[node_sets[node]] = true;
      if (entry.in_active && (replica == nullptr || !placement.IsServing(*replica)))
        serves_active[node_sets[node]] = false;
    }
  }
  // Of each pair of sets, which keeps both versions in every zone: the one that is replaced
  // already, or else the one that does not serve a whole copy, or else the first.
  const auto is_replaced = [&](uint32_t set) {
    const auto get_rank = [&](uint32_t other) {
      return std::tuple<bool, bool, uint32_t>(lacks_staged[other], serves_active[other], other);
    };
    return (set ^ 1U) == set_count || get_rank(set) < get_rank(set ^ 1U);
  };

  const auto form_groups = [&](uint64_t slice_count) {
    for (SegmentIndex segment = 0; segment < segments_.size(); ++segment) {
      const PlacementSegment& entry = placement.GetSegments()[segment];
      const auto is_outside_group = [&](NodeIndex node) {
        const uint32_t set = node_sets[node];
        if (is_replaced(set) ? entry.in_staged : entry.in_active) return false;
        const uint64_t position = cluster::GetShardPosition(entry.shard, entry.shard_count);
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
