#include "controller/core/nodes/assignments.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "cluster/table.h"
#include "controller/core/nodes/auxiliary_replicas.h"
#include "controller/core/nodes/failure_domains.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/nodes/query_load.h"
#include "controller/core/rollouts/versions.h"
#include "controller/core/status/status.h"
#include "controller/planner/planner.h"

namespace lockstep::controller {
namespace {

// Below this rate, a step in a node's load builds no queue.
constexpr double kMinGradualTrimQps = 1000;
// Twice the share of its limit that a node needs free to accept writes.
constexpr uint64_t kLiveReserveDivisor = 50;

using DigestSet = absl::flat_hash_set<std::string_view>;

// The planner counts the memory of the other assignments as free.
bool IsPlanned(const internal::Assignment& assignment) {
  return !assignment.draining() && !assignment.is_auxiliary();
}

// Returns the segments that other aliases plan. A segment that several aliases share belongs to the
// first version that lists it, which has the highest claim.
DigestSet ListSegmentsOfOtherAliases(const TableUpdate& update) {
  DigestSet own_digests;
  DigestSet other_digests;
  for (const internal::VersionEntry* version : cluster::ListVersions(update.table)) {
    DigestSet& digests =
        cluster::GetAliasName(*version) == update.alias_name ? own_digests : other_digests;
    for (const internal::SegmentEntry& segment : version->segments()) {
      if (!own_digests.contains(segment.digest()) && !other_digests.contains(segment.digest()))
        digests.insert(segment.digest());
    }
  }
  return other_digests;
}

// Numbers the segments in the order of their first use.
struct SegmentList {
  SegmentIndex FindOrAddSegment(const std::string& digest, uint64_t size_bytes) {
    const auto [position, added] = indexes.try_emplace(digest, segments.size());
    if (added) segments.push_back({.digest = digest, .size_bytes = size_bytes});
    return position->second;
  }

  void AddVersion(const internal::VersionEntry& version, bool PlacementSegment::* role,
                  const DigestSet& skipped_digests) {
    for (int shard = 0; shard < version.segments_size(); ++shard) {
      const internal::SegmentEntry& entry = version.segments(shard);
      if (skipped_digests.contains(entry.digest())) continue;
      const SegmentIndex segment = FindOrAddSegment(entry.digest(), cluster::GetIndexBytes(entry));
      segments[segment].*role = true;
      if (segments[segment].shard_count == 0) {
        segments[segment].shard = shard;
        segments[segment].shard_count = version.segments_size();
      }
    }
  }

