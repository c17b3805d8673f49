#pragma once

#include <string>

#include "lockstep/internal/table.pb.h"

namespace lockstep::cluster {

// Returns what tells the processes and tables of two clusters apart. A cluster that continues from
// the store keeps the cluster id, which names its objects there, but the original may still run.
inline std::string GetClusterIdentity(const internal::RoutingTable& table) {
  const std::string& recovery_id = table.controller().recovery_id();
  return recovery_id.empty() ? table.cluster_id() : table.cluster_id() + "+" + recovery_id;
}

}  // namespace lockstep::cluster
