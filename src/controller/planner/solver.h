#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "controller/planner/placement.h"
#include "controller/planner/shard_groups.h"

namespace lockstep::controller {

// How far the solver may go to find memory for a replica. Each level includes the earlier ones.
enum class SearchDepth : uint8_t {
  // Use free memory, or evict replicas that have a lower claim.
  kEvict,
  // Revise the solver's own earlier choices, which costs the cluster nothing.
  kRevise,
  // Copy resident replicas to other nodes.
  kMove,
};

// Computes a target placement: bin packing with zone constraints, by a greedy choice and, where
// that fails, a search for a chain of displacements. Deterministic. Not thread-safe.
class Solver {
 public:
  // `current` must outlive the solver. A nonzero `seed` perturbs the greedy choices.
  Solver(const Placement& current, ShardGroups groups, uint64_t seed = 0);
  explicit Solver(const Placement& current) : Solver(current, ShardGroups(current)) {}

  const Placement& GetTarget() const { return target_; }

  // Adds one replica of `segment`, with a claim of `priority`. Changes nothing if it fails.
  bool PlaceReplica(SegmentIndex segment, Priority priority, SearchDepth max_depth);

  // Adds replicas of `segments` on the nodes that ShardGroups prefers, or only on those of their
  // groups, as far as evictions for `priority` free memory. A group does not evict another.
  void PlaceOnPreferredNodes(const std::vector<SegmentIndex>& segments, Priority priority,
                             bool only_groups);

  // Reverts the evictions that later choices made unnecessary.
  void RestoreEvictedReplicas();

  // Moves replicas of the goal version to their preferred nodes if those are all live and can hold
  // them, and otherwise from the fullest nodes to the emptiest.
  void BalanceNodes();

 private:
  struct Change {
    SegmentIndex segment;
    Replica replica;
    bool added;
  };
  // The replica that a nested search must find another node for.
  struct Displaced {
    Replica replica;
    // The replica is resident, and the search may not copy it.
    bool resident_only;

    // `resident` is the replica that `node` has in the current placement, or null.
    bool CanMoveTo(NodeIndex node, const Replica* resident) const;
  };
  // How well a node suits a new replica; lower is better.
  struct NodeRank {
    bool needs_eviction;
    bool needs_fetch;
    uint64_t goal_load;
    uint64_t total_load;
    int32_t layout_cost;
    uint64_t tie_breaker;
    NodeIndex node;

    auto operator<=>(const NodeRank&) const = default;
  };

  bool SearchNode(SegmentIndex segment, const std::optional<Displaced>& displaced);
  bool AddWithEvictions(SegmentIndex segment, NodeIndex node);
  bool AddWithDisplacements(SegmentIndex segment, NodeIndex node);
  bool EvictUntilFits(NodeIndex node, SegmentIndex added_segment);
  // Changes nothing if it returns false.
  bool MoveToPreferredNodes();
  bool MoveOneReplica(NodeIndex source, const std::vector<NodeIndex>& nodes_by_load,
                      uint64_t tolerance_bytes);

  bool IsAllowed(SegmentIndex segment, NodeIndex node) const;
  std::vector<NodeRank> RankNodes(SegmentIndex segment,
                                  const std::optional<Displaced>& displaced) const;
  SegmentIndex ChooseEviction(NodeIndex node,
                              const std::vector<SegmentIndex>& eviction_candidates) const;
  // Adds, for each other node, the segments that it shares with `node`, inside or outside the goal
  // version. A layout that does not spread replicas counts them negatively.
  void AddSharedCounts(NodeIndex node, bool of_goal, std::vector<int32_t>& counts) const;
  uint64_t GetTieBreaker(SegmentIndex segment, NodeIndex node) const;

  void AddReplica(SegmentIndex segment, NodeIndex node);
  Replica RemoveReplica(SegmentIndex segment, NodeIndex node);
  void UndoChanges(size_t kept_change_count);

  const Placement& current_;
  const uint64_t seed_;
  const ShardGroups groups_;
  Placement target_;
  std::vector<Change> changes_;
  // Bounds the time of the displacement searches, in nodes ranked.
  int64_t remaining_work_;

  // The state of one PlaceReplica call.
  Priority priority_ = Priority::kOtherExtra;
  SearchDepth depth_ = SearchDepth::kEvict;
  bool keeps_groups_ = false;
  std::vector<bool> visited_;
};

}  // namespace lockstep::controller
