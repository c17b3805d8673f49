#include "controller/planner/release.h"

#include <algorithm>
#include <tuple>

namespace lockstep::controller {
namespace {

bool IsInCrowdedZone(const Placement& placement, SegmentIndex segment, const Replica& replica) {
  return placement.CountHeldInZone(segment, placement.GetNodes()[replica.node].zone) >
         placement.GetZoneCap(placement.GetTargetCount());
}

bool HasSuspectReplica(const Placement& placement, SegmentIndex segment) {
  return std::ranges::any_of(placement.GetReplicas(segment), [&](const Replica& replica) {
    return placement.GetNodes()[replica.node].health == NodeHealth::kSuspect;
  });
}

// Requires a held replica.
void MarkLeastUsefulReplica(Placement& placement, SegmentIndex segment) {
  Replica removed =
      std::ranges::max(placement.GetReplicas(segment), {}, [&](const Replica& replica) {
        return std::tuple(placement.IsHeld(replica), IsInCrowdedZone(placement, segment, replica),
                          replica.status != ReplicaStatus::kWarm,
                          placement.GetGoalBytes(replica.node), replica.node);
      });
  removed.leaving = true;
  placement.UpdateReplica(segment, removed);
}

// A move is cancelled when its destination is lost and the segment depends on the source.
void CancelMoves(Placement& placement, SegmentIndex segment) {
  for (const Replica& replica : std::vector(placement.GetReplicas(segment))) {
    if (replica.leaving && placement.CountHeld(segment) < placement.GetPolicy().min_replicas) {
      placement.UpdateReplica(segment, {replica.node, replica.status, false});
    }
  }
}

// Returns whether the held replicas are all warm, and enough to keep min_replicas.
bool IsServedByHeldReplicas(const Placement& placement, SegmentIndex segment) {
  const auto is_serving = [&](const Replica& replica) { return placement.IsServing(replica); };
  return placement.CountServing(segment) == placement.CountHeld(segment) &&
         placement.CountTowardsMinimum(segment, is_serving) >=
             placement.GetProtectedCount(segment, Priority::kPreviousMinimum);
}

// A missing node keeps its replicas for its return, unless it is lost and being drained.
bool MayReleaseFrom(const PlacementNode& node) {
  return node.health == NodeHealth::kLive || (node.health == NodeHealth::kLost && node.draining);
}

bool IsReleasable(const Placement& placement, SegmentIndex segment, const Replica& replica) {
  if (!placement.IsInUse(segment) && !placement.GetSegments()[segment].in_staged) return true;
  const PlacementNode& node = placement.GetNodes()[replica.node];
  if (!MayReleaseFrom(node)) return false;
  const bool replaced = placement.CountHeld(segment) >= placement.GetTargetCount();
  if (replica.status != ReplicaStatus::kWarm) {
    const auto is_held = [&](const Replica& other) { return placement.IsHeld(other); };
    const bool has_minimum = placement.CountTowardsMinimum(segment, is_held) >=
                             placement.GetProtectedCount(segment, Priority::kPreviousMinimum);
    // A node that restarted with a lower limit would wait for free memory forever.
    return ((replica.leaving || node.draining) && has_minimum) ||
           !placement.HasFreeBytes(replica.node, 0) ||
           (replica.status == ReplicaStatus::kFailed && replaced);
  }
  return (replica.leaving || (node.draining && replaced)) &&
         IsServedByHeldReplicas(placement, segment);
}

template <typename Predicate>
bool RemoveReplicasIf(Placement& placement, const Predicate& should_remove) {
  bool removed = false;
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    for (const Replica& replica : std::vector(placement.GetReplicas(segment))) {
      if (!should_remove(segment, replica)) continue;
      placement.RemoveReplica(segment, replica.node);
      removed = true;
    }
  }
  return removed;
}

}  // namespace

bool ReleaseReplicas(Placement& placement) {
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    CancelMoves(placement, segment);
    if (HasSuspectReplica(placement, segment)) continue;
    while (placement.CountHeld(segment) > placement.GetPolicy().replicas) {
      MarkLeastUsefulReplica(placement, segment);
    }
  }
  return RemoveReplicasIf(placement, [&](SegmentIndex segment, const Replica& replica) {
    return IsReleasable(placement, segment, replica);
  });
}

bool ReleaseUnreplacedReplicas(Placement& placement) {
  return RemoveReplicasIf(placement, [&](SegmentIndex segment, const Replica& replica) {
    const PlacementNode& node = placement.GetNodes()[replica.node];
    return node.draining && MayReleaseFrom(node) && IsServedByHeldReplicas(placement, segment);
  });
}

void MarkZoneConflicts(Placement& placement) {
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    const bool conflicts =
        std::ranges::any_of(placement.GetReplicas(segment), [&](const Replica& replica) {
          return placement.IsHeld(replica) && IsInCrowdedZone(placement, segment, replica);
        });
    if (conflicts && placement.IsGoal(segment) && !HasSuspectReplica(placement, segment)) {
      MarkLeastUsefulReplica(placement, segment);
    }
  }
}

}  // namespace lockstep::controller
