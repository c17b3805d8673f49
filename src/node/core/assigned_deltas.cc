#include "node/core/assigned_deltas.h"

#include <algorithm>
#include <string_view>

#include "cluster/table.h"

namespace lockstep::node {

AssignedDeltas ListAssignedDeltas(const internal::RoutingTable& table,
                                  const internal::NodeEntry& node) {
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
    }
  }
  return deltas;
}

}  // namespace lockstep::node
