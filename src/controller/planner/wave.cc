#include "controller/planner/wave.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "cluster/shard_order.h"

namespace lockstep::controller {
namespace {

constexpr size_t kCanaryReplicaCount = 2;

struct Addition {
  SegmentIndex segment;
  NodeIndex node;
  // The node of the replica that this one replaces.
  std::optional<NodeIndex> source;
};

// Moves come first, because other additions wait for the memory that they free. The others are in
// the order of the groups, so that a wave that has memory for only some loads whole groups.
std::vector<Addition> ListAdditions(const Placement& placement, const Placement& target) {
  std::vector<Addition> additions;
  for (SegmentIndex segment = 0; segment < target.GetSegments().size(); ++segment) {
    std::vector<NodeIndex> sources;
    for (const Replica& replica : placement.GetReplicas(segment)) {
      if (target.FindReplica(segment, replica.node) == nullptr) sources.push_back(replica.node);
    }
    const size_t first = additions.size();
    for (const Replica& replica : target.GetReplicas(segment)) {
      if (placement.FindReplica(segment, replica.node) == nullptr)
        additions.push_back({segment, replica.node, std::nullopt});
    }
    // Moves within a zone are paired first, or an addition could exceed the zone's cap.
    for (const bool within_zone : {true, false}) {
      for (Addition& addition : std::span(additions).subspan(first)) {
        const auto source = std::ranges::find_if(sources, [&](NodeIndex node) {
          return !within_zone ||
                 target.GetNodes()[node].zone == target.GetNodes()[addition.node].zone;
        });
        if (addition.source || source == sources.end()) continue;
        addition.source = *source;
        sources.erase(source);
      }
    }
  }
  std::ranges::stable_sort(additions, {}, [&](const Addition& addition) {
    const PlacementSegment& segment = target.GetSegments()[addition.segment];
    return std::pair(!addition.source,
                     cluster::GetShardPosition(segment.shard, segment.shard_count));
  });
  return additions;
}

bool FreeMemory(Placement& placement, const Placement& target, const Addition& addition,
                Priority priority) {
  const uint64_t limit_bytes = placement.GetNodes()[addition.node].limit_bytes;
  uint64_t needed_bytes =
      placement.GetUsedBytes(addition.node) + placement.GetSize(addition.segment);
  std::vector<SegmentIndex> evicted_segments;
  for (const SegmentIndex segment : placement.GetNodeSegments(addition.node)) {
    if (needed_bytes <= limit_bytes) break;
    if (target.FindReplica(segment, addition.node) == nullptr &&
        placement.IsEvictable(segment, addition.node, priority)) {
      evicted_segments.push_back(segment);
      needed_bytes -= placement.GetSize(segment);
    }
  }
  if (needed_bytes > limit_bytes) return false;
  for (const SegmentIndex segment : evicted_segments)
    placement.RemoveReplica(segment, addition.node);
  return true;
}

}  // namespace

uint32_t StartWave(Placement& placement, const Placement& target, Priority priority,
                   WaveScope scope, std::span<const NodeIndex> skipped_nodes) {
  std::vector<Addition> additions = ListAdditions(placement, target);
  std::erase_if(additions, [&](const Addition& addition) {
    return std::ranges::count(skipped_nodes, addition.node) > 0;
  });
  if (scope == WaveScope::kCanary) {
    std::erase_if(additions,
                  [&](const Addition& addition) { return placement.IsInUse(addition.segment); });
    std::ranges::stable_partition(additions, [&](const Addition& addition) {
      return placement.HasFreeBytes(addition.node, placement.GetSize(addition.segment));
    });
  }
  std::vector<NodeIndex> started_nodes;
  for (const Addition& addition : additions) {
    if (scope == WaveScope::kCanary) {
      if (started_nodes.size() == kCanaryReplicaCount) break;
      if (std::ranges::count(started_nodes, addition.node) > 0) continue;
    }
    if (!placement.HasFreeBytes(addition.node, placement.GetSize(addition.segment)) &&
        (scope == WaveScope::kFreeMemory || !FreeMemory(placement, target, addition, priority))) {
      continue;
    }
    placement.AddReplica(addition.segment, {.node = addition.node});
    started_nodes.push_back(addition.node);
    const Replica* source =
        addition.source ? placement.FindReplica(addition.segment, *addition.source) : nullptr;
    if (source != nullptr) {
      placement.UpdateReplica(addition.segment, {source->node, source->status, true});
    }
  }
  return started_nodes.size();
}

}  // namespace lockstep::controller
