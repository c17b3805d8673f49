#include "node/core/assigned_deltas.h"

#include <algorithm>
#include <string_view>

#include "cluster/table.h"

namespace lockstep::node {

std::set<std::string_view> ListRetiredSegments(const internal::RoutingTable& table,
                                               const internal::NodeEntry& node) {
  std::set<std::string_view> digests;
  for (const auto& assignment : node.assignments()) digests.insert(assignment.segment_digest());
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    if (version == &table.previous_upsert()) continue;
    for (const auto& segment : version->segments()) digests.erase(segment.digest());
  }
  return digests;
}

AssignedDeltas ListAssignedDeltas(const internal::RoutingTable& table,
                                  const internal::NodeEntry& node, const AssignedDeltas& earlier) {
  std::set<std::string_view> assigned_digests;
  for (const internal::Assignment& assignment : node.assignments()) {
    assigned_digests.insert(assignment.segment_digest());
  }
  AssignedDeltas deltas;
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    for (const internal::SegmentEntry& segment : version->segments()) {
      if (!assigned_digests.contains(segment.digest())) continue;
      const auto [entry, is_first] = deltas.by_segment.try_emplace(segment.digest());
      for (const internal::BlobReference& delta : segment.deltas()) {
        deltas.digests.insert(delta.digest());
        if (std::ranges::count(entry->second, delta.digest(), &AssignedDelta::digest) == 0) {
          entry->second.push_back({delta.digest(), is_first});
        }
      }
      if (version != &table.next() && version != &table.next_upsert()) continue;
      for (AssignedDelta& delta : entry->second) {
        delta.is_being_withdrawn |= std::ranges::count(segment.deltas(), delta.digest,
                                                       &internal::BlobReference::digest) == 0;
      }
    }
  }
  const std::set<std::string_view> retired_digests = ListRetiredSegments(table, node);
  for (const auto& [segment_digest, segment_deltas] : earlier.by_segment) {
    if (!retired_digests.contains(segment_digest)) continue;
    for (const AssignedDelta& delta : segment_deltas) {
      if (deltas.digests.insert(delta.digest).second) {
        deltas.by_segment[segment_digest].push_back({delta.digest});
      }
    }
  }
  return deltas;
}

}  // namespace lockstep::node
