#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <utility>

#include "lockstep/internal/table.pb.h"

namespace lockstep::node {

// A starting node that lacks the memory for its changes loses assignments, and then has nothing
// left to load. This keeps it unready, so that a rolling restart does not go on to the nodes with
// the remaining replicas. No I/O. Not thread-safe.
class ShortageGate {
 public:
  explicit ShortageGate(std::string node_name) : node_name_(std::move(node_name)) {}

  // Records the node's segments of the active versions, and the replica count of each.
  void RecordShortage(const internal::RoutingTable& table);

  // Returns whether a recorded segment of an active version is no longer assigned to the node, and
  // other nodes serve it, but with fewer replicas than it had.
  bool HasLostReplica(const internal::RoutingTable& table) const;

 private:
  const std::string node_name_;
  // By segment digest.
  std::map<std::string, size_t> replica_counts_;
};

}  // namespace lockstep::node
