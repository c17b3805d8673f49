#include "controller/core/upserts.h"

#include <algorithm>
#include <tuple>

#include "cluster/table.h"
#include "common/units.h"
#include "controller/core/assignments.h"
#include "controller/core/membership.h"
#include "controller/core/versions.h"
#include "controller/planner/capacity.h"
#include "controller/planner/dry_run.h"
#include "controller/planner/release.h"
#include "controller/planner/solver.h"
#include "controller/planner/wave.h"

namespace lockstep::controller {
namespace {

// Evicts extra replicas first, and other replicas of the active version last.
void EvictUntilFits(Placement& placement, NodeIndex node, Priority priority) {
  while (!placement.HasFreeBytes(node, 0)) {
    std::vector<SegmentIndex> segments = placement.GetNodeSegments(node);
    std::erase_if(segments, [&](SegmentIndex segment) {
      return !placement.IsEvictable(segment, node, priority);
    });
    if (segments.empty()) return;
    placement.RemoveReplica(
        std::ranges::min(segments, {},
                         [&](SegmentIndex segment) {
                           const PlacementSegment& entry = placement.GetSegments()[segment];
                           return std::tuple(!placement.FindReplica(segment, node)->extra,
                                             entry.in_active, entry.in_next, entry.in_previous,
                                             segment);
                         }),
        node);
  }
}

// Returns by how much `node` exceeds its limit once its leaving replicas are gone.
uint64_t CountExcessBytes(const Placement& placement, NodeIndex node) {
  uint64_t size_bytes = 0;
  for (const SegmentIndex segment : placement.GetNodeSegments(node)) {
    if (!placement.FindReplica(segment, node)->leaving) size_bytes += placement.GetSize(segment);
  }
  return size_bytes - std::min(size_bytes, placement.GetNodes()[node].limit_bytes);
}

// Starts moves to nodes that have free memory or evictable replicas.
void MoveUntilFits(Placement& placement, NodeIndex node) {
  for (const SegmentIndex segment : std::vector(placement.GetNodeSegments(node))) {
    if (CountExcessBytes(placement, node) == 0) return;
    if (!placement.IsServing(*placement.FindReplica(segment, node))) continue;
    Placement without_replica = placement;
    without_replica.RemoveReplica(segment, node);
    Solver solver(without_replica);
    if (solver.PlaceReplica(segment, Priority::kStagedMinimum, SearchDepth::kEvict)) {
      StartWave(placement, solver.GetTarget(), Priority::kStagedMinimum, WaveScope::kAll);
    }
  }
}

bool HaveQueriesDrained(const TableUpdate& update) {
  const uint64_t activation_number = update.GetState().activation_table_number();
  const auto has_drained = [&](const auto& entry) {
    return entry.second->drained_table_number() >= activation_number;
  };
  return std::ranges::all_of(update.reports.routers, has_drained) ||
         update.observations.GetTableAge(activation_number, update.now) >=
             update.options.drain_timeout;
}

// Returns the lagging node if `version` can carry the peak without it.
const internal::NodeEntry* FindDispensableNode(const TableUpdate& update,
                                               const internal::VersionEntry& version) {
  const std::optional<NodeIndex> node =
      update.observations.FindLaggingNode(update.table, update.now);
  if (!node) return nullptr;
  const Placement placement = ReadPlacement(update);
  std::vector<PlacementNode> nodes = placement.GetNodes();
  nodes[*node].health = NodeHealth::kSuspect;
  const double capacity_qps =
      PredictCapacity(FinishLoads(placement, std::move(nodes), placement.GetSegments()),
                      IsSameVersion(version, update.table.next()) ? &PlacementSegment::in_next
                                                                  : &PlacementSegment::in_active);
  return capacity_qps >= placement.GetPolicy().load.peak_qps
             ? &update.table.nodes(static_cast<int>(*node))
             : nullptr;
}

}  // namespace

bool HasDeltas(const internal::VersionEntry* version) {
  return std::ranges::any_of(version->segments(),
                             [](const auto& segment) { return !segment.deltas().empty(); });
}

bool UsesUpsertSlots(const TableUpdate& update, const internal::VersionEntry& version) {
  const internal::RoutingTable& table = update.table;
  if (IsSameVersion(version, table.next()) || IsSameVersion(version, table.previous()))
    return false;
  if (IsSameVersion(version, table.active())) return table.upsert_count() > 0;
  return IsSameVersion(version, table.next_upsert()) ||
         IsSameVersion(version, update.GetState().upsert_rollback_target().version()) ||
         (version.upsert() && version.base_manifest_digest() == table.active().manifest().digest());
}

bool HasMergedShards(const internal::RoutingTable& table) {
  const ShardsByDigest active = IndexShards(table.active());
  return std::ranges::any_of(table.next_upsert().segments(), [&](const auto& segment) {
    return !active.contains(segment.digest());
  });
}

absl::Status EvictForDeltas(const internal::RoutingTable& table, Placement& placement) {
  if (std::ranges::none_of(cluster::ListVersions(table), HasDeltas)) return absl::OkStatus();
  uint64_t shortfall_bytes = 0;
  std::vector<std::string> node_names;
  for (NodeIndex node = 0; node < placement.GetNodes().size(); ++node) {
    if (!placement.IsEligible(node)) continue;
    EvictUntilFits(placement, node, Priority::kStagedMinimum);
    if (placement.HasFreeBytes(node, 0)) continue;
    // The previous upsert is about to free memory.
    if (node_names.empty() && !table.has_previous_upsert()) {
      MoveUntilFits(placement, node);
      // PredictStaging refuses an upsert that would make the full version incomplete in this way.
      if (table.has_next() && table.has_next_upsert() && CountExcessBytes(placement, node) > 0) {
        EvictUntilFits(placement, node, Priority::kPreviousMinimum);
      }
    }
    const uint64_t excess_bytes = CountExcessBytes(placement, node);
    if (excess_bytes == 0) continue;
    shortfall_bytes += excess_bytes;
    node_names.push_back(placement.GetNodes()[node].name);
  }
  if (node_names.empty()) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "the version does not fit in index memory: the shortfall is {} ({} bytes) to hold the deltas "
      "beside their base segments on {}; raise --index-memory-limit or add nodes",
      FormatSize(shortfall_bytes), shortfall_bytes, FormatNames(node_names)));
}

