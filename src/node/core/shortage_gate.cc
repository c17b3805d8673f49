#include "node/core/shortage_gate.h"

#include <algorithm>

#include "node/core/assigned_segments.h"

namespace lockstep::node {
namespace {

bool IsRetained(const AssignmentMap& assignments, const std::string& digest) {
  const auto found = assignments.find(digest);
  return found != assignments.end() && !found->second->draining() && !found->second->is_auxiliary();
}

// Counts those on other nodes, also if they are loading, but not the sources of moves.
size_t CountPeerReplicas(const internal::RoutingTable& table, const std::string& node_name,
                         const std::string& digest) {
  const auto is_replica = [&](const internal::Assignment& assignment) {
    return assignment.segment_digest() == digest && !assignment.draining() &&
           !assignment.leaving() && !assignment.is_auxiliary();
  };
  return std::ranges::count_if(table.nodes(), [&](const internal::NodeEntry& node) {
    return node.name() != node_name && !node.suspect() &&
           std::ranges::any_of(node.assignments(), is_replica);
  });
}

}  // namespace

void ShortageGate::RecordShortage(const internal::RoutingTable& table) {
  const internal::NodeEntry* entry = cluster::FindNode(table, node_name_);
  if (entry == nullptr) return;
  const AssignmentMap assignments = IndexAssignments(*entry);
  for (const internal::VersionEntry& version : table.active_versions()) {
    for (const internal::SegmentEntry& segment : version.segments()) {
      const std::string& digest = segment.digest();
      if (replica_counts_.contains(digest) || !IsRetained(assignments, digest)) continue;
      replica_counts_[digest] = CountPeerReplicas(table, node_name_, digest) +
                                (assignments.at(digest)->leaving() ? 0 : 1);
    }
  }
}

bool ShortageGate::HasLostReplica(const internal::RoutingTable& table) const {
  const internal::NodeEntry* entry = cluster::FindNode(table, node_name_);
  if (entry == nullptr || replica_counts_.empty()) return false;
  const AssignmentMap assignments = IndexAssignments(*entry);
  for (const internal::VersionEntry& version : table.active_versions()) {
    for (const internal::SegmentEntry& segment : version.segments()) {
      const auto recorded = replica_counts_.find(segment.digest());
      if (recorded == replica_counts_.end() || IsRetained(assignments, segment.digest())) continue;
      const size_t serving_count = CountServingPeers(table, node_name_, segment.digest());
      if (serving_count > 0 && serving_count < recorded->second) return true;
    }
  }
  return false;
}

}  // namespace lockstep::node
