// The planner's model of a cluster: which node holds which segment.

#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "absl/container/inlined_vector.h"

namespace lockstep::controller {

using NodeIndex = uint32_t;
using SegmentIndex = uint32_t;

// The queries that a placement must carry. The times are CPU time, and always positive in sum.
struct QueryLoad {
  // Of the last 24 hours; 0 if its CPU time is unknown.
  double peak_qps = 0;
  // The rate that the previous version may still have to answer.
  double previous_qps = 0;
  // A query costs `search_seconds`, `sub_query_seconds` for each of its nodes, and `list_seconds`
  // for each merged list that they scan.
  double search_seconds = 1e-3;
  double sub_query_seconds = 0;
  double list_seconds = 0;
  // The mean of NodeReport.available_thread_count.
  double threads_per_node = 1;

  bool operator==(const QueryLoad&) const = default;
};

struct PlacementPolicy {
  uint32_t replicas = 3;
  uint32_t min_replicas = 2;
  // All copies cut the catalog alike (ShardGroups), where the cluster allows it. Otherwise, given
  // one zone per replica, a node's shards are spread over all nodes of the other zones, which share
  // the load of a failed node.
  bool is_grouped = true;
  QueryLoad load;

  bool operator==(const PlacementPolicy&) const = default;
};

enum class NodeHealth : uint8_t {
  kLive,
  // Without a lease for less than the grace period. Its replicas are neither used nor replaced.
  kSuspect,
  // Its replicas are replaced.
  kLost,
};

struct PlacementNode {
  std::string name;
  uint32_t zone = 0;
  uint64_t limit_bytes = 0;
  NodeHealth health = NodeHealth::kLive;
  bool draining = false;
  // The node searches as fast as `speed` times QueryLoad::threads_per_node threads on the median
  // CPU. Measured, so it changes at any time.
  double speed = 1;
  // Without the differences in stolen time and CPU speed: by its threads, cores and quota.
  double nominal_speed = 1;

  bool operator==(const PlacementNode&) const = default;
};

// A segment in none of the three versions is obsolete.
struct PlacementSegment {
  std::string digest;
  uint64_t size_bytes = 0;
  // In the first version that lists the segment. The count is 0 for an obsolete one.
  uint32_t shard = 0;
  uint32_t shard_count = 0;
  bool in_active = false;
  bool in_previous = false;
  bool in_staged = false;
  // No node can load it, and its version is outgoing. It keeps one replica, whose node retries it,
  // unless --min-replicas of another segment need the memory.
  bool is_lost = false;
  // Nodes that probably have the segment in their disk cache.
  std::vector<NodeIndex> cached_nodes;

  bool operator==(const PlacementSegment&) const = default;
};

enum class ReplicaStatus : uint8_t { kLoading, kWarm, kFailed };

struct Replica {
  NodeIndex node = 0;
  ReplicaStatus status = ReplicaStatus::kLoading;
  // The replica is removed once the segment's other replicas are warm.
  bool leaving = false;

  bool operator==(const Replica&) const = default;
};

// The claims on memory, highest first. A replica may be evicted only for a higher claim.
enum class Priority : uint8_t {
  kLastReplica,
  kActiveMinimum,
  kPreviousMinimum,
  kStagedMinimum,
  kActiveExtra,
  kOtherExtra,
};

// A value type. A replica that is draining is not part of it.
class Placement {
 public:
  Placement(PlacementPolicy policy, std::vector<PlacementNode> nodes,
            std::vector<PlacementSegment> segments);

  bool operator==(const Placement&) const = default;

  const PlacementPolicy& GetPolicy() const { return policy_; }
  const std::vector<PlacementNode>& GetNodes() const { return nodes_; }
  const std::vector<PlacementSegment>& GetSegments() const { return segments_; }
  uint64_t GetSize(SegmentIndex segment) const { return segments_[segment].size_bytes; }

  void AddReplica(SegmentIndex segment, Replica replica);
  Replica RemoveReplica(SegmentIndex segment, NodeIndex node);
  // Replaces the replica of `segment` on `replica.node`.
  void UpdateReplica(SegmentIndex segment, Replica replica);
  void MarkLost(SegmentIndex segment) { segments_[segment].is_lost = true; }

