#pragma once

#include <optional>
#include <span>
#include <vector>

#include "controller/planner/placement.h"

namespace lockstep::controller {

// How the nodes share two versions at the activation. See journal/planner.md.
enum class RolloutOrder : uint8_t {
  // Every node holds an equal part of both, and a query needs about 1.5 times as many nodes.
  kBeside,
  // Half of the copies are replaced whole, so that a query can stay as cheap as before. A node with
  // a whole version also holds an aligned slice of the other.
  kReplace,
};

// The nodes that each shard prefers. The nodes form `replicas` sets, each of which holds one copy
// of the catalog; they are the zones if there is one per replica. A segment's *group* is the nodes
// that hold it at the activation of a rollout without memory for two whole versions.
//
// For kBeside, up to two thirds of the copies are cut into one piece per node, which the node
// shares whole with nodes of other zones. With 6 nodes and 3 replicas, three nodes then cover all
// shards, also after a failure. The other copies complete each set, and are the ones to evict. See
// journal/replica-layout.md.
//
// Immutable.
class ShardGroups {
 public:
  // Prefers no nodes unless PlacementPolicy::is_grouped, if the shards are few or differ widely in
  // size, if the groups would break the zone rule, if the goal version is in use in another
  // arrangement, or if `order` would leave fewer than min_replicas copies.
  explicit ShardGroups(const Placement& placement, RolloutOrder order = RolloutOrder::kBeside);

  bool IsEnabled() const { return !segments_.empty(); }
  // Returns the nodes of `placement`, all live, with only their groups. Returns nothing if the
  // groups are disabled or exceed a node's limit.
  std::optional<Placement> PlaceGroups(const Placement& placement) const;
  // The nodes of the segment's group come first.
  std::span<const NodeIndex> GetPreferredNodes(SegmentIndex segment) const;
  std::span<const NodeIndex> GetGroupNodes(SegmentIndex segment) const;
  bool IsGroupNode(SegmentIndex segment, NodeIndex node) const;

 private:
  struct SegmentNodes {
    std::vector<NodeIndex> preferred;
    size_t group_size = 0;
  };

  // `nodes` is ordered by zone.
  void ReplaceCopies(const Placement& placement, const std::vector<NodeIndex>& nodes);

  // Indexed by segment.
  std::vector<SegmentNodes> segments_;
};

}  // namespace lockstep::controller
