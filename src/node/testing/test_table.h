// Routing tables for the tests of one node.

#pragma once

#include <string>
#include <vector>

#include "lockstep/internal/table.pb.h"

namespace lockstep::node {

inline constexpr const char* kTestNodeName = "node";

// The manifest's digest is `name`, and that of shard s is `name` followed by s.
internal::VersionEntry MakeVersionEntry(const std::string& name,
                                        const std::vector<uint64_t>& segment_sizes);

// Replaces the assignments of a node, which is added if necessary, and advances the table's number.
internal::NodeEntry& AssignSegments(internal::RoutingTable& table,
                                    const std::vector<std::string>& digests,
                                    const std::string& node_name = kTestNodeName);

}  // namespace lockstep::node
