#include "controller/planner/shard_groups.h"

#include <algorithm>

#include "cluster/table.h"

namespace lockstep::controller {
namespace {

// Groups have equal shard counts, so they need shards of similar sizes.
constexpr double kMaxSizeOverMean = 1.25;
constexpr uint64_t kMinGroupShardCount = 2;
constexpr double kMinConformingShare = 0.75;

bool HasEvenShards(const Placement& placement, size_t node_count) {
  uint64_t shard_count = 0;
  uint64_t total_bytes = 0;
  uint64_t max_bytes = 0;
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    if (!placement.IsGoal(segment)) continue;
    ++shard_count;
    total_bytes += placement.GetSize(segment);
    max_bytes = std::max(max_bytes, placement.GetSize(segment));
  }
  return shard_count * placement.GetPolicy().min_replicas >= kMinGroupShardCount * node_count &&
         max_bytes * shard_count <= kMaxSizeOverMean * total_bytes;
}

// `nodes` is ordered by zone.
std::vector<NodeIndex> ListPreferredNodes(const PlacementSegment& segment,
                                          const std::vector<NodeIndex>& nodes, uint64_t replicas,
                                          uint64_t min_replicas) {
  // A copy of the catalog is `length` long, and `point` is the middle of the shard in it.
  const uint64_t length = 2 * replicas * segment.shard_count;
  const uint64_t point =
      ((2 * cluster::GetShardPosition(segment.shard, segment.shard_count)) + 1) * replicas;
  std::vector<NodeIndex> preferred;
  preferred.reserve(replicas);
  for (uint64_t copy = 0; copy < min_replicas; ++copy) {
    preferred.push_back(nodes[((copy * length) + point) * nodes.size() / (min_replicas * length)]);
  }
  // Each of `replicas` sets of nodes, which are the zones if there is one per replica, divides the
  // part of the catalog that its groups lack.
  const uint64_t set_size = nodes.size() / replicas;
  const uint64_t grouped_length = min_replicas * length / replicas;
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

ShardGroups::ShardGroups(const Placement& placement)
    : min_replicas_(placement.GetPolicy().min_replicas) {
  const PlacementPolicy& policy = placement.GetPolicy();
  // Missing nodes count, so that a failure changes no group.
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < placement.GetNodes().size(); ++node) {
    if (!placement.GetNodes()[node].draining) nodes.push_back(node);
  }
  if (policy.layout != Layout::kGrouped || nodes.empty() || nodes.size() % policy.replicas != 0 ||
      !HasEvenShards(placement, nodes.size())) {
    return;
  }
  std::ranges::stable_sort(nodes, {},
                           [&](NodeIndex node) { return placement.GetNodes()[node].zone; });

  std::vector<std::vector<NodeIndex>> preferred_nodes(placement.GetSegments().size());
  size_t resident_count = 0;
  size_t conforming_count = 0;
  for (SegmentIndex segment = 0; segment < preferred_nodes.size(); ++segment) {
    const PlacementSegment& entry = placement.GetSegments()[segment];
    if (entry.shard_count == 0) continue;
    std::vector<NodeIndex>& preferred = preferred_nodes[segment] =
        ListPreferredNodes(entry, nodes, policy.replicas, min_replicas_);
    if (!ObeysZoneRule(placement, preferred) ||
        !ObeysZoneRule(placement, std::span(preferred).first(min_replicas_))) {
      return;
    }
    if (!placement.IsGoal(segment) || !entry.in_active) continue;
    for (const Replica& replica : placement.GetReplicas(segment)) {
      ++resident_count;
      conforming_count += std::ranges::count(preferred, replica.node);
    }
  }
  if (conforming_count >= kMinConformingShare * resident_count) nodes_ = std::move(preferred_nodes);
}

std::span<const NodeIndex> ShardGroups::GetPreferredNodes(SegmentIndex segment) const {
  return IsEnabled() ? nodes_[segment] : std::span<const NodeIndex>();
}

bool ShardGroups::IsGroupNode(SegmentIndex segment, NodeIndex node) const {
  const std::span<const NodeIndex> nodes = GetPreferredNodes(segment);
  return std::ranges::find(nodes, node) - nodes.begin() <
         std::min<int64_t>(min_replicas_, std::ssize(nodes));
}

}  // namespace lockstep::controller
