// Finds the newest table that nodes and routers hold, in case etcd has lost it.

#pragma once

#include <string>
#include <vector>

#include "cluster/etcd/coordinator.h"
#include "controller/core/snapshot.h"

namespace lockstep::controller {

// Returns the PeerService addresses of a sample of the known routers and nodes.
std::vector<std::string> SamplePeers(const internal::RoutingTable& table, const Reports& reports,
                                     uint64_t seed);

// Returns the addresses of the processes whose reports are furthest ahead of `table`.
std::vector<std::string> ListPeersAhead(const internal::RoutingTable& table,
                                        const Reports& reports);

// Asks all `addresses` at once, for at most 1 s. Returns an empty table if none is ahead of
// `table`.
internal::RoutingTable FetchNewestTable(const internal::RoutingTable& table,
                                        const std::vector<std::string>& addresses,
                                        cluster::Coordinator& coordinator);

}  // namespace lockstep::controller
