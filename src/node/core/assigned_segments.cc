#include "node/core/assigned_segments.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cluster/shard_order.h"

namespace lockstep::node {
namespace {

// Segments that are merged load in the order of their groups, so that one group completes early.
std::vector<int> OrderShards(const internal::VersionEntry& version) {
  const int shard_count = version.segments_size();
  const bool is_merged =
      std::ranges::any_of(version.segments(), &internal::SegmentEntry::merged_size_bytes);
  std::vector<int> shards(shard_count);
  for (int shard = 0; shard < shard_count; ++shard) {
    shards[is_merged ? cluster::GetShardPosition(shard, shard_count) : shard] = shard;
  }
  return shards;
}

}  // namespace

std::string DescribeLoad(const LoadAction& action) {
  return fmt::format("shard {} of version {:?}", action.shard, action.version_name);
}

AssignmentMap IndexAssignments(const internal::NodeEntry& entry) {
  AssignmentMap assignments;
  for (const internal::Assignment& assignment : entry.assignments()) {
    assignments.emplace(assignment.segment_digest(), &assignment);
  }
  return assignments;
}

size_t CountServingPeers(const internal::RoutingTable& table, const std::string& node_name,
                         const std::string& segment_digest) {
  const auto is_serving = [&](const internal::Assignment& assignment) {
    return assignment.routable() && assignment.segment_digest() == segment_digest;
  };
  return std::ranges::count_if(table.nodes(), [&](const internal::NodeEntry& node) {
    return node.name() != node_name && !node.suspect() &&
           std::ranges::any_of(node.assignments(), is_serving);
  });
}

std::vector<LoadAction> ListCandidates(const internal::RoutingTable& table,
                                       const internal::NodeEntry& entry,
                                       const FailurePredicate& has_failed) {
  const AssignmentMap assignments = IndexAssignments(entry);
  bool has_skipped = false;
  std::set<std::string_view> listed_digests;
  std::vector<LoadAction> candidates;
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    for (const int shard : OrderShards(*version)) {
      const internal::SegmentEntry& segment = version->segments(shard);
      const auto found = assignments.find(segment.digest());
      if (found == assignments.end() || found->second->draining()) continue;
      if (has_failed && has_failed(segment.digest(), version->manifest().digest())) {
        has_skipped = true;
      } else if (listed_digests.insert(segment.digest()).second) {
        // A routable replica that is not resident was lost in a restart.
        candidates.push_back({.segment = segment,
                              .shard = static_cast<uint32_t>(shard),
                              .version_name = version->name(),
                              .manifest = version->manifest(),
                              .repair = found->second->repair() || found->second->routable()});
      }
    }
  }
  if (!has_skipped) return candidates;
  for (LoadAction& load : ListCandidates(table, entry)) {
    if (!listed_digests.contains(load.segment.digest())) candidates.push_back(std::move(load));
  }
  return candidates;
}

bool IsSoleReplica(const internal::RoutingTable& table, const std::string& node_name,
                   const std::string& segment_digest) {
  const auto is_segment = [&](const internal::SegmentEntry& segment) {
    return segment.digest() == segment_digest;
  };
  const auto lists_segment = [&](const internal::VersionEntry& version) {
    return std::ranges::any_of(version.segments(), is_segment);
  };
  return std::ranges::any_of(table.active_versions(), lists_segment) &&
         CountServingPeers(table, node_name, segment_digest) == 0;
}

std::vector<const internal::VersionEntry*> ListAssignedVersions(const internal::RoutingTable& table,
                                                                const std::string& node_name) {
  const internal::NodeEntry* entry = cluster::FindNode(table, node_name);
  if (entry == nullptr) return {};
  const AssignmentMap assignments = IndexAssignments(*entry);
  std::vector<const internal::VersionEntry*> versions = cluster::ListVersions(table);
  std::erase_if(versions, [&](const internal::VersionEntry* version) {
    return std::ranges::none_of(version->segments(), [&](const internal::SegmentEntry& segment) {
      return assignments.contains(segment.digest());
    });
  });
  return versions;
}

bool IsRetiredVersion(const internal::RoutingTable& table, const std::string& manifest_digest) {
  return std::ranges::count(table.retired_versions(), manifest_digest,
                            &internal::RetiredVersion::manifest_digest) > 0;
}

std::set<std::string_view> ListRetiredSegments(const internal::RoutingTable& table,
                                               const internal::NodeEntry& node) {
  std::set<std::string_view> digests;
  for (const auto& assignment : node.assignments()) digests.insert(assignment.segment_digest());
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    for (const auto& segment : version->segments()) digests.erase(segment.digest());
  }
  return digests;
}

}  // namespace lockstep::node
