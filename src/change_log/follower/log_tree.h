#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "lockstep/internal/table.pb.h"

namespace lockstep::change_log {

// The children of the leader and of each node.
inline constexpr size_t kTreeFanOut = 8;

// The addresses from which a process reads the log.
struct SourceAddresses {
  // In the tree, whose root is the leader. Empty if none is known.
  std::string parent;
  std::string leader;
  // Up to kTreeFanOut other nodes, those with a lease first.
  std::vector<std::string> nodes;
};

// `node_name` is empty for a router, which `router_seed` then gives a node as its parent. `seed`
// selects the other nodes.
SourceAddresses ChooseSources(const internal::RoutingTable& table, const std::string& node_name,
                              uint64_t router_seed, uint64_t seed);

}  // namespace lockstep::change_log