  // The keys point into the table.
  absl::flat_hash_map<std::string_view, SegmentIndex> indexes;
  std::vector<PlacementSegment> segments;
};

bool IsLost(const TableUpdate& update, const internal::NodeEntry& node) {
  return node.suspect() && (update.observations.GetAbsence(node.name(), update.now) >=
                                update.options.repair_grace_period ||
                            HasJoiningNode(update.table));
}

double GetMemoryShare(const cluster::Alias& alias) {
  return (alias.HasStaged() ? alias.GetStaged() : alias.GetActive()).memory_share();
}

// Waves fill the nodes only while two versions are resident, and repairs have priority over writes.
bool KeepsReserves(const TableUpdate& update) {
  const auto needs_replacement = [&](const internal::NodeEntry& node) {
    return node.draining() || IsLost(update, node);
  };
  const cluster::Alias alias = update.GetAlias();
  return (update.GetState().has_live_reserve_bytes() || GetMemoryShare(alias) > 0) &&
         (alias.HasStaged() || alias.HasPrevious()) &&
         std::ranges::none_of(update.table.nodes(), needs_replacement);
}

// Each node's limit excludes only the memory that it has reported to need for changes, and at least
// `min_reserve_bytes`.
std::vector<PlacementNode> ReadNodes(const TableUpdate& update, uint64_t min_reserve_bytes) {
  std::map<std::string, uint32_t> zones;
  const std::vector<FailureDomain> domains =
      ListFailureDomains(update.table, update.options.placement.min_replicas);
  const std::vector<double> speeds = EstimateSustainedSpeeds(update);
  const std::vector<double> nominal_speeds = EstimateNominalSpeeds(update);
  std::vector<PlacementNode> nodes;
  for (const internal::NodeEntry& node : update.table.nodes()) {
    const FailureDomain& domain = domains[nodes.size()];
    const NodeHealth missing_health =
        IsLost(update, node) ? NodeHealth::kLost : NodeHealth::kSuspect;
    const bool is_superseded = node.suspect() && HasJoiningNode(update.table);
    const internal::NodeReport* report = FindLiveReport(update.reports, node.name());
    const uint64_t reserve_bytes =
        std::max(min_reserve_bytes, report != nullptr ? report->required_live_bytes() : 0);
    const uint64_t limit_bytes =
        std::max(node.index_memory_limit_bytes(), reserve_bytes) - reserve_bytes;
    nodes.push_back({.name = node.name(),
                     .zone = zones.try_emplace(domain.name, zones.size()).first->second,
                     .limit_bytes = limit_bytes,
                     .health = node.suspect() ? missing_health : NodeHealth::kLive,
                     .draining = node.draining() || domain.is_excluded || is_superseded,
                     .speed = speeds[nodes.size()],
                     .nominal_speed = nominal_speeds[nodes.size()]});
  }
  return nodes;
}

// Lowers the limits of `nodes` to what the update's alias may use.
void LimitToAlias(const TableUpdate& update, std::vector<PlacementNode>& nodes) {
  const bool keeps_reserves = KeepsReserves(update);
  const double share = keeps_reserves ? GetMemoryShare(update.GetAlias()) : 0;
  const std::vector<uint64_t> other_bytes = CountBytesOfOtherAliases(update);
  for (int index = 0; index < update.table.nodes_size(); ++index) {
    uint64_t limit_bytes = nodes[index].limit_bytes;
    if (keeps_reserves && update.GetState().has_live_reserve_bytes()) {
      const uint64_t whole_bytes = update.table.nodes(index).index_memory_limit_bytes();
      const uint64_t reserve_bytes =
          (whole_bytes / kLiveReserveDivisor) + update.GetState().live_reserve_bytes();
      limit_bytes = std::min(limit_bytes, whole_bytes - std::min(whole_bytes, reserve_bytes));
    }
    const uint64_t free_bytes = limit_bytes - std::min(limit_bytes, other_bytes[index]);
    nodes[index].limit_bytes =
        share > 0 ? std::min(free_bytes, static_cast<uint64_t>(share * limit_bytes)) : free_bytes;
  }
}

// Mirrors take the whole load of a failed node. That is worth the lower fan-out while scans cost
// little more than the planning and the messages of a sub-query, and where a zone has too few nodes
// to spread the load much. Merged lists always need it, because a search for some of a node's
// shards scans them all.
PlacementPolicy ChoosePolicy(const TableUpdate& update) {
  constexpr double kMaxGroupedQuerySeconds = 5e-3;
  constexpr uint32_t kSmallZoneNodeCount = 2;
  PlacementPolicy policy = update.options.placement;
  policy.is_grouped &=
      std::ranges::any_of(update.GetAlias().GetActive().segments(),
                          &internal::SegmentEntry::merged_size_bytes) ||
      std::cmp_less_equal(update.table.nodes_size(), kSmallZoneNodeCount * policy.replicas) ||
      EstimateCpuSecondsPerQuery(update.reports, update.GetAlias().GetActive()) <=
          kMaxGroupedQuerySeconds;
  policy.load = EstimateQueryLoad(update);
  return policy;
}

void AddCacheHints(const internal::RoutingTable& table, const internal::CachedVersion& cached,
                   SegmentList& list) {
  for (const internal::NodeShards& holder : cached.nodes()) {
    const auto node =
        std::ranges::lower_bound(table.nodes(), holder.node(), {}, &internal::NodeEntry::name);
    if (node == table.nodes().end() || node->name() != holder.node()) continue;
    for (const uint32_t shard : holder.shards()) {
      const auto index = list.indexes.find(cached.version().segments(shard).digest());
      if (index == list.indexes.end()) continue;
      list.segments[index->second].cached_nodes.push_back(node - table.nodes().begin());
    }
  }
}

ReplicaStatus GetStatus(const internal::NodeReport* report,
                        const internal::Assignment& assignment) {
  if (report == nullptr) {
    return assignment.routable() ? ReplicaStatus::kWarm : ReplicaStatus::kLoading;
  }
  const internal::ReplicaReport* replica = FindReplicaReport(*report, assignment);
  if (replica == nullptr) return ReplicaStatus::kLoading;
  if (replica->state() == internal::REPLICA_STATE_FAILED) return ReplicaStatus::kFailed;
  return IsReportedWarm(*report, assignment) ? ReplicaStatus::kWarm : ReplicaStatus::kLoading;
}

// A failure is the content's fault, so a segment that has failed and is warm on no node is lost. If
// its version is outgoing, its replicas are planned as warm: a repair would fill every node with
// failed replicas, at the expense of the goal version, and those cannot be evicted.
Placement MarkLostSegments(Placement placement, const Observations& observations) {
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    if (placement.IsGoal(segment) ||
        !observations.HasFailedSegment(placement.GetSegments()[segment].digest)) {
      continue;
    }
    placement.MarkLost(segment);
    for (Replica replica : std::vector(placement.GetReplicas(segment))) {
      replica.status = ReplicaStatus::kWarm;
      placement.UpdateReplica(segment, replica);
    }
  }
  return placement;
}

void WriteNode(const Placement& placement, NodeIndex node, uint64_t table_number,
               const DigestSet& skipped_digests, internal::NodeEntry& entry) {
  std::vector<SegmentIndex> unassigned = placement.GetNodeSegments(node);
  const auto get_digest = [&](SegmentIndex segment) -> const std::string& {
    return placement.GetSegments()[segment].digest;
  };
  // UpdateRoutability then withdraws the trimmed replicas, one node after another.
  const bool is_gradual =
      placement.HasStagedVersion() && placement.GetPolicy().load.peak_qps >= kMinGradualTrimQps;
  for (internal::Assignment& assignment : *entry.mutable_assignments()) {
    if (skipped_digests.contains(assignment.segment_digest())) continue;
    const auto segment = std::ranges::find(unassigned, assignment.segment_digest(), get_digest);
    const bool kept = segment != unassigned.end();
    if (assignment.is_auxiliary() && !kept) continue;
    assignment.set_is_auxiliary(false);
    if (assignment.draining() == kept) {
      assignment.set_draining(!kept);
      assignment.set_routable(is_gradual && !kept && assignment.routable());
      assignment.set_repair(false);
      assignment.set_table_number(table_number);
    }
    assignment.set_leaving(kept && placement.FindReplica(*segment, node)->leaving);
    if (kept) unassigned.erase(segment);
  }
  for (const SegmentIndex segment : unassigned) {
    internal::Assignment& assignment = *entry.add_assignments();
    assignment.set_segment_digest(get_digest(segment));
    assignment.set_size_bytes(placement.GetSize(segment));
    assignment.set_repair(placement.IsInUse(segment));
    assignment.set_table_number(table_number);
  }
}

void WriteNodes(const Placement& placement, const DigestSet& skipped_digests,
                internal::RoutingTable& table) {
  for (int node = 0; node < table.nodes_size(); ++node)
    WriteNode(placement, node, table.number(), skipped_digests, *table.mutable_nodes(node));
}

Placement MakePlacement(const TableUpdate& update, const std::vector<cluster::Alias>& aliases,
                        const DigestSet& skipped_digests, std::vector<PlacementNode> nodes) {
  const internal::RoutingTable& table = update.table;
  SegmentList list;
  for (const cluster::Alias& alias : aliases) {
    list.AddVersion(alias.GetActive(), &PlacementSegment::in_active, skipped_digests);
    list.AddVersion(alias.GetPrevious(), &PlacementSegment::in_previous, skipped_digests);
    list.AddVersion(alias.GetStaged(), &PlacementSegment::in_staged, skipped_digests);
    AddCacheHints(table, alias.GetRollbackTarget(), list);
  }

  std::vector<std::pair<SegmentIndex, Replica>> replicas;
  for (int node = 0; node < table.nodes_size(); ++node) {
    const internal::NodeReport* report = FindLiveReport(update.reports, table.nodes(node).name());
    for (const internal::Assignment& assignment : table.nodes(node).assignments()) {
      if (!IsPlanned(assignment) || skipped_digests.contains(assignment.segment_digest())) continue;
      replicas.emplace_back(
          list.FindOrAddSegment(assignment.segment_digest(), assignment.size_bytes()),
          Replica{static_cast<NodeIndex>(node), GetStatus(report, assignment),
                  assignment.leaving()});
    }
  }
  Placement placement(ChoosePolicy(update), std::move(nodes), std::move(list.segments));
  for (const auto& [segment, replica] : replicas) placement.AddReplica(segment, replica);
  return MarkLostSegments(std::move(placement), update.observations);
}

}  // namespace

