// The values by which the leader concludes that an earlier process of a node has exited. See
// NodeReport.disk_id.

#pragma once

#include <cstdint>
#include <filesystem>

namespace lockstep::cluster {

// Returns an id that survives restarts, and differs in a copy of `data_directory`. Returns 0 if it
// cannot be saved there.
uint64_t LoadOrCreateDiskId(const std::filesystem::path& data_directory);

// Returns an id that processes share only if they compete for the same ports, or 0 without /proc.
uint64_t ReadNetworkId();

// Returns whether the process of `report` is the one that `earlier` describes, or proves its exit.
// Each is a NodeReport or a NodeEntry. An address alone proves nothing, because it can move while
// that process runs, so it decides only if one of them has no ids.
bool IsSameOrLaterProcess(const auto& report, const auto& earlier) {
  if (report.grpc_address() != earlier.grpc_address()) return false;
  if (report.disk_id() == 0 && report.network_id() == 0) return true;
  if (earlier.disk_id() == 0 && earlier.network_id() == 0) return true;
  return (report.disk_id() != 0 && report.disk_id() == earlier.disk_id()) ||
         (report.network_id() != 0 && report.network_id() == earlier.network_id());
}

}  // namespace lockstep::cluster