  // Returns null if `node` has no replica of `segment`.
  const Replica* FindReplica(SegmentIndex segment, NodeIndex node) const;
  const std::vector<Replica>& GetReplicas(SegmentIndex segment) const { return replicas_[segment]; }
  const std::vector<SegmentIndex>& GetNodeSegments(NodeIndex node) const {
    return node_segments_[node];
  }
  uint64_t GetUsedBytes(NodeIndex node) const { return used_bytes_[node]; }
  // The node's share of the goal version.
  uint64_t GetGoalBytes(NodeIndex node) const { return goal_bytes_[node]; }
  bool HasFreeBytes(NodeIndex node, uint64_t size_bytes) const {
    return used_bytes_[node] + size_bytes <= nodes_[node].limit_bytes;
  }

  bool HasStagedVersion() const { return has_staged_version_; }
  // The goal version is the next one if there is one, else the active one.
  bool IsGoal(SegmentIndex segment) const {
    return has_staged_version_ ? segments_[segment].in_staged : segments_[segment].in_active;
  }
  bool IsInUse(SegmentIndex segment) const {
    return segments_[segment].in_active || segments_[segment].in_previous;
  }
  bool IsEligible(NodeIndex node) const {
    return nodes_[node].health == NodeHealth::kLive && !nodes_[node].draining;
  }
  bool AreAllNodesLive() const {
    return std::ranges::all_of(nodes_,
                               [](const auto& node) { return node.health == NodeHealth::kLive; });
  }
  // Without the draining ones. Missing nodes count, so that a failure changes no position.
  std::vector<NodeIndex> ListNodesByZone() const;
  // A held replica counts towards the segment's replica count.
  bool IsHeld(const Replica& replica) const;
  // A held replica that can answer queries now.
  bool IsServing(const Replica& replica) const;
  uint32_t CountHeld(SegmentIndex segment) const;
  uint32_t CountServing(SegmentIndex segment) const;
  uint32_t CountHeldInZone(SegmentIndex segment, uint32_t zone) const;

  // Counts the replicas that match towards min_replicas. Those that share a zone count once if the
  // cluster has enough zones to separate them.
  template <typename Predicate>
  uint32_t CountTowardsMinimum(SegmentIndex segment, const Predicate& matches) const {
    absl::InlinedVector<uint32_t, 8> zones;
    for (const Replica& replica : replicas_[segment]) {
      const uint32_t zone = nodes_[replica.node].zone;
      if (matches(replica) && std::ranges::count(zones, zone) < GetZoneCap(policy_.min_replicas)) {
        zones.push_back(zone);
      }
    }
    return zones.size();
  }

  // The policy's replica count, or the number of nodes if that is lower.
  uint32_t GetTargetCount() const { return static_cast<uint32_t>(zone_caps_.size()); }
  // The most replicas that one zone may have when a segment has `replica_count` of them.
  uint32_t GetZoneCap(uint32_t replica_count) const;
  // Returns whether nodes should share few segments rather than many.
  bool SpreadsReplicas() const { return !policy_.is_grouped && zone_count_ == policy_.replicas; }

  // Returns how many replicas of `segment` have a claim of `priority` or higher.
  uint32_t GetProtectedCount(SegmentIndex segment, Priority priority) const;
  // Returns whether the segment keeps its protected replicas, in distinct zones, without the one
  // on `node`.
  bool IsEvictable(SegmentIndex segment, NodeIndex node, Priority priority) const;

 private:
  PlacementPolicy policy_;
  std::vector<PlacementNode> nodes_;
  std::vector<PlacementSegment> segments_;
  bool has_staged_version_ = false;
  uint32_t zone_count_ = 0;
  // Indexed by the replica count minus 1.
  std::vector<uint32_t> zone_caps_;

  std::vector<std::vector<Replica>> replicas_;
  std::vector<std::vector<SegmentIndex>> node_segments_;
  std::vector<uint64_t> used_bytes_;
  std::vector<uint64_t> goal_bytes_;
};

// Returns the segments that match, largest first, which packs best.
template <typename Predicate>
std::vector<SegmentIndex> SelectSegments(const Placement& placement, const Predicate& matches) {
  std::vector<SegmentIndex> segments;
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    if (matches(segment)) segments.push_back(segment);
  }
  std::ranges::stable_sort(segments, std::greater(),
                           [&](SegmentIndex segment) { return placement.GetSize(segment); });
  return segments;
}

// Returns `placement` with every load finished, and optionally with other nodes and segments.
Placement FinishLoads(const Placement& placement, std::vector<PlacementNode> nodes,
                      std::vector<PlacementSegment> segments);
inline Placement FinishLoads(const Placement& placement) {
  return FinishLoads(placement, placement.GetNodes(), placement.GetSegments());
}

}  // namespace lockstep::controller
