#pragma once

#include <span>
#include <vector>

#include "controller/planner/placement.h"

namespace lockstep::controller {

// The nodes that Layout::kGrouped prefers for each shard, the same for every version.
//
// The first min_replicas copies of the catalog are cut into one piece per node, so that each node
// has a group of shards that it keeps through a rollout and shares whole with nodes of other zones.
// With 6 nodes and min_replicas=2, three nodes then cover all shards, also after a failure. The
// other copies complete each zone, and are the ones to evict. See journal/replica-layout.md.
//
// Immutable.
class ShardGroups {
 public:
  // Prefers no nodes under another layout, if the shards are few or differ widely in size, if the
  // groups would break the zone rule, or if the goal version is in use in another arrangement.
  explicit ShardGroups(const Placement& placement);

  bool IsEnabled() const { return !nodes_.empty(); }
  // The nodes of the segment's group come first.
  std::span<const NodeIndex> GetPreferredNodes(SegmentIndex segment) const;
  bool IsGroupNode(SegmentIndex segment, NodeIndex node) const;

 private:
  uint32_t min_replicas_;
  // Indexed by segment.
  std::vector<std::vector<NodeIndex>> nodes_;
};

}  // namespace lockstep::controller
