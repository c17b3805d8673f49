// The deltas that a node's assignments imply. No I/O.

#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "lockstep/internal/table.pb.h"

namespace lockstep::node {

struct AssignedDelta {
  std::string digest;
  // It belongs to the first version that lists its base segment, in the order of ListVersions.
  bool required = false;
  // A staged version lists the base segment without it, as a rollback does.
  bool is_being_withdrawn = false;
  // Of the versions that list it, and of the retired versions that did.
  std::set<std::string> manifest_digests;
};

struct AssignedDeltas {
  std::set<std::string> digests;
  // By the digest of the base segment.
  std::map<std::string, std::vector<AssignedDelta>> by_segment;
};

// Returns whether calls may still run on the version, although it has left `table`.
bool IsRetiredVersion(const internal::RoutingTable& table, const std::string& manifest_digest);

// Returns the segments of `node` that stay only until their queries have ended: those that no
// version lists, other than the previous upsert.
std::set<std::string_view> ListRetiredSegments(const internal::RoutingTable& table,
                                               const internal::NodeEntry& node);

// Returns the deltas that the versions of `table` list for the segments that `node` is assigned.
// Those of `earlier` stay while their segment or one of their versions is retired.
AssignedDeltas ListAssignedDeltas(const internal::RoutingTable& table,
                                  const internal::NodeEntry& node, const AssignedDeltas& earlier);

}  // namespace lockstep::node
