// The failure domains of nodes that were started without --zone. See journal/default-zone.md.

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "lockstep/internal/table.pb.h"

namespace lockstep::controller {

struct FailureDomain {
  // Nodes with equal names may fail together.
  std::string name;
  // Neither the node nor another one on its host has a zone, so the domain is the host.
  bool is_host = false;
  // The node gets no replicas, because it may be in any of the zones that the others have.
  bool is_excluded = false;
};

// Returns one entry for each node of `table`. A node that holds replicas is never excluded, so that
// a cluster can get its zones one node at a time.
std::vector<FailureDomain> ListFailureDomains(const internal::RoutingTable& table,
                                              uint32_t min_replicas);

}  // namespace lockstep::controller
