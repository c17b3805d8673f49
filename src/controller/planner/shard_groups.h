#pragma once

#include <optional>
#include <span>
#include <vector>

#include "controller/planner/placement.h"

namespace lockstep::controller {

// How the nodes share two versions at the activation. See journal/planner.md.
enum class RolloutOrder : uint8_t {
  // Each version has up to two thirds of the copies, and most nodes hold parts of both.
  kBeside,
  // Half of the copies are replaced whole, so that a query can stay as cheap as before. A node with
  // a whole version also holds an aligned slice of the other.
  kReplace,
};

// The nodes that each shard prefers. The nodes form `replicas` sets, each of which holds one copy
// of the catalog; they are the zones if there is one per replica. All sets cut the catalog alike,
// so each node has *mirrors* with the same shards. A segment's *group* is those of its preferred
// nodes that hold it at the activation of a rollout without memory for two whole versions.
//
// With kBeside and three replicas, the mirrors of six shards then hold:
//
//   old version   1 2 3 4 5 6   1 2 3 4       5 6
//   new version   1 2           3 4 5 6       1 2 3 4 5 6
//
// So one node still answers for all six, and two do after any failure. No replica moves. See
// journal/replica-layout.md.
//
// Immutable.
class ShardGroups {
 public:
  // Prefers no nodes unless PlacementPolicy::is_grouped, if the node count is no multiple of
  // `replicas`, if the shards are few or differ widely in size, if the groups would break the zone
  // rule, or if `order` would leave fewer than min_replicas copies.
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
