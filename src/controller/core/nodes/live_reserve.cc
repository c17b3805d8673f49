#include "controller/core/nodes/live_reserve.h"

#include <algorithm>
#include <cmath>

#include "change_log/writer/memory_admission.h"
#include "common/units.h"
#include "controller/core/nodes/assignments.h"
#include "controller/core/nodes/auxiliary_replicas.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/rollouts/versions.h"
#include "controller/planner/capacity.h"

namespace lockstep::controller {
namespace {

// A node keeps superseded values for 5 s, and reports a shortage for 30 s.
constexpr Duration kLastingShortageDuration = std::chrono::seconds(10);
// Each halves the increase of the reserve.
constexpr int kMaxRaiseAttemptCount = 4;

bool KeepsCapacity(const Placement& before, const Placement& after) {
  const auto carries = [&](bool PlacementSegment::* role, double qps) {
    return qps == 0 || std::ranges::none_of(before.GetSegments(), role) ||
           PredictCapacity(after, role) >= std::min(qps, PredictCapacity(before, role));
  };
  const QueryLoad& load = before.GetPolicy().load;
  return carries(&PlacementSegment::in_active, load.peak_qps) &&
         carries(&PlacementSegment::in_staged, load.peak_qps) &&
         carries(&PlacementSegment::in_previous, load.previous_qps);
}

}  // namespace

uint64_t FindMaxLiveBytes(const TableUpdate& update) {
  uint64_t live_bytes = 0;
  for (const auto& [name, report] : update.reports.nodes) {
    const internal::NodeEntry* node = cluster::FindNode(update.table, name);
    const double share = node != nullptr ? ComputeAuxiliaryShare(*node) : 0;
    live_bytes = std::max<uint64_t>(
        live_bytes, report->live_bytes() - std::llround(share * report->live_bytes()));
  }
  return live_bytes;
}

uint64_t ComputeFullLiveReserveBytes(const TableUpdate& update) {
  const uint64_t live_bytes = FindMaxLiveBytes(update);
  // The staged version may replay as much again.
  return 2 * (live_bytes + change_log::GetLiveMarginBytes(live_bytes));
}

void RaiseLiveReserve(TableUpdate& update, const Placement& placement) {
  const cluster::Alias alias = update.GetAlias();
  // All aliases share the reserve, and one that is staging was admitted with its present value.
  if (!update.GetState().has_live_reserve_bytes() || !(alias.HasStaged() || alias.HasPrevious()) ||
      !placement.AreAllNodesLive() ||
      std::ranges::count(update.GetState().rollouts(), v1::ROLLOUT_PHASE_STAGING,
                         &v1::Rollout::phase) > 0) {
    return;
  }
  const uint64_t live_bytes = FindMaxLiveBytes(update);
  const uint64_t required_bytes = live_bytes + change_log::GetLiveMarginBytes(live_bytes);
  const uint64_t old_reserve_bytes = update.GetState().live_reserve_bytes();
  // A replica takes seconds to drain, so the reserve stays well ahead of the changes.
  if (required_bytes + (required_bytes / 2) <= old_reserve_bytes) return;
  const std::vector<NodeIndex> nodes = placement.ListNodesByZone();
  uint64_t added_bytes = (2 * required_bytes) - old_reserve_bytes;
  const auto have_free_bytes = [&](const Placement& state, uint64_t size_bytes) {
    return std::ranges::all_of(
        nodes, [&](NodeIndex node) { return state.HasFreeBytes(node, size_bytes); });
  };
  // A reserve that evicts nothing is not worth a new table.
  for (int attempt = 0; attempt < kMaxRaiseAttemptCount && !have_free_bytes(placement, added_bytes);
       ++attempt, added_bytes /= 2) {
    update.GetMutableState().set_live_reserve_bytes(old_reserve_bytes + added_bytes);
    Placement after = ReadPlacement(update);
    EvictForLiveReserve(update, after);
    // A node beyond its reserve could not load its replicas again after a restart.
    if (have_free_bytes(after, 0) && KeepsCapacity(placement, after)) return;
  }
  update.GetMutableState().set_live_reserve_bytes(old_reserve_bytes);
}

Shortfall MeasureReplayShortfall(const TableUpdate& update, const Placement& placement) {
  if (update.observations.GetShortageAge(update.now) == Duration()) return {};
  const internal::VersionEntry& staged = update.GetAlias().GetStaged();
  const ShardsByDigest shards = IndexShards(staged);
  Shortfall shortfall;
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    const auto shard = shards.find(placement.GetSegments()[segment].digest);
    if (shard == shards.end()) continue;
    const auto lacks_memory = [&](const Replica& replica) {
      const auto* report = FindLiveReport(update.reports, placement.GetNodes()[replica.node].name);
      return report != nullptr && !IsShardComplete(*report, staged, shard->second) &&
             report->index_bytes() - report->live_bytes() + report->required_live_bytes() >
                 report->index_memory_limit_bytes();
    };
    const std::vector<Replica>& replicas = placement.GetReplicas(segment);
    const uint32_t usable_count = std::ranges::count_if(replicas, std::not_fn(lacks_memory));
    const uint32_t required_count =
        std::min<uint32_t>(placement.GetPolicy().min_replicas, replicas.size());
    shortfall.replica_count += required_count - std::min(required_count, usable_count);
  }
  return shortfall;
}

std::string DescribeLastingShortfall(const TableUpdate& update, const Shortfall& shortfall) {
  const auto may_free_memory = [&](const cluster::Alias& alias) {
    return alias.GetName() != update.alias_name && (alias.HasStaged() || alias.HasPrevious());
  };
  if (shortfall.replica_count == 0 ||
      update.observations.GetShortageAge(update.now) < kLastingShortageDuration ||
      std::ranges::any_of(cluster::ListAliases(update.table), may_free_memory) ||
      std::ranges::any_of(update.table.nodes(), &internal::NodeEntry::suspect) ||
      std::ranges::any_of(update.table.nodes(), &internal::NodeEntry::draining)) {
    return "";
  }
  uint64_t required_bytes = 0;
  for (const auto& [name, report] : update.reports.nodes)
    required_bytes = std::max(required_bytes, report->required_live_bytes());
  return fmt::format(
      "the version does not fit in index memory: changes and items without a vector need at least "
      "{} on a node, which leaves none for {} replicas; refresh a few shards at a time, write the "
      "missing vectors and export again, or raise --index-memory-limit",
      FormatSize(required_bytes), shortfall.replica_count);
}

}  // namespace lockstep::controller
