#include "controller/planner/planner.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "controller/planner/capacity.h"
#include "controller/planner/release.h"
#include "controller/planner/solver.h"
#include "controller/planner/wave.h"

namespace lockstep::controller {
namespace {

// A tight fit is attempted again with other tie-breaks, as often as the size of the problem (nodes
// times segments) goes into this budget.
constexpr uint64_t kAttemptBudget = 32'000;
constexpr uint64_t kMaxAttemptCount = 24;
// Optional staged replicas delay the activation and take the memory of changes, so they must add
// this much capacity.
constexpr double kMinCapacityGain = 1.2;
// The previous version keeps capacity for this multiple of its rate, because its nodes also answer
// the active version and load replicas.
constexpr double kPreviousHeadroom = 4;

std::vector<SegmentIndex> SelectGoalSegments(const Placement& placement) {
  return SelectSegments(placement, [&](SegmentIndex segment) { return placement.IsGoal(segment); });
}

uint32_t CountLiveHeld(const Placement& placement, SegmentIndex segment) {
  return placement.CountTowardsMinimum(segment, [&](const Replica& replica) {
    return placement.IsHeld(replica) && placement.IsEligible(replica.node);
  });
}

// The higher claims count leaving replicas and ignore zones, so that only a real loss of replicas
// evicts another segment below min_replicas.
bool NeedsRepair(const Placement& placement, SegmentIndex segment, Priority priority) {
  const auto is_held = [&](const Replica& replica) { return placement.IsHeld(replica); };
  const auto is_present = [&](const Replica& replica) {
    return replica.status != ReplicaStatus::kFailed &&
           placement.GetNodes()[replica.node].health != NodeHealth::kLost;
  };
  const uint32_t count = priority == Priority::kPreviousMinimum
                             ? placement.CountTowardsMinimum(segment, is_held)
                             : std::ranges::count_if(placement.GetReplicas(segment), is_present);
  return count < placement.GetProtectedCount(segment, priority);
}

bool IsLoading(const Placement& placement, std::optional<NodeIndex> ignored_node) {
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    for (const Replica& replica : placement.GetReplicas(segment)) {
      if (replica.status == ReplicaStatus::kLoading && placement.IsEligible(replica.node) &&
          replica.node != ignored_node) {
        return true;
      }
    }
  }
  return false;
}

// Restores the replicas that have a claim of `priority`, as far as memory allows.
void RepairSegments(Placement& placement, Priority priority, bool frozen) {
  const std::vector<SegmentIndex> segments = SelectSegments(
      placement, [&](SegmentIndex segment) { return NeedsRepair(placement, segment, priority); });
  if (segments.empty()) return;
  // The lowest claims are evicted first, on whichever node they are.
  for (const Priority claim :
       {Priority::kOtherExtra, Priority::kStagedMinimum, Priority::kPreviousMinimum,
        Priority::kActiveMinimum, Priority::kLastReplica}) {
    if (claim < priority || (frozen && claim != Priority::kOtherExtra)) break;
    Solver solver(placement);
    for (const SegmentIndex segment : segments) {
      while (NeedsRepair(solver.GetTarget(), segment, priority) &&
             solver.PlaceReplica(segment, claim, SearchDepth::kRevise)) {
      }
    }
    solver.RestoreEvictedReplicas();
    StartWave(placement, solver.GetTarget(), claim,
              frozen ? WaveScope::kFreeMemory : WaveScope::kAll);
  }
}

// Raises `segments` towards the target count. Returns whether all reached it, or every live node.
bool PlaceExtras(Solver& solver, const std::vector<SegmentIndex>& segments, Priority priority,
                 SearchDepth depth) {
  solver.PlaceOnPreferredNodes(segments, priority, /*only_groups=*/false);
  const Placement& target = solver.GetTarget();
  const auto eligible_count = std::ranges::count_if(
      target.ListNodesByZone(), [&](NodeIndex node) { return target.IsEligible(node); });
  bool complete = true;
  for (const SegmentIndex segment : segments) {
    while (target.CountHeld(segment) < target.GetTargetCount() &&
           solver.PlaceReplica(segment, priority, depth)) {
    }
    complete &=
        target.CountHeld(segment) >= std::min<uint32_t>(target.GetTargetCount(), eligible_count);
  }
  return complete;
}

Shortfall PlaceStagedMinimum(Solver& solver, SearchDepth depth) {
  const Placement& target = solver.GetTarget();
  const uint32_t min_replicas = target.GetPolicy().min_replicas;
  Shortfall shortfall;
  for (const SegmentIndex segment : SelectGoalSegments(target)) {
    while (CountLiveHeld(target, segment) < min_replicas &&
           solver.PlaceReplica(segment, Priority::kStagedMinimum, depth)) {
    }
    const uint32_t missing_count =
        min_replicas - std::min(min_replicas, CountLiveHeld(target, segment));
    shortfall.replica_count += missing_count;
    shortfall.size_bytes += missing_count * target.GetSize(segment);
  }
  return shortfall;
}

// Returns the solver's target, with further replicas of `segments` in its free memory if they add
// enough capacity. Skips the segments that lost a replica above min_replicas. Placing it on another
// node would be a move, which keeps its source until the next wave, and that wave could undo it.
Placement CompleteTarget(Solver& solver, const Placement& placement,
                         std::vector<SegmentIndex> segments) {
  solver.RestoreEvictedReplicas();
  const Placement minimal = solver.GetTarget();
  std::erase_if(segments, [&](SegmentIndex segment) {
    return minimal.CountHeld(segment) < placement.CountHeld(segment);
  });
  PlaceExtras(solver, segments, Priority::kOtherExtra, SearchDepth::kEvict);
  const auto predict_capacity = [](const Placement& target) {
    return PredictCapacity(FinishLoads(target), &PlacementSegment::in_staged);
  };
  return predict_capacity(solver.GetTarget()) > kMinCapacityGain * predict_capacity(minimal)
             ? solver.GetTarget()
             : minimal;
}

struct StagingTarget {
  // Unset if there is a shortfall.
  std::optional<Placement> placement;
  Shortfall shortfall;
};

// The activation moves all queries at once, so both versions must carry them.
double PredictActivationCapacity(const Placement& placement) {
  return std::min(PredictCapacity(placement, &PlacementSegment::in_active),
                  PredictCapacity(placement, &PlacementSegment::in_staged));
}

// Compares the orders by their groups alone, so that neither the progress of the rollout nor a
// failure changes the choice.
ShardGroups ChooseOrder(const Placement& placement) {
  ShardGroups beside(placement, RolloutOrder::kBeside);
  ShardGroups replace(placement, RolloutOrder::kReplace);
  const std::optional<Placement> replaced = replace.PlaceGroups(placement);
  if (!replaced) return beside;
  const std::optional<Placement> shared = beside.PlaceGroups(placement);
  return shared && PredictActivationCapacity(*shared) > PredictActivationCapacity(*replaced)
             ? beside
             : replace;
}

// Plans as if the loads in progress had finished, so that a lagging node changes no group.
StagingTarget SolveStaging(const Placement& current) {
  const Placement placement = FinishLoads(current);
  const std::vector<SegmentIndex> changed = SelectSegments(placement, [&](SegmentIndex segment) {
    return placement.IsGoal(segment) && !placement.IsInUse(segment);
  });
  if (Solver solver(placement);
      PlaceExtras(solver, changed, Priority::kOtherExtra, SearchDepth::kEvict) &&
      PlaceStagedMinimum(solver, SearchDepth::kEvict).replica_count == 0) {
    return {solver.GetTarget(), {}};
  }
  if (const ShardGroups groups = ChooseOrder(current); groups.PlaceGroups(placement)) {
    Solver solver(placement, groups);
    solver.PlaceOnPreferredNodes(changed, Priority::kStagedMinimum, /*only_groups=*/true);
    if (PlaceStagedMinimum(solver, SearchDepth::kRevise).replica_count == 0)
      return {CompleteTarget(solver, placement, changed), {}};
  }
  const uint64_t problem_size = placement.GetNodes().size() * placement.GetSegments().size();
  const uint64_t attempt_count = std::clamp<uint64_t>(
      kAttemptBudget / std::max<uint64_t>(problem_size, 1), 1, kMaxAttemptCount);
  std::optional<Shortfall> least;
  for (const SearchDepth depth : {SearchDepth::kRevise, SearchDepth::kMove}) {
    for (uint64_t seed = 0; seed < attempt_count; ++seed) {
      Solver solver(placement, ShardGroups(placement), seed);
      const Shortfall shortfall = PlaceStagedMinimum(solver, depth);
      if (shortfall.replica_count == 0) return {CompleteTarget(solver, placement, changed), {}};
      if (!least || shortfall.size_bytes < least->size_bytes) least = shortfall;
    }
  }
  return {std::nullopt, *least};
}

bool IsCanaryWarm(const Placement& placement) {
  return !SelectSegments(placement, [&](SegmentIndex segment) {
            return !placement.IsInUse(segment) && placement.CountServing(segment) > 0;
          }).empty();
}

// Returns the nodes that keep all their replicas while a mirror keeps only some. They divide their
// merged lists when the mirror is trimmed, which needs the memory that is free until then.
std::vector<NodeIndex> ListDividingNodes(const Placement& placement, const Placement& target) {
  const auto is_trimmed = [&](NodeIndex node) {
    return std::ranges::any_of(placement.GetNodeSegments(node), [&](SegmentIndex segment) {
      return target.FindReplica(segment, node) == nullptr;
    });
  };
  std::vector<NodeIndex> nodes = placement.ListNodesByZone();
  std::erase_if(nodes, [&](NodeIndex node) {
    return is_trimmed(node) ||
           std::ranges::none_of(placement.GetNodeSegments(node), [&](SegmentIndex segment) {
             return target.CountHeld(segment) < placement.CountHeld(segment);
           });
  });
  return nodes;
}

// Old replicas are trimmed as late as possible: the canary, the free memory and the prefetches come
// first. Returns whether a wave has started, or waits for the prefetches.
bool StartStagingWave(Placement& placement, const Placement& target, bool is_prefetching) {
  const std::vector<NodeIndex> dividing_nodes = ListDividingNodes(placement, target);
  for (const WaveScope scope : {WaveScope::kCanary, WaveScope::kFreeMemory}) {
    if (scope == WaveScope::kCanary && IsCanaryWarm(placement)) continue;
    Placement after = placement;
    // The next wave is solved anew, so a partial wave must leave a problem that the solver solves.
    if (StartWave(after, target, Priority::kStagedMinimum, scope, dividing_nodes) > 0 &&
        SolveStaging(after).placement) {
      placement = std::move(after);
      return true;
    }
  }
  Placement after = placement;
  const uint32_t load_count = StartWave(after, target, Priority::kStagedMinimum, WaveScope::kAll);
  if (is_prefetching && load_count > 0) return true;
  // If the activation needs evictions that wait for a lagging node, an earlier trim of the other
  // nodes would only prolong the time at min_replicas.
  if (Placement finished = FinishLoads(placement);
      MeasureShortfall(after, placement.GetPolicy().min_replicas).replica_count > 0 &&
      StartWave(finished, target, Priority::kStagedMinimum, WaveScope::kAll) > load_count) {
    return false;
  }
  placement = std::move(after);
  return load_count > 0;
}

// While a version is staged, which may be for hours, the active version's replicas on lost and
// draining nodes are replaced in the memory that it leaves free.
bool ReplaceActiveReplicas(Placement& placement) {
  const auto is_departing = [&](const Replica& replica) {
    const PlacementNode& node = placement.GetNodes()[replica.node];
    return node.draining || node.health == NodeHealth::kLost;
  };
  const std::vector<SegmentIndex> segments = SelectSegments(placement, [&](SegmentIndex segment) {
    return placement.GetSegments()[segment].in_active &&
           std::ranges::any_of(placement.GetReplicas(segment), is_departing);
  });
  if (segments.empty()) return false;
  Solver solver(placement);
  PlaceExtras(solver, segments, Priority::kOtherExtra, SearchDepth::kEvict);
  return StartWave(placement, solver.GetTarget(), Priority::kOtherExtra, WaveScope::kFreeMemory) >
         0;
}

Placement SolveRestoration(const Placement& placement, bool may_move) {
  Solver solver(placement);
  PlaceExtras(solver, SelectGoalSegments(placement), Priority::kActiveExtra,
              may_move ? SearchDepth::kMove : SearchDepth::kRevise);
  solver.RestoreEvictedReplicas();
  return solver.GetTarget();
}

// Returns `placement` with as many nodes restored as the load of the previous version permits.
Placement RestoreReplicaCount(const Placement& placement, bool may_move) {
  const Placement target = SolveRestoration(placement, may_move);
  const std::vector<NodeIndex> nodes = placement.ListNodesByZone();
  const auto restore_nodes = [&](size_t node_count) {
    Placement after = placement;
    StartWave(after, target, Priority::kActiveExtra, WaveScope::kAll,
              std::span(nodes).subspan(node_count));
    return after;
  };
  const double previous_qps = placement.GetPolicy().load.previous_qps;
  if (previous_qps == 0) return restore_nodes(nodes.size());
  const double required_qps = std::min(kPreviousHeadroom * previous_qps,
                                       PredictCapacity(placement, &PlacementSegment::in_previous));
  const auto counts = std::views::iota(1, static_cast<int>(nodes.size()) + 1);
  const auto excessive = std::ranges::partition_point(counts, [&](size_t count) {
    return PredictCapacity(restore_nodes(count), &PlacementSegment::in_previous) >= required_qps;
  });
  Placement after = restore_nodes(excessive - counts.begin());
  StartWave(after, target, Priority::kActiveExtra, WaveScope::kFreeMemory);
  return after;
}

// Assigns the replicas that the retired version had displaced. Each node loads them as soon as it
// has unloaded, instead of when the slowest has. Any restoration that needs a move waits for that.
void RestoreAfterRetirement(Placement& placement) {
  const auto is_only_active = [](const PlacementSegment& segment) {
    return !segment.in_staged && !segment.in_previous;
  };
  if (!std::ranges::all_of(placement.GetSegments(), is_only_active) ||
      std::ranges::all_of(placement.GetSegments(), &PlacementSegment::in_active) ||
      !placement.AreAllNodesLive() || IsLoading(placement, std::nullopt)) {
    return;
  }
  Placement after = RestoreReplicaCount(placement, /*may_move=*/false);
  if (MeasureShortfall(after, after.GetTargetCount()).replica_count == 0)
    placement = std::move(after);
}

// A node that returns empty during a rollout would load replicas of the outgoing version that the
// next wave evicts. Removes those.
void CancelSupersededLoads(Placement& placement) {
  const Priority priority =
      placement.HasStagedVersion() ? Priority::kStagedMinimum : Priority::kActiveExtra;
  std::optional<Placement> target;
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    if (placement.IsGoal(segment) || !placement.IsInUse(segment)) continue;
    for (const Replica& replica : std::vector(placement.GetReplicas(segment))) {
      if (replica.status != ReplicaStatus::kLoading || !placement.IsEligible(replica.node) ||
          !placement.IsEvictable(segment, replica.node, priority)) {
        continue;
      }
      if (!target) {
        target = placement.HasStagedVersion()
                     ? SolveStaging(placement).placement.value_or(placement)
                     : RestoreReplicaCount(FinishLoads(placement), /*may_move=*/false);
      }
      if (target->FindReplica(segment, replica.node) == nullptr) {
        placement.RemoveReplica(segment, replica.node);
      }
    }
  }
}

