// Finds the newest table that nodes and routers hold, in case etcd has lost it.

#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/etcd/coordinator.h"
#include "controller/core/snapshot.h"

namespace lockstep::controller {

// Returns the PeerService addresses of a sample of the known routers and nodes.
std::vector<std::string> SamplePeers(const internal::RoutingTable& table, const Reports& reports,
                                     uint64_t seed);

// Returns the addresses, by name, of the processes whose reports are ahead of `table`.
std::map<std::string, std::string> ListPeersAhead(const internal::RoutingTable& table,
                                                  const Reports& reports);

// Asks all `addresses` at once, for at most 1 s. Returns the answers by address.
std::map<std::string, internal::RoutingTable> FetchPeerTables(
    const std::vector<std::string>& addresses, cluster::Coordinator& coordinator);

}  // namespace lockstep::controller
