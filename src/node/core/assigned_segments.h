// What a routing table asks of one node. No I/O.

#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/table.h"

namespace lockstep::node {

// A replica whose bytes have been reserved.
struct LoadAction {
  internal::SegmentEntry segment;
  uint32_t shard = 0;
  // A version that lists the segment.
  std::string version_name;
  internal::BlobReference manifest;
  // A version in use has lost this replica or lacks redundancy, so the repair rate applies.
  bool repair = false;

  uint64_t GetIndexBytes() const { return cluster::GetIndexBytes(segment); }
};

// Names the shard and the version, for messages.
std::string DescribeLoad(const LoadAction& action);

// By segment digest. It points into the node's entry.
using AssignmentMap = std::map<std::string_view, const internal::Assignment*>;
AssignmentMap IndexAssignments(const internal::NodeEntry& entry);

using FailurePredicate =
    std::function<bool(const std::string& segment_digest, const std::string& manifest_digest)>;

// Returns the assigned segments in order of urgency, which is that of ListVersions.
// Each loads through the first version under whose manifest it has not failed, or else the first.
std::vector<LoadAction> ListCandidates(const internal::RoutingTable& table,
                                       const internal::NodeEntry& entry,
                                       const FailurePredicate& has_failed = nullptr);

// Counts the live nodes other than `node_name` to which the segment's sub-queries are routed.
size_t CountServingPeers(const internal::RoutingTable& table, const std::string& node_name,
                         const std::string& segment_digest);

// Returns whether the segment belongs to the active version and no other live node serves it: the
// one case in which a verified replica may be admitted before it is warm.
bool IsSoleReplica(const internal::RoutingTable& table, const std::string& node_name,
                   const std::string& segment_digest);

// Returns the versions of `table` that list a segment assigned to the node.
std::vector<const internal::VersionEntry*> ListAssignedVersions(const internal::RoutingTable& table,
                                                                const std::string& node_name);

// Returns whether calls may still run on the version, although it has left `table`.
bool IsRetiredVersion(const internal::RoutingTable& table, const std::string& manifest_digest);

// Returns the segments of `node` that no version lists, which stay until their queries have ended.
std::set<std::string_view> ListRetiredSegments(const internal::RoutingTable& table,
                                               const internal::NodeEntry& node);

}  // namespace lockstep::node
