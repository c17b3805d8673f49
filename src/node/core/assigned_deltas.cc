#include "node/core/assigned_deltas.h"

#include <algorithm>
#include <string_view>

#include "cluster/table.h"

namespace lockstep::node {

namespace {

AssignedDelta& FindOrAddDelta(std::vector<AssignedDelta>& deltas, const std::string& digest,
                              bool required) {
  const auto found = std::ranges::find(deltas, digest, &AssignedDelta::digest);
  return found != deltas.end() ? *found : deltas.emplace_back(AssignedDelta{digest, required});
}

}  // namespace

bool IsRetiredVersion(const internal::RoutingTable& table, const std::string& manifest_digest) {
  return std::ranges::count(table.retired_versions(), manifest_digest,
                            &internal::RetiredVersion::manifest_digest) > 0;
}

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
        FindOrAddDelta(entry->second, delta.digest(), is_first)
            .manifest_digests.insert(version->manifest().digest());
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
    if (!assigned_digests.contains(segment_digest)) continue;
    for (const AssignedDelta& delta : segment_deltas) {
      std::set<std::string> manifest_digests = delta.manifest_digests;
      std::erase_if(manifest_digests,
                    [&](const auto& digest) { return !IsRetiredVersion(table, digest); });
      if (manifest_digests.empty() && !retired_digests.contains(segment_digest)) continue;
      deltas.digests.insert(delta.digest);
      FindOrAddDelta(deltas.by_segment[segment_digest], delta.digest, /*required=*/false)
          .manifest_digests.merge(manifest_digests);
    }
  }
  return deltas;
}

}  // namespace lockstep::node
