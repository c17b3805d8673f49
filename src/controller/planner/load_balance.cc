#include "controller/planner/load_balance.h"

#include <algorithm>
#include <numeric>
#include <vector>

namespace lockstep::controller {
namespace {

// In multiples of the mean node's load. The gap between them keeps noise from causing loads.
constexpr double kHotLoad = 1.2;
constexpr double kBalancedLoad = 1.05;
// The least by which extra replicas must lower the higher load of the two nodes.
constexpr double kMinGain = 0.02;
// The rest of a node's memory stays free for the deltas of upserts.
constexpr double kMaxMemoryShare = 0.9;
constexpr size_t kMaxReplicaFactor = 4;

// Assumes that the replicas of a segment share its load equally. Every change lowers the highest of
// the loads above kBalancedLoad that it affects, or affects none, so the changes end.
class LoadBalancer {
 public:
  explicit LoadBalancer(Placement& placement)
      : placement_(placement), loads_(placement.GetNodes().size()) {
    for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment)
      AddLoad(segment, 1);
    for (NodeIndex node = 0; node < loads_.size(); ++node) {
      if (placement.IsEligible(node)) nodes_.push_back(node);
    }
    mean_load_ = std::reduce(loads_.begin(), loads_.end()) / std::max<double>(1, nodes_.size());
  }

  bool RemoveUnneededReplicas() {
    bool has_removed = false;
    for (SegmentIndex segment = 0; segment < placement_.GetSegments().size(); ++segment) {
      // Clients of its space may still search the previous version, whose loads are unknown.
      if (!placement_.GetSegments()[segment].in_active) continue;
      for (const Replica& replica : std::vector(placement_.GetReplicas(segment))) {
        if (!replica.extra || IsNeeded(segment, replica)) continue;
        AddLoad(segment, -1);
        placement_.RemoveReplica(segment, replica.node);
        AddLoad(segment, 1);
        has_removed = true;
      }
    }
    return has_removed;
  }

  // Adds replicas of one segment, for the hottest node that they can relieve.
  bool RelieveOneNode() {
    std::ranges::stable_sort(nodes_, {}, [&](NodeIndex node) { return loads_[node]; });
    for (auto hot = nodes_.rbegin(); hot != nodes_.rend() && loads_[*hot] > kHotLoad * mean_load_;
         ++hot) {
      std::vector<SegmentIndex> segments = placement_.GetNodeSegments(*hot);
      std::ranges::stable_sort(segments, std::greater(),
                               [&](SegmentIndex segment) { return GetReplicaLoad(segment, 0); });
      for (const SegmentIndex segment : segments) {
        const std::vector<NodeIndex> cold_nodes = FindColdNodes(segment, *hot);
        if (cold_nodes.empty()) continue;
        AddLoad(segment, -1);
        for (const NodeIndex node : cold_nodes)
          placement_.AddReplica(segment, {.node = node, .extra = true});
        AddLoad(segment, 1);
        return true;
      }
    }
    return false;
  }

 private:
  bool SharesLoad(const Replica& replica) const {
    return placement_.IsEligible(replica.node) && !replica.leaving &&
           replica.status != ReplicaStatus::kFailed;
  }

  // With `added_count` more replicas than the segment has.
  double GetReplicaLoad(SegmentIndex segment, int added_count) const {
    const auto count =
        std::ranges::count_if(placement_.GetReplicas(segment),
                              [&](const Replica& replica) { return SharesLoad(replica); });
    return placement_.GetSegments()[segment].query_load / std::max<double>(1, count + added_count);
  }

  void AddLoad(SegmentIndex segment, int sign) {
    const double load = sign * GetReplicaLoad(segment, 0);
    for (const Replica& replica : placement_.GetReplicas(segment)) {
      if (SharesLoad(replica)) loads_[replica.node] += load;
    }
  }

  bool IsNeeded(SegmentIndex segment, const Replica& extra) const {
    if (!SharesLoad(extra) || !placement_.IsEvictable(segment, extra.node, Priority::kOtherExtra))
      return true;
    const double increase = GetReplicaLoad(segment, -1) - GetReplicaLoad(segment, 0);
    return std::ranges::any_of(placement_.GetReplicas(segment), [&](const Replica& other) {
      return other.node != extra.node && SharesLoad(other) &&
             loads_[other.node] + increase > kBalancedLoad * mean_load_;
    });
  }

  // Returns the fewest nodes whose replicas would lower the load of `hot_node` and keep theirs
  // below it. One replica may not suffice, because it takes too large a share.
  std::vector<NodeIndex> FindColdNodes(SegmentIndex segment, NodeIndex hot_node) const {
    if (!SharesLoad(*placement_.FindReplica(segment, hot_node))) return {};
    const double min_gain = kMinGain * mean_load_;
    const size_t max_count = kMaxReplicaFactor * placement_.GetPolicy().replicas;
    std::vector<NodeIndex> cold_nodes;
    for (const NodeIndex node : nodes_) {
      if (placement_.GetReplicas(segment).size() + cold_nodes.size() >= max_count) break;
      if (placement_.FindReplica(segment, node) != nullptr ||
          placement_.GetUsedBytes(node) + placement_.GetSize(segment) >
              kMaxMemoryShare * placement_.GetNodes()[node].limit_bytes) {
        continue;
      }
      cold_nodes.push_back(node);
      const double replica_load = GetReplicaLoad(segment, static_cast<int>(cold_nodes.size()));
      if (replica_load + min_gain <= GetReplicaLoad(segment, 0) &&
          loads_[node] + replica_load + min_gain <= loads_[hot_node]) {
        return cold_nodes;
      }
    }
    return {};
  }

  Placement& placement_;
  // By node.
  std::vector<double> loads_;
  // The eligible ones.
  std::vector<NodeIndex> nodes_;
  double mean_load_ = 0;
};

}  // namespace

bool BalanceQueryLoad(Placement& placement) {
  LoadBalancer balancer(placement);
  // The memory of a removed replica is free only in a later wave.
  if (balancer.RemoveUnneededReplicas()) return true;
  bool has_added = false;
  while (balancer.RelieveOneNode()) has_added = true;

  return has_added;
}

}  // namespace lockstep::controller
