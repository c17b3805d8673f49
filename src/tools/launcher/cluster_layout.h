// The processes of a local cluster and their arguments. No I/O.

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/status.h"
#include "tools/launcher/cluster_options.h"
#include "tools/launcher/process_spec.h"
#include "tools/launcher/secrets.h"

namespace lockstep::launcher {

// What the processes of the cluster share.
struct MachineResources {
  uint32_t core_count = 1;
  uint64_t memory_bytes = 0;
};

// Returns "http://<address>", or "https://<address>" if the cluster uses TLS.
std::string FormatUrl(const std::string& address, const SecretPaths& secrets);

absl::Status ValidateClusterOptions(const ClusterOptions& options);

// Returns the processes in the order in which they start, without ports, addresses and argv.
std::vector<ProcessSpec> ListProcessSpecs(const ClusterOptions& options);

// Fills the addresses and argv of `specs`, whose first_port is set. The paths in `options` must be
// absolute.
void CompleteProcessSpecs(const ClusterOptions& options, const SecretPaths& secrets,
                          const MachineResources& machine, std::vector<ProcessSpec>& specs);

}  // namespace lockstep::launcher
