#include "controller/planner/dry_run.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "common/units.h"
#include "controller/planner/capacity.h"
#include "controller/planner/planner.h"

namespace lockstep::controller {
namespace {

constexpr int kMaxStepCount = 200;
// A wave that keeps this share of the present capacity is not what overloads the cluster.
constexpr double kUnchangedShare = 0.9;

class Prediction {
 public:
  Prediction(const Placement& placement, NodeHealth suspect_outcome) : placement_(placement) {
    std::vector<PlacementNode> nodes = placement.GetNodes();
    for (NodeIndex node = 0; node < nodes.size(); ++node) {
      if (nodes[node].health == NodeHealth::kSuspect) nodes[node].health = suspect_outcome;
      v1::PlannedNode& planned = *plan_.add_nodes();
      planned.set_name(nodes[node].name);
      planned.set_index_memory_limit_bytes(nodes[node].limit_bytes);
      planned.set_index_bytes(placement.GetUsedBytes(node));
      planned.set_peak_index_bytes(placement.GetUsedBytes(node));
      planned.set_final_index_bytes(placement.GetUsedBytes(node));
    }
    placement_ = FinishLoads(placement, std::move(nodes), placement.GetSegments());
    plan_.set_peak_qps(placement.GetPolicy().load.peak_qps);
    SetCapacity(plan_);
  }

  const Placement& GetPlacement() const { return placement_; }
  const v1::RolloutPlan& GetPlan() const { return plan_; }

  // Returns the shortfall of staging.
  Shortfall RunWaves() {
    for (int step = 0; step < kMaxStepCount; ++step) {
      const Placement before = placement_;
      const PlanResult result = PlanNextWave(placement_, {});
      RecordWave(before);
      if (result.settled) return result.shortfall;
      placement_ = FinishLoads(placement_);
    }
    return MeasureShortfall(placement_, placement_.GetPolicy().min_replicas);
  }

  // Activates the staged version if there is one, else retires the previous one.
  void AdvanceVersions() {
    std::vector<PlacementSegment> segments = placement_.GetSegments();
    const bool activating = placement_.HasStagedVersion();
    for (PlacementSegment& segment : segments) {
      segment.in_previous = activating && segment.in_active;
      if (activating) segment.in_active = std::exchange(segment.in_staged, false);
    }
    placement_ = FinishLoads(placement_, placement_.GetNodes(), std::move(segments));
  }

 private:
  template <typename Message>
  void SetCapacity(Message& message) const {
    const MeasuredCapacity capacity =
        PredictMeasuredCapacity(placement_, &PlacementSegment::in_active);
    message.set_capacity_qps(capacity.node_down_qps);
    message.set_full_capacity_qps(capacity.full_qps);
  }

  void RecordWave(const Placement& before) {
    for (SegmentIndex segment = 0; segment < before.GetSegments().size(); ++segment) {
      for (const Replica& replica : before.GetReplicas(segment)) {
        if (placement_.FindReplica(segment, replica.node) != nullptr) continue;
        wave_.set_unloaded_replica_count(wave_.unloaded_replica_count() + 1);
      }
      for (const Replica& replica : placement_.GetReplicas(segment)) {
        if (before.FindReplica(segment, replica.node) != nullptr) continue;
        wave_.set_loaded_replica_count(wave_.loaded_replica_count() + 1);
        wave_.set_loaded_bytes(wave_.loaded_bytes() + before.GetSize(segment));
      }
    }
    for (NodeIndex node = 0; node < before.GetNodes().size(); ++node) {
      v1::PlannedNode& planned = *plan_.mutable_nodes(static_cast<int>(node));
      planned.set_final_index_bytes(placement_.GetUsedBytes(node));
      planned.set_peak_index_bytes(
          std::max(planned.peak_index_bytes(), planned.final_index_bytes()));
    }
    if (wave_.loaded_replica_count() == 0) return;
    wave_.set_after_activation(!before.HasStagedVersion());
    SetCapacity(wave_);
    *plan_.add_waves() = std::exchange(wave_, {});
  }