Placement ReadPlacement(const TableUpdate& update, uint64_t min_reserve_bytes) {
  std::vector<PlacementNode> nodes = ReadNodes(update, min_reserve_bytes);
  LimitToAlias(update, nodes);
  return MakePlacement(update, {update.GetAlias()}, ListSegmentsOfOtherAliases(update),
                       std::move(nodes));
}

std::vector<uint64_t> CountBytesOfOtherAliases(const TableUpdate& update) {
  const DigestSet digests = ListSegmentsOfOtherAliases(update);
  std::vector<uint64_t> sizes;
  for (const internal::NodeEntry& node : update.table.nodes()) {
    uint64_t& size_bytes = sizes.emplace_back();
    for (const internal::Assignment& assignment : node.assignments()) {
      if (IsPlanned(assignment) && digests.contains(assignment.segment_digest()))
        size_bytes += assignment.size_bytes();
    }
  }
  return sizes;
}

void PromoteLastReplicas(internal::RoutingTable& table) {
  if (std::ranges::none_of(table.nodes(), HasAuxiliaryReplicas)) return;
  DigestSet unserved_digests = ListSegmentsInUse(table);
  for (const internal::NodeEntry& node : table.nodes()) {
    for (const internal::Assignment& assignment : node.assignments()) {
      if (!node.suspect() && IsPlanned(assignment) && assignment.routable())
        unserved_digests.erase(assignment.segment_digest());
    }
  }
  for (internal::NodeEntry& node : *table.mutable_nodes()) {
    for (internal::Assignment& assignment : *node.mutable_assignments()) {
      if (!node.suspect() && assignment.is_auxiliary() && assignment.routable() &&
          unserved_digests.contains(assignment.segment_digest())) {
        assignment.set_is_auxiliary(false);
        assignment.set_leaving(true);
      }
    }
  }
}

void RepairAcrossAliases(TableUpdate& update) {
  Placement placement =
      MakePlacement(update, cluster::ListAliases(update.table), {}, ReadNodes(update, 0));
  RepairReplicas(placement, IsFrozen(update.table));
  WriteNodes(placement, {}, update.table);
}

void EvictForLiveReserve(const TableUpdate& update, Placement& placement) {
  if (!KeepsReserves(update) || !placement.AreAllNodesLive()) return;
  for (NodeIndex node = 0; node < placement.GetNodes().size(); ++node) {
    std::vector<SegmentIndex> segments = placement.GetNodeSegments(node);
    std::ranges::stable_partition(segments,
                                  [&](SegmentIndex segment) { return !placement.IsGoal(segment); });
    for (const SegmentIndex segment : segments) {
      if (placement.HasFreeBytes(node, 0)) break;
      if (placement.IsEvictable(segment, node, Priority::kStagedMinimum))
        placement.RemoveReplica(segment, node);
    }
  }
}

void WritePlacement(const Placement& placement, TableUpdate& update) {
  WriteNodes(placement, ListSegmentsOfOtherAliases(update), update.table);
}

}  // namespace lockstep::controller