bool RebalanceNodes(Placement& placement) {
  Solver solver(placement);
  solver.BalanceNodes();
  return StartWave(placement, solver.GetTarget(), Priority::kOtherExtra, WaveScope::kFreeMemory) >
         0;
}

// Replicas move only while no node is about to return, and no replica of the active version waits
// for the memory of the previous one.
bool MayMoveReplicas(const Placement& placement) {
  return (std::ranges::none_of(placement.GetSegments(), &PlacementSegment::in_previous) ||
          MeasureShortfall(placement, placement.GetTargetCount()).replica_count == 0) &&
         std::ranges::count(placement.GetNodes(), NodeHealth::kSuspect, &PlacementNode::health) ==
             0;
}

}  // namespace

bool RepairReplicas(Placement& placement, bool frozen) {
  const bool released = !frozen && ReleaseReplicas(placement);
  for (const Priority priority :
       {Priority::kLastReplica, Priority::kActiveMinimum, Priority::kPreviousMinimum}) {
    RepairSegments(placement, priority, frozen);
  }
  return released;
}

PlanResult PlanNextWave(Placement& placement, const PlanConditions& conditions) {
  const bool released = RepairReplicas(placement, conditions.frozen);
  if (conditions.frozen) return {};
  if (IsLoading(placement, conditions.lagging_node)) {
    CancelSupersededLoads(placement);
    return {};
  }
  if (conditions.unloading || released) {
    if (released) RestoreAfterRetirement(placement);
    return {};
  }

  const bool is_lagging = IsLoading(placement, std::nullopt);
  Shortfall shortfall;
  if (placement.HasStagedVersion()) {
    const StagingTarget target = SolveStaging(placement);
    if (target.placement && StartStagingWave(placement, *target.placement, conditions.prefetching))
      return {};
    shortfall = target.placement ? MeasureShortfall(placement, placement.GetPolicy().min_replicas)
                                 : target.shortfall;
    if (is_lagging &&
        (shortfall.replica_count > 0 || PredictCapacity(placement, &PlacementSegment::in_staged) <
                                            placement.GetPolicy().load.peak_qps)) {
      return {};
    }
    if (shortfall.replica_count == 0 && !is_lagging && ReplaceActiveReplicas(placement)) return {};
  } else {
    const bool may_move = !is_lagging && MayMoveReplicas(placement);
    if (may_move) MarkZoneConflicts(placement);
    const Placement before = std::exchange(placement, RestoreReplicaCount(placement, may_move));
    if (placement != before || is_lagging) return {};
    if (may_move && RebalanceNodes(placement)) return {};
  }
  return {.settled = !ReleaseUnreplacedReplicas(placement), .shortfall = shortfall};
}

PlanResult CachingPlanner::PlanNextWave(Placement& placement, const PlanConditions& conditions) {
  if (conditions == conditions_ && placement == placement_) return result_;
  Placement before = placement;
  const PlanResult result = controller::PlanNextWave(placement, conditions);
  if (placement == before) {
    placement_ = std::move(before);
    conditions_ = conditions;
    result_ = result;
  }
  return result;
}

Shortfall MeasureShortfall(const Placement& placement, uint32_t replica_count) {
  Shortfall shortfall;
  for (const SegmentIndex segment : SelectGoalSegments(placement)) {
    const uint32_t missing_count =
        replica_count - std::min(replica_count, placement.CountHeld(segment));
    shortfall.replica_count += missing_count;
    shortfall.size_bytes += missing_count * placement.GetSize(segment);
  }
  return shortfall;
}

}  // namespace lockstep::controller