  Placement placement_;
  v1::RolloutPlan plan_;
  // Collects removals until the next wave that loads replicas.
  v1::PlannedWave wave_;
};

absl::Status MakeRefusal(const Placement& placement, const Shortfall& shortfall,
                         std::string_view requirement) {
  uint32_t node_count = 0;
  std::map<uint32_t, uint32_t> zone_sizes;
  uint64_t limit_bytes = 0;
  for (NodeIndex node = 0; node < placement.GetNodes().size(); ++node) {
    if (!placement.IsEligible(node)) continue;
    ++node_count;
    ++zone_sizes[placement.GetNodes()[node].zone];
    limit_bytes += placement.GetNodes()[node].limit_bytes;
  }
  const uint32_t min_replicas = placement.GetPolicy().min_replicas;
  const uint32_t usable_count = std::transform_reduce(
      zone_sizes.begin(), zone_sizes.end(), 0U, std::plus(),
      [&](const auto& zone) { return std::min(zone.second, placement.GetZoneCap(min_replicas)); });
  if (usable_count < min_replicas) {
    return absl::ResourceExhaustedError(
        fmt::format("min_replicas={0} needs {0} nodes, in different zones where zones exist, but "
                    "{1} nodes in {2} "
                    "zones are available; start more nodes, or lower the controller's --replicas "
                    "and --min-replicas",
                    min_replicas, node_count, zone_sizes.size()));
  }
  return absl::ResourceExhaustedError(fmt::format(
      "the version does not fit in index memory: the shortfall is {} ({} bytes, {} "
      "replicas) to {}, "
      "on {} available nodes of {} with {} in total; raise --index-memory-limit or add nodes",
      FormatSize(shortfall.size_bytes), shortfall.size_bytes, shortfall.replica_count, requirement,
      node_count, placement.GetNodes().size(), FormatSize(limit_bytes)));
}

absl::StatusOr<v1::RolloutPlan> PredictOutcome(const Placement& placement,
                                               NodeHealth suspect_outcome) {
  Prediction prediction(placement, suspect_outcome);
  if (const Shortfall shortfall = prediction.RunWaves(); shortfall.replica_count > 0) {
    return MakeRefusal(prediction.GetPlacement(), shortfall,
                       fmt::format("keep min_replicas={} of each shard of each resident version",
                                   placement.GetPolicy().min_replicas));
  }
  prediction.AdvanceVersions();
  prediction.RunWaves();
  prediction.AdvanceVersions();
  prediction.RunWaves();
  // While nodes are missing or drained, min_replicas is all that can be required.
  const Shortfall shortfall =
      MeasureShortfall(prediction.GetPlacement(), placement.GetTargetCount());
  if (placement.AreAllNodesLive() && shortfall.replica_count > 0 &&
      std::ranges::none_of(placement.GetNodes(), &PlacementNode::draining)) {
    return MakeRefusal(placement, shortfall,
                       fmt::format("hold replicas={} of each shard", placement.GetTargetCount()));
  }
  return prediction.GetPlan();
}

}  // namespace

absl::StatusOr<v1::RolloutPlan> PredictRollout(const Placement& placement) {
  absl::StatusOr<v1::RolloutPlan> plan = PredictOutcome(placement, NodeHealth::kLost);
  if (plan.ok() ||
      std::ranges::count(placement.GetNodes(), NodeHealth::kSuspect, &PlacementNode::health) == 0) {
    return plan;
  }
  return PredictOutcome(placement, NodeHealth::kLive);
}

double GetLowestCapacityQps(const v1::RolloutPlan& plan) {
  double capacity_qps = plan.capacity_qps();
  for (const v1::PlannedWave& wave : plan.waves())
    capacity_qps = std::min(capacity_qps, wave.capacity_qps());
  return capacity_qps;
}

bool CarriesPeak(const v1::RolloutPlan& plan) {
  return GetLowestCapacityQps(plan) >=
         std::min(plan.peak_qps(), kUnchangedShare * plan.capacity_qps());
}

}  // namespace lockstep::controller