absl::StatusOr<v1::RolloutPlan> PredictStaging(TableUpdate update, bool upsert) {
  const bool has_previous_upsert = update.table.has_previous_upsert();
  update.table.clear_previous_upsert();
  Placement placement = ReadPlacement(update);
  // A segment that no node can load through the active manifest is tried through the staged one.
  const ShardsByDigest staged = IndexShards(GetNextVersion(update.table, upsert));
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    if (placement.CountServing(segment) > 0 ||
        !staged.contains(placement.GetSegments()[segment].digest)) {
      continue;
    }
    for (Replica replica : std::vector(placement.GetReplicas(segment))) {
      if (replica.status != ReplicaStatus::kFailed) continue;
      replica.status = ReplicaStatus::kLoading;
      placement.UpdateReplica(segment, replica);
    }
  }
  if (has_previous_upsert) ReleaseReplicas(placement);
  LOCKSTEP_RETURN_IF_ERROR(EvictForDeltas(update.table, placement));
  absl::StatusOr<v1::RolloutPlan> plan = PredictRollout(placement);
  if (!upsert || !update.table.has_next()) return plan;
  // The merged shards load at once. The other waves belong to the full rollout.
  const int wave_count = HasMergedShards(update.table) ? 1 : 0;
  if (!plan.ok()) {
    // An upsert is not refused for a shortfall that the full rollout has without it.
    update.table.clear_next_upsert();
    Placement without_upsert = ReadPlacement(update);
    if (has_previous_upsert) ReleaseReplicas(without_upsert);
    if (!PredictRollout(without_upsert).ok()) plan = PredictUpsertAlone(placement);
  }
  while (plan.ok() && plan->waves_size() > wave_count) plan->mutable_waves()->RemoveLast();
  return plan;
}

void EndUpsertRetention(TableUpdate& update) { update.GetMutableState().clear_upsert_retention(); }

std::string ApplyUpsertRetention(TableUpdate& update) {
  if (!update.table.has_previous_upsert()) return "";
  const std::string& name = update.table.previous_upsert().name();
  std::string waiting_for =
      DescribeRetentionTime(update, update.GetState().upsert_retention(), name);
  if (!waiting_for.empty()) return waiting_for;
  // Deltas have no assignments to drain: nodes unload them when the version leaves the table.
  if (!HaveQueriesDrained(update)) return fmt::format("the queries on version {} to finish", name);
  update.table.clear_previous_upsert();
  EndUpsertRetention(update);
  return "";
}

std::string FindDeltaError(const TableUpdate& update, const internal::VersionEntry& version) {
  for (const auto& [name, report] : update.reports.nodes) {
    const internal::ManifestReport* manifest = FindManifestReport(*report, version);
    if (manifest != nullptr && !manifest->delta_error().empty()) {
      return fmt::format("a delta failed on node {}: {}", name, manifest->delta_error());
    }
  }
  return "";
}

DeltaProgress MeasureDeltaProgress(const TableUpdate& update,
                                   const internal::VersionEntry& version) {
  const ShardsByDigest shards = IndexShards(version);
  const internal::NodeEntry* dispensable_node = FindDispensableNode(update, version);
  DeltaProgress progress;
  for (const internal::NodeEntry& node : update.table.nodes()) {
    const internal::NodeReport* report = FindLiveReport(update.reports, node.name());
    if (report == nullptr) continue;
    for (const internal::Assignment& assignment : node.assignments()) {
      const auto shard = shards.find(assignment.segment_digest());
      if (shard == shards.end() || !assignment.routable()) continue;
      ++progress.replica_count;
      if (HasManifestAndDeltas(*report, version, shard->second)) {
        ++progress.complete_count;
        continue;
      }
      if (&node == dispensable_node) continue;
      const internal::ReplicaReport* replica = FindReplicaReport(*report, assignment);
      const bool has_error = replica != nullptr && !replica->error().empty();
      if (!has_error && !progress.waiting_for.empty()) continue;
      progress.waiting_for =
          fmt::format("node {} to load the changes of shard {}{}", node.name(), shard->second,
                      has_error ? fmt::format(" ({})", replica->error()) : "");
    }
  }
  return progress;
}

}  // namespace lockstep::controller
