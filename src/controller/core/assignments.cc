#include "controller/core/assignments.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "cluster/table.h"
#include "controller/core/failure_domains.h"
#include "controller/core/membership.h"
#include "controller/core/query_load.h"
#include "controller/core/status.h"
#include "controller/core/versions.h"

namespace lockstep::controller {
namespace {

// Below this rate, a step in a node's load builds no queue.
constexpr double kMinGradualTrimQps = 1000;
// Twice the share of its limit that a node needs free to accept writes.
constexpr uint64_t kLiveReserveDivisor = 50;

// Numbers the segments in the order of their first use.
struct SegmentList {
  SegmentIndex FindOrAddSegment(const std::string& digest, uint64_t size_bytes) {
    const auto [position, added] = indexes.try_emplace(digest, segments.size());
    if (added) segments.push_back({.digest = digest, .size_bytes = size_bytes});
    return position->second;
  }

  void AddVersion(const internal::VersionEntry& version, bool PlacementSegment::* role) {
    uint32_t shard = 0;
    for (const internal::SegmentEntry& entry : version.segments()) {
      const SegmentIndex segment = FindOrAddSegment(entry.digest(), cluster::GetIndexBytes(entry));
      segments[segment].*role = true;
      if (segments[segment].shard_count == 0) {
        segments[segment].shard = shard;
        segments[segment].shard_count = version.segments_size();
      }
      ++shard;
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

// Waves fill the nodes only while two versions are resident, and repairs have priority over writes.
bool KeepsLiveReserve(const TableUpdate& update) {
  const auto needs_replacement = [&](const internal::NodeEntry& node) {
    return node.draining() || IsLost(update, node);
  };
  return update.GetState().has_live_reserve_bytes() &&
         (update.table.has_next() || update.table.has_previous()) &&
         std::ranges::none_of(update.table.nodes(), needs_replacement);
}

std::vector<PlacementNode> ReadNodes(const TableUpdate& update, uint64_t min_reserve_bytes) {
  const bool keeps_reserve = KeepsLiveReserve(update);
  std::map<std::string, uint32_t> zones;
  const std::vector<FailureDomain> domains =
      ListFailureDomains(update.table, update.options.placement.min_replicas);
  std::vector<PlacementNode> nodes;
  for (const internal::NodeEntry& node : update.table.nodes()) {
    const FailureDomain& domain = domains[nodes.size()];
    const NodeHealth missing_health =
        IsLost(update, node) ? NodeHealth::kLost : NodeHealth::kSuspect;
    const bool is_superseded = node.suspect() && HasJoiningNode(update.table);
    const internal::NodeReport* report = FindLiveReport(update.reports, node.name());
    uint64_t reserve_bytes =
        std::max(min_reserve_bytes, report != nullptr ? report->required_live_bytes() : 0);
    uint64_t limit_bytes = node.index_memory_limit_bytes();
    if (keeps_reserve) {
      reserve_bytes = std::max(reserve_bytes, (limit_bytes / kLiveReserveDivisor) +
                                                  update.GetState().live_reserve_bytes());
    }
    limit_bytes -= std::min(limit_bytes, reserve_bytes);
    nodes.push_back({.name = node.name(),
                     .zone = zones.try_emplace(domain.name, zones.size()).first->second,
                     .limit_bytes = limit_bytes,
                     .health = node.suspect() ? missing_health : NodeHealth::kLive,
                     .draining = node.draining() || domain.is_excluded || is_superseded});
  }
  return nodes;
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
      std::ranges::any_of(update.table.active().segments(),
                          &internal::SegmentEntry::merged_size_bytes) ||
      std::cmp_less_equal(update.table.nodes_size(), kSmallZoneNodeCount * policy.replicas) ||
      EstimateCpuSecondsPerQuery(update.reports, update.table.active()) <= kMaxGroupedQuerySeconds;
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
               internal::NodeEntry& entry) {
  std::vector<SegmentIndex> unassigned = placement.GetNodeSegments(node);
  const auto get_digest = [&](SegmentIndex segment) -> const std::string& {
    return placement.GetSegments()[segment].digest;
  };
  // UpdateRoutability then withdraws the trimmed replicas, one node after another.
  const bool is_gradual =
      placement.HasNextVersion() && placement.GetPolicy().load.peak_qps >= kMinGradualTrimQps;
  for (internal::Assignment& assignment : *entry.mutable_assignments()) {
    const auto segment = std::ranges::find(unassigned, assignment.segment_digest(), get_digest);
    const bool kept = segment != unassigned.end();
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

}  // namespace

Placement ReadPlacement(const TableUpdate& update, uint64_t min_reserve_bytes) {
  const internal::RoutingTable& table = update.table;
  SegmentList list;
  list.AddVersion(table.active(), &PlacementSegment::in_active);
  list.AddVersion(table.previous(), &PlacementSegment::in_previous);
  list.AddVersion(table.next(), &PlacementSegment::in_next);
  AddCacheHints(table, table.controller().rollback_target(), list);

  std::vector<std::pair<SegmentIndex, Replica>> replicas;
  for (int node = 0; node < table.nodes_size(); ++node) {
    const internal::NodeReport* report = FindLiveReport(update.reports, table.nodes(node).name());
    for (const internal::Assignment& assignment : table.nodes(node).assignments()) {
      if (assignment.draining()) continue;
      replicas.emplace_back(
          list.FindOrAddSegment(assignment.segment_digest(), assignment.size_bytes()),
          Replica{static_cast<NodeIndex>(node), GetStatus(report, assignment),
                  assignment.leaving()});
    }
  }
  Placement placement(ChoosePolicy(update), ReadNodes(update, min_reserve_bytes),
                      std::move(list.segments));
  for (const auto& [segment, replica] : replicas) placement.AddReplica(segment, replica);
  return MarkLostSegments(std::move(placement), update.observations);
}

void EvictForLiveReserve(const TableUpdate& update, Placement& placement) {
  if (!KeepsLiveReserve(update) || !placement.AreAllNodesLive()) return;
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
  for (int node = 0; node < update.table.nodes_size(); ++node) {
    WriteNode(placement, node, update.table.number(), *update.table.mutable_nodes(node));
  }
}

}  // namespace lockstep::controller
