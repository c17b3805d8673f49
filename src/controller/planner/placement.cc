#include "controller/planner/placement.h"

#include <algorithm>
#include <map>

#include "common/status.h"

namespace lockstep::controller {

Placement::Placement(PlacementPolicy policy, std::vector<PlacementNode> nodes,
                     std::vector<PlacementSegment> segments)
    : policy_(policy),
      nodes_(std::move(nodes)),
      segments_(std::move(segments)),
      has_staged_version_(std::ranges::any_of(segments_, &PlacementSegment::in_staged)),
      replicas_(segments_.size()),
      node_segments_(nodes_.size()),
      used_bytes_(nodes_.size()),
      goal_bytes_(nodes_.size()) {
  // Lost nodes count, so that the loss of a zone does not double the replicas in the others.
  std::map<uint32_t, uint32_t> zone_sizes;
  for (const PlacementNode& node : nodes_) {
    if (!node.draining) ++zone_sizes[node.zone];
  }
  zone_count_ = zone_sizes.size();
  for (uint32_t cap = 1; cap <= policy_.replicas; ++cap) {
    for (const auto& [zone, node_count] : zone_sizes) {
      if (node_count >= cap && zone_caps_.size() < policy_.replicas) zone_caps_.push_back(cap);
    }
  }
}

void Placement::AddReplica(SegmentIndex segment, Replica replica) {
  replicas_[segment].push_back(replica);
  node_segments_[replica.node].push_back(segment);
  used_bytes_[replica.node] += GetSize(segment);
  if (IsGoal(segment) && !replica.leaving) goal_bytes_[replica.node] += GetSize(segment);
}

Replica Placement::RemoveReplica(SegmentIndex segment, NodeIndex node) {
  const auto position = std::ranges::find(replicas_[segment], node, &Replica::node);
  LOCKSTEP_CHECK(position != replicas_[segment].end());
  const Replica replica = *position;
  replicas_[segment].erase(position);
  std::erase(node_segments_[node], segment);
  used_bytes_[node] -= GetSize(segment);
  if (IsGoal(segment) && !replica.leaving) goal_bytes_[node] -= GetSize(segment);
  return replica;
}

void Placement::UpdateReplica(SegmentIndex segment, Replica replica) {
  RemoveReplica(segment, replica.node);
  AddReplica(segment, replica);
}

const Replica* Placement::FindReplica(SegmentIndex segment, NodeIndex node) const {
  const auto position = std::ranges::find(replicas_[segment], node, &Replica::node);
  return position == replicas_[segment].end() ? nullptr : &*position;
}

std::vector<NodeIndex> Placement::ListNodesByZone() const {
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (!nodes_[node].draining) nodes.push_back(node);
  }
  std::ranges::stable_sort(nodes, {}, [&](NodeIndex node) { return nodes_[node].zone; });
  return nodes;
}

bool Placement::IsHeld(const Replica& replica) const {
  const PlacementNode& node = nodes_[replica.node];
  return !replica.leaving && replica.status != ReplicaStatus::kFailed && !node.draining &&
         node.health != NodeHealth::kLost;
}

bool Placement::IsServing(const Replica& replica) const {
  return !replica.leaving && replica.status == ReplicaStatus::kWarm && IsEligible(replica.node);
}

uint32_t Placement::CountHeld(SegmentIndex segment) const {
  return std::ranges::count_if(replicas_[segment],
                               [&](const Replica& replica) { return IsHeld(replica); });
}

uint32_t Placement::CountServing(SegmentIndex segment) const {
  return std::ranges::count_if(replicas_[segment],
                               [&](const Replica& replica) { return IsServing(replica); });
}

uint32_t Placement::CountHeldInZone(SegmentIndex segment, uint32_t zone) const {
  return std::ranges::count_if(replicas_[segment], [&](const Replica& replica) {
    return nodes_[replica.node].zone == zone && IsHeld(replica);
  });
}

uint32_t Placement::GetZoneCap(uint32_t replica_count) const {
  if (zone_caps_.empty()) return 0;
  return zone_caps_[std::clamp<size_t>(replica_count, 1, zone_caps_.size()) - 1];
}

uint32_t Placement::GetProtectedCount(SegmentIndex segment, Priority priority) const {
  const PlacementSegment& entry = segments_[segment];
  if (entry.is_lost) return IsInUse(segment) && priority >= Priority::kActiveExtra ? 1 : 0;
  if (entry.in_active && priority >= Priority::kActiveExtra) return policy_.replicas;
  if (priority == Priority::kOtherExtra) return policy_.replicas;
  if ((entry.in_active && priority >= Priority::kActiveMinimum) ||
      (entry.in_previous && priority >= Priority::kPreviousMinimum) ||
      (entry.in_staged && priority >= Priority::kStagedMinimum)) {
    return policy_.min_replicas;
  }
  return IsInUse(segment) ? 1 : 0;
}

bool Placement::IsEvictable(SegmentIndex segment, NodeIndex node, Priority priority) const {
  const Replica& removed = *FindReplica(segment, node);
  if (!IsHeld(removed)) return false;
  // A warm replica can only be covered by warm ones.
  const bool needs_warm = removed.status == ReplicaStatus::kWarm;
  const uint32_t remaining_count = CountTowardsMinimum(segment, [&](const Replica& replica) {
    return replica.node != node && IsHeld(replica) &&
           (needs_warm ? IsServing(replica) : IsEligible(replica.node));
  });
  const uint32_t protected_count = GetProtectedCount(segment, priority);
  return protected_count <= policy_.min_replicas && remaining_count >= protected_count;
}

Placement FinishLoads(const Placement& placement, std::vector<PlacementNode> nodes,
                      std::vector<PlacementSegment> segments) {
  Placement result(placement.GetPolicy(), std::move(nodes), std::move(segments));
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    for (Replica replica : placement.GetReplicas(segment)) {
      if (replica.status == ReplicaStatus::kLoading) replica.status = ReplicaStatus::kWarm;
      result.AddReplica(segment, replica);
    }
  }
  return result;
}

}  // namespace lockstep::controller
